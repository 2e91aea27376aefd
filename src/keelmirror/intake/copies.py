"""Giving the default upstream the projects of which a named upstream only has copies.

A vendor's index has old copies of public libraries beside its own builds. While such a name stays
with it, nobody gets the library's other releases.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import AddressedUpstream, IndexPage, Remote
from keelmirror.errors import KeelError
from keelmirror.intake.reconcile import KnownProject, Reconciler, dropping, release_id
from keelmirror.intake.registry import Registry
from keelmirror.intake.saving import Saver
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.intake.web import Trouble
from keelmirror.intake.work import Flights
from keelmirror.verify.leaves import Entry, State
from keelmirror.verify.verdict import is_revoked
from keelmirror.wire.writes import Adopt, AnyOp

log = logging.getLogger(__name__)

RETRY_SECONDS = 10.0
OWN_SECONDS = 3600.0  # for which a project counts as the named upstream's own
LIST_SECONDS = 60.0


class Copies:
    """`screened` is as for the Admitter, and `forget` drops its cached page of a project."""

    def __init__(
        self,
        reconciler: Reconciler,
        registries: Registries,
        saver: Saver,
        screened: Callable[[], Awaitable[None]],
        forget: Callable[[Target], None],
    ) -> None:
        self._screened, self._forget = screened, forget
        self._reconciler, self._registries, self._saver = reconciler, registries, saver
        self._own_until: dict[tuple[Target, bool], float] = {}
        self._moves: Flights[int] = Flights(0)
        self._lists: Flights[frozenset[str]] = Flights(LIST_SECONDS)

    async def hand_back(self, project: Target, *, asked_there: bool) -> int:
        """Returns the index of a beat at which the default upstream has the project, or else 0.

        That upstream hears of a name only if its own list has it, or if it has no list and an
        installer has `asked_there`.
        """
        leaf, key = self._reconciler.project(project), (project, asked_there)
        named = self._registries.named(project.ecosystem, leaf.source) if leaf else None
        default = self._registries.named(project.ecosystem, "")
        if not (named and default) or named is default or self._registries.owners(project):
            return 0
        if named.may_have(project.project) and not may_have_copies(named):
            return 0
        if time.monotonic() < self._own_until.get(key, -math.inf):
            return 0

        async def move() -> int:
            index, rest = None, OWN_SECONDS
            try:
                index = await self._move(project, named, default, asked_there)
            except KeelError as error:  # the project is of use as it is
                log.info("cannot compare %s with the default upstream's: %s", project, error)
                rest = RETRY_SECONDS
            if index is None:
                self._own_until[key] = time.monotonic() + rest
            return index or 0

        return await self._moves.run(key, move)

    async def is_copy(self, project: Target, named: Followed, own: IndexPage) -> bool:
        """Of a project that comes from the default upstream."""
        default = self._registries.named(project.ecosystem, "")
        with suppress(Trouble):
            if default and may_have_copies(named) and (page := await default.page(project.project)):
                return await _are_copies(named.registry, own.files, page)
        return False

    async def _move(
        self, project: Target, named: Followed, default: Followed, asked_there: bool
    ) -> int | None:
        """None if the project is the named upstream's own."""
        reconciler, name = self._reconciler, project.project
        if claims := named.may_have(name):
            listed = await self._lists.run(project.ecosystem, lambda: _names_of(default.registry))
            if not (name in listed if listed else asked_there):
                return None
        if not (page := await default.page(name)):
            return None
        theirs = {it.filename: it for it in page.files}
        if claims:
            own = await named.page(name)
            if not own or theirs.keys() <= {it.filename for it in own.files}:
                return 0  # nothing is hidden so far
            if not await _are_copies(named.registry, own.files, page):
                if any(_is_same(it.seen, theirs.get(it.filename)) for it in own.files):
                    self._alert(project, named, "has files that the default upstream lacks")
                return None
        await self._screened()
        known = reconciler.known(project)
        if why := _objection(known, theirs, dated=claims):
            self._alert(project, named, why)
            return None
        if reconciler.config.min_age:
            page = await default.registry.dated(page)
        admitted = {key: it for key, it in known.entries.items() if it.state is not State.SEEN}
        left = KnownProject(None, known.releases, admitted)
        ops, contents = reconciler.whole_listing(project, left, page, "")
        self._forget(project)
        adopting: list[AnyOp] = [Adopt(project.ecosystem, name)] if _admitted(known) else []
        return await self._saver.save([*dropping(known), *adopting, *ops], contents) if ops else 0

    def _alert(self, project: Target, named: Followed, why: str) -> None:
        text = (
            f"{project} comes from the upstream {named.registry.source}, and {why}. So the default"
            " upstream's other releases of it do not install: `--upstream-names` says which names"
            " belong to a named upstream"
        )
        self._reconciler.memory.alert(f"hidden {project}", text)


def may_have_copies(named: Followed) -> bool:
    """What is behind a login is taken for the company's own. Only pages with hashes can tell."""
    registry = named.registry
    is_addressed = isinstance(registry.protocol, AddressedUpstream)
    return named.names is None and not (registry.logs_in or is_addressed)


async def _names_of(registry: Registry) -> frozenset[str]:
    def normal(names: Iterable[str]) -> frozenset[str]:
        found = set()
        for name in names:
            with suppress(KeelError):
                found.add(ecosystem(registry.ecosystem).normalize(name))
        return frozenset(found)

    return await asyncio.to_thread(normal, await registry.names())


def _is_same(entry: Entry, file: Remote | None) -> bool:
    """Whether a hash proves it."""
    ours = {entry.origin.partition(":")[0], "sha256" if entry.digest else ""}
    return bool(file and not ours.isdisjoint(file.hashes) and not file.contradicts(entry))


async def _are_copies(registry: Registry, own: list[Remote], page: IndexPage) -> bool:
    """Whether the page has each file's name, no hash differs, and one file is proved the same."""
    theirs = {it.filename: it for it in page.files}
    if not own or any(
        not (it := theirs.get(file.filename)) or it.contradicts(file.seen) for file in own
    ):
        return False
    if any(_is_same(it.seen, theirs[it.filename]) for it in own):
        return True
    async with registry.file(own[-1]) as (found, _):
        return _is_same(found.entry, theirs[own[-1].filename])


def _admitted(known: KnownProject) -> list[Entry]:
    files = (it for it in known.entries.values() if it.state is not State.SEEN)
    return [it for it in files if not is_revoked(it, known.releases.get(release_id(it)))]


def _objection(known: KnownProject, theirs: dict[str, Remote], *, dated: bool) -> str:
    """If `dated`, the default upstream must have had the files first: a stranger can copy too."""
    for entry in _admitted(known):
        if not _is_same(entry, theirs.get(entry.filename)):
            return f"the default upstream lacks the admitted {entry.filename}"
    for entry in known.entries.values() if dated else ():
        if (file := theirs.get(entry.filename)) and file.published > entry.published:
            return f"the default upstream got its {entry.filename} later"
    return ""
