"""Each way in which one flipped bit under LMDB has stopped a running node, provoked directly."""

import asyncio
import os
import re
import signal
import sys
from contextlib import closing

import lmdb
import pytest

from keelmirror.catalog.store import Catalog
from keelmirror.catalog.tables import DIGEST_HINT, stored
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.leaves import RELEASE_BYTES, file_key
from keelmirror.wire.messages import Known
from tests.support.authority import healthy, publish, revoke, upload, write
from tests.support.blobs import on_disk
from tests.support.cluster import eventually
from tests.support.load import client_of, install
from tests.support.mirrors import LARGE, File
from tests.support.packages import wheel

M0 = "mirror-0"
LOCK_HEADER = 192  # bytes of lock.mdb, which the table of readers follows
READERS_MUTEX, MUTEX_BYTES = 8, 40
ROBUST_AND_SHARED = (0x90).to_bytes(4, sys.byteorder)  # glibc's kind of both mutexes


def catalog_of(cluster, name):
    return cluster.data(name) / "catalog" / "current"


def overwrite(path, at, data):
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, at)


def places(pages, wanted):
    return [found.start() for found in re.finditer(re.escape(wanted), pages)]


def jam_writers(catalog):
    """Leave the writers' mutex as it looks while it is held."""
    lock = catalog / "lock.mdb"
    with lmdb.open(str(catalog), map_size=1 << 39) as env, lock.open("rb", buffering=0) as file:
        txn = env.begin(write=True)
        held = os.pread(file.fileno(), LOCK_HEADER, 0)
        txn.abort()
        free = os.pread(file.fileno(), LOCK_HEADER, 0)
    assert held != free
    for at in range(LOCK_HEADER):
        if held[at] != free[at]:
            overwrite(lock, at, held[at : at + 1])


def spoil_writers(catalog):
    """Give the writers' mutex a kind that does not exist, so that taking it fails."""
    header = (lock := catalog / "lock.mdb").read_bytes()[:LOCK_HEADER]
    at = header.index(ROBUST_AND_SHARED, READERS_MUTEX + MUTEX_BYTES)
    overwrite(lock, at, bytes([header[at] | 8]))


@pytest.mark.parametrize("name", [M0, "authority-0"])
async def test_a_node_that_crashes_starts_again_and_one_that_is_killed_does_not(start, name):
    cluster, probe = await start(mirrors=1)
    os.kill(cluster.pid(name), signal.SIGSEGV)
    eventually(lambda: "the last run crashed" in cluster.log(name))
    cluster.wait(name)
    await probe.publish([File("later")], [M0])
    os.kill(cluster.pid(name), signal.SIGKILL)
    eventually(lambda: not cluster.local.running([name], guards=True))


async def test_keel_down_stops_a_node_that_is_about_to_start_again(start):
    cluster, _ = await start(mirrors=1)
    os.kill(cluster.pid(M0), signal.SIGBUS)
    eventually(lambda: "starts again" in cluster.log(M0))
    cluster.down()
    assert not cluster.local.running(guards=True)


@pytest.mark.parametrize("damage", [jam_writers, spoil_writers])
async def test_a_mirror_whose_write_lock_is_damaged_still_erases(start, lockfile, damage):
    cluster, probe = await start(workers=3)
    await probe.fetch(M0, lockfile[:1])
    assert on_disk(cluster.data(M0), lockfile[0].data)
    damage(catalog_of(cluster, M0))
    await probe.stop("revoke", lockfile[:1])
    eventually(lambda: not on_disk(cluster.data(M0), lockfile[0].data), 120)


async def test_a_mirror_whose_audit_cannot_take_the_read_lock_starts_again(start):
    cluster, _ = await start(mirrors=1)
    overwrite(catalog_of(cluster, M0) / "lock.mdb", READERS_MUTEX, (1).to_bytes(4, sys.byteorder))
    assert cluster.get(M0, f"{File('unknown').path}?version=1")[0] == 404
    eventually(lambda: "the last run crashed" in cluster.log(M0), 120)
    cluster.wait(M0)


async def test_a_mirror_whose_commits_do_not_show_starts_over(start, lockfile):
    cluster, probe = await start(mirrors=1)
    lock = (catalog := catalog_of(cluster, M0)) / "lock.mdb"
    with lmdb.open(str(catalog), readonly=True, lock=False) as env:
        last = env.info()["last_txnid"]
    at = lock.read_bytes().index(last.to_bytes(8, sys.byteorder), READERS_MUTEX + MUTEX_BYTES)
    overwrite(lock, at, (last - 2).to_bytes(8, sys.byteorder))  # the next commit looks older
    await probe.stop("revoke", lockfile[:1])
    eventually(lambda: "starting over" in cluster.log(M0))
    cluster.wait(M0)
    assert cluster.get(M0, lockfile[0].path)[0] == 410


