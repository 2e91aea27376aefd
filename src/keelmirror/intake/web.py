"""Requests to other people's servers, which choose the links but cannot aim them inwards."""

import asyncio
import ipaddress
import socket
import time
from base64 import b64encode
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from datetime import UTC
from email.utils import parsedate_to_datetime
from io import BytesIO
from pathlib import Path
from typing import BinaryIO, NamedTuple, TypeVar
from urllib.request import getproxies_environment

import aiohttp
from aiohttp.abc import ResolveResult
from yarl import URL

from keelmirror.blobs.spool import naming_disk_trouble
from keelmirror.ecosystems.upstream import MAX_PAGE_BYTES, FileStatus
from keelmirror.errors import KeelError
from keelmirror.intake.activity import Activity
from keelmirror.intake.credentials import Credentials, Origin, origin
from keelmirror.wire.calls import cannot_connect, describe
from keelmirror.wire.frames import read_at_least
from keelmirror.wire.no_proxy import is_exempt

T = TypeVar("T")

CONNECTIONS = 32  # for each source's pages, and as many for its files
PATIENCE = 20.0
ATTEMPTS = 4
RATE_LIMIT_SECONDS = 120  # that one request goes on waiting for its turn
QUOTA_SECONDS = 10  # likewise, where the limit is known to last for hours
MAX_PAUSE_SECONDS = 600  # of a Retry-After, so that one wrong header cannot stop intake for days
MAX_BACKOFF_SECONDS = 60  # after a 429 that names no time
MAX_REDIRECTS = 10
STEP_BYTES = 64 << 10


class Trouble(KeelError):
    """An upstream gave no usable answer. That is evidence of nothing."""


class Silent(Trouble):
    """Nothing came within a timeout that the user has set."""


class Blocked(Trouble):
    """A 403 or a 451: a takedown, or else a refusal of this caller."""

    def __init__(self, message: str, status: int) -> None:
        super().__init__(message)
        self.status = status


class Declined(Trouble):
    """Another status below 500, which says that the request itself is at fault."""

    def __init__(self, message: str, status: int) -> None:
        super().__init__(message)
        self.status = status


class Unauthorized(Trouble):
    """A 401, which some repositories give for what they do not have."""

    def __init__(self, message: str, challenge: str = "") -> None:
        super().__init__(message)
        self.challenge = challenge  # WWW-Authenticate, unless a redirect led to another host


class Absent(KeelError):
    """An upstream does not have something, or it is not to be taken from there."""


class NotFound(Absent):
    """A 404 or a 410."""

    def __init__(self, url: URL) -> None:
        super().__init__(f"{shown(url)} is not there")
        self.url = str(url)  # after redirects


class Deferred(NotFound):
    """A named upstream redirects to another, which is how it says that it lacks something."""


class _Again(Trouble):
    pass


class _Paused(Trouble):
    def __init__(self, seconds: float, limit: "Limit") -> None:
        super().__init__(f"it asks for no requests in the next {max(seconds, 1):.0f} s")
        self.seconds, self.limit = seconds, limit


class Limit:
    """What one upstream has asked of intake's rate. Times are monotonic seconds.

    After a 429 that names no time, one request goes out in each pause, and the pause doubles until
    one is answered. Each answer halves it, so a limit that is met again soon is no fresh start.
    """

    def __init__(self) -> None:
        self._until = self._next_trial = self._limited_at = 0.0
        self._backoff, self._is_limited, self._answers = 0.0, False, 0

    def answers(self) -> int:
        """How many requests it has let through."""
        return self._answers

    def wait(self, now: float) -> float:
        """How long a request must wait. If it need not, it is taken to be sent."""
        if (left := max(self._until, self._next_trial) - now) > 0:
            return left
        if self._is_limited:
            self._next_trial = now + self._backoff
        return 0

    def pause(self, now: float, seconds: float) -> None:
        self._until = max(self._until, now + min(max(seconds, 0.2), MAX_PAUSE_SECONDS))

    def refused(self, sent: float, now: float) -> None:
        if sent >= self._limited_at:  # the others were on their way already
            self._backoff = min(max(1, 2 * self._backoff), MAX_BACKOFF_SECONDS)
            self._is_limited, self._limited_at, self._next_trial = True, now, now + self._backoff

    def answered(self, sent: float) -> None:
        self._answers += 1
        if sent >= self._limited_at:
            self._is_limited, self._next_trial, self._backoff = False, 0, self._backoff / 2


