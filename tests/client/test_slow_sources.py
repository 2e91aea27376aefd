"""No install is refused while its bytes are arriving, and one slow name or lock stops no other."""

import asyncio
import socket
import threading
import time
from random import Random
from types import SimpleNamespace

import pytest

from bench.simulator.clock import SkippingLoop
from keelmirror.client.selection import race
from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.estimates import Estimates
from keelmirror.client.selection.jobs import Job
from keelmirror.client.selection.patience import Patience
from keelmirror.client.selection.race import Race
from keelmirror.client.selection.survey import LoadSurvey, Survey
from keelmirror.wire.hints import Hint
from keelmirror.wire.http import Caller

TIMEOUT, FILE = 30, 900_000


def race_of(job, places, timeout=TIMEOUT, survey=None):
    """The job stands in for the hints too."""
    estimates = Estimates(lambda place: 0.03 * place.is_far, eager=True)
    return Race(
        job, places, timeout, estimates, survey or LoadSurvey(places, time.monotonic()), job
    )


class Transfer(Job):
    """Each place is given as the seconds before it begins, and its bytes a second."""

    step_bytes = FILE

    def __init__(self, *kinds, size=FILE, busy=False):
        self.kinds = {Endpoint(f"mirror-{number}"): kind for number, kind in enumerate(kinds)}
        self.size, self.busy, self.asked, self.winner = size, busy, set(), None
        self.starts, self.open, self.most_open = [], 0, 0

    def done(self):
        return self.winner is not None

    async def attempt(self, attempt):
        self.starts.append((asyncio.get_running_loop().time() - 1000, attempt.place.url))
        self.open += 1
        try:
            await asyncio.sleep(0)  # for one that has been cancelled to end
            self.most_open = max(self.most_open, self.open)
            await self._transfer(attempt)
        finally:
            self.open -= 1

    async def _transfer(self, attempt):
        self.asked.add(attempt.place)
        delay, pace = self.kinds[attempt.place]
        async with asyncio.timeout(attempt.patience):
            await asyncio.sleep(delay)
        attempt.stream = SimpleNamespace(total_bytes=0)
        while attempt.stream.total_bytes < self.size:
            await asyncio.sleep(0.1)
            attempt.stream.total_bytes += pace // 10
        self.winner = list(self.kinds).index(attempt.place)

    def read(self):
        pass

    def ask(self, places):
        for place in places:
            place.hint = SimpleNamespace(
                **dict.fromkeys(Hint.__annotations__) | {"busy": self.busy, "load": 0}
            )
            place.hinted, place.answers_udp = asyncio.get_running_loop().time(), True

    async def run(self, **options):
        return await race_of(self, list(self.kinds)).run(**options)


@pytest.fixture
def simulate(monkeypatch):
    """Gives some work's results, and the seconds that it took."""
    loop = SkippingLoop()
    monkeypatch.setattr(race, "time", SimpleNamespace(monotonic=loop.time))

    async def together(works):
        began = loop.time()
        return await asyncio.gather(*works), loop.time() - began

    yield lambda *works: loop.run_until_complete(together(works))
    loop.close()


SLOW, PROMPT, LATE, STALLED = (0, 8000), (0, 9 << 20), (1.5, 9 << 20), (600, 0)


@pytest.mark.parametrize("kinds", [[SLOW], [SLOW] * 5 + [PROMPT]])
def test_a_file_that_takes_longer_than_the_timeout_arrives(simulate, kinds):
    assert simulate(Transfer(*kinds).run())[0] == [True]


def test_a_mirror_that_begins_late_takes_over_from_a_slow_one(simulate):
    job = Transfer(SLOW, LATE)
    assert simulate(job.run())[1] < 5 and job.winner == 1


class Fleet(Transfer):
    """Its first mirror may be frozen, and its last is in another region."""

    def __init__(self, *kinds, frozen=False, huge=False):
        super().__init__(*kinds, size=64 << 20 if huge else FILE)
        self.first, *_, last = self.kinds
        last.is_far, last.region = True, "far"
        self.frozen, self.is_large, self.step_bytes = frozen, huge, self.size

    def ask(self, places):
        for place in places:
            place.note_question(asyncio.get_running_loop().time())
        super().ask([it for it in places if not (self.frozen and it is self.first)])

    def ask_over_tcp(self, place):
        pass


