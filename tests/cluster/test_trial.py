"""`keel restore --trial`: a backup in a cluster that has keys of its own."""

import tomllib

import pytest

from tests.cluster.test_restores import on_replica
from tests.support.operating import admin, token, write_and_install
from tests.support.packages import wheel


@pytest.mark.option("restore --trial")
def test_a_trial_has_the_files_and_stops_and_disturbs_no_machine(make_cluster, tmp_path):
    cluster, trial = make_cluster(mirrors=1), make_cluster(mirrors=1)
    cluster.publish(wheel(tmp_path, "lib"), wheel(tmp_path, "bad"))
    cluster.revoke("pkg:pypi/bad@1.0")
    admin(cluster, "rotate-key", "authority-0")
    admin(cluster, "add-mirror", "extra")
    token(cluster, "issue", "ci", "--out", tmp_path / "ci.toml")
    on_replica(cluster, "backup", backup := tmp_path / "backup")

    def fetch(source, name, **options):
        words = "fetch", f"pkg:pypi/{name}@1.0", "--to", "out"
        cluster.keel(*words, home="laptop", config=source.client_file, **options)

    fetch(cluster, "lib")
    assert "of its own" in on_replica(cluster, "restore", backup, "--trial", code=1).stderr
    trial.wipe(*trial.names())
    assert "not a backup" in on_replica(trial, "restore", backup, code=1).stderr
    on_replica(trial, "restore", backup, "--trial")
    trial.up()
    fetch(trial, "lib"), fetch(trial, "bad", code=3)
    assert {it["url"] for it in trial.status()["nodes"]} == set(map(trial.url, trial.names()))
    secret = tomllib.loads((tmp_path / "ci.toml").read_text())["token"]
    assert trial.get("mirror-0", "/v1/status", secret)[0] == 401

    admin(trial, "renew-root")
    write_and_install(trial)
    trial.revoke("pkg:pypi/lib@1.0")
    fetch(trial, "lib", code=3), fetch(cluster, "lib")
