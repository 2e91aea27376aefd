"""A mirror that is kept from its core gives its peers more time, and polls them less."""

import asyncio
from contextlib import closing
from itertools import count

import pytest

from keelmirror.node import starvation
from keelmirror.node.starvation import MOST_ADDED_SECONDS, MOST_STRETCH, StretchingLoop


def delays(monkeypatch, waits):
    """Of timers for 0.1 s and for an hour, after each turn on a core has taken such waits."""
    waited, turns, waits = 0, count(), iter(waits)
    done = asyncio.Event()

    def read():
        nonlocal waited
        if (wait := next(waits, None)) is None:
            done.set()
            monkeypatch.setattr(starvation, "LOOK_SECONDS", 3600)
        waited += read.last if wait is None else wait
        read.last = wait or 0
        return waited, next(turns)

    async def run():
        await done.wait()
        found = []
        for seconds in 0.1, 3600:
            before = loop.time()
            (timer := loop.call_later(seconds, print)).cancel()
            found.append((timer.when() - loop.time(), timer.when() - before))
        return found

    monkeypatch.setattr(starvation, "LOOK_SECONDS", 0)
    monkeypatch.setattr(starvation, "core_waits", read)
    with closing(loop := StretchingLoop()):
        return loop.run_until_complete(run())


@pytest.mark.parametrize(
    ("waits", "expected"),
    [
        ([0.04] * 30, (0.1, 3600)),
        ([5] * 30, (0.1 * MOST_STRETCH, 3600 + MOST_ADDED_SECONDS)),
        ([5] * 30 + [0] * 60, (0.1, 3600)),
    ],
    ids=["busy", "starved", "recovered"],
)
def test_timers_are_longer_only_while_the_process_is_starved(monkeypatch, waits, expected):
    for (least, most), seconds in zip(delays(monkeypatch, waits), expected, strict=True):
        assert least - 0.01 <= seconds <= most + 0.01
