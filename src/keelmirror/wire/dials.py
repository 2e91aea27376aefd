"""The dials that are under way to one node, shared by the requests that wait for it.

A handshake is the dearest thing that a caller can ask of a node. So one that has begun outlasts its
request, and a node that keeps one waiting is not asked for more.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine
from contextvars import ContextVar, copy_context
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

C = TypeVar("C")

SLOW_SECONDS = 1  # of a handshake, which is over any round trip
LOST_SECONDS = 5  # after which another is begun beside it, since it may have been lost on the way


@dataclass(eq=False)
class Dial(Generic[C]):
    task: asyncio.Task[C] = field(init=False)
    began: float
    is_connected: bool = False  # so that the node has its handshake to do
    is_taken: bool = False
    waiters: int = 0

    def is_slow(self, now: float) -> bool:
        return self.is_connected and self.began < now - SLOW_SECONDS


_OWN = ContextVar[Dial[Any] | None]("dial", default=None)


def note_connected() -> None:
    """From within a dial."""
    if dial := _OWN.get():
        dial.is_connected = True


class Dials(Generic[C]):
    """`spare` gets each connection that comes when nobody waits for it."""

    def __init__(
        self, start: Callable[[], Coroutine[Any, Any, C]], spare: Callable[[C], object]
    ) -> None:
        self._start, self._spare = start, spare
        self._running: list[Dial[C]] = []  # oldest first
        self._was_slow = False  # the last handshake that ended

    def join(self) -> Dial[C]:
        """One to wait for, until `leave`."""
        now = time.monotonic()
        is_slow = self._was_slow or any(it.is_slow(now) for it in self._running)
        usable = (it for it in self._running if it.began > now - LOST_SECONDS)
        dial = next((it for it in usable if is_slow or not it.waiters), None) or self._begin()
        dial.waiters += 1
        return dial

    def _begin(self) -> Dial[C]:
        self._running.append(dial := Dial[C](time.monotonic()))
        (context := copy_context()).run(_OWN.set, dial)
        dial.task = asyncio.create_task(self._start(), context=context)
        dial.task.add_done_callback(lambda _: self._settle(dial))
        return dial

    def leave(self, dial: Dial[C]) -> None:
        dial.waiters -= 1
        self._settle(dial)

    def _settle(self, dial: Dial[C]) -> None:
        task = dial.task
        if not task.done() and (dial.waiters or dial.is_connected):
            return
        if dial in self._running:
            self._running.remove(dial)
            self._was_slow = dial.is_slow(time.monotonic()) if task.done() else self._was_slow
        if task.cancel():  # the kernel would try ever more rarely to connect
            return
        if not (task.cancelled() or task.exception() or dial.waiters or dial.is_taken):
            dial.is_taken = True
            self._spare(task.result())

    async def close(self) -> None:
        tasks = [it.task for it in self._running if not it.waiters]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
