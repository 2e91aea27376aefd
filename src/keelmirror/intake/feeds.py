"""Following one OSV feed, in whichever form it is served."""

import asyncio
import os
import re
import time
from collections.abc import Awaitable, Callable
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from hashlib import file_digest
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote, urljoin, urlsplit

from msgspec import structs

from keelmirror.blobs.spool import DiskTrouble, naming_disk_trouble
from keelmirror.ecosystems import BY_OTHERS_NAME
from keelmirror.ecosystems.upstream import MALFORMED
from keelmirror.errors import KeelError
from keelmirror.intake import osv
from keelmirror.intake.feed_ids import FeedDates
from keelmirror.intake.osv import Advisory, FeedBatch, nanoseconds
from keelmirror.intake.web import Absent, Blocked, Declined, Trouble, Unauthorized, Web, shown
from keelmirror.intake.work import ProcessPool, Turns

INDEX = "modified_id.csv"
MAX_BYTES = 8 << 30
IN_MEMORY_BYTES = 512 << 20
ONE_BY_ONE = 1000  # more changes than these are taken from all.zip
AT_ONCE = 8
MAX_PAGES = 10_000
MAX_REQUESTS = 20_000  # that are under way, or wait for their turn
TURN_SECONDS = 2
RECORD_SECONDS = 4  # that a reading waits with no record arriving. A later one takes the rest
READING_SECONDS = 8  # and in all, so that what has arrived takes effect
PROMPT = 50  # of a reading's new requests, which wait for none of the other ones
ARCHIVE_SECONDS = 2  # that a reading waits for all.zip, which a later one takes otherwise
ARCHIVE_AGAIN_SECONDS = 600  # for records that their address and all.zip both lacked
AHEAD_SECONDS = 300  # a record may be newer than the beat that tells the time
_REFUSALS = Absent, Blocked, Declined, Unauthorized

T = TypeVar("T")


class _Garbled(Absent):
    """The feed has sent the record itself, and it cannot be read. Asking again would not help."""

    def __init__(self, body: bytes) -> None:
        super().__init__("it is garbled")
        self.text = _folded(body.decode(errors="replace").replace("\\/", "/"))


@dataclass
class _Progress:
    """How far a feed has been read. Times are nanoseconds since 1970."""

    etag: str = ""
    digest: bytes = b""  # of the last whole file
    pages: tuple[bytes, ...] = ()  # their digests, if it has several and all were read
    cut: str = ""  # why its later pages were not read
    bad_rows: int = 0
    damaged: tuple[str, ...] = ()  # the ids of that file's records that cannot be read
    waiting: dict[str, int] = field(default_factory=dict)  # rows whose records are still needed
    tried: frozenset[str] = frozenset()  # those of them that were asked for in vain
    failing: tuple[str, ...] = ()  # those of them that the feed may have, and has not given
    not_archived: frozenset[str] = frozenset()  # and those that all.zip lacked,
    archive_due: float = 0  # which is asked for them again at this monotonic time
    archive: asyncio.Task[FeedBatch | None] | None = None  # its download, until it is taken
    sought: frozenset[str] = frozenset()  # the rows that this is for
    caught_up: dict[str, int] = field(default_factory=dict)  # all other rows
    given: dict[str, int] = field(default_factory=dict)  # by id: the newest record passed on


