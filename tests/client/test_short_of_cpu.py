"""A host with far more installs than cores adds no work by waiting. No test reads a real clock."""

import asyncio
import os
import time
from contextlib import ExitStack, closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from bench.simulator import clock
from keelmirror.cli import connecting
from keelmirror.client import host_slots
from keelmirror.client.freshness import link
from keelmirror.client.host_slots import Slot
from keelmirror.client.selection.jobs import Job
from keelmirror.client.selection.members import Members
from keelmirror.client.selection.selector import Selector
from keelmirror.config import ClientConfig, Peer
from keelmirror.ecosystems.targets import parse_target
from keelmirror.wire.core_wait import core_waits
from tests.support.packages import npm_tarball

MIRRORS = tuple(Peer(f"https://m{n}", f"m{n}", f"r{n % 6}") for n in range(120))
TIMEOUT, CPU_SECONDS = 30, 0.1


class Download(Job):
    """It computes with a share of a core, unless its mirror is silent."""

    def __init__(self, share, answers):
        self.share, self.answers, self.asked, self.is_done = share, answers, [], False

    def done(self):
        return self.is_done

    async def attempt(self, attempt):
        self.asked.append(attempt.place)
        await asyncio.sleep(CPU_SECONDS / self.share if self.answers(attempt.place) else 1e9)
        self.is_done = True


def run(job):
    async def work():
        config = ClientConfig(1, "", "", MIRRORS, region="r0", learn_mirrors=False)
        pool, hints = Mock(distance=lambda _: 0), Mock(round_trip=lambda _: 0)

        def core_wait():
            return (time.monotonic() - clock.START) * (1 - job.share)

        selector = Selector(Members(config, Path(), ""), pool, hints, id, core_wait)
        return await selector.download(job, selector.mirrors, TIMEOUT).run()

    return clock.run(work(), 0)


@pytest.mark.parametrize("share", [1 / 10, 1 / 100, 1 / 800])
def test_a_client_that_waits_for_its_core_dials_one_mirror_and_is_not_refused(share):
    assert run(job := Download(share, lambda _: True))
    assert len(job.asked) == 1


def test_it_still_finds_the_one_mirror_that_answers():
    assert run(Download(1 / 2, lambda place: place.url == MIRRORS[-1].url))


def test_it_still_ends_when_none_does_and_has_then_tried_all():
    assert not run(job := Download(1 / 3, lambda _: False))
    assert len({*job.asked}) == len(MIRRORS)


@pytest.mark.parametrize(("seconds", "ends"), [(1.9 * TIMEOUT, True), (2.1 * TIMEOUT, False)])
def test_a_call_waits_for_a_shared_search_by_the_same_count(monkeypatch, seconds, ends):
    monkeypatch.setattr(link, "core_wait", lambda: round(time.monotonic() / 2, 2))

    async def work():
        search = asyncio.create_task(asyncio.sleep(seconds))
        assert await link.ends_by(search, time.monotonic() + TIMEOUT) == ends
        await search

    clock.run(work(), 0)


def test_the_kernel_counts_the_turns_of_this_thread():
    before = core_waits()
    time.sleep(0.001)
    assert (after := core_waits())[0] >= before[0] and after[1] > before[1]


@pytest.fixture
def taken(monkeypatch):
    """All of this host's slots, under a name of this test's own."""
    monkeypatch.setattr(host_slots, "NAME", os.urandom(8).hex())
    monkeypatch.setattr(host_slots, "RENEWED_SECONDS", 1e12)
    with ExitStack() as stack:
        count = host_slots.SLOTS_PER_CORE * len(os.sched_getaffinity(0))
        slots = [stack.enter_context(closing(Slot())) for _ in range(count)]
        assert not any(slot.take() for slot in slots)
        yield slots


def at_each_pause(monkeypatch, *actions):
    left = iter(actions)
    pauses = Mock(side_effect=lambda _: next(left)())
    monkeypatch.setattr(host_slots, "time", Mock(wraps=time, sleep=pauses))
    return pauses


@pytest.mark.parametrize("is_starved", [True, False])
def test_only_a_starved_command_waits_for_a_slot(
    shared_cluster, tmp_path, taken, monkeypatch, is_starved
):
    name = f"slot-{is_starved}".lower()
    shared_cluster.publish(npm_tarball(tmp_path, name, "1.0.0"))
    monkeypatch.setenv("KEEL_CONFIG", str(shared_cluster.client_file))
    monkeypatch.setenv("KEEL_HOME", str(tmp_path / "home"))
    monkeypatch.setattr(host_slots, "core_wait", lambda: 1e9 * is_starved)
    pauses = at_each_pause(monkeypatch, int, int, taken[0].close)

    async def work(client, _):
        assert pauses.call_count == 3 * is_starved
        return await client.fetch([parse_target(f"pkg:npm/{name}@1.0.0")])

    assert connecting.run_with_client(work, TIMEOUT).files
    with closing(Slot()) as slot:
        assert not (is_starved and slot.take()), "it has kept its slot"


@pytest.mark.parametrize(("limit", "value"), [("RENEWED_SECONDS", 1e-3), ("LONGEST_SECONDS", 0)])
def test_slots_that_are_never_given_back_stop_nobody(taken, monkeypatch, limit, value):
    at_each_pause(monkeypatch, int, lambda: monkeypatch.setattr(host_slots, limit, value))
    with closing(Slot()) as slot:
        assert slot.take()


@pytest.mark.parametrize(("earlier_is", "pauses"), [("waiting", 5), ("paused", 2)])
def test_a_free_slot_is_left_to_a_command_that_has_waited_longer(
    taken, monkeypatch, earlier_is, pauses
):
    def pause(_):
        now[0] += 1
        if sleep.call_count == 5:
            earlier.close()
        elif earlier_is == "waiting":
            earlier.stay(now[0])

    now, sleep = [1000.0], Mock(side_effect=pause)
    monkeypatch.setattr(host_slots, "time", Mock(monotonic=lambda: now[0], sleep=sleep))
    taken[0].close()
    with closing(host_slots._Queue(now[0] - 3)) as earlier, closing(Slot()) as later:
        earlier.stay(now[0])
        assert later.take() and sleep.call_count == pauses


def test_a_slot_is_held_for_a_second_besides_the_waits_for_a_core(taken, monkeypatch):
    monkeypatch.setattr(host_slots, "core_wait", lambda: time.monotonic() * 0.9)

    async def work():
        taken[0].release_soon()
        with closing(Slot()) as other:
            await asyncio.sleep(9)
            assert not other._try()
            await asyncio.sleep(2)
            assert other._try()

    clock.run(work(), 0)
