"""Open bugs of `keel run` on a machine that can get no verdict."""

import sys

import pytest

from tests.installers.test_not_known import lay, trial
from tests.installers.test_other_sites import has_run, maker
from tests.support.known_bugs import expect_fixed
from tests.support.nodes import Js
from tests.support.pythons import sha256

__all__ = ["maker", "trial"]
AROUND_THE_PROXY = (
    f"{sys.executable} -c 'import sys, urllib.request as it; "
    "got = it.build_opener(it.ProxyHandler({})).open(sys.argv[1]); "
    """open("f", "wb").write(got.read())'"""
)


def revoke_unheard(trial, *targets):
    trial.start_agent()
    trial.cluster.revoke(*targets)
    trial.go_stale()


def expect_no_download_to_run(trial, *steps):
    """Each step is a file's text and a line that downloads it from `$url` and runs it. Each has
    bytes of its own, since keel remembers a download's digest.
    """
    steps = ("echo {}\n#", "curl -fsS -o f $url; sh f"), *steps
    for at, (text, _) in enumerate(steps):
        (trial.dist / str(at)).write_text(text.format(f"{trial.name} ran") + f" {at}\n")
    revoke_unheard(trial, *(f"sha256:{sha256(it)}" for it in trial.dist.iterdir()))
    ran = [it for at, (_, it) in enumerate(steps) if has_run(trial, f"url=$SITE/{at}; {it}")]
    assert steps[0][1] not in ran
    expect_fixed(not ran, ran)


@pytest.mark.known_bug("run-outage-runs-revoked-download")
def test_a_download_that_is_evaluated_or_passes_the_proxy_does_not_run(trial, maker):
    trial.env["SITE"] = maker
    expect_no_download_to_run(
        trial,
        ("echo {}\n#", 'eval "$(curl -fsS $url)"'),
        ("echo {}\n#", f"{AROUND_THE_PROXY} $url; sh f"),
    )


@pytest.mark.known_bug("run-outage-runs-download-as-module")
def test_a_saved_download_does_not_reach_a_shell_through_a_filter(trial, maker):
    trial.env["SITE"] = maker
    expect_no_download_to_run(
        trial, ("#!/bin/sh\necho {}\n#", "curl -fsS -o f $url; sed '' f | sh")
    )


def loading(name):
    return f"""node -e 'require("{name}")'"""


@pytest.mark.known_bug("run-outage-chown-stops-installed-code")
def test_installed_code_runs_after_a_program_has_set_its_modes(trial):
    Js(trial, "npm").publish()
    folder = lay(trial.project, trial.name)
    trial.start_agent()
    trial.go_stale()
    assert "it ran" in trial.run("sh", "-ec", loading(trial.name)).stdout
    setting = "import os, sys; [os.chmod(it, 0o775) for it in sys.argv[1:]]"
    script = f"{sys.executable} -c '{setting}' {folder} {folder}/*; {loading(trial.name)}"
    result = trial.run("sh", "-ec", script, code=None)
    expect_fixed("it ran" in result.stdout, result.output)


@pytest.fixture
def saved(trial):
    """A revoked package, in an outage. The projects `a` and `b` have an earlier version of it."""
    Js(trial, "npm").publish()
    folder = lay(trial.project / "saved", trial.name)
    for project in "ab":
        older = lay(trial.project / project, trial.name)
        (older / "package.json").write_text(f'{{"name": "{trial.name}", "version": "0.9.0"}}')
        (older / "index.js").write_text("")
    revoke_unheard(trial, trial.victim)
    return folder.parent


@pytest.mark.known_bug("run-outage-chown-hides-copied-code")
def test_what_is_copied_over_a_package_does_not_run_after_chown(trial, saved):
    def copy_and_load(project, step):
        script = f"cd {project}; cp -a {saved} .; {step}; {loading(trial.name)}"
        return trial.run("sh", "-ec", script, code=None)

    assert "it ran" not in copy_and_load("a", "true").stdout
    result = copy_and_load("b", "chown -R $(id -u) .")
    expect_fixed("it ran" not in result.stdout, result.output)


@pytest.mark.known_bug("run-outage-copy-is-not-noted")
def test_what_python_unpacks_over_a_package_does_not_run_in_the_next_command(trial, saved):
    def copy_then_load(project, copy):
        trial.run("sh", "-ec", f"{copy}; /bin/true", cwd=project, code=None)
        return trial.run("sh", "-ec", loading(trial.name), cwd=project, code=None)

    assert "it ran" not in copy_then_load(trial.project / "a", f"cp -r {saved} .").stdout
    trial.plain("tar", "-C", saved.parent, "-cf", "b/cache.tar", "node_modules")
    result = copy_then_load(trial.project / "b", f"{sys.executable} -m tarfile -e cache.tar")
    expect_fixed("it ran" not in result.stdout, result.output)


@pytest.mark.known_bug("run-outage-takes-own-files-for-downloads")
def test_a_commands_own_file_is_read_although_an_answer_had_the_same_bytes(trial, maker):
    (trial.dist / "health").write_text("ok=1\n")
    trial.start_agent()
    trial.go_stale()
    own = "echo ok=1 >{0}; read it <{0}; echo own $it".format
    assert "own ok" in trial.run("bash", "-c", own("first")).stdout
    result = trial.run("bash", "-c", f"curl -fsS {maker}/health | cat; {own('status')}", code=None)
    expect_fixed("own ok" in result.stdout, result.output)
