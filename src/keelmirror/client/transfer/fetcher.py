"""Fetching what a call lacks: proofs and small files in batches, and large files one by one."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from os.path import exists
from pathlib import Path
from typing import Protocol, TypeVar

from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.endpoints import Endpoint, in_order
from keelmirror.client.selection.patience import Patience
from keelmirror.client.transfer.batch import Batch, run_each
from keelmirror.client.transfer.cache import Cache
from keelmirror.client.transfer.downloads import CachedDownloads, Downloads, Wanted
from keelmirror.client.transfer.large import LargeFiles
from keelmirror.client.transfer.questions import Questions
from keelmirror.client.transfer.sources import Sources
from keelmirror.ecosystems.manifest import CHUNK, decode_manifest
from keelmirror.errors import KeelError
from keelmirror.verify.evidence import Evidence
from keelmirror.verify.leaves import RELEASE_BYTES, Entry
from keelmirror.verify.proofs import Answer
from keelmirror.wire.frames import INLINE_LIMIT

T = TypeVar("T")

BATCH = 2000  # the larger, the more of their proofs the files share
PARALLEL_BATCHES = 8
PARALLEL_DOWNLOADS = 16
KEPT_LISTED_LEAVES = 30_000
MANIFEST_SECONDS = 3.0  # a large file can do without its chunk hashes


def _split(items: Sequence[T]) -> list[Sequence[T]]:
    """Into batches of even size, so that the first items come first."""
    count = -(-len(items) // BATCH)
    return [items[n::count] for n in range(count)]


class _Part:
    """One request's share of a call's prefixes."""

    def __init__(self, keys: Sequence[bytes]) -> None:
        self.keys, self.proved, self.ended = keys, asyncio.Event(), asyncio.Future[None]()

    def end(self) -> None:
        self.proved.set()
        if not self.ended.done():
            self.ended.set_result(None)


class SharedSmallFiles(Protocol):
    async def obtain(
        self,
        wanted: Iterable[Wanted],
        downloads: Downloads,
        fetch: Callable[[list[Wanted], Downloads], Awaitable[None]],
    ) -> None: ...


class Fetcher:
    shared: SharedSmallFiles | None = None  # the host's cache

    def __init__(
        self,
        link: Link,
        cache: Cache,
        sources: Iterable[tuple[str, str]],
        is_allowed: Callable[[Entry], Awaitable[bool]],
    ) -> None:
        self._link, self._cache = link, cache
        self._sources = Sources(link)
        self._third_parties = [Endpoint(url, ecosystem=name) for name, url in sources]
        self.questions = Questions(link, self._sources, self._third_parties)
        self._listings: dict[bytes, Answer] = {}
        self._underway: dict[bytes, _Part] = {}  # prefixes that some call is fetching
        self._ahead: set[asyncio.Task[None]] = set()
        self.large = LargeFiles(link, self._sources, cache, self._places, is_allowed)

    async def close(self) -> None:
        for task in self._ahead:
            task.cancel()
        await asyncio.gather(*self._ahead, return_exceptions=True)
        await self.large.close()
        await self.questions.close()
        await self._sources.close()

    def begin(self) -> Evidence:
        """Start a call."""
        self._link.reload()
        self._link.check_time()
        return Evidence(self._link.trusted, self._link.facts)

    def _places(self, wanted: Iterable[Wanted]) -> list[Endpoint]:
        names = {each.ecosystem for each in wanted if type(each) is Entry}
        return in_order(
            self._link.mirrors, [p for p in self._third_parties if p.ecosystem in names]
        )

    async def _run(self, batch: Batch, places: list[Endpoint], patience: Patience) -> None:
        if patience.gave_up:
            return
        race = self._link.download(batch, places, patience.timeout)
        if await race.run(wasted=patience.wasted, call=patience):
            patience.wasted = 0
        else:
            patience.give_up(race.trouble())
            patience.is_behind |= batch.is_behind
            patience.is_catching_up = race.is_catching_up()

    async def prove(
        self,
        prefixes: list[bytes],
        evidence: Evidence,
        patience: Patience,
        downloads: Downloads | None = None,
    ) -> bool:
        """Get a usable finding for each prefix, and for `downloads` the files that come along.

        Returns False, with no finding for some, if no mirror delivered in time.
        """
        facts, findings = self._link.facts, evidence.findings
        lacking = evidence.lacking(dict.fromkeys(prefixes))
        shares = bool(downloads and downloads.caches)
        if self._underway and (shares or (evidence.use_facts and not downloads)):
            seconds = patience.optional_seconds()
            if not await self.await_others(lacking, seconds, files=shares):
                patience.wasted += seconds
        if evidence.use_facts and facts.version:
            known = {key: found for key in lacking if (found := facts.get(key))}
            findings.update(known)
            lacking = [key for key in lacking if not evidence.usable(known.get(key))]
        for key in lacking:
            findings.pop(key, None)

        async def run(part: _Part) -> None:
            def go_ahead(large: list[Entry]) -> None:
                if batch.is_proved():
                    part.proved.set()
                if downloads:
                    self._go_ahead(large, evidence, patience, downloads)

            keys = part.keys
            files = {it for it in keys if downloads and downloads.expects(it)}
            files = {it for it in files if not (self.shared or facts.familiar(it))}
            batch = Batch(
                *(self._link, self._sources, self.large.turns, evidence, downloads),
                files=[key for key in keys if key in files],
                prove=[key for key in keys if key not in files],
                listings=self._listings,
                on_large=go_ahead,
                batches=len(parts),
            )
            places = in_order(self._link.mirrors, self._third_parties if files else ())
            await self._run(batch, places, patience)
            part.end()

        parts = [*map(_Part, _split(lacking))]
        mine = {key: part for part in parts for key in part.keys} if shares else {}
        self._underway.update(mine)
        try:
            await run_each(parts, run, PARALLEL_BATCHES)
        finally:
            for key, part in mine.items():
                part.end()
                if self._underway.get(key) is part:
                    del self._underway[key]
        if lacking:
            self._forget_old_listings()
        return all(key in findings for key in lacking)

    async def await_others(self, prefixes: list[bytes], seconds: float, *, files: bool) -> bool:
        """Until the calls that are bringing these into the cache have their proofs, and `files`.
        False if that takes too long.
        """
        keys = (key[:length] for key in prefixes for length in (None, RELEASE_BYTES))
        parts = {key: self._underway[key] for key in keys if key in self._underway}
        if not parts:
            return True
        try:
            async with asyncio.timeout(seconds):
                for key, part in parts.items():
                    await part.proved.wait()
                    found = self._link.facts.get(key) if files else None
                    for leaf in found.leaves if found else ():
                        if type(leaf) is Entry and leaf.size <= INLINE_LIMIT:
                            await self._cache.ahead.arrival(leaf.digest, part.ended)
        except TimeoutError:
            return False
        return True

    def _forget_old_listings(self) -> None:
        count = sum(len(answer.leaves) + 1 for answer in self._listings.values())
        while count > KEPT_LISTED_LEAVES:
            count -= len(self._listings.pop(next(iter(self._listings))).leaves) + 1

    async def obtain(
        self, wanted: Sequence[Wanted], evidence: Evidence, patience: Patience, downloads: Downloads
    ) -> None:
        """Fill the downloads from the cache, the mirrors and third parties, as far as that goes."""
        if not (lacking := [*filter(downloads.lacks, wanted)]):
            return

        async def fetch_small(files: list[Wanted], into: Downloads) -> None:
            async def run(part: Sequence[Wanted]) -> None:
                batch = Batch(
                    *(self._link, self._sources, self.large.turns, evidence, into),
                    blobs=part,
                    batches=len(parts),
                )
                await self._run(batch, self._places(part), patience)

            parts = _split(files)
            await run_each(parts, run, PARALLEL_BATCHES)

        if not downloads.ahead:
            self._go_ahead(lacking, evidence, patience, downloads)
        await downloads.find(lacking)
        small = {it.digest: it for it in lacking if it.size <= INLINE_LIMIT and downloads.lacks(it)}
        if self.shared:
            public = [it for it in small.values() if await self._link.rights.may_share(it)]
            if public:
                await self.shared.obtain(public, downloads, fetch_small)
            for each in public:
                del small[each.digest]
        await fetch_small([*small.values()], downloads)
        while downloads.ahead:
            await asyncio.wait([downloads.ahead[-1]])
            downloads.ahead.pop()
        await self._obtain_large(lacking, evidence, patience, downloads)

    def _go_ahead(
        self, wanted: Iterable[Wanted], evidence: Evidence, patience: Patience, downloads: Downloads
    ) -> None:
        """Start on the large files, so that they travel beside the small ones."""

        async def work() -> None:
            with suppress(KeelError):  # whoever needs them tries again, and then hears of it
                await self._obtain_large(large, evidence, patience, downloads)

        if large := [it for it in wanted if it.size > INLINE_LIMIT and downloads.lacks(it)]:
            downloads.ahead.append(task := asyncio.create_task(work()))
            self._ahead.add(task)
            task.add_done_callback(self._ahead.discard)

    async def _obtain_large(
        self, wanted: Iterable[Wanted], evidence: Evidence, patience: Patience, downloads: Downloads
    ) -> None:
        large = [it for it in wanted if it.size > INLINE_LIMIT and downloads.lacks(it)]
        await downloads.find(large)
        large = sorted(filter(downloads.lacks, large), key=lambda each: -each.size)

        def worthwhile() -> bool:
            return not (patience.gave_up or downloads.doomed) and evidence.stands()

        def arrived(each: Wanted, content: memoryview | Path | None) -> None:
            if content is not None:
                downloads.add(each, content)
                downloads.flush()
                downloads.report(1, 0)

        async def into_memory(each: Wanted) -> None:
            async with self.large.turns.take(each.size):
                if worthwhile():
                    arrived(each, await self.large.in_memory(each, patience, downloads.report))

        async def through_cache(each: Wanted) -> None:
            if path := await self._cache.intact(each.digest):
                downloads.report(0, each.size)
            elif worthwhile():
                job, task = await self.large.start(each, chunks.get(each.digest, ()), patience)
                job.report = downloads.report
                trouble = await asyncio.shield(task)
                if job.ended_for_another_name(each):
                    return await through_cache(each)
                path = job.file
                if trouble and not job.withdrawn:
                    patience.give_up(trouble)
                elif path:
                    patience.wasted = 0
            return arrived(each, path)

        if not downloads.caches:
            uncached = [it for it in large if not exists(self._cache.store.own_file(it.digest))]
            await run_each(uncached, into_memory, PARALLEL_DOWNLOADS)
        if large := [*filter(downloads.lacks, large)]:
            absent = [e for e in large if type(e) is Entry and not self._cache.store.path(e.digest)]
            chunks = {} if patience.gave_up else await self.chunk_hashes(absent, patience)
            await run_each(large, through_cache, PARALLEL_DOWNLOADS)

    async def chunk_hashes(
        self, entries: Sequence[Entry], patience: Patience
    ) -> dict[bytes, Sequence[bytes]]:
        """By digest, for the large files whose manifests can be had at once."""
        manifests = [
            (entry, entry.manifest)
            for entry in entries
            if entry.manifest and entry.size > CHUNK and not entry.manifest_stopped
        ]
        downloads = CachedDownloads(self._cache, large=False)
        brief = Patience(min(MANIFEST_SECONDS, patience.optional_seconds()))
        await self.obtain([blob for _, blob in manifests], self.begin(), brief, downloads)
        if brief.gave_up:
            patience.wasted += brief.timeout
        found: dict[bytes, Sequence[bytes]] = {}
        for entry, blob in manifests:
            with suppress(KeyError, KeelError):
                chunks = decode_manifest(bytes(downloads.get(blob.digest))).chunks
                if len(chunks) == -(-entry.size // CHUNK):
                    found[entry.digest] = chunks
        return found
