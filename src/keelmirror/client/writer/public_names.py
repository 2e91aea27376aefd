"""Finding out, before a publish, whether it would take a public project's name from its upstream.

A stranger may have a private project's name too. So only a version that looks like a build of
another release makes a clash.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import msgspec

from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.builds import WITH_BUILDS, is_build
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused, Rejected
from keelmirror.verify.leaves import Entry, Project
from keelmirror.wire.queries import ASKED_RELEASES, KNOWN_RELEASES, UpstreamQuery

AT_ONCE = 50  # projects in one query, whose pages intake may have to read


class Standing(NamedTuple):
    """Of a name in the catalog."""

    is_internal: bool
    own_versions: frozenset[str]  # that are published here


async def standings(client: Client, projects: Sequence[Target]) -> list[Standing]:
    found = await client.lookup(projects, from_upstream=False)
    result = []
    for project, leaves in zip(projects, found, strict=True):
        leaves = list(filter(project.includes, leaves))
        is_internal = any(type(it) is Project and not it.upstream for it in leaves)
        files = (it for it in leaves if type(it) is Entry and it.was_admitted)
        own = frozenset(it.version for it in files if is_internal or it.is_own)
        result.append(Standing(is_internal, own))
    return result


async def public_releases(
    client: Client, projects: Iterable[Target], *, ask: bool
) -> dict[Target, list[str]]:
    """The versions of those that the default upstream has. Raises Refused.

    Unless it may `ask`, upstream hears only of names that it lists itself, or has supplied.
    """
    by_kind, found = defaultdict[str, list[Target]](list), dict[Target, list[str]]()
    for project in projects:
        by_kind[project.ecosystem] += [project] * (project.ecosystem in WITH_BUILDS)
    for kind, some in by_kind.items():
        for at in range(0, len(some), AT_ONCE):
            names = {str(it): it for it in some[at : at + AT_ONCE]}
            query = UpstreamQuery(kind, ASKED_RELEASES if ask else KNOWN_RELEASES, [*names])
            said = await client.queries.ask(query) or b"{}"
            releases = msgspec.json.decode(said, type=dict[str, list[str]])
            found |= {names[name]: it for name, it in releases.items() if name in names}
    return found


def are_builds(project: Target, versions: Collection[str], public: Iterable[str]) -> bool:
    """Whether some of these are not upstream's, and all of those look like builds."""
    release_id = ecosystem(project.ecosystem).release_id
    theirs = set(map(release_id, public))
    own = [it for it in versions if "+" in it or release_id(it) not in theirs]
    own = [it for it in own if it not in public]
    return bool(own) and all(is_build(project.ecosystem, it) for it in own)


def clash(project: Target) -> str:
    return (
        f"upstream has {project}, and taking that name would end its public releases here."
        " For your own build of it, add --beside-upstream to `keel publish` or `keel import`."
        " If the name is yours, use `keel publish --claim`, or reserve it"
    )


def versions_by_project(entries: Iterable[Entry]) -> dict[Target, set[str]]:
    versions = defaultdict[Target, set[str]](set)
    for entry in entries:
        versions[Target.of(entry).whole].add(entry.version)
    return versions


def may_clash(entries: Iterable[Entry]) -> dict[Target, set[str]]:
    """The projects of a publish whose versions all look like builds."""
    projects = versions_by_project(entries).items()
    return {it: own for it, own in projects if all(is_build(it.ecosystem, v) for v in own)}


async def require_no_clash(client: Client, entries: Iterable[Entry]) -> None:
    """Raises Rejected, or Refused if that cannot be told."""
    if not (versions := may_clash(entries)):
        return
    projects = list(versions)
    found = zip(projects, await standings(client, projects), strict=True)
    new = [it for it, standing in found if not (standing.is_internal or standing.own_versions)]
    try:
        public = await public_releases(client, new, ask=False)
    except Refused as error:
        step = "try again, or give `keel publish --claim` if the name is yours"
        names = ", ".join(map(str, new[:3]))
        raise Refused(it._replace(package=names, next_step=step) for it in error.refusals) from None
    if clashes := [it for it in public if are_builds(it, versions[it], public[it])]:
        raise Rejected("\n".join([*map(clash, clashes[:10]), "nothing was published"]))
