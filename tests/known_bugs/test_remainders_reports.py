"""Open bugs of `keel who --installed`."""

import pytest

from tests.installers.conftest import trial
from tests.support.installing import lock
from tests.support.known_bugs import expect_fixed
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


@pytest.mark.known_bug("who-same-host-name-hides-unreported-fetch")
def test_a_download_is_a_gap_although_a_namesake_with_its_token_has_reported(
    make_cluster, tmp_path
):
    cluster, target = make_cluster(mirrors=1), "pkg:npm/lib@1.0.0"
    cluster.publish(tarball := npm_tarball(tmp_path / "dist", "lib"))
    install(cluster, lock(tmp_path / "app", tarball), "ubuntu", "--no-agent")
    cluster.keel("fetch", target, "--to", "out", home="other", env={"KEEL_MACHINE": "ubuntu"})
    found = answer(cluster, target)
    expect_fixed(not found["complete"], found)
