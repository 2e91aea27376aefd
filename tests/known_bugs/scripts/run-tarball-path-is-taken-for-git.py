"""A revoked version that a project has from a vendored tarball should fail its install, and should not run (P3, RUN-14, GATE-1).

The trigger: `bun add ./victim-1.0.0.tgz` writes that path into package.json as it is. A checkout is installed from its lockfile, and
the version is revoked. `keel run -- bun install` then exits 0, and the package runs below the gate. 0.4.0 refuses the install.
The cause: in `machine/npm/unpacked.py`, `_SOURCE_SPEC` takes `./NAME.tgz` for GitHub's `OWNER/REPOSITORY`. That decides whenever the
installer's notes are older than the package, as `bun.lock` is in every checkout.
Control: spelled `file:./victim-1.0.0.tgz`, it exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import shutil

from gate2_kit import bench, control, loud_tarball, ran, script, show
from product import require, run_check
from run_kit import js_project


def check(lab):
    victim, projects = loud_tarball(lab), {}
    with bench(lab, victim) as here:
        machine = here.machine()
        for start in ("file:./", "./"):
            shutil.copy(victim.path, projects.setdefault(start, js_project(lab)))
            steps = f"bun add {start}{victim.path.name}; rm -r node_modules; sleep 0.1; bun install --frozen-lockfile"
            script(machine, steps, projects[start]).ok("cannot judge: Bun while it is allowed")
        here.revoke(victim)
        control(
            "with file:",
            machine.run("bun", "install", "--frozen-lockfile", cwd=projects["file:./"]),
        )
        result = show(
            "without", machine.run("bun", "install", "--frozen-lockfile", cwd=projects["./"])
        )
        used = machine.run("node", "-e", "require('victim')", cwd=projects["./"])
    require(
        result.code,
        f"bun install exited 0 with the revoked package in place{', and it ran' * ran(used)}",
    )
    require(not ran(used), "the install was refused, but the revoked package ran")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
