"""Finding out, before a publish, whether it would take a public project's name from its upstream.

A stranger may have a private project's name too. So only a version that looks like a build of
another release makes a clash, and a file is upstream's only if it has upstream's bytes.
"""

import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from enum import Enum, auto
from typing import NamedTuple

import msgspec

from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.builds import WITH_BUILDS, is_build
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused, Rejected
from keelmirror.verify.leaves import Entry, Project
from keelmirror.wire.queries import ASKED_DIGESTS, ASKED_RELEASES, KNOWN_RELEASES, UpstreamQuery

AT_ONCE = 50  # projects in one query, whose pages intake may have to read
DOWNLOAD_SECONDS = 600  # for files of which upstream states no SHA-256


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


async def public_digests(client: Client, files: Sequence[Target]) -> dict[Target, bytes]:
    """Of those of a public project's file names that upstream has. Raises Refused."""
    found = dict[Target, bytes]()
    for at in range(0, len(files), AT_ONCE):
        left = {str(it): it for it in files[at : at + AT_ONCE]}
        end = time.monotonic() + DOWNLOAD_SECONDS
        while left:
            query = UpstreamQuery(files[0].ecosystem, ASKED_DIGESTS, [*left])
            answer = await client.queries.ask(query) or b"{}"
            said = msgspec.json.decode(answer, type=dict[str, str | None])
            found |= {
                it: bytes.fromhex(text) for name, it in left.items() if (text := said.get(name))
            }
            left = {name: it for name, it in left.items() if said.get(name, "") is None}
            if left and time.monotonic() > end:
                why, name = "upstream does not send it in time", next(iter(left))
                raise Refused([Refusal(name, Cause.UNAVAILABLE, "unavailable", why, "try again")])
    return found


def among_public(files: Iterable[Target], public: Iterable[str]) -> list[Target]:
    """Those of a project's files whose version upstream has too."""
    if not (files := list(files)):
        return []
    release_id, public = ecosystem(files[0].ecosystem).release_id, set(public)
    theirs, versions = set(map(release_id, public)), {it.version or "" for it in files}
    same = {it for it in versions if it in public or ("+" not in it and release_id(it) in theirs)}
    return [it for it in files if it.version in same]


class Kinship(Enum):
    """What some files are to upstream's project of their name."""

    BUILDS = auto()  # the company's builds of it
    OTHER = auto()  # another project, or nothing but copies
    UNCLEAR = auto()  # builds, and files that upstream lacks under versions that it has


class Comparison(NamedTuple):
    kinship: Kinship
    copies: set[Target]  # that have the bytes of upstream's file of their name


async def compare(
    client: Client,
    versions: Collection[str],
    shared: Mapping[Target, bytes],
    project: Target,
    *,
    is_beside: bool = False,
) -> Comparison:
    """`shared` has the digests of the files whose versions are public too. Raises Refused.

    A project that `is_beside` has builds in upstream's already.
    """
    theirs = await public_digests(client, [*shared])
    copies = {it for it in theirs if theirs[it] == shared[it]}
    others = shared.keys() - copies
    own = {*versions} - {it.version for it in shared}
    unclear = {it for it in others if not is_build(project.ecosystem, it.version or "")}
    if is_beside:
        kinship = Kinship.BUILDS
    elif not ((own or others - unclear) and are_builds(project, own)):
        kinship = Kinship.OTHER
    elif copies or not unclear:
        kinship = Kinship.BUILDS
    else:
        kinship = Kinship.UNCLEAR if unclear.isdisjoint(theirs) else Kinship.OTHER
    return Comparison(kinship, copies)


def are_builds(project: Target, versions: Iterable[str]) -> bool:
    return all(is_build(project.ecosystem, it) for it in versions)


def clash(project: Target) -> str:
    return (
        f"upstream has {project}, and taking that name would end its public releases here."
        " For your own build of it, use `keel publish --beside-upstream`, or that option of"
        " `keel import`."
        " If the name is yours, use `keel publish --claim`, or reserve it"
    )


def by_project(entries: Iterable[Entry]) -> dict[Target, dict[Target, bytes]]:
    """Their digests."""
    projects = defaultdict[Target, dict[Target, bytes]](dict)
    for entry in entries:
        file = Target.of(entry)
        projects[file.whole][file] = entry.digest
    return projects


def versions_of(files: Iterable[Target]) -> set[str]:
    return {it.version or "" for it in files}


def has_builds(files: Iterable[Target]) -> bool:
    return any(is_build(it.ecosystem, it.version or "") for it in files)


async def require_no_clash(client: Client, entries: Iterable[Entry]) -> None:
    """Raises Rejected, or Refused if that cannot be told."""
    if not (projects := {it: own for it, own in by_project(entries).items() if has_builds(own)}):
        return
    found = zip(projects, await standings(client, [*projects]), strict=True)
    new = [it for it, standing in found if not (standing.is_internal or standing.own_versions)]
    clashes, public = [], {}
    try:
        public = await public_releases(client, new, ask=False)
        for project, releases in public.items():
            files = projects[project]
            shared = {it: files[it] for it in among_public(files, releases)}
            kinship, _ = await compare(client, versions_of(files), shared, project)
            clashes += [project] * (kinship is not Kinship.OTHER)
    except Refused as error:
        if not (
            doubted := [*public] or [it for it in new if are_builds(it, versions_of(projects[it]))]
        ):
            return
        step = "try again, or give `keel publish --claim` if the name is yours"
        names = ", ".join(map(str, doubted[:3]))
        raise Refused(it._replace(package=names, next_step=step) for it in error.refusals) from None
    if clashes:
        raise Rejected("\n".join([*map(clash, clashes[:10]), "nothing was published"]))
