"""Telling an absence that is about one project from an upstream that denies having any."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from itertools import islice
from typing import NamedTuple, TypeVar

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import AddressedUpstream
from keelmirror.errors import KeelError
from keelmirror.intake.memory import Memory
from keelmirror.intake.registry import Registry
from keelmirror.intake.signs import Signs
from keelmirror.intake.web import Absent, Trouble
from keelmirror.intake.work import Flights

T = TypeVar("T")

WITNESSES = 3
SAMPLED_NAMES = 100


class _Round(NamedTuple):
    """What one round of asking has shown. The other fields matter only without a witness."""

    witness: bool
    first_page: bool = False
    lists_names: bool = False
    was_new: bool = False  # no project had come from it when the round began
    is_empty: bool = False  # it shows no name that may be taken from it, and hides none


class Witnesses:
    """A witness is another project of the same upstream, which is asked for after an absence."""

    def __init__(
        self, registry: Registry, memory: Memory, signs: Signs, is_private: Callable[[Target], bool]
    ) -> None:
        self._registry, self._memory, self._is_private = registry, memory, is_private
        self._answering: dict[str, str] = {}  # projects and their ETags, the likeliest last
        self.denied: set[str] = set()  # known projects that it denies, and that are not yet held
        self.loaded = asyncio.Event()  # `answered` has been told of all that the catalog has
        self._listed = ""  # the last witness from its own list of names
        self._had_projects, self._earlier = False, signs
        self._asking: Flights[_Round] = Flights(0)
        self._round, self._turn = 0, asyncio.Lock()

    def answered(self, project: str, etag: str = "") -> None:
        self.forget(project)
        self._answering[project] = etag
        self._had_projects = True

    def forget(self, project: str) -> None:
        self._answering.pop(project, None)
        self.denied.discard(project)

    async def confirm_unknown(self, project: Target) -> None:
        """Raises Trouble unless a client may be told that it lacks a project.

        One that has never shown a sign of life is believed, or it could never lack a name.
        """
        signs = await self._signs()
        if signs.witness or (signs.first_page and (signs.was_new or self._denies_only_one())):
            return
        if not signs.was_new and (self._answering or self.denied - {project.project}):
            raise self._denies_all()
        if self._earlier.has("first page") or self._earlier.has("witness"):
            raise Trouble("it answers 404 even for its own first page")

    async def confirm_removal(self, *, blank: bool) -> None:
        """Raises Trouble unless a project that came from it is to be held as removed.

        An index that has lost its storage gives `blank` pages, and an empty first page too.
        """
        signs = await self._signs()
        is_up = signs.first_page and (signs.lists_names or not blank)
        if not (signs.witness or (is_up and self._denies_only_one())):
            raise self._denies_all()

    async def find(self, ask: Callable[[], Awaitable[T | None]]) -> T | None:
        """None only if it surely lacks something, so that another upstream may supply the name.

        That is for good, so it must be denied both before and after a witness has answered.
        """
        name, trouble = self._registry.name, ""
        if (found := await ask()) is None:
            signs = await self._signs()
            is_empty = signs.first_page and signs.was_new and signs.is_empty
            if signs.witness or (is_empty and not self._earlier.has("witness")):
                found = await ask()
            else:
                trouble = (
                    f"the upstream {name} shows no project, so no new name comes from those after"
                    " it: check its credentials, `keel fetch` a package that it has, or say which"
                    f" names are its own with `keel up --upstream-names '{name}=NAMES'`"
                )
        self._memory.trouble(f"witness {name}", trouble)
        if trouble:
            raise Trouble(trouble)
        return found

    def _denies_only_one(self) -> bool:
        return len(self.denied) <= 1 and not self._answering

    def _denies_all(self) -> Trouble:
        return Trouble(f"it denies having {len(self.denied):,} known projects")

    async def _signs(self) -> _Round:
        """Callers share a round only until it begins, so no answer is older than their question."""

        async def one_round() -> _Round:
            async with self._turn:
                self._round += 1
                return await self._ask()

        await self.loaded.wait()
        return await self._asking.run(self._round, one_round)

    async def _ask(self) -> _Round:
        was_new, registry = not self._had_projects, self._registry
        known = [*islice(reversed(self._answering), WITNESSES), *islice(self.denied, 1)]
        if await self._first_answering([*known, self._listed, registry.protocol.WITNESS]):
            return _Round(True)
        names = self._some_of((listed := await registry.names()) or [])
        found = self._some_of(await registry.search()) if listed is None else names
        others = [it for it in found if it not in self.denied]
        self._listed = await self._first_answering(others[:WITNESSES])
        if self._listed:
            return _Round(True)
        if first_page := await registry.is_up():
            self._earlier.note("first page")
        # A project may have come from it meanwhile.
        late = [it for it in islice(reversed(self._answering), 1) if it not in known]
        # A ping says nothing of what a registry has, and a wrong login may be shown an empty list.
        shows_contents = listed is not None or isinstance(registry.protocol, AddressedUpstream)
        is_empty = not names and bool(listed or (shows_contents and not registry.logs_in))
        witness = bool(await self._first_answering(late))
        return _Round(witness, first_page, bool(names), was_new, is_empty)

    def _some_of(self, names: list[str]) -> list[str]:
        """Those that may be taken from it, in their normal form."""
        kind, usable = ecosystem(self._registry.ecosystem), []
        for name in random.sample(names, min(len(names), SAMPLED_NAMES)):
            with suppress(KeelError):
                project = Target(kind.name, kind.normalize(name))
                if not self._is_private(project):
                    usable.append(project.project)
        return usable

    async def _first_answering(self, names: Iterable[str]) -> str:
        for name in filter(None, names):
            etag, answers = self._answering.get(name, ""), False
            try:
                with suppress(Absent):
                    page = await self._registry.page(name, etag)
                    answers = page is None or bool(page.files)
            except Trouble:
                continue
            if answers:
                if name in self._answering or name in self.denied:
                    self.answered(name, page.etag if page else etag)
                self._earlier.note("witness")
                return name
            if self._answering.pop(name, None) is not None:
                self.denied.add(name)
        return ""
