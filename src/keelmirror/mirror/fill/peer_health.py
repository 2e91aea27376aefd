"""Telling a node that is busy from one that is down or frozen, and avoiding the latter."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from keelmirror.mirror.owners import Owners, Source
from keelmirror.mirror.tasks import Tasks
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.frames import ByteStream
from keelmirror.wire.http import Caller

log = logging.getLogger(__name__)

QUIET_SECONDS = 0.15  # without progress, before a node's health is asked for
STALL_SECONDS = 2  # without progress, before even a healthy node is passed over
SLOW_PACE = 256 << 10  # bytes a second for as long, below which a replica is tried
LONG_SECONDS = 15  # unless the rest takes less than this, as a few tiny files do
NEAR_SLOW_SECONDS = 6  # for a mirror of the region, which may be finding a faster source itself
CROWDED_SECONDS = 25  # of one source's silence on a full link: less than a client's timeout
REST_SECONDS = 30  # after a replica was slow too
NEAR_PROBE_SECONDS = 0.25
FAR_PROBE_SECONDS = 1
SUSPECT_SECONDS = 1  # between probes of a suspect


class PeerHealth:
    def __init__(self, ranks: Owners, caller: Caller, tasks: Tasks) -> None:
        self._ranks, self._caller, self._tasks = ranks, caller, tasks
        self.suspects: set[str] = set()
        self.received: Counter[str] = Counter()  # bytes of small blobs, by source
        self._probes: dict[str, asyncio.Task[bool]] = {}
        self._heard: dict[str, float] = {}  # when each source of small blobs last sent anything
        self._resting_until = self._flowed = -math.inf

    def route(self, digest: bytes, direct: bool) -> Sequence[Source]:
        """Suspects come last. One paused owner would otherwise slow nearly every lockfile."""
        route = self._ranks.route(digest, direct)
        if not self.suspects:
            return route
        return sorted(route, key=lambda source: source.url in self.suspects)

    def rival_of(self, url: str) -> Source | None:
        """Where to try if a source trickles. A mirror would go on fetching after it was left."""
        if time.monotonic() < self._resting_until:
            return None
        others = (it for it in self._ranks.replicas if it != url and it not in self.suspects)
        return next(map(Source, others), None)

    def rest(self) -> None:
        """A rival was slow too, so the link is shared, and each further copy would slow it more."""
        self._resting_until = time.monotonic() + REST_SECONDS

    async def rest_if_it_trickles(self, url: str) -> None:
        """Watch a rival, and return only then."""
        while True:
            had = self.received[url]
            await asyncio.sleep(STALL_SECONDS)
            if 0 < self.received[url] - had < SLOW_PACE * STALL_SECONDS:
                return self.rest()

    def note_received(self, url: str, size: int) -> None:
        self.received[url] += size
        self._flowed = self._heard[url] = time.monotonic()

    def is_link_slow(self) -> bool:
        """It stays so after a rest, while the next rival is tried."""
        return time.monotonic() < self._resting_until + LONG_SECONDS

    def may_be_crowded_out(self, url: str, asked: float = -math.inf) -> bool:
        """Whether a source's silence may be due to the bytes that others are sending.

        A mirror of this region sends a blob only once it has all of it, but its probes are prompt.
        """
        now, lately = time.monotonic(), LONG_SECONDS if self.is_link_slow() else STALL_SECONDS
        if now - self._flowed >= lately:
            return False
        if self._is_neighbour(url):
            return url not in self.suspects
        return now - max(self._heard.get(url, asked), asked) < CROWDED_SECONDS

    def _is_neighbour(self, url: str) -> bool:
        return url in self._ranks.near and url not in self._ranks.replicas

    def suspect(self, url: str) -> None:
        """Avoid a node until it shows that it is well. No client's request waits to find out."""
        if url not in self.suspects:
            self.suspects.add(url)
            self._tasks.start(self._await_recovery(url))

    async def _await_recovery(self, url: str) -> None:
        await asyncio.sleep(SUSPECT_SECONDS)
        while not await self._healthy(url, FAR_PROBE_SECONDS):
            await asyncio.sleep(SUSPECT_SECONDS)
        self.suspects.discard(url)

    async def _healthy(self, url: str, patience: float) -> bool:
        try:
            await self._caller.read(url, "/healthz", patience=patience, limit=100)
        except NODE_FAILURES:
            return False
        return True

    def _probe(self, url: str) -> asyncio.Task[bool]:
        if url not in self._probes or self._probes[url].done():
            patience = NEAR_PROBE_SECONDS if url in self._ranks.near else FAR_PROBE_SECONDS
            self._probes[url] = self._tasks.start(self._healthy(url, patience))
        return self._probes[url]

    async def until_stalled(
        self,
        url: str,
        work: asyncio.Task[Any],
        left: Callable[[], int],
        received: Callable[[], int] | None,
    ) -> bool:
        """Wait for work on a node to end, or until it is time to ask another as well.

        With a count of the bytes `received`, a trickle is reason enough while much is `left`.
        Returns whether that was the reason.
        """
        quiet, began, whole = 0.0, time.monotonic(), left()
        since, had = began, received() if received else 0
        window = NEAR_SLOW_SECONDS if self._is_neighbour(url) else STALL_SECONDS
        while quiet < STALL_SECONDS:
            if received and (passed := time.monotonic() - since) >= window:
                ends_soon = left() * (since + passed - began) < LONG_SECONDS * (whole - left())
                if 0 < received() - had < SLOW_PACE * passed and not ends_soon:
                    return True
                since, had = time.monotonic(), received()
            before = left()
            await asyncio.wait([work], timeout=QUIET_SECONDS)
            if work.done():
                break
            quiet = quiet + QUIET_SECONDS if left() == before else 0
            if quiet:
                probe = self._probe(url)
                await asyncio.wait([work, probe], return_when=asyncio.FIRST_COMPLETED)
                if not work.done() and left() == before and not probe.result():
                    self.suspect(url)
                    break
        return False


@dataclass
class WatchedAnswer:
    """Counts a source's bytes, and ends its silence after `patience`, unless the link is full."""

    health: PeerHealth
    url: str
    answer: ByteStream
    patience: float

    async def readany(self) -> bytes:
        while True:
            try:
                async with asyncio.timeout(self.patience):
                    chunk = await self.answer.readany()
            except TimeoutError:
                if not (self.health.is_link_slow() and self.health.may_be_crowded_out(self.url)):
                    raise
            else:
                self.health.note_received(self.url, len(chunk))
                return chunk
