"""The configured upstreams, and which of them a project comes from."""

import os
from collections.abc import Awaitable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property, partial
from typing import TypeVar

from yarl import URL

from keelmirror.ecosystems import ECOSYSTEMS, ecosystem
from keelmirror.ecosystems.reserving import Names, upstream_names
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import IndexPage
from keelmirror.intake.name_list import NameList
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.registry import Registry
from keelmirror.intake.saving import Saver
from keelmirror.intake.schedule import IN_USE_SECONDS, Schedule
from keelmirror.intake.signs import Signs
from keelmirror.intake.web import Absent, Blocked, Trouble
from keelmirror.intake.witnesses import Witnesses
from keelmirror.trust.restrictions import loose, name_of
from keelmirror.wire.wants import NEXT_STEP

T = TypeVar("T")


@dataclass
class Followed:
    """One upstream, with what intake remembers of its projects."""

    registry: Registry
    schedule: Schedule
    witnesses: Witnesses
    signs: Signs
    names: Names | None  # the only ones that it has, if the operator has said

    @cached_property
    def name_list(self) -> NameList:
        return NameList(self.registry, self.page)

    def may_have(self, project: str) -> bool:
        return self.names is None or project in self.names

    async def page(self, project: str) -> IndexPage | None:
        """None for a denial or a blank page, which is yet to be confirmed. Raises Trouble."""
        page = await self.unless_denied(self.registry.page(project))
        return page if page and not page.is_blank else None

    async def unless_denied(self, asking: Awaitable[T]) -> T | None:
        """A bucket that may not be listed answers 403 for what it lacks. With a login that could
        also be a refusal of the login, which must not pass a name on to a stranger.
        """
        try:
            return await asking
        except Absent:
            return None
        except Blocked as error:
            may_deny = error.status == 403 and self.registry.source and not self.registry.logs_in
            if not (may_deny and await self._denies_by_403()):
                raise
            return None

    async def _denies_by_403(self) -> bool:
        try:
            await self.registry.page(self.registry.protocol.WITNESS + os.urandom(8).hex())
        except Absent:
            pass
        except Blocked as error:
            return error.status == 403
        return False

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
        names = upstream_names(reconciler.config)
        self._private_starts: set[Target] = set()
        patterns = [it.partition("/")[::2] for it in reconciler.config.reserved]
        for key, some in reconciler.config.upstream_names.items():
            patterns += ((key.partition(":")[0], it) for it in some)
        for name, pattern in patterns:
            self.note_private(Target(name, pattern.removesuffix("*")))
        self._all: dict[tuple[str, str], Followed] = {}
        for it in sorted(registries, key=lambda it: not it.source):
            signs = Signs(reconciler.signed_catalog, saver, it.base)
            it.on_whole_page = partial(signs.note, "closes pages")
            witnesses = Witnesses(it, reconciler.memory, signs, self.is_private)
            followed = Followed(it, Schedule(*periods), witnesses, signs, names.get(it.name))
            self._all[it.ecosystem, it.source] = followed
            kind = ecosystem(it.ecosystem)
            if it.source and URL(it.base).host not in (*kind.public_hosts, *kind.portal_hosts):
                it.web.is_anothers[it.base] = partial(self._is_anothers, it)

    def _is_anothers(self, own: Registry, url: URL) -> bool:
        """Whether an address is a public registry's, or nearer to another upstream than to this."""

        def plain(address: URL) -> str:
            return f"{address.host}:{address.port}{address.path.rstrip('/')}/"

        bases = (plain(URL(it.registry.base)) for it in self)
        nearest = max(filter(plain(url).startswith, bases), key=len, default="")
        is_public = any(url.host in it.public_hosts for it in ECOSYSTEMS.values())
        return is_public or nearest not in ("", plain(URL(own.base)))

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

    def is_secret(self, project: Target) -> bool:
        """Not so at an open index without `upstream-names`. The default upstream is also asked for
        those names whenever an installer asks for one at its address: see `copies`.
        """
        leaf = self._reconciler.project(project)
        named = self.named(project.ecosystem, leaf.source) if leaf and leaf.source else None
        is_open = named and named.names is None and not named.registry.logs_in
        return not is_open or self.is_private(project) or bool(self.owners(project))

    def of(self, project: Target) -> Registry | None:
        """The only one that may be told of a listed project."""
        leaf = self._reconciler.project(project)
        found = self.named(project.ecosystem, leaf.source if leaf else "")
        return found.registry if found and not self.is_private(project) else None

    def public_source(self, project: Target) -> Followed | None:
        """The default upstream, unless the operator has said that the name is not its."""
        is_others = self._reconciler.is_reserved(project) or self.owners(project)
        return None if is_others else self.named(project.ecosystem, "")

    async def public_releases(self, project: Target, *, ask: bool) -> list[str]:
        """The default upstream's versions of a name that may be private. Raises Trouble."""
        if not (default := self.public_source(project)):
            return []
        leaf = self._reconciler.project(project)
        has_supplied = (
            leaf and leaf.upstream and not leaf.source and self._reconciler.has_files(project)
        )
        if not (ask or has_supplied or await default.name_list.has(project.project)):
            return []
        if not (page := await default.page(project.project)):
            await default.witnesses.confirm_unknown(project)
        return list({it.version: None for it in page.files}) if page else []

    def owners(self, project: Target) -> list[Followed]:
        """The upstreams that are said to have a name."""
        ours = (it for it in self if it.registry.ecosystem == project.ecosystem)
        return [it for it in ours if it.names is not None and project.project in it.names]

    def is_misplaced(self, project: Target) -> bool:
        """Whether it has come from another upstream than those that are said to have it."""
        if not (owners := self.owners(project)):
            return False
        leaf = self._reconciler.project(project)
        is_anothers = (
            leaf and leaf.upstream and all(it.registry.source != leaf.source for it in owners)
        )
        return bool(is_anothers and self._reconciler.has_files(project))

    def unrestricted(self, ecosystem: str) -> list[Followed]:
        """Those of which nothing is said, with the default one last."""
        return [it for it in self if it.registry.ecosystem == ecosystem and it.names is None]

    def _is_among_restricted_own(self, project: Target) -> bool:
        """Whether it is below a restricted prefix that has private packages, and so likely one."""
        view, name = self._reconciler.signed_catalog.view(), loose(name_of(project))
        prefixes = (it for it in view.restrictions if name.startswith(loose(it)))
        others = (
            it for prefix in prefixes if prefix.partition("/")[2] for it in view.projects(prefix)
        )
        leaves = (self._reconciler.project(Target(*it.partition("/")[::2])) for it in others)
        return any(it and (it.source or not it.upstream) for it in leaves)

    def note_private(self, project: Target) -> None:
        """Of one that is published here, or comes from a named upstream."""
        starts = ecosystem(project.ecosystem).enclosing(project.project)
        self._private_starts.update(Target(project.ecosystem, it) for it in starts)

    def for_probe(self, project: Target) -> list[Followed]:
        """As `candidates`, for a question that may only be about a start of a private path."""
        found = self.candidates(project)
        if project not in self._private_starts or self._reconciler.has_files(project):
            return found
        if found := [it for it in found if it.registry.source]:
            return found
        raise Absent(
            f"it is the start of a private path, so upstream is not asked for it{NEXT_STEP}if it"
            " is a public module too, `keel fetch` one of its versions"
        )

    def candidates(self, project: Target) -> list[Followed]:
        """Its source if it has one, or else those that are said to have it, or else the others of
        which nothing is said, with the default one last. Raises Absent if there is none.
        """
        leaf = self._reconciler.project(project)
        if not (leaf and (leaf.source or self._reconciler.has_files(project))):
            if found := self.owners(project):
                return found
            found = self.unrestricted(project.ecosystem)
            if not leaf and self._is_among_restricted_own(project):
                found = [it for it in found if it.registry.source]
                if not found:
                    raise Absent(
                        "it is among restricted names of your own, so the default upstream is not"
                        f" asked for it{NEXT_STEP}check the name, or if it is public, add it to"
                        " that upstream's `upstream-names`"
                    )
            if found:
                return found
            raise Absent("it is not among the `upstream-names` of any upstream")
        if source := self.named(project.ecosystem, leaf.source):
            return [source]
        name = leaf.source or "the default one"
        raise Trouble(f"it comes from an upstream that is no longer configured: {name}")
