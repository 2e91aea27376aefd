"""An installed revoked package should stay denied until it is really replaced (GATE-1).

The trigger: in a project of Bun's, a colleague replaces the revoked package by a fork in a folder or in git. One pulls that
commit and runs the tests, without installing. The revoked code, which is still in node_modules, now runs below the gate, exit 0.
The cause: `machine/npm/unpacked.py` counts `../bun.lock` among the installer's notes, and believes it whenever it is newer than
the package. `records.py`, `_bun`, then calls that place a source.
Control: before the pull, the same command exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import shutil

from gate2_kit import bench, control, loud_tarball, ran, show
from install_kit import write
from product import require, run_check
from run_kit import js_project


def check(lab):
    victim = loud_tarball(lab)
    with bench(lab, victim) as here:
        machine, project = here.machine(), js_project(lab, victim)
        machine.run("bun", "install", cwd=project).ok("cannot judge: bun while it is allowed")
        here.revoke(victim)
        fork = {"fork/package.json": {"name": "victim", "version": "1.0.1"}, "fork/index.js": ""}
        fixed = write(js_project(lab, dependencies={"victim": "file:./fork"}), fork)
        machine.run("bun", "install", "--lockfile-only", cwd=fixed).ok(
            "cannot judge: the colleague's fix"
        )
        test = "node", "-e", "require('victim')"
        control("before the pull", machine.run(*test, cwd=project))
        shutil.copytree(
            fixed, project, dirs_exist_ok=True, ignore=shutil.ignore_patterns("node_modules")
        )
        result = show("after the pull", machine.run(*test, cwd=project))
    require(not ran(result), f"after the pull the revoked package ran, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
