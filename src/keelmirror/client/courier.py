"""Fetching what a call lacks: proofs and small files in batches, and large files one by one."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import TypeVar

from keelmirror.client.batch import Batch, Errand
from keelmirror.client.cache import Basket, Cache
from keelmirror.client.large import LargeFiles
from keelmirror.client.link import Link
from keelmirror.client.places import Place, in_order
from keelmirror.client.race import Race
from keelmirror.client.sources import Sources
from keelmirror.ecosystems.manifest import CHUNK, decode_manifest
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import RELEASE_BYTES, Blob, Entry
from keelmirror.verify.proofs import Answer
from keelmirror.wire.frames import INLINE_LIMIT

T = TypeVar("T")

BATCH = 1000  # the larger, the more of their proofs the files share
PARALLEL_BATCHES = 8
PARALLEL_DOWNLOADS = 16
PROOF_BYTES = 500  # about what proving a file again costs
KEPT_LISTED_LEAVES = 30_000
MANIFEST_SECONDS = 3.0  # a large file can do without its chunk hashes


def _split(items: Sequence[T]) -> list[Sequence[T]]:
    """Into batches of even size."""
    count = -(-len(items) // BATCH)
    return [items[len(items) * n // count : len(items) * (n + 1) // count] for n in range(count)]


async def _each(items: Sequence[T], work: Callable[[T], Awaitable[None]], at_once: int) -> None:
    if len(items) == 1:
        return await work(items[0])
    queue = iter(items)

    async def worker() -> None:
        for item in queue:
            await work(item)

    workers = [asyncio.create_task(worker()) for _ in items[:at_once]]
    try:
        await asyncio.gather(*workers)
    finally:
        for task in workers:
            task.cancel()
    return None


class Courier:
    def __init__(
        self,
        link: Link,
        cache: Cache,
        sources: Iterable[tuple[str, str]],
        is_allowed: Callable[[Entry], Awaitable[bool]],
    ) -> None:
        self._link, self._cache = link, cache
        self._sources = Sources()
        self._third_parties = [Place(url, ecosystem=name) for name, url in sources]
        self._listings: dict[bytes, Answer] = {}
        self._underway: dict[bytes, asyncio.Event] = {}  # prefixes that some call is fetching
        self._ahead: set[asyncio.Task[None]] = set()
        self.large = LargeFiles(link, self._sources, cache, self._places, is_allowed)

    async def close(self) -> None:
        for task in self._ahead:
            task.cancel()
        await asyncio.gather(*self._ahead, return_exceptions=True)
        await self.large.close()
        await self._sources.close()

    def errand(self, basket: Basket | None = None, timeout: float | None = None) -> Errand:
        """Start a call."""
        self._link.reload()
        self._link.start_timing()
        basket = basket or Basket(self._cache, keep=False)
        return Errand(
            self._link, self._sources, basket, self._listings, timeout or self._link.timeout
        )

    def _places(self, wanted: Iterable[Entry | Blob]) -> list[Place]:
        names = {each.ecosystem for each in wanted if type(each) is Entry}
        return in_order(
            self._link.mirrors, [p for p in self._third_parties if p.ecosystem in names]
        )

    async def _run(self, errand: Errand, batch: Batch, places: list[Place]) -> None:
        if errand.gave_up:
            return
        race = Race(batch, places, errand.timeout, self._link.scouts)
        if await race.run(wasted=errand.wasted):
            errand.wasted = 0
        else:
            errand.gave_up, errand.trouble = True, race.trouble()

    async def prove(
        self, errand: Errand, prefixes: list[bytes], *, with_bytes: bool = False
    ) -> bool:
        """Get a usable finding for each prefix, with the small files that come along.

        Returns False, with no finding for some, if no mirror delivered in time.
        """
        facts, evidence, findings = self._link.facts, errand.evidence, errand.evidence.findings
        lacking = [key for key in dict.fromkeys(prefixes) if not evidence.usable(findings.get(key))]
        if self._underway and with_bytes:
            keys = (key[:length] for key in lacking for length in (None, RELEASE_BYTES))
            try:
                async with asyncio.timeout(patience := errand.optional_seconds()):
                    for event in {self._underway[key] for key in keys if key in self._underway}:
                        await event.wait()
            except TimeoutError:
                errand.wasted += patience
        if evidence.use_facts:
            known = {key: found for key in lacking if (found := facts.get(key))}
            errand.record_bytes = max(errand.record_bytes, PROOF_BYTES * len(known))
            findings.update(known)
            lacking = [key for key in lacking if not evidence.usable(known.get(key))]
        for key in lacking:
            findings.pop(key, None)

        async def run(part: tuple[Sequence[bytes], asyncio.Event]) -> None:
            keys, ended = part
            files = dict.fromkeys(key for key in keys if with_bytes and not facts.familiar(key))
            batch = Batch(errand, list(files), [key for key in keys if key not in files])
            if with_bytes:
                batch.on_large = lambda entries: self._go_ahead(errand, entries)
            await self._run(
                errand, batch, in_order(self._link.mirrors, self._third_parties if files else ())
            )
            ended.set()

        parts = [(keys, asyncio.Event()) for keys in _split(lacking)]
        mine = {key: ended for keys, ended in parts for key in keys} if with_bytes else {}
        self._underway.update(mine)
        try:
            await _each(parts, run, PARALLEL_BATCHES)
        finally:
            for key, ended in mine.items():
                ended.set()
                if self._underway.get(key) is ended:
                    del self._underway[key]
        if lacking:
            self._forget_old_listings()
        return all(key in findings for key in lacking)

    def _forget_old_listings(self) -> None:
        count = sum(len(answer.leaves) + 1 for answer in self._listings.values())
        while count > KEPT_LISTED_LEAVES:
            count -= len(self._listings.pop(next(iter(self._listings))).leaves) + 1

    async def obtain(self, errand: Errand, wanted: Sequence[Entry | Blob]) -> None:
        """Fill the basket from the cache, the mirrors and third parties, as far as that goes."""
        basket = errand.basket
        lacking = {each.digest: each for each in wanted if errand.lacks(each)}.values()
        if not lacking:
            return
        small = [each for each in lacking if each.size <= INLINE_LIMIT]

        async def fetch_small(part: Sequence[Entry | Blob]) -> None:
            await self._run(errand, Batch(errand, blobs=part), self._places(part))

        if not errand.ahead:
            self._go_ahead(errand, lacking)
        basket.take_cached(each.digest for each in small)
        absent = [each for each in small if each.digest not in basket]
        await _each(_split(absent), fetch_small, PARALLEL_BATCHES)
        while errand.ahead:
            await asyncio.wait([errand.ahead.pop()])
        await self._obtain_large(errand, lacking)

    def _go_ahead(self, errand: Errand, wanted: Iterable[Entry | Blob]) -> None:
        """Start on the large files, so that they travel beside the small ones."""

        async def work() -> None:
            with suppress(KeelError):  # whoever needs them tries again, and then hears of it
                await self._obtain_large(errand, large)

        if errand.large and (large := [each for each in wanted if each.size > INLINE_LIMIT]):
            errand.ahead.append(task := asyncio.create_task(work()))
            self._ahead.add(task)
            task.add_done_callback(self._ahead.discard)

    async def _obtain_large(self, errand: Errand, wanted: Iterable[Entry | Blob]) -> None:
        basket = errand.basket
        large = [each for each in wanted if each.size > INLINE_LIMIT and errand.lacks(each)]
        large.sort(key=lambda each: -each.size)

        async def fetch_large(each: Entry | Blob) -> None:
            path = await self._cache.intact(each.digest)
            if path:
                basket.report(0, each.size)
            elif not (errand.gave_up or errand.doomed) and errand.evidence.stands():
                job, task = self.large.start(each, chunks.get(each.digest, ()), errand.wasted)
                job.report = basket.report
                trouble = await asyncio.shield(task)
                path = self._cache.store.path(each.digest) if job.complete else None
                if trouble and not job.withdrawn:
                    errand.gave_up, errand.trouble = True, trouble
                elif path:
                    errand.wasted = 0
            if path:
                basket.add_file(each.digest, path)
                basket.report(1, 0)

        if large:
            absent = [e for e in large if type(e) is Entry and not self._cache.store.path(e.digest)]
            chunks = {} if errand.gave_up else await self.chunk_hashes(errand, absent)
            await _each(large, fetch_large, PARALLEL_DOWNLOADS)

    async def chunk_hashes(
        self, call: Errand, entries: Sequence[Entry]
    ) -> dict[bytes, Sequence[bytes]]:
        """By digest, for the large files whose manifests can be had at once."""
        manifests = [
            (entry, entry.manifest)
            for entry in entries
            if entry.manifest and entry.size > CHUNK and not entry.manifest_stopped
        ]
        errand = self.errand(Basket(self._cache), min(MANIFEST_SECONDS, call.optional_seconds()))
        await self.obtain(errand, [blob for _, blob in manifests if blob.size <= INLINE_LIMIT])
        if errand.gave_up:
            call.wasted += errand.timeout
        found: dict[bytes, Sequence[bytes]] = {}
        for entry, blob in manifests:
            with suppress(KeyError, KeelError):
                chunks = decode_manifest(bytes(errand.basket.get(blob.digest))).chunks
                if len(chunks) == -(-entry.size // CHUNK):
                    found[entry.digest] = chunks
        return found
