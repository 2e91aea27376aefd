"""Deciding for each project of an import whether its name is the company's own or upstream's."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from typing import NamedTuple

from keelmirror.client.client import Client
from keelmirror.client.writer.giving_back import list_from_upstream
from keelmirror.client.writer.public_names import (
    Kinship,
    Standing,
    among_public,
    are_builds,
    clash,
    compare,
    has_builds,
    public_releases,
    standings,
    versions_of,
)
from keelmirror.ecosystems.builds import WITH_BUILDS
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused, Rejected
from keelmirror.intake.work import Flights

REMEMBERED_SECONDS = 60
AT_ONCE = 24  # well below the queries that a mirror lets wait


class Place(NamedTuple):
    """Where a project's files go."""

    is_beside: bool = False  # upstream's files. Otherwise the name is the company's
    copies: Collection[Target] = ()  # that upstream has byte for byte, and so supplies


class _Known(NamedTuple):
    standing: Standing
    public: list[str] | None  # upstream's versions, unless it could not be asked
    trouble: str = ""


class ImportedNames:
    """With `beside`, the projects that only have builds of a public one stay upstream's."""

    def __init__(self, client: Client, notes: list[str], *, beside: bool) -> None:
        self._client, self._notes, self._allows_beside = client, notes, beside
        self._known: Flights[_Known] = Flights(REMEMBERED_SECONDS)
        self._turns = asyncio.Semaphore(AT_ONCE)
        self._trouble = ""  # why upstream cannot be asked
        self._is_trouble_noted = False

    async def needs_all_files(self, project: Target) -> bool:
        """Whether its place depends on them. Otherwise the name is the company's."""
        if project.ecosystem not in self._client.upstream.ecosystems.intersection(WITH_BUILDS):
            return False
        standing, public, _ = await self._look_up(project)
        return public != [] or (self._allows_beside and not standing.is_internal)

    async def place(
        self,
        project: Target,
        files: Collection[Target],
        digest_of: Callable[[Target], Awaitable[bytes]],
    ) -> Place:
        """By all the files of it that are being imported. Raises Rejected for a clash."""
        if not await self.needs_all_files(project):
            return Place()
        (is_internal, earlier), public, trouble = await self._look_up(project)
        versions, with_builds = versions_of(files), has_builds(files)
        if is_internal:
            if public and self._allows_beside and with_builds:
                self._notes.append(
                    f"{project} is published here, and stays so.{_way_back(project)}"
                )
            return Place()
        ask = self._allows_beside and (with_builds or bool(earlier))
        if earlier and not ask:
            return Place()  # the authority takes no file without the option
        try:
            if ask or (public is None and with_builds):
                public = (await public_releases(self._client, [project], ask=ask)).get(project, [])
            if public and (with_builds or ask):
                shared = {it: await digest_of(it) for it in among_public(files, public)}
                kinship, copies = await compare(
                    self._client, versions, shared, project, is_beside=bool(earlier)
                )
                if kinship is not Kinship.OTHER:
                    return await self._beside(project, kinship, shared, copies)
        except Refused as error:
            trouble = error.refusals[0].reason
            if ask or public or are_builds(project, versions):
                raise Rejected(f"upstream may have a project of that name: {trouble}") from None
        if public:
            self._notes.append(
                f"{project} is upstream's name too, whose releases then do not install."
                + _way_back(project)
            )
        elif public is None and not self._is_trouble_noted:
            self._is_trouble_noted = True
            self._notes.append(
                f"{project} and later names are not compared, though upstream may have a project"
                f" of that name: {trouble}"
            )
        return Place()

    async def _beside(
        self, project: Target, kinship: Kinship, shared: Collection[Target], copies: set[Target]
    ) -> Place:
        if not self._allows_beside:
            raise Rejected(clash(project))
        if kinship is Kinship.UNCLEAR:
            raise Rejected(
                f"upstream has {project}, but not {next(iter(shared)).filename}, so that may be"
                " another project. If the name is yours, use `keel publish --claim`, or reserve"
                " it. If it is public, publish your builds with `keel publish --beside-upstream`,"
                " each with a version of its own"
            )
        await list_from_upstream(self._client, [project])
        self._notes.append(f"{project} comes from upstream, and has your builds beside that")
        return Place(True, copies)

    async def _look_up(self, project: Target) -> _Known:
        """What can be found out without telling upstream of the name."""

        async def look_up() -> _Known:
            (standing,) = await standings(self._client, [project])
            if standing.own_versions and not self._allows_beside:
                return _Known(standing, [])
            try:
                if not self._trouble:
                    public = await public_releases(self._client, [project], ask=False)
                    return _Known(standing, public.get(project, []))
            except Refused as error:
                self._trouble = error.refusals[0].reason
            return _Known(standing, None, self._trouble)

        async with self._turns:
            return await self._known.run(project, look_up)


def _way_back(project: Target) -> str:
    return f" If it is a public project, run `keel give-back {project}`"
