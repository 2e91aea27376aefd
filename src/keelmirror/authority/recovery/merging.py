"""The leader's merges of catalogs from other epochs, whenever one turns up."""

import asyncio
import logging
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from aiohttp import web

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.recovery import merge_record
from keelmirror.authority.recovery.editor import Editor
from keelmirror.authority.recovery.gathering import PATIENCE
from keelmirror.authority.recovery.merge import Merge, Merged
from keelmirror.authority.replication.alarm import repaired_at
from keelmirror.authority.replication.epochs import MERGING, is_merging
from keelmirror.authority.replication.former import FORMER, merged_at, name_of
from keelmirror.authority.replication.log_tail import Unconfirmed
from keelmirror.authority.replication.member import Member
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.authority.rules import lost_files, staged_publishes
from keelmirror.authority.rules.steps import Edit, Step
from keelmirror.authority.serving.counting import blobs_named
from keelmirror.authority.serving.inventory import BlobInventory
from keelmirror.catalog.comparing import left_out
from keelmirror.catalog.failures import CATALOG_FAILURES
from keelmirror.config import CLUSTER_SETTINGS, Peer
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.node.feed import load_catalog
from keelmirror.node.monitor import members
from keelmirror.node.server import GRANT, bearer_token, read_message, reply
from keelmirror.node.signed_catalog import CatalogWriter, catalog_folder, is_sound
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.trust.clock import SYSTEM
from keelmirror.trust.tokens import auditing_token
from keelmirror.verify import beats
from keelmirror.verify.beats import Beat
from keelmirror.verify.leaves import Blob
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.joining import JOINED_SETTING, read_joined
from keelmirror.wire.messages import Head, decode
from keelmirror.wire.offers import OfferState

log = logging.getLogger(__name__)
T = TypeVar("T")

LOOK_SECONDS = 0.25
RETRY_SECONDS = 3
COPY_SECONDS = 1800
BATCH = 5000  # steps in memory
TAIL_BYTES = 256 << 20
LARGER_BYTES = 256 << 20  # an offered catalog may have twice the size of ours, and this much more
REST = 10  # times as long as a node's last offer took, before it gets another turn


class _Offer(NamedTuple):
    beat: Beat
    token: str  # the node's own, which it is shown again: it may not know a later leader's
    is_doubted: bool  # all its keys have been replaced, so only its revocations count, as holds


