"""Moving a registry or a folder in. Run again, it skips what the authority already has."""

import asyncio
import tempfile
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from keelmirror.client.client import Client
from keelmirror.client.freshness.refusals import restricted
from keelmirror.client.writer import Writer
from keelmirror.ecosystems import WITH_INSTALLERS, ecosystem, semver
from keelmirror.ecosystems.archives import InspectedArchive, files_from
from keelmirror.ecosystems.builds import WITH_BUILDS
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import (
    AddressedUpstream,
    IndexPage,
    Remote,
    integrity_hashes,
    usable_hashes,
)
from keelmirror.errors import Forbidden, KeelError, Refused, Rejected, UnknownFate, UsageError
from keelmirror.intake.folders import Found, date_of
from keelmirror.intake.imported_names import ImportedNames, Place
from keelmirror.intake.reconcile import notice_of
from keelmirror.intake.registry import Registry
from keelmirror.intake.saving import Saver
from keelmirror.intake.web import Trouble, Web, shown
from keelmirror.intake.work import MAX_WORKERS, Flights, ProcessPool
from keelmirror.node.lanes import each
from keelmirror.node.process import collect_by_the_clock
from keelmirror.verify.leaves import NOTICE_ENDED, Blob, Entry, Leaf, Project, Release, State
from keelmirror.verify.verdict import is_restricted
from keelmirror.wire.writes import ENTRY_FILES, AnyOp, Notice, Outcome, Publish, PublishBeside, Tag

PROJECTS_AT_ONCE = 32
FILES_AT_ONCE = 8  # of each project
FOLDER_BATCH, BATCHES_AT_ONCE = 1000, 6
REMEMBERED_SECONDS = 60  # whether a project is internal, and whether the leader is whole
MOST_PROJECTS = 200_000  # more means a public registry, which is an upstream and not an import

_Made = list[tuple[InspectedArchive, Path | bytes]]


@dataclass
class Report:
    imported: int = 0
    present: int = 0
    deleted: int = 0  # of those
    upstreams: int = 0  # files that are left to upstream, which has the same bytes
    problems: list[str] = field(default_factory=list)
    absent_tags: list[str] = field(default_factory=list)  # that may have been deleted here
    notes: list[str] = field(default_factory=list)  # about names that upstream has too


