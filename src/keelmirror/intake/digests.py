"""Learning the SHA-256 of stopped files that were never admitted, to stop their copies too."""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.errors import KeelError
from keelmirror.intake.examining import WrongBytes
from keelmirror.intake.index import CatalogIndex
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.registry import Registry
from keelmirror.intake.saving import Saver
from keelmirror.intake.upstreams import Registries
from keelmirror.intake.web import Absent
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Blob, Entry, State
from keelmirror.verify.verdict import is_stopped
from keelmirror.wire.writes import Take

log = logging.getLogger(__name__)

AT_ONCE = 4  # projects
FILES_A_TURN = 20  # of one project, so that a large one delays no other for long
LOOK_SECONDS = 0.2
MAX_RETRY_SECONDS = 3600


class _Retry(NamedTuple):
    version: int = 0  # a file that is stopped in a later one does not wait
    when: float = 0
    pause: float = 1


def _lacks_digest(entry: Entry) -> bool:
    return (not entry.digest or bool(entry.disputed)) and is_stopped(entry)


def _as_stated(entry: Entry) -> Entry:
    return replace(entry, digest=entry.disputed, state=State.SEEN, manifest=None)


async def _hashed(registry: Registry, remote: Remote, disputed: bool) -> Entry:
    try:
        async with registry.file(remote) as (package, _):
            return remote.hashed(package.entry)
    except WrongBytes:
        if not disputed:
            raise
    # Its own digest replaces the false one, which a later deletion would otherwise bring back.
    return await _hashed(registry, remote._replace(hashes={}), False)


class DigestLearner:
    """Where upstream states no SHA-256, or one that another name has, each file is downloaded,
    hashed and thrown away. If it cannot be had, the stated one has to do until it can.
    """

    def __init__(
        self, reconciler: Reconciler, index: CatalogIndex, registries: Registries, saver: Saver
    ) -> None:
        self._reconciler, self._registries, self._saver = reconciler, registries, saver
        self._waiting = index.undigested
        self._retries: dict[Target, _Retry] = {}

    async def run(self) -> None:
        while True:
            await each(list(filter(self._is_due, self._waiting)), self._attempt, AT_ONCE)
            await asyncio.sleep(LOOK_SECONDS)

    async def learn(self, files: Collection[Target]) -> None:
        """As far as upstream has them, so that a preview can show who else has their bytes."""

        def is_wanted(entry: Entry) -> bool:
            return (entry.unchecked or not entry.digest) and Target.of(entry) in files

        async def of(project: Target) -> None:
            with suppress(KeelError, OSError):
                while not await self._learn(project, is_wanted):
                    pass

        await each(list({file.whole for file in files}), of, AT_ONCE)

    def _is_due(self, project: Target) -> bool:
        retry = self._retries.get(project, _Retry())
        return retry.when < time.monotonic() or retry.version != self._waiting[project]

    async def _attempt(self, project: Target) -> None:
        version, retry = self._waiting[project], self._retries.pop(project, _Retry())
        pause = (retry if retry.version == version else _Retry()).pause
        try:
            if await self._learn(project, _lacks_digest) and self._waiting[project] == version:
                del self._waiting[project]
        except Exception as error:  # one strange file must not end the node
            strange = not isinstance(error, KeelError | OSError)
            log.warning("cannot learn the digests of %s: %s", project, error, exc_info=strange)
            longer = min(2 * pause, MAX_RETRY_SECONDS)
            self._retries[project] = _Retry(version, time.monotonic() + pause, longer)

    async def _learn(self, project: Target, wanted: Callable[[Entry], bool]) -> bool:
        """Returns whether that was all that upstream still has."""
        entries = self._reconciler.known(project).entries
        lacking = {name: it for name, it in entries.items() if wanted(it)}
        if not (lacking and (registry := self._registries.of(project))):
            return True
        versions = {it.version for it in lacking.values()}

        def is_lacking(file: Remote) -> bool:
            if old := entries.get(file.filename):
                return file.filename in lacking and not file.contradicts(old)
            return file.version in versions and self._reconciler.is_stopped(file.seen)

        remotes: list[Remote] = []
        failure: KeelError | None = None
        try:
            with suppress(Absent):
                remotes = await registry.files_of(project.project, versions)
        except KeelError as error:
            failure = error
        remotes = list(filter(is_lacking, remotes))
        random.shuffle(remotes)  # files that always fail must not keep the others from their turn
        remotes.sort(key=lambda it: it.filename in lacking and bool(lacking[it.filename].digest))
        disputed = {name: it for name, it in lacking.items() if it.disputed}
        for remote in remotes[FILES_A_TURN:]:
            disputed.pop(remote.filename, None)
        learned = False
        for remote in remotes[:FILES_A_TURN]:
            try:
                entry = await _hashed(registry, remote, remote.filename in disputed)
                old = disputed.pop(remote.filename, None)
                await self._save(registry, [entry], {Blob.of(remote.manifest): remote.manifest})
                learned = True
                if old and old.state is State.REVOKED and old.digest not in (b"", entry.digest):
                    self._alert_of_false_hash(old)
            except KeelError as error:
                failure = error
        if stated := [_as_stated(it) for it in disputed.values() if not it.digest]:
            await self._save(registry, stated, {})
        if len(remotes) > FILES_A_TURN and (learned or stated):
            return False  # the rest does not wait for the files that failed
        if failure or disputed:  # a file that is not listed now may be again
            raise failure or KeelError(f"upstream does not list {min(disputed)}")
        return True

    def _alert_of_false_hash(self, file: Entry) -> None:
        name, bytes_ = Target.of(file), Target(digest=file.digest)
        self._reconciler.memory.alert(
            f"false hash {name}",
            f"{name.release} does not have the bytes that upstream stated for {file.filename}."
            f" If they are held only for that, run `keel release {bytes_}`",
        )

    async def _save(
        self, registry: Registry, entries: list[Entry], contents: dict[Blob, bytes]
    ) -> None:
        index = await self._saver.save([Take(it, registry.source) for it in entries], contents)
        await self._reconciler.signed_catalog.briefly(30, index)  # or it would be fetched again
