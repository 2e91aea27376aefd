"""`keel run` should end soon after its command, also while the agent hangs (GATE-14, MORE-9).

The trigger: the agent is paused while a command runs. The gate goes on with a stand-in after 10 s, but once the command has
ended, `keel run` waits for five minutes without a word.
The cause: `run/launcher.py`, `Conversation.finish`, waits `PATIENCE`, 300 s, for closing words that a gated command does not need.
Control: with the agent running, it ends at once.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import json
import os
import signal
import subprocess
import time

from gate2_kit import bench
from product import require, run_check, wait_for
from run_kit import Background

LIMIT = 60


def check(lab):
    with bench(lab) as here:
        machine = here.machine()

        def seconds_to_end(pause):
            job = Background(
                machine,
                "sh",
                "-c",
                "echo BEGUN; until test -e go; do sleep 0.2; done; echo DONE",
                cwd=(top := lab.folder()),
            )
            wait_for(lambda: "BEGUN" in job.text, 30, "cannot judge: the command did not begin")
            agent = json.loads((machine.keel_home / "agent/state.json").read_text())["pid"]
            os.kill(agent, signal.SIGSTOP if pause else 0)
            try:
                (top / "go").touch()
                wait_for(lambda: "DONE" in job.text, 40, "cannot judge: the command did not end")
                began = time.monotonic()
                job.process.wait(LIMIT)
                return time.monotonic() - began
            except subprocess.TimeoutExpired:
                return LIMIT
            finally:
                os.kill(agent, signal.SIGCONT)

        require(seconds_to_end(False) < 10, "cannot judge: it is slow with a running agent")
        seconds = seconds_to_end(True)
    require(
        seconds < LIMIT,
        f"{LIMIT} s after its command had ended, keel run was still waiting for the paused agent",
    )
    return f"it ended after {seconds:.0f} s"


run_check(check, setup=False, limit=175)