class Importer:
    """One file that cannot be imported is reported, and costs no other."""

    def __init__(
        self,
        client: Client,
        writer: Writer,
        saver: Saver,
        workers: ProcessPool,
        advance: Callable[[int, int], None],
        beside: bool,
    ) -> None:
        self._client, self._saver, self._workers, self._advance = client, saver, workers, advance
        self._writer = writer
        self._internal: Flights[bool] = Flights(REMEMBERED_SECONDS)
        self._whole: Flights[bool] = Flights(REMEMBERED_SECONDS)
        self._met: set[Target] = set()  # the projects that the folders have
        # The folders' files of the projects whose place depends on all of them, with their digests.
        self._undecided = defaultdict[Target, dict[Target, bytes]](dict)
        self._may_date: bool | None = None
        self._probing = asyncio.Lock()
        self.report = Report()
        self._names = ImportedNames(client, self.report.notes, beside=beside)

    @asynccontextmanager
    async def _attempt(self, what: object) -> AsyncIterator[None]:
        try:
            yield
        except (UnknownFate, Forbidden, Refused):
            raise  # the rest would fare no better
        except KeelError as error:
            self.report.problems.append(f"{what}: {error}")

    async def _publish(
        self,
        package: InspectedArchive,
        content: Path | bytes,
        place: Place,
        more: Sequence[AnyOp] = (),
    ) -> None:
        entry, attachments = package
        if place.is_beside:
            more = [it for it in more if type(it) is not Tag]
        dated = await self._permitted_date(entry, entry.published)
        await self._saver.save(
            [(PublishBeside if place.is_beside else Publish)(entry, dated=dated), *more],
            {entry.blob: content, **{Blob.of(a): a for a in attachments}},
        )
        self.report.imported += 1
        self._advance(1, entry.size)

    async def _permitted_date(self, entry: Entry, date: int) -> int:
        """0 if the token may not date files."""

        async def objection(dated: int) -> str:
            try:
                await self._writer.write([Publish(entry, dated=dated)], preview=True)
            except Rejected as error:
                return str(error)
            return ""

        if date and self._may_date is None:
            async with self._probing:
                if self._may_date is None and not (why := await objection(date)):
                    self._may_date = True
                # A file that is rejected for another reason shows nothing.
                elif self._may_date is None and why != await objection(0):
                    self.report.notes.append(f"the files are dated today, since {why}")
                    self._may_date = False
        return date if self._may_date else 0

    async def _keep(self, old: Entry, date: int) -> None:
        """Skip a file that is here, but for an earlier date. A publish would end its deletion."""
        if old.is_stored and 0 < date < old.published and await self._permitted_date(old, date):
            await self._saver.save([Publish(old, dated=date)])
        self._skip(old)

    def _leave_to_upstream(self, size: int) -> None:
        self.report.upstreams += 1
        self._advance(1, size)

    def _skip(self, entry: Entry) -> None:
        self.report.present += 1
        self.report.deleted += bool(entry.deletion)
        self._advance(1, entry.size)

    async def _lost(self, entries: Sequence[Entry]) -> set[Blob]:
        """The files among these of the catalog whose bytes the leader lacks, as after a restore."""
        if not (kept := [it for it in entries if it.is_stored]):
            return set()
        # A preview also lists files that are safe in one store while another is down.
        if await self._whole.run(None, self._writer.leader_is_whole):
            return set()
        if len(kept) <= ENTRY_FILES:
            try:
                outcome = await self._writer.write([Publish(it) for it in kept], preview=True)
                return {kept[at].blob for at in outcome.lacking}
            except Forbidden:
                if len(kept) == 1:  # it may be lost, and its publish names the trouble
                    return {kept[0].blob}
            except Rejected:
                if len(kept) == 1:  # a revocation bars it, so its bytes are not wanted
                    return set()
        half = len(kept) // 2
        return await self._lost(kept[:half]) | await self._lost(kept[half:])

    async def files(self, found: Found, names: Sequence[str]) -> None:
        """With `names`, only those projects."""
        only = _projects(names)
        if names and not only:
            raise UsageError("--names has no valid name")
        self.report.problems += found.lost(only)
        places = dict[Target, Place | KeelError]()

        async def decide(project: Target) -> None:
            files = self._undecided[project]

            async def digest_of(file: Target) -> bytes:
                return files[file]

            try:
                places[project] = await self._names.place(project, files, digest_of)
            except Rejected as error:
                places[project] = error

        paths = list(found.files)
        while paths:  # those of undecided projects are read twice, since keeping all takes memory
            batches = [paths[at : at + FOLDER_BATCH] for at in range(0, len(paths), FOLDER_BATCH)]
            paths = []
            await each(
                batches, partial(self._some_files, found, only, places, paths), BATCHES_AT_ONCE
            )
            await each(self._undecided.keys() - places.keys(), decide, PROJECTS_AT_ONCE)
        lacking = (it for it in names if self._met.isdisjoint(_projects([it])))
        self.report.problems += (f"{it[:200]}: the folders have no package of it" for it in lacking)

    async def _some_files(
        self,
        listed: Found,
        only: set[Target],
        places: Mapping[Target, Place | KeelError],
        later: list[Path],
        paths: Sequence[Path],
    ) -> None:
        """Adds those to `later` whose project has no place yet, and needs one."""
        packages: list[tuple[Path, InspectedArchive, Path | bytes]] = []

        async def take(path: Path, made: _Made | KeelError) -> None:
            async with self._attempt(path.name):
                if isinstance(made, KeelError):
                    raise made
                file = Target.of(made[0][0].entry)
                if only and file.whole not in only:
                    return
                self._met.add(file.whole)
                kind = ecosystem(file.ecosystem)
                if not only and kind.is_cached(path):
                    raise KeelError(
                        f"it is in an installer's cache, so {file.project} may be public."
                        " Name your own projects with --names"
                    )
                if kind.is_misfiled(path, listed.files[path], file):
                    raise KeelError(f"it lies in {path.parent}, but is {file.release} by its POM")
                if file.whole not in places and await self._names.needs_all_files(file.whole):
                    self._undecided[file.whole] |= {
                        Target.of(it.entry): it.entry.digest for it, _ in made
                    }
                    later.append(path)
                    return
                date = date_of(path, file)
                packages.extend([(path, _dated(it, date), content) for it, content in made])

        async def send(at: int) -> None:
            path, package, content = packages[at]
            async with self._attempt(path.name):
                file = targets[at]
                if isinstance(place := places.get(file.whole, Place()), KeelError):
                    raise place
                if (
                    file in place.copies
                    and package.entry.digest == self._undecided[file.whole][file]
                ):
                    return self._leave_to_upstream(package.entry.size)
                same = there[at] and package.entry.blob not in lost
                # An upstream's file is for the authority to refuse: its name would stay public.
                if same and (there[at][0].is_own or await self._is_internal(file.whole)):
                    return await self._keep(there[at][0], package.entry.published)
                return await self._publish(package, content, place, _kept_latest(file, found[at]))

        read = await self._read(paths)
        await each(paths, lambda it: take(it, read[it]), len(paths))
        order = {path: at for at, path in enumerate(paths)}
        packages.sort(key=lambda it: order[it[0]])
        targets = [Target.of(package.entry) for _, package, _ in packages]
        found = await self._client.lookup(targets, from_upstream=False) if targets else []
        there = [
            [it for it in leaves if type(it) is Entry and _same(it, package.entry)]
            for leaves, (_, package, _) in zip(found, packages, strict=True)
        ]
        lost = await self._lost([it for same in there for it in same])
        await each(range(len(packages)), send, len(paths))

    async def _read(self, paths: Sequence[Path]) -> dict[Path, _Made | KeelError]:
        """One job for each worker, since a job costs as much as reading a small archive."""
        read: dict[Path, _Made | KeelError] = {}

        async def share(some: Sequence[Path]) -> None:
            try:
                results = await self._workers.run(_files_from_each, [*map(str, some)])
                read.update(zip(some, results, strict=True))
            except KeelError as error:
                read.update(dict.fromkeys(some, error))

        count = min(MAX_WORKERS, len(paths))
        await each((paths[at::count] for at in range(count)), share, count)
        return read

    async def _is_internal(self, project: Target) -> bool:
        async def look_up() -> bool:
            (found,) = await self._client.lookup([project], from_upstream=False)
            return not any(
                type(it) is Project and it.upstream for it in filter(project.includes, found)
            )

        return await self._internal.run(project, look_up)

    async def registry(self, registry: Registry, names: Sequence[str]) -> None:
        async def one(name: str) -> None:
            async with self._attempt(name):
                project = ecosystem(registry.ecosystem).normalize(name)
                page = await registry.page(project) or IndexPage([])
                await self._project(registry, Target(registry.ecosystem, project), page)

        await each(names or await _names(registry), one, PROJECTS_AT_ONCE)

    async def _project(self, registry: Registry, project: Target, page: IndexPage) -> None:
        files = {Target.of(it.seen): it for it in page.files}
        place = await self._names.place(project, files, lambda it: registry.digest(files[it]))
        if place.is_beside:  # upstream has the tags
            for file in place.copies:
                self._leave_to_upstream(files[file].size)
            copies = {name for it in place.copies for name in (it.filename, it.version)}
            kept = [it for file, it in files.items() if file not in place.copies]
            page = IndexPage(kept, named=page.named - copies)
        (found,) = await self._client.lookup([project], from_upstream=False)
        if is_restricted(found):  # it could not tell which tags and notices it would replace
            raise Refused([restricted(project)])
        leaves = list(filter(project.includes, found))
        there = {it.filename: it for it in leaves if type(it) is Entry and it.state != State.SEEN}
        own = next((leaf for leaf in leaves if type(leaf) is Project), None)
        if own and own.upstream:
            # Its files are for the authority to refuse, and its notices end with the first publish.
            there = {name: it for name, it in there.items() if it.is_own}
            leaves = leaves if there else []
        offered, versions, fresh = defaultdict(list), set[str](), set[str]()
        for remote in page.files:
            offered[remote.version].append(remote)
        lost = await self._lost([there[it.filename] for it in page.files if it.filename in there])
        whole = {name: it for name, it in there.items() if it.blob not in lost}
        stated = await self._stated_hashes(page, whole)
        names = project.ecosystem, project.project
        local = {it.version for it in there.values()} - offered.keys()
        ours, tagging = dict(own.tags if own and not own.upstream else {}), asyncio.Lock()
        is_first = "latest" not in ours and not local  # no run has come as far as the tags
        releases = [it for it in leaves if type(it) is Release]
        # What has been said here since an earlier run stays as it is, also that a notice has ended.
        said = {it.version for it in releases if it.notice is not None or it.reason == NOTICE_ENDED}

        async def publish(package: InspectedArchive, path: Path, version: str) -> None:
            """With its tags and its notice, since a later run could not tell that it was new."""
            async with tagging if ours else nullcontext():
                moved = _moved_tags(page.tags, ours, version, local)
                more: list[AnyOp] = [Tag(*names, *it) for it in moved.items()]
                if version not in said and (text := notice_of(offered[version])) is not None:
                    more.append(Notice(*names, version, text))
                await self._publish(package, path, place, more)
                ours.update(moved)

        async def one(remote: Remote) -> None:
            async with self._attempt(remote.filename):
                if remote.notice is not None and notice_of(offered[remote.version]) is None:
                    raise KeelError("it is yanked, and keel can only yank a whole release")
                old = there.get(remote.filename)
                remote = remote._replace(
                    published=remote.published or await registry.modified(remote)
                )
                if old and old.blob in lost:
                    async with registry.file(remote) as (package, path):
                        await self._publish(package, path, place)  # it has its tags and notice
                    old = None
                elif not (old and _matches(remote, old, stated.get(old.filename, {}))):
                    async with registry.file(remote) as (package, path):
                        if not (old and _same(old, package.entry)):
                            await publish(package, path, remote.version)
                            fresh.add(remote.version)
                            old = None
                if old:
                    await self._keep(old, remote.published)
                versions.add(remote.version)

        await each(page.files, one, FILES_AT_ONCE)
        usable = {name for remote in page.files for name in (remote.filename, remote.version)}
        for name in sorted(page.named - usable):
            self.report.problems.append(f"{project}: {name[:200]} is nothing that installers take")
        # 0.3.0 gave no reason for the end of a notice.
        noticed = said | fresh | {it.version for it in releases if not it.holds}
        ops: list[AnyOp] = [
            Notice(*names, version, text)
            for version in versions - noticed
            if (text := notice_of(offered[version])) is not None
        ]
        for tag, version in page.tags.items():
            if version in versions and tag not in ours and not (tag == "latest" and local):
                if is_first or tag == "latest":
                    ops.append(Tag(*names, tag, version))
                else:
                    self.report.absent_tags.append(f"{project} {tag} ({version})")

        async def say(op: AnyOp) -> None:
            async with self._attempt(project):
                await self._saver.save([op])

        last = [it for it in ops if type(it) is Tag and it.tag == "latest"]
        for some in ([it for it in ops if it not in last], last):
            await each(some, say, FILES_AT_ONCE)

    async def _stated_hashes(
        self, page: IndexPage, there: Mapping[str, Entry]
    ) -> dict[str, dict[str, str]]:
        """The other hashes that the catalog has of files for which a page states no SHA-256."""
        manifests = {
            it.filename: old.manifest
            for it in page.files
            if (old := there.get(it.filename)) and old.state is State.ALLOWED and old.manifest
            if it.hashes and "sha256" not in it.hashes
        }
        contents = await self._client.blobs(set(manifests.values())) if manifests else {}
        read = {name: decode_manifest(contents[it.digest]) for name, it in manifests.items()}
        return {
            name: usable_hashes(integrity_hashes(it.integrity) | {"sha1": it.shasum})
            for name, it in read.items()
        }


