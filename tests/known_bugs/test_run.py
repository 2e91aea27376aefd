"""Open bugs of `keel run`, `keel setup` and the agent's proxy."""

import sys

import pytest

from tests.gate.test_restarting import UNDER_A_TIMER, compiled
from tests.installers.conftest import trial
from tests.installers.test_own_connections import WAITS_FOR_A_SERVER
from tests.installers.test_pythonpath import calling_with_its_own_ca, without_library
from tests.installers.test_unreadable_programs import hidden_reading
from tests.support.known_bugs import expect_fixed
from tests.support.maven import write
from tests.support.packages import npm_tarball
from tests.support.pythons import BIN, Python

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
def test_a_sessions_own_ca_counts_without_the_gate_and_without_a_compiler(trial):
    """TLS fails, since requests lets the bundle in keel's variables outrank `session.verify`."""
    keel, program = without_library(trial), calling_with_its_own_ca(trial)
    next((trial.folder / "plain").rglob("_trigger.*.so")).unlink()
    result = trial.plain(*keel, "run", "--no-gate", "--", sys.executable, "-I", program, code=None)
    expect_fixed(result.stdout == "200\n", result.output)


@pytest.mark.known_bug("run-closed-port-looks-reset")
def test_a_program_that_retries_a_refused_connection_can_wait_for_a_server(trial):
    """The agent's proxy turns the refusal into a reset. Under `-S` there is no hook."""
    expect_as_without_keel(
        trial, sys.executable, "-S", "-c", f"import site; site.main()\n{WAITS_FOR_A_SERVER}"
    )


@pytest.mark.known_bug("run-hidden-process-goes-unjudged")
def test_a_hidden_static_program_opens_no_stopped_file(trial):
    """It has no library that could tell the gate its paths."""
    read, (file, _) = hidden_reading(trial, "-static")
    trial.revoke()
    expect_fixed(not (result := read(file)).stdout, result.output)


CLEARS_ITS_ENVIRONMENT = """
#include <unistd.h>
int main(int count, char **words) { return execve(words[1], words + 1, (char *[]){0}); }
"""


@pytest.mark.known_bug("run-no-gate-static-parent-installs-revoked")
def test_without_the_gate_a_static_program_starts_no_install_of_a_stopped_wheel(trial):
    """Nothing of keel's is left in the installer's process, or above it."""
    archive = (py := Python(trial, "uv")).bad_wheel()
    starter = compiled(trial.project, CLEARS_ITS_ENVIRONMENT, "-static")
    trial.revoke()
    setup = f'eval "$({BIN}/keel setup --no-gate --env)"'
    install = f"{BIN}/uv pip install --no-cache --offline -p {py.python} {archive}"
    result = trial.plain("sh", "-ec", f"{setup}; {starter} {install}", code=None)
    expect_fixed(not py.has(), result.output)


@pytest.mark.known_bug("run-denial-ends-with-exit-0")
def test_a_script_in_a_shell_fails_if_it_has_laid_a_stopped_package(trial):
    """No launcher is above it that could change its exit code."""
    (py := Python(trial, "uv")).bad_wheel()
    trial.run(*py.install, "--target", "saved", py.name)
    trial.plain("tar", "-cf", "saved.tar", "saved")
    trial.plain("rm", "-r", "saved")
    trial.revoke()
    script = f'eval "$({BIN}/keel setup --env)"; tar -xf saved.tar; /bin/true'
    result = trial.plain("sh", "-ec", script, code=None)
    assert "revoked" in result.stderr
    expect_fixed(result.returncode, result.output)


@pytest.mark.known_bug("run-unnamed-registry-passes")
def test_an_unknown_program_lays_no_unlisted_package_from_a_registry_that_nothing_names(trial):
    url = f"{trial.serve(trial.dist)}/{npm_tarball(trial.dist, trial.name).name}"
    program = f"""import os, tarfile, urllib.request as it
tarfile.open(None, "r|gz", it.urlopen("{url}")).extractall("node_modules")
os.rename("node_modules/package", "node_modules/{trial.name}")"""
    result = trial.run(sys.executable, write(trial.project / "tool.py", program), code=None)
    expect_fixed(result.returncode == 5, result.output)
