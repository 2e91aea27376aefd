"""An install should refuse a revoked package whatever its folder of modules is called (P3, RUN-1, RUN-14, GATE-1).

The trigger: pnpm's `modulesDir: deps` with `nodeLinker: hoisted`, in a new checkout on a machine with a warm cache, or
Yarn 1's `--modules-folder deps` over an earlier install. A plain `keel run -- pnpm install` then lays the revoked package
and exits 0, and its code runs below the gate. 0.4.0 exits 3 for both.
The cause: `gate/marks.py`, `is_in_modules`, knows a package only below a folder named `node_modules`. pnpm copies its
single files from the private store, where it now stays after a stop, and nothing judges the lockfile any more.
Control: with the usual folder, both exit 3.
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
    victim, faults = loud_tarball(lab), []
    with bench(lab, victim) as here:
        machine, cases = here.machine(yarn="yarn1"), []
        for folder in ("node_modules", "deps"):
            settings = {"pnpm-workspace.yaml": f"nodeLinker: hoisted\nmodulesDir: {folder}\n"}
            cases.append((folder, "pnpm install", write(js_project(lab, victim), settings)))
            cases.append(
                (folder, f"yarn install --modules-folder {folder}", js_project(lab, victim))
            )
        for folder, install, project in cases:
            machine.run(*install.split(), cwd=project).ok(
                f"cannot judge: {install} while it is allowed"
            )
            for name in (folder, "node_modules") if install.startswith("pnpm") else ():
                shutil.rmtree(project / name, ignore_errors=True)
        here.revoke(victim)
        for folder, install, project in cases:
            result = machine.run(*install.split(), cwd=project)
            if folder == "node_modules":
                control(install, result)
            elif (
                show(install, result).code == 0 and (project / folder / "victim/index.js").exists()
            ):
                used = script(machine, f"NODE_PATH={folder} node -e 'require(\"victim\")'", project)
                faults.append(
                    f"{install.split()[0]} exited 0 with the revoked package in {folder}{', and it ran' * ran(used)}"
                )
    return verdict(faults, "both were refused")


run_check(check, setup=False, limit=175)