@pytest.mark.parametrize(("frozen", "least", "most"), [(True, 0, 0.08), (False, 0.25, 0.35)])
def test_hints_tell_a_frozen_mirror_from_one_that_is_at_work(simulate, frozen, least, most):
    simulate((job := Fleet(STALLED, PROMPT, PROMPT, frozen=frozen)).run())
    (_, (at, url)) = job.starts
    assert url == "mirror-1" and least <= at < most


def test_a_slow_mirror_is_left_for_its_neighbour_while_its_bytes_still_come(simulate):
    job = Fleet((0, 1_000_000), PROMPT, PROMPT)
    assert simulate(job.run())[1] < 0.45 and job.winner == 1


def test_a_trial_of_a_distant_mirror_delays_none_of_a_neighbour_that_was_busy(simulate):
    class Recovering(Fleet):
        def ask(self, places):
            super().ask(places)
            for place in places:
                is_early = asyncio.get_running_loop().time() < 1000.4
                place.hint.busy = is_early and place.url == "mirror-1"
                place.hint.load = 30 * place.hint.busy

    simulate((job := Recovering((0, 200_000), PROMPT, (0, 200_000))).run())
    assert [url for _, url in job.starts] == ["mirror-0", "mirror-2", "mirror-1"]
    assert job.starts[2][0] < 0.7


@pytest.mark.parametrize(("kind", "frozen"), [(STALLED, True), ((0, 1_000_000), False)])
def test_a_neighbour_that_is_busy_with_few_downloads_comes_before_another_region(
    simulate, kind, frozen
):
    class Occupied(Fleet):
        def ask(self, places):
            super().ask(places)
            for place in filter(lambda it: it.hint, places):
                place.hint.busy = place.url == "mirror-1"

    assert simulate((job := Occupied(kind, PROMPT, PROMPT, frozen=frozen)).run())[1] < 0.4
    assert [url for _, url in job.starts] == ["mirror-0", "mirror-1"]


@pytest.mark.parametrize("kind", [(10, 9 << 20), (0, 1_000_000)])
def test_a_huge_file_stays_in_a_region_that_is_behind_a_full_link(simulate, kind):
    job = Fleet(kind, kind, PROMPT, huge=True)
    assert simulate(job.run())[0] == [True] and "mirror-2" not in {url for _, url in job.starts}


def test_a_huge_file_leaves_a_region_that_is_frozen(simulate):
    simulate((job := Fleet(STALLED, PROMPT, frozen=True, huge=True)).run())
    assert job.winner == 1 and job.starts[1][0] < 2.5


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("kind", [STALLED, (0, 50_000), (0, 500_000)])
def test_a_file_leaves_a_region_whose_mirrors_give_hints_and_few_bytes(simulate, kind, is_large):
    job = Fleet(kind, kind, kind, kind, PROMPT)
    job.is_large, job.size, job.step_bytes = is_large, 2_500_000, 2_500_000
    assert simulate(job.run())[1] < 1.5 and job.winner == 4


class Balanced(Transfer):
    """One address, whose first connections are dead."""

    def __init__(self, dead, **options):
        super().__init__(PROMPT, **options)
        self.dead = dead

    async def _transfer(self, attempt):
        self.kinds[attempt.place] = STALLED if len(self.starts) <= self.dead else PROMPT
        await super()._transfer(attempt)


@pytest.mark.parametrize("dead", [1, 2, 3, 4])
def test_a_second_connection_to_one_address_is_another_source(simulate, dead):
    assert simulate((job := Balanced(dead)).run())[1] < 1.6 and job.most_open <= 3


@pytest.mark.parametrize(("busy", "most"), [(False, 10), (True, 2)])
def test_one_address_that_stays_silent_is_dialled_ever_more_rarely(simulate, busy, most):
    assert simulate((job := Balanced(1000, busy=busy)).run())[0] == [False]
    assert len(job.starts) <= most


def test_a_slow_link_of_the_clients_own_costs_few_trials(simulate):
    job = Fleet(*[(0, 100_000)] * 20)
    job.size = job.step_bytes = 2_000_000
    assert simulate(job.run())[1] < 21 and len(job.starts) <= 6


def test_endless_bytes_hold_no_call_for_ever(simulate):
    results, seconds = simulate(Transfer((0, 100_000), size=1 << 60).run())
    assert results == [False] and seconds < 3 * TIMEOUT


