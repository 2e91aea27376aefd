"""Backups that the released keel made."""

import pytest

from keelmirror.client.freshness import trusted
from tests.migration import history
from tests.migration.history import PEOPLES, file_of
from tests.migration.upgrading import (
    WITHOUT_MIRRORS,
    answer,
    answers,
    assert_states,
    digest_of,
    events,
    on_replica,
)
from tests.support.blobs import on_disk
from tests.support.cluster import eventually, listens
from tests.support.operating import token, write_and_install
from tests.support.packages import wheel


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


@pytest.fixture
def site(make_old, backup):
    site = make_old()
    history.make_peoples_history(site)
    on_replica(site.old, "backup", backup)
    return site


def restore_alone(cluster, backup):
    cluster.wipe(*cluster.names())
    on_replica(cluster, "restore", backup, *WITHOUT_MIRRORS)
    cluster.up()


def assert_log_after_restore(cluster, earlier):
    repair, *rest = events(cluster)
    assert repair["action"] == "repair" and rest == earlier


def assert_shut_out(cluster, name):
    config = cluster.base / f"{name}.toml"
    assert "withdrawn" in answer(cluster, "pkg:pypi/plain@1.0", config=config).reason


def test_a_backup_alone_restores_everything_and_still_serves_the_old_release(site, backup):
    old, new = site.old, site.new
    before, log = answers(old, list(PEOPLES), home="used"), events(old)

    restore_alone(new, backup)

    assert {target: it.state for target, it in before.items()} == PEOPLES
    assert answers(new, list(PEOPLES)) == answers(new, list(PEOPLES), home="used") == before
    assert_log_after_restore(new, log)
    assert_shut_out(new, "leaver")
    new.publish(wheel(site.dist, "team-tool"), config=new.base / "publisher.toml")
    assert not on_disk(new.data("authority-0") / "blobs", (new.base / "METADATA").read_bytes())

    restore_alone(old, backup)  # the way back
    assert answers(old, list(PEOPLES)) == before
    upgraded_home = answer(old, "pkg:pypi/plain@1.0", home="used")
    assert f"has format {trusted.FORMAT}, and this release reads 1" in upgraded_home.reason


@pytest.mark.parametrize("mirrors", ["upgraded", "released"])
def test_a_restore_keeps_what_the_mirrors_have_learned_since(site, backup, mirrors):
    new, dist = site.new, site.dist
    if mirrors == "upgraded":
        site.upgrade()
    writer = new if mirrors == "upgraded" else site.old
    writer.revoke("pkg:pypi/large@1.0", digest_of(wheel(dist, "bulk7")), "pkg:pypi/partly@1.0")
    history.hold(writer, "pkg:pypi/byversion", file_of("plain"), reason="later")
    writer.keel("release", "pkg:pypi/heldproject", code=None)
    token(writer, "withdraw", "publisher")
    site.settle()
    log = events(writer)

    new.wipe("authority-0")
    if mirrors == "released":  # which take only a token that could write
        assert "upgrade it first" in on_replica(new, "restore", backup, code=1).stderr
        new.restart("mirror-0", "mirror-1", wait=False)
        for name in ("mirror-0", "mirror-1"):
            eventually(lambda name=name: listens(new.deployment.topology.node(name).port))
    on_replica(new, "restore", backup)
    new.stop("mirror-0", "mirror-1")
    new.up()
    site.wait_migrated()

    revoked = ("pkg:pypi/large@1.0", "pkg:pypi/bulk7@1.0", "pkg:pypi/partly@1.0")
    held = "pkg:pypi/byversion@2.0", "pkg:pypi/plain@1.0"
    changes = dict.fromkeys(revoked, "revoked") | dict.fromkeys(held, "held")
    assert_states(new, PEOPLES | changes | {"pkg:pypi/heldproject@1.0": "allowed"})
    assert_log_after_restore(new, log)
    assert_shut_out(new, "publisher")
    large = next(dist.glob("large-*")).read_bytes()
    eventually(lambda: not on_disk(new.data("authority-0") / "blobs", large))
    write_and_install(new)
    # The hold in the backup was released later, and so covers no new version either.
    new.publish(wheel(dist, "heldproject", "3.0"))
    assert_states(new, {f"pkg:pypi/heldproject@{it}": "allowed" for it in ("1.0", "3.0")})


def test_an_old_backup_is_brought_up_to_date(site, backup):
    new = site.new
    site.upgrade()
    new.publish(wheel(site.dist, "later"))
    new.revoke("pkg:pypi/plain@1.0")
    log = events(new)
    on_replica(site.old, "backup", backup, code=1)

    on_replica(new, "backup", backup)

    assert not on_disk(backup / "blobs", (new.base / "METADATA").read_bytes())
    new.wipe(*new.names())
    assert (
        "not a backup" in on_replica(site.old, "restore", backup, *WITHOUT_MIRRORS, code=1).stderr
    )
    on_replica(new, "restore", backup, *WITHOUT_MIRRORS)
    new.up()
    changes = {"pkg:pypi/later@1.0": "allowed", "pkg:pypi/plain@1.0": "revoked"}
    assert_states(new, PEOPLES | changes)
    assert_log_after_restore(new, log)


def test_this_release_backs_up_a_cluster_that_is_not_upgraded_yet(site, previous, tmp_path):
    site.upgrade_to(previous)
    new, log = site.new, events(site.old)
    on_replica(new, "backup", tmp_path / "another")
    restore_alone(new, tmp_path / "another")
    assert_states(new, PEOPLES)
    assert_log_after_restore(new, log)
