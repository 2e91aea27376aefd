"""A node's catalog together with its newest beat: the state that it passes on to others."""

import asyncio
import logging
import os
import shutil
import signal
import sys
import time
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import TypeVar

import lmdb

from keelmirror.catalog import store
from keelmirror.catalog.failures import AuditIncomplete, may_be_damage
from keelmirror.catalog.store import Catalog
from keelmirror.catalog.view import View
from keelmirror.config import NodeConfig
from keelmirror.errors import BadAnswer, Damaged, KeelError
from keelmirror.node import data_folder
from keelmirror.node.crashes import CRASHES
from keelmirror.node.membership import Membership
from keelmirror.node.process import run_in_background
from keelmirror.node.watchdog import watch_audit
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify.beats import Beat, allowance_ms, decode_beat, lifetime_ms, signers
from keelmirror.verify.bounds import Bound, Moment
from keelmirror.verify.records import Record
from keelmirror.verify.roots import TUF_SETTINGS, Root
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import TAIL_RECORD_BYTES, Head, Known, Roots, encode

log = logging.getLogger(__name__)
T = TypeVar("T")

AUDIT_FIRST_BYTES = 256 << 20  # a larger catalog is audited while it serves
MAPPED_BYTES = 1 << 20  # with less free, a write to LMDB's mapped lock file may be a SIGBUS
UNSIGNED_VERSIONS = 1000  # a replica may be this far past the last beat that it has kept


class SignedCatalog:
    """Reading only, as a mirror's workers do. `announce` is how a beat gets here."""

    def __init__(self, config: NodeConfig) -> None:
        self.config = config
        self.catalog = Catalog(catalog_folder(config))
        self.beat: Beat | None = None  # the newest; the catalog is at or past its version
        self.copied: list[int] = []  # the version of each whole copy that is being sent
        self.busy_copies = 0  # of those, how many do not wait for their readers
        self.membership = Membership(config)
        self._roots = {1: Root(config.root.encode())}
        self._changed = asyncio.Event()
        self.bound: Bound | None = None  # from signed answers to this node's own nonces
        self._came = 0  # when the newest beat did, by the time since boot

    def view(self) -> View:
        view = self.catalog.view()
        if self.beat and view.version < self.beat.says.version:  # it may lack a revocation
            raise Damaged("the catalog is behind a version that it has stored")
        return view

    def caller(self, *, any_clock: bool = False) -> Caller:
        """For this node's calls to others. It follows replicas that move."""
        signed_time = (lambda: self._told_time() or self.beat_time() or None) if any_clock else None
        return Caller(self.config.token, self.config.ca, self.membership.moved, signed_time)

    def tuf_file(self, role: str, version: int) -> bytes | None:
        """A root or targets file."""
        if version == 1:
            return (self.config.root if role == "root" else self.config.targets).encode()
        return self.view().setting(TUF_SETTINGS, f"{version}.{role}.json")

    def root(self, version: int | None = None) -> Root:
        """A root that the catalog holds, by default the newest."""
        while version not in self._roots and (raw := self.tuf_file("root", len(self._roots) + 1)):
            self._roots[len(self._roots) + 1] = Root(raw)
        return self._roots[version or len(self._roots)]

    def forget_roots(self) -> None:
        """After the catalog has been emptied."""
        self._roots = {1: self._roots[1]}

    def roots_after(self, version: int, until: int | None = None) -> Roots:
        newest = self.root(until).version
        return [(each, self._roots[each].raw) for each in range(max(version, 1) + 1, newest + 1)]

    def beat_of(self, view: View) -> Beat | None:
        """The newest beat that names a view's version."""
        if self.beat and self.beat.says.version == view.version:
            return self.beat
        kept = view.beat(view.version)
        return decode_beat(kept) if kept else None

    def is_foreign(self) -> bool:
        """Whether the catalog's roots, or the newest beat kept in it, are another cluster's."""
        view = self.view()
        if self.root().cluster != self.root(1).cluster:
            return True
        for version in range(view.version, view.version - UNSIGNED_VERSIONS, -1):
            if version > 0 and (kept := view.beat(version)):
                beat = decode_beat(kept)
                return not signers(beat, self.root(beat.says.keys), whole=False)
        return False

    def head(self, beat: Beat, known: Known) -> Head:
        """A beat, with the roots and the records that someone lacks."""
        records: list[Record] = []
        view, weight = self.view(), 0
        budget = max(known.record_bytes, TAIL_RECORD_BYTES) if known.version else TAIL_RECORD_BYTES
        tail = 0
        for version in range(beat.says.version, max(known.version, 1), -1):
            record = view.record_of(version)
            if record is None or (weight := weight + record.weight) > budget:
                del records[tail:]
                break
            records.append(record)
            tail += weight <= TAIL_RECORD_BYTES
        return Head(beat, self.roots_after(known.keys, beat.says.keys), records[::-1])

    def announce(self, beat: Beat) -> None:
        """Pass on a verified beat whose version is durable here."""
        if self.beat is None or beat.says.index > self.beat.says.index:
            self.beat, self._came = beat, SYSTEM.since_boot()
            self._changed.set()
            self._changed = asyncio.Event()

    def beat_time(self) -> int:
        """The newest beat's date plus the time since it came, or 0. No wall clock has a say."""
        return self.beat.says.dated + SYSTEM.since_boot() - self._came if self.beat else 0

    def take_bound(self, bound: Bound) -> None:
        old = self.bound if self.bound and self._told_time() else bound
        self.bound = old.joined(bound, allowance_ms(self.config.max_age))

    def _told_time(self) -> int | None:
        """A jump of the wall clock may be a suspension, so it is added."""
        most = lifetime_ms(self.config.max_age)
        return self.bound.at(Moment.on(SYSTEM), most) if self.bound else None

    def date(self) -> int | None:
        """No earlier than the true time, or None. A beat gives none: it may have come late."""
        return (told := self._told_time()) and max(told, self.beat_time())

    def clock_error(self) -> float:
        """The seconds by which this machine's wall clock is ahead of the newest beat's signers'.

        A beat that was old when it came makes it look further ahead.
        """
        return (SYSTEM.wall() - self.beat_time()) / 1000 if self.beat else 0

    def now(self) -> float:
        """In seconds. No wall clock can put it before the beats' dates, or after `date`."""
        now = time.time() - min(self.clock_error(), 0)
        return min(now, date / 1000) if (date := self.date()) else now

    async def beat_at(self, index: int = 0, version: int = 0) -> Beat:
        """Wait for a beat at or above an index and a version."""
        while not (beat := self.beat) or beat.says.index < index or beat.says.version < version:
            await self._changed.wait()
        return beat

    async def briefly(self, seconds: float, index: int = 0, version: int = 0) -> None:
        """Wait as `beat_at` does, but give up quietly."""
        if not (beat := self.beat) or beat.says.index < index or beat.says.version < version:
            with suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    await self.beat_at(index, version)


