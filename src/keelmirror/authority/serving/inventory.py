"""Keeping a replica's blobs in step with its catalog: none missing, and none of no use."""

import asyncio
import logging
import time
from collections.abc import AsyncGenerator, Callable, Collection, Iterable, Iterator
from contextlib import aclosing, suppress
from functools import cached_property
from itertools import chain, islice

from aiohttp import web

from keelmirror.authority.blobs.origin import LOOKUP, OriginStore
from keelmirror.authority.blobs.stores.store import BadCopy
from keelmirror.authority.rules import lost_files
from keelmirror.authority.serving import unrestored
from keelmirror.authority.serving.checkpoint import Mark
from keelmirror.authority.serving.counting import blobs_named, find_lacking
from keelmirror.authority.serving.holders import Holders
from keelmirror.authority.serving.receipts import KEPT_ENTRIES
from keelmirror.blobs.store import DiskTrouble
from keelmirror.catalog.view import View
from keelmirror.consensus.driver import LogStatus
from keelmirror.ecosystems.targets import Target
from keelmirror.node.held_blobs import UNSERVED, HeldSource
from keelmirror.node.pulling import BlobSource, NodeSource, copy_blobs
from keelmirror.node.server import reply
from keelmirror.node.serving import Arrival
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.trust.tokens import auditing_token
from keelmirror.verify.leaves import Blob, Entry, Pending, Project, State, Tombstone, decode_leaves
from keelmirror.verify.records import decode_delta
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Shortfall
from keelmirror.wire.writes import Missing

log = logging.getLogger(__name__)

PATIENCE = 5
NAMED = 20
RETRY_SECONDS = 1
STEP = LOOKUP // 4  # leaves, each with up to three blobs
LARGE_CATALOG = 20_000  # leaves; fewer are counted before other processes could start
MOST_REMEMBERED = 100_000  # missing blobs, or orphans; any more wait for the next pass
COLLECT_AGES = 40  # orphans are looked for once in this many `max-age`: an hour
_STOPS = {it.__struct_config__.tag for it in (Tombstone, Pending)}  # which name no blob


def _is_named(view: View, digest: bytes) -> bool:
    """Not by the cache of sizes, which keeps a page or a manifest that has been replaced."""
    found = view.blob(digest)
    return found is not None and found[0] is not State.REVOKED


def _in_turn(urls: list[str], turn: int) -> list[str]:
    return [urls[turn % len(urls)]] if urls else []


