"""A mirror leaves a source that trickles, and fetches no faster than its reader takes."""

import asyncio
from collections import Counter
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from bench.simulator.clock import SkippingLoop
from keelmirror.disk import locked
from keelmirror.mirror.fill import hedging, misses, peer_health
from keelmirror.mirror.owners import Source
from keelmirror.mirror.tasks import Tasks
from keelmirror.node.disk_work import DiskWork
from keelmirror.node.serving import MAX_WINDOW, BlobService
from keelmirror.wire.frames import INLINE_LIMIT
from tests.support.cluster import eventually
from tests.support.mirrors import LARGE, File, contents, files
from tests.support.slow_link import slow_link


@pytest.mark.parametrize(("count", "size"), [(1, 20 << 20), (1500, 14_000)])
async def test_a_source_that_trickles_is_left_for_another(start, count, size):
    cluster, probe = await start(mirrors=1, authorities=3)
    with slow_link(cluster.url("authority-0")) as link:
        cluster.detour("mirror-0", {"authority-0": link.url})
        some = files("trickled", count, size)
        await probe.publish(some, ["mirror-0"])
        link.rate_of_each = 150_000  # 130 s and more
        async with asyncio.timeout(120):
            if count == 1:
                assert await probe.get("mirror-0", some[0].path) == some[0].data
            else:
                assert (await probe.fetch("mirror-0", some)).blobs == contents(some)


async def test_misses_that_cannot_be_stored_are_fetched_at_the_readers_pace(tmp_path):
    asked, digests = [], [bytes([number]) * 32 for number in range(100)]

    async def small(some, direct):
        asked.extend(some)
        for digest in some:
            yield [(digest, b"not stored")]

    guarded = SimpleNamespace(
        signed_catalog=SimpleNamespace(view=lambda: None, config=SimpleNamespace(dir=tmp_path)),
        store=SimpleNamespace(frames=lambda some: [None] * len(some)),
        size=lambda view, digest: INLINE_LIMIT,
        disk_work=DiskWork(),
    )
    got = []
    async for found in BlobService(guarded, SimpleNamespace(small=small)).fetched(digests):
        assert len(asked) <= max(len(got) + 1, MAX_WINDOW // INLINE_LIMIT)
        got += found
    assert got == digests


@pytest.mark.parametrize("kind", ["large", "small"])
@pytest.mark.parametrize(("replicas_pace", "most_from"), [(100_000, "owner"), (9 << 20, "replica")])
def test_a_slow_owner_is_left_only_for_a_faster_replica(
    monkeypatch, kind, replicas_pace, most_from
):
    """Behind one slow link all are as slow, and each that is asked brings another copy over it."""
    route = [Source(it) for it in ("owner", "second owner", "replica", "second replica", "peer")]
    ranks = Mock(replicas=["replica", "second replica"], near=set(), round_trip=lambda _: 0.03)
    ranks.route = lambda _, direct: route[2:4] if direct else route
    ranks.other_owners.return_value = []
    guarded, sent, size = Mock(commit=AsyncMock(return_value=True)), Counter(), 10_000_000
    guarded.store.just_stored.return_value = []
    step, loop = 50_000, SkippingLoop()
    guarded.size.return_value = step
    for module in (hedging, misses, peer_health):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=loop.time))

    async def send(source):
        await asyncio.sleep(step / (replicas_pace if "replica" in source.url else 80_000))
        sent[source.url] += step

    async def fetch():
        health = peer_health.PeerHealth(ranks, Mock(), tasks := Tasks())
        health._healthy = AsyncMock(return_value=True)

        async def fill(spool, source, *_):
            while spool.written < size:
                await send(source)
                spool.written += step

        async def pull(source, digests, climb=True):
            for digest in digests:
                await send(source)
                health.received[source.url] += step
                yield {digest: None}

        large = misses.LargeMisses(guarded, Mock(), health, tasks)
        small = misses.SmallMisses(guarded, Mock(), health, tasks, Mock())
        large._fill, small._pull = fill, pull
        if kind == "large":
            plan = [(source, True) for source in route]
            assert await large._try_plan(Mock(size=size, written=0), plan, Mock())
        else:
            digests = [number.to_bytes(32) for number in range(size // step)]
            assert sum([len(it) async for it in small.fetch(digests, False)]) == len(digests)
        await tasks.close()

    with closing(loop):
        loop.run_until_complete(fetch())
    assert sent.keys() == {"owner", "replica"} and sent[most_from] > 0.9 * size


async def test_misses_are_passed_on_while_the_store_cannot_write_and_are_kept_afterwards(start):
    cluster, probe = await start(mirrors=1)
    first, small, large = File("first"), files("small", 20), File("large", LARGE)
    await probe.publish([first, *small, large], ["mirror-0"])
    await probe.fetch("mirror-0", [first])
    with locked(cluster.data("mirror-0") / "blobs/lock"):  # as an erase that waits for a sync
        for _ in range(2):
            assert (await probe.fetch("mirror-0", small)).blobs == contents(small)
        assert await probe.get("mirror-0", large.path) == large.data
        await probe.stop("revoke", small[:1], ["mirror-0"])
        asked = [it.digest for it in small]
        assert (await probe.fetch("mirror-0", blobs=asked)).blobs == contents(small[1:])
    kept = [*small[1:], large]
    eventually(lambda: probe.held("mirror-0", [*small, large]) == kept)
    eventually(lambda: probe.metric("mirror-0", "blobs_fetched") == len(small) + 2)
