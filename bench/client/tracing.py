"""Timing the phases of a cold install, from inside its own process.

The phases follow the answer that brought the most bytes. So what was lost on other mirrors
before it counts as choosing.
"""

import time
from collections.abc import Callable
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

from bench.history import Phase, Trace
from keelmirror.client.freshness.trusted import Trusted
from keelmirror.wire.core_wait import core_wait as cpu_wait
from keelmirror.wire.pool import Pool, PooledConnection
from keelmirror.wire.replies import Reply

TAIL_BYTES = 2000  # of an answer, which may be the signed time and come after all the files


class Mark(NamedTuple):
    wall: float
    cpu: float
    cpu_wait: float


class Dial(NamedTuple):
    url: str
    began: Mark
    ended: Mark


def mark() -> Mark:
    return Mark(time.time(), time.process_time(), cpu_wait())


def _wrap(owner: type, name: str, wrapper: Callable[..., Any]) -> None:
    inner = getattr(owner, name)
    setattr(owner, name, lambda *args, **named: wrapper(inner, *args, **named))


def _ms(seconds: float) -> float:
    return round(1000 * max(0, seconds), 1)


class Tracer:
    """It changes the product's classes, so the process must make only one install."""

    def __init__(self) -> None:
        self._dials: dict[PooledConnection, Dial] = {}
        self._answers: dict[Reply, tuple[PooledConnection, list[tuple[int, Mark]]]] = {}
        self._begun_dials, self._disk = 0, 0.0
        self._timed: Mark | None = None
        _wrap(Pool, "_dial", self._dial)
        _wrap(PooledConnection, "data_received", self._receive)
        _wrap(Trusted, "take_time", self._take_time)
        _wrap(Trusted, "_write", self._write)

    async def _dial(self, inner: Any, pool: Pool, url: str) -> PooledConnection:
        self._begun_dials += 1
        began = mark()
        connection: PooledConnection = await inner(pool, url)
        self._dials[connection] = Dial(url, began, mark())
        return connection

    def _receive(self, inner: Any, connection: PooledConnection, data: bytes) -> None:
        if reply := connection.reply:
            parts = self._answers.setdefault(reply, (connection, []))[1]
            parts.append((len(data) + (parts[-1][0] if parts else 0), mark()))
        inner(connection, data)

    def _take_time(self, inner: Any, *args: object, **named: object) -> object:
        self._timed = self._timed or mark()
        return inner(*args, **named)

    def _write(self, inner: Any, *args: object) -> None:
        began = time.monotonic() - time.thread_time() - cpu_wait()
        inner(*args)
        self._disk += time.monotonic() - time.thread_time() - cpu_wait() - began

    def trace(self, began: Mark, ended: Mark, files: int) -> Trace | None:
        if not self._answers:
            return None
        connection, parts = max(self._answers.values(), key=lambda it: it[1][-1][0])
        dial, size = self._dials[connection], parts[-1][0]
        last = next(at for so_far, at in parts if so_far >= size - TAIL_BYTES)
        marks = began, dial.began, dial.ended, parts[0][1], last, self._timed or last, ended
        ordered = accumulate((min(it, ended) for it in marks), max)
        phases = [
            Phase(_ms(b.wall - a.wall), _ms(b.cpu - a.cpu), _ms(b.cpu_wait - a.cpu_wait))
            for a, b in pairwise(ordered)
        ]
        received = sum(parts[-1][0] for _, parts in self._answers.values())
        return Trace(phases, _ms(self._disk), files, received, dial.url, self._begun_dials)