class Merger:
    """One catalog at a time, the replicas' first."""

    def __init__(
        self, member: Member, caller: Caller, origin: OriginStore, inventory: BlobInventory
    ) -> None:
        self._member, self._caller = member, caller
        self._origin, self._inventory = origin, inventory
        self._catalog, self._config = member.catalog_writer, member.catalog_writer.config
        self._who, self._scratch = f"node:{self._config.name}", Path(self._config.dir) / "merging"
        self._offers: dict[Peer, _Offer] = {}
        self._rest_until: dict[Peer, float] = {}
        self._unlisted: dict[
            str, float
        ] = {}  # such nodes that have offered, and until when that counts
        self._failures: dict[str, str] = {}  # by node
        self._lost: set[bytes] | None = None  # the catalog's marks, while this replica leads
        self._thread = ThreadPoolExecutor(1, "merge")

    def warnings(self) -> list[str | None]:
        if not self._member.sequencer:
            return []
        failures = (f"it cannot merge the catalog of {a}: {b}" for a, b in self._failures.items())
        waiting = (
            f"{name} is not listed, and has a catalog from before the restore that is not merged."
            " Its log says what only it has"
            for name, until in self._unlisted.items()
            if time.monotonic() < until
        )
        view = self._catalog.view()
        contested = merge_record.contested_warning(view, SYSTEM.wall() / 1000)
        return [*failures, *waiting, merge_record.warning(view), contested]

    async def serve_offer(self, request: web.Request) -> web.Response:
        head, view = await read_message(request, Head), self._catalog.view()
        if not self._member.sequencer or is_merging(view):
            raise web.HTTPServiceUnavailable(text="this replica does not lead")
        listed = [it for peers in members(self._catalog).values() for it in peers]
        joined = read_joined(view.setting(CLUSTER_SETTINGS, JOINED_SETTING)).values()
        nodes = *listed, *(it.peer for it in joined), *self._config.mirrors, *self._config.intakes
        name, says = request[GRANT].name.removeprefix("node:"), head.beat.says
        peer = next((it for it in nodes if f"node:{it.name}" == request[GRANT].name), None)
        self._unlisted.pop(name, None)
        if version := merged_at(view, name_of(says.version, says.record)):
            return reply(OfferState(merged=version))
        if peer not in listed:  # so `keel status` does not ask it for its own warning
            self._unlisted[name] = time.monotonic() + self._config.max_age
        is_doubted = name in left_out(view) and self._has_only_retired_keys(head)
        if not (peer and says.index < repaired_at(view) and (is_doubted or self._is_trusted(head))):
            return reply(OfferState(refused=True))
        if time.monotonic() >= self._rest_until.get(peer, 0):
            self._offers[peer] = _Offer(head.beat, bearer_token(request), is_doubted)
        return reply(OfferState())

    def _is_trusted(self, head: Head) -> bool:
        """Keys that have been replaced may have been stolen."""
        with suppress(BadAnswer):
            return beats.still_counts(head.beat, self._catalog.root().follow(head.roots))
        return False

    def _has_only_retired_keys(self, head: Head) -> bool:
        with suppress(BadAnswer):
            beats.verify(head.beat, self._catalog.root(1).follow(head.roots), whole=False)
            return not beats.signers(head.beat, self._catalog.root(), whole=False)
        return False

    async def run(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            if sequencer := self._member.sequencer:
                with suppress(Deposed):
                    await self._lead(sequencer)
            else:
                self._offers, self._rest_until, self._failures, self._lost = {}, {}, {}, None

    async def _lead(self, sequencer: Sequencer) -> None:
        member, failures = self._member, dict[str, str]()
        standings = [it for it in member.standings() if it.epoch == member.epochs.settings.epoch]
        # The highest version first: it may have applied what is only in another's tail.
        formers = sorted(
            ((name, it.sender) for it in standings for name in it.former), reverse=True
        )
        work: list[tuple[Peer, str, _Offer | None]] = [
            (self._config.authorities[sender], name, None) for name, sender in formers
        ]
        for peer in list(islice(self._offers, 1)):
            says = (offer := self._offers.pop(peer)).beat.says
            work.append((peer, name_of(says.version, says.record), offer))
        for peer, name, proof in work:
            began = time.monotonic()
            try:
                if not merged_at(self._catalog.view(), name):
                    await self._merge(sequencer, peer, name, proof)
            except Deposed:
                raise
            except (*NODE_FAILURES, *CATALOG_FAILURES, KeelError, OSError) as error:
                failures[peer.name] = describe(error)
                log.error("cannot merge the catalog of %s: %s", peer.name, describe(error))
            finally:
                shutil.rmtree(self._scratch, ignore_errors=True)
                self._rest_until[peer] = time.monotonic() + REST * (time.monotonic() - began)
        self._failures = failures
        if is_merging(self._catalog.view()) and not member.epochs.unmerged(member.status()):
            await self._set(sequencer, MERGING, b"")
        await self._keep_marks(sequencer)
        await asyncio.sleep(RETRY_SECONDS * bool(failures))

    async def _merge(
        self, sequencer: Sequencer, peer: Peer, name: str, offer: _Offer | None
    ) -> None:
        log.warning("merging a catalog that %s had before the restore", peer.name)
        async with asyncio.timeout(COPY_SECONDS):
            copy, tail = await self._copy(peer, name, offer)
        try:
            await sequencer.await_migration(lambda: None)
            merged, version = Merged(), copy.view().version
            theirs = Editor(copy.catalog, copy.root(1))
            await self._in_thread(theirs.catch_up)
            if offer and offer.is_doubted:
                tail = [await self._in_thread(partial(self._doubted_stops, theirs))]
            else:
                await self._mark_ahead(sequencer, theirs)
                for stage in Merge(self._catalog.catalog.private_view, theirs, merged).stages():
                    await self._save(sequencer, stage)
        finally:
            await self._in_thread(copy.catalog.close)
        sequencer.take_up_publishes()
        await self._save(sequencer, self._holds_for(tail, merged))
        now = SYSTEM.wall() // 1000
        steps: list[Step] = [*merge_record.losses(merged, self._who, now)]
        for held in dict.fromkeys(merged.held_again):
            detail = f"held, by a decision that only one history had: {held}"
            steps.append(Edit(partial(merge_record.note, self._who, now, detail)))
        if merged.added:
            detail = f"{merged.added:,} leaves from version {version} of {peer.name}"
            steps.append(Edit(partial(merge_record.note, self._who, now, detail)))
        steps.append(Edit(partial(merge_record.mark_merged, name)))
        await self._save(sequencer, iter(steps))

    async def _mark_ahead(self, sequencer: Sequencer, theirs: Editor) -> None:
        """Or every replica would look for each lost file at once, and new ones would wait."""

        def new_blobs() -> list[Blob]:
            with self._catalog.catalog.private_view() as view:
                new = (it for key, it in theirs.plan.view.leaves() if not view.at(key))
                return [
                    it for it in blobs_named(new)[: lost_files.MOST] if not view.blob(it.digest)
                ]

        await self._set(sequencer, lost_files.MARKS_DUE, b"1")
        absent = await self._origin.stores_of_lacking(await self._in_thread(new_blobs))
        lost = [blob.digest for blob, stores in absent.items() if not stores]
        await self._save(sequencer, lost_files.marking(lost))

    def _doubted_stops(self, theirs: Editor) -> Unconfirmed:
        with self._catalog.catalog.private_view() as view:
            return merge_record.doubted_stops(view, theirs.plan.view)

    def _holds_for(self, tail: list[Unconfirmed], merged: Merged) -> Iterator[Step]:
        with self._catalog.catalog.private_view() as view:
            yield from merge_record.holds_for(view, tail, merged)

    async def _copy(
        self, peer: Peer, name: str, offer: _Offer | None
    ) -> tuple[CatalogWriter, list[Unconfirmed]]:
        """A replica's word is taken. Another node's leaves must match the beat that it offered."""
        config = msgspec.structs.replace(self._config, dir=str(self._scratch))
        if peer.name == config.name:
            former = self._member.epochs.former
            source = catalog_folder(former.config_of(name))
            if not (
                await former.opened(name)
                and await is_sound(source, whole=False, copy_to=catalog_folder(config))
            ):
                raise BadAnswer("it is damaged")
            return CatalogWriter(config), decode(former.tail(name), list[Unconfirmed])
        copy, caller = await CatalogWriter.open(config), self._caller
        try:
            if offer:
                weaker = caller.showing(lambda _: auditing_token(offer.token))
                most = 2 * self._catalog.catalog.data.stat().st_size + LARGER_BYTES
                dump = await load_catalog(
                    copy, weaker, peer.url, PATIENCE, signed=False, may_trickle=False, most=most
                )
                if dump.record.hash != offer.beat.says.record:
                    raise BadAnswer("it is not the one that was offered")
                return copy, []
            tail = await caller.read(peer.url, FORMER + name, patience=PATIENCE, limit=TAIL_BYTES)
            await load_catalog(copy, caller, peer.url, PATIENCE, signed=False, path=FORMER + name)
            return copy, decode(tail, list[Unconfirmed])
        except BaseException:
            copy.catalog.close()
            raise

    async def _save(self, sequencer: Sequencer, steps: Iterator[Step]) -> None:
        """They are planned in another thread, since that reads whole catalogs."""
        while batch := await self._in_thread(lambda: list(islice(steps, BATCH))):
            await sequencer.submit(job := WriteJob(batch, who=self._who))
            if job.problem:
                raise KeelError(job.problem.message)

    async def _in_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._thread.submit(work))

    async def _keep_marks(self, sequencer: Sequencer) -> None:
        """Mark what a restore or a merge has left without bytes, and unmark what turns up."""
        view, inventory = self._catalog.view(), self._inventory
        if view.setting(*lost_files.MARKS_DUE):
            is_publishing = bool(staged_publishes.names(view))  # with bytes that a backup lacks
            is_counted, pace, new = inventory.has_counted(view.version), TimeSlicer(), []
            for digest in inventory.unmarked():
                new += [digest] * (not lost_files.is_lost(self._catalog.view(), digest))
                if pace.due():
                    await pace.rest()
            await self._save(sequencer, lost_files.marking(new))
            self._lost = None
            if is_counted and not is_publishing:
                await self._set(sequencer, lost_files.MARKS_DUE, b"")
            return
        if self._lost is None:
            self._lost = await self._in_thread(self._all_lost)
        elif self._lost and inventory.has_counted(view.version):
            found = inventory.found_among(self._lost)
            await self._save(sequencer, lost_files.unmarking(found, last=found == self._lost))
            self._lost -= found

    def _all_lost(self) -> set[bytes]:
        with self._catalog.catalog.private_view() as view:
            return lost_files.all_lost(view)

    async def _set(self, sequencer: Sequencer, setting: tuple[str, str], value: bytes) -> None:
        await self._save(sequencer, iter([Edit(lambda plan: plan.put_setting(*setting, value))]))
