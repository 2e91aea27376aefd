"""What a machine knows of stops refuses no allowed release in an outage."""

import os
import sys
import time
from hashlib import sha256

import pytest

from keelmirror.install.stop_files import FOLDER
from keelmirror.install.store import Store
from tests.support.cluster import eventually
from tests.support.packages import wheel
from tests.support.paths import MAX_AGE, REASON, Trial
from tests.support.pythons import Python


@pytest.mark.parametrize("stop", ["released hold", "local namesake"])
def test_without_fresh_metadata_an_allowed_release_runs(make_cluster, tmp_path, stop):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=MAX_AGE), tmp_path)
    with trial.stack:
        py = Python(trial, "uv")
        py.publish(wheel(trial.dist, "tool", script="tool"))
        py.project("tool")
        elsewhere = {"KEEL_HOME": str(tmp_path / "elsewhere")}
        trial.run("uv", "lock", env=elsewhere)
        trial.keel("agent", "--stop", env=elsewhere)
        trial.keel("install", "--no-agent")
        trial.start_agent()
        if stop == "released hold":
            trial.keel("hold", "pkg:pypi/tool", "--reason", REASON)
            eventually(lambda: not Store(trial.home).digests())
            eventually(lambda: any((trial.home / FOLDER).glob("*")))
            time.sleep(MAX_AGE * 0.6)  # by when the agent has asked again
            assert os.listdir(trial.home / FOLDER)
            trial.keel("release", "pkg:pypi/tool")
            eventually(lambda: not os.listdir(trial.home / FOLDER))
        else:
            other = wheel(trial.user, "tool", script="other")
            trial.cluster.revoke(f"sha256:{sha256(other.read_bytes()).hexdigest()}", reason=REASON)
            (trial.user / "requirements.txt").write_text(f"{other}\n")
            trial.keel("install", trial.user, "--python", os.path.realpath(sys.executable), code=3)
        trial.start_agent()
        trial.go_stale()
        trial.run("uv", "run", "tool")


def test_a_stop_by_digest_is_still_known_without_fresh_metadata(make_cluster, tmp_path):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=MAX_AGE), tmp_path)
    with trial.stack:
        trial.allow_unknown_files()
        py, archive = Python(trial, "uv"), wheel(trial.dist, "local")
        trial.run("uv", "pip", "install", archive)
        trial.cluster.revoke(f"sha256:{sha256(archive.read_bytes()).hexdigest()}", reason=REASON)
        command = "uv", "run", "--no-project", py.python, "-c", "import local"
        trial.run(*command, code=3)
        trial.go_stale()
        trial.keel("agent", "--stop")
        assert REASON in trial.run(*command, code=3).stderr
