"""`keel install` should hand a project of Bun to Bun, also if Bun has written a yarn.lock beside bun.lock.

`bun install --yarn` writes such a copy for other tools. Without Yarn, keel then installs nothing and exits 2. With Yarn on the
PATH it runs that, and so the install scripts of dependencies, which Bun runs only if the project trusts them.
Cause: NpmSupport.other_lockfiles (machine/npm/__init__.py) has yarn.lock first, and passed_over takes the first that exists.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import require, run_check
from reportkit import has, site


def check(lab):
    with site(lab, max_age=60) as here:
        here.paths["bun"] = lab.folder("bin")
        (here.paths["bun"] / "bun").symlink_to(
            next(lab.checkout.glob(".venv/js/node_modules/@oven/bun-*/bin/bun"))
        )
        mark = lab.folder() / "ran"
        here.plain.add_npm("tiles", "1.0.0", scripts={"postinstall": f"touch {mark}"})
        here.run("true").ok("cannot judge: no agent")

        def install(*options):
            project = here.project("bun", {"tiles": "^1.0.0"})
            here.run("bun", "install", *options, keel=False, cwd=project).ok(
                "cannot judge: Bun made no lockfile"
            )
            shutil.rmtree(project / "node_modules")
            path = f"{here.paths['bun']}:{here.paths['yarn1']}:{here.machine.env['PATH']}"
            result = here.machine.keel("install", cwd=project, env={"PATH": path})
            return result, result.code == 0 and has(project, "tiles")

        result, installed = install()
        require(installed and not mark.exists(), "cannot judge: a project with bun.lock alone")
        result, installed = install("--yarn")
    print(result.text)
    require(
        not mark.exists(),
        "Bun's project went to Yarn, which ran a dependency's script that Bun does not trust",
    )
    require(installed, f"Bun's project was not installed: exit {result.code}")
    return "Bun installed it"


run_check(check)
