"""Connections that are begun before there is an event loop, for a pool to take over."""

import select
import socket
import struct
from contextlib import suppress
from typing import Any
from urllib.parse import urlsplit

from keelmirror.wire import hints

FAR_SECONDS = 0.008  # a round trip from which on a window takes longer to open than a handshake
HANDSHAKE_SECONDS = 0.002  # about what one more connection costs each end
PROXIED_FAR_SECONDS = 0.02  # by a coarse clock, and with the mirror's own delay in it
_TCP_INFO = struct.Struct("44xI4xI12xI")  # ms since data was sent and received; the trip in µs

CONNECTING: dict[str, list[socket.socket]] = {}  # by URL
ROUND_TRIPS: dict[str, float] = {}


def width(round_trip: float) -> int:
    """How many new connections are worth their handshakes. Twice as many save one round trip."""
    return round(round_trip / HANDSHAKE_SECONDS) if round_trip >= FAR_SECONDS else 1


def round_trip_of(sock: socket.socket) -> float:
    """As the kernels have measured it, so that neither end's load counts as distance."""
    return _tcp_info(sock)[2] / 1e6


def _tcp_info(sock: socket.socket) -> tuple[int, ...]:
    return _TCP_INFO.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))


def connect(url: str, most: int) -> None:
    """One, and more if the mirror proves to be far and not busy. It blocks."""
    with suppress(OSError, ValueError):
        parts = urlsplit(url)
        host, port = parts.hostname or "", parts.port or (443 if parts.scheme == "https" else 80)
        family, *_, address = socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM)[0]

        def begin(count: int) -> None:
            for _ in range(count):
                sock = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                sock.connect_ex(address)
                CONNECTING.setdefault(url, []).append(sock)

        begin(1)
        if most > 1 and (seconds := _distance_if_idle(family, address)):
            begin(min(most, width(seconds)) - 1)
            ROUND_TRIPS[url] = seconds


def _distance_if_idle(family: int, address: Any) -> float:
    """A proxy nearby may accept for a mirror that is far, so the mirror's own hint counts."""
    question = hints.question(bytes(hints.NONCE_BYTES))
    with suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as sock:
        sock.sendto(question, address)
        (poll := select.poll()).register(sock, select.POLLIN)
        if poll.poll(1000 * FAR_SECONDS):
            return 0
    with socket.socket(family, socket.SOCK_STREAM) as sock:
        sock.settimeout(1)
        sock.connect(address)
        sock.sendall(question)
        if not (answer := hints.read(sock.recv(hints.SIZE))) or answer[1].busy:
            return 0
        sent, received, _ = _tcp_info(sock)
        if (direct := round_trip_of(sock)) >= FAR_SECONDS:
            return direct
        through = (sent - received) / 2000  # a proxy takes one trip to connect, and one to ask
        return through if through >= PROXIED_FAR_SECONDS / 2 else 0
