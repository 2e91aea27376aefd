"""A vendored archive that is revoked by its digest should fail the install that keeps it, and should not run (P3, RUN-14, GATE-1, STOP-5).

The trigger: a project installs an unlisted tarball by `file:`, or an unlisted wheel from a folder of links (that one without keel).
Its digest is revoked. The archive is still in the project. `keel run -- npm install`, `bun install`, Yarn 1's and
`uv pip install` then exit 0, and the code runs below the gate. 0.4.0 exits 3 for all four installs.
The cause: an install that finds nothing to do opens no archive, the gate judges the unpacked copy by name and version alone
(`machine/npm/unpacked.py`, `machine/pypi/holdings.py`), and nothing judges the archives that a project names any more.
Control: in a new checkout, each exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import shutil

from gate2_kit import bench, control, loud_tarball, loud_wheel, ran, script, show, verdict
from product import run_check
from run_kit import js_project

PYTHON = "uv pip install --no-index -f . victim"


def check(lab):
    tarball, wheel, faults = loud_tarball(lab), loud_wheel(lab), []
    with bench(lab) as here:
        machine = here.machine(yarn="yarn1")

        def checkout():
            folder = js_project(lab, dependencies={"victim": f"file:./{tarball.path.name}"})
            for it in (tarball, wheel):
                shutil.copy(it.path, folder)
            machine.plain("uv", "venv", cwd=folder).ok("cannot judge: uv venv")
            return folder

        projects = {it: checkout() for it in ("npm install", "bun install", "yarn install", PYTHON)}
        for install, project in projects.items():
            start = machine.plain if install == PYTHON else machine.run
            start(*install.split(), cwd=project).ok(f"cannot judge: {install} while it is allowed")
        here.revoke(f"sha256:{tarball.sha256}", f"sha256:{wheel.sha256}")
        for install, project in projects.items():
            control(install, machine.run(*install.split(), cwd=checkout()))
            if show(install, machine.run(*install.split(), cwd=project)).code == 0:
                use = (
                    ".venv/bin/python -c 'import victim'"
                    if install == PYTHON
                    else "node -e 'require(\"victim\")'"
                )
                faults.append(
                    f"{install.split()[0]} exited 0{' and the code ran' * ran(script(machine, use, project))}"
                )
    return verdict(faults, "all were refused")


run_check(check, setup=False, limit=175)
