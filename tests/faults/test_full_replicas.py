"""Every replica's disk is full, and installs and small revocations go on."""

import os
from contextlib import ExitStack, suppress

import pytest

from keelmirror.authority.blobs.origin import RESERVE_BYTES
from keelmirror.authority.replication.room import Headroom
from keelmirror.authority.rules.deferral import Deferral
from keelmirror.authority.rules.survey import PlainFile, PlainTarget
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import tombstone_key
from keelmirror.wire.writes import MAX_REASON, Stop
from tests.faults.test_disks import move_to
from tests.support import authority
from tests.support.cluster import eventually


def digests(count):
    return [authority.revoke(f"sha256:{os.urandom(32).hex()}") for _ in range(count)]


def on_small_disks(cluster, small_disk):
    disks = []
    for name in cluster.names("authority"):
        disks.append(move_to(cluster, name, small_disk))
        authority.healthy(cluster, name)
    return disks


@pytest.mark.parametrize("count", [4500, 20_000])
def test_a_revocation_that_does_not_fit_is_rejected_and_beats_go_on(
    make_cluster, small_disk, count
):
    cluster = make_cluster(authorities=3, mirrors=1, max_age=30)
    authority.publish(cluster, [authority.upload("bad"), authority.upload("good")])
    large = digests(count)
    with ExitStack() as stack:
        for disk in on_small_disks(cluster, small_disk):
            stack.enter_context(disk.full())
        with pytest.raises(KeelError, match="no room"):
            for _ in range(10):
                authority.write(cluster, *large)
                large = digests(count)
        cluster.revoke("pkg:pypi/bad@1.0", "--timeout", "120")
        cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)
        cluster.keel("fetch", "pkg:pypi/good@1.0", "--to", "out")

    def is_saved():
        with suppress(KeelError):
            return authority.write(cluster, *large)

    eventually(is_saved)


def test_the_other_targets_of_a_long_list_are_checked_too(make_cluster, small_disk):
    """A file's name is not among the plain targets, whose size is known beforehand."""
    cluster = make_cluster(authorities=3, mirrors=1, max_age=30)
    disks = on_small_disks(cluster, small_disk)
    files = [authority.upload(f"lib{number}", size=8) for number in range(5200)]
    version = authority.publish(cluster, files).version
    for name in cluster.names("authority"):
        authority.healthy(cluster, name, version)
    stops = [Stop("revoke", str(Target.of(it.entry)), "a long reason " * 30) for it in files[2:]]
    with ExitStack() as stack:
        for disk in disks:
            stack.enter_context(disk.full())
        with pytest.raises(KeelError, match="no room"):
            authority.write(cluster, *stops)
        cluster.revoke("pkg:pypi/lib0@1.0", "--timeout", "120")
        cluster.keel("fetch", "pkg:pypi/lib1@1.0", "--to", "out")


def test_150000_digests_with_any_reason_fit_into_what_uploads_leave():
    deferral = Deferral([Stop("revoke", "", "x" * MAX_REASON)] * 150_000, 1)
    digests = (number.to_bytes(32, "little") for number in range(150_000))
    deferral.add(
        PlainTarget(at, [PlainFile(tombstone_key(it), it, b"" if at else b"key")])
        for at, it in enumerate(digests)
    )
    assert Headroom(RESERVE_BYTES, RESERVE_BYTES, 1 << 40).fits(*deferral.size())


def test_a_backup_may_take_the_share_that_uploads_leave(make_cluster, small_disk, tmp_path):
    """A restore writes its files in the same way."""
    cluster = make_cluster(mirrors=1)
    authority.publish(cluster, [authority.upload("big", size=(57 << 20) + (1 << 19))])
    cluster.prefixes["keeper"] = small_disk(tmp_path / "backups").prefix
    config = cluster.deployment.node_file("authority-0")
    cluster.keel("backup", tmp_path / "backups/last", "--config", config, home="keeper")


def test_files_leave_a_share_of_each_replicas_disk(make_cluster, small_disk):
    """Only the followers' disks are small, so the leader's own room says nothing."""
    cluster = make_cluster(authorities=3, mirrors=1, max_age=30)
    disks = [move_to(cluster, name, small_disk) for name in cluster.names("authority")[1:]]
    for size in (8 << 20, 1 << 20):
        with suppress(KeelError):
            for number in range(100):
                file = authority.upload(f"big{size}-{number}", size=size)
                authority.publish(cluster, [file], timeout=15)
    for disk in disks:
        room = os.statvfs(disk.path)
        assert 4 << 20 < room.f_bavail * room.f_frsize < 16 << 20
    authority.write(cluster, *digests(1000))
