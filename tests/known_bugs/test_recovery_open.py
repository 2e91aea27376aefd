"""Open bugs of restoring and pruning."""

import time

import pytest

from tests.cluster.test_lost_bytes import restore
from tests.cluster.test_restores import A, M, on_replica
from tests.deleting.commands import fetch, prune
from tests.support.agent import RunningAgent
from tests.support.known_bugs import expect_fixed
from tests.support.operating import admin, token
from tests.support.packages import npm_tarball, wheel


@pytest.mark.known_bug("restore-lost-manifest-hides-project")
def test_a_project_has_a_listing_although_one_of_its_versions_is_lost(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(npm_tarball(tmp_path, "lib", "1.0.0"))
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(npm_tarball(tmp_path, "lib", "2.0.0"))
    restore(cluster, tmp_path / "backup")
    answer = RunningAgent(cluster).get("/npm/lib")
    expect_fixed(answer.status == 200, f"the listing gives {answer.status}")


@pytest.mark.known_bug("prune-misses-use-from-caches")
def test_a_fetch_from_a_cache_is_use(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(wheel(tmp_path, "cached"))
    fetch(cluster, target := "pkg:pypi/cached@1.0")
    time.sleep(30)
    fetch(cluster, target)
    taken = prune(cluster, "pypi/cached", 0, "--older-than", 25)["deleted"]
    expect_fixed(not taken, f"it deletes {taken}")


@pytest.mark.known_bug("restore-revives-withdrawn-token")
def test_a_withdrawal_outlasts_every_machine_that_knew_of_it(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    token(cluster, "issue", "leaked", "--out", tmp_path / "leaked.toml")
    on_replica(cluster, "backup", tmp_path / "backup")
    (config := tmp_path / "admin.toml").write_text(cluster.deployment.admin_file.read_text())
    cluster.keel("token", "withdraw", "leaked", "--yes", config=config, home="lost", cwd=tmp_path)
    cluster.wipe(A, M)
    on_replica(cluster, "restore", tmp_path / "backup", "--without", M)
    cluster.up()
    admin(cluster, "resend")
    expect_fixed("leaked" not in token(cluster, "list").stdout, "it is in force again")
