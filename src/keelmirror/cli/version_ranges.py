"""Turning the ranges in a vendor's list into the versions that they mean today."""

from collections.abc import Sequence
from pathlib import Path

from keelmirror.cli.connecting import run_with_client
from keelmirror.cli.report import count, note
from keelmirror.client.client import Client
from keelmirror.client.freshness.refusals import restricted
from keelmirror.client.upstream import REVALIDATED_AT_ONCE
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.ranges import read_range
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.toolchains.scan.target_lists import VersionRange
from keelmirror.verify.leaves import Entry, Leaf, Project, Release
from keelmirror.verify.verdict import is_restricted

SHOWN, LINES = 8, 50
CURRENT_SECONDS = 10


def unconfirmed(name: object, members: str) -> Refusal:
    reason = f"no mirror could show that it is up to date, so the newest {members} may be left out"
    step = f"run this again, or name the {members}; see `keel status`"
    return Refusal(str(name), Cause.STALE, "stale", reason, step)


def with_versions(
    targets: Sequence[Target], timeout: float, stopping: bool, doubts: list[Refusal] | None
) -> list[Target]:
    """In the place of each range, the versions that the catalog lists.

    For `stopping`, upstream is asked for its own first. A range that may mean more is added to
    `doubts`, or else refused.
    """
    ranges, unsure = [it for it in targets if type(it) is VersionRange], list[Refusal]()
    projects = list(dict.fromkeys(it.whole for it in ranges))

    async def look(client: Client, _: Path) -> tuple[list[list[Leaf]], dict[Target, str]]:
        await client.locate()
        since, seconds = client.link.clock.since_boot(), min(timeout, CURRENT_SECONDS)
        if not await client.link.catch_up(since, seconds, insist=True):
            unsure.extend(unconfirmed(f"{it.whole} {it.version}", "versions") for it in ranges)
        troubles = dict[Target, str]()
        for at in range(0, len(projects), REVALIDATED_AT_ONCE) if stopping else ():
            some = projects[at : at + REVALIDATED_AT_ONCE]
            listed = await client.list_upstream(some, some)
            troubles |= dict.fromkeys(listed.too_young, "all its files are below the minimum age")
            troubles |= listed.troubles
        return await client.lookup(projects, from_upstream=False), troubles

    found, troubles = run_with_client(look, timeout, releases=False)
    leaves = dict(zip(projects, found, strict=True))
    meant, lines = dict[Target, list[Target]](), []
    for span in ranges:
        kind, name = ecosystem(span.ecosystem), f"{span.whole} {span.version}"
        test, own = read_range(kind, span.version or ""), leaves[span.whole]
        assert test  # it has been read before
        if is_restricted(own):
            meant[span] = []
            unsure.append(restricted(span.whole)._replace(package=name))
            lines.append(f"{name} is restricted, so its versions are not known")
            continue
        listed = {it.version for it in own if isinstance(it, Entry | Release)}
        within = sorted(filter(test, listed), key=lambda it: (kind.version_order(it), it))
        meant[span] = [Target(span.ecosystem, span.project, it) for it in within]
        rest = f" and {len(within) - SHOWN:,} more" * (len(within) > SHOWN)
        versions = f"{count(len(within), 'version')}: {', '.join(within[:SHOWN])}{rest}"
        lines.append(f"{name} is {versions if within else 'no version that is listed'}")
        if (stopping or not within) and (doubt := _doubt(span, own, troubles, bool(within))):
            unsure.append(Refusal(name, *doubt))
    if not (resolved := [each for it in targets for each in meant.get(it, [it])]):
        raise Refused(unsure)
    note(*lines[:LINES], *[f"and {count(len(lines) - LINES, 'more range')}"] * bool(lines[LINES:]))
    if stopping:
        note(*(f"{it.package}: {it.reason}" for it in unsure if it.cause is Cause.UNAVAILABLE))
        note("A range covers no version that is listed later. `keel hold` of its project does.")
    if not stopping:  # what is not listed has been neither held nor sent
        unsure = [it for it in unsure if it.cause in (Cause.REVOKED, Cause.STALE)]
    if doubts is not None:
        doubts += unsure
    elif unsure:
        raise Refused(unsure)
    return list(dict.fromkeys(resolved))


def _doubt(
    span: Target, leaves: Sequence[Leaf], troubles: dict[Target, str], has_any: bool
) -> tuple[Cause, str, str, str] | None:
    kind = ecosystem(span.ecosystem)
    trouble = troubles.get(span.whole)
    if not trouble and any(type(it) is Project and it.upstream and not it.listed for it in leaves):
        trouble = "the catalog has only some of upstream's versions"
    if odd := [it for it in leaves if type(it) is Entry and kind.version_order(it.version) is None]:
        trouble = trouble or f"{odd[0].version} has no place in the order of versions"
    if trouble:
        step = "run this again later, or name the versions"
        return Cause.UNAVAILABLE, "unavailable", f"the range may have more: {trouble}", step
    if not has_any:
        step = "name the versions, or hold the project"
        return Cause.UNLISTED, "unlisted", "no version that is listed is in this range", step
    return None
