"""Getting npm packages ahead of an installer: those of a lockfile, or those it will likely pick."""

import asyncio
import re
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path

from keelmirror.ecosystems import may_bundle, semver
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.npm import tarball_name
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import AgentServices, fetch_listings
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.toolchains.npm.scan.specs import suits_this_machine
from keelmirror.toolchains.scan.settings_files import stated
from keelmirror.verify.leaves import Entry, State
from keelmirror.wire.frames import INLINE_LIMIT

FILLED_AT_ONCE = 100
MAX_GUESSED = 10_000
_SLOT = re.compile(r".[^@]*@[^_]*")


async def prefetch(agent: AgentServices, plan: Plan) -> None:
    """A project means its listing. What was here for an earlier install is left alone."""
    new = _unserved(agent, plan.prefetch)
    names, projects = {it.project for it in new}, [it for it in plan.prefetch if not it.version]
    omitted: set[Target] = set()
    for locked in (it for it in plan.locked if it.path.name == "pnpm-lock.yaml"):
        new = _without_slots(new, locked.path.parent)
        trust = stated(["pnpm-workspace.yaml"], "trustLockfile", {}, locked.path.parent)
        if any(value == "true" for _, value in trust):
            names = {it.project for it in new}
        elif names and projects:  # it reads every listing, also of other platforms' packages
            pins = (it for it in locked.pins if not it.local)
            omitted = {it.release.whole for it in pins if it.release} - {*projects}
    fetch = partial(fetch_listings, agent, revalidate=not plan.settled)
    await asyncio.gather(
        _files(agent, plan, new),
        fetch([it for it in projects if it.project in names]),
        _resolve(agent, plan),
        # By themselves, since upstream may have to be asked for them.
        fetch([it for it in omitted if it.ecosystem == "npm"]),
    )


def _without_slots(releases: list[Target], project: Path) -> list[Target]:
    """pnpm downloads nothing that its virtual store has, as after `keel install`."""
    found = (_SLOT.match(it.name) for it in project.glob("node_modules/.pnpm/*"))
    slots = {it[0].replace("+", "/", 1) for it in found if it}
    return [it for it in releases if f"{it.project}@{it.version}" not in slots]


def _unserved(agent: AgentServices, releases: Iterable[Target]) -> list[Target]:
    served = agent.caches["npm"].has_served
    return [
        it
        for it in releases
        if it.version
        and not served(Target("npm", it.project, it.version, tarball_name(it.project, it.version)))
    ]


async def _resolve(agent: AgentServices, plan: Plan) -> None:
    """Walk the dependencies a level at a time, where the installer would ask for one at a time."""
    wants = set(plan.wants)
    chosen: set[Entry | None] = set()
    locked = {it.project for it in plan.prefetch}
    listed: dict[str, dict[str, Entry]] = {}
    async with asyncio.TaskGroup() as downloads:
        while wants and len(chosen) < MAX_GUESSED:
            names = {name for name, _ in wants} - listed.keys()
            entries = await fetch_listings(agent, [Target("npm", name) for name in names])
            listed |= {name: {} for name in names}
            for entry in entries:
                listed.setdefault(entry.project, {})[entry.version] = entry
            picks = {listed[n].get(semver.likely_choice(it, listed[n]) or "") for n, it in wants}
            wants, files = set(), []
            new = list(filter(None, picks - chosen))
            manifests = await agent.client.blobs({it.manifest for it in new if it.manifest})
            for entry in new:
                chosen.add(entry)
                blob = manifests.get(entry.manifest.digest) if entry.manifest else None
                document = decode_manifest(blob).document if blob else {}
                if suits_this_machine(document.get("os", []), document.get("cpu", [])):
                    # A guess must not get a file admitted from upstream.
                    files += [Target.of(entry).release] if entry.state is State.ALLOWED else []
                    for kind in ("dependencies", "optionalDependencies"):
                        wants.update(
                            it for it in document.get(kind, {}).items() if it[0] not in locked
                        )
            downloads.create_task(_files(agent, plan, _unserved(agent, files)))


async def _files(agent: AgentServices, plan: Plan, releases: Sequence[Target]) -> None:
    if not releases:
        return
    client = agent.client
    entries = await client.prefetch(releases, large=not plan.fill)
    await agent.caches["npm"].note(entries)
    if not (use := plan.fill):
        return

    async def fill(entries: list[Entry]) -> None:
        # A file that bundles others is left to a request, which checks and notes those too.
        plain = [entry for entry in entries if not may_bundle(entry)]
        for start in range(0, len(plain), FILLED_AT_ONCE):
            part = plain[start : start + FILLED_AT_ONCE]
            await agent.use_contents(part, use)

    async def fill_large() -> None:
        if large := [Target.of(entry) for entry in entries if entry.size > INLINE_LIMIT]:
            await fill(await client.prefetch(large))

    await asyncio.gather(fill([it for it in entries if it.size <= INLINE_LIMIT]), fill_large())
