"""Whether upstream still has the very bytes of admitted files, so that they may be pruned."""

import asyncio
from collections import defaultdict
from contextlib import suppress

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.intake.addressed import AddressedRegistry
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.registry import Registry
from keelmirror.intake.upstreams import Registries
from keelmirror.intake.web import Absent
from keelmirror.verify.leaves import Entry


async def replaceable(
    reconciler: Reconciler, registries: Registries, targets: list[Target]
) -> list[Target]:
    """Those of these versions and files. Raises if an upstream cannot say."""
    projects = defaultdict[Target, dict[Target, list[Entry]]](dict)
    for target in (it for it in targets if it.version):
        entries = reconciler.known(target).entries.values()
        projects[target.whole][target] = [it for it in entries if it.is_stored and target.names(it)]

    async def among(project: Target, copies: dict[Target, list[Entry]]) -> list[Target]:
        leaf = reconciler.project(project)
        upstream = leaf and registries.named(project.ecosystem, leaf.source)
        files = [it for each in copies.values() for it in each]
        if not (upstream and files) or registries.is_private(project):
            return []
        offered = {it.filename: it for it in await _offered(upstream.registry, files)}
        return [
            target
            for target, entries in copies.items()
            if entries and all(_is_same(offered.get(it.filename), it) for it in entries)
        ]

    found = await asyncio.gather(*(among(*it) for it in projects.items()))
    return [target for each in found for target in each]


async def _offered(registry: Registry, files: list[Entry]) -> list[Remote]:
    with suppress(Absent):
        if not isinstance(registry, AddressedRegistry):
            return await registry.files_of(files[0].project, {it.version for it in files})
        found = await asyncio.gather(*(registry.release(Target.of(it)) for it in files))
        return [remote for each in found for remote in each]
    return []


def _is_same(remote: Remote | None, entry: Entry) -> bool:
    """By all that upstream states of it."""
    return bool(remote and not remote.contradicts(entry) and remote.size in (0, entry.size))
