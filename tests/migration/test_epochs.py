"""Restores across the upgrade from 0.4.0, which had no epochs."""

from tests.cluster.test_restores import A, M, on_replica
from tests.migration.upgrading import assert_states
from tests.support.authority import copy_disk, healthy, status
from tests.support.cluster import eventually
from tests.support.packages import wheel

GOOD, BAD = "pkg:pypi/good@1.0", "pkg:pypi/bad@1.0"


def backed_up_and_revoked(site, backup):
    old = site.old
    old.publish(wheel(site.dist, "good"), wheel(site.dist, "bad"))
    on_replica(old, "backup", backup)
    assert_states(old, {BAD: "allowed"}, home="used")
    version = old.revoke(BAD)["version"]
    for name in (*old.names("authority"), M):
        eventually(lambda name=name: status(old, name).get("version", 0) >= version)
    old.down()
    return [f"--without={name}" for name in (*old.names("authority")[1:], M)]


def test_a_backup_and_a_survivor_of_0_4_make_a_new_cluster(make_0_4_0, tmp_path):
    new = (site := make_0_4_0(authorities=3, mirrors=1)).new
    without = backed_up_and_revoked(site, tmp_path / "backup")
    new.wipe(A, "authority-1", M)
    on_replica(new, "restore", tmp_path / "backup", *without)
    new.up()
    assert_states(new, {GOOD: "allowed", BAD: "revoked"}, home="used")


def test_a_cluster_that_0_4_has_restored_is_upgraded_and_merges_its_mirror(make_0_4_0, tmp_path):
    site = make_0_4_0(authorities=3, mirrors=1)
    old, new, names = site.old, site.new, site.new.names("authority")
    without = backed_up_and_revoked(site, tmp_path / "backup")
    put_back = copy_disk(new, M)
    new.wipe(*names, M)
    on_replica(old, "restore", tmp_path / "backup", *without)
    site.start_old()
    old.stop(M)
    put_back()
    old.stop(*names)
    new.up()
    healthy(new, M, status(new, A)["version"])
    assert_states(new, {GOOD: "allowed", BAD: "revoked"}, home="used")
