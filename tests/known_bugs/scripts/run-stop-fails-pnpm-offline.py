"""RUN-17, RUN-4, P5: After another project's package is revoked, `keel run -- pnpm install --offline --frozen-lockfile` (pnpm 12) of
only valid, cached packages exits 1, and keel names the revoked package, which this project never had.

The cause: `Pnpm.evict` discards all of pnpm-cache, whose listings pnpm 12 needs to check a lockfile. The misleading refusal is
from the new `_missed_in_cache`.
Control: before the revocation, the same command exits 0.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_tarball, script, show, verdict
from install_kit import npm_package
from product import run_check
from run_kit import js_project


def check(lab):
    victim, good = loud_tarball(lab), npm_package(lab.folder(), "good", "1.0.0", {"index.js": ""})
    with bench(lab, victim, good) as here:
        machine, project = here.machine(), js_project(lab, good)
        for each in (js_project(lab, victim), project):
            machine.run("pnpm", "install", cwd=each).ok("cannot judge: the install")
        again = "rm -r node_modules; pnpm install --offline --frozen-lockfile"
        script(machine, again, project).ok("cannot judge: the control")
        here.revoke(victim)
        code = show("after the stop", script(machine, again, project)).code
    return verdict([f"the valid install exited {code}"] * bool(code), "it installed")


run_check(check, setup=False, limit=175)
