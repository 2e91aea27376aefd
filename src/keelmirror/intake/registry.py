"""One upstream registry: its pages, and its files once they are checked."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Callable, Collection
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from urllib.parse import unquote, urlsplit

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.archives import InspectedArchive, hash_file
from keelmirror.ecosystems.upstream import (
    MALFORMED,
    MAX_FILES,
    IndexPage,
    Remote,
    TemplatedUpstream,
)
from keelmirror.intake.conditions import meets
from keelmirror.intake.examining import examine
from keelmirror.intake.web import (
    Absent,
    Blocked,
    Declined,
    Deferred,
    NotFound,
    Silent,
    Trouble,
    Web,
    WebPage,
    shown,
)
from keelmirror.intake.work import ProcessPool
from keelmirror.verify.leaves import Blob
from keelmirror.wire.wants import Condition
from keelmirror.wire.writes import MAX_FILE_BYTES

SMALL_PAGE_BYTES = 64 << 10
SETTINGS_SECONDS = 60.0
Reader = Callable[[str, str, bytes], IndexPage]


class Unsent(Trouble):
    """A file is listed, and its address says that there is no such file."""


class Registry:
    """Its `name` is an ecosystem, or ECOSYSTEM:SOURCE for one besides the default upstream."""

    def __init__(self, name: str, base: str, web: Web, workers: ProcessPool, spool: Path) -> None:
        self.name, self.base, self.web = name, base, web
        self.ecosystem, _, self.source = name.partition(":")
        self.protocol = ecosystem(self.ecosystem).upstream()
        public = urlsplit(base).hostname in ecosystem(self.ecosystem).public_hosts
        self.changes = self.protocol.PUBLIC_CHANGES if public else ""
        self.logs_in = web.logs_in(base)
        self._workers, self._spool = workers, spool
        self.deferred: set[str] = set()  # the projects that it last redirected to another upstream
        # Only an end mark says for good how it writes pages: it may give up JSON for bare links.
        self.on_whole_page: Callable[[bool], None] = lambda is_closed: None
        self._settings, self._settings_due, self._reading_settings = b"", 0.0, asyncio.Lock()

    async def page(self, project: str, etag: str = "") -> IndexPage | None:
        """None if it still has that ETag. Raises Absent or Trouble."""
        url = self.protocol.page_url(self.base, project)
        try:
            reply = await self.web.page(url, self.protocol.ACCEPT, etag, source=self.base)
        except Deferred:
            self.deferred.add(project)
            raise
        except NotFound as error:
            self._check_address(project, error.url)
            raise Absent("the upstream registry does not have it") from None
        self.deferred.discard(project)
        if reply.unchanged:
            return None
        page = await self._read(self.protocol.read_page, project, reply)
        if not page.files:
            self._check_address(project, reply.url)
        elif not page.open_ended:
            self.on_whole_page(page.is_closed)
        return page

    async def look(self, project: str, etag: str = "") -> IndexPage | None:
        """As `page`, for a project that came from here, of which anything may be taken down.

        A new name is never asked for in this way, lest a refusal pass it to the next upstream.
        """
        try:
            return await self.page(project, etag)
        except Deferred:  # as it also does while its storage is away
            raise Trouble(
                f"it redirects {project} to another upstream. If that is where the project belongs,"
                f" leave it out of `--upstream-names '{self.name}=NAMES'`"
            ) from None
        except Blocked as error:
            if error.status in self.protocol.TAKEDOWNS:
                raise Absent(str(error)) from None
            raise

    async def dated(self, page: IndexPage) -> IndexPage:
        """With each file's time of upload, where that takes more than the page."""
        return page

    async def has_unlisted(self, project: str, version: str) -> bool:
        """Whether it has a version that a look lacks. npm's cached page can be minutes behind."""
        return bool(await self.version(project, version))

    async def names(self, failed: Callable[[Trouble], object] = id) -> list[str] | None:
        """Its own list of its projects, if one could be read. Raises Silent.

        `failed` hears of the answers that do not show that it has no list.
        """
        return await self._names_at(self.protocol.NAME_LISTS, failed)

    async def search(self) -> list[str]:
        """Some of its projects, if it has a search. Finding none shows nothing. Raises Silent."""
        return await self._names_at(self.protocol.SEARCHES, id) or []

    async def _names_at(
        self, paths: tuple[str, ...], failed: Callable[[Trouble], object]
    ) -> list[str] | None:
        names = None
        for path in paths:
            try:
                reply = await self.web.page(
                    self.base + path, self.protocol.ACCEPT, source=self.base
                )
                if names := await asyncio.to_thread(self.protocol.read_names, reply.body):
                    return names
            except Silent:
                raise
            except (Absent, Declined, *MALFORMED):
                continue
            except Trouble as trouble:
                failed(trouble)
        return names

    async def version(self, project: str, version: str) -> IndexPage | None:
        """A page with one version alone, where the registry has such a thing."""
        if url := self.protocol.version_url(self.base, project, version):
            with suppress(Absent, Trouble):
                reply = await self.web.page(url, self.protocol.ACCEPT, source=self.base)
                return await self._read(self.protocol.read_version, project, reply)
        return None

    async def files_of(self, project: str, versions: Collection[str]) -> list[Remote]:
        """At least all those of some versions. Raises Absent or Trouble."""
        return page.files if (page := await self.page(project)) else []

    async def is_up(self) -> bool:
        """Whether the registry itself answers, and not some page that stands in for it."""
        url, accept = self.base + self.protocol.PROBE, self.protocol.ACCEPT
        with suppress(*MALFORMED):
            start = await self.web.start_of(url, accept, source=self.base)
            return bool(self.protocol.is_registry(start))
        return False

    async def _read(self, reader: Reader, project: str, reply: WebPage) -> IndexPage:
        arguments = project, reply.url, reply.body
        try:
            if len(reply.body) <= SMALL_PAGE_BYTES:
                page = reader(*arguments)
            else:
                page = await self._workers.run(reader, *arguments)
        except MALFORMED as error:
            raise Trouble(f"{shown(reply.url)} cannot be read: {str(error)[:200]}") from None
        if len(page.files) > MAX_FILES:
            raise Trouble(f"{shown(reply.url)} lists more than {MAX_FILES:,} files")
        return page._replace(etag=reply.etag)

    @asynccontextmanager
    async def file(self, remote: Remote) -> AsyncIterator[tuple[InspectedArchive, Path]]:
        async with self._download(remote) as (path, encoding):
            yield await self._workers.run(examine, remote, path, encoding), path

    async def meets(self, condition: Condition, remote: Remote, path: Path) -> bool:
        """`path` has its bytes."""
        return await self._workers.run(meets, condition, path, remote.filename)

    async def digest(self, remote: Remote) -> bytes:
        """Its SHA-256, which takes a download if the registry states none."""
        if stated := remote.seen.digest:
            return stated
        async with self.file(remote) as (found, _):
            return found.entry.digest

    async def modified(self, remote: Remote) -> int:
        """Its Last-Modified, or 0. Raises Silent."""
        try:
            return (await self.web.status(await self._url_of(remote), source=self.base)).modified
        except Silent:
            raise
        except (Absent, Trouble):
            return 0

    async def blob(self, remote: Remote) -> Blob:
        """What it sends for a file, whatever that is."""
        async with self._download(remote) as (path, _):
            return (await self._workers.run(hash_file, path))[0]

    async def size_of(self, remote: Remote) -> int:
        """By a HEAD request. 0 if that does not tell."""
        with suppress(Absent, Declined, Blocked):
            return (await self.web.status(await self._url_of(remote), source=self.base)).size
        return 0

    @asynccontextmanager
    async def _download(self, remote: Remote) -> AsyncIterator[tuple[Path, str]]:
        path = self._spool / os.urandom(12).hex()
        limit = 2 * remote.size + (1 << 20) if remote.size else MAX_FILE_BYTES
        try:
            try:
                url = await self._url_of(remote)
                reply = await self.web.download(
                    url, path, limit, source=self.base, hashed=bool(remote.hashes)
                )
            except Absent as error:
                self._settings_due = 0.0
                raise Unsent(f"{error}, although it is listed") from None
            yield path, reply.encoding
        finally:
            path.unlink(missing_ok=True)

    async def _url_of(self, remote: Remote) -> str:
        if not isinstance(self.protocol, TemplatedUpstream):
            return remote.url
        url = self.base + self.protocol.PROBE
        async with self._reading_settings:
            if time.monotonic() >= self._settings_due:
                self._settings = (await self.web.page(url, source=self.base)).body
                self._settings_due = time.monotonic() + SETTINGS_SECONDS
        try:
            return self.protocol.file_url(self._settings, remote)
        except MALFORMED as error:
            self._settings_due = 0.0
            raise Trouble(f"{shown(url)} cannot be read: {str(error)[:200]}") from None

    def _check_address(self, project: str, url: str) -> None:
        """Only a project's own page can deny it: here, or at a registry that this one defers to."""
        path = unquote(urlsplit(url).path).removesuffix("/index.html").rstrip("/")
        if not path.endswith(unquote(self.protocol.page_url("", project)).rstrip("/")):
            raise Trouble(f"it redirects to {shown(url)}, which is no page of {project}")
