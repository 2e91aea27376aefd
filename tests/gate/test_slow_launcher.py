"""Signals that come while a launcher is still starting its command."""

import signal
import subprocess
import sys

import pytest

from tests.gate.test_loop import Gated, has_ended
from tests.support.cluster import eventually

STALLING = "os.register_at_fork(before=lambda: time.sleep(1))"
# At the launcher's last fork before the command's. The outermost has forked its gate by then.
SIGNALLING = """
forks, own = iter(range({forks}, -9, -1)), os.getpid()
def signal():
    if os.getpid() == own and next(forks) == 1:
        os.killpg(own, 15)
os.register_at_fork(after_in_parent=signal)
"""
# Signals are passed on in the order of their numbers, so a second SIGINT would precede SIGTERM.
COUNTING = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, both := {signal.SIGINT, signal.SIGTERM})
os.killpg(0, signal.SIGINT)
print(signal.sigwait(both).name)
os.kill(os.getpgrp(), signal.SIGTERM)
print(signal.sigwait(both).name)
"""


@pytest.fixture(params=["outermost", "nested"])
def launch(request, tmp_path):
    """Starts a launcher that leads its group, and has first run some code."""
    gated = Gated("plain", tmp_path.resolve())
    outer = gated.launcher if request.param == "nested" else []

    def launch(first, *command):
        code = f"import os, runpy, sys, time\nos.setpgrp()\n{first.format(forks=2 - bool(outer))}"
        code += "\ndel sys.argv[0]\nrunpy.run_path(sys.argv[0], run_name='__main__')"
        words = *outer, sys.executable, "-c", code, *gated.launcher[1:], *command
        return subprocess.Popen(words, env=gated.env, stdin=-1, stdout=-1, text=True)

    return launch


def test_a_signal_for_the_whole_job_reaches_a_new_command_once(launch):
    with launch(STALLING, sys.executable, "-c", COUNTING) as launcher:
        assert launcher.stdout.read().split() == ["SIGINT", "SIGTERM"]


def test_a_new_command_ends_with_its_killed_launcher(launch):
    code = "import os; print(os.getpid(), flush=True); os.kill(os.getpgrp(), 9); input()"
    with launch(STALLING, sys.executable, "-c", code) as launcher:
        command = int(launcher.stdout.readline())
        eventually(lambda: has_ended(command))


def test_a_signal_for_the_whole_job_is_not_lost_before_the_command_exists(launch):
    with launch(SIGNALLING, "cat") as launcher:
        assert launcher.wait(120) == -signal.SIGTERM
