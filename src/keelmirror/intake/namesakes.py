"""Telling whether an advisory is only about the public namesake of a named upstream's project.

A range without an end is how feeds name a stranger's package that has a private project's name.
The catalog keeps such a range whole, and the verdict spares the project's own files once the hold
is marked as claimed. That takes an upstream that is no proxy, and no file in common with the public
project.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from enum import Enum, auto

from msgspec.structs import replace

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.errors import KeelError
from keelmirror.intake.common_files import have_common_file, have_common_hash
from keelmirror.intake.memory import Memory
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.intake.web import Blocked, Trouble
from keelmirror.verify.leaves import Hold, Project
from keelmirror.verify.verdict import is_open, may_be_namesake
from keelmirror.wire.writes import Advise

PROBE_SECONDS = 5  # for which a new range waits for the comparison


class Publicity(Enum):
    """Of the feeds that name a private project."""

    DECLARED = auto()  # to be public, so asking upstream for the name gives nothing away
    OPEN = auto()  # without a login: a copy of a public feed, or else the company's own
    CLOSED = auto()  # the company's own, which is about no stranger
    UNREAD = auto()  # it depends on a feed that has never been read


PublicityOf = Callable[[Collection[str]], Publicity]  # by the ids of advisories
_Key = tuple[Target, str]  # a project, and its source


class Namesakes:
    def __init__(self, registries: Registries, memory: Memory, publicity: PublicityOf) -> None:
        self._publicity = publicity
        self._registries, self._memory = registries, memory
        self.proxies: set[tuple[str, str]] = set()  # upstreams that have served a public project
        self._spared = defaultdict[tuple[str, str], set[str]](set)  # ids, by upstream
        self._undecided = defaultdict[_Key, set[str]](set)  # ids
        self._comparisons: dict[_Key, asyncio.Task[bool]] = {}
        self._overdue: set[_Key] = set()
        self._decided: dict[tuple[_Key, str], bool] = {}  # by id too, until that is saved

    @property
    def is_waiting(self) -> bool:
        return bool(self._undecided)

    def marked(self, op: Advise, leaf: Project, old: list[Hold]) -> Advise:
        """An upstream can seem private by a fault, so that alone lifts no hold that is in place."""
        key, upstream = (Target.of(leaf), leaf.source), (leaf.ecosystem, leaf.source)
        closed, held = tuple(it for it in op.ranges if it.end), list(filter(is_open, old))
        if closed == op.ranges or op.reserved or upstream in self.proxies:
            return op
        if (is_spared := self._decided.get((key, op.id))) is None:
            if (is_spared := any(it.claimed for it in held)) or not held:
                self._undecided[key].add(op.id)
            if not (held or key in self._overdue):
                return replace(op, ranges=closed)
        if is_spared:
            self._spared[upstream].add(op.id)
            text = (
                f"{op.id} names {key[0]} with no last version. That project comes from the upstream"
                f" {leaf.source}, and may only share a public name: `keel hold` it if it is malware"
            )
            self._memory.alert(f"namesake {op.id} {key[0]}", text)
        return replace(op, reserved=is_spared)

    def reconsider(self, leaf: Project, ids: Iterable[str]) -> None:
        """For holds that were placed before the project came from its named upstream."""
        self._undecided[Target.of(leaf), leaf.source].update(ids)

    def wrongly_spared(self) -> set[str]:
        return {name for key in self.proxies for name in self._spared.pop(key, ())}

    async def compare(self) -> None:
        """Briefly wait for the comparisons that are new. The others go on, or are tried again."""
        for key in self._undecided.keys() - self._comparisons.keys():
            self._comparisons[key] = asyncio.create_task(self._compare(key))
        if new := [it for key, it in self._comparisons.items() if key not in self._overdue]:
            await asyncio.wait(new, timeout=PROBE_SECONDS)

    @contextmanager
    def decisions(self) -> Iterator[set[str]]:
        """The ids to save again. What could not be compared is held until it can be."""
        ids, ended = set[str](), []
        for key, task in list(self._comparisons.items()):
            (project, source), names, trouble = key, self._undecided[key], ""
            if task.done() and not task.exception():
                self._decided |= {(key, it): task.result() for it in names}
                ids |= names
                ended.append((key, set(names)))
            else:
                why = self._comparisons.pop(key).exception() if task.done() else "it is silent"
                trouble = (
                    f"{min(names)} names {project}, of the upstream {source}. An upstream fails, so"
                    f" comparisons with the public project wait until that answers: {why}"
                )
                ids |= set() if key in self._overdue else names
                self._overdue.add(key)
            self._memory.trouble(f"undecided {project}", trouble)
        try:
            yield ids
        finally:
            self._decided.clear()
        for key, names in ended:
            del self._comparisons[key]
            self._overdue.discard(key)
            if rest := self._undecided.pop(key) - names:
                self._undecided[key] = rest

    async def _compare(self, key: _Key) -> bool:
        await asyncio.sleep(PROBE_SECONDS * (key in self._overdue))
        if (publicity := self._publicity(self._undecided[key])) is Publicity.UNREAD:
            raise KeelError("a feed without a login has yet to be read")
        return publicity is not Publicity.CLOSED and await self._is_own(*key, publicity)

    async def require_own(self, leaf: Project, file: Remote, digest: bytes) -> None:
        """Before a spared project's file is admitted, since it may be newer than the comparison."""
        if not (may_be_namesake(leaf) and (default := self._registries.named(leaf.ecosystem, ""))):
            return
        project, publicity = Target.of(leaf), self._publicity([it.id for it in leaf.holds if it.id])
        if (is_public := await may_ask(self._registries, project, publicity, self._memory)) is None:
            raise Trouble(
                f"an advisory names {project}, and {file.filename} cannot be compared with the"
                " public project: if the feed is public, give it to `keel up --public-feed`"
            )
        hashed = file._replace(hashes=file.hashes | {"sha256": digest.hex()})
        if is_public and have_common_hash([hashed], await _public_files(default, project)):
            raise Trouble(f"{file.filename} is a file of the public project that an advisory names")

    async def _is_own(self, project: Target, source: str, publicity: Publicity) -> bool:
        named, name = self._registries.named(project.ecosystem, source), project.project
        if not (named and await named.is_private()):
            self.proxies.add((project.ecosystem, source))
            return False
        if not (default := self._registries.named(project.ecosystem, "")):
            return named in self._registries.owners(project)  # there is nothing to compare
        if named.signs.has_copied(name):
            return False
        if not (own := await named.page(name)):
            raise Trouble(f"the upstream {source} does not list it now")
        if (is_public := await may_ask(self._registries, project, publicity, self._memory)) is None:
            return False
        public = await _public_files(default, project) if is_public else []
        return not await have_common_file(named.registry, own.files, default.registry, public)


async def may_ask(
    registries: Registries, project: Target, publicity: Publicity, memory: Memory
) -> bool | None:
    """Whether the default upstream may hear of a private name that an advisory has.

    False if it is known to lack the name, and None if only asking could tell. Raises Trouble.
    """
    if publicity is Publicity.DECLARED or not (default := registries.named(project.ecosystem, "")):
        return publicity is Publicity.DECLARED
    if (is_listed := await default.name_list.has(project.project)) is None:
        if not registries.is_secret(project):
            return True
        memory.alert(
            f"undeclared {project}",
            f"an advisory names the private {project}, and upstream is not asked for a public"
            " namesake. So no copy of that is stopped, and no named upstream's project is spared."
            " If the feed is a copy of a public one, give it to `keel up --public-feed`",
        )
    return is_listed


async def _public_files(default: Followed, project: Target) -> list[Remote]:
    with suppress(Blocked):  # a takedown
        if page := await default.page(project.project):
            return page.files
    await default.witnesses.confirm_unknown(project)
    return []
