"""A large blob from a source and its rival, on simulated time."""

import asyncio
import time
from collections import Counter
from contextlib import closing
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from bench.simulator.clock import SkippingLoop
from keelmirror.client.selection.endpoints import Endpoint, in_order, live_neighbours_first
from keelmirror.mirror.fill import hedging, misses, peer_health
from keelmirror.mirror.fill.peer_health import PeerHealth
from keelmirror.mirror.tasks import Tasks
from keelmirror.verify.leaves import Blob
from tests.mirror.test_owners import fleet, ranks_of

BLOB = Random(0).randbytes(20_000_000)
FAST, SLOW, FROZEN = 100e6, 1e6, 1


def download(monkeypatch, rates, *, shared=False, rival_fails_at=None, seed=0):
    """The seconds that it took, and how many copies each sent."""
    sent, chance, link = Counter(), Random(seed), asyncio.Lock()

    async def read(url, at):
        await asyncio.sleep(0.03)
        while at < len(BLOB):
            if url == "rival" and rival_fails_at is not None and at >= rival_fails_at:
                raise ConnectionError
            chunk = BLOB[at : at + chance.randrange(16_000, 64_000)]
            async with link if shared else asyncio.Lock():
                await asyncio.sleep(len(chunk) / rates[url](at))
            at, sent[url] = at + len(chunk), sent[url] + len(chunk) / len(BLOB)
            yield chunk

    async def run():
        ranks = SimpleNamespace(near=set(), round_trip=lambda _: 0.03)
        sources = "source", partial(read, "source"), "rival", partial(read, "rival")
        hedged = hedging.HedgedDownload(PeerHealth(ranks, None, None), *sources)
        assert b"".join([it async for it in hedged.chunks(0, len(BLOB))]) == BLOB
        assert len(asyncio.all_tasks()) == 1

    with closing(SkippingLoop()) as loop:
        monkeypatch.setattr(hedging, "time", SimpleNamespace(monotonic=loop.time))
        began = loop.time()
        loop.run_until_complete(run())
        return loop.time() - began, sent


def test_a_source_that_is_well_has_no_rival(monkeypatch):
    assert download(monkeypatch, {"source": lambda _: FAST})[1].keys() == {"source"}


@pytest.mark.parametrize("rate", [SLOW, FROZEN])
@pytest.mark.parametrize("after", [0, 15_000_000])
def test_a_source_that_is_slow_or_frozen_costs_less_than_a_second(monkeypatch, rate, after):
    rates = {"source": lambda at: FAST if at < after else rate, "rival": lambda _: FAST}
    seconds, sent = download(monkeypatch, rates)
    assert seconds < len(BLOB) / FAST + 0.7 and sent.total() < 1.1


@pytest.mark.parametrize("rate", [200_000, SLOW, 5e6])
def test_a_blob_crosses_a_full_link_about_once(monkeypatch, rate):
    rates = dict.fromkeys(["source", "rival"], lambda _: rate)
    assert download(monkeypatch, rates, shared=True)[1].total() < 1.25


@pytest.mark.parametrize("seed", range(10))
def test_a_rival_that_fails_loses_nothing(monkeypatch, seed):
    rates = {"source": lambda _: SLOW, "rival": lambda _: 10e6}
    download(monkeypatch, rates, rival_fails_at=seed * 2_000_000, seed=seed)


def test_only_a_regions_two_owners_take_a_large_blob_from_outside():
    mirrors, outside = fleet(40, 2), 0
    for me in mirrors[1::2]:
        ranks = ranks_of(me, mirrors)
        first = ranks.route(bytes(32), False)[0].url
        rivals = PeerHealth(ranks, None, None).rivals(first, bytes(32), large=True)
        assert rivals
        outside += not ranks.near.issuperset([first, *rivals])
    assert outside == 2


def test_a_trial_ends_as_soon_as_the_source_has_recovered(monkeypatch):
    rates = {"source": lambda at: FAST if at else 200_000, "rival": lambda _: FAST}
    sent = download(monkeypatch, rates)[1]
    assert sent["rival"] and sent.total() < 1.4


@pytest.mark.parametrize("suspected", [False, True])
@pytest.mark.parametrize(("delay", "stays"), [(1.5, True), (3600, False)])
def test_a_huge_blob_is_awaited_from_crowded_owners_and_not_from_frozen_ones(
    monkeypatch, delay, stays, suspected
):
    blob, mirrors, asked = Blob.of(BLOB), fleet(12, 2), set()
    ranks = next(it for me in mirrors[1::2] if (it := ranks_of(me, mirrors)).rank(blob.digest) == 2)

    async def read_large(caller, url, blob, start, *_):
        asked.add(url)
        await asyncio.sleep(delay * (url in ranks.near))
        yield BLOB[start:]

    async def fill(guarded, spool, chunks, progress):
        async for chunk in chunks:
            spool.written += len(chunk)

    async def run():
        guarded = MagicMock(commit=AsyncMock(return_value=True))
        spool = SimpleNamespace(digest=blob.digest, size=blob.size, written=0, path="")
        spool.check = lambda: None
        guarded.store.spool().__enter__.return_value = spool
        health = PeerHealth(ranks, None, tasks := Tasks())
        health._is_alive = health._healthy = AsyncMock(return_value=False)
        health.suspects.update(ranks.owners_above(blob.digest) * suspected)
        large = misses.LargeMisses(guarded, None, health, tasks)
        growths = [it async for it in large.fetch(blob.digest, blob.size, False)]
        assert growths[-1].stage is misses.Stage.STORED
        await tasks.close()

    monkeypatch.setattr(misses, "read_large", read_large)
    monkeypatch.setattr(misses, "fill", fill)
    with closing(SkippingLoop()) as loop:
        for module in (hedging, misses, peer_health):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=loop.time))
        began = loop.time()
        loop.run_until_complete(run())
        assert loop.time() - began < 5 and (asked <= ranks.near) == stays


def test_a_client_begins_a_large_file_in_its_region_unless_that_has_fallen_silent():
    near, far, source = Endpoint("near"), Endpoint("far", is_far=True), Endpoint("", "", "npm")
    near.heard = time.monotonic() + 600
    near.suspect_until = near.heard
    assert live_neighbours_first(in_order([near, far], [source])) == [near, far, source]
    near.heard = time.monotonic() - 2
    near.note_question(near.heard + 1)
    assert live_neighbours_first(in_order([near, far], [source])) == [far, near, source]
