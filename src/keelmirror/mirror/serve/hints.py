"""Giving clients hints, so that a search through all mirrors needs no handshake."""

import asyncio
import logging
import math
import random
import secrets
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from functools import lru_cache

import msgspec
from yarl import URL

from keelmirror.catalog.failures import CATALOG_FAILURES
from keelmirror.config import CLUSTER_SETTINGS, JOINED, MIRRORS_SETTING, Peer
from keelmirror.mirror.serve.load import LoadMeter
from keelmirror.node.metrics import DOWNLOADS
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.beats import period
from keelmirror.verify.stamps import NONCE_BYTES
from keelmirror.wire import hints, referrals
from keelmirror.wire.hints import Hint
from keelmirror.wire.messages import Time

log = logging.getLogger(__name__)

ANSWERS_PER_TURN = 256
BUFFER_BYTES = 4 << 20
LOAD_SECONDS = 0.25


class HintResponder:
    """Nonces pass through `time`, so that it knows whether the replicas are in reach."""

    def __init__(
        self,
        catalog: SignedCatalog,
        ask_time: Callable[[bytes, bool], Awaitable[Time | None]],
        has_signers: Callable[[], bool],
        has_queue: Callable[[], bool],
    ) -> None:
        self._has_signers, self._has_queue = has_signers, has_queue
        self._catalog, self._ask_time = catalog, ask_time
        self._period = period(catalog.config.max_age)
        self._reached = -math.inf  # when a beat or the time last came, unless a try failed since
        self._failed = -math.inf  # when the last such try did
        self._doubted, self._busy = asyncio.Event(), False

    def note_beat(self) -> None:
        self._reached = time.monotonic()

    async def time(self, nonce: bytes, relayed: bool) -> Time | None:
        began = time.monotonic()
        # In an outage, each try through further peers costs three handshakes.
        relayed |= self._reached == -math.inf and began < self._failed + self._period
        if found := await self._ask_time(nonce, relayed):
            self._reached = time.monotonic()
        elif not relayed and self._reached < began:
            self._reached, self._failed = -math.inf, time.monotonic()
        return found

    async def run(self) -> None:
        config, loop = self._catalog.config, asyncio.get_running_loop()
        address = URL(f"//{config.listen}" if config.listen else config.url)
        with ExitStack() as stack:
            try:
                found = await loop.getaddrinfo(address.host, address.port, type=socket.SOCK_DGRAM)
                for family, kind, _, _, where in set(found):
                    sock = stack.enter_context(socket.socket(family, kind | socket.SOCK_NONBLOCK))
                    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
                    sock.bind(where)
                    loop.add_reader(sock, self._answer, sock)
                    stack.callback(loop.remove_reader, sock)
            except OSError as error:  # clients then connect, as where datagrams are blocked
                log.warning("cannot take datagrams on port %s: %s", address.port, error)
            while True:  # no client asks the time of a mirror that has none, so it tries itself
                await self._doubted.wait()
                await self.time(secrets.token_bytes(NONCE_BYTES), True)
                await asyncio.sleep(self._period / 2)
                self._doubted.clear()

    async def watch_load(self, on_change: Callable[[], None]) -> None:
        meter, told = LoadMeter(), None
        while True:
            await asyncio.sleep(LOAD_SECONDS)
            self._busy = meter.is_saturated()
            if told != (told := self.hint()):
                on_change()

    def is_busy(self) -> bool:
        return self._busy or self._has_queue()

    def hint(self, load: int = 0) -> Hint:
        beat, has_time = self._catalog.beat, time.monotonic() - self._reached < 2 * self._period
        keys, index = (beat.says.keys, beat.says.index) if beat else (0, 0)
        return Hint(keys, index, has_time, self._has_signers(), self.is_busy(), load)

    def give_hint(self) -> Hint:
        if not (hint := self.hint(DOWNLOADS.total())).has_time:
            self._doubted.set()
        return hint

    def _answer(self, sock: socket.socket) -> None:
        hint = self.give_hint()
        with suppress(OSError):  # nothing more to read, as a rule
            for _ in range(ANSWERS_PER_TURN):
                asked, sender = sock.recvfrom(referrals.SIZE + 1)
                if answer := hints.answer(asked, hint):
                    sock.sendto(answer, sender)
                elif referrals.is_question(asked):
                    sock.sendto(referrals.answer(asked, self._refer()), sender)

    def _refer(self) -> str:
        """So that each of the region's mirrors gets the same share of those who ask."""
        with suppress(*CATALOG_FAILURES):  # its other work reports those
            listed = self._catalog.view().setting(CLUSTER_SETTINGS, MIRRORS_SETTING)
            return random.choice(_referable(listed, self._catalog.config.region))
        return ""


@lru_cache(1)
def _referable(listed: bytes | None, region: str) -> list[str]:
    peers = msgspec.json.decode(listed or b"[]", type=list[Peer])
    return [it.url * it.name.startswith(JOINED) for it in peers if it.region == region] or [""]
