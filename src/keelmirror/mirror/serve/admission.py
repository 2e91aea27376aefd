"""Queueing downloads under overload, so that beats and new downloads stay quick."""

import asyncio
import time
from collections import deque

from aiohttp import web

from keelmirror.node.metrics import SHED
from keelmirror.node.overdue import Overdue
from keelmirror.node.server import Handler
from keelmirror.wire.calls import LATE_PRIORITY, WAITED_HEADER

QUEUE_SECONDS = 0.5
HOLD_SECONDS = 8  # less than any caller's patience
MAX_LATE = 1024  # each has up to 200 kB of request
MAX_OVERDUE = 1024
OVERDUE_SECONDS, OLDEST_SECONDS = 5, 30  # of waiting before a request came

Waiter = tuple[float, asyncio.Future[bool]]


class Admission:
    """Lets one download start per turn of the event loop.

    Left alone, the loop would run every request that has arrived before it looks at a new beat.
    This way the queue is here, and beats go round it.

    Those who are late already wait until nobody else does, so that a backlog delays no newcomer
    once the overload is over. They are held for long, since asking again costs more than waiting.
    One that comes back after that is overdue, or it could lose every time.
    """

    def __init__(self) -> None:
        self._new: deque[Waiter] = deque()
        self._late: deque[Waiter] = deque()
        self._overdue: Overdue[asyncio.Future[bool]] = Overdue()
        self._taken = False  # whether this turn has had its download

    async def admit(self, request: web.Request) -> None:
        waited = request.headers.get(WAITED_HEADER, "")[:9]
        await self.enter(
            late=request.headers.get("Priority") == LATE_PRIORITY,
            waited=min(int(waited), OLDEST_SECONDS) if waited.isdecimal() else 0,
        )

    async def enter(self, *, late: bool = False, waited: int = 0) -> None:
        """Wait for a turn, or raise 503."""
        loop, admitted = asyncio.get_running_loop(), True
        if self._taken:
            verdict = loop.create_future()
            if waited >= OVERDUE_SECONDS and len(self._overdue) < MAX_OVERDUE:
                self._overdue.add(verdict, time.monotonic(), waited)
            else:
                (self._late if late else self._new).append((time.monotonic(), verdict))
            admitted = await verdict
        else:
            self._taken = True
            loop.call_soon(self._turn)
        if not admitted:
            SHED.inc()
            raise web.HTTPServiceUnavailable(text="busy", headers={"Retry-After": "1"})

    def _turn(self) -> None:
        new, late, overdue, now = self._new, self._late, self._overdue, time.monotonic()
        while new and new[0][0] < now - QUEUE_SECONDS:
            late.append(new.popleft())
        shed = overdue.take_arrived_before(now - HOLD_SECONDS)
        while late and (late[0][0] < now - HOLD_SECONDS or len(late) > MAX_LATE):
            shed.append(late.popleft()[1])
        for verdict in shed:
            if not verdict.cancelled():
                verdict.set_result(False)
        oldest_first = overdue.has_turn(bool(new))
        while new or overdue or late:
            if overdue and (oldest_first or not new):
                verdict = overdue.take_oldest()
            else:
                verdict = (new or late).popleft()[1]
            if not verdict.cancelled():
                verdict.set_result(True)
                asyncio.get_running_loop().call_soon(self._turn)
                return
        self._taken = False

    def guard(self, handler: Handler) -> Handler:
        async def admitted(request: web.Request) -> web.StreamResponse:
            await self.admit(request)
            return await handler(request)

        return admitted
