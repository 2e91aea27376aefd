"""Calling nodes over HTTP, with a token, a size cap and a deadline.

Importing aiohttp's client would take longer than most commands do.
"""

import asyncio
import copy
import math
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from typing import Protocol, TypeVar
from urllib.parse import quote

import msgspec

from keelmirror import __version__
from keelmirror.errors import KeelError
from keelmirror.trust.tokens import IDENTITY_SOURCE, SIGNED_IN_HEADER, is_identity, timing_token
from keelmirror.wire import calls, identity
from keelmirror.wire.calls import HttpError
from keelmirror.wire.frames import read_whole
from keelmirror.wire.messages import TELL_TIME, decode, encode
from keelmirror.wire.pool import IS_LATE, Pool
from keelmirror.wire.replies import Reply

T = TypeVar("T")
Content = msgspec.Struct | bytes | AsyncIterator[bytes] | None

RELEASE_HEADER = "Keel-Release"
LATE_SECONDS = 0.5  # spent on connecting
URL_SYNTAX = "/%?&=+:@,;"


class DoubtfulCertificate(ConnectionError):
    """It may have expired, which only the signed time can tell."""


def _encoded(body: Content, fields: dict[str, str]) -> bytes | AsyncIterator[bytes] | None:
    if isinstance(body, msgspec.Struct):
        body = encode(body)
    if isinstance(body, bytes):
        fields["Content-Length"] = str(len(body))
    elif body is not None:
        fields["Transfer-Encoding"] = "chunked"
    return body


async def _identity_token(source: str) -> str:
    try:
        return await identity.current(source)
    except identity.NoIdentity as error:  # callers treat it as any token that does not get in
        identity.refusals.note(source, str(error))
        raise HttpError(401, str(error)) from None


class Credentials(Protocol):
    """A token for each URL, in the place of one for all."""

    async def token_for(self, url: str) -> str: ...

    def refused(self, url: str, token: str) -> None: ...


