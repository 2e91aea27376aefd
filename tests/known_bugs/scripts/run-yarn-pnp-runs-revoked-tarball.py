"""Below the gate, Yarn's Plug'n'Play should load no revoked package, also if it came from a tarball (GATE-1, STOP-6).

The trigger: a project depends on the registry's own tarball by its address, or on a vendored copy by `file:`. After the
revocation, `keel run -- yarn node` loads it from `.yarn/cache` and exits 0.
The cause: `machine/opened.py`, `_FROM_SOURCES`, takes every zip of Yarn's with `-http-`, `-https-` or `-file-` in its name
for a source folder or a git commit, and so `_in_yarns_zip` leaves out the release that it states.
Control: the same package by its version is denied.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import shutil

from gate2_kit import bench, control, loud_tarball, ran, script, show, verdict
from install_kit import write
from product import run_check
from run_kit import js_project


def check(lab):
    victim, faults, projects = loud_tarball(lab), [], {}
    with bench(lab, victim) as here:
        machine, address = here.machine(), here.registry.url + here.registry.file_path(victim)
        for how, spec in {
            "version": "1.0.0",
            "address": address,
            "file": "file:./victim.tgz",
        }.items():
            projects[how] = project = write(
                js_project(lab, dependencies={"victim": spec}), {"yarn.lock": ""}
            )
            shutil.copy(victim.path, project / "victim.tgz")
            script(machine, "yarn install", project).ok(
                "cannot judge: yarn install while it is allowed"
            )
        here.revoke(victim)
        for how, project in projects.items():
            result = machine.run("yarn", "node", "-e", "require('victim')", cwd=project)
            if how == "version":
                control("by its version", result)
            elif ran(show(f"by its {how}", result)):
                faults.append(
                    f"named by its {how}, the revoked package ran with exit {result.code}"
                )
    return verdict(faults, "both were denied")


run_check(check, setup=False, limit=175)