class Feed:
    """`news` gives the same advisories again until `done` is called."""

    def __init__(self, url: str, web: Web, workers: ProcessPool, spool: Path) -> None:
        self.url, self._web, self._workers, self._spool = url, web, workers, spool
        self._done = self._next = _Progress()
        self._dates = FeedDates(spool.parent, url)
        self._latest = 0  # that a record can have been modified
        self.trouble = ""  # with a part of the last news
        self.parsing = 0  # files that have arrived, and are being read
        self._requests: dict[str, asyncio.Task[FeedBatch | Absent | None]] = {}  # by row
        self._turns, self._arrived = Turns(AT_ONCE, TURN_SECONDS), asyncio.Event()
        self._backlog = asyncio.Semaphore(2 * AT_ONCE)
        self._signs_index_alone = False  # another file has come without the index's query
        self._garbled: dict[str, str] = {}  # by row
        self._asked_for: dict[str, int] = {}  # the time in each request's row

    @property
    def received(self) -> int:
        return self._web.received[self.url]

    @property
    def lacking(self) -> int:
        """How many records its index names that the last reading could not get, or 1 for pages."""
        return len(self._next.waiting) + bool(self._next.cut)

    @property
    def is_withholding(self) -> bool:
        """Whether one of those has failed, and was neither denied nor only out of date."""
        return bool(self._next.failing or self._next.cut)

    @property
    def unread(self) -> set[str]:
        """The ids of which it may say something that has not been read."""
        return {*map(_id, self._next.waiting), *self._next.damaged}

    def garbled_record_on(self, project: str) -> str:
        """The id of one that cannot be read, and has a project's name in it."""
        name = f'"{_folded(project)}"'
        return next((_id(path) for path, text in self._garbled.items() if name in text), "")

    async def rest(self, seconds: float) -> None:
        """It ends early for a record that has come too late for the last reading."""
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._arrived.wait()
        self._arrived.clear()

    async def news(self, now: float) -> list[Advisory]:
        self._next, self._latest = replace(self._done), int((now + AHEAD_SECONDS) * 10**9)
        try:
            is_index = urlsplit(self.url).path.endswith(INDEX)
            if advisories := await (self._by_index() if is_index else self._by_file()):
                await asyncio.to_thread(self._dates.add, self._next.given)
            return advisories
        except MALFORMED as error:
            raise Trouble(f"{shown(self.url)} cannot be read: {str(error)[:200]}") from None

    def done(self) -> None:
        self._done = self._next

    async def _parse(self, reader: Callable[..., T], *arguments: object) -> T:
        self.parsing += 1
        try:
            return await self._workers.run(reader, *arguments)
        finally:
            self.parsing -= 1

    def _warn(self, unreadable: int, outdated: int) -> None:
        counts = {"cannot be read": unreadable, "are out of date": outdated}
        self.trouble = "; ".join(
            f"{count:,} records of the feed {shown(self.url)} {what}"
            for what, count in counts.items()
            if count
        )

    def _not_superseded(self, batch: FeedBatch) -> list[Advisory]:
        """A cache may serve an earlier record again, which must not undo a later one."""
        advisories, times = [], {}
        for advisory in batch.advisories:
            at = nanoseconds(batch.modified.get(advisory.id, ""))
            if at is None or at >= self._done.given.get(advisory.id, at):
                if at is not None and at < self._dates.at_start.get(advisory.id, at):
                    # A restored catalog may lack its holds.
                    advisory = structs.replace(advisory, partial=True, withdrawn=0)
                elif at is not None and 0 <= at <= self._latest:  # a wrong year must not freeze it
                    times[advisory.id] = at
                    advisory = structs.replace(advisory, modified=at)
                advisories.append(advisory)
        self._next.given = self._done.given | times
        return advisories

    async def _by_file(self) -> list[Advisory]:
        etag, batch = await self._download(self.url, self._done.etag)
        self._next.etag = etag
        if batch is None:
            return []
        _require_records(batch)
        self._next.pages, self._next.cut = (), ""
        if batch.next_page:
            pages = await self._pages_from(batch)
            if self._next.pages and self._next.pages == self._done.pages:
                return []
            batch = await asyncio.to_thread(osv.merged, pages)
        advisories, self._next.damaged = self._not_superseded(batch), batch.damaged
        self._warn(batch.unreadable, len(batch.advisories) - len(advisories))
        self.trouble = "; ".join(filter(None, (self._next.cut, self.trouble)))
        return advisories

    async def _pages_from(self, first: FeedBatch) -> list[FeedBatch]:
        """As far as they can be read. No page's ETag or digest stands for the whole feed."""
        progress, self._done = self._next, replace(self._done, etag="", digest=b"")
        pages, digests, tokens = [first], [progress.digest], set[str]()
        try:
            while token := pages[-1].next_page:
                if token in tokens or len(pages) >= MAX_PAGES:
                    raise ValueError("its pages have no end")
                tokens.add(token)
                _, page = await self._download(_page_url(self.url, token))
                pages.append(_require_records(page))
                digests.append(progress.digest)
            progress.pages = tuple(digests)
        except (KeelError, OSError, *MALFORMED) as error:
            where = f"the feed {shown(self.url)} cannot be read past page {len(pages):,}"
            progress.cut = f"{where}: {str(error)[:200]}"
        progress.etag, progress.digest = "", b""
        return pages

    async def _download(self, url: str, etag: str = "") -> tuple[str, FeedBatch | None]:
        """A file's ETag, and its records unless they are the same as the last time."""
        try:
            return await self._download_to(self._spool, MAX_BYTES, url, etag)
        except DiskTrouble:  # a full disk must not keep advisories from taking effect
            return await self._download_to(Path("/dev/shm"), IN_MEMORY_BYTES, url, etag)

    async def _download_to(
        self, folder: Path, limit: int, url: str, etag: str
    ) -> tuple[str, FeedBatch | None]:
        progress = self._next  # a later reading may have begun by the end
        path = folder / f"keel-feed-{os.urandom(12).hex()}"
        try:
            with naming_disk_trouble(folder):
                path.touch(0o600)
            reply = await self._web.download(url, path, limit, etag, source=self.url)
            if reply.unchanged:
                return etag, None
            if (digest := await self._parse(_digest, path)) == self._done.digest:
                return reply.etag, None
            batch = await self._parse(osv.read_file, path)
            progress.digest = digest
            return reply.etag, batch
        finally:
            path.unlink(missing_ok=True)

    async def _changed_rows(self) -> dict[str, int]:
        """Every row is compared, since a record can be exported long after its own date."""
        done = self._done
        reply = await self._web.page(self.url, etag=done.etag, source=self.url)
        if reply.unchanged:
            return done.waiting
        rows, self._next.bad_rows = await self._parse(_rows, reply.body)
        self._next.etag = reply.etag
        return {path: at for path, at in rows.items() if done.caught_up.get(path) != at}

    async def _beside(self, name: str, get: Callable[[str], Awaitable[T]]) -> T:
        """The index's query may be a token for the whole feed, or sign the index alone."""
        url = urljoin(self.url, name)
        if not (query := urlsplit(self.url).query):
            return await get(url)
        try:
            return await get(f"{url}?{query}")
        except _REFUSALS as first:
            try:
                answer = await get(url)
            except _REFUSALS as second:
                raise second if self._signs_index_alone else first from None
            self._signs_index_alone = True
            return answer

    async def _archive(self, few: bool) -> FeedBatch | None:
        """What all.zip has that is new, or None if it may answer the next time."""
        nothing = FeedBatch([], {}, 0)
        try:
            return (await self._beside("all.zip", self._download))[1] or nothing
        except (Absent, *MALFORMED):
            return nothing
        except (KeelError, OSError) as error:
            return nothing if isinstance(error, Blocked) and few else None

    async def _request(self, path: str, is_prompt: bool) -> FeedBatch | Absent | None:
        name, page = f"./{quote(path)}.json", partial(self._web.page, source=self.url)
        answer: FeedBatch | Absent
        try:
            async with nullcontext() if is_prompt else self._backlog, self._turns.take(path):
                answer = _record_or_garbled(_id(path), (await self._beside(name, page)).body)
        except Absent as error:
            answer = error
        except (Trouble, *MALFORMED):
            return None
        self._arrived.set()
        return answer

    async def _answers(self, rows: dict[str, int]) -> dict[str, FeedBatch | Absent | None]:
        """By row, of all requests that have ended. The others go on, and delay no record."""
        requests, end = self._requests, time.monotonic() + READING_SECONDS
        new = [path for path, at in rows.items() if self._asked_for.get(path) != at]
        for number, path in enumerate(new):
            if path in requests:
                requests.pop(path).cancel()
            if number < PROMPT or len(requests) < MAX_REQUESTS:
                requests[path] = asyncio.create_task(self._request(path, number < PROMPT))
        while waiting := [it for it in requests.values() if not it.done()]:
            self._arrived.clear()
            await asyncio.wait(waiting, timeout=RECORD_SECONDS)
            if not self._arrived.is_set() or time.monotonic() >= end:
                break
        self._arrived.clear()
        ended = [path for path, request in requests.items() if request.done()]
        answers = {path: requests.pop(path).result() for path in ended}
        self._asked_for = {it: at for it, at in (self._asked_for | rows).items() if it in requests}
        return answers

    async def _by_index(self) -> list[Advisory]:
        rows = await self._changed_rows()
        found: dict[str, Advisory] = {}
        dates: dict[str, str] = {}  # of the newest copy that was read of each record
        denied: set[str] = set()

        def is_behind(path: str) -> bool:
            at = nanoseconds(dates.get(_id(path), ""))
            return at is None or at < rows[path]

        def note(name: str, record: FeedBatch) -> None:
            date = record.modified.get(name)
            if date is None or (nanoseconds(date) or 0) < (nanoseconds(dates.get(name, "")) or 0):
                return
            dates[name] = date
            found.update((it.id, it) for it in record.advisories if it.id == name)

        def take(archive: FeedBatch | None) -> bool:
            """False if it may answer the next time."""
            if archive:
                found.update((it.id, it) for it in archive.advisories if it.id not in dates)
                dates.update(archive.modified | dates)
            return archive is not None

        def urgency(path: str) -> tuple[bool, bool, int]:
            is_known = _id(path) in dates or _id(path) in self._done.given
            return path in self._done.tried, is_known or path in self._done.caught_up, -rows[path]

        progress = self._next
        few = sum(self._asked_for.get(path) != at for path, at in rows.items()) <= ONE_BY_ONE
        archived = few or take(await self._archive(few))
        most = len(rows) if archived else ONE_BY_ONE  # which spares most requests
        asked = sorted(filter(is_behind, rows), key=urgency)[:most]
        answers = await self._answers({path: rows[path] for path in asked})
        for path, answer in answers.items():
            if isinstance(answer, Absent):
                denied.add(path)
                if isinstance(answer, _Garbled):
                    self._garbled[path] = answer.text
            elif answer and path in rows:
                note(_id(path), answer)

        unread = frozenset(path for path in rows if _id(path) not in dates)
        due = time.monotonic() >= progress.archive_due or not unread <= progress.not_archived
        if unread and due and few and not progress.archive:
            progress.archive, progress.sought = asyncio.create_task(self._archive(few)), unread
            # Only a first reading waits for it. Later ones must not keep other records waiting.
            patience = ARCHIVE_SECONDS if progress.caught_up else None
            await asyncio.wait([progress.archive], timeout=patience)
        if progress.archive and not progress.archive.done():
            archived = False
        elif task := progress.archive:
            progress.archive = None
            if archived := take(task.result()):
                progress.not_archived = progress.sought
                progress.archive_due = time.monotonic() + ARCHIVE_AGAIN_SECONDS
        progress.failing = tuple(
            path for path in unread if _id(path) not in dates and not (archived and path in denied)
        )
        progress.waiting = waiting = {path: at for path, at in rows.items() if is_behind(path)}
        self._garbled = {it: text for it, text in self._garbled.items() if it in waiting}
        progress.tried = progress.tried.union(answers).intersection(waiting)
        if len(waiting) < len(rows):
            progress.caught_up = progress.caught_up | {
                path: at for path, at in rows.items() if path not in waiting
            }
        outdated = {_id(path) for path in waiting} & dates.keys()
        self._warn(progress.bad_rows + len(waiting) - len(outdated), len(outdated))
        if progress.failing:
            self.trouble += f" (such as {min(progress.failing)[:200]})"
        # What an outdated record names is stopped meanwhile, but it frees nothing.
        usable = [
            structs.replace(it, partial=True, withdrawn=0) if it.id in outdated else it
            for it in found.values()
        ]
        return self._not_superseded(FeedBatch(usable, dates, 0)) if usable else []


