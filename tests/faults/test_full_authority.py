"""Replicas and intake with no room left: the disk is named, and stops still get through."""

import fcntl
import os
import struct
from contextlib import closing
from pathlib import Path

import pytest

from keelmirror.catalog import store
from keelmirror.consensus.store import LogStore
from tests.faults.test_disks import move_to, warnings
from tests.support.cluster import eventually
from tests.support.packages import wheel
from tests.support.upstream import advisory, running_upstream


def says_full(cluster, name):
    full = f"its disk is full: make room in {cluster.data(name)}"
    eventually(lambda: any(full in text for text in warnings(cluster, name)))


def test_the_only_replica_saves_revocations_on_a_disk_that_stays_full(
    make_cluster, small_disk, tmp_path
):
    cluster, name = make_cluster(mirrors=1), "authority-0"
    cluster.kill("mirror-0")
    cluster.wipe("mirror-0")
    cluster.cut_power(name)  # its marker would show that the new disk has lost history
    disk = move_to(cluster, name, small_disk)
    cluster.start("mirror-0")
    cluster.publish(wheel(tmp_path, "bad"), wheel(tmp_path, "good"))
    (listed := tmp_path / "list").write_text("".join(f"sha256:{n:064x}\n" for n in range(1100)))
    with disk.full():
        says_full(cluster, name)
        refused = cluster.keel("publish", wheel(tmp_path, "new"), code=1).stderr
        assert f"{cluster.data(name)}: no space" in refused
        cluster.revoke("pkg:pypi/bad@1.0")
        cluster.revoke("--from", listed)
        cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)
        cluster.keel("fetch", "pkg:pypi/good@1.0", "--to", "out")
    cluster.publish(wheel(tmp_path, "new"))


@pytest.mark.parametrize("leader_is_full", [False, True])
def test_a_publish_names_the_full_disks_of_a_majority(
    make_cluster, small_disk, tmp_path, leader_is_full
):
    cluster = make_cluster(authorities=3, mirrors=1)
    roomy, *names = cluster.names("authority")
    disks = [move_to(cluster, name, small_disk) for name in names]
    cluster.publish(wheel(tmp_path, "bad"))
    while ((leader := cluster.leader()) != roomy) != leader_is_full:
        cluster.restart(leader)
    with disks[0].full(), disks[1].full():
        refused = cluster.keel("publish", wheel(tmp_path, "new"), "--timeout=120", code=1).stderr
        assert all(f"{cluster.data(name)}: no space" in refused for name in names)
        cluster.revoke("pkg:pypi/bad@1.0")
        cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)


def test_intake_names_its_full_disk_and_still_passes_on_advisories(
    make_cluster, small_disk, tmp_path
):
    with running_upstream(tmp_path) as upstream:
        for name in ("bad", "new"):
            upstream.add_python(name, "1.0")
        cluster = make_cluster(**upstream.options, refresh=1, feed=f"{upstream.url}/feed.json")
        disk = move_to(cluster, "intake-0", small_disk)

        def fetch(name, code):
            return cluster.keel("fetch", f"pkg:pypi/{name}@1.0", "--to", "out", code=code)

        fetch("bad", 0)
        with disk.full():
            says_full(cluster, "intake-0")
            refused = fetch("new", None)
            assert refused.returncode
            assert str(cluster.data("intake-0")) in refused.stderr
            assert "No space" in refused.stderr
            upstream.advisories = [advisory("MAL-1", "PyPI", "bad", versions=["1.0"])]
            eventually(lambda: fetch("bad", None).returncode == 3)
        eventually(lambda: not fetch("new", None).returncode)


def test_a_catalog_that_a_full_disk_keeps_from_opening_is_not_taken_for_damaged(
    make_cluster, small_disk
):
    """A lock file with holes needs new blocks, as any file does on ZFS."""
    cluster, name = make_cluster(mirrors=1), "authority-0"
    cluster.cut_power(name)
    disk = move_to(cluster, name, small_disk)
    cluster.kill(name)
    lock = disk.path / "catalog" / "current" / "lock.mdb"
    size = lock.stat().st_size
    os.truncate(lock, 0)
    os.truncate(lock, size)
    with disk.full():
        cluster.start(name, wait=False)
        eventually(lambda: "audit" in cluster.log(name))
    assert "its disk is full" in cluster.log(name) and "damaged" not in cluster.log(name)


def test_the_catalog_and_the_log_are_made_without_copy_on_write(tmp_path, monkeypatch):
    """Only root can mount btrfs, so its flags are mocked."""

    def ioctl(fd, request, argument):
        folder = Path(os.readlink(f"/proc/self/fd/{fd}"))
        if request == 0x40086602 and struct.unpack("i", argument) == (0x800010,):
            flagged[folder] = [*folder.iterdir()]
        return struct.pack("i", 0x10)

    flagged = {}
    monkeypatch.setattr(fcntl, "ioctl", ioctl)
    store.reset(tmp_path / "catalog")
    with closing(LogStore(tmp_path / "log" / "log.sqlite")) as log:
        log.load(1)
    assert flagged == {(tmp_path / "catalog" / "current").resolve(): [], tmp_path / "log": []}