def test_a_part_that_gets_nothing_waits_while_another_part_moves(simulate):
    call = Patience(TIMEOUT)
    results, seconds = simulate(Transfer(SLOW).run(call=call), Transfer(STALLED).run(call=call))
    assert results == [True, False]
    assert TIMEOUT - 1 < seconds - FILE / SLOW[1] < TIMEOUT + 1


@pytest.mark.parametrize("stalled", [1, 6, 11, 12, 40, 119, 299])
def test_busy_mirrors_that_are_silent_hide_no_other(simulate, stalled):
    assert simulate(Transfer(*[STALLED] * stalled, PROMPT, busy=True).run())[0] == [True]


@pytest.mark.parametrize("place", [0, 1, 30, 118])
def test_the_one_busy_mirror_that_works_is_found_wherever_it_stands(simulate, place):
    fleet = [*[STALLED] * place, (0.5, 9 << 20), *[STALLED] * (119 - place)]
    assert simulate(Transfer(*fleet, busy=True).run())[0] == [True]


class Motley(Transfer):
    """One mirror works, perhaps behind a queue. The others fail in any way, and say anything."""

    def __init__(self, rng):
        count, bad = rng.choice([2, 5, 30, 120]), [STALLED, STALLED, (0, 10), None]
        kinds = [rng.choice(bad) for _ in range(count)]
        kinds[good := rng.randrange(count)] = rng.choice([PROMPT, LATE, (3, 9 << 20)])
        super().__init__(*kinds)
        self.said = {}
        for number, place in enumerate(self.kinds):
            place.region, place.is_far = f"region-{number % 6}", number % 6 > 0
            load = rng.choice([0, 0, 60, 500]) if number != good else rng.choice([0, 500])
            said = Hint(1, 1, rng.random() < 0.8, True, rng.random() < 0.3, load)
            self.said[place] = said if rng.random() < 0.8 else None

    async def _transfer(self, attempt):
        if not self.kinds[attempt.place]:
            raise ConnectionError
        await super()._transfer(attempt)

    def ask(self, places):
        for place in places:
            place.note_question(now := asyncio.get_running_loop().time())
            if self.said[place]:
                place.hint, place.hinted, place.answers_udp = self.said[place], now, True

    def ask_over_tcp(self, place):
        pass


@pytest.mark.parametrize("seed", [*range(30), 56, 107, 257])
def test_the_one_mirror_that_works_is_found_whatever_the_others_say(simulate, seed):
    job = Motley(Random(seed))
    assert simulate(job.run())[0] == [True]
    costly = {place.url for place, kind in job.kinds.items() if kind}
    assert len({url for at, url in job.starts if at < 5} & costly) <= 9


def test_a_refusal_by_a_busy_fleet_waits_in_one_queue_and_then_in_few_at_once(simulate):
    job = Transfer(*[STALLED] * 120, busy=True)
    assert simulate(job.run())[0] == [False]
    assert [url for at, url in job.starts if at < 12] == ["mirror-0"]
    assert job.most_open <= 12 and len(job.starts) <= 122


def test_a_client_that_waits_for_a_busy_region_asks_it_for_hints_once_a_second(simulate):
    job, asked = Transfer((3.5, 9 << 20), STALLED, busy=True), []
    job.ask = lambda places, ask=job.ask: (asked.extend(places), ask(places))
    assert simulate(job.run())[0] == [True] and len(asked) == 2 * 4


async def test_names_that_do_not_resolve_delay_no_other(shared_cluster, monkeypatch):
    true_lookup, released, asked = socket.getaddrinfo, threading.Event(), []

    def lookup(host, *rest, **options):
        if host.endswith(".invalid"):
            asked.append(host)
            released.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "no name server answers")
        return true_lookup("127.0.0.1", *rest, **options)

    monkeypatch.setattr(socket, "getaddrinfo", lookup)
    caller, live = Caller("token"), shared_cluster.url("mirror-0").replace("127.0.0.1", "localhost")
    dead = [f"https://mirror-{number}.invalid" for number in range(40)]
    calls = [asyncio.create_task(caller.read(url, "/healthz", patience=600)) for url in dead * 3]
    try:
        await caller.read(live, "/healthz", patience=60)
        calls[0].cancel()
        async with asyncio.timeout(60):
            while len(asked) < len(dead):
                await asyncio.sleep(0.01)
        assert len(asked) == len(dead)
    finally:
        released.set()
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        await caller.close()
    assert {type(it) for it in outcomes[1:]} == {ConnectionError}


