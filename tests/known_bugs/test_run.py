"""Open bugs of `keel run`, `keel setup` and the agent's proxy."""

import json
import sys

import pytest

from tests.gate.test_restarting import UNDER_A_TIMER, compiled
from tests.installers.conftest import trial
from tests.installers.test_own_connections import WAITS_FOR_A_SERVER
from tests.installers.test_pythonpath import calling_with_its_own_ca, without_library
from tests.support.known_bugs import expect_fixed
from tests.support.maven import write
from tests.support.nodes import Js
from tests.support.packages import npm_tarball, wheel
from tests.support.pythons import Python

__all__ = ["trial"]


def expect_as_without_keel(trial, *command):
    usual = trial.plain(*command)
    trial.start_agent()
    result = trial.run(*command, code=None)
    expect_fixed((result.returncode, result.stdout) == (0, usual.stdout), result.output)


@pytest.mark.known_bug("run-documented-refusals")
def test_a_wheel_at_a_plain_address_installs(trial):
    """One on a project's own release page is refused as unsafe."""
    py = Python(trial, "uv")
    url = f"{trial.serve(trial.dist)}/{wheel(trial.dist, py.name).name}"
    trial.plain(*py.install, url)
    assert py.has()
    py.reset()
    result = trial.run(*py.install, url, code=None)
    expect_fixed(py.has(), result.output)


@pytest.mark.known_bug("run-documented-refusals")
def test_a_tarball_at_a_plain_address_installs(trial):
    """One on a project's own release page is refused as unsafe."""
    js = Js(trial, "npm")
    tarball = npm_tarball(trial.folder / "downloads", js.name)
    url = f"{trial.serve(tarball.parent)}/{tarball.name}"
    trial.plain(*js.add, "--no-save", "--cache", trial.folder / "plain-cache", url)
    assert js.versions()
    js.clean()
    result = trial.run(*js.add, url, code=None)
    expect_fixed(js.versions(), result.output)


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


OVERWRITES = """
const fs = require("fs"), [folder, manifest] = process.argv.slice(1), code = folder + "/index.js";
for (const began = Date.now(); Date.now() - began < 200; ) fs.readFileSync(code);
fs.writeFileSync(folder + "/package.json", manifest);
fs.writeFileSync(code, "console.log('it ran')");
eval(fs.readFileSync(code, "utf8"));
"""


@pytest.mark.known_bug("run-overwritten-package-is-trusted-briefly")
def test_a_package_that_is_overwritten_in_place_is_judged_again_at_once(trial):
    """A race, which the program wins in most runs."""
    js = Js(trial, "npm")
    trial.cluster.publish(*(npm_tarball(trial.dist, js.name, it) for it in ("1.0.0", "2.0.0")))
    trial.cluster.revoke(f"pkg:npm/{js.name}@2.0.0")
    folder = trial.project / "node_modules" / js.name
    good, bad = (json.dumps({"name": js.name, "version": it}) for it in ("1.0.0", "2.0.0"))
    for _ in range(5):
        write(folder / "package.json", good), write(folder / "index.js", "")
        result = trial.run("node", "-e", OVERWRITES, folder, bad, code=None)
        expect_fixed("it ran" not in result.stdout, result.output)


@pytest.mark.known_bug("run-very-deep-folder-is-denied")
def test_folders_can_be_nested_beyond_the_longest_path(trial):
    code = "import os\nfor _ in range(30): os.mkdir('d' * 200), os.chdir('d' * 200)"
    trial.plain(sys.executable, "-c", code.replace("'d'", "'e'"))
    result = trial.run(sys.executable, "-c", code, code=None)
    expect_fixed(not result.returncode, result.output)
