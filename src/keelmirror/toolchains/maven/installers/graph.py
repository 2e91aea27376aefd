"""Fetching ahead in batches, along the graph of POMs that Maven reads one request at a time.

What it finds is a guess, and releases nothing: the installer asks for what it needs.
"""

import asyncio
import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain
from weakref import WeakKeyDictionary

from keelmirror.ecosystems.maven.paths import file_of
from keelmirror.ecosystems.maven.pom import MAX_PARENTS, MAX_POM, Dependency, Model, Pom, read_pom
from keelmirror.ecosystems.maven.versions import order
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.verify.leaves import Entry, State

MAX_POMS = 20_000
PATIENCE = 120.0
GATHERING_SECONDS = 0.002  # for the other POMs of one step to join a batch
REMEMBERED_SECONDS = 600.0
ABSENT_SECONDS = 60.0

Managed = Mapping[object, Dependency]


@dataclass
class Wanted:
    """What a build is known to need before it starts."""

    projects: Sequence[Model] = ()  # with the parents that are at hand
    roots: Sequence[Dependency] = ()
    locked: Sequence[Dependency] = ()  # their dependencies are among them
    files: Sequence[Target] = ()
    gradle: bool = False  # which reads `.module` files, and prefers the highest version


@dataclass
class _Memory:
    """One walk at a time, so that a POM that is asked for meanwhile starts no second one."""

    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    reached: dict[Target, float] = field(default_factory=dict)
    asked: set[Target] = field(default_factory=set)

    def is_new(self, release: Target) -> bool:
        return self.reached.get(release, 0) < time.monotonic()


_memories: WeakKeyDictionary[AgentServices, _Memory] = WeakKeyDictionary()
_absent_until: dict[Target, float] = {}


def _note_absent(jar: Target) -> None:
    if len(_absent_until) > MAX_POMS:
        _absent_until.clear()
    _absent_until[jar] = time.monotonic() + ABSENT_SECONDS


def was_just_absent(jar: Target) -> bool:
    """Whether the walk has proved that the catalog has neither this jar nor a stop of it. That
    counts for one request, which would otherwise take four round trips to learn the same.
    """
    return time.monotonic() < _absent_until.pop(jar, 0)


async def prefetch(agent: AgentServices, wanted: Wanted) -> None:
    async with (memory := _memories.setdefault(agent, _Memory())).turn:
        await _Walk(agent, memory, wanted.gradle, asked=False).run(wanted)


async def follow(release: Target, gradle: bool, agent: AgentServices) -> None:
    """From a POM that an installer has asked for, such as a plug-in's."""
    if (memory := _memories.setdefault(agent, _Memory())).is_new(release):
        memory.asked.add(release)
        async with memory.turn:
            asked, memory.asked = filter(memory.is_new, memory.asked), set()
            if roots := list(map(dependency_on, asked)):
                await _Walk(agent, memory, gradle, asked=True).run(Wanted(roots=roots))


def dependency_on(release: Target) -> Dependency:
    group, _, artifact = release.project.partition("/")
    return Dependency(group, artifact, release.version or "")


