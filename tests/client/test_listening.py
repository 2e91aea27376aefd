"""A listener among mirrors that freeze, on simulated time."""

import asyncio
import random
from contextlib import asynccontextmanager, closing
from types import SimpleNamespace

import pytest

from bench.simulator.clock import SkippingLoop
from keelmirror.client.freshness import listening
from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.wire import frames
from keelmirror.wire.hints import Hint
from keelmirror.wire.pool import IS_LISTENER

PERIOD = 5


class Fleet:
    """It stands in for the client's link. Its mirrors push a beat every five seconds."""

    period = PERIOD

    def __init__(self, now, round_trip=0.03):
        self.now, self.round_trip = now, round_trip
        self.mirrors = [Endpoint(f"mirror-{n}", f"region-{n % 3}") for n in range(12)]
        self.caller = self.hints = self
        self.trusted = SimpleNamespace(head=None, fork=None, now=lambda: now() * 1000)
        self.lags = {}  # by mirror: since when its beats come at just over half their pace
        self.listening, self.frozen, self.without_udp = set(), set(), set()
        self.dials = self.datagrams = 0
        self.start_timing = self.known = lambda: None

    def is_newer(self, hint):
        return not self.trusted.head or hint.beat > self.trusted.head.index

    def take(self, content, pushed):
        index = int.from_bytes(content)
        self.trusted.head = SimpleNamespace(keys=1, index=index, dated=index * PERIOD * 1000)
        return self.trusted.head

    def beat_of(self, place, when):
        since = self.lags.get(place, when)
        return int((since + (when - since) / 1.8) // PERIOD)

    def ask(self, places):
        def answer(place, asked):
            if place not in self.frozen | self.without_udp:
                place.hint = Hint(1, self.beat_of(place, asked), True)
                place.hinted, place.answers_udp = asked, True

        self.datagrams += len(places)
        for place in places:
            asyncio.get_running_loop().call_later(self.round_trip, answer, place, self.now())

    @asynccontextmanager
    async def open(self, url, path, known, patience):
        place, sent = next(it for it in self.mirrors if it.url == url), 0

        async def readany():
            nonlocal sent
            while place in self.frozen or self.beat_of(place, self.now()) == sent:
                await asyncio.sleep(0.01)
            return frames.frame(frames.HEAD, (sent := self.beat_of(place, self.now())).to_bytes(8))

        assert IS_LISTENER.get()
        self.dials += 1
        async with asyncio.timeout(patience):
            await asyncio.sleep(3600 if place in self.frozen else 3 * self.round_trip)
        yield SimpleNamespace(readany=readany)


@pytest.fixture(params=range(5))
def simulate(request, monkeypatch):
    def simulate(story, *, young=False, **options):
        async def run():
            listener = asyncio.create_task(listening.Listener(fleet).run())
            await asyncio.sleep((10 if young else 70) + 1.1 * request.param)
            assert len(fleet.listening) == fleet.dials == (1 if young else 2)
            await story(fleet)
            assert listener.cancel()
            await asyncio.wait([listener])

        with closing(SkippingLoop()) as loop:
            monkeypatch.setattr(listening, "time", SimpleNamespace(monotonic=loop.time))
            monkeypatch.setattr(listening, "random", random.Random(request.param))
            fleet = Fleet(loop.time, **options)
            loop.run_until_complete(run())

    return simulate


@pytest.mark.parametrize("young", [False, True])
def test_a_listener_whose_mirrors_all_freeze_notices_in_about_a_second(simulate, young):
    async def story(fleet):
        fleet.frozen = set(fleet.listening)
        await asyncio.sleep(1.5)
        assert fleet.listening != fleet.frozen
        await asyncio.sleep(0.6)
        assert fleet.listening - fleet.frozen
        await asyncio.sleep(PERIOD + 2)
        assert len(fleet.listening - fleet.frozen) == 2

    simulate(story, young=young)


@pytest.mark.parametrize("round_trip", [0.001, 0.3, 0.9])
def test_live_mirrors_are_kept_for_few_datagrams(simulate, round_trip):
    async def story(fleet):
        fleet.datagrams = 0
        await asyncio.sleep(100)
        assert fleet.dials == 2 and fleet.datagrams < (150 if round_trip < 0.1 else 700)

    simulate(story, round_trip=round_trip)


def test_a_machine_whose_datagrams_stop_keeps_its_mirrors(simulate):
    async def story(fleet):
        fleet.without_udp = set(fleet.mirrors)
        await asyncio.sleep(100)
        assert fleet.dials == 2

    simulate(story)


def test_a_young_listener_leaves_a_mirror_that_falls_behind(simulate):
    async def story(fleet):
        fleet.lags = dict.fromkeys(fleet.listening, fleet.now())
        await asyncio.sleep(35)
        assert fleet.listening - fleet.lags.keys()

    simulate(story, young=True)


def test_mirrors_that_all_fall_behind_are_kept(simulate):
    async def story(fleet):
        fleet.lags = dict.fromkeys(fleet.mirrors, fleet.now())
        await asyncio.sleep(35)
        assert fleet.dials == 1

    simulate(story, young=True)
