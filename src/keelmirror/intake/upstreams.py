"""The configured upstreams, and which of them a project comes from."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import IndexPage
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.registry import Registry
from keelmirror.intake.saving import Saver
from keelmirror.intake.schedule import IN_USE_SECONDS, Schedule
from keelmirror.intake.signs import Signs
from keelmirror.intake.web import Absent, Trouble
from keelmirror.intake.witnesses import Witnesses


@dataclass
class Followed:
    """One upstream, with what intake remembers of its projects."""

    registry: Registry
    schedule: Schedule
    witnesses: Witnesses
    signs: Signs

    async def page(self, project: str) -> IndexPage | None:
        """None for a 404 or a blank page, which is yet to be confirmed. Raises Trouble."""
        with suppress(Absent):
            if (page := await self.registry.page(project)) and not page.is_blank:
                return page
        return None

    async def page_unless_lacking(self, project: str) -> IndexPage | None:
        """None if the next upstream may be asked. Raises Trouble."""
        return await self.witnesses.find(lambda: self.page(project))

    async def is_private(self) -> bool:
        """Whether it has projects of its own only, and is no proxy too. Raises Trouble."""
        return not await self.page_unless_lacking(self.registry.protocol.WITNESS)


class Registries:
    """A project stays with the upstream that it first came from, whatever the others have."""

    def __init__(
        self, reconciler: Reconciler, registries: Iterable[Registry], saver: Saver
    ) -> None:
        self._reconciler = reconciler
        refresh = reconciler.config.refresh
        period = refresh or reconciler.signed_catalog.config.max_age
        periods = period, refresh or min(period, IN_USE_SECONDS)
        self._all: dict[tuple[str, str], Followed] = {}
        for it in sorted(registries, key=lambda it: not it.source):
            signs = Signs(reconciler.signed_catalog, saver, it.base)
            it.on_whole_page = partial(signs.note, "closes pages")
            witnesses = Witnesses(it, reconciler.memory, signs, self.is_private)
            self._all[it.ecosystem, it.source] = Followed(it, Schedule(*periods), witnesses, signs)

    def __iter__(self) -> Iterator[Followed]:
        return iter(self._all.values())

    def named(self, ecosystem: str, source: str) -> Followed | None:
        return self._all.get((ecosystem, source))

    def default(self, ecosystem: str) -> Registry | None:
        return found.registry if (found := self.named(ecosystem, "")) else None

    def is_private(self, project: Target) -> bool:
        """Whether its name is the company's own, of which no upstream may be told."""
        leaf = self._reconciler.project(project)
        around = () if leaf else ecosystem(project.ecosystem).enclosing(project.project)
        leaves = [leaf, *(self._reconciler.project(Target(project.ecosystem, it)) for it in around)]
        return self._reconciler.is_reserved(project) or any(it and not it.upstream for it in leaves)

    def of(self, project: Target) -> Registry | None:
        """The only one that may be told of a listed project."""
        leaf = self._reconciler.project(project)
        found = self.named(project.ecosystem, leaf.source if leaf else "")
        return found.registry if found and not self.is_private(project) else None

    def candidates(self, project: Target) -> list[Followed]:
        """Its source if it has one, or else the named upstreams and then the default one."""
        leaf = self._reconciler.project(project)
        if not (leaf and (leaf.source or self._reconciler.has_files(project))):
            return [it for it in self if it.registry.ecosystem == project.ecosystem]
        if found := self.named(project.ecosystem, leaf.source):
            return [found]
        name = leaf.source or "the default one"
        raise Trouble(f"it comes from an upstream that is no longer configured: {name}")