class _Walk:
    def __init__(self, agent: AgentServices, memory: _Memory, gradle: bool, asked: bool) -> None:
        """A root that has been served is in the installer's cache, unless it has just `asked`."""
        self._agent, self._memory, self._gradle, self._asked = agent, memory, gradle, asked
        self._poms: dict[Target, asyncio.Future[Pom | None]] = {}
        self._boms: dict[Target, asyncio.Task[Managed]] = {}
        self._batch: list[Target] = []
        self._local: dict[Target | None, Pom] = {}
        self._tasks = asyncio.TaskGroup()

    async def run(self, wanted: Wanted) -> None:
        self._local = {it.own.release: it.chain[0] for it in wanted.projects if it.own.release}
        with suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE), self._tasks as tasks:
                for project in wanted.projects:
                    tasks.create_task(self._project(project))
                tasks.create_task(self._tree(self._uncached(wanted.roots), {}))
                tasks.create_task(self._tree(self._uncached(wanted.locked), {}, follow=False))
                tasks.create_task(self._fetch(wanted.files))
        now, reached = time.monotonic(), self._memory.reached
        self._memory.reached = {it: until for it, until in reached.items() if until > now}
        self._memory.reached |= dict.fromkeys(self._poms, now + REMEMBERED_SECONDS)

    def _uncached(self, roots: Iterable[Dependency]) -> list[Dependency]:
        has_served = self._agent.caches["maven"].has_served
        new = ((it, at) for it in roots if (at := it.release) and self._memory.is_new(at))
        return [it for it, at in new if self._asked or not has_served(file_of(at, "pom"))]

    async def _project(self, project: Model) -> None:
        model = await self._model(project.chain)
        for plugin in self._uncached(model.plugins):
            self._tasks.create_task(self._tree([plugin], {}))
        managed = await self._managed(model)
        roots = [it for it in model.dependencies(managed) if it.scope != "system"]
        await self._tree(self._uncached(roots), managed)

    async def _tree(self, roots: list[Dependency], rules: Managed, follow: bool = True) -> None:
        """All the POMs, and then the files of the versions that win."""
        found: dict[Dependency, tuple[tuple[int, ...], list[Target]]] = {}

        async def visit(it: Dependency, place: tuple[int, ...], excluded: frozenset[str]) -> None:
            release, plain = it.release, Dependency(*it[:5])
            if not release or release in self._local or plain in found:
                return
            found[plain] = place, []
            if not (pom := await self._pom(release)):
                return
            found[plain][1].append(it.file(release, pom.own.type))
            if self._gradle and pom.has_module:
                self._tasks.create_task(self._fetch([file_of(release, "module")]))
            managed = await self._managed(model := await self._model([pom]))
            excluded |= it.exclusions
            children = _passed_on(model.dependencies(managed), rules, excluded) if follow else []
            await asyncio.gather(*(visit(x, (*place, n), excluded) for n, x in enumerate(children)))

        await asyncio.gather(*(visit(it, (n,), frozenset()) for n, it in enumerate(roots)))
        if self._gradle:
            ranked = sorted(found, key=lambda it: order(it.version))
        else:
            ranked = sorted(found, key=lambda it: (len(found[it][0]), found[it][0]), reverse=True)
        winners = {it.key: it for it in ranked}.values() if follow else found
        await self._fetch([file for it in winners for file in found[it][1]])

    async def _model(self, start: Sequence[Pom]) -> Model:
        chain = list(start)
        while len(chain) < MAX_PARENTS and (parent := chain[-1].parent):
            if not (pom := await self._pom(parent.release)):
                break
            chain.append(pom)
        return Model(chain)

    async def _managed(self, model: Model, within: tuple[Target, ...] = ()) -> Managed:
        rules = model.managed
        boms = [it.release for it in rules if it.scope == "import" and it.release not in within]
        for bom in filter(None, boms):
            if bom not in self._boms:
                self._boms[bom] = self._tasks.create_task(self._bom(bom, within))
        managed: dict[object, Dependency] = {}
        for bom in filter(None, reversed(boms)):
            managed |= await self._boms[bom]
        return managed | {it.key: it for it in reversed(rules)}

    async def _bom(self, bom: Target, within: tuple[Target, ...]) -> Managed:
        pom = await self._pom(bom)
        return await self._managed(await self._model([pom]), (*within, bom)) if pom else {}

    async def _pom(self, release: Target | None) -> Pom | None:
        if not release or release in self._local:
            return self._local.get(release)
        if release not in self._poms:
            if len(self._poms) >= MAX_POMS or str(release.version).endswith("SNAPSHOT"):
                return None
            self._poms[release] = asyncio.get_running_loop().create_future()
            if not self._batch:
                self._tasks.create_task(self._load())
            self._batch.append(release)
        return await self._poms[release]

    async def _load(self) -> None:
        await asyncio.sleep(GATHERING_SECONDS)
        batch, self._batch, poms = self._batch, [], {}
        with suppress(KeelError, OSError):
            entries = await self._prefetch([file_of(it, "pom") for it in batch])
            entries = [it for it in entries if it.size <= MAX_POM]
            texts = await self._agent.client.blobs(it.blob for it in entries)
            for entry in entries:
                with suppress(ValueError):
                    poms[Target.of(entry).release] = read_pom(texts[entry.digest])
                await asyncio.sleep(0)  # an installer may be waiting for an answer
        for release in batch:
            self._poms[release].set_result(poms.get(release))
        if jars := [file_of(at, "jar") for at, it in poms.items() if it.own.type == "pom"]:
            await self._admit(jars)

    async def _admit(self, jars: list[Target]) -> None:
        """Those that intake has seen beside a POM that promises none. Gradle gets that POM only
        with its jar, also while upstream is down.
        """
        with suppress(KeelError, OSError):
            found = await self._agent.client.lookup(jars)
            for jar, leaves in zip(jars, found, strict=True):
                if jar.verdict(leaves).state is State.UNLISTED:
                    _note_absent(jar)
            seen = (it for it in chain(*found) if type(it) is Entry and it.state is State.SEEN)
            await self._fetch([Target.of(it) for it in seen if not it.dropped])

    async def _fetch(self, files: Sequence[Target]) -> None:
        has_served = self._agent.caches["maven"].has_served
        with suppress(KeelError, OSError):
            if files := [it for it in files if not has_served(it)]:
                await self._prefetch(files)

    async def _prefetch(self, files: Sequence[Target]) -> list[Entry]:
        """They are noted together, so that serving each need not wait for the disk."""
        entries = await self._agent.client.prefetch(files)
        self._agent.in_background(self._agent.caches["maven"].note(entries))
        return entries


def _passed_on(
    dependencies: list[Dependency], rules: Managed, excluded: frozenset[str]
) -> list[Dependency]:
    """Those that a dependent gets too, in the versions that the project manages."""

    def is_excluded(it: Dependency) -> bool:
        names = (f"{group}/{name}" for group in (it.group, "*") for name in (it.artifact, "*"))
        return not excluded.isdisjoint(names)

    return [
        it._replace(version=rules.get(it.key, it).version or it.version)
        for it in dependencies
        if it.scope in ("", "compile", "runtime") and it.optional != "true" and not is_excluded(it)
    ]
