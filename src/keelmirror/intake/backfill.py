"""Reading again, once, the npm tarballs that earlier releases admitted or published.

Their manifests may not name what they bundle, or the release that they are a repacked copy of, and
a stop of those reaches a tarball only by its manifest.
"""

import asyncio
import logging
import os
from hashlib import sha256
from pathlib import Path

from msgspec.structs import replace

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.manifest import MAX_MANIFEST, decode_manifest, encode_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.errors import KeelError
from keelmirror.intake.admitted_bytes import download
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.saving import Saver
from keelmirror.intake.work import ProcessPool
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Blob, Entry, Project, State
from keelmirror.verify.seals import FEED_SETTINGS
from keelmirror.wire.http import Caller
from keelmirror.wire.writes import AnyOp, FeedRead, Inspected, Misdescribed, Take

log = logging.getLogger(__name__)

# Each kind of file, and the first format of the catalog whose leaders can correct one.
UPSTREAMS, PUBLISHED = 1, 2
CATALOG_FORMATS = {UPSTREAMS: 4, PUBLISHED: 6}
BATCH = 200  # files in one write, since every version goes out to every client
PAUSE_SECONDS = 0.05  # after each file
LOOK_SECONDS = 1
MAX_RETRY_SECONDS = 600


def _mark(prefix: bytes, kind: int = UPSTREAMS) -> FeedRead:
    """Says that the files of a kind under a prefix of keys have been read."""
    return FeedRead(sha256(b"tarballs read again, %d:%b" % (kind, prefix)).hexdigest())