class WebPage(NamedTuple):
    url: str  # after redirects
    etag: str
    encoding: str = ""  # its Content-Encoding. Servers also say gzip of a plain .tar.gz
    unchanged: bool = False
    body: bytes = b""
    links: str = ""  # its Link header


def shown(url: str | URL) -> str:
    """Without the parts that may be secret."""
    try:
        return str(URL(url).with_user(None).with_query(None))[:300]
    except ValueError:
        return "a malformed URL"


def is_public(address: str) -> bool:
    ip = ipaddress.ip_address(address)
    if isinstance(ip, ipaddress.IPv6Address):
        translated = ip.packed[-4:] if ip in ipaddress.ip_network("64:ff9b::/96") else None
        ip = ip.ipv4_mapped or ip.sixtofour or ipaddress.ip_address(translated or ip)
    return ip.is_global and not ip.is_multicast and not ip.is_reserved


class Fence(aiohttp.ThreadedResolver):
    """Allows public addresses, and those of the hosts that the operator has named.

    As a resolver it judges the very addresses that are connected to.
    """

    def __init__(self, named: Collection[str], nodes: Collection[tuple[str, int]]) -> None:
        super().__init__()
        self._named, self._nodes = named, nodes

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        found = await super().resolve(host, port, family)
        for each in found:
            await self.check(host, each["host"], port)
        return found

    async def check(self, host: str, address: str, port: int) -> None:
        if (address, port) in self._nodes or (host, port) in self._nodes:
            raise Trouble(f"it links to {host}:{port}, which is a node of this cluster")
        if host in self._named or is_public(address):
            return
        for name in self._named:
            try:
                if any(
                    it["host"] == address
                    for it in await super().resolve(name, port, family=socket.AF_UNSPEC)
                ):
                    return
            except OSError:
                continue
        raise Trouble(f"it links to {host}, an internal address that is not in internal-hosts")


