"""Mirrors that crash, freeze, come back from backups, lose their sources or have bad disks."""

import asyncio
import os
import resource
import signal
from pathlib import Path

import aiohttp
import lmdb
import msgspec
import pytest

from keelmirror.client.writer import Writer
from keelmirror.cluster import processes
from keelmirror.cluster.ports import free_ports
from keelmirror.config import CLUSTER_SETTINGS, MIRRORS_SETTING, Peer
from keelmirror.mirror.owners import Owners
from keelmirror.node.signed_catalog import AUDIT_FIRST_BYTES
from keelmirror.verify import stamps
from keelmirror.wire import frames, messages
from keelmirror.wire.calls import HttpError
from keelmirror.wire.messages import Time, TimeAsk, decode
from keelmirror.wire.writes import Set
from tests.support.blobs import on_disk
from tests.support.cluster import eventually
from tests.support.faults import never_hedge
from tests.support.folders import contents_under
from tests.support.mirrors import LARGE, File, contents, files
from tests.support.peers import BadPeer, reconfigure

A, M0, M1 = "authority-0", "mirror-0", "mirror-1"


def via(cluster, name, first, size):
    """A file that a mirror asks this other one for first."""
    ranks = Owners(cluster.node_config(name))
    candidates = (File(f"via-{size}-{number}", size) for number in range(1000))
    return next(f for f in candidates if ranks.route(f.digest, False)[0].url == first)


def spoil(folder, data):
    """Flip a bit inside each stored copy of some bytes."""
    hits = 0
    for path, content in contents_under(folder).items():
        if (at := content.find(data[:64])) >= 0:
            with path.open("r+b") as file:
                hits += os.pwrite(file.fileno(), bytes([data[99] ^ 1]), at + 99)
    assert hits


async def test_a_miss_is_fetched_once_however_many_workers_wait_for_it(start):
    cluster, probe = await start(mirrors=1, workers=3)
    small, large = files("herd", 50), File("herd-large", 20 << 20)
    await probe.publish([*small, large], [M0])
    cluster.pause(A)
    asks = asyncio.gather(*(probe.fetch(M0, small) for _ in range(20)))
    gets = asyncio.gather(*(probe.get(M0, large.path) for _ in range(8)))
    await asyncio.sleep(0.1)
    cluster.resume(A)
    assert all(fetched.blobs == contents(small) for fetched in await asks)
    assert set(await gets) == {large.data}
    eventually(lambda: probe.metric(A, "blobs_served") >= 51)
    assert probe.metric(A, "blobs_served") <= 52  # a stalled large download is asked for again


async def test_a_fleet_takes_each_blob_from_the_origin_once(start):
    cluster, probe = await start(mirrors=6, regions=2)
    some, names = files("fleet", 200), cluster.names("mirror")
    never_hedge(cluster, *names)
    await probe.publish(some, names)
    for fetched in await asyncio.gather(*(probe.fetch(name, some) for name in names)):
        assert fetched.blobs == contents(some)
    assert eventually(lambda: (n := probe.metric(A, "blobs_served")) >= 200 and n) == 200


@pytest.mark.parametrize("fault", ["pause", "kill"])
async def test_misses_and_revocations_get_past_failed_peers_and_replicas(start, fault):
    cluster, probe = await start(authorities=3, mirrors=3)
    small, large = files("past", 100), via(cluster, M0, cluster.url(M1), LARGE)
    await probe.publish([*small, large], [M0])
    getattr(cluster, fault)(M1, A)
    assert (await probe.fetch(M0, small)).blobs == contents(small)
    assert await probe.get(M0, large.path) == large.data
    await probe.stop("revoke", small[:1], [M0])


async def test_a_mirror_that_loses_the_authority_works_through_its_peers(start):
    cluster, probe = await start()
    nowhere = Peer(f"http://127.0.0.1:{free_ports(1)[0]}", A, cluster.node_config(A).region)
    reconfigure(cluster, M0, authorities=(nowhere,))
    small, large = files("cut-off", 50), via(cluster, M0, nowhere.url, LARGE)
    outcome = await probe.publish([*small, large], [M0])
    assert (await probe.fetch(M0, small)).blobs == contents(small)
    assert await probe.get(M0, large.path) == large.data
    nonce = os.urandom(32)
    time = decode(await probe.get(M0, messages.TIME, body=TimeAsk(nonce, 1)), Time)
    assert stamps.read(nonce, time.path, time.stamps, probe.root).index >= outcome.index


