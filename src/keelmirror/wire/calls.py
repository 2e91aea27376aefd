"""What every call to a node has in common: the rules for its address, its TLS and its failures."""

import asyncio
import ipaddress
import os
import socket
import ssl
import time
from collections.abc import Callable
from datetime import UTC, datetime
from functools import cache
from typing import Any, Protocol
from urllib.parse import SplitResult, urlsplit

from keelmirror.errors import BadAnswer, KeelError
from keelmirror.wire.frames import ByteStream
from keelmirror.wire.names import resolve

# All that a node which is down, slow or lying can cause.
NODE_FAILURES = (ConnectionError, TimeoutError, BadAnswer)
DETAIL_BYTES = 2000
RESOLVED_SECONDS = 60
# How a caller that has been waiting says so, which lets an overloaded mirror serve others first.
LATE_PRIORITY = "u=7"  # in the header Priority (RFC 9218)
LATE_PROTOCOL = "keel-late"  # beside http/1.1 in ALPN, where it shows before the handshake
LISTENER_PROTOCOL = "keel-listener"  # likewise, for one that no install waits for
JOINED_UNIT = "keel joined mirror"  # in the subject of all that the intermediate CA can certify
_NO_CHECK_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which Python has no name

SignedTime = Callable[[], int | None]  # the time now, in milliseconds, if a process has been told
Address = tuple[Any, ...]
_resolved: dict[str, tuple[float, list[tuple[int, Address]]]] = {}


class Body(ByteStream, Protocol):
    total_bytes: int  # so far


class Response(Protocol):
    """What aiohttp's answers and the pool's have in common."""

    status: int

    @property
    def content(self) -> Body: ...


class HttpError(BadAnswer):
    """A node answered with another status than 200 or 206. That is never evidence."""

    def __init__(self, status: int, detail: str, retry_after: float = 0) -> None:
        super().__init__(f"HTTP {status}: {detail}")
        self.status, self.detail, self.retry_after = status, detail, retry_after

    @classmethod
    def of(cls, status: int, body: bytes, retry_after: str) -> "HttpError":
        detail = body[:DETAIL_BYTES].decode(errors="replace").strip()
        # A date means little on a clock that nobody vouches for, and still asks for a pause.
        seconds = float(retry_after) if retry_after.isdecimal() else float(bool(retry_after))
        return cls(status, detail, seconds)


def describe(error: BaseException) -> str:
    return "no answer in time" if isinstance(error, TimeoutError) else str(error) or repr(error)


def cannot_connect(host: str, port: int | None, error: Exception) -> str:
    number = 0 if isinstance(error, ssl.SSLError) else getattr(error, "errno", None) or 0
    return f"cannot connect to {host}:{port}: {os.strerror(number) if number > 0 else error}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


@cache
def address(url: str) -> SplitResult:
    try:
        parts = urlsplit(url)
        _ = parts.port
    except ValueError as error:
        raise KeelError(f"{url}: {error}") from None
    if parts.scheme != "https" and not is_loopback(parts.hostname or ""):
        raise KeelError(f"{url}: a node that is not on loopback must be reached over https")
    return parts


async def addresses(url: str) -> list[tuple[int, Address]]:
    """A node's first address of each family, if it has any. A process keeps them for a while."""
    if known := known_addresses(url):
        return known
    try:
        found = await resolve(address(url).hostname, _port(url), type=socket.SOCK_STREAM)
    except (OSError, UnicodeError, KeelError):
        return []
    firsts = {int(family): where for family, *_, where in reversed(found)}
    _resolved[url] = time.monotonic() + RESOLVED_SECONDS, list(firsts.items())
    return _resolved[url][1]


def known_addresses(url: str) -> list[tuple[int, Address]]:
    """Those that need no look-up."""
    until, found = _resolved.get(url, (0, []))
    return found if time.monotonic() <= until else []


def _port(url: str) -> int:
    return address(url).port or (443 if address(url).scheme == "https" else 80)


@cache
def tls_context(ca: str) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=ca or None)


@cache
def undated_context(ca: str) -> ssl.SSLContext:
    """It checks the chain and the name. Under a cluster's own CA, dates are left to the caller."""
    return _context(ca, dated=False)


@cache
def late_tls_context(ca: str, dated: bool = True, *others: str) -> ssl.SSLContext:
    context = _context(ca, dated)
    context.set_alpn_protocols(["http/1.1", LATE_PROTOCOL, *others])
    return context


def _context(ca: str, dated: bool) -> ssl.SSLContext:
    context = ssl.create_default_context(cadata=ca or None)
    if ca and not dated:
        context.verify_flags |= _NO_CHECK_TIME
    return context


def is_joined(transport: asyncio.BaseTransport) -> bool:
    """Whether the other end has shown a joined mirror's certificate."""
    secured = transport.get_extra_info("ssl_object")
    subject = secured.getpeercert()["subject"] if secured else ()
    # As OpenSSL compares names, when it applies the intermediate's constraints.
    return any(text.lower().split() == JOINED_UNIT.split() for part in subject for _, text in part)


def _seconds(date: str) -> float:
    """As `ssl.cert_time_to_seconds`, whose first call costs more than a handshake."""
    month, day, clock, year, _ = date.split()
    hour, minute, second = map(int, clock.split(":"))
    number = "JanFebMarAprMayJunJulAugSepOctNovDec".index(month) // 3 + 1
    return datetime(int(year), number, int(day), hour, minute, tzinfo=UTC).timestamp() + second


class Validity:
    """The dates of the certificate at the other end of a connection."""

    def __init__(self, connection: ssl.SSLObject) -> None:
        certificate = connection.getpeercert() or {}
        self._until = str(certificate["notAfter"])
        self._start = _seconds(str(certificate["notBefore"]))
        self._end = _seconds(self._until)

    def doubt(self, signed_time: SignedTime) -> str:
        """Why it may have expired, if so. The wall clock has a say only without a signed time."""
        if (now := signed_time()) is not None:
            return f"its certificate expired on {self._until}" if self._end < now / 1000 else ""
        if self._start <= time.time() <= self._end:
            return ""
        return (
            f"its certificate ends on {self._until}, this machine's clock is outside of"
            " its dates, and nobody has told the time"
        )


def ignore_given_up_connections() -> None:
    """uvloop queues a read at the end of a TLS handshake, and calls it a fatal error if the
    connection is given up first, as a hedge's often is. If that happens before the handshake,
    it leaves a future that nobody awaits, and which a reset of the connection then fails.
    """

    def report(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error, is_bare = context.get("exception"), type(context.get("future")) is asyncio.Future
        was_reset = is_bare and isinstance(error, ConnectionError)
        if not (was_reset or "the handler is closed" in str(error)):
            loop.default_exception_handler(context)

    if (loop := asyncio.get_running_loop()).get_exception_handler() is None:
        loop.set_exception_handler(report)
