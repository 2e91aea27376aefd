"""A revoked package should be refused also where `node_modules` is a link to a folder of another name (P3, RUN-14, GATE-1).

The trigger: `node_modules` is a link, as to a faster disk, a CI cache or `node_modules.nosync`. After the revocation,
`keel run -- bun install` and `keel run -- pnpm install` exit 0 with the package in place, and Bun's copy runs below the gate.
0.4.0 exits 3 for both installs.
The cause: the gate judges real paths, and `gate/marks.py` goes by the name `node_modules` in them.
Control: with a real folder, both exit 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, ran, show, verdict
from product import run_check
from run_kit import js_project


def check(lab):
    victim, faults = loud_tarball(lab), []
    with bench(lab, victim) as here:
        machine = here.machine()
        cases = [
            (linked, it, js_project(lab, victim))
            for linked in (False, True)
            for it in ("bun", "pnpm")
        ]
        for linked, installer, project in cases:
            if linked:
                (project / "modules.nosync").mkdir()
                (project / "node_modules").symlink_to("modules.nosync")
            machine.run(installer, "install", cwd=project).ok(
                f"cannot judge: {installer} while it is allowed"
            )
        here.revoke(victim)
        for linked, installer, project in cases:
            result = machine.run(installer, "install", cwd=project)
            if not linked:
                control(installer, result)
                continue
            used = machine.run("node", "-e", "require('victim')", cwd=project)
            if ran(used) or (show(installer, result).code == 0 and victim.installed_in(project)):
                faults.append(
                    f"{installer} install exited {result.code} over the revoked package{', which then ran' * ran(used)}"
                )
    return verdict(faults, "both were refused")


run_check(check, setup=False, limit=175)