async def test_with_the_authority_down_a_mirror_relays_its_beat_and_its_peers_bytes(start):
    cluster, probe = await start()
    there, nowhere = files("there", 20), File("nowhere")
    await probe.publish([*there, nowhere], [M0, M1])
    await probe.fetch(M1, there)
    cluster.kill(A)
    assert (await probe.fetch(M0, [*there, nowhere])).blobs == contents(there)
    assert cluster.get(M0, nowhere.path)[0] == 502


async def test_an_empty_mirror_copies_a_long_history_in_bulk(start):
    cluster, probe = await start()
    cluster.wipe(M0)
    some = files("history", 110)
    for file in some:
        await probe.publish([file])
    await probe.stop("revoke", some[:1], [M1])
    cluster.start(M0)
    assert "copying the catalog" in cluster.log(M0)
    assert (await probe.fetch(M0, some)).blobs == contents(some[1:])
    assert cluster.get(M0, some[0].path)[0] == 410


async def test_owners_repair_each_other_in_both_directions(start):
    cluster, probe = await start(max_age=10)
    ours = [via(cluster, M0, cluster.url(A), size) for size in (1000, LARGE)]
    theirs = [via(cluster, M1, cluster.url(A), size) for size in (1000, LARGE)]
    await probe.publish(ours + theirs, [M0, M1])
    for name, some in ((M0, ours), (M1, theirs)):
        for file in some:
            await probe.get(name, file.path)
    eventually(lambda: probe.held(M1, ours) == ours and probe.held(M0, theirs) == theirs)


async def test_a_mirror_paused_through_500_revocations_spreads_nothing_and_erases_them(start):
    cluster, probe = await start(max_age=30)
    some = files("burst", 500)
    await probe.publish(some, [M0, M1])
    for name in (M0, M1):
        await probe.fetch(name, some)
    cluster.pause(M1)
    await probe.stop("revoke", some, [M0])
    eventually(lambda: not probe.held(M0, some))
    assert probe.held(M1, some) == some
    cluster.resume(M1)
    eventually(lambda: not probe.held(M1, some))
    assert (await probe.fetch(M0, some)).blobs == {}
    assert not probe.held(M0, some)
    assert not any(on_disk(cluster.data(name), some[7].data) for name in (M0, M1))


async def test_an_owner_that_sends_wrong_bytes_costs_only_a_retry(start):
    cluster, probe = await start(mirrors=1)

    async def bytes_for(digest):
        return bytes(len(contents([small, large])[digest]))

    async with BadPeer([], bytes_for) as peer:
        await peer.join(cluster)
        small, large = (via(cluster, M0, peer.url, size) for size in (1000, LARGE))
        await probe.publish([small, large], [M0])
        try:  # either cut short or right, and never whole and wrong
            assert await probe.get(M0, large.path) == large.data
        except (aiohttp.ClientError, ConnectionError):
            assert await probe.get(M0, large.path) == large.data
        await asyncio.to_thread(cluster.restart, M0)  # so that it no longer suspects the peer
        assert (await probe.fetch(M0, [small])).blobs == contents([small])
        assert peer.asked == {small.digest, large.digest}


async def test_flipped_bits_are_repaired_on_complaint_and_by_the_scrub(start):
    cluster, probe = await start(mirrors=1)
    small, single, large = File("flipped"), File("single"), File("flipped-large", LARGE)
    await probe.publish([small, single, large], [M0])
    await probe.fetch(M0, [small, single])
    await probe.get(M0, large.path)
    for file in (small, single, large):
        spoil(cluster.data(M0) / "blobs", file.data)
    assert (await probe.fetch(M0, [small], recheck=True)).blobs == contents([small])
    assert await probe.get(M0, single.path) == single.data
    assert await probe.get(M0, large.path + "?recheck") == large.data

    spoil(cluster.data(M0) / "blobs", small.data)
    reconfigure(cluster, M0, max_age=10)
    eventually(lambda: probe.metric(M0, "blobs_fetched") == 1)
    assert (await probe.fetch(M0, [small])).blobs == contents([small])