def _kept_latest(file: Target, leaves: Sequence[Leaf]) -> list[AnyOp]:
    """A publish leaves `latest` implied, so an import's would erase the stated one."""
    own = (it for it in leaves if type(it) is Project and file.concerns(it) and not it.upstream)
    return [
        Tag(it.ecosystem, it.project, "latest", it.tags["latest"])
        for it in own
        if "latest" in it.tags
    ]


def _dated(package: InspectedArchive, date: int) -> InspectedArchive:
    """Pruning knows an imported file by `inspected`, which a registry's has already."""
    return package._replace(entry=replace(package.entry, published=date, inspected=True))


def _files_from_each(paths: Sequence[str]) -> list[_Made | KeelError]:
    results: list[_Made | KeelError] = []
    for path in paths:
        try:
            results.append(files_from(Path(path)))
        except KeelError as error:
            results.append(KeelError(str(error)))  # its traceback would keep what was read
    return results


def _matches(remote: Remote, old: Entry, others: Mapping[str, str]) -> bool:
    """Whether it needs no download. A revoked file is compared only if that takes none."""
    known = {**others, "sha256": old.digest.hex()}
    agree = [known[name] == text for name, text in remote.hashes.items() if name in known]
    return all(agree) and (bool(agree) or old.state is State.REVOKED)