def _record_or_garbled(name: str, body: bytes) -> FeedBatch | _Garbled:
    """Another page, such as a proxy's, is no record at all. Raises one of MALFORMED."""
    try:
        batch = osv.read_json(body)
    except MALFORMED:
        if body.lstrip().startswith(b"{"):
            return _Garbled(body)
        raise
    return _Garbled(body) if name in batch.damaged else batch


def _folded(text: str) -> str:
    """So that a name is found in any spelling, and at the end of a package URL."""
    return re.sub(r"[-_.:/]+", "-", re.sub(r'"pkg:\w+/([^"@]+)[^"]*', r'"\1', text.lower()))


def _require_records(batch: FeedBatch | None) -> FeedBatch:
    if batch is None or (batch.unreadable and not batch.modified and not batch.next_page):
        raise ValueError("it holds no OSV record")
    return batch


def _page_url(url: str, token: str) -> str:
    parts = urlsplit(url)
    kept = [it for it in parts.query.split("&") if it and not it.startswith("page_token=")]
    return parts._replace(query="&".join([*kept, f"page_token={quote(token, safe='')}"])).geturl()


def _id(path: str) -> str:
    return path.rpartition("/")[2]


def _digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return file_digest(file, "sha256").digest()


def _rows(body: bytes) -> tuple[dict[str, int], int]:
    """Each record's path and time, and the number of lines that give none.

    In the index of all ecosystems, a path starts with one.
    """
    rows: dict[str, int] = {}
    lines, bad = list(filter(str.strip, body.decode("utf-8-sig", "replace").splitlines())), 0
    for line in lines:
        date, _, path = (cell.strip(' \t"') for cell in line.partition(","))
        if (at := nanoseconds(date)) is None or not path:
            bad += 1
        elif osv.ecosystem_named(path.rpartition("/")[0]) in ("", *BY_OTHERS_NAME):
            rows[path] = max(at, rows.get(path, at))
    if bad == len(lines):
        raise ValueError("it has no row of a time and an id" if lines else "it is empty")
    return rows, bad