async def test_a_catalog_damaged_while_running_is_replaced(start):
    cluster, probe = await start(workers=2)
    file = File("a-name-that-is-long-enough-to-find-in-the-catalog")
    await probe.publish([file], [M0])
    data = cluster.data(M0) / "catalog" / "current" / "data.mdb"
    content = data.read_bytes()
    with data.open("r+b") as opened:
        opened.write(content.replace(b"long-enough", b"long-enougi"))
    with pytest.raises(HttpError, match="503"):
        await probe.fetch(M0, [file])
    eventually(lambda: "starting over" in cluster.log(M0))
    cluster.wait(M0)
    assert (await probe.fetch(M0, [file])).blobs == contents([file])


async def test_a_mirror_whose_disk_is_full_passes_bytes_on(start):
    cluster, probe = await start(mirrors=1)
    small, large = files("full", 10, 900_000), File("full-large", 8 << 20)
    await probe.publish([*small, large], [M0])
    unlimited = resource.RLIM_INFINITY
    resource.prlimit(cluster.pid(M0), resource.RLIMIT_FSIZE, (2 << 20, unlimited))
    assert (await probe.fetch(M0, small)).blobs == contents(small)
    assert await probe.get(M0, large.path) == large.data
    assert len(probe.held(M0, [*small, large])) < 3
    resource.prlimit(cluster.pid(M0), resource.RLIMIT_FSIZE, (unlimited, unlimited))
    assert (await probe.fetch(M0, small)).blobs == contents(small)
    assert probe.held(M0, small) == small


async def test_a_batch_larger_than_the_cache_arrives_whole(start):
    cluster, probe = await start(mirrors=1)
    reconfigure(cluster, M0, cache_bytes=1 << 20)
    some = files("crowded", 100, 200_000)
    await probe.publish(some, [M0])
    assert (await probe.fetch(M0, some)).blobs == contents(some)
    assert len(probe.held(M0, some)) < 10


async def test_workers_are_replaced_and_die_with_their_parent(start):
    cluster, probe = await start(mirrors=1, workers=3)
    pid = cluster.pid(M0)

    def workers():
        return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()

    def is_worker(child):
        try:
            return "mirror.worker" in Path(f"/proc/{child}/cmdline").read_text()
        except OSError:
            return False

    first = eventually(lambda: len(found := list(filter(is_worker, workers()))) == 2 and found)
    os.kill(int(first[0]), signal.SIGKILL)
    later = eventually(
        lambda: len(found := set(filter(is_worker, workers())) - {first[0]}) == 2 and found
    )
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: not any(map(is_worker, later)))
    cluster.start(M0)
    assert (await probe.fetch(M0)).head


async def test_a_running_mirror_takes_its_peers_from_the_catalog(start):
    cluster, probe = await start(mirrors=1, max_age=10)
    async with BadPeer([], None) as peer, Writer(cluster.admin_config) as writer:
        mirrors = [*cluster.node_config(M0).mirrors, Peer(peer.url, M1)]
        await writer.write([Set(CLUSTER_SETTINGS, MIRRORS_SETTING, msgspec.json.encode(mirrors))])
        await peer.until(lambda: peer.listings)
    assert (await probe.fetch(M0)).head


async def test_an_idle_mirror_pins_no_old_version_of_its_catalog(start):
    """LMDB reuses no page that a reader can still see, so one forgotten view fills the disk."""
    cluster, probe = await start(mirrors=1, max_age=10)
    small, large = File("pinning"), File("pinning-large", LARGE)
    await probe.publish([small, large], [M0])
    await probe.fetch(M0, [small], blobs=[small.digest])
    await probe.get(M0, large.path)
    for path in (large.path + "x", File("unknown").path):
        assert cluster.get(M0, path)[0] == 404
    for file in files("later", 3):
        await probe.publish([file], [M0])
    with lmdb.open(str(cluster.data(M0) / "catalog" / "current"), readonly=True) as env:

        def pinned():
            readers = [line.split()[-1] for line in env.readers().splitlines()[1:]]
            return {int(txn) for txn in readers if txn != "-"}

        eventually(lambda: pinned() == {env.info()["last_txnid"]})


