"""Publishing builds beside an upstream's files, and giving a name back to its upstream."""

from collections.abc import Sequence

from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.client.writer.public_names import (
    among_public,
    by_project,
    has_builds,
    public_digests,
    public_releases,
    standings,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Rejected
from keelmirror.verify.leaves import Entry, Project
from keelmirror.wire.writes import GiveBack


async def prepare_beside(client: Client, entries: Sequence[Entry]) -> None:
    """Have their projects listed from upstream. Raises Rejected if one is not public."""
    await client.refresh(current=True)
    projects = by_project(entries)
    with_builds = [it for it, files in projects.items() if has_builds(files)]
    for project, standing in zip(projects, await standings(client, [*projects]), strict=True):
        if standing.is_internal:
            raise Rejected(
                f"{project} is published here, so publish it without --beside-upstream. If it is"
                f" a public project, run `keel give-back {project}` first\nnothing was published"
            )
        if with_builds and project not in with_builds and not standing.own_versions:
            raise Rejected(
                f"{project} has only ordinary versions, so its name may be private: publish it"
                f" apart from your build of {with_builds[0]}\nnothing was published"
            )
    await list_from_upstream(client, [*projects])


async def list_from_upstream(client: Client, projects: Sequence[Target]) -> None:
    """Raises Rejected if no upstream has one."""
    for project in projects:  # alone, so that an outage is no absence
        (leaves,) = await client.lookup([project])
        own = (it for it in leaves if type(it) is Project and project.concerns(it))
        if not any(it.upstream and it.listed for it in own):
            raise _not_public(project)


async def give_back(client: Client, writer: Writer, projects: Sequence[Target]) -> None:
    """Raises Rejected if upstream lacks one, and then gives back none."""
    await client.refresh(current=True)
    ops = []
    for project, found in zip(
        projects, await client.lookup(projects, from_upstream=False), strict=True
    ):
        leaves = list(filter(project.includes, found))
        leaf = next((it for it in leaves if type(it) is Project), None)
        files = (it for it in leaves if type(it) is Entry and it.was_admitted)
        own = {
            Target.of(it): it.digest for it in files if leaf and (it.is_own or not leaf.upstream)
        }
        if not leaf or (leaf.upstream and (leaf.source or not own)):
            await list_from_upstream(client, [project])
            continue
        if not (public := (await public_releases(client, [project], ask=True)).get(project)):
            raise _not_public(project)
        theirs = await public_digests(client, among_public(own, public))
        copies = tuple(own[it] for it in theirs if theirs[it] == own[it])
        ops.append(GiveBack(project.ecosystem, project.project, copies))
    if ops:
        await writer.spread(await writer.write(ops))
        await client.refresh(current=True)
        await client.lookup(projects)


def _not_public(project: Target) -> Rejected:
    return Rejected(
        f"no upstream has {project}, or its name is reserved, so it is no public project"
    )
