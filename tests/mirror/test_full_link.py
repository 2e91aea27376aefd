"""A region's mirrors behind one full link, on simulated time: small files cross it about once."""

import asyncio
from contextlib import asynccontextmanager, closing
from hashlib import sha256
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from bench.simulator.clock import SkippingLoop
from keelmirror.mirror.fill import hedging, misses, peer_health
from keelmirror.mirror.owners import Source
from keelmirror.mirror.tasks import Tasks
from keelmirror.wire import frames
from keelmirror.wire.frames import frame
from keelmirror.wire.replies import Reply

NEAR = [f"mirror-{number}" for number in range(8)]
HOME, REPLICAS = ["home-0", "home-1"], ["replica-0", "replica-1", "replica-2"]
SLOW_RATE = 1_000_000


class Region:
    """It is each mirror's caller too. Far nodes have every file, and share the link evenly."""

    round_trip = 0.03  # as it is measured. No delay is simulated

    def __init__(self, count, size, rate, piece=4096, frozen=()):
        contents = (number.to_bytes(4) + bytes(size - 4) for number in range(count))
        self.files = {sha256(content).digest(): content for content in contents}
        self._rate, self._piece, self._frozen = rate, piece, frozen
        self._link, self._tasks, self.carried = asyncio.Lock(), Tasks(), 0
        self.revoked, self.asked_in_vain = set(), []
        self._stored, self.slow = {name: set() for name in NEAR}, {}
        self._mirrors = {name: self._mirror(name) for name in NEAR}

    def _mirror(self, name):
        def owners_of(digest):
            return [NEAR[(digest[0] + step) % len(NEAR)] for step in range(2)]

        def above(digest):
            owners = owners_of(digest)
            return owners[: owners.index(name)] if name in owners else owners

        def size(view, digest):
            return None if digest in self.revoked else len(self.files[digest])

        def route(digest, direct):
            chain = [*above(digest), *HOME[:: 1 if digest[1] % 2 else -1], *REPLICAS]
            return [Source(url) for url in (REPLICAS if direct else chain)]

        async def keep(items):
            stored.update(digest for digest, _ in items)

        stored = self._stored[name]
        store = Mock(just_stored=stored.intersection, missing=list)
        guarded = Mock(keep=keep, store=store, size=size)
        guarded.signed_catalog = SimpleNamespace(view=lambda: SimpleNamespace(version=1))
        ranks = Mock(replicas=REPLICAS, near=set(NEAR), route=route)
        ranks.other_owners = lambda digest: [it for it in owners_of(digest) if it != name]
        ranks.round_trip = lambda url: 0 if url in NEAR else self.round_trip
        health = peer_health.PeerHealth(ranks, self, self._tasks)
        return misses.SmallMisses(guarded, self, health, self._tasks, Mock())

    async def _cross(self, url, size):
        if url in self._frozen:
            await asyncio.sleep(3600)
        if url not in NEAR:
            async with self._link:
                self.carried += size
                await asyncio.sleep(size / self._rate)

    async def read(self, url, path, *, patience, limit):
        async with asyncio.timeout(patience):
            await self._cross(url, 100)

    @asynccontextmanager
    async def open(self, url, path, pull, *, patience):
        self.asked_in_vain += self.revoked.intersection(pull.digests)
        await self.read(url, path, patience=patience, limit=0)
        (reply := Reply(lambda: None)).feed(b"HTTP/1.1 200 OK\r\n\r\n")
        sending = self._tasks.start(self._send(url, pull, reply))
        try:
            yield reply
        finally:
            sending.cancel()

    async def _send(self, url, pull, reply):
        async def send(digests):
            for digest in digests:
                whole = frame(frames.BLOB, self.files[digest])
                reply.feed(whole[:100])
                if url in self.slow:
                    async with self.slow[url]:
                        await asyncio.sleep(len(whole) / SLOW_RATE)
                reply.feed(whole[100:])

        if url in NEAR and not pull.climb:
            await send([digest for digest in pull.digests if digest in self._stored[url]])
        elif url in NEAR:
            async for arrived in self._mirrors[url].fetch(pull.digests, pull.direct):
                await send(digest for digest, _ in arrived)
        elif url in self.slow:
            await send(pull.digests)
        else:
            body = b"".join(frame(frames.BLOB, self.files[digest]) for digest in pull.digests)
            for at in range(0, len(body), self._piece):
                await self._cross(url, len(piece := body[at : at + self._piece]))
                reply.feed(piece)
        reply.feed(frame(frames.END))

    async def fetch_everywhere(self, batches):
        async def fetch(name, first):
            await asyncio.sleep(first / 100)  # or they would be joined
            wanted = list(self.files)[first::batches]
            got = [d async for some in self._mirrors[name].fetch(wanted, False) for d, _ in some]
            assert set(got) - self.revoked == set(wanted) - self.revoked

        names = [name for name in NEAR if name not in self._frozen]
        try:
            await asyncio.gather(*(fetch(name, it) for name in names for it in range(batches)))
        finally:
            await self._tasks.close()


