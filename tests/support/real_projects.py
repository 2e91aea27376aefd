"""Projects over real packages. Run as a module, it lists the npm packages for `make setup`."""

import json
from pathlib import Path

from keelmirror.install.trees.npm.machine import admits, this_platform

PROJECTS = Path(__file__).parents[1] / "install/projects"


def _npm_releases():
    """pnpm's lockfiles were imported from npm's, so they have the same. Both get either libc."""
    for lockfile in PROJECTS.glob("*/package-lock.json"):
        for place, locked in json.loads(lockfile.read_text())["packages"].items():
            fits = all(admits(locked.get(it), this_platform()[it]) for it in ("os", "cpu"))
            if "integrity" in locked and fits:
                name = locked.get("name", place.rpartition("node_modules/")[2])
                yield f"{name}@{locked['version']}"


if __name__ == "__main__":
    print(*sorted(set(_npm_releases())))
