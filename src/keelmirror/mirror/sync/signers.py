"""Asking the signers of a mirror's own region for the time."""

import asyncio
import math
import secrets
import time
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from keelmirror.config import CLUSTER_SETTINGS, SIGNERS_SETTING, Peer
from keelmirror.mirror.sync.stamping import Batcher
from keelmirror.mirror.tasks import Tasks
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.node.stamps import StampCollector
from keelmirror.verify.stamps import NONCE_BYTES
from keelmirror.wire.messages import Time

GAP = 0.005  # seconds between batches, under load
OVERDUE = 0.06  # after so long a silence of the signers, the replicas are asked as well
CHECK_SECONDS = 0.5  # between an idle mirror's questions, by which it knows that it is cut off
MOST_CHECK_SECONDS = 8  # for slow signers. Soon enough to keep the connections open


class RegionSigners:
    def __init__(self, catalog: SignedCatalog, stamps: StampCollector, tasks: Tasks) -> None:
        self._catalog, self._stamps, self._tasks = catalog, stamps, tasks
        self._batcher = Batcher(self._ask, GAP, tasks)
        self._urls: list[str] = []
        self._asked = -math.inf
        self._unanswered = -math.inf  # when the first question since the last answer was sent

    def in_reach(self) -> bool:
        return time.monotonic() - self._unanswered < self._stamps.stretched(OVERDUE)

    async def time(
        self, nonce: bytes, from_replicas: Callable[[], Coroutine[Any, Any, Time | None]]
    ) -> Time | None:
        """A checked answer of the signers, or else of the replicas."""
        if not self._urls:
            return await from_replicas()
        nearby = self._tasks.start(self._batcher.time(nonce))
        await asyncio.wait(
            [nearby], timeout=self._stamps.stretched(OVERDUE) if self.in_reach() else 0
        )
        if nearby.done() and nearby.result():
            return nearby.result()
        for call in asyncio.as_completed([nearby, self._tasks.start(from_replicas())]):
            if answer := await call:
                return answer
        return None

    async def _ask(self, nonce: bytes) -> Time | None:
        self._asked = sent = time.monotonic()
        self._unanswered = min(self._unanswered, sent)
        if found := await self._stamps.collect(self._urls, nonce, nearby=True):
            self._unanswered = math.inf
        elif self._unanswered <= sent:
            self._unanswered = -math.inf
        return found

    async def run(self) -> None:
        """Follow the list of signers, and keep the connections to them open."""
        config = self._catalog.config
        while True:
            listed = self._catalog.view().setting(CLUSTER_SETTINGS, SIGNERS_SETTING)
            peers = msgspec.json.decode(listed, type=tuple[Peer, ...]) if listed else config.signers
            self._urls = [peer.url for peer in peers if peer.region == config.region]
            pause = min(self._stamps.stretched(CHECK_SECONDS), MOST_CHECK_SECONDS)
            is_awaited = self._unanswered <= self._asked and self.in_reach()
            if time.monotonic() - self._asked >= pause and not is_awaited:
                self._tasks.start(self._ask(secrets.token_bytes(NONCE_BYTES)))
            await asyncio.sleep(CHECK_SECONDS)