class CatalogWriter(SignedCatalog):
    """The one writer of a node's catalog."""

    def __init__(self, config: NodeConfig) -> None:
        store.upgrade(catalog_folder(config))
        super().__init__(config)
        self.writing = asyncio.Lock()
        self._thread = ThreadPoolExecutor(1, "catalog")

    @classmethod
    async def open(cls, config: NodeConfig, *, expendable: bool = True) -> "CatalogWriter":
        """Open or create the catalog. A damaged one is set aside, if others have a copy."""
        folder = catalog_folder(config)
        data, crash = folder / "current" / "data.mdb", crash_file(config)
        # Damage may be what crashed it, and would again before an audit in the background ends.
        if crashed := crash.exists() and crash.read_text(errors="replace"):
            log.error("auditing the catalog first, because the last run crashed: %s", crashed)
        never_made = False  # a crash cut its first start short
        with suppress(*[KeelError] * expendable):
            never_made = store.restore_link(folder) and not data_folder.is_labelled(config)
        if not data.exists():
            store.reset(folder)
        elif not await is_sound(
            folder, whole=bool(crashed) or data.stat().st_size <= AUDIT_FIRST_BYTES
        ):
            give_up_damaged(folder, expendable=expendable or never_made)
        elif crashed:
            await _rewrite(folder)
        if crashed:
            os.truncate(crash, 0)
        writer = cls(config)
        if not data_folder.is_labelled(config):
            if writer.is_foreign():
                raise data_folder.foreign(config)
            with suppress(OSError):  # a full disk must not keep it from starting
                data_folder.label(config)
        return writer

    async def in_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.shield(asyncio.wrap_future(self._thread.submit(work)))

    async def apply(
        self, deltas: Sequence[bytes], *, beat: Beat | None = None, mark: bytes | None = None
    ) -> Record:
        """Make a version of each delta, durably, and all or none. Hold `writing` meanwhile.

        A verified `beat` must name the result, and is kept with it.
        """

        def stage() -> store.Draft:
            draft = self.catalog.begin()
            try:
                for delta in deltas:
                    draft.apply(delta)
                if beat:
                    if draft.record.hash != beat.says.record:
                        raise BadAnswer("some deltas do not lead to the signed root")
                    draft.keep_beat(beat.says.version, encode(beat))
            except BaseException:
                draft.abort()
                raise
            return draft

        # The loop stands still for the computing: LMDB lets go of the GIL at every call, and
        # winning it back from a busy loop thousands of times would take far longer.
        async with self._healing():
            await self.in_thread(lambda: None)
            draft = self._thread.submit(stage).result()
            await self.in_thread(lambda: draft.commit(mark))
        return draft.record

    async def keep_beats(self, beats: Sequence[Beat]) -> None:
        """Store beats of versions that are already here, so that followers can stop at them."""

        def keep() -> None:
            for beat in beats:
                draft.keep_beat(beat.says.version, encode(beat))
            draft.commit()

        async with self._healing():
            await self.in_thread(lambda: None)
            draft = self._thread.submit(self.catalog.begin).result()
            await self.in_thread(keep)

    @asynccontextmanager
    async def _healing(self) -> AsyncIterator[None]:
        """Around a write. If LMDB fails it, see to it that a later one can succeed."""
        try:
            yield
        except lmdb.PanicError as error:  # it says so to every transaction until it is reopened
            log.critical("the catalog has to be opened again: %s", error)
            os.abort()
        except lmdb.Error as error:
            if may_be_damage(error):
                log.error("writing the catalog anew, because a write failed: %s", error)
                await _rewrite(self.catalog.folder)
            raise