@pytest.mark.parametrize("replicas", [1, 3])
def test_a_leader_whose_commits_do_not_show_confirms_nothing_on_that(make_cluster, replicas):
    cluster = make_cluster(authorities=replicas, mirrors=1, max_age=90)
    healthy(cluster, M0, publish(cluster, [upload("earlier")]).version)
    lock = (catalog := catalog_of(cluster, name := cluster.leader())) / "lock.mdb"
    cluster.pause(name)
    with lmdb.open(str(catalog), readonly=True, lock=False) as env:
        last = env.info()["last_txnid"]
    at = lock.read_bytes().find(last.to_bytes(8, sys.byteorder), READERS_MUTEX + MUTEX_BYTES)
    if 0 <= at < LOCK_HEADER:  # or it was paused in the middle of a commit
        overwrite(lock, at, (last - 2).to_bytes(8, sys.byteorder))
    cluster.resume(name)
    publish(cluster, [upload("bad")])
    write(cluster, revoke("pkg:pypi/bad@1.0"))
    cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)


@pytest.mark.parametrize("size", [1000, LARGE])
async def test_a_mirror_that_has_lost_a_digest_from_its_index_is_repaired(start, size):
    cluster, probe = await start(mirrors=1)
    outcome = await probe.publish([file := File("lost", size)], [M0])
    data, hint = catalog_of(cluster, M0) / "data.mdb", file.digest[:DIGEST_HINT]
    for at in places(pages := data.read_bytes(), hint):
        if not pages.startswith(file.digest, at):  # a row of the index, and not the entry
            overwrite(data, at + DIGEST_HINT - 1, bytes([hint[-1] ^ 1]))
    assert cluster.get(M0, file.path)[0] == 404
    if size == LARGE:
        async with client_of(cluster) as client:
            await install(client, [file])
    else:
        await probe.fetch(M0, blobs=[file.digest], known=Known.of(1, outcome.version))
    eventually(lambda: "failed its audit" in cluster.log(M0))


async def test_a_mirror_whose_proofs_are_spoilt_is_repaired(start, lockfile):
    cluster, probe = await start()
    (branch,) = (await probe.fetch("mirror-1", lockfile[:1])).proof.branches
    data, sibling = catalog_of(cluster, M0) / "data.mdb", branch.siblings[-32:]
    for at in places(data.read_bytes(), sibling):
        overwrite(data, at, bytes([sibling[0] ^ 1]))
    async with client_of(cluster, cluster.url(M0), timeout=120) as client:
        await install(client, lockfile[:1])
    assert "failed its audit" in cluster.log(M0)


async def test_a_beat_does_not_keep_a_task_from_being_cancelled(start):
    """Or a mirror that means to start over would wait for that task for ever."""
    cluster, probe = await start(mirrors=1)
    beat = (await probe.fetch(M0)).head.beat
    cluster.stop(M0)
    signed_catalog = SignedCatalog(cluster.node_config(M0))

    async def chore():
        await signed_catalog.briefly(60)
        await asyncio.sleep(1)

    for turns in range(5):
        signed_catalog.beat = None
        task = asyncio.create_task(chore())
        await asyncio.sleep(0.01)
        signed_catalog.announce(beat)
        for _ in range(turns):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()


@pytest.mark.parametrize("by", ["digest", "version"])
def test_damage_on_the_leader_never_makes_a_revocation_miss_a_file(make_cluster, tmp_path, by):
    """A flipped bit hides the file from the index of digests, or from the run of its release."""
    cluster = make_cluster(authorities=3, mirrors=1)
    (file,) = cluster.publish(wheel(tmp_path, "victim"))["files"]
    fetch = "fetch", file["package"], "--to", tmp_path / "out"
    cluster.keel(*fetch)
    digest, key = bytes.fromhex(file["sha256"]), file_key("pypi", "victim", "1", file["filename"])
    leader = cluster.leader()
    catalog = catalog_of(cluster, leader)
    with closing(Catalog(catalog.parent)) as opened:
        row = b"".join(stored(*next(opened.view().rows(key))))
    wanted = digest[:DIGEST_HINT] + key if by == "digest" else row

    cluster.pause(leader)
    found = places((data := catalog / "data.mdb").read_bytes(), wanted)
    for at in found:
        offset = DIGEST_HINT - 1 if by == "digest" else RELEASE_BYTES - 1
        overwrite(data, at + offset, bytes([wanted[offset] ^ 1]))
    cluster.resume(leader)

    target = f"sha256:{file['sha256']}" if by == "digest" else file["package"]
    assert found and cluster.revoke(target, "--timeout", 120)["file_count"] == 1
    cluster.keel(*fetch, code=3)
