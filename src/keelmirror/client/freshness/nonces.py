"""Nonces that travel in a fetch, so that asking the time takes no request of its own."""

import asyncio
import os
from collections.abc import Iterator
from contextlib import contextmanager

from keelmirror.client.freshness import installs
from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.jobs import Attempt
from keelmirror.trust.clock import Clock
from keelmirror.verify.bounds import Moment
from keelmirror.verify.stamps import NONCE_BYTES


class Nonce:
    """One request's. It has a value from when it is sent until its answer has come."""

    sent: Moment

    def __init__(self, attempt: Attempt) -> None:
        self.attempt, self.value = attempt, b""
        self.install = installs.began()  # for which the request is made
        self.asked, self.nearby = installs.NO_INSTALL, False
        self.settled = asyncio.Event()

    def note_sending(self, clock: Clock) -> None:
        self.sent, self.asked = Moment.on(clock), installs.moment()

    def draw(self, clock: Clock, *, nearby: bool) -> None:
        self.note_sending(clock)
        self.value, self.nearby = os.urandom(NONCE_BYTES), nearby


class Nonces:
    """At most one is under way to each mirror."""

    def __init__(self) -> None:
        self._underway: dict[Endpoint, Nonce] = {}
        self._lingering: set[asyncio.Task[None]] = set()

    @contextmanager
    def beside(self, attempt: Attempt) -> Iterator[Nonce]:
        nonce = Nonce(attempt)
        try:
            yield nonce
        finally:
            self.end(nonce)

    def send(self, nonce: Nonce, clock: Clock, *, nearby: bool) -> bool:
        if self._underway.setdefault(nonce.attempt.place, nonce) is not nonce:
            return False
        nonce.draw(clock, nearby=nearby)
        nonce.attempt.lingers = True
        return True

    def end(self, nonce: Nonce) -> None:
        if self._underway.get(nonce.attempt.place) is nonce:
            del self._underway[nonce.attempt.place]
        nonce.value = b""
        nonce.settled.set()

    def settle(self, place: Endpoint) -> None:
        """No answer is to be waited for."""
        if nonce := self._underway.get(place):
            nonce.settled.set()

    async def answer_of(self, attempt: Attempt) -> None:
        """Wait for the nonce that is under way to its place, unless that may be on a dead line."""
        if (nonce := self._underway.get(attempt.place)) and not attempt.is_redial:
            await nonce.settled.wait()

    def adopt(self, attempt: asyncio.Task[None]) -> None:
        """Let it read on, for the time, after its job is done."""
        self._lingering.add(attempt)
        attempt.add_done_callback(self._forget)

    def _forget(self, attempt: asyncio.Task[None]) -> None:
        self._lingering.discard(attempt)
        if not attempt.cancelled():
            attempt.exception()  # whoever needs the time asks again

    async def close(self) -> None:
        for attempt in self._lingering:
            attempt.cancel()
        await asyncio.gather(*self._lingering, return_exceptions=True)
