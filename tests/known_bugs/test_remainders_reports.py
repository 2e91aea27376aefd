"""Open bugs of `keel who --installed`."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.install.test_failures import WAITS
from tests.installers.conftest import trial
from tests.support.cluster import eventually
from tests.support.installing import lock
from tests.support.known_bugs import expect_fixed
from tests.support.nodes import Js
from tests.support.operating import token
from tests.support.packages import npm_tarball
from tests.support.reports import answer, install

__all__ = ["trial"]


def expect_to_be_named(cluster, target, machine):
    found = answer(cluster, target)
    known = [row["machine"] for row in found["installs"]] + found["unreported"] + found["unknown"]
    expect_fixed(machine in known or not found["complete"], found)


@pytest.mark.known_bug("who-misses-build-requirement-and-ungated-tool")
def test_a_machine_that_has_run_a_cached_tool_without_a_gate_is_named(trial):
    files = {"say.js": "#!/usr/bin/env node\nconsole.log('it has run')"}
    trial.publish(npm_tarball(trial.dist, trial.name, files=files, fields={"bin": "say.js"}))
    for machine in ("first", "second"):
        words = "run", "--no-gate", "--", "npm", "exec", "--yes", f"{trial.name}@1.0.0"
        assert "it has run" in trial.keel(*words, env={"KEEL_MACHINE": machine}).stdout
    trial.keel("agent", "--stop")
    expect_to_be_named(trial.cluster, f"pkg:npm/{trial.name}", "second")


@pytest.mark.known_bug("who-misses-script-run-before-revocation")
def test_a_machine_whose_install_has_run_a_script_before_the_stop_is_named(trial):
    js, name = Js(trial, "npm"), trial.name
    script = {"scripts": {"postinstall": f'cd "$INIT_CWD"; {WAITS}'}}
    trial.publish(npm_tarball(trial.dist, name, fields=script))
    js.manifest({name: "1.0.0"}, allowScripts={name: True})
    (go := trial.project / "go").touch()
    trial.run("npm", "install")
    trial.plain("rm", "-r", "go", "started", "node_modules")
    with ThreadPoolExecutor() as pool:
        job = pool.submit(trial.run, "npm", "ci", env={"KEEL_MACHINE": "victim"}, code=None)
        try:
            eventually((trial.project / "started").exists, 240)
            trial.cluster.revoke(target := f"pkg:npm/{name}@1.0.0", "--wait")
        finally:
            go.touch()
        job.result()
    trial.keel("agent", "--stop")
    expect_to_be_named(trial.cluster, target, "victim")


@pytest.mark.known_bug("who-same-host-name-hides-unreported-fetch")
def test_a_download_is_a_gap_although_another_machine_of_that_name_has_reported(
    make_cluster, tmp_path
):
    cluster, target = make_cluster(mirrors=1), "pkg:npm/lib@1.0.0"
    cluster.publish(tarball := npm_tarball(tmp_path / "dist", "lib"))
    install(cluster, lock(tmp_path / "app", tarball), "ubuntu", "--no-agent")
    token(cluster, "issue", "other", "--out", config := tmp_path / "other.toml")
    other = {"config": config, "home": "other", "env": {"KEEL_MACHINE": "ubuntu"}}
    cluster.keel("fetch", target, "--to", "out", **other)
    found = answer(cluster, target)
    expect_fixed(not found["complete"], found)
