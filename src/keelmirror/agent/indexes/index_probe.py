"""Asking an installer's own index about a project, as that installer would have."""

import asyncio
import errno
import hashlib
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager, suppress
from typing import Self

import aiohttp
from yarl import URL

from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.agent.base.certificates import trusted_by
from keelmirror.agent.base.connector import Connector
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import MALFORMED, MAX_PAGE_BYTES, IndexPage
from keelmirror.errors import KeelError
from keelmirror.toolchains.registry.interface import HostFailed, NoListing
from keelmirror.wire.calls import describe

CONNECT_SECONDS = 3.0
SILENT_SECONDS = 8.0  # well within what installers wait for an answer


# The others may hold a login, which each kind of registry has in a header of its own.
_NOT_PASSED_ON = re.compile(
    r"(accept|content|if|keel|proxy)\b.*|host|connection|keep-alive|te|transfer-encoding|upgrade"
    r"|expect|range|user-agent",
    re.I,
)
_ABSENT = (404, 410)
_OF_A_FAILURE = ("WWW-Authenticate", "Retry-After")
_REDIRECTS = (301, 302, 303, 307, 308)
_MOST_REDIRECTS = 10


class Unreachable(KeelError):
    """The agent got no answer that it can use, where the installer by itself might have."""


class Deferred(KeelError):
    """The index redirects to the catalog's own source, which only intake need be able to reach."""


class IndexProbe:
    def __init__(
        self,
        index: str,
        headers: Mapping[str, str],
        caller: ProxyCaller | None,
        is_source: Callable[[str], Awaitable[bool]] | None = None,
    ) -> None:
        """`headers` are those of the installer's request. A redirect to an address for which
        `is_source` holds raises Deferred.
        """
        self._is_source = is_source
        self._index, self._caller = index, caller
        self.trusted = True  # false once a certificate could not be verified
        self._login = {
            name: it for name, it in headers.items() if not _NOT_PASSED_ON.fullmatch(name)
        }
        self._user_agent = headers.get("User-Agent", "keelmirror")
        self.logs_in = any(re.search("authorization|token", it, re.I) for it in self._login)
        timeout = aiohttp.ClientTimeout(connect=CONNECT_SECONDS, sock_read=SILENT_SECONDS)
        self._connector = Connector(caller)
        self._session = aiohttp.ClientSession(connector=self._connector, timeout=timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def page(self, project: Target) -> IndexPage | None:
        """None if the index lacks the project."""
        protocol = ecosystem(project.ecosystem).upstream()
        url = protocol.page_url(self._index, project.project)
        if not (document := await self.document(url, protocol.ACCEPT)):
            return None
        try:
            page = await asyncio.to_thread(protocol.read_page, project.project, *document)
        except MALFORMED as error:
            why = f"{self._index} may have a project of its own by that name, and its page"
            raise NoListing(f"{why} cannot be read: {str(error)[:200]}", hides_names=True) from None
        if page.has_others:
            raise NoListing(f"{url} has files of other projects", hides_names=False)
        return page

    async def document(self, url: str, accept: str) -> tuple[str, bytes] | None:
        """Its address after redirects, and its body. None if it is not there."""
        body = bytearray()
        async with self._get(URL(url, encoded=True), accept) as response:
            if not self._has(response):
                return None
            async for chunk in response.content.iter_any():
                body += chunk
                if len(body) > MAX_PAGE_BYTES:
                    raise Unreachable("its page is too large")
        with suppress(LookupError):
            if response.charset and response.content_type == "text/html":
                return str(response.url), body.decode(response.charset, "replace").encode()
        return str(response.url), bytes(body)

    async def text(self, url: str) -> str:
        """The start of a small file, or nothing if it is not there."""
        async with self._get(URL(url, encoded=True), "*/*") as response:
            start = await response.content.read(1000) if response.status == 200 else b""
        return start.decode(errors="replace")

    async def digest(self, url: str, algorithm: str) -> str | None:
        """None if there is no such file."""
        digest = hashlib.new(algorithm)
        async with self._get(URL(url, encoded=True), "*/*") as response:
            if not self._has(response):
                return None
            async for chunk in response.content.iter_any():
                digest.update(chunk)
        return digest.hexdigest()

    def _has(self, response: aiohttp.ClientResponse) -> bool:
        """An index may hide from a stranger what it would show to the installer."""
        if (status := response.status) == 200:
            return True
        if status in _ABSENT and (self.trusted or not self.logs_in):
            return False
        # A 400 is about the agent's own request, such as one that lacks a client's certificate.
        if status <= 400 or not self.trusted:
            raise Unreachable(f"it answers {status}" + _UNTRUSTED * (not self.trusted))
        raise _failure(response, self.logs_in)

    @asynccontextmanager
    async def _get(self, url: URL, accept: str) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            async with await self._follow(url, accept) as response:
                # Some installers send their credentials only when they are asked for them.
                if response.status == 401 and self.trusted and not self.logs_in:
                    raise _failure(response, self.logs_in)
                yield response
        except (aiohttp.ClientError, OSError, ValueError) as error:
            if isinstance(error, OSError) and error.errno == errno.ECONNREFUSED:
                raise HostFailed(
                    502, f"{url.origin()} cannot be reached: its port is closed"
                ) from None
            raise Unreachable(f"it cannot be reached: {describe(error)}") from None

    async def _follow(self, url: URL, accept: str) -> aiohttp.ClientResponse:
        for _ in range(_MOST_REDIRECTS):
            try:
                response = await self._send(url, accept)
            except aiohttp.ClientConnectorCertificateError:
                self.trusted = False  # the installer may have a CA in its own settings
                response = await self._send(url, accept)
            if response.status not in _REDIRECTS or "Location" not in response.headers:
                return response
            response.close()
            url = url.join(URL(response.headers["Location"], encoded=True))
            withheld = self.logs_in and not self.trusted
            if self._is_source and not withheld and await self._is_source(str(url)):
                raise Deferred(f"{self._index} redirects to {url}")
        raise Unreachable("it redirects too often")

    async def _send(self, url: URL, accept: str) -> aiohttp.ClientResponse:
        headers = {"Accept": accept, "User-Agent": self._user_agent}
        if self.trusted and url.origin() == URL(self._index).origin():
            headers |= self._login
        proxy = self._connector.http_proxy(url)
        trust = self.trusted and await trusted_by(self._caller)
        return await self._session.get(
            url, headers=headers, proxy=proxy, ssl=trust, allow_redirects=False
        )


def _failure(response: aiohttp.ClientResponse, logs_in: bool) -> HostFailed:
    """Without a login, a 401 asks for one, and a 403 is how a bucket says that it lacks a name."""
    said = {"WWW-Authenticate": "Basic"} if response.status == 401 else {}
    said |= {it: response.headers[it] for it in _OF_A_FAILURE if it in response.headers}
    where = response.url.with_user(None).with_query(None)
    failure = HostFailed(response.status, f"{where} answers {response.status}", said)
    failure.hides_names = logs_in or response.status not in (401, 403)
    return failure


_UNTRUSTED = ", and gets no credentials since the agent does not trust its certificate"
