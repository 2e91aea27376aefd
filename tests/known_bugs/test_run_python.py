"""Open bugs of `keel run` that Python's programs show."""

import os
import signal
import sys

import pytest

from keelmirror.agent import control
from tests.installers.conftest import trial
from tests.installers.test_lost_variables import SETUP
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel
from tests.support.pythons import Python

__all__ = ["trial"]


@pytest.mark.known_bug("run-paused-agent-holds-up-programs")
def test_a_program_that_loads_libdl_starts_while_the_agent_is_paused(trial):
    """It waits at the leased library until the kernel ends the lease."""
    trial.start_agent()
    agent = control.find(trial.home).pid
    program = f"""{sys.executable} -IS -c 'import ctypes; ctypes.CDLL("libdl.so.2")'"""
    trial.plain("sh", "-ec", f"{SETUP}; {program}")
    try:
        script = f"{SETUP}; kill -STOP {agent}; timeout 20 {program}"
        result = trial.plain("sh", "-ec", script, code=None)
    finally:
        os.kill(agent, signal.SIGCONT)
    expect_fixed(result.returncode == 0, result.output)


@pytest.mark.known_bug("run-old-pip-refuses-piped-list")
def test_a_pip_without_its_hook_reads_its_list_from_a_pipe(trial):
    """It is refused as unsafe. Without PIP_PYTHON, a pip under `-I` is as one before 22.3."""
    py = Python(trial, "pip")
    trial.publish(good := wheel(trial.dist, py.name))
    pip = f"env -u PIP_PYTHON {py.python} -I -m pip install --no-index -r"
    trial.run("sh", "-c", f"echo {good} > list; {pip} list")
    py.reset()
    result = trial.run("sh", "-c", f"echo {good} | {pip} /dev/stdin", code=None)
    expect_fixed(result.returncode == 0 and py.has(), result.output)
