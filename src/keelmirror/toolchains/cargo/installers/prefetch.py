"""Getting crates ahead of Cargo: those of a lockfile, or those that it will likely pick."""

import asyncio
import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.cargo import NAME
from keelmirror.ecosystems.cargo.manifests import allows
from keelmirror.ecosystems.cargo.names import file_of
from keelmirror.ecosystems.documents import Table
from keelmirror.ecosystems.listing import listing_blobs, offered
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import (
    AgentServices,
    fetch_listings,
    prove_listings,
)
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.verify.leaves import Entry, Leaf, State

MAX_GUESSED = 3000
_FOR_WINDOWS = ("windows", "winapi")  # they are in most lockfiles, and larger than all the rest


@dataclass
class CargoPlan(Plan):
    """In `prefetch`, a project means its index file."""

    needs: list[Table] = field(default_factory=list)  # unlocked, as an index lists dependencies
    downloads: bool = True  # or it only resolves
    all_platforms: bool = False

    @property
    def fetches_ahead(self) -> bool:
        return bool(self.prefetch or self.needs)


async def prefetch(agent: AgentServices, plan: CargoPlan) -> None:
    projects = [it for it in dict.fromkeys(plan.prefetch) if not it.version]
    missing = _missing(agent, plan, [it for it in plan.prefetch if it.version])
    if plan.settled:  # Cargo has the lines of what is in its cache
        projects = list({it.whole for it in missing})
    listings = fetch_listings(agent, projects, revalidate=not plan.settled)
    await asyncio.gather(listings, _files(agent, plan, missing), _resolve(agent, plan))


def _missing(agent: AgentServices, plan: CargoPlan, releases: Iterable[Target]) -> list[Target]:
    served, unused = agent.caches["cargo"].has_served, () if plan.all_platforms else _FOR_WINDOWS
    absent = (it for it in releases if not served(file_of(it)))
    return [it for it in absent if not it.project.startswith(unused)]


async def _files(agent: AgentServices, plan: CargoPlan, releases: Iterable[Target]) -> None:
    if plan.downloads and (missing := _missing(agent, plan, releases)):
        await agent.caches["cargo"].note(entries := await agent.client.prefetch(missing))
        plan.to_unpack += entries


async def _resolve(agent: AgentServices, plan: CargoPlan) -> None:
    """Walk the dependencies a level at a time, where Cargo would ask for two at a time."""
    needs, locked = plan.needs, {it.project for it in plan.prefetch}
    listed: dict[str, list[Leaf]] = {}
    lines: dict[Entry, Table] = {}
    features: dict[Entry, set[str]] = {}
    async with asyncio.TaskGroup() as downloads:
        while needs and len(lines) < MAX_GUESSED:
            names = {name for it in needs if re.fullmatch(NAME, name := _crate(it))} - listed.keys()
            projects = [Target("cargo", it) for it in names]
            with agent.listings.coming(projects):
                found = await prove_listings(agent, projects) if projects else []
                listed |= {it.project: leaves for it, leaves in zip(projects, found, strict=True)}
                picks = [(_newest(listed.get(_crate(it), []), it["req"]), it) for it in needs]
                new = {it: it.manifest for it, _ in picks if it and it.manifest and it not in lines}
                # A guess must not get a file admitted from upstream.
                admitted = [Target.of(it).release for it in new if it.state is State.ALLOWED]
                downloads.create_task(_files(agent, plan, admitted))
                pages = (blob for leaves in found for blob in listing_blobs(leaves))
                blobs = await agent.client.blobs_ahead({*pages, *new.values()})
            new = {it: blob for it, blob in new.items() if blob.digest in blobs}
            lines |= {it: decode_manifest(blobs[blob.digest]).document for it, blob in new.items()}
            needs = []
            for entry, need in picks:
                asked = {*need.get("features", ()), *["default"] * need.get("default_features", 1)}
                if entry in lines and not (entry in features and asked <= features[entry]):
                    features.setdefault(entry, set()).update(asked)
                    needs += _enabled(lines[entry], features[entry])
            needs = [it for it in needs if _crate(it) not in locked]


def _crate(dependency: Table) -> str:
    return str(dependency.get("package") or dependency["name"]).lower()


def _newest(leaves: Sequence[Leaf], versions: str) -> Entry | None:
    newest_first = sorted(offered(leaves), key=lambda it: semver.order(it.version), reverse=True)
    return next((it for it in newest_first if allows(versions, it.version)), None)


def _enabled(line: Table, asked: Iterable[str]) -> Iterator[Table]:
    """A version's dependencies under some features, with those that they get in turn."""
    table = (line.get("features") or {}) | (line.get("features2") or {})
    pending, seen = list(asked), set()
    passed: dict[str, list[str]] = {}
    while pending:
        if (feature := pending.pop()) not in seen:
            seen.add(feature)
            name, _, inner = feature.removeprefix("dep:").partition("/")
            pending += table.get(name if inner else feature, ())
            if feature not in table:
                passed.setdefault(name.rstrip("?"), []).extend(filter(None, [inner]))
    for it in line.get("deps", ()):
        if it.get("kind") != "dev" and (it["name"] in passed or not it.get("optional")):
            yield it | {"features": [*it.get("features", ()), *passed.get(it["name"], ())]}