class BundleBackfill:
    """One file at a time. The catalog says how far it is, so a restart repeats only a little."""

    def __init__(
        self,
        reconciler: Reconciler,
        saver: Saver,
        caller: Caller,
        workers: ProcessPool,
        spool: Path,
    ) -> None:
        self._reconciler, self._signed_catalog = reconciler, reconciler.signed_catalog
        self._memory = reconciler.memory
        self._saver, self._caller, self._workers, self._spool = saver, caller, workers, spool
        self._ops: list[AnyOp] = []  # that are yet to be saved
        self._manifests: dict[Blob, bytes] = {}
        self._unsaved = 0  # files that have been read since the last write
        self._left: dict[bytes, list[Entry]] = {}  # that have failed, by prefix
        self._kinds: set[int] = set()  # that this pass reads

    async def run(self) -> None:
        unread = {it for it in CATALOG_FORMATS if not self._is_read(b"", it)}
        while unread:
            begun = self._signed_catalog.view().format
            self._kinds = {it for it in unread if CATALOG_FORMATS[it] <= begun}
            await (self._pass() if self._kinds else asyncio.sleep(LOOK_SECONDS))
            unread -= self._kinds

    async def _pass(self) -> None:
        for prefix in (bytes([it]) for it in range(256)):
            is_read = all(self._is_read(prefix, it) for it in self._kinds)
            if not is_read and (files := await self._files(prefix)):
                await self._read_all(prefix, files)
        pause = LOOK_SECONDS
        while self._left:
            await self._save()
            await asyncio.sleep(pause := min(2 * pause, MAX_RETRY_SECONDS))
            for prefix in list(self._left):
                await self._read_all(prefix, self._left.pop(prefix))
        self._ops = [*(it for it in self._ops if type(it) is not FeedRead), *self._marks(b"")]
        await self._save()
        self._memory.trouble("backfill", "")

    def _is_read(self, prefix: bytes, kind: int) -> bool:
        return bool(self._signed_catalog.view().setting(FEED_SETTINGS, _mark(prefix, kind).feed))

    def _marks(self, prefix: bytes) -> list[FeedRead]:
        return [_mark(prefix, it) for it in self._kinds]

    async def _files(self, prefix: bytes) -> list[Entry]:
        found, pace = [], TimeSlicer()
        for _, leaf in self._signed_catalog.view().leaves(prefix):
            if type(leaf) is Entry and self._project_of(leaf):
                found.append(leaf)
            if pace.due():
                await pace.rest()
        return found

    def _project_of(self, entry: Entry) -> Project | None:
        """If the file is one to be read. One beside an upstream's is too recent to need it."""
        admitted = entry.state in (State.ALLOWED, State.HELD) and not entry.manifest_stopped
        if not (admitted and ecosystem(entry.ecosystem).bundles) or entry.is_own:
            return None
        project = self._reconciler.project(Target.of(entry))
        kind = UPSTREAMS if project and project.upstream else PUBLISHED
        return project if kind in self._kinds else None

    async def _read_all(self, prefix: bytes, files: list[Entry]) -> None:
        for file in files:
            try:
                await self._read(Target.of(file))
            except Exception as error:  # one strange file must not end the node
                if not isinstance(error, KeelError | OSError):
                    log.exception("cannot inspect %s", Target.of(file))
                self._left.setdefault(prefix, []).append(file)
                self._warn(f"{Target.of(file)}: {error}")
            await asyncio.sleep(PAUSE_SECONDS)
            self._unsaved += 1
            if self._unsaved >= BATCH:
                await self._save()
                if not self._left:
                    self._warn(f"{prefix[0] / 256:.0%} are done")
        if prefix not in self._left:
            self._ops += self._marks(prefix)

    def _warn(self, detail: str) -> None:
        text = "admitted npm tarballs are yet to be read again, and may be copies of stopped ones"
        self._memory.trouble("backfill", f"{text} ({detail})")

    async def _save(self) -> None:
        pause = LOOK_SECONDS
        while True:
            try:
                await self._saver.save(self._ops, self._manifests)
                break
            except KeelError as error:
                self._warn(str(error))
                await asyncio.sleep(pause := min(2 * pause, MAX_RETRY_SECONDS))
        self._ops, self._manifests, self._unsaved = [], {}, 0

    async def _read(self, file: Target) -> None:
        entry = self._reconciler.known(file).entries.get(file.filename or "")
        if not entry or not (project := self._project_of(entry)):
            return
        path, manifest = self._spool / os.urandom(12).hex(), b""
        try:
            if entry.manifest:
                await download(self._signed_catalog, self._caller, entry.manifest, path)
                manifest = path.read_bytes()
            await download(self._signed_catalog, self._caller, entry.blob, path)
            right = await self._workers.run(_corrected, entry, manifest, path)
        finally:
            path.unlink(missing_ok=True)
        if isinstance(right, str):
            text = f"{file.release} was admitted by an earlier release, and {right}"
            self._memory.alert(f"uninspected {file}", text)
        elif not project.upstream:
            self._ops += [Misdescribed(str(file), entry.digest)] * bool(right)
        elif right:
            found, blob = decode_manifest(right), Blob.of(right)
            new = replace(entry, manifest=blob, bundles=bool(found.bundled or found.carried))
            take = Take(replace(new, inspected=True), project.source, again=True)
            await self._saver.save([take], {blob: right})  # alone, as it may be refused
        elif not entry.inspected:
            self._ops.append(Inspected(str(file), entry.digest))


def _corrected(entry: Entry, manifest: bytes, path: Path) -> bytes | str | None:
    """A manifest that names all that is in a file, if its own does not, or why there is none."""
    names = entry.ecosystem, entry.project, entry.version, entry.filename
    try:
        stated = decode_manifest(manifest)
        remote = Remote(*names, "", {}, entry.size, 0, manifest, None)
        found = ecosystem(entry.ecosystem).upstream().read_archive(remote, path)[1]
    except KeelError as error:
        return str(error)
    inside = {*found.bundled, *found.carried}
    if inside == {*stated.bundled, *stated.carried} and entry.bundles == bool(inside):
        return None
    right = encode_manifest(replace(stated, bundled=found.bundled, carried=found.carried))
    return right if len(right) <= MAX_MANIFEST else "it bundles more than a manifest can name"
