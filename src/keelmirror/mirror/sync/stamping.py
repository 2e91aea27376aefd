"""Asking the replicas the time for many nonces at once."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from keelmirror.errors import BadAnswer
from keelmirror.mirror.owners import Owners
from keelmirror.mirror.tasks import Tasks
from keelmirror.node.stamps import StampCollector
from keelmirror.trust import signing
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify.bounds import Moment
from keelmirror.wire import messages
from keelmirror.wire.messages import Time

FLEET_RATE = 1200  # batches a second that a replica gets from all mirrors together, at most
LEAST_GAP = 0.005
OVERDUE_SECONDS = 0.4  # over any round trip
RELAY_AFTER_SECONDS = 0.6
RELAYS = 3


class Batcher:
    """Asks about the top of a tree of nonces: at once when idle, and then once every `gap`.

    While a batch is overdue, the next waits for it. Each further one would need new connections.
    """

    def __init__(
        self, ask: Callable[[bytes], Awaitable[Time | None]], gap: float, tasks: Tasks
    ) -> None:
        self._ask, self._gap, self._tasks = ask, gap, tasks
        self._waiting: list[tuple[bytes, asyncio.Future[Time | None]]] = []
        self._next = 0.0
        self._asking: dict[asyncio.Task[Time | None], float] = {}  # with when each began

    async def time(self, nonce: bytes) -> Time | None:
        answer: asyncio.Future[Time | None] = asyncio.Future()
        self._waiting.append((nonce, answer))
        if len(self._waiting) == 1:
            self._tasks.start(self._send())
        return await answer

    async def _send(self) -> None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(self._next - loop.time())
        for oldest, began in list(self._asking.items())[:1]:
            if (age := loop.time() - began) > OVERDUE_SECONDS:
                await asyncio.wait([oldest], timeout=age)
        self._next = loop.time() + self._gap
        batch, self._waiting = self._waiting, []
        top, paths = signing.gather_nonces([nonce for nonce, _ in batch])
        found = None
        self._asking[asking := asyncio.ensure_future(self._ask(top))] = loop.time()
        try:
            found = await asking
        finally:
            del self._asking[asking]
            for (_, answer), path in zip(batch, paths, strict=True):
                if not answer.done():
                    answer.set_result(found and Time(path + found.path, found.stamps, found.roots))


class Stamper:
    def __init__(self, stamps: StampCollector, ranks: Owners, tasks: Tasks) -> None:
        self._stamps, self._ranks, self._tasks = stamps, ranks, tasks
        self._failures: Counter[str] = Counter()
        self._cut_off = False
        gap = max(LEAST_GAP, (len(ranks.peers) + 1) / FLEET_RATE)
        self._batchers = {
            False: Batcher(partial(self._from_anyone, RELAYS), gap, tasks),
            True: Batcher(partial(self._from_anyone, 0), gap, tasks),
        }

    async def time(self, nonce: bytes, relayed: bool) -> Time | None:
        """A checked answer, or None while no majority is in reach."""
        return await self._batchers[relayed].time(nonce)

    async def _from_replicas(self, nonce: bytes) -> Time | None:
        return await self._stamps.collect(self._ranks.replicas, nonce)

    async def _from_peer(self, url: str, nonce: bytes) -> Time | None:
        sent = Moment.on(SYSTEM)
        if answer := await self._stamps.call(url, messages.TIME, nonce):
            with suppress(BadAnswer):
                self._stamps.read(nonce, answer, sent)
                return answer
        self._failures[url] += 1  # so that other peers get a turn
        return None

    async def _from_anyone(self, others: int, nonce: bytes) -> Time | None:
        """The replicas, or else the peer that brings the beats and some `others`."""
        direct = self._tasks.start(self._from_replicas(nonce))
        direct.add_done_callback(self._note_reach)
        alone = 0 if self._cut_off else self._stamps.stretched(RELAY_AFTER_SECONDS)
        await asyncio.wait([direct], timeout=alone)
        if direct.done() and direct.result():
            return direct.result()
        self._cut_off = True
        ranked = sorted(self._ranks.peers, key=self._failures.__getitem__)
        feeder = "" if self._ranks.may_be_echo and not others else self._ranks.feeder
        peers = {feeder, *ranked[:others]} - {""}
        relays = [self._tasks.start(self._from_peer(url, nonce)) for url in peers]
        for call in asyncio.as_completed([direct, *relays]):
            if answer := await call:
                return answer
        return None

    def _note_reach(self, direct: asyncio.Task[Time | None]) -> None:
        self._cut_off = direct.cancelled() or bool(direct.exception()) or not direct.result()
