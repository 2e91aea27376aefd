"""Open bugs of trial restores."""

import re
import shutil
import time

import pytest

from keelmirror.cluster.ports import free_ports
from tests.cluster.test_restores import on_replica
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel
from tests.support.paths import MAX_AGE


def restore_elsewhere(cluster, trial):
    """Into a cluster whose files are the original's, with other addresses."""
    on_replica(cluster, "backup", backup := trial.base / "backup")
    ours = [cluster.url(name).rpartition(":")[2] for name in cluster.names()]
    ports = dict(zip(ours, map(str, free_ports(len(ours))), strict=True))
    shutil.copytree(cluster.folder, trial.folder, ignore=shutil.ignore_patterns("data", "logs"))
    for file in (*trial.folder.rglob("*.toml"), *trial.folder.glob("*.json")):
        text = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda it: ports[it[0]], file.read_text())
        file.write_text(text)
    on_replica(trial, "restore", backup, "--without=mirror-0")
    trial.start(*trial.names())


@pytest.mark.known_bug("authority-trial-restore-locks-machine-out")
def test_a_machine_that_has_used_a_trial_still_fetches_from_the_original(make_cluster, tmp_path):
    """It says that the original "has lost saved writes and needs `keel repair`".

    KEEL_HOME keeps one trusted state for each cluster id. The copy has the same id and keys, and
    its versions jump above all that the original will reach.
    """
    cluster, trial = make_cluster(mirrors=1, max_age=MAX_AGE), make_cluster(start=False)
    cluster.publish(file := wheel(tmp_path, "lib"))

    def fetch(home, source=cluster, **options):
        shutil.rmtree(out := tmp_path / "out", ignore_errors=True)
        words = "fetch", "pkg:pypi/lib@1.0", "--to", out, "--timeout", 10
        result = cluster.keel(*words, home=home, config=source.client_file, **options)
        assert result.returncode or (out / file.name).read_bytes() == file.read_bytes()
        return result

    fetch("laptop"), fetch("other")
    restore_elsewhere(cluster, trial)
    fetch("laptop", trial, code=None)  # a refusal would be a fix too
    trial.kill(*trial.names())
    time.sleep(2 * MAX_AGE)
    fetch("other")
    cluster.keel("status", "--strict")
    result = fetch("laptop", code=None)
    expect_fixed(not result.returncode, result.output)
