"""A script that installs a revoked package should fail, also if it then renames the folder (P3, GATE-6, RUN-1).

The trigger: a deploy script installs into `staging`, with uv or pnpm by its path and a warm cache, and then runs
`mv staging release`. Today it exits 0 without a word, and the revoked package is in `release`. 0.4.0 exits 3.
The cause: the gate lets uv copy a stopped wheel (`_is_uv_copying`) and knows no package in pnpm's store. It relies on
`GateJudge._left_by`, which looks only at the paths that the folders had when they were made.
Control: without the `mv`, the script exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, loud_wheel, script, show, verdict
from install_kit import pyproject, write
from product import run_check
from run_kit import js_project


def check(lab):
    wheel, tarball, faults = loud_wheel(lab), loud_tarball(lab), []
    with bench(lab, wheel, tarball) as here:
        machine = here.machine(pnpm="pnpm10")
        cases = [
            (
                "uv sync",
                write(lab.folder(), {"pyproject.toml": pyproject("victim==1.0")}),
                wheel,
                "release/.venv",
            ),
            ("pnpm install", js_project(lab, tarball), tarball, "release"),
        ]
        for install, project, _, _ in cases:
            script(machine, install, project).ok(f"cannot judge: {install} while it is allowed")
        here.revoke(wheel, tarball)
        for install, project, package, place in cases:
            frozen = "--frozen" if package is wheel else "--frozen-lockfile"
            deploy = (
                f"mkdir staging; cp {project}/*.* staging; (cd staging; $TOOLS/{install} {frozen})"
            )
            control(install, script(machine, deploy, lab.folder()))
            result = show(
                install, script(machine, f"{deploy}; mv staging release", top := lab.folder())
            )
            if package.installed_in(top / place) or result.code == 0:
                faults.append(
                    f"{install}, then mv: exit {result.code}, revoked package installed: {package.installed_in(top / place)}"
                )
    return verdict(faults, "both were refused")


run_check(check, setup=False, limit=175)
