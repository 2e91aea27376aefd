"""Long work on the event loop, cut into slices so that beats and heartbeats pass."""

import asyncio
import time
from collections.abc import Callable

from keelmirror.wire.core_wait import core_wait

SLICE_SECONDS = 0.01
IDLE_TURNS, IDLE_SECONDS = 8, 0.0003  # so many turns with so little work show an idle loop
STARVED_SECONDS = 0.03  # of waiting for a core, during one slice
STARVED_REST, MOST_REST_SECONDS = 3, 2  # times that wait, and well within any reader's patience


async def give_way(most: float) -> None:
    """Let the loop do all else that it has to do, or `most` seconds of that.

    A request takes many short turns of the loop. With a slice of long work in each, it would wait
    for many slices.
    """
    began = before = time.thread_time()
    while True:
        for _ in range(IDLE_TURNS):
            await asyncio.sleep(0)
            if (now := time.thread_time()) - began >= most:
                return
        if now - before < IDLE_SECONDS:
            return
        before = now


class TimeSlicer:
    """In a long loop: `if pace.due(): await pace.rest()`."""

    def __init__(self, advanced: Callable[[], None] = lambda: None) -> None:
        self._advanced = advanced
        self._until = time.monotonic() + SLICE_SECONDS

    def due(self) -> bool:
        return time.monotonic() >= self._until

    async def rest(self) -> None:
        self._advanced()
        # An entry needs dozens of turns of the loop, so one turn for each slice would not do.
        await asyncio.sleep(0.001)
        self._until = time.monotonic() + SLICE_SECONDS


class BackgroundPacer:
    """For a replica's long work, which is worth less than its heartbeats.

    On a busy machine, a process that always has work waits for a core in every turn of its loop,
    and one that mostly sleeps gets it at once. See journal/bugs/copies-depose-starved-leaders.md.
    """

    def __init__(self) -> None:
        self._waited = core_wait()

    async def rest(self) -> None:
        """After each slice."""
        if (wait := core_wait() - self._waited) > STARVED_SECONDS:
            await asyncio.sleep(min(STARVED_REST * wait, MOST_REST_SECONDS))
        await give_way(SLICE_SECONDS)
        self._waited = core_wait()
