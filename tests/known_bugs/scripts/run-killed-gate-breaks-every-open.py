"""If the gate's process dies, what ran below it should end, or go on working (GATE-8, GATE-9, MORE-3).

The trigger: `keel (gate)` is killed, as by the kernel when memory is short, while a script's child waits in a loop. `keel run` exits 1 and
kills only the script. The child stays, with the job's output open, and each of its opens fails with ENOSYS, so it waits for ever.
The cause: `gate/launching.py`, `Outermost._poll`, kills one process, and nothing else holds the filter's listener.
Control: with the gate alive, the child reads its file and ends.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import os
import signal
import time

from gate2_kit import bench
from product import _stat, require, run_check, wait_for
from run_kit import Background

CHILD = """import os, time
print("CHILD", os.getpid(), flush=True)
for _ in range(300):
    try:
        open("ready").close()
        break
    except OSError as error:
        print(error.strerror, flush=True)
        time.sleep(0.2)
"""


def check(lab):
    with bench(lab) as here:
        machine = here.machine()

        def child_stays(kill):
            job = Background(
                machine,
                "sh",
                "-c",
                'echo GATE $PPID; python3 -c "$0"; echo DONE',
                CHILD,
                cwd=(top := lab.folder()),
            )
            wait_for(lambda: "No such" in job.text, 30, "cannot judge: the child did not begin")
            gate, child = (int(job.text.split(it)[1].split()[0]) for it in ("GATE", "CHILD"))
            require(
                "gate" in Path(f"/proc/{gate}/comm").read_text(),
                "cannot judge: the script's parent is not the gate",
            )
            os.kill(gate, signal.SIGKILL if kill else 0)
            time.sleep(1)
            (top / "ready").touch()
            time.sleep(15 if kill else 3)
            return (_stat(child) or "Z")[0] != "Z" and job.text.splitlines()[-1]

        require(not child_stays(False), "cannot judge: it stays with the gate alive too")
        said = child_stays(True)
    require(
        not said,
        f"15 s after the gate's death the child was still there, and could open nothing: {said}",
    )
    return "the child has ended"


run_check(check, setup=False, limit=175)
