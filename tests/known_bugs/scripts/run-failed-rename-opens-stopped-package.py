"""A program whose rename of a folder has failed should still read no revoked package in it (GATE-1).

The trigger: a Python script tries to move its folder `lib` aside, which fails since the other name is taken, and goes on. It then imports
the revoked package from `lib`, exit 0.
The cause: `gate/judge.py`, `_is_moving`, lets a thread read all below the path of its last failed rename, whatever the error was and for as
long as it likes.
Control: without that attempt, the import is denied.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_wheel, ran, script, show
from product import require, run_check

ATTEMPT = "try: os.rename('lib', 'lib.old')\nexcept OSError: pass\n"


def check(lab):
    victim, project = loud_wheel(lab), lab.folder()
    with bench(lab, victim) as here:
        machine = here.machine()
        script(machine, "uv pip install --target lib victim; mkdir -p lib.old/some", project).ok(
            "cannot judge: uv"
        )
        here.revoke(victim)

        def use(first):
            return machine.run(
                "python3",
                "-c",
                f"import os, sys\n{first}sys.path.append('lib'); import victim",
                cwd=project,
            )

        control("no rename", use(""))
        result = show("after a failed rename", use(ATTEMPT))
    require(not ran(result), f"after a failed rename the revoked package ran, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
