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
from keelmirror.intake.stated_hashes import StatedHashes
from keelmirror.intake.upstreams import Registries
from keelmirror.intake.work import Turns
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Blob, Entry, State
from keelmirror.verify.verdict import is_held_by_policy_alone, is_stopped
from keelmirror.wire.writes import Take

log = logging.getLogger(__name__)

AT_ONCE = 4  # projects
QUICK_AT_ONCE = 32  # further projects that have not been slow so far
REQUESTS = 16
TURN_SECONDS = 5
FILES_A_TURN = 20  # of one project, so that a large one delays no other for long
LOOK_SECONDS = 0.2
MAX_RETRY_SECONDS = 3600
MAX_OUTAGE_RETRY_SECONDS = 60  # while upstream gives no page, so that asking costs little


class _NoPage(KeelError):
    pass


class _Retry(NamedTuple):
    version: int = 0  # a file that is stopped in a later one does not wait
    when: float = 0
    pause: float = 1
    was_slow: bool = False


class _Attempt(NamedTuple):
    task: asyncio.Task[None]
    version: int
    is_quick: bool
    began: float

    @property
    def is_slow(self) -> bool:
        return time.monotonic() > self.began + TURN_SECONDS


def _lacks_digest(entry: Entry) -> bool:
    is_unknown = not entry.digest or bool(entry.disputed)
    return is_unknown and is_stopped(entry) and not is_held_by_policy_alone(entry)


def _as_stated(entry: Entry) -> Entry:
    return replace(entry, digest=entry.disputed, state=State.SEEN, manifest=None)


async def hashed(registry: Registry, remote: Remote, disputed: bool) -> Entry:
    try:
        async with registry.file(remote) as (package, _):
            return remote.hashed(package.entry)
    except WrongBytes:
        if not disputed:
            raise
    # Its own digest replaces the false one, which a later deletion would otherwise bring back.
    try:
        return await hashed(registry, remote._replace(hashes={}), False)
    except KeelError:  # it is no archive, so only the listed size tells it from an error page
        if not remote.size or (sent := await registry.blob(remote)).size != remote.size:
            raise
        return replace(remote.seen, digest=sent.digest, inspected=True)


class DigestLearner:
    """Where upstream states no SHA-256, or one that another name has, each file is downloaded,
    hashed and thrown away. If it cannot be had, the stated one has to do until it can.
    """

    def __init__(
        self,
        reconciler: Reconciler,
        index: CatalogIndex,
        registries: Registries,
        saver: Saver,
        stated: StatedHashes,
    ) -> None:
        self._stated = stated
        self._reconciler, self._registries, self._saver = reconciler, registries, saver
        self._waiting = index.undigested
        self._retries: dict[Target, _Retry] = {}
        self._turns = Turns(REQUESTS, TURN_SECONDS)

    async def run(self) -> None:
        """No project waits for another's end, and the latest stop goes first."""
        running: dict[Target, _Attempt] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                for project, it in list(running.items()):
                    # A file that is stopped now must not wait for one that hangs.
                    overtaken = self._waiting.get(project) != it.version and it.is_slow
                    if it.task.done() or overtaken:
                        running.pop(project).task.cancel()
                room = {True: QUICK_AT_ONCE, False: AT_ONCE}
                for it in running.values():
                    room[it.is_quick] -= 1
                due = (it for it in self._waiting if it not in running and self._is_due(it))
                for project in sorted(due, key=self._waiting.__getitem__, reverse=True):
                    version, retry = self._waiting[project], self._retries.get(project, _Retry())
                    retry = retry if retry.version == version else _Retry(version)
                    if room[is_quick := not retry.was_slow]:
                        room[is_quick] -= 1
                        task = group.create_task(self._attempt(project, retry))
                        running[project] = _Attempt(task, version, is_quick, time.monotonic())
                await asyncio.sleep(LOOK_SECONDS)

    async def learn(self, files: Collection[Target]) -> None:
        """As far as upstream has them, so that a preview can show who else has their bytes."""

        def is_wanted(entry: Entry) -> bool:
            return (
                bool(entry.unchecked or entry.disputed or not entry.digest)
                and Target.of(entry) in files
            )

        async def of(project: Target) -> None:
            with suppress(KeelError, OSError):
                while not await self._learn(project, is_wanted):
                    pass

        await each(list({file.whole for file in files}), of, AT_ONCE)

    def _is_due(self, project: Target) -> bool:
        retry = self._retries.get(project, _Retry())
        return retry.when < time.monotonic() or retry.version != self._waiting[project]

    async def _attempt(self, project: Target, retry: _Retry) -> None:
        version, began = retry.version, time.monotonic()
        try:
            if await self._learn(project, _lacks_digest) and self._waiting[project] == version:
                del self._waiting[project]
            self._retries.pop(project, None)
        except Exception as error:  # one strange file must not end the node
            if (strange := not isinstance(error, KeelError | OSError)) or not retry.when:
                log.warning("cannot learn the digests of %s: %s", project, error, exc_info=strange)
            longest = MAX_OUTAGE_RETRY_SECONDS if type(error) is _NoPage else MAX_RETRY_SECONDS
            now, pause = time.monotonic(), min(retry.pause, longest)
            was_slow = now > began + TURN_SECONDS
            self._retries[project] = _Retry(version, now + pause, 2 * pause, was_slow)

    async def _learn(self, project: Target, wanted: Callable[[Entry], bool]) -> bool:
        """Returns whether that was all."""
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
            async with self._turns.take(project):
                remotes = await registry.files_of(project.project, versions)
        except KeelError as error:
            failure = _NoPage(str(error))
        remotes = list(filter(is_lacking, remotes))
        unlisted = lacking.keys() - {it.filename for it in remotes}
        random.shuffle(remotes)  # files that always fail must not keep the others from their turn
        revoked = {name for name, it in lacking.items() if it.state is State.REVOKED}
        remotes.sort(key=lambda it: it.filename not in revoked)
        remotes.sort(key=lambda it: (project, it.filename) in self._turns.slow)
        remotes.sort(key=lambda it: it.filename in lacking and bool(lacking[it.filename].digest))
        disputed = {name: it for name, it in lacking.items() if it.disputed}
        for remote in remotes[FILES_A_TURN:]:
            disputed.pop(remote.filename, None)
        learned = False
        unknown = lacking.keys() - {it.filename for it in remotes[FILES_A_TURN:]}

        async def learn(remote: Remote) -> None:
            nonlocal learned, failure
            try:
                async with self._turns.take((project, remote.filename)):
                    entry = await hashed(registry, remote, remote.filename in disputed)
                old = disputed.pop(remote.filename, None)
                await self._save(registry, [entry], {Blob.of(remote.manifest): remote.manifest})
                learned = True
                unknown.discard(remote.filename)
                if old and old.state is State.REVOKED and old.digest not in (b"", entry.digest):
                    self._alert_of_false_hash(old)
            except KeelError as error:
                failure = error

        await each(remotes[:FILES_A_TURN], learn, FILES_A_TURN)
        if stated := [_as_stated(it) for it in disputed.values() if not it.digest]:
            await self._save(registry, stated, {})
        for name in unknown:
            await self._stated.stand_in(lacking[name], registry.source)
        if len(remotes) > FILES_A_TURN and (learned or stated):
            return False  # the rest does not wait for the files that failed
        if failure or unlisted:  # a file that is not listed now may be again
            raise failure or KeelError(f"upstream does not list {min(unlisted)}")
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
