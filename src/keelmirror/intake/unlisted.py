"""Learning the digests of stopped files that the catalog does not list, to stop their copies too.

A feed names hundreds of thousands of projects that nobody here uses. So each is asked for at a
limited rate, and is not listed: after each change of its stops or its page, and otherwise in turn.
"""

import asyncio
import logging
import random
import time
from collections import OrderedDict, defaultdict
from contextlib import suppress
from hashlib import sha256
from itertools import cycle
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.disk import replace_file, seal, unseal
from keelmirror.ecosystems import ECOSYSTEMS, ecosystem
from keelmirror.ecosystems.linked import is_linked
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.errors import KeelError, Rejected
from keelmirror.intake.addressed import AddressedRegistry
from keelmirror.intake.digests import hashed
from keelmirror.intake.index import CatalogIndex, stops_bytes
from keelmirror.intake.namesakes import Publicity, PublicityOf, may_ask
from keelmirror.intake.reconcile import Reconciler, release_id
from keelmirror.intake.schedule import LAG_SECONDS
from keelmirror.intake.stated_hashes import StatedHashes
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.verify.leaves import Entry, FileRole, Hold, HoldSource, HoldStatus
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import ENTRY_FILES, Hashed

log = logging.getLogger(__name__)

FORMAT = 1
CATALOG_FORMAT = 4  # whose leaders know the op
AT_ONCE = 8
BURST, PER_SECOND = 5000, 4  # pages and files. 200,000 take 14 hours
LOOK_SECONDS = 0.2
WITNESS_SECONDS = 10  # for which other upstreams' digests wait to be saved
BUSY_SAVE_SECONDS = 30  # once the burst is spent, since every version goes out to every client
LISTING_SECONDS = 5  # in which a small revocation has its projects listed, as a rule
MAX_RETRY_SECONDS = 86400
TURN_SECONDS = 2  # between an upstream's looks in turn, if no feed of changes makes them rarer
AGAIN_SECONDS = 3600  # between one project's, unless `refresh` is set
NPM_PLACEHOLDER = "0.0.1-security"  # what npm itself puts in the place of removed malware


class _Stops(NamedTuple):
    """Those of one project that reach bytes."""

    advisories: list[Hold]
    versions: list[str]  # revoked, or proposed for that
    upstreams: list[Followed]  # that may have their files
    mark: bytes  # a hash of all that
    of_namesake: Publicity | None = None  # if the catalog's project of that name is the company's


class _Look(NamedTuple):
    """One that has got to its end."""

    project: Target
    stops: _Stops
    has_files: bool  # upstream has some that the stops cover
    denied: bool = False  # which is yet to be believed


