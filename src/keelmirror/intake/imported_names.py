"""Deciding for each project of an import whether its name is the company's own or upstream's."""

import asyncio
from collections.abc import Collection

from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.client.writer.giving_back import follow_upstream
from keelmirror.client.writer.public_names import are_builds, clash, public_releases, standings
from keelmirror.ecosystems.builds import is_build
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused, Rejected


class ImportedNames:
    """With `beside`, the projects that only have builds of a public one stay upstream's."""

    def __init__(self, client: Client, writer: Writer, notes: list[str], *, beside: bool) -> None:
        self._client, self._writer, self._notes, self._allows_beside = client, writer, notes, beside
        self._decisions: dict[Target, asyncio.Task[None]] = {}
        self._is_unchecked = False  # upstream cannot be asked, which has been noted
        self.beside: dict[Target, list[str]] = {}  # with upstream's versions

    async def takes(self, release: Target, versions: Collection[str]) -> bool:
        """False for a copy of upstream's release beside own builds. Raises Rejected for a clash.

        `versions` are those of its project that are being imported.
        """
        if (project := release.whole) not in self._decisions:
            self._decisions[project] = asyncio.create_task(self._decide(project, versions))
        await self._decisions[project]
        return release.version not in self.beside.get(project, ())

    async def _decide(self, project: Target, versions: Collection[str]) -> None:
        has_builds = any(is_build(project.ecosystem, it) for it in versions)
        ask = self._allows_beside and has_builds
        if project.ecosystem not in self._client.upstream.ecosystems and not ask:
            return
        ((is_internal, earlier),) = await standings(self._client, [project])
        if not ask and (earlier or (self._is_unchecked and not has_builds)):
            return
        try:
            public = (await public_releases(self._client, [project], ask=ask)).get(project)
        except Refused as error:
            why = f"upstream may have a project of that name: {error.refusals[0].reason}"
            if ask or are_builds(project, versions, ()):
                raise Rejected(why) from None
            if not self._is_unchecked:
                self._notes.append(f"{project} and later names are not compared, though {why}")
            self._is_unchecked = True
            return
        if not public:
            return
        if not are_builds(project, {*versions, *earlier}, public):
            if not (is_internal or earlier):
                self._notes.append(
                    f"{project} is upstream's name too, whose releases then do not install. If it"
                    f" is a public project, run `keel give-back {project}`"
                )
        elif ask:
            await follow_upstream(self._client, self._writer, [project])
            self.beside[project] = public
            self._notes.append(f"{project} comes from upstream, and has your builds beside that")
        else:
            raise Rejected(clash(project))