def _moved_tags(
    theirs: Mapping[str, str], ours: Mapping[str, str], version: str, local: set[str]
) -> dict[str, str]:
    """A tag follows the old registry to a version that is just coming, unless it has been put on
    a higher one of the `local` versions, which only this catalog has. Otherwise it stays.
    """
    # A publish leaves `latest` implied, so an import's own would erase the stated one.
    tags = {"latest": ours["latest"]} if "latest" in ours else {}
    tags |= {
        tag: it for tag, it in theirs.items() if it == version and tag not in {*ours, "latest"}
    }
    for tag, old in ours.items():
        # A lower one may as well be one that the old registry has since unpublished.
        if theirs.get(tag) == version and (
            old not in local or semver.order(old) < semver.order(version)
        ):
            tags[tag] = version
    return tags


def _projects(names: Sequence[str]) -> set[Target]:
    """In each ecosystem in which the name is valid."""
    found = set()
    for name, kind in product(names, WITH_INSTALLERS.values()):
        with suppress(KeelError):
            found.add(Target(kind.name, kind.normalize(name)))
    return found


async def run_import(
    client: Client,
    writer: Writer,
    found: Found,
    source: tuple[str, str] | None,
    names: Sequence[str],
    authorization: str,
    advance: Callable[[int, int], None],
    beside: bool,
) -> Report:
    saver, workers = Saver(writer), ProcessPool()
    importer = Importer(client, writer, saver, workers, advance, beside)
    async with AsyncExitStack() as stack:
        stack.callback(workers.close)
        stack.callback(asyncio.create_task(saver.run()).cancel)
        stack.callback(asyncio.create_task(collect_by_the_clock()).cancel)
        await client.refresh(current=True)
        await client.upstream.learn(WITH_BUILDS)
        await importer.files(found, () if source else names)
        if source:
            name, base = source
            if isinstance(ecosystem(name).upstream(), AddressedUpstream):
                raise UsageError(f"a {name} registry does not list its files: import its folder")
            web = Web(
                [base], {base: authorization} if authorization else {}, timeout=client.timeout
            )
            stack.push_async_callback(web.close)
            spool = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="keel-import-")))
            await importer.registry(Registry(name, base, web, workers, spool), names)
    head = await client.refresh(current=True)
    await writer.spread(Outcome(head.version, head.index))
    return importer.report


async def _names(registry: Registry) -> list[str]:
    troubles: list[Trouble] = []
    base, names = registry.base, await registry.names(troubles.append)
    if troubles and not names:
        way = "a login goes in KEEL_IMPORT_AUTHORIZATION, and a list of names in --names FILE"
        raise KeelError(f"cannot list the projects of {shown(base)}: {troubles[0]}; {way}")
    if not names:
        raise UsageError(f"{shown(base)} does not list its projects: name them with --names FILE")
    if len(names) > MOST_PROJECTS:
        raise UsageError(f"{shown(base)} looks like a public registry: make it an upstream instead")
    return list(dict.fromkeys(names))


def _same(old: Entry, new: Entry) -> bool:
    return old.state is not State.SEEN and old.blob == new.blob and old.filename == new.filename
