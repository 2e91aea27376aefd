"""What `keel review --revoke` and `--release` would write, worked out from what a review found."""

import heapq
from collections import defaultdict
from typing import NamedTuple

from keelmirror.cli.findings import brief, distinct, more, revocable
from keelmirror.cli.report import count
from keelmirror.cli.targets import SHOWN
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import UsageError
from keelmirror.incident.review import Stops
from keelmirror.verify.leaves import HoldSource
from keelmirror.verify.verdict import ABOUT_PUBLIC
from keelmirror.wire.incidents import Finding
from keelmirror.wire.writes import Stop

OVERRULED = "overruled in a review"  # for the audit log


class ReviewDecision(NamedTuple):
    ops: list[Stop]
    lines: list[str]  # that show them
    caveats: list[str]  # what it leaves undone, and why


def revocation(stops: Stops) -> ReviewDecision:
    reasons: dict[str, str] = {}
    admitted: set[str] = set()
    for asked, findings in stops.findings.items():
        for finding in filter(_is_advisory, findings):
            if finding.hold.via and not asked:
                continue  # the file that the advisory names takes its bytes with it
            for target, has_files in revocable(finding).items():
                target = str(asked) if asked and asked.digest else target
                reasons.setdefault(target, finding.hold.reason)
                admitted.update([target] * has_files)
    # A feed may name what is no version. It can have no files, and would void the whole write.
    unreadable = {target for target in reasons if not _is_readable(target)}
    targets = [target for target in reasons if target not in unreadable]
    digests = sum(target.startswith("sha256:") for target in targets)
    files = sum("?" in target for target in targets)
    numbers = {"version": len(targets) - files - digests, "file": files, "digest": digests}
    extent = " and ".join(count(number, noun) for noun, number in numbers.items() if number)
    shown = heapq.nsmallest(SHOWN, targets, key=lambda target: (target not in admitted, target))
    lines = [
        f"This would revoke {extent} for good, {len(admitted):,} with admitted files:",
        *(f"  {it}{' (admitted)' * (it in admitted)}  {reasons[it]}" for it in shown),
        *more(len(targets)),
        "Their bytes are revoked under every name, unless a file that is published here has them.",
        "The holds stay, for versions yet to come.",
    ]
    caveats = []
    if unreadable:
        left = count(len(unreadable), "name")
        caveats.append(
            f"Left out: {left} that no version can have, such as {min(unreadable)[:300]}"
        )
    return ReviewDecision(
        [Stop("revoke", it, reasons[it], seen=stops.version, advised=True) for it in targets],
        lines,
        caveats,
    )


def _is_readable(target: str) -> bool:
    try:
        return str(parse_target(target)) == target
    except UsageError:
        return False


def release(stops: Stops) -> ReviewDecision:
    """Without targets, it overrules advisories and leaves removals."""
    owners: defaultdict[str, set[tuple[HoldSource, str]]] = defaultdict(set)
    held_series = set()
    if None in stops.findings:
        # A hold on bytes ends with the advisory's hold on the name.
        held = [it for it in filter(_is_advisory, stops.findings[None]) if not it.hold.via]
        for finding in held:
            owners[finding.target].add(finding.hold.owner)
        admitted = sum(finding.admitted > 0 for finding in held)
        which = f" by advisories, {admitted:,} with admitted files"
    else:
        for asked, findings in stops.findings.items():
            for finding in filter(_is_intakes, findings):
                if asked and _is_only_on_builds(finding, asked):
                    continue  # each build is among the targets itself
                if asked and (series := asked.series) and finding.target == str(series):
                    held_series.update({series} - stops.findings.keys())
                    continue
                # Overruling a project does not reach a hold that came to a file through its bytes.
                through_bytes = finding.hold.via and asked and asked.project and not asked.version
                for target in finding.files if through_bytes else [str(asked)]:
                    owners[target].add(finding.hold.owner)
        held, many = list(filter(_is_intakes, distinct(stops))), len(stops.findings) > 3
        where = (
            count(len(stops.findings), "target") if many else ", ".join(map(str, stops.findings))
        )
        which = f", only for {where}"
    ops = [
        Stop(
            "release",
            target,
            OVERRULED,
            overrule=True,
            owners=tuple(sorted(theirs)),
            seen=stops.version,
        )
        for target, theirs in owners.items()
    ]
    caveats = [
        f"Left out: {it}, whose hold refuses all its builds. Name that to overrule it"
        for it in sorted(held_series, key=str)
    ]
    return ReviewDecision(
        ops, [f"This would overrule {count(len(held), 'hold')}{which}:", *brief(held)], caveats
    )


def _is_only_on_builds(finding: Finding, asked: Target) -> bool:
    """The findings of a snapshot include those of its builds."""
    if not asked.is_series:
        return False
    if not (held := parse_target(finding.target)).project:
        return asked.version not in {parse_target(it).version for it in finding.files}
    return held.version != asked.version if held.version else not asked.is_covered_by(finding.hold)


def unseen(decision: ReviewDecision, shown: Stops, now: Stops) -> str:
    """A target with a hold that the release would end, and that is not as it was shown."""
    known = {(it.target, it.hold) for it in filter(_is_intakes, distinct(shown))}
    projects = {op.target.partition("@")[0] for op in decision.ops}
    for finding in filter(_is_intakes, distinct(now)):
        if (finding.target, finding.hold) not in known and (
            None not in now.findings or finding.target.partition("@")[0] in projects
        ):
            return finding.target
    return ""


def _is_intakes(finding: Finding) -> bool:
    return finding.standing == "held" and finding.hold.source in ABOUT_PUBLIC


def _is_advisory(finding: Finding) -> bool:
    return finding.standing == "held" and finding.hold.source is HoldSource.ADVISORY
