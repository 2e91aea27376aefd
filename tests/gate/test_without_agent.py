"""The gate gives the same verdicts while the agent is stopped or hangs."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from keelmirror.agent.base import control
from tests.gate.test_loop import has_ended
from tests.installers.conftest import trial
from tests.support.cluster import eventually
from tests.support.jobs import waiting_job
from tests.support.packages import wheel
from tests.support.paths import REASON
from tests.support.pythons import Python

__all__ = ["trial"]


@pytest.fixture
def programs(trial):
    """A valid one and a revoked one, both installed without keel, so that no agent has met them."""
    py, names = Python(trial, "uv"), (f"{trial.name}valid", trial.name)
    py.publish(*(wheels := [wheel(trial.dist, it, "1.0.0") for it in names]))
    trial.plain("uv", "pip", "install", "--no-index", *wheels)
    trial.revoke()
    return [f"{py.python} -c 'import {it}; print(\"ran\", {it}.__name__)'" for it in names]


@pytest.mark.parametrize("fault", ["keel agent --stop >&2", "kill -STOP $0"])
def test_only_valid_code_runs_without_the_agent(trial, programs, fault):
    trial.start_agent()
    script = f"echo $PPID >gate; trap 'kill -CONT $0' EXIT; {fault}; {'; '.join(programs)}"
    result = trial.run("sh", "-c", script, str(control.find(trial.home).pid), code=3)
    assert result.stdout == f"ran {trial.name}valid\n" and REASON in result.stderr
    eventually(lambda: has_ended(int((trial.project / "gate").read_text())))


def test_no_package_runs_if_no_stand_in_can_start_either(trial, programs):
    trial.plain("sh", "-c", "cp $KEEL_CONFIG own.toml")
    trial.env["KEEL_CONFIG"] = str(trial.project / "own.toml")
    result = trial.run("sh", "-c", f"keel agent --stop >&2; rm own.toml; {programs[1]}", code=None)
    assert result.returncode and not result.stdout and "could not judge" in result.stderr


def test_an_agent_that_hangs_holds_up_neither_an_ended_command_nor_a_new_one(trial):
    with waiting_job(trial.cluster.program, "exit 7", env=trial.env, cwd=trial.project) as finish:
        os.kill(pid := control.find(trial.home).pid, signal.SIGSTOP)
        trial.stack.callback(os.kill, pid, signal.SIGCONT)
        with ThreadPoolExecutor() as threads:
            new = threads.submit(trial.run, "true", code=1, timeout=200)
            assert finish().returncode == 7
            assert "the agent does not answer" in new.result().stderr


def test_all_that_ran_below_a_killed_gate_ends_and_the_agent_stays(trial):
    sleeper = "env -i setsid sleep 300 >/dev/null 2>&1 & echo $!"
    script = f"({sleeper}); {sleeper}; sleep 1; kill -KILL $PPID; wait"
    result = trial.run("sh", "-c", script, code=1)
    left = [pid for pid in map(int, result.stdout.split()) if not has_ended(pid)]
    for pid in left:
        os.kill(pid, signal.SIGKILL)
    assert len(result.stdout.split()) == 2 and not left
    assert "the gate's process was killed" in result.stderr and control.find(trial.home)
