"""An upstream whose pages name only versions, so that its files are looked for by their address."""

import asyncio
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import (
    MALFORMED,
    AddressedUpstream,
    FileStatus,
    IndexPage,
    Remote,
    pack_document,
)
from keelmirror.intake.registry import Registry
from keelmirror.intake.web import (
    Absent,
    Blocked,
    Deferred,
    NotFound,
    Trouble,
    Unauthorized,
    Web,
    shown,
)
from keelmirror.intake.work import ProcessPool
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Entry
from keelmirror.wire.policy import AGE

RECHECKED = 4  # at each look, of the files that were there before
FILE_WITNESSES = 3
DATED_AT_ONCE = 16


@contextmanager
def _unless_absent(optional: bool) -> Iterator[None]:
    try:
        yield
    except NotFound:
        pass
    except Blocked as error:
        if not (optional and error.status == 403):
            raise
    except Unauthorized:
        if not optional:
            raise


class AddressedRegistry(Registry):
    """Such a page may leave out any version, or not exist. So `page` adds the catalog's files that
    are still there, and the rest of intake can take it for complete.
    """

    protocol: AddressedUpstream

    def __init__(
        self,
        name: str,
        base: str,
        web: Web,
        workers: ProcessPool,
        spool: Path,
        known: Callable[[Target], Collection[Entry]],
    ) -> None:
        super().__init__(name, base, web, workers, spool)
        self._known = known
        # By project and version, a file that was there. The least recently seen come first.
        self._seen: dict[str, dict[str, Remote]] = {}
        self._checked: dict[str, dict[str, Remote]] = {}  # likewise admitted files, by their name

    async def read(self, url: str, *, optional: bool = False) -> bytes | None:
        with _unless_absent(optional):
            return (await self.web.page(url, source=self.base)).body
        return None

    async def status(self, url: str, *, optional: bool = False) -> FileStatus | None:
        with _unless_absent(optional):
            return await self.web.status(url, source=self.base)
        return None

    async def dated(self, page: IndexPage) -> IndexPage:
        """By the catalog, or else by asking for the file. One that fails stays without a date.

        That makes the page `unsure`, unless the file is only blocked while others have dates.
        """
        if not page.files:
            return page
        entries = self._known(Target(self.ecosystem, page.files[0].project))
        # One that was listed without a date has that of its listing, which may be why it is held.
        sure = (it for it in entries if not any(hold.id == AGE for hold in it.holds))
        times = {it.filename: it.published for it in sure if it.published}

        failed: dict[str, Trouble] = {}

        async def date(file: Remote) -> None:
            try:
                if status := await self.status(file.url):
                    stated = partial(self.protocol.stated_date, self, Target.of(file.seen).release)
                    times[file.filename] = status.modified or await stated()
            except Trouble as error:
                failed[file.version] = error

        await each([it for it in page.files if it.filename not in times], date, DATED_AT_ONCE)
        files = [it._replace(published=times.get(it.filename, 0)) for it in page.files]
        unsure = [
            (it, str(why)) for it, why in failed.items() if not (times and type(why) is Blocked)
        ]
        return page._replace(files=files, unsure=(*page.unsure, *unsure))

    async def release(self, wanted: Target) -> list[Remote]:
        try:
            files = await self.protocol.find_files(self, wanted)
        except MALFORMED as error:
            why = str(error)[:200]
            raise Trouble(
                f"{shown(self.base)} says what cannot be read of {wanted}: {why}"
            ) from None
        for file in files[:1]:
            self._seen.setdefault(file.project, {})[file.version] = file
        return files

    async def version(self, project: str, version: str) -> IndexPage | None:
        files = await self.release(Target(self.ecosystem, project, version))
        return IndexPage(files) if files else None

    async def files_of(self, project: str, versions: Collection[str]) -> list[Remote]:
        known = (it for it in self._known(Target(self.ecosystem, project)) if not it.digest)
        wanted = {it.version: Target.of(it) for it in known if it.version in versions}
        return [
            it for some in await asyncio.gather(*map(self.release, wanted.values())) for it in some
        ]

    async def page(self, project: str, etag: str = "") -> IndexPage | None:
        page = IndexPage([], document=pack_document({}, self.protocol.page_url(self.base, project)))
        try:
            if (listed := await super().page(project, etag)) is None:
                return None
            page = listed
        except Absent:
            pass
        except Blocked as error:
            if not (error.status in self.protocol.TAKEDOWNS and self._files(project)):
                raise
        known = self._files(project)
        seen = self._seen.setdefault(project, {})
        files = [*known, *seen.values()]
        unnamed = {it.version: it for it in files if it.version not in page.named}
        there = page.named | await self._still_there(seen, unnamed)
        if not seen:
            self._seen.pop(project, None)
        if not there:
            raise Absent("the upstream registry does not have it")
        found = {(it.version, it.filename): it for it in [*known, *files, *page.files]}
        return page._replace(
            files=[it for it in found.values() if it.version in there],
            etag="" if unnamed else page.etag,
        )

    async def look(self, project: str, etag: str = "") -> IndexPage | None:
        """A page may go on naming what has been deleted, so admitted files are asked for too."""
        entries = self._known(Target(self.ecosystem, project))
        admitted = {it.filename: it for it in entries if it.has_bytes}
        if not (page := await super().look(project, "" if admitted else etag)):
            return None
        files = {it.filename: it for it in page.files if it.filename in admitted}
        checked, unsure = self._checked.pop(project, {}), dict[str, str]()
        try:
            gone = files.keys() - await self._still_there(checked, files, unsure)
        finally:
            if checked:
                self._checked[project] = checked
        if versions := {files[it].version for it in gone}:
            # With its other files gone too, the release is held, and not each file of it.
            rest = {it.filename: it for it in page.files if it.version in versions}
            gone = rest.keys() - await self._still_there({}, rest, unsure)
        kept = [it for it in page.files if it.filename not in gone]
        if gone:
            await self._require_a_file(kept)
        # Those that were asked for last, so that each has its turn.
        latest = [checked[it] for it in islice(reversed(checked), RECHECKED) if it in admitted]
        changed = await asyncio.gather(*(self._changed(it, admitted[it.filename]) for it in latest))
        return page._replace(
            files=kept,
            named=frozenset(),
            unsure=tuple(unsure.items()),
            changed=tuple(filter(None, changed)),
        )

    async def _changed(self, file: Remote, entry: Entry) -> Remote | None:
        """The file, if its checksum or else its size is no longer that of the admitted bytes."""
        with suppress(Trouble):  # the look itself has said so
            file = file._replace(hashes=await self.protocol.hashes_of(self, file))
            if file.hashes and file.is_comparable(entry):
                return file if file.contradicts(entry) else None
            if (status := await self.status(file.url)) and status.size not in (0, entry.size):
                return file
        return None

    async def has_unlisted(self, project: str, version: str) -> bool:
        return False  # the look has asked for it

    def _files(self, project: str) -> list[Remote]:
        entries = self._known(Target(self.ecosystem, project))
        return [self.protocol.remote(self.base, Target.of(it)) for it in entries]

    async def _require_a_file(self, own: list[Remote]) -> None:
        """Raises Trouble if it may have lost all its files, as when their storage is down."""
        others = (next(reversed(it.values())) for it in reversed(self._checked.values()))
        for file in [*own[-FILE_WITNESSES:], *islice(others, FILE_WITNESSES)]:
            with suppress(Trouble):
                if await self.status(file.url):
                    return
        raise Trouble("it lists versions, and has none of the files that it is asked for")

    async def _is_there(self, file: Remote) -> bool:
        """A takedown blocks all of a version. One blocked file is a fault on the way to it."""
        try:
            return bool(await self.web.status(file.url, source=self.base))
        except Deferred:  # which shows no removal
            return True
        except NotFound:
            return False
        except Blocked as error:
            if error.status not in self.protocol.TAKEDOWNS:
                raise
            for other in self._known(Target.of(file.seen).release):
                url, answers = self.protocol.usual_url(self.base, Target.of(other)), None
                with suppress(Blocked):
                    answers = other.filename != file.filename and await self.status(url)
                if answers:
                    raise
            return False

    async def _still_there(
        self,
        seen: dict[str, Remote],
        files: dict[str, Remote],
        unsure: dict[str, str] | None = None,
    ) -> set[str]:
        """The keys of those that are. It asks for a few seen before, or all if one has gone.

        Given `unsure`, one that fails counts as there, and its version is noted with the cause.
        """
        failed = set()

        async def ask(key: str) -> bool:
            try:
                found = await self._is_there(files[key])
            except Trouble as error:
                if unsure is None:
                    raise
                unsure[files[key].version] = str(error)
                failed.add(key)
                seen.pop(key, None)
                return True
            seen.pop(key, None)
            if found:
                seen[key] = files[key]
            return found

        before = [it for it in seen if it in files]
        await asyncio.gather(*map(ask, files.keys() - seen))
        if not all(await asyncio.gather(*map(ask, before[:RECHECKED]))):
            await asyncio.gather(*map(ask, before[RECHECKED:]))
        return files.keys() & seen | failed
