"""Getting Python packages ahead of an installer: those that are pinned, or its likely picks."""

import asyncio
from collections.abc import Mapping, Sequence

from keelmirror.ecosystems.listing import listing_blobs, offered
from keelmirror.ecosystems.pypi.filenames import best_file
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import AgentServices, prove_listings
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.verify.leaves import Blob, Entry, State

# The choice among a release's wheels is a guess, so a large one waits until it is asked for.
LARGEST_GUESS = 16 << 20
MOST_GUESSES = 5000


async def prefetch(agent: AgentServices, plan: Plan) -> None:
    """A release means its listing too, and only the file that suits this machine.

    A project without a version means its dependencies as well.
    """
    await asyncio.gather(
        _files(agent, plan, [it for it in plan.prefetch if it.filename]),
        _releases(agent, plan, [it for it in plan.prefetch if it.version and not it.filename]),
        _tree(agent, {it.project: "" for it in plan.prefetch if not it.version} | dict(plan.wants)),
    )


async def _files(agent: AgentServices, plan: Plan, targets: Sequence[Target]) -> None:
    async def into_cache() -> None:
        entries = await agent.client.prefetch(targets, large=not plan.keeps)
        await agent.caches["pypi"].note(entries)  # one sync, rather than one for each request

    if targets := [it for it in targets if not agent.caches["pypi"].has_served(it)]:
        await asyncio.gather(*[agent.hand_over(targets)] if plan.keeps else [], into_cache())


async def _releases(agent: AgentServices, plan: Plan, releases: Sequence[Target]) -> None:
    if not releases:
        return
    projects = [Target("pypi", it.project) for it in releases]
    blobs: set[Blob | None] = set()
    chosen = []
    with agent.listings.coming(projects):
        for release, leaves in zip(releases, await prove_listings(agent, projects), strict=True):
            entries = offered(leaves)
            by_name = {it.filename: it for it in entries if release.version and release.names(it)}
            best: Entry | None = by_name.get(best_file(list(by_name)) or "")
            if best and not agent.caches["pypi"].has_served(Target.of(best)):
                blobs.update([best.metadata], listing_blobs(leaves))
                chosen += [Target.of(best)] if best.size <= LARGEST_GUESS else []
        # Before the files, which would hold them up: an installer resolves first.
        if wanted := list(filter(None, blobs)):
            await agent.client.blobs_ahead(wanted)
    await _files(agent, plan, chosen)


async def _tree(agent: AgentServices, wanted: Mapping[str, str]) -> None:
    """Follow dependencies a level at a time, ahead of an installer that goes one by one."""
    client, listings = agent.client, agent.listings
    if all(listings.has(Target("pypi", it)) for it in wanted):  # no write since the same install
        return
    from keelmirror.toolchains.pypi.installers.guessing import Need, likely_file, needs

    level, seen = [Need(*it) for it in wanted.items()], {*wanted}
    downloads = list[asyncio.Task[object]]()
    try:
        while level and len(seen) < MOST_GUESSES:
            projects = [Target("pypi", it.project) for it in level]
            with listings.coming(projects):
                offers = list(map(offered, found := await prove_listings(agent, projects)))
                guesses = [
                    (need, best)
                    for need, entries in zip(level, offers, strict=True)
                    if (best := likely_file(entries, need.versions)) and best.state is State.ALLOWED
                ]
                files = [Target.of(best) for _, best in guesses if best.size <= LARGEST_GUESS]
                files = [it for it in files if not agent.caches["pypi"].has_served(it)]
                downloads.append(asyncio.create_task(client.prefetch(files)))
                # Once they are installed, the gate asks about them by these names.
                proving = client.verdicts([it.release for it in files], seeks_stops=True)
                downloads.append(asyncio.create_task(proving))
                parts = {best.metadata for _, best in guesses}.union(*map(listing_blobs, found))
                blobs = await client.blobs_ahead(filter(None, parts))
            following = {
                it.project: it
                for need, best in guesses
                if best.metadata
                for it in needs(blobs.get(best.metadata.digest, b""), need.extras)
                if it.project not in seen
            }
            level = list(following.values())
            seen.update(following)
        await asyncio.gather(*downloads)
    finally:
        for task in downloads:
            task.cancel()