async def test_a_mirror_notices_damage_to_a_large_blob_by_itself(start):
    cluster, probe = await start(mirrors=1)
    file = File("rotting", 3 << 20)
    await probe.publish([file], [M0])
    for _ in range(2):
        assert await probe.get(M0, file.path) == file.data
    spoil(cluster.data(M0) / "blobs", file.data)
    assert await probe.get(M0, file.path) == file.data
    assert probe.metric(M0, "blobs_fetched") == 2


async def test_a_hot_file_is_right_after_its_own_repair_and_a_neighbours_erasure(start):
    cluster, probe = await start(mirrors=1)
    hot, spoilt, revoked = some = files("hot", 3)
    await probe.publish(some, [M0])
    for _ in range(4):
        await probe.fetch(M0, some)
    spoil(cluster.data(M0) / "blobs", spoilt.data)
    assert (await probe.fetch(M0, some, recheck=True)).blobs == contents(some)
    await probe.stop("revoke", [revoked], [M0])
    eventually(lambda: not probe.held(M0, [revoked]))
    assert (await probe.fetch(M0, some)).blobs == contents([hot, spoilt])


async def test_a_revocation_gets_past_two_frozen_feeds_without_their_timeout(start):
    cluster, probe = await start(authorities=3, mirrors=2, max_age=3600)
    cluster.stop(M0)
    cluster.start(M0)  # with every source up, it now follows the first of each kind
    file = File("past-both")
    await probe.publish([file], [M0])
    cluster.pause(A, M1)
    await probe.stop("revoke", [file], [M0])  # in less than the five minutes of that timeout
    assert "ahead of both feeds" in cluster.log(M0)


async def test_a_mirror_that_crashed_audits_its_catalog_before_it_serves(start):
    cluster, probe = await start(mirrors=1)
    file = File("a-name-that-is-long-enough-to-find-in-the-catalog")
    await probe.publish([file], [M0])
    guard, node = cluster.local.running([M0], guards=True)[M0][:2]
    processes.stop([guard])  # or it would start again before the damage is done
    node.send(signal.SIGSEGV)
    eventually(lambda: not cluster.local.running([M0]))
    data = cluster.data(M0) / "catalog" / "current" / "data.mdb"
    data.write_bytes(data.read_bytes().replace(b"long-enough", b"long-enougi"))
    os.truncate(data, AUDIT_FIRST_BYTES + 4096)  # so large that it would be audited later
    cluster.start(M0)
    log = cluster.log(M0)
    assert log.rindex("the catalog is damaged") < log.rindex("serving version")
    assert (await probe.fetch(M0, [file])).blobs == contents([file])


async def test_a_mirror_whose_disk_is_full_passes_on_a_peers_bytes_in_an_outage(start):
    cluster, probe = await start(mirrors=2, max_age=3600, workers=1)
    await probe.publish([large := File("full-large", 8 << 20)], [M0, "mirror-1"])
    resource.prlimit(cluster.pid(M0), resource.RLIMIT_FSIZE, (2 << 20, resource.RLIM_INFINITY))
    assert await probe.get("mirror-1", large.path + "?direct") == large.data
    cluster.kill("authority-0")
    assert await probe.get(M0, large.path) == large.data


@pytest.mark.parametrize("zeroed", [frames.HEADER, 100])
async def test_a_hot_file_whose_header_is_zeroed_is_repaired(start, tmp_path, zeroed):
    cluster, probe = await start(mirrors=1, workers=1)
    await probe.publish([file := File("zeroed")], [M0])
    while not probe.held(M0, [file]):
        await probe.fetch(M0, [file])
    for _ in range(3):
        await probe.fetch(M0, [file])
    stored = contents_under(cluster.data(M0))
    (pack,) = (it for it in stored if it.suffix == ".pack" and file.data in stored[it])
    with pack.open("r+b") as opened:
        opened.seek(opened.read().index(file.data) - frames.HEADER)
        opened.write(bytes(zeroed))
    cluster.keel("fetch", file.target, "--to", tmp_path / "out")
