"""Connections that are begun before there is an event loop, for a pool to take over."""

import select
import socket
import struct
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any
from urllib.parse import urlsplit

from keelmirror.wire import hints

FAR_SECONDS = 0.008  # a round trip from which on a window takes longer to open than a handshake
WIDE_SECONDS = 0.02  # and more connections pay. A busy host's stall can pass for less than this
HANDSHAKE_SECONDS = 0.002  # about what one more connection costs each end
PROXIED_FAR_SECONDS = 0.02  # by a coarse clock, and with the mirror's own delay in it
TOGETHER_SECONDS = FAR_SECONDS / 2  # between two answers whose questions were twice as far apart
STALLED_SECONDS = 10  # for which a mirror that answered two questions at once gets one connection
_TCP_INFO = struct.Struct("44xI4xI12xI")  # ms since data was sent and received; the trip in µs
_SO_TIMESTAMP, _TIME = 29, struct.Struct("ll")  # Linux's number, for which Python has no name

CONNECTING: dict[str, list[socket.socket]] = {}  # by URL
WIDTHS: dict[str, int] = {}  # how many have been begun
ROUND_TRIPS: dict[str, float] = {}
STALLED: dict[str, float] = {}  # until when (monotonic)
_AGAIN = hints.question(b"\1" * hints.NONCE_BYTES)


class _Stalled(Exception):
    """Answers to questions that were sent apart came together, so their delay was no distance."""


def has_stalled(url: str) -> bool:
    return time.monotonic() < STALLED.get(url, 0)


def width(round_trip: float) -> int:
    """How many new connections are worth their handshakes. Twice as many save one round trip."""
    return round(round_trip / HANDSHAKE_SECONDS) if round_trip >= WIDE_SECONDS else 1


def round_trip_of(sock: socket.socket) -> float:
    """As the kernels have measured it, so that neither end's load counts as distance."""
    return _tcp_info(sock)[2] / 1e6


def _tcp_info(sock: socket.socket) -> tuple[int, ...]:
    return _TCP_INFO.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))


def connect(url: str, most: int) -> None:
    """One, and more if the mirror proves to be far and not busy. It blocks."""
    with suppress(OSError, ValueError), ExitStack() as unused:
        family, address = _address(url)

        def begin() -> socket.socket:
            sock = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            sock.connect_ex(address)
            return sock

        def begin_more() -> None:
            """A mirror's kernel keeps the callers that are silent, so these cost it nothing."""
            if not _round_trip_unless_taken(first):  # it is the network that takes so long
                more.extend(begin() for _ in range(most - 1))

        first, more = begin(), list[socket.socket]()
        unused.callback(_close_all, more)
        CONNECTING.setdefault(url, []).append(first)
        WIDTHS[url] = 1
        try:
            seconds = _distance_if_idle(family, address, first, begin_more) if most > 1 else 0
        except _Stalled:
            STALLED[url], seconds = time.monotonic() + STALLED_SECONDS, 0
        if seconds:
            count = min(most, width(seconds))
            others = [more.pop() if more else begin() for _ in range(count - 1)]
            CONNECTING.setdefault(url, []).extend(others)
            ROUND_TRIPS[url], WIDTHS[url] = seconds, count


def give_up() -> None:
    WIDTHS.clear()
    while CONNECTING:
        _close_all(CONNECTING.popitem()[1])


def _close_all(sockets: list[socket.socket]) -> None:
    for sock in sockets:
        sock.close()


def is_far_and_idle(url: str) -> bool:
    """It blocks."""
    with suppress(OSError, ValueError, _Stalled):
        if seconds := _distance_if_idle(*_address(url)):
            ROUND_TRIPS[url] = seconds
            return True
    ROUND_TRIPS.pop(url, None)  # a laptop moves
    return False


def _address(url: str) -> tuple[int, Any]:
    parts = urlsplit(url)
    host, port = parts.hostname or "", parts.port or (443 if parts.scheme == "https" else 80)
    family, *_, address = socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM)[0]
    return family, address


def _round_trip_unless_taken(sock: socket.socket | None) -> float:
    """0 while it has yet to connect."""
    try:
        return round_trip_of(sock) if sock else 0
    except OSError:
        return HANDSHAKE_SECONDS


def _receive(datagrams: socket.socket) -> tuple[bytes, float]:
    """And when the kernel got it."""
    said, notes, *_ = datagrams.recvmsg(hints.SIZE, socket.CMSG_SPACE(_TIME.size))
    seconds, microseconds = _TIME.unpack(notes[0][2]) if notes else (0, 0)
    return said, seconds + microseconds / 1e6


def _distance_if_idle(
    family: int,
    address: Any,
    first: socket.socket | None = None,
    if_silent: Callable[[], object] = int,
) -> float:
    """A proxy nearby may accept for a mirror that is far, so the mirror's own hint counts.

    Datagrams may be blocked, so after a short silence it asks over a connection too. With a
    `first` connection it also asks by datagram again, and may raise _Stalled.
    """
    question, poll = hints.question(bytes(hints.NONCE_BYTES)), select.poll()
    with (
        socket.socket(family, socket.SOCK_DGRAM) as datagrams,
        socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as sock,
    ):
        with suppress(OSError):
            datagrams.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
            datagrams.sendto(question, address)
            asked = time.time()
            poll.register(datagrams, select.POLLIN)
            if poll.poll(1000 * FAR_SECONDS):
                return 0
            if first:
                datagrams.sendto(_AGAIN, address)
        sock.connect_ex(address)
        if_silent()
        poll.register(sock, select.POLLOUT)
        while (ready := dict(poll.poll(1000))) == {sock.fileno(): select.POLLOUT}:
            sock.sendall(question)
            poll.register(sock, select.POLLIN)
        if datagrams.fileno() in ready:
            said, arrived = _receive(datagrams)
            through = min(arrived - asked, 1)  # the clock may have been set
            least = PROXIED_FAR_SECONDS
        else:
            said, (sent, received, _) = sock.recv(hints.SIZE), _tcp_info(sock)
            arrived = time.time()
            through = (sent - received) / 2000  # a proxy takes one trip to connect, and one to ask
            least = PROXIED_FAR_SECONDS / 2
        poll.unregister(sock)
        for _ in range(2 if first else 0):
            if poll.poll(1000 * TOGETHER_SECONDS / 2):
                other, then = _receive(datagrams)
                if other != said and then - arrived < TOGETHER_SECONDS:
                    raise _Stalled
        if not (answer := hints.read(said)) or answer[1].busy:
            return 0
        if (direct := round_trip_of(sock) or _round_trip_unless_taken(first)) >= FAR_SECONDS:
            return direct
        return through if through >= least else 0
