"""A clock that another has shown to be wrong counts no more until it is checked again."""

import asyncio
import os

import pytest

from keelmirror.client.client import Client
from keelmirror.client.freshness.trusted import Trusted
from keelmirror.signer.timekeeper import Timekeeper
from keelmirror.trust.clock import SYSTEM, Clock
from keelmirror.verify.bounds import Bound, Moment
from keelmirror.verify.stamps import Reading
from tests.support.faults import WrongClock
from tests.support.fetching import publish
from tests.support.signing import (
    CONFIG,
    START,
    TRUSTING,
    HandClock,
    head,
    show,
    statement,
    time_answer,
)

HOUR = 3_600_000


def tell(trusted, sent, *times):
    nonce = os.urandom(32)
    trusted.take_time(nonce, sent, [], time_answer(nonce, times).stamps, [])


async def test_a_trusted_clock_that_was_behind_counts_again_only_once_it_is_checked(tmp_path):
    first = Trusted(TRUSTING, tmp_path, HandClock(START - HOUR))
    show(first, head(statement(1)))
    await first.sync()
    caught_up = Trusted(TRUSTING, tmp_path, clock := HandClock(START, boot="second"))
    assert caught_up.now() is None
    show(caught_up, head(statement(2)))
    assert caught_up.now() is None

    tell(caught_up, Moment.on(clock), START + HOUR, START + HOUR)
    assert caught_up.now() > START + HOUR
    await caught_up.sync()
    put_right = Trusted(TRUSTING, tmp_path, clock := HandClock(START + HOUR, boot="third"))
    assert put_right.now() is None

    tell(put_right, Moment.on(clock), START + HOUR, START + HOUR)
    await put_right.sync()
    assert Trusted(TRUSTING, tmp_path, HandClock(START + HOUR, boot="fourth")).now()


def test_an_answer_from_before_a_suspension_gives_no_bound(tmp_path):
    trusted = Trusted(CONFIG, tmp_path, clock := HandClock())
    sent = Moment.on(clock)
    clock.offset += HOUR
    tell(trusted, sent, START, START)
    assert trusted.now() is None and trusted.wants_time()


@pytest.mark.parametrize(("late", "replaced"), [((HOUR, HOUR), True), ((0, HOUR), False)])
async def test_a_later_time_replaces_the_bound_unless_one_fast_clock_explains_it(
    tmp_path, late, replaced
):
    clock, keeper = HandClock(), Timekeeper(HandClock(), 90)
    idle, busy = (Trusted(CONFIG, tmp_path, clock) for _ in range(2))
    show(idle, head(statement(1)))
    tell(idle, Moment.on(clock), START, START)
    keeper.take(keeper.moment(), Reading(START, 1, START))
    await idle.sync()

    clock.uptime += 10
    busy.reload()
    tell(busy, Moment.on(clock), *(START + it for it in late))
    keeper.take(keeper.moment(), Reading(START + max(late), 1, START + min(late)))
    await busy.sync()
    idle.reload()
    for each in (busy, idle, Trusted(CONFIG, tmp_path, clock), keeper):
        assert (each.now() >= START + HOUR) == replaced


async def test_a_wall_clock_that_was_put_back_hides_no_later_suspension(tmp_path):
    clock = HandClock(START + HOUR)
    trusted, keeper = Trusted(CONFIG, tmp_path, clock), Timekeeper(clock, 90)
    show(trusted, head(statement(1)))
    tell(trusted, Moment.on(clock), START, START)
    keeper.take(keeper.moment(), Reading(START, 1, START))
    await trusted.sync()

    clock.offset -= HOUR
    assert trusted.now() < START + 100 > keeper.now()
    await trusted.sync()
    clock.offset += 100_000
    for each in (trusted, keeper, Trusted(CONFIG, tmp_path, clock)):
        assert each.now() is None


@pytest.mark.parametrize(("index", "lowered"), [(None, False), (1, True)])
def test_only_replicas_put_the_time_before_one_that_has_been_reached(index, lowered):
    clock = HandClock()
    first = Bound.of(Reading(START, None, START), Moment.on(clock), Moment.on(clock))
    clock.uptime += 100_000
    now = Moment.on(clock)
    paused = Bound.of(Reading(START + 1000, index, START + 1000), now, now)
    for joined in (first.joined(paused, 2000), paused.joined(first, 2000)):
        assert (joined.at(now, 2000) < START + 100_000) == lowered


@pytest.mark.parametrize("error", [-HOUR, -5000, 0, 20_000, HOUR])
@pytest.mark.parametrize("step", [2001, 40_000, 90_000, HOUR])
async def test_with_nobody_to_ask_a_step_counts_as_a_suspension(tmp_path, error, step):
    first = Trusted(CONFIG, tmp_path, clock := HandClock(START + error))
    show(first, head(statement(1)))
    tell(first, Moment.on(clock), START, START)
    await first.sync()

    clock.offset += step
    possible = max(START + step, clock.wall())  # it has run on, or has been put right afterwards
    for each in (Trusted(CONFIG, tmp_path, clock), first):
        show(each, head(statement(2)))
        assert each.now() is None
        each.go_on_after_step()
        if step >= 90_000 or error == HOUR:
            assert each.now() is None
        else:
            assert possible <= each.now() < possible + 100


@pytest.mark.parametrize("signers", [0, 1])
def test_a_clock_that_is_put_right_in_an_outage_stops_no_install(make_cluster, tmp_path, signers):
    cluster = make_cluster(mirrors=1, signers=signers, max_age=900)
    if not signers:
        cluster.admin_file.write_text(f"trust-clock = true\n{cluster.admin_file.read_text()}")
    clock, (target,) = WrongClock(cluster, "machine", -60), publish(cluster, tmp_path, "punctual")
    cluster.keel("fetch", target, "--to", "before", home="machine")
    cluster.kill("authority-0")
    clock.set(0)
    cluster.keel("fetch", target, "--to", "after", home="machine")


async def test_a_bound_that_the_signers_contradict_is_put_right(make_cluster, tmp_path):
    class Hasty(Clock):
        gained = 0

        def wall(self):
            return super().wall() + self.gained

        def since_boot(self):
            return super().since_boot() + self.gained

    cluster, clock = make_cluster(mirrors=1, signers=1, max_age=9000), Hasty()
    async with Client(cluster.client_config, tmp_path, clock=clock) as client:
        await client.refresh()
        clock.gained = 600_000
        async with asyncio.timeout(120):
            while client._link.trusted.now() > SYSTEM.wall() + 300_000:
                await client.refresh()
                await asyncio.sleep(0.2)
