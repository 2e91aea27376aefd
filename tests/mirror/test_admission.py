"""Overload."""

import asyncio
import time
from types import SimpleNamespace

import pytest
from aiohttp import web

from keelmirror.mirror.serve import admission as module
from keelmirror.mirror.serve import load
from keelmirror.mirror.serve.admission import MAX_WAITING, Admission
from keelmirror.node.caller_queue import NEW_SECONDS


class Connection:
    pass


async def download(admission, work, late=False, connection=None):
    headers = {"Priority": "u=7"} if late else {}
    try:
        await admission.admit(SimpleNamespace(headers=headers, protocol=connection or Connection()))
        work()
    except web.HTTPServiceUnavailable as error:
        return error.headers["Retry-After"]
    return "served"


async def test_a_crowd_is_shed_with_retry_after_while_other_work_keeps_getting_turns(monkeypatch):
    monkeypatch.setattr(module, "HOLD_SECONDS", NEW_SECONDS)
    admission, order = Admission(), []

    def work():
        order.append("download")
        time.sleep(NEW_SECONDS / 10)

    async def beats():
        while True:
            order.append("beat")
            await asyncio.sleep(0)

    relay = asyncio.create_task(beats())
    outcomes = await asyncio.gather(*(download(admission, work) for _ in range(200)))
    relay.cancel()
    assert set(outcomes) == {"served", "1"}
    assert outcomes.count("served") <= 12
    assert "download download" not in " ".join(order)
    assert await download(admission, work) == "served"


async def test_a_pause_of_the_process_sheds_nobody():
    admission = Admission()
    works = [lambda: time.sleep(NEW_SECONDS * 1.2), *[lambda: None] * 5]
    assert set(await asyncio.gather(*(download(admission, work) for work in works))) == {"served"}


async def test_all_who_have_waited_too_long_are_shed_in_one_turn(monkeypatch):
    monkeypatch.setattr(module, "HOLD_SECONDS", NEW_SECONDS)
    admission, turns = Admission(), 0
    works = [lambda: time.sleep(NEW_SECONDS * 1.2), *[lambda: None] * 1000]

    async def stalled(work):
        await asyncio.sleep(0)
        return await download(admission, lambda: asyncio.get_running_loop().call_soon(work))

    crowd = asyncio.gather(*map(stalled, works))
    while not crowd.done():
        turns += 1
        await asyncio.sleep(0)
    assert crowd.result().count("served") <= 3
    assert turns < 100


@pytest.mark.parametrize(("seconds", "outcome"), [(7.9, "served"), (8.1, "1")])
async def test_a_caller_is_held_for_eight_seconds_and_then_shed(monkeypatch, seconds, outcome):
    admission, now = Admission(), [0.0]
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: now[-1]))
    works = [lambda: None, lambda: now.append(seconds), *[lambda: None] * 100]
    outcomes = await asyncio.gather(*(download(admission, work) for work in works))
    assert outcomes == ["served"] * 2 + [outcome] * 100


async def test_those_who_leave_the_queue_hold_nobody_up():
    admission = Admission()
    tasks = [asyncio.create_task(download(admission, lambda: None)) for _ in range(16)]
    await asyncio.sleep(0)
    assert tasks[0].done() and not tasks[-1].done()
    for task in tasks[1:-1]:
        task.cancel()
    assert await asyncio.wait_for(tasks[-1], 120) == "served"
    assert await download(admission, lambda: None) == "served"


async def test_a_backlog_waits_for_newcomers_and_is_then_served():
    admission, order, newcomers = Admission(), [], []

    def enqueue(name, late=False):
        return asyncio.create_task(download(admission, lambda: order.append(name), late))

    def stall():
        time.sleep(NEW_SECONDS * 1.2)
        newcomers.extend([enqueue("again", late=True), enqueue("new")])

    await asyncio.gather(
        *[asyncio.create_task(download(admission, work)) for work in (lambda: None, stall)],
        *(enqueue("old") for _ in range(50)),
    )
    await asyncio.gather(*newcomers)
    assert order.index("new") < 5 and order[-1] == "again" and len(order) == 52


async def test_one_that_was_shed_keeps_its_place_when_it_asks_again(monkeypatch):
    admission, order, connection, now = Admission(), [], Connection(), [0]
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: now[-1]))

    def ask(name, **options):
        return download(admission, lambda: order.append(name), **options)

    stall = download(admission, lambda: now.append(9))
    assert (await asyncio.gather(ask("first"), stall, ask("-", connection=connection)))[2] == "1"
    again = ask("again", late=True, connection=connection)
    await asyncio.gather(ask("second"), ask("hedge", late=True), again, ask("new"))
    assert order == ["first", "second", "new", "again", "hedge"]


async def test_the_backlog_is_bounded(monkeypatch):
    monkeypatch.setattr(module, "HOLD_SECONDS", 600)
    admission = Admission()
    crowd = (download(admission, lambda: None, late=True) for _ in range(2 * MAX_WAITING))
    assert (await asyncio.gather(*crowd)).count("served") == 1 + MAX_WAITING


def test_a_process_is_saturated_when_it_never_rests(monkeypatch):
    """On made-up clocks: a virtual machine's host may take time that the kernel does not count."""
    moments, worked = iter([0, 0.5, 1, 1.5]), iter([0, 0.49, 0.5, 0.9])
    monkeypatch.setattr(load, "time", SimpleNamespace(monotonic=moments.__next__))
    monkeypatch.setattr(load, "loop_seconds", worked.__next__)
    meter = load.LoadMeter()
    assert [meter.is_saturated() for _ in range(3)] == [True, False, False]


def test_a_loops_seconds_count_its_work_and_not_its_sleep():
    began, before, until = time.monotonic(), load.loop_seconds(), time.thread_time() + 0.5
    while time.thread_time() < until:
        pass
    time.sleep(0.5)
    assert 0.45 < load.loop_seconds() - before < time.monotonic() - began - 0.25


async def test_retries_go_in_order_of_age_and_share_the_turns_with_newcomers(monkeypatch):
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: 0))
    admission, order = Admission(), []

    def ask(name):
        return download(admission, lambda: order.append(name), late=name != "new")

    await asyncio.gather(*map(ask, ["new", "a", "b", "c", *["new"] * 19]))
    assert order[17:] == ["a", "new", "b", "new", "c", "new"]