class Web:
    """A request's `source` is the configured URL of the upstream or feed that it is made for.

    With a `timeout`, a request that makes no progress for so long is not tried again. A `login`
    replaces the configured Authorization, at the request's own host only.
    """

    def __init__(
        self,
        bases: Collection[str],
        authorization: Mapping[str, str],
        internal_hosts: Iterable[str] = (),
        nodes: Iterable[str] = (),
        timeout: float | None = None,
        proxy: str = "",
    ) -> None:
        self._proxies = getproxies_environment() | (
            {"http": proxy, "https": proxy} if proxy else {}
        )
        self._timeout, self._patience = timeout, timeout or PATIENCE
        urls = [URL(base) for base in bases]
        self._credentials = Credentials(bases, authorization)
        named = {url.raw_host or "" for url in urls} | {host.lower() for host in internal_hosts}
        self._fence = Fence(named, {origin(URL(node))[1:] for node in nodes})
        self._direct, self._proxied = _session(self._fence), _session(None)
        # By source, so that none waits for another. Nor can large downloads starve pages.
        self._page_turns = defaultdict[str, asyncio.Semaphore](_turns)
        self._file_turns = defaultdict[str, asyncio.Semaphore](_turns)
        self.is_anothers: dict[str, Callable[[URL], bool]] = {}  # by source: see `Deferred`
        self._limits = defaultdict[tuple[Origin, str], Limit](Limit)  # by source too
        self.received = Counter[str]()  # bytes, by source
        self._pages, self._files = Counter[str](), Counter[str]()  # steps of progress, by source

    async def close(self) -> None:
        await self._direct.close()
        await self._proxied.close()

    def file_turn(self, source: str, turns: asyncio.Semaphore) -> AbstractAsyncContextManager[None]:
        """A place in a queue of downloads, which only that source's files bring nearer."""
        return Activity.current().turn(turns, lambda: self._files[source])

    def _page_turn(self, source: str) -> AbstractAsyncContextManager[None]:
        return Activity.current().turn(self._page_turns[source], lambda: self._pages[source])

    def logs_in(self, source: str) -> bool:
        return bool(self.login_of(source))

    def login_of(self, source: str) -> str:
        return self._credentials.header(URL(source), source)

    async def page(
        self,
        url: str,
        accept: str = "*/*",
        etag: str = "",
        *,
        source: str = "",
        body: bytes | None = None,
        content_type: str = "",
        login: str = "",
        quota: str = "",
    ) -> WebPage:
        """With a `body`, it is a POST that changes nothing, and so may be sent again.

        `quota` names requests that upstream limits apart from the others.
        """
        headers = {"Accept": accept, "Accept-Encoding": "gzip", "If-None-Match": etag}
        headers |= {"Content-Type": content_type, "Authorization": login}

        async def attempt() -> WebPage:
            answer, request = (
                BytesIO(),
                self._open(url, source, headers, raw=False, body=body, quota=quota),
            )
            async with self._page_turn(source), request as response:
                reply = await self._copy(response, answer, MAX_PAGE_BYTES, source, self._pages)
            return reply._replace(body=answer.getvalue())

        return await self._insist(url, attempt, QUOTA_SECONDS if quota else 0)

    async def download(
        self,
        url: str,
        path: Path,
        limit: int,
        etag: str = "",
        *,
        source: str = "",
        login: str = "",
        hashed: bool = False,
        resume: bool = False,
    ) -> WebPage:
        """The bytes as they are sent. If the source has `hashed` them, anybody may send them.

        Only a caller that checks their digest may `resume`.
        """
        headers = {"Accept-Encoding": "identity", "If-None-Match": etag, "Authorization": login}
        kept = 0

        async def attempt() -> WebPage:
            nonlocal kept
            while True:
                before, rest = kept, {"Range": f"bytes={kept}-" if kept else ""}
                request = self._open(url, source, headers | rest, raw=True, hashed=hashed)
                async with self.file_turn(source, self._file_turns[source]), request as response:
                    with naming_disk_trouble(path.parent):
                        file = path.open("ab" if response.status == 206 else "wb", buffering=0)
                    with file:
                        try:
                            return await self._copy(response, file, limit, source, self._files)
                        except (aiohttp.ClientError, OSError):
                            # A cut after progress is no failed attempt.
                            if (kept := file.tell() * resume) < before + STEP_BYTES:
                                raise

        return await self._insist(url, attempt)

    async def status(self, url: str, *, source: str) -> FileStatus:
        """What a HEAD request says of a file."""
        headers = await self.head(url, source=source)
        modified = _http_date(headers.get("Last-Modified", "")) or 0
        size = "" if "Content-Encoding" in headers else headers.get("Content-Length", "")
        return FileStatus(int(size) if size.isdecimal() else 0, max(0, int(modified)))

    async def head(
        self, url: str, accept: str = "", *, source: str, login: str = "", quota: str = ""
    ) -> Mapping[str, str]:
        headers = {"Accept": accept, "Accept-Encoding": "identity", "Authorization": login}

        async def attempt() -> Mapping[str, str]:
            request = self._open(url, source, headers, raw=True, method="HEAD", quota=quota)
            async with self._page_turn(source), request as response:
                self._pages[source] += 1
                return response.headers

        return await self._insist(url, attempt)

    async def start_of(self, url: str, accept: str, *, source: str) -> bytes:
        """About the first STEP_BYTES of a page, or none if it does not answer at once."""
        with suppress(KeelError, aiohttp.ClientError, OSError, ValueError):
            async with self._open(url, source, {"Accept": accept}, raw=False) as response:
                return b"".join(await read_at_least(response.content, STEP_BYTES, self._patience))
        return b""

    async def _copy(
        self,
        response: aiohttp.ClientResponse,
        file: BinaryIO,
        limit: int,
        source: str,
        progress: Counter[str],
    ) -> WebPage:
        while chunks := await read_at_least(response.content, STEP_BYTES, self._patience):
            progress[source] += 1
            self.received[source] += sum(map(len, chunks))
            with naming_disk_trouble(Path(getattr(file, "name", "")).parent):
                left = memoryview(b"".join(chunks))
                while left:  # unbuffered, so that closing it cannot fail
                    left = left[file.write(left) :]
            if file.tell() > limit:
                raise Trouble(f"it sends more than {limit:,} bytes")
        encoding = response.headers.get("Content-Encoding", "").lower()
        etag = response.headers.get("ETag", "")
        links = ", ".join(response.headers.getall("Link", ()))
        return WebPage(str(response.url), etag, encoding, response.status == 304, links=links)

    async def _insist(self, url: str, attempt: Callable[[], Awaitable[T]], wait: float = 0) -> T:
        with Activity.current().asking():
            return await self._retry(url, attempt, wait or RATE_LIMIT_SECONDS)

    async def _retry(self, url: str, attempt: Callable[[], Awaitable[T]], wait: float) -> T:
        failures, end = 0, time.monotonic() + wait
        while True:
            try:
                return await attempt()
            except _Paused as error:
                if time.monotonic() + error.seconds > end:
                    raise Trouble(f"{shown(url)}: {error}, by its rate limit") from None
                with Activity.current().queued(error.limit.answers):  # and without a turn
                    await asyncio.sleep(min(error.seconds, 1))  # an answer to another may end it
            except (aiohttp.InvalidURL, ValueError):
                raise Trouble(f"{shown(url)}: it has a malformed link or header") from None
            except (_Again, aiohttp.ClientError, OSError) as error:
                if self._timeout and isinstance(error, TimeoutError):
                    raise Silent(f"{shown(url)}: no progress for {self._timeout:g} s") from None
                if (failures := failures + 1) == ATTEMPTS:
                    # The text of aiohttp's own errors can hold a whole URL.
                    said = error.message if isinstance(error, aiohttp.ClientResponseError) else ""
                    if type(error) is aiohttp.ClientConnectorError:
                        said = cannot_connect(error.host, error.port, error.os_error)
                    raise Trouble(f"{shown(url)}: {said or describe(error)}") from None
                await asyncio.sleep(0.05 * 2**failures)
            except (Blocked, Declined) as error:
                raise type(error)(f"{shown(url)}: {error}", error.status) from None
            except Unauthorized as error:
                raise Unauthorized(f"{shown(url)}: {error}", error.challenge) from None
            except Trouble as error:
                raise Trouble(f"{shown(url)}: {error}") from None

    @asynccontextmanager
    async def _open(
        self,
        link: str,
        source: str,
        headers: Mapping[str, str],
        *,
        raw: bool,
        body: bytes | None = None,
        method: str = "GET",
        quota: str = "",
        hashed: bool = False,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        url = _parse(link)
        for _ in range(MAX_REDIRECTS):
            proxy = self._proxy_for(url)
            await self._check(url, proxied=bool(proxy))
            limit, began = self._limits[origin(url), source + quota], time.monotonic()
            if pause := limit.wait(began):
                raise _Paused(pause, limit)
            is_own = origin(url) == origin(_parse(link))
            login = headers.get("Authorization") if is_own else None
            sent = {**headers, "Authorization": login or self._credentials.header(url, source)}
            at_proxy = _login_at(proxy)
            sent |= at_proxy if url.scheme == "http" else {}  # otherwise it goes with CONNECT
            async with asyncio.timeout(self._patience):
                response = await (self._proxied if proxy else self._direct).request(
                    method if body is None else "POST",
                    url.with_user(None),
                    data=body,
                    proxy=proxy.with_user(None) if proxy else None,
                    proxy_headers=at_proxy,
                    headers={name: text for name, text in sent.items() if text},
                    allow_redirects=False,
                    auto_decompress=not raw,
                )
            async with response:
                _note_limit(limit, response, began)
                if method == "HEAD" and response.status in (400, 403, 405, 501):
                    # No route for it, or a link that is signed for GET. The body is not read.
                    method, url = "GET", _parse(link)
                    continue
                if response.status not in (301, 302, 303, 307, 308):
                    _check_status(response, headers, is_own)
                    with Activity.current().reading(response.content):
                        yield response
                    return
                following = url.join(_parse(response.headers.get("Location", "")))
            if not hashed and source in self.is_anothers and self.is_anothers[source](following):
                raise Deferred(_parse(link))
            if url.scheme == "https" and following.scheme != "https":
                raise Trouble("it redirects from https to http")
            url = following
        raise Trouble("it redirects without end")

    def _proxy_for(self, url: URL) -> URL | None:
        proxy = self._proxies.get(url.scheme) or self._proxies.get("all")
        if not proxy or is_exempt(f"{url.host}:{url.port}", self._proxies.get("no", "")):
            return None
        return URL(proxy if "://" in proxy else f"http://{proxy}")

    async def _check(self, url: URL, *, proxied: bool) -> None:
        scheme, host, port = origin(url)
        if scheme not in ("http", "https") or not host:
            raise Trouble("it links to something that is no http or https URL")
        # aiohttp asks no resolver about what looks like an address. Odd spellings fail here.
        if ":" in host or host.replace(".", "").isdigit():
            await self._fence.check(host, str(ipaddress.ip_address(host)), port)
        elif proxied:
            with suppress(OSError):  # behind a proxy, public names often do not resolve
                await self._fence.resolve(host, port, socket.AF_UNSPEC)


def _login_at(proxy: URL | None) -> dict[str, str]:
    """In UTF-8, where aiohttp would take Latin-1."""
    if not (proxy and (proxy.user or proxy.password)):
        return {}
    secret = b64encode(f"{proxy.user or ''}:{proxy.password or ''}".encode()).decode()
    return {"Proxy-Authorization": f"Basic {secret}"}


def _turns() -> asyncio.Semaphore:
    return asyncio.Semaphore(CONNECTIONS)


def _note_limit(limit: Limit, response: aiohttp.ClientResponse, sent: float) -> None:
    """Raises _Paused for a 429."""
    status, now = response.status, time.monotonic()
    delay = _retry_after(response.headers) if status in (429, 503) else None
    if delay is not None:
        limit.pause(now, delay)
    elif status == 429:
        limit.refused(sent, now)
    else:
        limit.answered(sent)
    if status == 429:
        raise _Paused(0, limit)  # the next attempt learns how long


def _check_status(response: aiohttp.ClientResponse, asked: Mapping[str, str], is_own: bool) -> None:
    status = response.status
    if status == 200 or asked.get({206: "Range", 304: "If-None-Match"}.get(status, "")):
        return
    if status in (404, 410):
        raise NotFound(response.url)
    if status in (403, 451):
        raise Blocked(f"HTTP {status}", status)
    if status == 401:
        raise Unauthorized("HTTP 401", response.headers.get("WWW-Authenticate", "") * is_own)
    raise _Again(f"HTTP {status}") if status >= 500 else Declined(f"HTTP {status}", status)


def _session(fence: Fence | None) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, resolver=fence),
        headers={"User-Agent": "keelmirror"},
        timeout=aiohttp.ClientTimeout(),
        cookie_jar=aiohttp.DummyCookieJar(),
    )


def _retry_after(headers: Mapping[str, str]) -> float | None:
    """In seconds. A date is compared with the server's own clock, where it states that."""
    text = headers.get("Retry-After", "").strip()
    if text.isdecimal():
        return float(text)
    if (until := _http_date(text)) is None:
        return None
    return until - (_http_date(headers.get("Date", "")) or time.time())


def _http_date(text: str) -> float | None:
    with suppress(ValueError, OverflowError):
        moment = parsedate_to_datetime(text)
        return moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()
    return None


def _parse(link: str) -> URL:
    # Left as it is where possible: a signed link breaks if its escapes are rewritten.
    return URL(link, encoded=all("!" <= each <= "~" for each in link)).with_fragment(None)
