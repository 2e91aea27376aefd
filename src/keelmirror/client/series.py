"""The stops of a series, such as a snapshot, which also cover builds that the catalog lacks."""

from collections.abc import Iterable

from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal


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
