"""The stops of a series, such as a snapshot, which also cover builds that the catalog lacks."""

from collections.abc import Iterable

from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal
from keelmirror.verify.leaves import Project
from keelmirror.verify.verdict import allowed_files, as_installed


async def stopped_builds(client: Client, releases: Iterable[Target]) -> dict[Target, Refusal]:
    series = {
        it: Target(it.ecosystem, it.project, version)
        for it in releases
        if it.version and (version := ecosystem(it.ecosystem).series(it.version))
    }
    if not (projects := list({it.whole for it in series})):
        return {}
    leaves = dict(zip(projects, await client.lookup(projects, from_upstream=False), strict=True))
    known = {it: it.builds(leaves[it.whole]) for it in set(series.values())}
    wider = {
        build: [name, *ecosystem(build.ecosystem).standing_for(build, known[name])]
        for build, name in series.items()
    }
    asked = list({it for each in wider.values() for it in each})
    stops = {asked[it.position]: it for it in await client.verdicts(asked)}
    return {
        build: stop._replace(package=str(build), position=-1)
        for build, each in wider.items()
        for stop in map(stops.get, each)
        if stop and stop.cause is Cause.REVOKED
    }


async def own_builds(client: Client, releases: Iterable[Target]) -> set[Target]:
    """Each series that is published here, with the digest of each allowed file of its builds."""
    if not (series := list({it for it in releases if it.is_series})):
        return set()
    found = await client.lookup([it.whole for it in series], from_upstream=False)
    return {
        name.with_digest(file.digest)
        for name, leaves in zip(series, found, strict=True)
        if any(type(it) is Project and not it.upstream for it in leaves)
        for file in allowed_files(as_installed(leaves))
        if ecosystem(name.ecosystem).series(file.version) == name.version
    }
