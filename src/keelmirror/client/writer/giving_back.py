"""Making sure that projects come from upstream, so that own builds can stand beside its files."""

from collections.abc import Sequence

from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.client.writer.public_names import public_releases, standings
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Rejected
from keelmirror.verify.leaves import Project
from keelmirror.wire.writes import GiveBack


async def follow_upstream(
    client: Client, writer: Writer, projects: Sequence[Target]
) -> list[Target]:
    """Returns the internal ones, which it gives back. Raises Rejected if upstream lacks one."""
    await client.refresh(current=True)
    found = zip(projects, await standings(client, projects), strict=True)
    if internal := [it for it, standing in found if standing.is_internal]:
        public = await public_releases(client, internal, ask=True)
        _require_all(internal, list(public))
        outcome = await writer.write([GiveBack(it.ecosystem, it.project) for it in internal])
        await writer.spread(outcome)
        await client.refresh(current=True)
    listed = []
    for project in projects:  # alone, so that an outage is no absence
        (leaves,) = await client.lookup([project])
        own = (it for it in leaves if type(it) is Project and project.concerns(it))
        listed += [project] * any(it.upstream and it.listed for it in own)
    _require_all([it for it in projects if it not in internal], listed)
    return internal


def _require_all(wanted: Sequence[Target], found: Sequence[Target]) -> None:
    if lacking := [it for it in wanted if it not in found]:
        raise Rejected(
            f"no upstream has {lacking[0]}, or its name is reserved, so it is no public project"
        )
