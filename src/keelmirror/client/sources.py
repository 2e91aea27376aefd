"""Third-party registries, which supply bytes when no mirror can, and are trusted with nothing."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from html.parser import HTMLParser
from typing import TYPE_CHECKING
from urllib.parse import quote, unquote, urldefrag, urljoin

from keelmirror.client.race import Attempt
from keelmirror.errors import BadAnswer
from keelmirror.verify.leaves import Entry
from keelmirror.wire.calls import Response, describe, tls_context
from keelmirror.wire.frames import read_at_least

if TYPE_CHECKING:
    import aiohttp

MAX_PAGE_BYTES = 64 << 20


class _Links(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.links: list[str] = []

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        if tag == "a" and (link := dict(attrs).get("href")):
            self.links.append(urldefrag(link).url)


class Sources:
    """They get none of the client's tokens."""

    def __init__(self) -> None:
        self._session: aiohttp.ClientSession | None = None

    async def close(self) -> None:
        if self._session:
            await self._session.close()

    @asynccontextmanager
    async def _get(
        self, url: str, patience: float, headers: dict[str, str]
    ) -> AsyncIterator["aiohttp.ClientResponse"]:
        import aiohttp  # slow to import, and rarely needed
        from yarl import URL

        self._session = self._session or aiohttp.ClientSession(
            # The digest names the bytes as stored, whatever Content-Encoding a server claims.
            headers={"Accept-Encoding": "identity"},
            auto_decompress=False,
            timeout=aiohttp.ClientTimeout(),
        )
        try:
            async with asyncio.timeout(patience):
                trust = tls_context("") if url.lower().startswith("https:") else True
                response = await self._session.get(
                    URL(url, encoded=True), headers=headers, ssl=trust
                )
        except ValueError as error:
            raise BadAnswer(f"a link is malformed: {error}") from None
        except aiohttp.ClientError as error:
            raise BadAnswer(describe(error)) from None
        try:
            async with response:
                if response.status not in (200, 206):
                    raise BadAnswer(f"HTTP {response.status}")
                yield response
        except aiohttp.ClientError as error:
            raise BadAnswer(describe(error)) from None

    @asynccontextmanager
    async def open(
        self, attempt: Attempt, entry: Entry, headers: dict[str, str]
    ) -> AsyncIterator[Response]:
        project = f"{attempt.place.url}/{quote(entry.project, safe='@/')}/"
        if entry.ecosystem == "npm":
            url = f"{project}-/{quote(entry.filename)}"
        else:
            url = await self._find_link(project, entry.filename, attempt.patience)
        async with self._get(url, attempt.patience, headers) as response:
            yield response

    async def _find_link(self, page: str, filename: str, patience: float) -> str:
        async with self._get(page, patience, {"Accept": "text/html"}) as response:
            text = b"".join(await read_at_least(response.content, MAX_PAGE_BYTES, patience))
        parser = _Links()
        try:
            parser.feed(text.decode(errors="replace"))
            for link in parser.links:
                if unquote(link.partition("?")[0].rpartition("/")[2]) == filename:
                    # Keeps the credentials of the configured URL for links relative to it.
                    return urljoin(str(response.url) if response.history else page, link)
        except (ValueError, AssertionError) as error:
            raise BadAnswer(f"a page is malformed: {error}") from None
        raise BadAnswer(f"it does not list {filename}")
