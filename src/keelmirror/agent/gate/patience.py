"""How long a question of the gate's waits for a verdict.

It waits for as long as a mirror answers, however busy the agent is. Only silence is an outage, and
only the time in which the agent was free to hear an answer counts as silence.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from keelmirror.client.client import Client
from keelmirror.client.freshness.link import Until
from keelmirror.errors import KeelError

T = TypeVar("T")

# Seconds of silence: without any beat, with a stale one, with a fresh one, and after a failure.
_FIRST_LOOK, _FOR_A_BEAT, _FOR_PROOFS, _AGAIN = 10.0, 2.5, 10.0, 0.3
_TICK, _BEFORE_PROBE = 0.1, 1.0
_BUSY = 0.25  # the share of a wait that the agent has lost, from which a timeout may be its own


class Patience:
    def __init__(self, client: Client, max_age: float, *, is_brief: bool = False) -> None:
        """One that `is_brief` is for what goes on without a verdict anyway, and may come often."""
        self._is_brief = is_brief
        self._client, self._rest = client, max_age / 3
        self._failed_at, self._heard_by_then = -math.inf, object()
        self._probe: asyncio.Task[None] | None = None

    async def wait_for(self, work: Callable[[], Awaitable[T]], *, to_install: bool = False) -> T:
        """Raises KeelError or TimeoutError. An install has the client's own timeout."""
        while True:
            task, began, heard = asyncio.ensure_future(work()), time.monotonic(), self._heard()
            free = 0.0
            try:
                free = await self._until_silence(task, to_install)
                if not task.done():
                    raise TimeoutError
                return task.result()
            except (KeelError, TimeoutError):
                waited = time.monotonic() - began
                was_busy = waited - free > max(_BUSY * waited, _BEFORE_PROBE)
                if task.done() and was_busy and self._is_fresh() and self._heard() != heard:
                    continue
                if not self._has_just_failed():
                    self._failed_at, self._heard_by_then = time.monotonic(), self._heard()
                raise
            finally:
                task.cancel()

    async def _until_silence(self, task: asyncio.Future[T], to_install: bool) -> float:
        """Or until it ends. Gives the seconds for which the agent was free meanwhile."""
        free, silence, heard = 0.0, 0.0, self._heard()
        if self._is_brief and self._has_just_failed():
            self._ask_for_a_word()
        while not task.done() and silence < (limit := self._limit(to_install)):
            if self._is_fresh() and (silence >= _BEFORE_PROBE or (silence and limit == _AGAIN)):
                self._ask_for_a_word()
            await asyncio.wait([task], timeout=_TICK)
            free, silence = free + _TICK, silence + _TICK
            if self._heard() != heard and self._is_fresh():
                silence, heard = 0.0, self._heard()
        return free

    def _limit(self, to_install: bool) -> float:
        if self._is_brief:
            return 0 if self._has_just_failed() else _FOR_A_BEAT
        if self._is_fresh():  # what needs no mirror is answered even while none can be reached
            return math.inf if to_install else _AGAIN if self._has_just_failed() else _FOR_PROOFS
        return 0 if self._has_just_failed() else _FOR_A_BEAT if self._client.head else _FIRST_LOOK

    def _is_fresh(self) -> bool:
        return self._client.is_fresh(self._client.head)

    def _heard(self) -> object:
        """It changes with each answer of a mirror's, and with each beat that one pushes."""
        return self._client.link.heard, self._client.head

    def _has_just_failed(self) -> bool:
        is_back = self._is_fresh() and self._heard() != self._heard_by_then
        return time.monotonic() < self._failed_at + self._rest and not is_back

    def _ask_for_a_word(self) -> None:
        """The work may be waiting for a thread or for the disk, and have asked no mirror yet."""
        link = self._client.link

        async def ask(since: int) -> None:
            job = Until(lambda: link.heard >= since, link.ask_head)
            with suppress(KeelError):
                await link.race(job, link.is_newer, _FOR_PROOFS, hasty=True).run(rounds=1)
            await asyncio.sleep(_BEFORE_PROBE)

        if not self._probe or self._probe.done():
            self._probe = asyncio.create_task(ask(link.clock.since_boot()))
