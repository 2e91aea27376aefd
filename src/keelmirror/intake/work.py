"""Ways to share out work: once for all who ask, in turns, and in other processes."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Hashable
from concurrent.futures import BrokenExecutor
from contextlib import asynccontextmanager, suppress
from itertools import count
from typing import Any, Generic, TypeVar

from keelmirror.intake.activity import Activity
from keelmirror.intake.web import Trouble
from keelmirror.node.process import process_pool

T = TypeVar("T")

MAX_WORKERS = 6


class Flights(Generic[T]):
    """Work goes on if its askers leave, and its result or error is theirs for a little longer.

    So an asker may get a result that is older than its question. Where that matters, use Rounds.
    """

    def __init__(self, linger: float) -> None:
        self._linger = linger
        self._tasks: dict[Hashable, tuple[asyncio.Task[T], Activity]] = {}

    def __len__(self) -> int:
        return len(self._tasks)

    def __contains__(self, key: Hashable) -> bool:
        return key in self._tasks

    def run(self, key: Hashable, work: Callable[[], Coroutine[Any, Any, T]]) -> Awaitable[T]:
        if key not in self._tasks:
            activity = Activity()
            task = asyncio.create_task(activity.run(work))
            self._tasks[key] = task, activity
            task.add_done_callback(lambda _: self._landed(key, task))
        return self._join(key)

    async def end_of(self, key: Hashable) -> None:
        """Wait for the work under way, if there is any, whatever comes of it."""
        if key in self._tasks:
            with suppress(Exception):
                await self._join(key)

    def _join(self, key: Hashable) -> Awaitable[T]:
        task, activity = self._tasks[key]
        Activity.current().wait_for(activity, result := asyncio.shield(task))
        return result

    def _landed(self, key: Hashable, task: asyncio.Task[T]) -> None:
        if not task.cancelled():
            task.exception()  # nobody may be left to look
        if self._linger:
            task.get_loop().call_later(self._linger, self._tasks.pop, key)
        else:
            del self._tasks[key]


class Rounds:
    """Work whose result can go out of date. Callers share only a round that begins after they came.

    The rounds of one key run one at a time, and begin at least `gap` seconds apart. A round goes
    on if its callers leave.
    """

    def __init__(self, gap: float) -> None:
        self._gap = gap
        self._flights: Flights[int] = Flights(0)
        self._numbers = count()
        self._open: dict[Hashable, int] = {}  # the round that has not begun
        self._last: dict[Hashable, int] = {}  # the newest that has not ended
        self._gaps: dict[Hashable, asyncio.Event] = {}

    def __len__(self) -> int:
        return len(self._last)

    def __contains__(self, key: Hashable) -> bool:
        return key in self._last

    def run(
        self,
        key: Hashable,
        work: Callable[[], Coroutine[Any, Any, int]],
        is_needed: Callable[[], object] = lambda: True,
    ) -> Awaitable[int]:
        """Gives 0 at once if the work is no longer needed when the round before it ends."""
        earlier = self._last.get(key)
        number = self._last[key] = self._open.setdefault(key, next(self._numbers))

        async def one_round() -> int:
            try:
                try:
                    await self._flights.end_of(earlier)
                    if not is_needed():
                        return 0
                    await self._keep_gap(key)
                finally:
                    del self._open[key]
                return await work()
            finally:
                if self._last.get(key) == number:
                    del self._last[key]

        return self._flights.run(number, one_round)

    async def _keep_gap(self, key: Hashable) -> None:
        if gap := self._gaps.get(key):
            await gap.wait()
        self._gaps[key] = asyncio.Event()
        asyncio.get_running_loop().call_later(self._gap, lambda: self._gaps.pop(key).set())


class Turns:
    """A limit on requests at once, under which those that hang cannot keep new ones waiting.

    A request ends the one that has had its turn longest, once that is `seconds` old. But one that
    has failed slowly before waits for a free turn, so that slow requests do get to their end.
    """

    def __init__(self, count: int, seconds: float) -> None:
        self._count, self._seconds = count, seconds
        self._taken: dict[asyncio.Timeout, float] = {}  # with when it may be ended
        self._first, self._later, self._freed = asyncio.Lock(), asyncio.Lock(), asyncio.Event()
        self.slow: set[Hashable] = set()

    @asynccontextmanager
    async def take(self, key: Hashable) -> AsyncIterator[None]:
        """Raises Trouble if it has had to give way."""
        await self._wait(first=key not in self.slow)
        self.slow.discard(key)
        due = (loop := asyncio.get_running_loop()).time() + self._seconds
        try:
            async with asyncio.timeout(None) as limit:
                self._taken[limit] = due
                try:
                    yield
                except BaseException:
                    if loop.time() >= due:
                        self.slow.add(key)
                    raise
                finally:
                    self._taken.pop(limit, None)
                    self._freed.set()
        except TimeoutError:
            raise Trouble("it was slow, and others were waiting") from None

    async def _wait(self, *, first: bool) -> None:
        async with self._first if first else self._later:
            while len(self._taken) >= self._count:
                oldest, due = next(iter(self._taken.items()))
                if first and due <= asyncio.get_running_loop().time():
                    del self._taken[oldest]
                    oldest.reschedule(due)
                    break
                self._freed.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout_at(due if first else None):
                        await self._freed.wait()


class ProcessPool:
    """Archives and large pages are read in other processes, so that they hold up nothing."""

    def __init__(self) -> None:
        self._pool = process_pool(MAX_WORKERS)

    async def run(self, work: Callable[..., T], *arguments: object) -> T:
        pool = self._pool
        try:
            return await asyncio.wrap_future(pool.submit(work, *arguments))
        except BrokenExecutor:
            if pool is self._pool:
                self._pool = process_pool(MAX_WORKERS)
            raise Trouble("a worker process has died") from None

    def close(self) -> None:
        self._pool.shutdown(wait=False, cancel_futures=True)
