"""Third-party registries, which supply bytes when no mirror can, and are trusted with nothing."""

import asyncio
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from typing import TYPE_CHECKING

from keelmirror.client.freshness import installs
from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.jobs import Attempt
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import BadAnswer
from keelmirror.verify.leaves import Entry
from keelmirror.wire.calls import Response, describe, tls_context
from keelmirror.wire.frames import read_at_least

if TYPE_CHECKING:
    import aiohttp

DATE_SLACK_MS = 2000  # a date has whole seconds, and no two clocks agree


class Sources:
    """They get none of the client's tokens."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._session: aiohttp.ClientSession | None = None

    async def close(self) -> None:
        if self._session:
            await self._session.close()

    @asynccontextmanager
    async def _get(
        self, url: str, patience: float, headers: dict[str, str], *, only_date: bool = False
    ) -> AsyncIterator["aiohttp.ClientResponse"]:
        import aiohttp  # slow to import, and rarely needed
        from yarl import URL

        self._session = self._session or aiohttp.ClientSession(
            # The digest names the bytes as stored, whatever Content-Encoding a server claims.
            headers={"Accept-Encoding": "identity"},
            auto_decompress=False,
            timeout=aiohttp.ClientTimeout(),
        )
        asked = installs.moment()
        try:
            async with asyncio.timeout(patience):
                trust = tls_context("") if url.lower().startswith("https:") else True
                response = await self._session.request(
                    "HEAD" if only_date else "GET",
                    URL(url, encoded=True),
                    headers=headers,
                    ssl=trust,
                    allow_redirects=not only_date,
                )
        except ValueError as error:
            raise BadAnswer(f"a link is malformed: {error}") from None
        except aiohttp.ClientError as error:
            raise BadAnswer(describe(error)) from None
        try:
            async with response:
                self._note_date(asked, response.headers)
                if response.status not in (200, 206) and not only_date:
                    raise BadAnswer(f"HTTP {response.status}")
                yield response
        except aiohttp.ClientError as error:
            raise BadAnswer(describe(error)) from None

    def _note_date(self, asked: int, headers: Mapping[str, str]) -> None:
        """One from before the newest beat shows only that the source's clock is slow."""
        from email.utils import parsedate_to_datetime  # slow to import, and rarely needed

        with suppress(ValueError, OverflowError):
            seconds = parsedate_to_datetime(headers.get("Date", "")).timestamp()
            date = int(1000 * (seconds + int(headers.get("Age", 0))))
            if (head := self._link.trusted.head) and date >= head.dated - DATE_SLACK_MS:
                self._link.note_date(asked, date)

    async def ask_date(self, attempt: Attempt) -> None:
        """Any answer has one, whatever its status."""
        async with self._get(attempt.place.url, attempt.patience, {}, only_date=True):
            pass

    @asynccontextmanager
    async def open(
        self, attempt: Attempt, entry: Entry, headers: dict[str, str]
    ) -> AsyncIterator[Response]:
        base, protocol = attempt.place.url, ecosystem(entry.ecosystem).upstream()
        url = protocol.usual_url(base, Target.of(entry))
        url = url or await self._listed_url(base, entry, attempt.patience)
        async with self._get(url, attempt.patience, headers) as response:
            yield response

    async def _listed_url(self, base: str, entry: Entry, patience: float) -> str:
        from keelmirror.ecosystems.upstream import MALFORMED, MAX_PAGE_BYTES

        protocol = ecosystem(entry.ecosystem).upstream()
        url = protocol.page_url(base, entry.project)
        async with self._get(url, patience, {"Accept": protocol.ACCEPT}) as response:
            body = b"".join(await read_at_least(response.content, MAX_PAGE_BYTES, patience))
        # Keeps the credentials of the configured URL for links relative to it.
        url = str(response.url) if response.history else url
        try:
            page = await asyncio.to_thread(protocol.read_page, entry.project, url, body)
        except MALFORMED as error:
            raise BadAnswer(f"a page is malformed: {error}") from None
        for file in page.files:
            if file.filename == entry.filename:
                return file.url
        raise BadAnswer(f"it does not list {entry.filename}")