def give_up_damaged(folder: Path, *, expendable: bool) -> None:
    """Set aside a catalog that has failed its audit. Raises Damaged if nobody has a copy."""
    if not expendable:
        raise Damaged(f"the catalog in {folder} is damaged: run `keel repair`")
    log.error("the catalog is damaged, and will be copied from another node")
    store.set_aside(folder)


async def _rewrite(folder: Path) -> None:
    """Heal damage that no audit sees, to LMDB's own pages. Damaged rows are left to the audits."""
    try:
        await is_sound(folder, copy_to=folder)
    except AuditIncomplete as error:
        log.error("%s", error)


def catalog_folder(config: NodeConfig) -> Path:
    return Path(config.dir) / "catalog"


def crash_file(config: NodeConfig) -> Path:
    """Empty, unless a node's main process has died of one of CRASHES."""
    return Path(config.dir) / "crash"


async def is_sound(folder: Path, *, whole: bool = True, copy_to: Path | None = None) -> bool:
    """Audit a catalog in another process, which damage may crash. If not `whole`, only open it.

    A sound one is then made the catalog in `copy_to`. Nobody may write to that meanwhile.
    """
    command = sys.executable, "-P", "-m", "keelmirror.catalog.bulk", folder
    try:
        process = await asyncio.create_subprocess_exec(
            *command, "whole" if whole else "top", copy_to or "", stdout=asyncio.subprocess.PIPE
        )
    except OSError as error:
        raise AuditIncomplete(f"the catalog in {folder} could not be audited: {error}") from None
    with suppress(OSError):
        if (folder / "current" / "data.mdb").stat().st_size > AUDIT_FIRST_BYTES:
            run_in_background(process.pid)
    watch = asyncio.create_task(watch_audit(process.pid))
    try:
        said, _ = await process.communicate()
    except asyncio.CancelledError:
        process.kill()
        raise
    finally:
        watch.cancel()
    finding = said.decode().strip()
    if process.returncode == -signal.SIGBUS and shutil.disk_usage(folder).free < MAPPED_BYTES:
        raise AuditIncomplete(f"the catalog in {folder} could not be audited: its disk is full")
    if process.returncode not in (0, *CRASHES):
        why = finding or f"the audit ended with {process.returncode}"
        raise AuditIncomplete(f"the catalog in {folder} could not be audited: {why}")
    if process.returncode or finding:
        log.error("audit of %s: %s", folder, finding or "LMDB crashed")
        return False
    return True
