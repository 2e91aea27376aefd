"""Moving a registry or a folder in. Run again, it skips what the catalog already has."""

import asyncio
import tempfile
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from pathlib import Path

from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.archives import InspectedArchive, files_from
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import AddressedUpstream, IndexPage, Remote
from keelmirror.errors import Forbidden, KeelError, Refused, UnknownFate, UsageError
from keelmirror.intake.reconcile import notice_of
from keelmirror.intake.registry import Registry
from keelmirror.intake.saving import Saver
from keelmirror.intake.web import Web, shown
from keelmirror.intake.work import Flights, ProcessPool
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Blob, Entry, Project, Release, State
from keelmirror.wire.writes import AnyOp, Notice, Outcome, Publish, Tag

PROJECTS_AT_ONCE = 32
FILES_AT_ONCE = 8  # of each project
FOLDER_BATCH = 200
REMEMBERED_SECONDS = 60  # whether a project is internal, for its other files
MOST_PROJECTS = 200_000  # more means a public registry, which is an upstream and not an import


@dataclass
class Report:
    imported: int = 0
    present: int = 0
    problems: list[str] = field(default_factory=list)


class Importer:
    """One file that cannot be imported is reported, and costs no other."""

    def __init__(
        self,
        client: Client,
        saver: Saver,
        workers: ProcessPool,
        advance: Callable[[int, int], None],
    ) -> None:
        self._client, self._saver, self._workers, self._advance = client, saver, workers, advance
        self._internal: Flights[bool] = Flights(REMEMBERED_SECONDS)
        self.report = Report()

    @asynccontextmanager
    async def _attempt(self, what: object) -> AsyncIterator[None]:
        try:
            yield
        except (UnknownFate, Forbidden, Refused):
            raise  # the rest would fare no better
        except KeelError as error:
            self.report.problems.append(f"{what}: {error}")

    async def _publish(self, package: InspectedArchive, content: Path | bytes) -> None:
        entry, attachments = package
        await self._saver.save(
            [Publish(entry, dated=entry.published)],
            {entry.blob: content, **{Blob.of(a): a for a in attachments}},
        )
        self.report.imported += 1
        self._advance(1, entry.size)

    def _skip(self, entry: Entry) -> None:
        self.report.present += 1
        self._advance(1, entry.size)

    async def files(self, paths: Sequence[Path]) -> None:
        batches = (paths[at : at + FOLDER_BATCH] for at in range(0, len(paths), FOLDER_BATCH))
        await each(batches, self._some_files, 3)

    async def _some_files(self, paths: Sequence[Path]) -> None:
        packages: list[tuple[Path, InspectedArchive, Path | bytes]] = []

        async def read(path: Path) -> None:
            async with self._attempt(path.name):
                packages.extend([(path, *it) for it in await self._workers.run(files_from, path)])

        async def send(at: int) -> None:
            path, package, content = packages[at]
            async with self._attempt(path.name):
                same = any(type(it) is Entry and _same(it, package.entry) for it in found[at])
                # An upstream's file is for the authority to refuse: its name would stay public.
                if same and await self._is_internal(targets[at].whole):
                    return self._skip(package.entry)
                return await self._publish(package, content)

        await each(paths, read, len(paths))
        targets = [Target.of(package.entry) for _, package, _ in packages]
        found = await self._client.lookup(targets) if targets else []
        await each(range(len(packages)), send, len(paths))

    async def _is_internal(self, project: Target) -> bool:
        async def look_up() -> bool:
            (found,) = await self._client.lookup([project])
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
        (found,) = await self._client.lookup([project])
        leaves = list(filter(project.includes, found))
        there = {it.filename: it for it in leaves if type(it) is Entry and it.state != State.SEEN}
        own = next((leaf for leaf in leaves if type(leaf) is Project), None)
        if own and own.upstream:
            there = {}  # for the authority to refuse, rather than to pass for imported
        versions: dict[str, list[Remote]] = defaultdict(list)

        async def one(remote: Remote) -> None:
            async with self._attempt(remote.filename):
                if (old := there.get(remote.filename)) and not remote.contradicts(old):
                    if 0 < remote.published < old.published and old.state is not State.REVOKED:
                        await self._saver.save([Publish(old, dated=remote.published)])
                    self._skip(old)
                else:
                    async with registry.file(remote._replace(internal=True)) as (package, path):
                        await self._publish(package, path)
                versions[remote.version].append(remote)

        await each(page.files, one, FILES_AT_ONCE)
        usable = {name for remote in page.files for name in (remote.filename, remote.version)}
        for name in sorted(page.named - usable):
            self.report.problems.append(f"{project}: {name[:200]} is nothing that installers take")
        # What has been said here since an earlier run stays as it is.
        noticed = {it.version for it in leaves if type(it) is Release and it.notice is not None}
        names = project.ecosystem, project.project
        ops: list[AnyOp] = [
            Notice(*names, version, text)
            for version, files in versions.items()
            if (text := notice_of(files)) is not None and version not in noticed
        ]
        tags = own.tags if own and versions.keys() <= {it.version for it in there.values()} else {}
        ops += [Tag(*names, t, v) for t, v in page.tags.items() if v in versions and t not in tags]

        async def say(op: AnyOp) -> None:
            async with self._attempt(project):
                await self._saver.save([op])

        await each(ops, say, FILES_AT_ONCE)


async def run_import(
    client: Client,
    writer: Writer,
    paths: Sequence[Path],
    source: tuple[str, str] | None,
    names: Sequence[str],
    authorization: str,
    advance: Callable[[int, int], None],
) -> Report:
    saver, workers = Saver(writer), ProcessPool()
    importer = Importer(client, saver, workers, advance)
    async with AsyncExitStack() as stack:
        stack.callback(workers.close)
        stack.callback(asyncio.create_task(saver.run()).cancel)
        await client.refresh(current=True)
        await importer.files(paths)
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
    base, names = registry.base, await registry.names()
    if not names:
        raise UsageError(f"{shown(base)} does not list its projects: name them with --names FILE")
    if len(names) > MOST_PROJECTS:
        raise UsageError(f"{shown(base)} looks like a public registry: make it an upstream instead")
    return list(dict.fromkeys(names))


def _same(old: Entry, new: Entry) -> bool:
    return old.state is not State.SEEN and old.blob == new.blob and old.filename == new.filename