class BlobInventory:
    """Fetches every blob that the catalog names, but for files that have moved to the stores."""

    def __init__(
        self,
        origin: OriginStore,
        caller: Caller,
        peers: list[str],
        mirrors: Callable[[], list[str]] = list,
    ) -> None:
        self._origin, self._signed_catalog, self._caller = origin, origin.signed_catalog, caller
        self._peers, self._holders = peers, Holders(caller, peers)
        self._mirrors, self._turn = mirrors, 0  # they may still have what every replica has lost
        self._missing: set[Blob] = set()
        self._lost = lost_files.LostBlobs()  # missing too, and marked so in the catalog
        self._checked = 0  # the version up to which what is in neither is here
        self._refetched = 0.0  # when some that are lost were last looked for in vain
        self._counted = False  # by going through the whole catalog, and not on the mark's word
        self._restarts = 0
        self._mark: Mark | None = None  # a backup keeps none
        self._relaying: set[bytes] = set()
        self._counts_files = True  # with stores, a mark spares asking them about each file again
        self.on_stocked: Callable[[Iterable[bytes]], None] = lambda digests: None

    def warning(self) -> str | None:
        if self._missing:
            count, owners = len(self._missing), self._owners(self._missing)
            return f"bad disk: {count:,} blobs are missing, and are being fetched{owners}"
        if self._lost:
            return (
                f"a restore has lost {len(self._lost):,} blobs{self._owners(self._lost)}."
                " Publish or import their files again, or revoke them"
            )
        if not self._checked or (
            not self._counted and self._checked < self._signed_catalog.view().version
        ):
            return "its blobs are still being counted"
        return None if self._counted else "its older blobs are being counted again after a start"

    def _owners(self, blobs: Collection[Blob]) -> str:
        """The first files and projects that lack something."""
        view, names = self._signed_catalog.view(), set[str]()
        for blob in islice(blobs, NAMED):
            leaves = (it for _, it in view.indexed(blob.digest) if isinstance(it, Entry | Project))
            names.update(str(Target.of(leaf)) for leaf in islice(leaves, 1))
        more = " and more" * (len(blobs) > NAMED)
        return f": of {', '.join(sorted(names))}{more}" if names else ""

    async def serve_missing(self, request: web.Request) -> web.Response:
        return reply(Missing([*self._missing, *self._lost]))

    def stocked(self) -> int:
        """The version up to which every blob is here, if only on the mark's word, or 0."""
        return 0 if self._missing or self._lost else self._checked

    def whole(self) -> int:
        """The same, once they have all been counted."""
        return self.stocked() if self._counted else 0

    def shortfall(self) -> Shortfall | None:
        if not (self._counted and (self._missing or self._lost)):
            return None
        digests = {blob.digest for blob in self._missing}
        checksum = (self._lost.checksum + sum(map(lost_files.summand, digests))) % (1 << 63)
        return Shortfall(self._checked, checksum, digests <= self._unrestored)

    def has_counted(self, version: int) -> bool:
        return self._counted and self._checked >= version

    def unmarked(self) -> list[bytes]:
        """The digests of the missing blobs that the catalog did not call lost when last read."""
        return [blob.digest for blob in self._missing]

    def found_among(self, marked: set[bytes]) -> set[bytes]:
        """Ask only once the version with those marks has been counted."""
        if len(marked) == len(self._lost) and not self._missing:
            return set()
        return marked.difference(it.digest for it in chain(self._lost, self._missing))

    @cached_property
    def _unrestored(self) -> set[bytes]:
        return unrestored.read(self._signed_catalog.config)

    def start_over(self) -> None:
        self._checked, self._counted, self._counts_files = 0, False, True
        self._restarts += 1

    def lost(self, digests: Iterable[bytes]) -> None:
        view = self._signed_catalog.view()
        for digest in digests:
            if (size := self._origin.guarded.size(view, digest)) is not None:
                self._remember(Blob(digest, size))

    def _remember(self, blob: Blob) -> bool:
        """False if there is no room."""
        if lost_files.is_lost(self._signed_catalog.view(), blob.digest):
            self._missing.discard(blob)
            self._lost.add(blob)
        elif blob in self._lost or len(self._missing) <= MOST_REMEMBERED:
            self._lost.discard(blob)
            self._missing.add(blob)
        return blob in self._missing or blob in self._lost

    async def _remember_all(self, blobs: list[Blob]) -> list[Blob]:
        """Returns those for which there is no room."""
        pace, left = TimeSlicer(), []
        for blob in blobs:
            if not self._remember(blob):
                left.append(blob)
            if pace.due():
                await pace.rest()
        return left

    async def run(self, serving: Callable[[], bool]) -> None:
        while True:
            await self._signed_catalog.briefly(RETRY_SECONDS, version=self._checked + 1)
            if not serving():  # an old catalog would have revoked bytes fetched again
                await asyncio.sleep(0.1)
                continue
            try:
                if self._mark is None:
                    await self._resume()
                await self.fill()
                if self._missing:
                    await asyncio.sleep(RETRY_SECONDS)
            except DiskTrouble as error:
                self._origin.failed(error)
                await asyncio.sleep(RETRY_SECONDS)

    async def _resume(self) -> None:
        """Counting millions of blobs takes long, so first fetch what is new since the mark."""
        mark = Mark(self._origin)
        if found := await mark.read():
            await self._remember_all(found.missing)
            self._checked = await self._check_changes(found.version)
            self._counts_files = not (self._checked and self._origin.stores)
        self._mark = mark

    async def fill(self) -> None:
        """Try once for all that is missing, and for the next part of what a restore has lost."""
        if not self._counted:
            await self._check_all()
        mirrors = self._mirrors() if self._missing or self._lost else []
        self._turn, retries = self._turn + 1, list(self._missing)
        for at in range(0, len(retries) or 1, STEP):
            await self._keep_up(retries[at : at + STEP], _in_turn(mirrors, self._turn))
        while self._lost and time.monotonic() >= self._refetched + RETRY_SECONDS:
            part = self._lost.next_part()
            await self._keep_up(part, _in_turn(mirrors, self._lost.passes))
            if all(it in self._lost for it in part):
                self._refetched = time.monotonic()

    async def _keep_up(self, retries: list[Blob], others: list[str]) -> None:
        """Follow the catalog, try again for some of what is missing, and move the mark."""
        if checked := self._checked:
            checked = await self._check_changes(checked)
            if checked and self._checked:
                self._checked = checked
            else:
                self.start_over()
        await self._remember_all(await self._fetch(retries, await self._lacking(retries), others))
        noted = [*islice(chain(self._missing, self._lost), LOOKUP + 1)]  # a mark takes no more
        if self._mark and not await self._mark.write(self._checked, noted):
            self.start_over()

    async def _check_all(self) -> None:
        """Meanwhile it keeps up, so that no recent blob waits for the count."""
        version, overflowed = self._signed_catalog.view().version, False
        turn, restarts = time.monotonic(), self._restarts
        async with aclosing(self._origin.listing_first(self._suspects())) as steps:
            async for blobs in steps:
                if time.monotonic() > turn + RETRY_SECONDS:
                    await self._keep_up([*islice(self._missing, STEP)], [])
                    turn = time.monotonic()
                elif 0 < self._checked < self._signed_catalog.view().version:
                    await self._keep_up([], [])
                overflowed |= not await self._check(blobs)
                await asyncio.sleep(0)  # a run of tombstones has nothing else to wait for
        if overflowed:
            self.start_over()
        elif restarts == self._restarts:
            self._checked, self._counted = max(version, self._checked), True

    async def _suspects(self) -> AsyncGenerator[list[Blob]]:
        """In steps, all the blobs of the catalog that other processes have not found here."""
        signed_catalog, start = self._signed_catalog, b""
        if len(signed_catalog.view()) > LARGE_CATALOG:
            folders = signed_catalog.catalog.folder, self._origin.store.folder
            search = asyncio.create_task(find_lacking(*folders, self._counts_files))
            try:
                while not (await asyncio.wait([search], timeout=0.1))[0]:
                    yield []
            finally:
                search.cancel()
            if (lacking := search.result()) is not None:
                for at in range(0, len(lacking), LOOKUP):
                    yield lacking[at : at + LOOKUP]
                return
        while rows := list(islice(signed_catalog.view().rows(b"", start), STEP)):
            leaves = (leaf for _, value in rows for leaf in decode_leaves(value))
            yield blobs_named(leaves, self._counts_files)
            start = rows[-1][0] + b"\0"

    async def _check_changes(self, checked: int) -> int:
        """Fetch what later versions name. Returns the last of them, or 0 if it takes a count."""
        newest, values = self._signed_catalog.view().version, []
        for version in range(checked + 1, newest + 1):
            if not (delta := self._signed_catalog.view().delta(version)):
                return 0
            values += [value for _, value in decode_delta(delta)]
            if len(values) >= STEP or version == newest:  # a fetch for each would take far longer
                leaves = (
                    leaf for it in values if it[1] not in _STOPS for leaf in decode_leaves(it)
                )
                if not await self._check(blobs := blobs_named(leaves)):
                    return 0
                self.on_stocked(blob.digest for blob in blobs)
                values = []
        return max(checked, newest)

    async def _check(self, blobs: list[Blob]) -> bool:
        """Fetch those that are not here. False if too much is missing to remember."""
        is_remembered = True
        for at in range(0, len(blobs), STEP):
            lacking = await self._lacking(blobs[at : at + STEP])
            surplus = {*await self._remember_all(lacking)}
            lacking = [it for it in lacking if it not in self._lost]  # those wait for their turn
            is_remembered &= surplus.isdisjoint(await self._fetch(lacking, lacking, []))
        return is_remembered

    async def _lacking(self, blobs: list[Blob]) -> list[Blob]:
        """A file that only one region's store shows is wanted if a peer still keeps it.

        Peers give a file up only when two regions have it. Fetching the others too would bring
        every file back to this disk whenever a store is down.
        """
        found = await self._origin.stores_of_lacking(blobs)
        kept = await self._holders.kept([blob for blob, stores in found.items() if stores])
        return [blob for blob, stores in found.items() if not stores] + kept

    async def _fetch(self, asked: list[Blob], lacking: list[Blob], others: list[str]) -> list[Blob]:
        """Returns those that are still wanted."""
        left = await self._copy(lacking, others)
        found = [it for it in {*asked}.difference(left) if it in self._missing or it in self._lost]
        for blob in found:
            self._missing.discard(blob)
            self._lost.discard(blob)
        self.on_stocked(blob.digest for blob in found)
        return left

    async def recall(self, blob: Blob) -> None:
        """Get a blob onto this disk, even if a store seems to have it."""
        if await self._copy([blob], [], stores_first=True):
            self.lost([blob.digest])

    async def _copy(
        self, blobs: list[Blob], others: list[str], *, stores_first: bool = False
    ) -> list[Blob]:
        """Returns those that are still wanted."""
        peers = [self._node(url, climb=True) for url in self._peers]
        stores: list[BlobSource] = [store for store in self._origin.stores if not store.down]
        sources = [*stores, *peers] if stores_first else [*peers, *stores]
        weaker = self._caller.showing(auditing_token)
        sources += [NodeSource(self._origin.guarded, weaker, it, PATIENCE, False) for it in others]
        for source in sources:
            if not (blobs := await self._still_wanted(blobs)):
                return []
            try:
                await copy_blobs(self._origin.guarded, source, blobs)
            except NODE_FAILURES:
                self._demote(source)
        for url in others:
            held = [it for it in blobs if it in self._lost and self._is_held(it)]
            with suppress(*NODE_FAILURES):
                await copy_blobs(self._origin.guarded, HeldSource(weaker, url, PATIENCE), held)
        return await self._still_wanted(blobs)

    def _is_held(self, blob: Blob) -> bool:
        found = self._signed_catalog.view().blob(blob.digest)
        return bool(found and found[0] in UNSERVED and found[1] == blob.size)

    async def _still_wanted(self, blobs: list[Blob]) -> list[Blob]:
        pace, left = TimeSlicer(), []
        for blob in await self._origin.not_on_disk(blobs):
            if _is_named(self._signed_catalog.view(), blob.digest):
                left.append(blob)
            if pace.due():
                await pace.rest()
        return left

    def _node(self, url: str, climb: bool = False) -> BlobSource:
        return NodeSource(self._origin.guarded, self._caller, url, PATIENCE, climb)

    def _demote(self, source: BlobSource) -> None:
        if isinstance(source, NodeSource):
            self._peers = sorted(self._peers, key=lambda peer: peer == source.url)

    # For a node that asks for a blob that is not here.

    def _sources(self, wanted: Iterable[bytes]) -> Iterator[BlobSource]:
        """In the order to ask them. `wanted` is read when no working store has sent those."""
        yield from (store for store in self._origin.stores if not store.down)
        self.lost(wanted)
        yield from map(self._node, self._peers)
        yield from (store for store in self._origin.stores if store.down)

    async def small(self, digests: list[bytes], direct: bool) -> AsyncGenerator[list[Arrival]]:
        sizes = ((it, self._origin.guarded.size(self._signed_catalog.view(), it)) for it in digests)
        wanted = {digest: Blob(digest, size) for digest, size in sizes if size is not None}
        for source in self._sources(wanted):
            try:
                async with aclosing(source.small(list(wanted.values()))) as found:
                    async for arrived in found:
                        yield [(d, bytes(content)) for d, content in arrived if wanted.pop(d, None)]
            except NODE_FAILURES:
                self._demote(source)
            if not wanted:
                return

    async def large(self, blob: Blob, start: int, stop: int, *_: bool) -> AsyncGenerator[bytes]:
        for source in self._sources([blob.digest]):
            relayed, before = {blob.digest} if isinstance(source, NodeSource) else set(), start
            if relayed & self._relaying:  # replicas that all lack it would ask in a circle
                continue
            self._relaying |= relayed
            try:
                async with aclosing(source.large(blob, start, stop)) as chunks:
                    async for chunk in chunks:
                        yield chunk
                        start += len(chunk)
            except NODE_FAILURES as error:
                if isinstance(error, BadCopy) and start > before:
                    return  # what has been sent may be the wrong part
            finally:
                self._relaying -= relayed
            if start >= stop:
                return


