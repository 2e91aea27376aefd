"""Asking mirrors, without a handshake, whether a connection would be of use.

P5 has every mirror asked before a refusal, and in an outage the whole fleet refuses at once. By TLS
that is more work than the mirrors have cores for. A mirror speaks only for itself: each gets a
nonce of its own, so a bad one cannot hide a good one.
"""

import asyncio
import math
import os
import socket
import time
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress

from keelmirror.client.selection.endpoints import NEAR, Endpoint
from keelmirror.config import Peer
from keelmirror.wire import hints
from keelmirror.wire.calls import Address, addresses, known_addresses
from keelmirror.wire.hints import Hint

TCP_SECONDS = 3
OPEN_QUESTIONS = 4096
UNANSWERED = 0.01  # seconds that a start waits for any hint
OUTRUN = 0.02  # and then, at most, for that of its usual mirror
SPARE_LOAD = 3  # downloads more than a neighbour has, for which a dial is not given up
TRIP_SECONDS = 60  # for which the shortest round trip stands, since a machine may move


class HintSocket:
    """A client's datagrams. It notes each answer in the mirror's Endpoint."""

    def __init__(self) -> None:
        self._sockets: dict[int, socket.socket] = {}
        self._open: dict[bytes, tuple[Endpoint, float]] = {}
        self._sending: set[asyncio.Task[None]] = set()
        self._answered = asyncio.Event()
        self._round_trips: dict[str, tuple[float, float]] = {}  # by region, and until when

    def round_trip(self, place: Endpoint | Peer) -> float:
        """The shortest to its region, which no mirror's queue lengthens. Infinite if unknown."""
        seconds, until = self._round_trips.get(place.region or place.url, (0, 0))
        return seconds if time.monotonic() < until else math.inf

    def note_round_trip(self, place: Endpoint | Peer, seconds: float) -> None:
        if seconds < self.round_trip(place):
            self._round_trips[place.region or place.url] = seconds, time.monotonic() + TRIP_SECONDS

    def ask(self, places: Sequence[Endpoint]) -> None:
        now = time.monotonic()
        for place in places:
            place.questioned = now
            if found := known_addresses(place.url):
                self._send(place, found)
            else:
                self._start(self._look_up_and_send(place))

    def read(self) -> None:
        """Take in what has come, lest this process's own delay pass for a mirror's."""
        for sock in self._sockets.values():
            self._receive(sock)

    def ask_over_tcp(self, place: Endpoint) -> None:
        """For where datagrams are blocked."""
        place.streamed = time.monotonic()
        self._start(self._exchange(place, place.streamed))

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._sending.add(task := asyncio.create_task(work))
        task.add_done_callback(self._sending.discard)

    async def _exchange(self, place: Endpoint, now: float) -> None:
        loop, question = asyncio.get_running_loop(), hints.question(bytes(hints.NONCE_BYTES))
        for family, address in await addresses(place.url):
            kind = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
            with suppress(OSError), socket.socket(family, kind) as sock:
                async with asyncio.timeout(TCP_SECONDS):
                    await loop.sock_connect(sock, address)
                    await loop.sock_sendall(sock, question)
                    if answer := hints.read(await loop.sock_recv(sock, hints.SIZE)):
                        self._note(place, answer[1], now)
                return

    def _note(self, place: Endpoint, hint: Hint, asked: float) -> None:
        if asked >= place.hinted:
            place.hint, place.hinted = hint, asked
            self._answered.set()

    async def pass_over_ailing(self, places: Sequence[Endpoint]) -> None:
        """Suspect the first mirrors in line, if a later one of their region is in better health.

        As a rule this takes one trip to the first. Finding out by connecting takes a timeout.
        """
        near, began = [it for it in places if it.region == places[0].region], time.monotonic()
        if len(near := near[:NEAR]) < 2:
            return

        def health(place: Endpoint) -> int:
            return place.health() if place.hinted >= began else 0

        async def answers(enough: Callable[[], bool], seconds: float) -> None:
            with suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    while not enough():
                        self._answered.clear()
                        await self._answered.wait()
            self.read()

        def settled() -> bool:
            """By the first mirror's word, and unless all is well there, by neighbours' too."""
            first, *others = map(health, near)
            if first == 3:
                return near[0].load() < SPARE_LOAD or sum(map(bool, others)) >= min(2, len(others))
            return first > 0 and any(each >= first for each in others)

        self.ask(near)
        await answers(lambda: any(map(health, near)), UNANSWERED)
        if any(map(health, near)):
            await answers(settled, min(OUTRUN, UNANSWERED / 2 + 2 * (time.monotonic() - began)))
        well = [it for it in near if health(it) == max(map(health, near))]
        least = min(it.load() for it in well)
        best = next(it for it in well if it.load() < SPARE_LOAD + least * 1.25)
        if not best.is_busy(began):  # or else all may be slow to answer
            for place in near[: near.index(best)]:
                place.suspect()

    async def _look_up_and_send(self, place: Endpoint) -> None:
        self._send(place, await addresses(place.url))

    def _send(self, place: Endpoint, found: list[tuple[int, Address]]) -> None:
        place.note_question(now := time.monotonic())
        for family, address in found:
            self._open[nonce := os.urandom(hints.NONCE_BYTES)] = place, now
            if len(self._open) > OPEN_QUESTIONS:
                del self._open[next(iter(self._open))]
            with suppress(OSError):  # as good as lost
                self._socket(family).sendto(hints.question(nonce), address)

    def _socket(self, family: int) -> socket.socket:
        if family not in self._sockets:
            sock = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            self._sockets[family] = sock
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
            asyncio.get_running_loop().add_reader(sock, self._receive, sock)
        return self._sockets[family]

    def _receive(self, sock: socket.socket) -> None:
        with suppress(OSError):  # nothing more to read, as a rule
            for _ in range(len(self._open) + 1):
                if (answer := hints.read(sock.recv(hints.SIZE + 1))) and answer[0] in self._open:
                    place, sent = self._open.pop(answer[0])
                    self.note_round_trip(place, time.monotonic() - sent)
                    place.answers_udp = True
                    self._note(place, answer[1], sent)

    async def close(self) -> None:
        for task in self._sending:
            task.cancel()
        await asyncio.gather(*self._sending, return_exceptions=True)
        while self._sockets:
            sock = self._sockets.popitem()[1]
            asyncio.get_running_loop().remove_reader(sock)
            sock.close()
