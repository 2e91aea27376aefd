"""An install that finds a revoked package in place, and leaves it there, should exit 3 (P3, RUN-14).

The trigger: a workspace with Bun's default settings, or with npm's `--install-strategy=linked`, whose member needs a package that is
then revoked. `keel run -- bun install` exits 0 without a word, and so does npm. 0.4.0 exits 3 for both.
The cause: `GateJudge._left_by` counts only what an installer has read. Bun's isolated linker opens no description, and
`marks.reachable` finds the members of a workspace only from pnpm's notes.
Control: with hoisted packages, both exit 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, show, verdict
from install_kit import write
from product import run_check
from run_kit import js_project

CONTROLS = "bun install --linker hoisted", "npm install"
CASES = "bun install", "npm install --install-strategy=linked"


def check(lab):
    victim, faults = loud_tarball(lab), []
    member = {
        "apps/web/package.json": {
            "name": "web",
            "version": "1.0.0",
            "dependencies": {"victim": "1.0.0"},
        }
    }
    with bench(lab, victim) as here:
        machine = here.machine()
        projects = {
            it: write(js_project(lab, workspaces=["apps/*"]), member) for it in (*CONTROLS, *CASES)
        }
        for install, project in projects.items():
            machine.run(*install.split(), cwd=project).ok(
                f"cannot judge: {install} while it is allowed"
            )
        here.revoke(victim)
        for install, project in projects.items():
            result = machine.run(*install.split(), cwd=project)
            if install in CONTROLS:
                control(install, result)
            elif show(install, result).code == 0 and victim.installed_in(project / "apps/web"):
                faults.append(f"`{install}` exited 0 with the revoked package in place")
    return verdict(faults, "both were refused")


run_check(check, setup=False, limit=175)
