"""Which upstream requests a piece of work waits for, so that others' progress is not its own."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

from aiohttp import StreamReader

T = TypeVar("T")

_CURRENT: ContextVar["Activity"] = ContextVar("activity")


class Activity:
    """That of a task, the tasks that it starts, and the shared work that they wait for."""

    def __init__(self) -> None:
        self._requests = self._ended = 0
        self._queues: list[Callable[[], int]] = []
        self._bodies: set[StreamReader] = set()
        self._awaited: dict[asyncio.Future[Any], Activity] = {}

    @staticmethod
    def current() -> "Activity":
        return _CURRENT.get(None) or Activity()

    async def run(self, work: Callable[[], Awaitable[T]]) -> T:
        """Call it in a task of its own."""
        _CURRENT.set(self)
        return await work()

    @property
    def is_asking(self) -> bool:
        """Whether it waits for an upstream or for a turn at one, and not just for this node."""
        is_own = self._requests > 0 or bool(self._queues)
        return is_own or any(it.is_asking for it in self._awaited.values())

    @property
    def mark(self) -> tuple[object, ...]:
        """Changes when bytes arrive for it or for those ahead of it, and when a part of it ends."""
        arrived = sum(it.total_bytes for it in self._bodies) + sum(it() for it in self._queues)
        return self._ended, arrived, *(it.mark for it in self._awaited.values())

    def wait_for(self, other: "Activity", until: asyncio.Future[Any]) -> None:
        def end(_: object) -> None:
            self._awaited.pop(until, None)
            self._ended += 1

        self._awaited[until] = other
        until.add_done_callback(end)

    @contextmanager
    def asking(self) -> Iterator[None]:
        self._requests += 1
        try:
            yield
        finally:
            self._requests -= 1
            self._ended += 1

    @contextmanager
    def queued(self, progress: Callable[[], int]) -> Iterator[None]:
        """Others' requests go first. `progress` counts theirs, which brings this one nearer."""
        self._queues.append(progress)
        try:
            yield
        finally:
            self._queues.remove(progress)

    @asynccontextmanager
    async def turn(
        self, turns: asyncio.Semaphore, progress: Callable[[], int]
    ) -> AsyncIterator[None]:
        with self.queued(progress):
            await turns.acquire()
        try:
            yield
        finally:
            turns.release()

    @contextmanager
    def reading(self, body: StreamReader) -> Iterator[None]:
        self._bodies.add(body)
        try:
            yield
        finally:
            self._bodies.discard(body)
