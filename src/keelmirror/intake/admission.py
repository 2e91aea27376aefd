"""Answering what clients want: listing projects, and admitting releases and files."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Hashable, Mapping
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from prometheus_client import Counter

from keelmirror.client.writer import Source
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.licenses import in_pom, stating_file
from keelmirror.ecosystems.maven.pom import MAX_PARENTS
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import IndexPage, Remote
from keelmirror.intake.addressed import AddressedRegistry
from keelmirror.intake.advisories import Adviser
from keelmirror.intake.conditions import is_stated
from keelmirror.intake.copies import Copies, Undecided
from keelmirror.intake.examining import WrongBytes
from keelmirror.intake.foreign_files import ForeignFiles
from keelmirror.intake.reconcile import (
    KnownProject,
    Reconciler,
    admitted,
    dropping,
    release_id,
    unpruning,
)
from keelmirror.intake.refresh import APPLY_SECONDS, AWAITED_SECONDS, GAP_SECONDS, Refresher
from keelmirror.intake.registry import Registry
from keelmirror.intake.saving import Saver
from keelmirror.intake.schedule import Tier
from keelmirror.intake.stated_hashes import StatedHashes
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.intake.web import Absent, Trouble
from keelmirror.intake.work import Flights, Rounds
from keelmirror.verify.leaves import Blob, Project, State
from keelmirror.verify.verdict import may_be_namesake
from keelmirror.wire.wants import (
    AT_DEFAULT,
    MAYBE_ELSEWHERE,
    NEXT_STEP,
    NO_NAME_LIST,
    OTHER_BYTES,
    UNDECIDED,
    Condition,
)
from keelmirror.wire.writes import Adopt, AnyOp, Describe, Take

PAGE_SECONDS = 60  # a page serves the downloads that follow its listing
CACHED_FILES = 100_000
SPOOLED_FILES = 500

ADMITTED = Counter("keel_intake_admitted_files", "Files admitted from upstream")


class Request(NamedTuple):
    """What a Want says of one of its targets."""

    source: str
    only_if: Condition | None
    unrefreshed: set[Target]  # gains the listed projects at which this node could not look


class _Found(NamedTuple):
    registry: Registry
    page: IndexPage


class Admitter:
    """`screened` returns once the catalog has what the feeds name, or raises."""

    def __init__(
        self,
        reconciler: Reconciler,
        registries: Registries,
        refreshers: Mapping[str, Refresher],
        foreign: ForeignFiles,
        saver: Saver,
        screened: Callable[..., Awaitable[None]],
        adviser: Adviser,
        stated: StatedHashes,
    ) -> None:
        self._screened, self._adviser, self._refreshers = screened, adviser, refreshers
        self._reconciler, self._registries, self._saver = reconciler, registries, saver
        self._copies = Copies(reconciler, registries, saver, screened, self._forget)
        self._foreign, self._stated = foreign, stated
        self._placed: set[Target] = set()  # the default upstream's, which no named one takes over
        self.wants = Rounds(GAP_SECONDS)
        self._files = Rounds(0)
        self._fetches: Flights[_Found] = Flights(0)
        self._pages: OrderedDict[Target, tuple[float, _Found]] = OrderedDict()
        self._cached_files = 0
        self._spools = {it.registry.name: asyncio.Semaphore(SPOOLED_FILES) for it in registries}

    async def run(self) -> None:
        await self._copies.run()

    async def bring(self, target: Target, request: Request) -> int:
        """Returns the index of a beat that has the result, or 0. Raises Absent or a KeelError."""
        if target.ecosystem not in self._reconciler.config.ecosystems:
            raise Absent(f"no upstream registry is set for {target.ecosystem}")
        if self._reconciler.is_reserved(target):
            raise Absent("its name is reserved, so it is never taken from upstream")
        if self._registries.is_private(target):
            raise Absent("its name is published here, so it is never taken from upstream")
        source, only_if, _ = request
        is_misplaced = partial(self._registries.is_misplaced, target)
        if is_misplaced():
            giving = partial(self._give_to, target.whole, self._registries.owners(target))
            index = await self._share((target.whole, "owners"), giving, is_misplaced)
            if not target.version:
                return index
        if target.version:
            if self._reconciler.is_own_build(target):
                raise Absent("that version is published here, so it is never taken from upstream")
            if source == AT_DEFAULT:
                self._copies.asked_there.add(target.whole)
            if self._lacks(target):
                await self._place(target.whole)
            admitting = partial(self._admit_or_hand_back, target, only_if)
            return await self._share((target, only_if), admitting, lambda: self._lacks(target))
        if not source:
            with suppress(Trouble):  # the listing is of use, and its first admission asks again
                await self._place(target)
        project = self._reconciler.project(target)
        preferred = self._registries.named(target.ecosystem, source) if source else None
        if preferred and not preferred.may_have(target.project):
            preferred = None
        if preferred and project and project.listed and not project.source:
            return await self._share(
                (target, source),
                lambda: self._move(target, [preferred]),
                lambda: not ((leaf := self._reconciler.project(target)) and leaf.source),
            )
        if not project or project.source in ("", source):
            index = await self._look(target, request)
            self._copies.check_redirect(target)
            return index
        asked_there = source == AT_DEFAULT
        comparing = self._copies.for_listing(target, AWAITED_SECONDS, asked_there=asked_there)
        looks = [asyncio.ensure_future(it) for it in (comparing, self._look(target, request))]
        await asyncio.gather(*looks, return_exceptions=True)
        self._copies.check_redirect(target)
        return max(it.result() for it in looks)

    async def bring_if_public(self, project: Target, request: Request) -> int:
        """For a name that may be private, of which no upstream is to hear."""
        default = self._registries.named(project.ecosystem, "")
        if not (has := await default.name_list.has(project.project) if default else False):
            raise Absent(NO_NAME_LIST if has is None else "upstream does not list that name")
        return await self.bring(project, request)

    async def _share(
        self, key: Hashable, work: Callable[[], Awaitable[int]], is_needed: Callable[[], object]
    ) -> int:
        if not is_needed() and key not in self.wants:
            return 0
        return await self.wants.run(key, lambda: self._applied(work()), is_needed)

    async def _applied(self, saving: Awaitable[int]) -> int:
        await self._reconciler.signed_catalog.briefly(APPLY_SECONDS, index := await saving)
        return index

    def _lacks(self, target: Target) -> bool:
        return _has_work(target, self._reconciler.known(target))

    async def _look(self, project: Target, request: Request) -> int:
        def is_unlisted() -> bool:
            return not ((leaf := self._reconciler.project(project)) and leaf.listed)

        index = await self._share(project, lambda: self._list(project), is_unlisted)
        if index or is_unlisted():
            return index
        registry = self._registries.candidates(project)[0].registry
        if (looked := await self._refreshers[registry.name].revalidate(project)) is None:
            request.unrefreshed.add(project)
        return looked or 0

    def _may_move(self, project: Target) -> bool:
        """Whether it is only listed from the default upstream, and a named one may be new."""
        if project in self._placed or not self._named_first(project):
            return False
        leaf, *_ = known = self._reconciler.known(project)
        if leaf and not leaf.source and admitted(known):
            self._placed.add(project)
        return bool(leaf and not leaf.source and known.entries and project not in self._placed)

    def _named_first(self, project: Target) -> list[Followed]:
        return [it for it in self._registries.unrestricted(project.ecosystem) if it.registry.source]

    async def _place(self, project: Target) -> None:
        """Until a file is admitted, a name belongs to the first upstream that has it."""

        async def place() -> int:
            for upstream in self._named_first(project):
                if await upstream.page_unless_lacking(project.project):
                    await self._reconciler.signed_catalog.beat_at(
                        await self._move(project, [upstream])
                    )
                    return 0
            self._placed.add(project)
            return 0

        await self._share((project, "place"), place, partial(self._may_move, project))

    async def _give_to(self, project: Target, owners: list[Followed]) -> int:
        """It came from another upstream before `upstream-names` had it. That supplies no more."""
        try:
            index = await self._move(project, owners)
        except Absent as error:
            text = (
                f"{project} is among the names of the upstream {owners[0].registry.source}, and"
                f" cannot move there: {error}"
            )
            self._reconciler.memory.alert(f"misplaced {project}", text)
            raise Absent(text) from None
        await self._reconciler.signed_catalog.beat_at(index)
        return index

    async def _admit_or_hand_back(self, target: Target, only_if: Condition | None) -> int:
        if self._lacks(target):
            await self._screened()  # which may bring the holds that are to spare it
        before = self._reconciler.project(target)
        try:
            return await self._spared(target.whole, await self._admit(target, only_if), before)
        except Absent:
            self._copies.check_redirect(target.whole)
            if not (index := await self._copies.settle(target.whole, self._source_of(target))):
                raise
        await self._reconciler.signed_catalog.beat_at(index)
        return await self._admit(target, only_if)

    def _source_of(self, target: Target) -> str:
        """Of a project that may have nothing in the catalog yet."""
        cached = self._pages.get(target.whole)
        return cached[1].registry.source if cached else ""

    async def _list(self, target: Target) -> int:
        await self._screened()
        registry, page = await self._dated(await self._page(target))
        known = self._reconciler.known(target)
        ops, contents = self._reconciler.whole_listing(target, known, page, registry.source)
        if not ops and not known.entries:
            why = self._reconciler.barred(page.files[-1]) if page.files else ""
            raise Absent(why or f"upstream lists no file of it {page.emptied}".strip())
        self._refreshers[registry.name].note_stored(target, page)
        return await self._spared(target, await self._saver.save(ops, contents), known.project)

    async def _move(self, target: Target, upstreams: list[Followed]) -> int:
        """Give a name to an upstream that was added, or got it, after the default one had."""
        registry, page = await self._dated(await self._first_with(target, upstreams))
        known = self._reconciler.known(target)
        for entry in await self._foreign.among(target, known):
            raise Absent(f"{entry.filename} was admitted from another upstream")
        left = KnownProject(None, known.releases, {it.filename: it for it in admitted(known)})
        ops, contents = self._reconciler.whole_listing(target, left, page, registry.source)
        if left.entries:
            await self._foreign.hold(target, known)  # which ends the holds from before they agreed
            ops.insert(0, Adopt(target.ecosystem, target.project, source=registry.source))
        self._forget(target)
        index = await self._saver.save([*dropping(known), *ops], contents) if ops else 0
        return await self._spared(target, index, known.project)

    async def _spared(self, project: Target, index: int, before: Project | None) -> int:
        """After a write that may have given a name to a named upstream."""
        if not (before and may_be_namesake(before)):
            return index
        await self._reconciler.signed_catalog.beat_at(index)
        return max(index, await self._adviser.spare(project))

    async def _dated(self, found: _Found) -> _Found:
        if not self._reconciler.needs_dates:
            return found
        if (page := await found.registry.dated(found.page)).unsure:
            raise Trouble(page.unsure[0][1])
        return found._replace(page=page)

    def _used(self, project: Target, registry: Registry) -> None:
        if upstream := self._registries.named(project.ecosystem, registry.source):
            if project not in upstream.schedule:
                upstream.witnesses.answered(project.project)
            upstream.schedule.add(project, Tier.ADMITTED, now := time.monotonic())
            upstream.schedule.use(project, now)

    async def _admit(
        self, target: Target, only_if: Condition | None, heirs: tuple[Target, ...] = ()
    ) -> int:
        reconciler, project = self._reconciler, target.whole
        if not _has_work(target, reconciler.known(target)):
            return 0
        await self._screened(target.project)
        registry, (files, *_) = await self._release(target)
        named = [each for each in files if target.filename in (None, each.filename)]
        # A copy that was deleted has served its minimum age, whatever upstream says of it now.
        aged = {name for name, it in reconciler.known(target).entries.items() if it.deletion}
        if not (wanted := [it for it in named if it.filename in aged or not reconciler.barred(it)]):
            if registry.source and not named:
                step = f"leave it out of `keel up --upstream-names '{registry.name}=NAMES'`"
                why = f"the upstream {registry.source}, whose name it is, does not have it"
                raise Absent(why + _if_elsewhere(step))
            raise Absent(reconciler.barred(named[0]) if named else "upstream does not have it")
        known = reconciler.known(target)
        ops, contents = reconciler.listing(project, known, files, registry.source)
        self._used(project, registry)
        wanted = [
            each
            for each in wanted
            if _has_work(Target.of(each.seen), known) and not reconciler.is_stopped(each.seen)
        ]
        if await reconciler.is_stopped_so_far(target.release):
            wanted = []
        index = 0
        if len(files) > 1 or not wanted:
            # The release is listed first, so that it never looks whole while a file is missing.
            index, ops = await self._saver.save(ops, contents), []
        if wanted and isinstance(registry, AddressedRegistry) and reconciler.policy.deny_licenses:
            await self._admit_license(registry, target.release, files, wanted, heirs)
        notices = [op for op in ops if type(op) is Describe]
        if only_if and any(is_stated(only_if, it) for it in files):
            only_if = None  # it is the release that was locked, of which a build may need any file
        taking = [
            asyncio.ensure_future(self._file(registry, it, notices, only_if)) for it in wanted
        ]
        try:
            if only_if:  # so that the digests of all are known
                await asyncio.gather(*taking, return_exceptions=True)
            indexes = await asyncio.gather(*taking)
        except Exception:
            self._forget(project)  # the page may be out of date
            raise
        return max([index, *indexes])

    async def _admit_license(
        self,
        registry: AddressedRegistry,
        release: Target,
        files: list[Remote],
        wanted: list[Remote],
        heirs: tuple[Target, ...],
    ) -> None:
        """The leader judges a file by its POM, or by that one's parents, so those go first."""
        stating = stating_file(Target.of(wanted[0].seen))
        pom = next((it for it in files if Target.of(it.seen) == stating), None)
        if not (stating and pom and _has_work(stating, self._reconciler.known(release))):
            return
        heirs = *heirs, stating
        with suppress(ValueError, Absent):
            parent = (await asyncio.to_thread(in_pom, await registry.read(pom.url) or b"")).parent
            if parent and parent not in heirs and len(heirs) < MAX_PARENTS:
                is_reserved = self._reconciler.is_reserved(parent)
                if not (is_reserved or self._registries.is_private(parent)):
                    await self._admit(parent, None, heirs)
        if not self._reconciler.is_stopped(pom.seen):
            await self._file(registry, pom, [], None)

    async def _file(
        self, registry: Registry, remote: Remote, more: list[Describe], only_if: Condition | None
    ) -> int:
        file = Target.of(remote.seen)
        return await self._files.run(
            (file, only_if),
            lambda: self._applied(self._take(registry, remote, [*more], only_if)),
            lambda: self._lacks(file),
        )

    async def _take(
        self, registry: Registry, remote: Remote, more: list[AnyOp], only_if: Condition | None
    ) -> int:
        reconciler, seen = self._reconciler, remote.seen
        try:
            turn = registry.web.file_turn(registry.base, self._spools[registry.name])
            async with turn, registry.file(remote) as found:
                (entry, attachments), path = found
                await self._stated.meet(entry)
                listed = [Take(remote.hashed(entry), registry.source)]
                manifest = {Blob.of(remote.manifest): remote.manifest}
                if reconciler.is_stopped(entry):  # by its bytes, or while they were on their way
                    return await self._saver.save(listed, manifest)
                old = reconciler.known(Target.of(seen)).entries.get(entry.filename)
                if old and old.deletion and old.digest != entry.digest:
                    reconciler.note_changed(remote, old)
                    if back := unpruning(old, registry.source):
                        return await self._saver.save(back)
                    raise Absent("its copy was deleted, and upstream has changed its bytes since")
                if only_if and not await registry.meets(only_if, remote, path):
                    if not (old and old.digest):  # which a check needs
                        await self._applied(self._saver.save(listed, manifest))
                    raise Absent(OTHER_BYTES)
                if (leaf := reconciler.project(Target.of(seen))) and leaf.source:
                    await self._adviser.require_own(leaf, remote, entry.digest)
                contents: dict[Blob, Source] = {Blob.of(each): each for each in attachments}
                contents[entry.blob] = path
                index = await self._saver.save([Take(entry, registry.source), *more], contents)
        except WrongBytes as error:
            reconciler.memory.alert(f"wrong {Target.of(seen)}", f"{error}, so it was not admitted")
            raise
        ADMITTED.inc()
        return index

    async def _release(self, target: Target) -> _Found:
        """Upstream's files of one release, from the cheapest page that has what is wanted."""
        project, version = target.whole, target.version or ""
        identity = ecosystem(target.ecosystem).release_id(version)

        def narrowed(registry: Registry, page: IndexPage | None) -> _Found:
            files = [each for each in page.files if release_id(each) == identity] if page else []
            named = any(target.filename in (None, it.filename) for it in files)
            return _Found(registry, IndexPage(files if named else []))

        is_probe = ecosystem(target.ecosystem).is_probe(target)
        upstreams = (self._registries.for_probe if is_probe else self._registries.candidates)(
            project
        )
        if isinstance(first := upstreams[0].registry, AddressedRegistry):
            return await self._by_address(target, upstreams)
        await self._fetches.end_of(project)
        when, cached = self._pages.get(project, (0, None))
        if cached and time.monotonic() - when < PAGE_SECONDS and narrowed(*cached).page.files:
            return narrowed(*cached)
        if not self._reconciler.needs_dates:
            found = narrowed(first, await first.version(target.project, version))
            if found.page.files:
                return found
        return narrowed(*await self._page(project))

    async def _by_address(self, target: Target, upstreams: list[Followed]) -> _Found:
        """An upstream that has other versions of the project is not passed over either."""

        async def ask(upstream: Followed) -> list[Remote] | None:
            assert isinstance(upstream.registry, AddressedRegistry)
            if files := await upstream.unless_denied(upstream.registry.release(target)):
                return files
            return [] if upstream is not last and await upstream.page(target.project) else None

        *earlier, last = upstreams
        for upstream in earlier:
            if (files := await upstream.witnesses.find(partial(ask, upstream))) is not None:
                break
        else:
            if not (files := await ask(upstream := last)):
                await last.witnesses.confirm_unknown(target.whole)
        if files:
            self._placed.update([target.whole] * bool(earlier and not upstream.registry.source))
            return _Found(upstream.registry, IndexPage(files))
        source, is_known = upstream.registry.source, self._reconciler.has_files(target)
        if source and (is_known or upstream is not last):
            why = f"the upstream {source} does not have it"
            if self._reconciler.known(target).entries:  # so it only lacks an optional file
                raise Absent(why)
            why += ". That one has the project, and no project is taken from two"
            if await self._is_asked_of_default(target):
                step = f"add this version to {source} too"
                raise Undecided(
                    f"{UNDECIDED}{why}: {step}{NEXT_STEP}{step}"
                )  # builds show only why
            raise Absent(why + _if_elsewhere(f"add this version to {source} too"))
        raise Absent("the upstream registry does not have it")

    async def _is_asked_of_default(self, target: Target) -> bool:
        """Whether a build has asked the default upstream for it, and that has it."""
        default, project = self._registries.default(target.ecosystem), target.whole
        if project not in self._copies.asked_there or self._registries.owners(project):
            return False
        return isinstance(default, AddressedRegistry) and bool(await default.release(target))

    async def _page(self, project: Target) -> _Found:
        async def fetch() -> _Found:
            found = await self._first_with(project, self._registries.for_probe(project))
            self._forget(project)
            self._pages[project] = time.monotonic(), _Found(found[0], IndexPage(found.page.files))
            self._cached_files += len(found.page.files) + 1
            while self._cached_files > CACHED_FILES:
                self._forget(next(iter(self._pages)))
            return found

        await self._fetches.end_of(project)  # that page may be older than this request
        return await self._fetches.run(project, fetch)

    async def _first_with(self, project: Target, upstreams: list[Followed]) -> _Found:
        """One that fails is never passed over, since the next may have a namesake."""
        *earlier, last = upstreams
        for upstream in earlier:
            if page := await upstream.page_unless_lacking(project.project):
                return _Found(upstream.registry, page)
        if page := await last.page(project.project):
            self._placed.update([project] * bool(earlier and not last.registry.source))
            return _Found(last.registry, page)
        await last.witnesses.confirm_unknown(project)
        raise Absent("the upstream registry does not have it")

    def _forget(self, project: Target) -> None:
        if cached := self._pages.pop(project, None):
            self._cached_files -= len(cached[1].page.files) + 1


def _if_elsewhere(step: str) -> str:
    return f"{NEXT_STEP}{MAYBE_ELSEWHERE} another upstream has it, {step}"


def _has_work(target: Target, known: KnownProject) -> bool:
    """Whether a release or a file is unlisted, or has a file that waits to be admitted."""
    entries = [entry for entry in known.entries.values() if target.names(entry)]
    return not entries or any(entry.standing is State.SEEN for entry in entries)
