"""Open bugs of `keel run`, `keel setup` and the agent's proxy."""

import sys

import pytest

from tests.gate.test_restarting import UNDER_A_TIMER, compiled
from tests.installers.conftest import trial
from tests.installers.test_own_connections import WAITS_FOR_A_SERVER
from tests.installers.test_pythonpath import calling_with_its_own_ca, without_library
from tests.support.known_bugs import expect_fixed
from tests.support.maven import write

__all__ = ["trial"]


def expect_as_without_keel(trial, *command):
    usual = trial.plain(*command)
    trial.start_agent()
    result = trial.run(*command, code=None)
    expect_fixed((result.returncode, result.stdout) == (0, usual.stdout), result.output)


@pytest.mark.known_bug("run-signal-interrupts-paused-call")
def test_a_signal_fails_no_call_of_a_static_program(trial):
    """No library can be added to it, and its handler restarts no call."""
    write(trial.project / "good/code", "")
    expect_as_without_keel(
        trial, compiled(trial.project, UNDER_A_TIMER, "-static", "-DROUNDS=9999")
    )


@pytest.mark.known_bug("run-bundle-overrides-ca-without-hook")
def test_a_sessions_own_ca_counts_under_a_keel_that_was_built_without_a_compiler(trial):
    """TLS fails, since requests lets the bundle in keel's variables outrank `session.verify`."""
    keel, program = without_library(trial), calling_with_its_own_ca(trial)
    result = trial.plain(*keel, "run", "--", sys.executable, "-I", program, code=None)
    expect_fixed(result.stdout == "200\n", result.output)


@pytest.mark.known_bug("run-closed-port-looks-reset")
def test_a_program_that_retries_a_refused_connection_can_wait_for_a_server(trial):
    """The agent's proxy turns the refusal into a reset. Under `-S` there is no hook."""
    expect_as_without_keel(
        trial, sys.executable, "-S", "-c", f"import site; site.main()\n{WAITS_FOR_A_SERVER}"
    )
