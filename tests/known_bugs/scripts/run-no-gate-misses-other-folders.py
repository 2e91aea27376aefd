"""Under `--no-gate`, what an install leaves should be judged, wherever it has put it (P3, GATE-11, RUN-1, RUN-12).

The trigger: on a machine that can have no gate, an installer takes a vendored file that is revoked, and an option names where it goes:
`pip install --target`, `uv --directory`, `npm --prefix`, `npm -g`. Each installs it anew and exits 0. 0.4.0, which had no gate, exits 3.
The cause: `agent/leftovers.py`, by each toolchain's `arrivals`, looks only at the working folder's own node_modules and environments.
Control: into the working folder's own, uv and npm exit 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import shutil

from gate2_kit import bench, control, loud_tarball, loud_wheel, show, verdict
from install_kit import pyproject, write
from product import run_check


def check(lab):
    wheel, tarball, faults = loud_wheel(lab), loud_tarball(lab), []
    files = {
        "pyproject.toml": pyproject(
            "victim", more='[tool.uv]\nno-index = true\nfind-links = ["."]\n'
        )
    }
    files["package.json"] = {
        "name": "web",
        "version": "1.0.0",
        "dependencies": {"victim": f"file:{tarball.path.name}"},
    }
    with bench(lab, wheel, tarball) as here:
        machine = here.machine()
        here.revoke(wheel, tarball)

        def install(call, inside="."):
            write((top := lab.folder()) / "web", files)
            for it in (wheel, tarball):
                shutil.copy(it.path, top / "web")
            result = machine.run(*call.split(), cwd=top / inside, env={"KEEL_NO_GATE": "1"})
            return result, any(top.rglob("victim/index.js")) or any(top.rglob("victim/__init__.py"))

        for call in ("uv sync", "npm install"):
            control(call, install(call, "web")[0])
        calls = (
            "pip install --no-index -f web --target lib victim",
            "uv --directory web sync",
            "npm --prefix web install",
        )
        for call in (*calls, f"npm install -g --prefix tools ./web/{tarball.path.name}"):
            result, is_there = install(call)
            if show(call, result).code == 0 and is_there:
                faults.append(f"`{call}` installed the revoked package, exit 0")
    return verdict(faults, "all were refused")


run_check(check, setup=False, limit=175)
