"""P5, GATE-12: As root without CAP_SYS_PTRACE, as in Docker, a Python or Node that drops its privileges in place (as `gunicorn
--user` and `celery --uid` do) is denied every file below `keel run`, even its standard library, though nothing is stopped.

The cause: the fix of run-gate-misses-hidden-processes denies all files to a hidden Python, Node or JVM. Its journal entry records
that as a cost.
Control: without the change of user, it runs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show, verdict
from product import run_check


def check(lab):
    without, faults = ("setpriv", "--bounding-set=-sys_ptrace"), []
    lab.sh(*without, "setpriv", "--reuid=65534", "true", cwd=Path("/")).ok(
        "cannot judge: this needs root"
    )
    with bench(lab) as here:
        machine = here.machine()
        words, read = (
            (*without, machine.program, "run", "--", "python3", "-c"),
            "open('/etc/passwd').close()",
        )
        machine.plain(*words, read).ok("cannot judge: the control")
        if code := show(
            "dropped", machine.plain(*words, f"import os; os.setuid(65534); {read}")
        ).code:
            faults.append(f"it could not open a public file, exit {code}")
    return verdict(faults, "it ran")


run_check(check, setup=False, limit=175)
