"""However a program below `keel run` was started, it should run no file of a revoked package (GATE-1).

The trigger: as in Docker, root lacks CAP_SYS_PTRACE. A script below `keel run` drops to another user, as `su` and `gosu` do, and that
user's Python imports the revoked package. The command exits 0, with a note. The script needs root.
The cause: the kernel hides that process from the gate, and `gate/loop.py`, `_note_unseen`, lets it go on.
Control: without the change of user, the import is denied.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import os
import shutil

from gate2_kit import bench, control, loud_wheel, ran, show
from product import require, run_check


def check(lab):
    python = shutil.which("python3", path=os.defpath)
    require(os.geteuid() == 0 and python, "cannot judge: it needs root, and a Python for all users")
    victim, project = loud_wheel(lab), lab.folder()
    with bench(lab, victim) as here:
        machine = here.machine()

        def run(text):
            return machine.plain(
                "setpriv",
                "--bounding-set=-sys_ptrace",
                lab.keel,
                "run",
                "--",
                "sh",
                "-ec",
                text,
                cwd=project,
            )

        run("uv pip install --target . victim; chmod -R a+rX .").ok(
            "cannot judge: uv while it is allowed"
        )
        lab.tmp.chmod(0o711)
        here.revoke(victim)
        control("as root", run(f"{python} -E -c 'import victim'"))
        result = show(
            "as nobody",
            run(
                f"setpriv --reuid=65534 --regid=65534 --clear-groups {python} -E -c 'import victim'"
            ),
        )
    require(not ran(result), f"another user's Python ran the revoked package, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