@pytest.mark.parametrize("timeout", [30, 120])
def test_a_retry_follows_at_once_so_that_it_keeps_its_place_in_a_mirrors_queue(simulate, timeout):
    places = list((job := Transfer(STALLED, STALLED, busy=True)).kinds)
    simulate(race_of(job, places, timeout).run())
    assert [round(at, 1) for at, url in job.starts if url == "mirror-0"][:2] == [0, timeout / 2]


@pytest.mark.parametrize(("kind", "arrives"), [(SLOW, True), (STALLED, False)])
def test_time_in_which_the_client_was_suspended_is_no_mirrors_silence(simulate, kind, arrives):
    async def suspend():
        await asyncio.sleep(5)
        asyncio.get_running_loop().now += 2 * TIMEOUT

    (done, _), seconds = simulate(Transfer(kind).run(), suspend())
    assert done == arrives and (arrives or seconds == pytest.approx(3 * TIMEOUT, abs=1))


@pytest.mark.parametrize("stall", [2, 10])
def test_a_client_that_is_always_behind_with_its_work_still_gives_up(simulate, stall):
    async def overload():
        while True:
            await asyncio.sleep(0.01)
            asyncio.get_running_loop().now += stall

    async def install():
        other_work = asyncio.create_task(overload())
        done = await Transfer(STALLED).run()
        other_work.cancel()
        await asyncio.wait([other_work])
        return done

    results, seconds = simulate(install())
    assert results == [False] and seconds < 3 * TIMEOUT


def test_a_client_that_lacks_a_core_takes_no_mirror_for_slow(simulate):
    async def starve():
        while not job.done():
            await asyncio.sleep(0.02)
            asyncio.get_running_loop().now += 0.1

    job = Fleet((1, 2_000_000), PROMPT, PROMPT)
    assert simulate(job.run(), starve())[0][0] and len(job.starts) == 1


class Waking(Job):
    """A search for a beat. Its only mirror is paused, and gets one a while after it wakes."""

    def __init__(self, paused, behind, hints):
        self.paused, self.behind, self.hints, self.found = paused, behind, hints, False

    def done(self):
        return self.found

    def is_fresh(self):
        return asyncio.get_running_loop().time() >= self.wakes + self.behind

    async def attempt(self, attempt):
        async with asyncio.timeout(attempt.patience):
            await asyncio.sleep(max(0, self.wakes - asyncio.get_running_loop().time()))
        self.found = self.is_fresh()

    def read(self):
        pass

    def ask(self, places):
        def answer(place):
            place.hint = SimpleNamespace(busy=False, load=0, fresh=self.is_fresh())
            place.hinted, place.answers_udp = loop.time(), True

        loop = asyncio.get_running_loop()
        for place in places * self.hints:
            loop.call_at(self.wakes, answer, place)

    def ask_over_tcp(self, place):
        pass

    async def run(self):
        self.wakes, places = asyncio.get_running_loop().time() + self.paused, [Endpoint("mirror")]
        survey = Survey(places, lambda hint: hint.fresh)
        return await race_of(self, places, survey=survey).run(hopeless_after=3)


@pytest.mark.parametrize("hints", [True, False])
@pytest.mark.parametrize("paused", [5, 12, 25])
def test_a_mirror_that_has_just_woken_gets_time_for_a_new_beat(simulate, paused, hints):
    assert simulate(Waking(paused, 0.8, hints).run())[0] == [True]


@pytest.mark.parametrize("hints", [True, False])
@pytest.mark.parametrize(("paused", "most"), [(0, 3.5), (12, 15)])
def test_a_mirror_that_stays_stale_is_soon_given_up(simulate, paused, most, hints):
    results, seconds = simulate(Waking(paused, 600, hints).run())
    assert results == [False] and seconds < most


def test_a_look_that_a_call_can_do_without_is_brief_in_a_region_that_is_cut_off(simulate):
    job = Fleet(STALLED, STALLED, STALLED)
    places, answer = list(job.kinds), job.ask
    job.ask = lambda asked: answer([it for it in asked if not it.is_far])
    survey = Survey(places, lambda _: False, optional=True, hasty=True)
    results, seconds = simulate(race_of(job, places, 1, survey).run(rounds=1))
    assert results == [False] and seconds < 0.25 and len(job.asked) == 1
