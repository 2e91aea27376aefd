"""How `keel review` shows holds and revocations, as text and as JSON."""

import heapq
from collections import Counter
from collections.abc import Iterator, Sequence
from urllib.parse import quote

from keelmirror.cli.report import count
from keelmirror.cli.targets import SHOWN
from keelmirror.incident.review import Stops
from keelmirror.verify.leaves import HoldSource
from keelmirror.verify.verdict import ABOUT_PUBLIC
from keelmirror.wire.incidents import Finding, counts_by_source, merged

_HOLDERS = {
    HoldSource.PERSON: "people",
    HoldSource.ADVISORY: "advisories",
    HoldSource.REMOVAL: "removals",
    HoldSource.POLICY: "the policy",
}
_STANDINGS = "revoked", "held", "warning", "settled", "overruled"


def overview(findings: Sequence[Finding]) -> list[str]:
    """All holds in brief. Each source has a list, so that a large feed hides no other hold."""
    held = [it for it in findings if it.standing == "held"]
    admitted = sum(it.admitted > 0 for it in held)
    lines = [f"{count(len(held), 'hold')}, {admitted:,} with admitted files."]
    lines = lines if held else ["Nothing is held."]
    for source, name in _HOLDERS.items():
        if theirs := [it for it in held if it.hold.source is source]:
            admitted = sum(it.admitted > 0 for it in theirs)
            lines += [
                f"By {name}: {len(theirs):,}, {admitted:,} with admitted files",
                *brief(theirs),
            ]
    if warnings := [it for it in findings if it.standing == "warning"]:
        lines += [f"To be refused once their grace ends: {len(warnings):,}", *brief(warnings)]
    if overruled := [it for it in findings if it.standing == "overruled"]:
        lines += [f"Overruled by a person: {len(overruled):,}", *brief(overruled)]
    if settled := sum(it.standing == "settled" for it in findings):
        lines.append(f"Advisories whose versions are all revoked or overruled: {settled:,}")
    return lines


def explanation(stops: Stops) -> list[str]:
    """For each target its verdict, and then every stop that bears on it."""
    lines = []
    for target, verdict in stops.verdicts.items():
        findings = sorted(merged(stops.findings[target]), key=_order)
        nothing = "" if findings or verdict.spellings else ", with no revocation or hold"
        why = f", since {verdict.reason}" if verdict.bundled else nothing
        lines.append(f"{target}: {verdict.text}{why}")
        lines += [f"  {it.standing:9}  {_line(it)}" for it in findings]
        lines += [f"  another spelling, {it}: {state}" for it, state in verdict.spellings.items()]
    return lines


def brief(findings: Sequence[Finding]) -> list[str]:
    """The first few, beginning with those that have admitted files."""
    lines = [f"  {_line(it)}" for it in heapq.nsmallest(SHOWN, findings, key=_order)]
    return lines + more(len(findings))


def more(total: int) -> list[str]:
    return [f"  and {total - SHOWN:,} more: `keel review --json` lists them all"] * (total > SHOWN)


def _order(finding: Finding) -> tuple[int, bool, str]:
    return _STANDINGS.index(finding.standing), not finding.admitted, finding.target


def _line(finding: Finding) -> str:
    notes = [finding.extent]
    notes += [finding.owner] * (finding.standing != "revoked")
    notes += [count(finding.admitted, "admitted file")] * bool(finding.admitted)
    return f"{finding.target} ({'; '.join(notes)})  {finding.hold.reason}".rstrip()


def fields(stops: Stops) -> dict[str, object]:
    findings = sorted(distinct(stops), key=_order)
    held = [it for it in findings if it.standing == "held"]
    by_source = Counter(it.hold.source for it in held)
    doubts = [each for it in held if it.hold.source in ABOUT_PUBLIC for each in _doubts(it)]
    result: dict[str, object] = {
        "version": stops.version,
        "doubt": stops.doubt or None,
        "counts": counts_by_source(by_source),
        "holds": [_hold_fields(it) for it in findings if it.standing != "revoked"],
        "doubts": sorted(doubts, key=lambda doubt: not doubt["admitted"]),
    }
    if stops.verdicts:
        result["revocations"] = [
            {"target": it.target, "scope": it.scope, "reason": it.hold.reason}
            for it in findings
            if it.standing == "revoked"
        ]
        result["targets"] = [
            {"target": str(target), "state": verdict.state.name.lower(), "reason": verdict.reason}
            for target, verdict in stops.verdicts.items()
        ]
    return result


def distinct(stops: Stops) -> list[Finding]:
    """Each stop once, with what it stops of all the targets."""
    if None in stops.findings:
        return stops.findings[None]
    return merged(it for findings in stops.findings.values() for it in findings)


def _hold_fields(finding: Finding) -> dict[str, object]:
    hold = finding.hold
    return {
        "target": finding.target,
        "state": finding.standing,
        "source": hold.source.name.lower(),
        "advisory": hold.id or None,
        "scope": finding.scope,
        "versions": hold.versions,
        "ranges": [
            {"start": it.start or None, "end": it.end or None, "end_included": it.inclusive}
            for it in hold.ranges
        ],
        "via": hold.via or None,
        "reason": hold.reason,
        "admitted": finding.admitted > 0,
        "revocable": list(revocable(finding)),
    }


def revocable(finding: Finding) -> dict[str, bool]:
    """What a review may revoke. A record about a public name must not destroy the team's files."""
    return {} if finding.source else _held(finding)


def spared(stops: Stops) -> list[str]:
    """A line that says what `revocable` leaves out, if it does."""
    found = (it for it in distinct(stops) if it.source and it.standing == "held" and _held(it))
    if not (projects := {it.target for it in found}):
        return []
    return [
        f"Left out: {count(len(projects), 'project')} from a named upstream, such as"
        f" {min(projects)}, which may only share a public name. `keel revoke` revokes those"
    ]


def _held(finding: Finding) -> dict[str, bool]:
    """The versions and files that an advisory holds, each with whether it has admitted files."""
    versions = finding.versions.items()
    return {f"{finding.target}@{quote(it, safe='')}": has for it, has in versions} | finding.files


def _doubts(finding: Finding) -> Iterator[dict[str, object]]:
    """An advisory that only names versions gives one for each."""
    named = finding.scope == "version" and finding.hold.versions
    targets = _held(finding) if named else {finding.target: finding.admitted > 0}
    for target, admitted in targets.items():
        yield {"target": target, "reason": finding.hold.reason, "admitted": admitted}