class Caller:
    """Create it inside the event loop. What goes wrong at the other end is among NODE_FAILURES."""

    def __init__(
        self,
        token: str,
        ca: str = "",
        moved: Mapping[str, str] = {},
        signed_time: calls.SignedTime | None = None,
        *,
        to_replicas: bool = False,
    ) -> None:
        """`moved` may change at any time. Calls to a URL in it go to the one that it gives.

        With `signed_time`, certificates are judged by that, since the wall clock may be anything.
        One that may have expired is asked only the time, and shown only the token's id.
        A caller `to_replicas` takes no joined mirror's certificate.
        """
        if not (token.isascii() and token.removeprefix(IDENTITY_SOURCE).isprintable()):
            raise KeelError("the configured token has characters that no token has")
        self._token, self._moved, self._pool = token, moved, Pool(ca, dated=not signed_time)
        self._signed_time, self._to_replicas = signed_time, to_replicas
        self.close = self._pool.close
        self._credentials: Credentials | None = None
        self.signed_in = ""  # a person's token, which is shown beside it

    def using(self, credentials: Credentials | None) -> "Caller":
        """One that shares these connections, and shows those in the place of the token."""
        other = copy.copy(self)
        other._credentials = credentials
        return other

    def through(self, pool: Pool) -> "Caller":
        """One that takes its connections from another pool."""
        other = copy.copy(self)
        other._pool, other.close = pool, pool.close
        return other

    def showing(self, form: Callable[[str], str], *, to_replicas: bool = False) -> "Caller":
        """One that shares these connections, and shows a weaker form of the token."""
        weaker = copy.copy(self)
        weaker._token, weaker._credentials = form(self._token), None
        weaker._to_replicas, weaker.signed_in = to_replicas, ""
        return weaker

    def _head(
        self, method: str, url: str, path: str, token: str, headers: Mapping[str, str]
    ) -> bytes:
        address = calls.address(url)
        own = {"Host": address.netloc.rpartition("@")[2], "Authorization": f"Bearer {token}"}
        own[RELEASE_HEADER] = __version__
        if self.signed_in and token == self._token:
            own[SIGNED_IN_HEADER] = self.signed_in
        lines = [f"{method} {quote(address.path + path, safe=URL_SYNTAX)} HTTP/1.1"]
        lines += (f"{name}: {value}" for name, value in {**own, **headers}.items())
        if not all(map(str.isprintable, lines)):
            raise ValueError("a header has a control character")
        return "\r\n".join([*lines, "", ""]).encode()

    @asynccontextmanager
    async def open(
        self,
        url: str,
        path: str,
        body: Content | Callable[[], Content] = None,
        *,
        patience: float | None,
        method: str | None = None,
        headers: Mapping[str, str] | None = None,
        duplex: bool = False,
    ) -> AsyncIterator[Reply]:
        """A reply whose head came within `patience` seconds. With a body, the method is POST.

        With `duplex`, a body in parts goes on while the reply is read. A function gives the body
        once there is a connection, which can take long.
        """
        url, fields = self._moved.get(url, url), dict(headers or {})
        method = method or ("GET" if body is None else "POST")
        connection, sending, began = None, None, time.monotonic()
        try:
            async with asyncio.timeout(patience):
                token = await self._credentials.token_for(url) if self._credentials else self._token
                if source := token.startswith(IDENTITY_SOURCE) and token:
                    token = await _identity_token(source)
                connection = await self._pool.connect(url)
                if connection.closed or connection.transport.is_closing():
                    raise ConnectionError("the connection was closed at once")
                is_session = self._credentials and token.startswith("keel_")
                if (self._to_replicas or is_session) and calls.is_joined(connection.transport):
                    raise ConnectionError("its certificate is only for a mirror")
                validity, signed_time = connection.validity, self._signed_time
                if doubt := validity and signed_time and validity.doubt(signed_time):
                    if path not in TELL_TIME:
                        raise DoubtfulCertificate(doubt)
                    token = timing_token(
                        identity.audiences_of(token)[0] if is_identity(token) else token
                    )
                if time.monotonic() - began > LATE_SECONDS or IS_LATE.get():
                    fields["Priority"] = calls.LATE_PRIORITY
                body = _encoded(body() if callable(body) else body, fields)
                reply = connection.reply = Reply(connection.resume, has_body=method != "HEAD")
                head = self._head(method, url, path, token, fields)
                if body is None or isinstance(body, bytes):
                    connection.transport.write(head + (body or b""))
                elif duplex:
                    connection.transport.write(head)
                    connection.unsent = True
                    sending = asyncio.create_task(connection.send_chunked(body, None))
                else:
                    connection.transport.write(head)
                    await connection.send_chunked(body, reply)
                await reply.started()
                if reply.status == 401 and doubt:  # as a node of 0.4.0 answers
                    raise ConnectionError(doubt)
                if reply.status == 401 and self._credentials:
                    self._credentials.refused(url, token)
                if reply.status not in (200, 206):
                    delay = reply.headers.get("retry-after", "")
                    error = HttpError.of(reply.status, await reply.readany(), delay)
                    if source and error.status == 401:
                        identity.refusals.note(source, error.detail)
                    raise error
                if source and not doubt:
                    identity.refusals.note(source, "")
            yield reply
        finally:
            if sending:
                sending.cancel()
            if connection:
                self._pool.release(url, connection)

    async def read(
        self,
        url: str,
        path: str,
        body: Content = None,
        *,
        patience: float,
        limit: int = 1 << 20,
        method: str | None = None,
    ) -> bytes:
        """A whole answer of at most `limit` bytes."""
        async with self.open(url, path, body, patience=patience, method=method) as reply:
            return await read_whole(reply, limit, patience)

    async def call(
        self,
        url: str,
        path: str,
        body: Content,
        shape: type[T],
        *,
        patience: float,
        limit: int = 1 << 20,
    ) -> T:
        return decode(await self.read(url, path, body, patience=patience, limit=limit), shape)


def clock_ahead(date: str | None) -> int:
    """The seconds by which this machine's clock is at least ahead of an answer's `Date`."""
    from email.utils import parsedate_to_datetime  # slow to import, and seldom needed

    try:
        return math.floor(time.time() - parsedate_to_datetime(date or "").timestamp() - 1)
    except (ValueError, OverflowError):
        return 0