class UnlistedLearner:
    def __init__(
        self,
        reconciler: Reconciler,
        index: CatalogIndex,
        registries: Registries,
        writer: Writer,
        publicity: PublicityOf,
        stated: StatedHashes,
    ) -> None:
        self._stated = stated
        self._publicity = publicity
        self._unsure: set[Target] = set()  # whose names an unread feed may have made public
        self._queues = defaultdict[str, OrderedDict[Target, None]](OrderedDict)  # by ecosystem
        self._reconciler, self._registries, self._writer = reconciler, registries, writer
        self._waiting, self._path = index.stopped_by_name, reconciler.memory.folder / "unlisted"
        self._running: set[Target] = set()
        self._failed: dict[Target, int] = {}  # how often in a row
        self._due: set[Target] = set()  # although they have been asked for
        self._deferred: dict[Target, bytes] = {}  # the marks that have waited for a listing
        self._looked: dict[Target, bytes] = {}  # since this start: for which mark
        # By upstream, and by whether it has stopped files of them: when each was last looked at.
        self._rounds = defaultdict[tuple[str, bool], OrderedDict[Target, float]](OrderedDict)
        self._unsaved: list[_Look] = []
        self._hashed: dict[bytes, tuple[Target, Entry]] = {}  # and not yet saved
        self._allowance, self._counted = float(BURST), time.monotonic()
        # The digest of each file, which a restored catalog may lack, and the marks that cover none.
        self._done: dict[bytes, bytes] = {}
        with suppress(OSError, KeelError, msgspec.DecodeError):
            content = unseal(FORMAT, self._path.read_bytes(), self._path)
            self._done = msgspec.msgpack.decode(content, type=dict[bytes, bytes])

    async def run(self) -> None:
        while self._reconciler.signed_catalog.view().format < CATALOG_FORMAT:
            await asyncio.sleep(1)
        for project in random.sample([*self._waiting], len(self._waiting)):
            self._waiting.move_to_end(project)  # or frequent starts would keep some from a turn
        async with asyncio.TaskGroup() as group:
            for upstream in self._registries:
                group.create_task(self._take_turns(upstream))
            for kind in [*ECOSYSTEMS] * AT_ONCE:
                group.create_task(self._lane(self._queues[kind]))
            while True:
                await asyncio.sleep(1 if self._allowance > BURST / 10 else BUSY_SAVE_SECONDS)
                while self._unsure:
                    self._waiting.setdefault(self._unsure.pop())
                await self._save()

    def changed(self, project: Target) -> None:
        """As upstream's feed of changes says. A hold may cover a file that it has added."""
        if self._stops_of(project):
            for lag in (0, *LAG_SECONDS):
                asyncio.get_running_loop().call_later(lag, self._ask_again, project)

    def _ask_again(self, project: Target) -> None:
        self._due.add(project)
        self._waiting.setdefault(project)

    async def _take_turns(self, upstream: Followed) -> None:
        """For what no feed of changes names. The few that still have files get every other turn."""
        period = self._reconciler.config.refresh or AGAIN_SECONDS
        for first in cycle((True, False)):
            await asyncio.sleep(max(TURN_SECONDS, upstream.schedule.pause))
            for queue in (self._rounds[upstream.registry.name, it] for it in (first, not first)):
                if queue and next(iter(queue.values())) + period <= time.monotonic():
                    self._ask_again(queue.popitem(last=False)[0])
                    break

    def _await_round(self, look: _Look) -> None:
        name = look.stops.upstreams[-1].registry.name
        for has_files in (True, False):
            self._rounds[name, has_files].pop(look.project, None)
        self._rounds[name, look.has_files][look.project] = time.monotonic()
        self._looked[look.project] = look.stops.mark

    async def _lane(self, queue: OrderedDict[Target, None]) -> None:
        while True:
            while self._waiting:
                new = self._waiting.popitem(last=False)[0]
                self._queues[new.ecosystem][new] = None
                self._queues[new.ecosystem].move_to_end(new)
            project = next((it for it in reversed(queue) if it not in self._running), None)
            if not project or len(self._unsaved) + len(self._hashed) >= ENTRY_FILES:
                await asyncio.sleep(LOOK_SECONDS)
                continue
            del queue[project]
            self._running.add(project)
            try:
                await self._consider(project)
            except Exception as error:  # one strange project must not end the node
                self._retry(project, error)
            self._running.remove(project)
            await asyncio.sleep(0)

    async def _consider(self, project: Target) -> None:
        is_due = project in self._due
        self._due.discard(project)
        if not (stops := self._stops_of(project)):
            self._looked.pop(project, None)
        elif is_due:
            await self._learn(project, stops)
        elif self._looked.get(project) == stops.mark:
            return
        elif stops.mark in self._done:
            self._await_round(_Look(project, stops, False))
        elif stops.versions and self._deferred.get(project) != stops.mark:
            self._deferred[project] = stops.mark
            asyncio.get_running_loop().call_later(LISTING_SECONDS, self._ask_again, project)
        else:
            await self._learn(project, stops)

    def _stops_of(self, project: Target) -> _Stops | None:
        leaf = self._reconciler.project(project)
        if not leaf or is_linked(project):
            return None
        advisories = [
            it
            for it in leaf.holds
            if it.source is HoldSource.ADVISORY and it.status is HoldStatus.ACTIVE
        ]
        is_private = self._registries.is_private(project)
        default = self._registries.named(project.ecosystem, "")
        publicity = self._publicity([it.id for it in advisories])
        if (is_private or leaf.source) and publicity is Publicity.UNREAD:
            self._unsure.add(project)
        is_open = publicity in (Publicity.DECLARED, Publicity.OPEN)
        if (is_private or leaf.source) and is_open and default:
            asked = (
                project,
                default.registry.base,
                advisories,
                *[False] * (publicity is Publicity.OPEN),
            )
            return _Stops(advisories, [], [default], sha256(encode(asked)).digest()[:12], publicity)
        if is_private:
            return None
        if not self._reconciler.config.min_age and self._reconciler.has_files(project):
            return None  # it is followed, and so its stopped files get listed
        _, releases, entries = self._reconciler.known(project)
        for entry in entries.values():  # a release is listed whole
            releases.pop(release_id(entry), None)
        stopped = [it for it in releases.values() if stops_bytes(it)]
        if not (advisories or stopped) or not (upstreams := self._registries.candidates(project)):
            return None
        if advisories:  # they are about the public one, and no other need hear of the name
            upstreams = [it for it in upstreams if not it.registry.source] or upstreams[:1]
        bases = [it.registry.base for it in upstreams]
        mark = sha256(encode((project, bases, advisories, stopped))).digest()[:12]
        return _Stops(advisories, [it.version for it in stopped], upstreams, mark)

    def _is_hashed(self, file: bytes) -> bool:
        if file in self._hashed:
            return True
        if not (digest := self._done.get(file)):
            return digest is not None
        return bool(self._reconciler.signed_catalog.view().at(Target(digest=digest).prefix))

    async def _learn(self, project: Target, stops: _Stops) -> None:
        last, memory = stops.upstreams[-1], self._reconciler.memory
        if stops.of_namesake and not await may_ask(
            self._registries, project, stops.of_namesake, memory
        ):
            self._unsaved.append(_Look(project, stops, False))
            return
        for upstream in stops.upstreams:
            if files := await self._files(upstream, project, stops, upstream is last):
                await self._hash(upstream, project, stops, files)
                return
        self._unsaved.append(_Look(project, stops, False, denied=stops.mark not in self._done))

    async def _files(
        self, upstream: Followed, project: Target, stops: _Stops, is_last: bool
    ) -> list[Remote]:
        await self._await_turn()
        page = await (upstream.page if is_last else upstream.page_unless_lacking)(project.project)
        files = [*page.files] if page else []
        if isinstance(upstream.registry, AddressedRegistry):  # its page has one file of a version
            named = {*stops.versions, *(it for hold in stops.advisories for it in hold.versions)}
            named.update(it.version for it in files if _is_covered(it, stops))
            files = []
            for version in sorted(named):
                await self._await_turn()
                files += await upstream.registry.release(replace(project, version=version))
        return files

    async def _hash(
        self, upstream: Followed, project: Target, stops: _Stops, files: list[Remote]
    ) -> None:
        """A stated hash counts only for want of the bytes. Such a file delays no other."""
        entries, failure = self._reconciler.known(project).entries, None
        covered = {it.filename: it for it in files if _is_covered(it, stops)}
        for file in covered.values():
            key = sha256(encode((stops.mark, file.filename))).digest()[:12]
            if (file.filename in entries and not stops.of_namesake) or self._is_hashed(key):
                continue
            is_code = ecosystem(file.ecosystem).role(file.seen) is FileRole.CODE
            release = Target.of(file.seen).release
            is_stopped = self._reconciler.is_stopped(file.seen) or (
                stops.of_namesake and release.holds(self._reconciler.leaves_about(file.seen))
            )
            if not (is_code and is_stopped):  # it may be overruled
                continue
            try:
                await self._await_turn()
                entry = replace(await hashed(upstream.registry, file, True), manifest=None)
            except KeelError as error:
                failure = error
                await self._stated.stand_in(file.seen, None)
            else:
                if file.seen.digest not in (b"", entry.digest):  # it may have stood in
                    entry = replace(entry, origin=f"sha256:{file.seen.digest.hex()}")
                self._hashed[key] = project, entry
        if failure:
            raise failure
        self._unsaved.append(_Look(project, stops, bool(covered)))

    async def _await_turn(self) -> None:
        now = time.monotonic()
        self._allowance = min(BURST, self._allowance + (now - self._counted) * PER_SECOND) - 1
        self._counted = now
        await asyncio.sleep(max(0, -self._allowance / PER_SECOND))

    def _retry(self, project: Target, error: Exception) -> None:
        failures = self._failed[project] = self._failed.get(project, 0) + 1
        if (strange := not isinstance(error, KeelError | OSError)) or failures == 1:
            log.warning("cannot learn the digests of %s: %s", project, error, exc_info=strange)
        pause = min(2 ** min(failures, 20), MAX_RETRY_SECONDS)
        asyncio.get_running_loop().call_later(pause, self._ask_again, project)

    async def _save(self) -> None:
        looks, self._unsaved, files = self._unsaved, [], dict(self._hashed)
        failed: dict[Target, Exception] = {}
        for upstream in self._registries:
            denied = [
                it.project for it in looks if it.denied and it.stops.upstreams[-1] is upstream
            ]
            try:
                if denied:
                    async with asyncio.timeout(WITNESS_SECONDS):
                        await upstream.witnesses.confirm_unknown(denied[0])
            except (KeelError, TimeoutError) as error:
                failed |= dict.fromkeys(denied, error)
        ops = {Hashed(it): project for project, it in files.values() if it.role is FileRole.CODE}
        try:
            while ops and (outcome := await self._writer.store([*ops], {})).problems:
                for op, problem in {[*ops][it.position]: it for it in outcome.problems}.items():
                    failed[ops.pop(op)] = Rejected(problem.message)
            if ops:  # or they would be fetched again
                await self._reconciler.signed_catalog.briefly(30, outcome.index)
        except KeelError as error:
            log.warning("cannot save the digests of stopped files: %s", error)
            self._unsaved += looks
            return
        for project, why in failed.items():
            self._retry(project, why)
        done = {}
        for key, (_, entry) in files.items():
            del self._hashed[key]
            done[key] = entry.digest if entry.role is FileRole.CODE else b""
        for it in (it for it in looks if it.project not in failed):
            self._failed.pop(it.project, None)
            self._deferred.pop(it.project, None)
            self._await_round(it)
            if it.has_files:
                self._done.pop(it.stops.mark, None)
            else:
                done[it.stops.mark] = b""
        if not done.items() <= self._done.items():
            self._done |= done
            content = seal(FORMAT, msgspec.msgpack.encode(self._done))
            with suppress(OSError):  # they would be asked for again after a restart
                await asyncio.to_thread(replace_file, self._path, content)


def _is_covered(file: Remote, stops: _Stops) -> bool:
    if (file.ecosystem, file.version) == ("npm", NPM_PLACEHOLDER):
        return False
    release = Target(file.ecosystem, file.project, file.version)
    named = Hold(HoldSource.PERSON, versions=tuple(stops.versions))
    return any(map(release.is_reached_by, stops.advisories)) or bool(
        stops.versions and release.is_covered_by(named)
    )
