"""Asking an installer's own index about a project, as that installer would have."""

import asyncio
import hashlib
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from typing import Self

import aiohttp
from yarl import URL

from keelmirror.agent.callers import ProxyCaller
from keelmirror.agent.certificates import trusted_by
from keelmirror.agent.socks import Connector
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.registry import Problem
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import MALFORMED, MAX_PAGE_BYTES, AddressedUpstream, IndexPage
from keelmirror.errors import KeelError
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
_REDIRECTS = (301, 302, 303, 307, 308)
_MOST_REDIRECTS = 10


class Unreachable(KeelError):
    """The index has not said what it has."""


class Deferred(KeelError):
    """The index redirects to the catalog's own source, which only intake need be able to reach."""


class IndexProbe:
    """Nothing that it gets is passed on."""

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
        self._is_source, self._redirected = is_source, False
        self._index, self._caller, self._trusted = index, caller, True
        self._login = {
            name: it for name, it in headers.items() if not _NOT_PASSED_ON.fullmatch(name)
        }
        self.logs_in = any(re.search("authorization|token", it, re.I) for it in self._login)
        timeout = aiohttp.ClientTimeout(connect=CONNECT_SECONDS, sock_read=SILENT_SECONDS)
        self._connector = Connector(caller)
        self._session = aiohttp.ClientSession(
            connector=self._connector, timeout=timeout, headers={"User-Agent": "keelmirror"}
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def page(self, project: Target) -> IndexPage | None:
        """None if the index lacks the project."""
        protocol, body = ecosystem(project.ecosystem).upstream(), bytearray()
        url = protocol.page_url(self._index, project.project)
        async with self._get(URL(url), protocol.ACCEPT) as response:
            if not self._has(response):
                return None
            async for chunk in response.content.iter_any():
                body += chunk
                if len(body) > MAX_PAGE_BYTES:
                    raise Unreachable("its page is too large")
        try:
            arguments = project.project, str(response.url), bytes(body)
            page = await asyncio.to_thread(protocol.read_page, *arguments)
        except MALFORMED as error:
            raise Unreachable(f"its page cannot be read: {str(error)[:200]}") from None
        if page.files or isinstance(protocol, AddressedUpstream):
            return page
        if self._redirected or b"<form" in body.lower():
            raise Unreachable("it answers with a page that has no files, such as one to log in")
        return None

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
        withheld = self.logs_in and not self._trusted
        if response.status != 200 and (withheld or response.status not in _ABSENT):
            raise Unreachable(f"it answers {response.status}" + _UNTRUSTED * (not self._trusted))
        return response.status == 200

    @asynccontextmanager
    async def _get(self, url: URL, accept: str) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            async with await self._follow(url, accept) as response:
                if response.status == 401 and self._trusted and not self.logs_in:
                    challenge = response.headers.get("WWW-Authenticate", "Basic")
                    # Some installers send their credentials only when they are asked for them.
                    raise Problem(401, f"{url} asks for a login", {"WWW-Authenticate": challenge})
                yield response
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise Unreachable(f"it cannot be reached: {describe(error)}") from None

    async def _follow(self, url: URL, accept: str) -> aiohttp.ClientResponse:
        for redirects in range(_MOST_REDIRECTS):
            try:
                response = await self._send(url, accept)
            except aiohttp.ClientConnectorCertificateError:
                self._trusted = False  # the installer may have a CA in its own settings
                response = await self._send(url, accept)
            self._redirected = bool(redirects)
            if response.status not in _REDIRECTS or "Location" not in response.headers:
                return response
            response.close()
            url = url.join(URL(response.headers["Location"], encoded=True))
            withheld = self.logs_in and not self._trusted
            if self._is_source and not withheld and await self._is_source(str(url)):
                raise Deferred(f"{self._index} redirects to {url}")
        raise Unreachable("it redirects too often")

    async def _send(self, url: URL, accept: str) -> aiohttp.ClientResponse:
        headers = {"Accept": accept}
        if self._trusted and url.origin() == URL(self._index).origin():
            headers |= self._login
        proxy = self._connector.http_proxy(url)
        trust = self._trusted and await trusted_by(self._caller)
        return await self._session.get(
            url, headers=headers, proxy=proxy, ssl=trust, allow_redirects=False
        )


_UNTRUSTED = ", and gets no credentials since the agent does not trust its certificate"