def seconds_to_fetch(monkeypatch, region, batches=1):
    with closing(SkippingLoop()) as loop:
        for module in (hedging, misses, peer_health):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=loop.time))
        began = loop.time()
        loop.run_until_complete(region.fetch_everywhere(batches))
        return loop.time() - began


@pytest.mark.parametrize("batches", [1, 4])
@pytest.mark.parametrize(
    ("count", "size", "rate", "piece"),
    [
        (300, 30_000, 200_000, 16_384),
        (1000, 9000, 200_000, 4096),
        (100, 150_000, 200_000, 4096),
        (60, 900_000, 2_500_000, 16_384),
    ],
)
def test_small_files_cross_a_full_link_about_once(monkeypatch, count, size, rate, piece, batches):
    region = Region(count, size, rate, piece)
    seconds = seconds_to_fetch(monkeypatch, region, batches)
    assert region.carried < 1.5 * count * size and seconds < 1.5 * count * size / rate


@pytest.mark.parametrize(
    ("frozen", "most_seconds"),
    [([NEAR[0]], 1), ([HOME[0]], 2), (HOME, 5), ([*HOME, *REPLICAS[:2]], 10)],
)
def test_frozen_sources_are_not_taken_for_a_full_link(monkeypatch, frozen, most_seconds):
    region = Region(300, 30_000, 100_000_000, frozen=frozen)
    assert seconds_to_fetch(monkeypatch, region) < most_seconds


@pytest.mark.parametrize("source", [NEAR[0], HOME[0]])
@pytest.mark.parametrize("fault", ["frozen", "slow"])
def test_a_source_that_is_frozen_or_slow_costs_well_under_a_second(monkeypatch, source, fault):
    region = Region(300, 30_000, 100_000_000, frozen=[source] * (fault == "frozen"))
    region.slow[source] = asyncio.Lock()
    assert seconds_to_fetch(monkeypatch, region) < (0.35 if fault == "frozen" else 0.6)
    assert region.carried < 2 * 300 * 30_000


def test_a_file_that_is_revoked_while_it_waits_for_a_lane_is_not_asked_for(monkeypatch):
    class Revoking(Region):
        async def fetch_everywhere(self, batches):
            asyncio.get_running_loop().call_later(0.5, self.revoked.update, [*self.files][::3])
            await super().fetch_everywhere(batches)

    seconds_to_fetch(monkeypatch, region := Revoking(300, 30_000, 200_000), 8)
    assert not region.asked_in_vain


def test_sources_that_are_well_are_never_hedged(monkeypatch):
    region = Region(300, 30_000, 20_000_000)
    seconds_to_fetch(monkeypatch, region, 4)
    assert region.carried < 301 * 30_000
