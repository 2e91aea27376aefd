"""A mirror leaves a source that trickles, and fetches no faster than its reader takes."""

import asyncio
from types import SimpleNamespace

import pytest

from keelmirror.node.serving import MAX_WINDOW, BlobService
from keelmirror.wire.frames import INLINE_LIMIT
from tests.support.mirrors import contents, files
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
    )
    got = []
    async for found in BlobService(guarded, SimpleNamespace(small=small)).fetched(digests):
        assert len(asked) <= max(len(got) + 1, MAX_WINDOW // INLINE_LIMIT)
        got += found
    assert got == digests