class GarbageCollector:
    """Erases uploads that were never published, replaced pages, and revoked files' attachments.

    A receipt promises to keep a blob up to some index. So an orphan is erased only if no receipt
    has claimed it since it was marked, and all earlier receipts have run out.
    """

    def __init__(
        self,
        origin: OriginStore,
        status: Callable[[], LogStatus],
        awaits_merge: Callable[[], bool] = lambda: False,  # which may name any blob here
    ) -> None:
        self._awaits_merge = awaits_merge
        self._origin, self._signed_catalog, self._status = origin, origin.signed_catalog, status
        self._safe_after = 0

    async def run(self) -> None:
        while True:
            await asyncio.sleep(self._signed_catalog.config.max_age * COLLECT_AGES)
            with suppress(DiskTrouble):
                await self.sweep()
                await self.mark()

    def _unnamed(self, digest: bytes) -> bool:
        return not _is_named(self._signed_catalog.view(), digest)

    async def mark(self) -> None:
        origin, pace, after = self._origin, TimeSlicer(), b""
        if origin.orphans or self._awaits_merge():
            return
        found: list[bytes] = []
        while len(found) < MOST_REMEMBERED and (
            digests := await origin.in_thread(origin.store.digests, after)
        ):
            for after in digests:
                if self._unnamed(after):
                    found.append(after)
                if pace.due():
                    await pace.rest()
        if (last := self._status().last_index) is not None:
            origin.orphans, self._safe_after = set(found), last + KEPT_ENTRIES

    async def sweep(self) -> None:
        origin = self._origin
        while (
            origin.orphans
            and not self._awaits_merge()
            and (beat := self._signed_catalog.beat)
            and beat.says.index > self._safe_after
        ):
            async with origin.collecting:
                batch = list(islice(origin.orphans, LOOKUP // 4))
                origin.orphans.difference_update(batch)
                await origin.guarded.erase([digest for digest in batch if self._unnamed(digest)])
