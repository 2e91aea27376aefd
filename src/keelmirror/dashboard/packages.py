"""One package's files and stops, and the holds that wait for review."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.dashboard.ordering import in_order, target_order
from keelmirror.ecosystems.linked import is_tag
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.node.bundled import as_installed
from keelmirror.node.series import and_builds
from keelmirror.node.stops import is_published_here, read_stops, states_of_spellings
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry, HoldSource, Release, State
from keelmirror.wire.incidents import Finding, counts_by_source, merged

MAX_IN_REVIEW = 1000
PAGE_ITEMS = 5000
_STANDINGS = "revoked", "held", "warning", "settled", "overruled"

Fields = dict[str, object]


async def describe_package(view: View, store: BlobStore, target: Target) -> Fields:
    """All its files, the highest version first, and every stop that bears on it."""
    parts = await and_builds(view, target)
    rows = (
        (part, leaf)
        for part in parts
        for _, leaf in (view.entries_of(part.digest) if part.digest else view.leaves(part.prefix))
    )
    files: list[tuple[Target, Fields]] = []
    pace = TimeSlicer()
    tags = defaultdict[str, list[str]](list)  # by the image that they point to
    for part, leaf in rows:
        if type(leaf) is Release and leaf.links and leaf.links.points_to and part.includes(leaf):
            tags[leaf.links.points_to].append(leaf.version)
        if type(leaf) is Entry and part.names(leaf) and not leaf.dropped:
            fields = _file_fields(leaf)
            if leaf.bundles and (said := await as_installed(view, store, Target.of(leaf))).bundled:
                fields |= {"state": said.text, "reason": said.reason}
            files.append((Target.of(leaf), fields))
        if pace.due():
            await pace.rest()
    files = await in_order(files, lambda row: target_order(row[0]))
    findings = merged([it async for page in _pages(view, target) for it in page])
    summary = await as_installed(view, store, target)
    people = [
        it for it in findings if it.standing == "held" and it.hold.source is HoldSource.PERSON
    ]
    return {
        "target": str(target),
        "project": str(target.whole) if target.project else "",
        "image": next((str(it) for it in parts if is_tag(target) and it != target), ""),
        "version": view.version,
        "state": summary.text,
        "bundles": summary.bundled and {"target": summary.bundled, "reason": summary.reason},
        "stops": await _grouped(findings),
        "spellings": await states_of_spellings(view, target),
        "tags": {version: sorted(names) for version, names in tags.items()},
        "series": target.is_series,
        "published_here": is_published_here(view, target),
        "releasable": any(_is_ended(it, part) for it in people for part in parts),
        "held_by_people": bool(people),
        "files": [fields for _, fields in reversed(files)],
    }


async def awaiting_review(view: View) -> Fields:
    """What is held, and so is yet to be decided. Holds that stop admitted files come first."""
    first, sources, admitted = list[Finding](), Counter[HoldSource](), 0
    async for findings in _pages(view, None):
        held = [it for it in findings if it.standing == "held"]
        sources.update(it.hold.source for it in held)
        admitted += sum(it.admitted > 0 for it in held)
        first = sorted(first + held, key=lambda it: (not it.admitted, it.hold.source, it.target))
        del first[MAX_IN_REVIEW:]
    return {
        "counts": counts_by_source(sources),
        "admitted": admitted,
        "holds": [stop_fields(it) | {"admitted": it.admitted} for it in first],
    }


def _is_ended(finding: Finding, released: Target) -> bool:
    """Whether a release ends a person's hold. One on bytes is not within any name.

    A revocation that awaits a second person has to be named. One that has ranges was made for all
    versions, and so has its project's name too.
    """
    held, hold = parse_target(finding.target).prefix, finding.hold
    if hold.proposer and not (hold.ranges and released == released.whole):
        return held == released.prefix
    return held.startswith(released.prefix)


def stop_fields(finding: Finding) -> Fields:
    return {
        "target": finding.target,
        "state": finding.standing,
        "scope": finding.extent,
        "source": "" if finding.standing == "revoked" else finding.owner,
        "reason": finding.hold.reason,
    }


async def _pages(view: View, target: Target | None) -> AsyncIterator[list[Finding]]:
    page = await read_stops(view, target, items=PAGE_ITEMS)
    yield page.findings
    while page.rest:
        await asyncio.sleep(0.001)  # a page may end before its slice does
        page = await read_stops(view, target, page.rest, PAGE_ITEMS)
        yield page.findings


async def _grouped(findings: list[Finding]) -> list[Fields]:
    """Stops that differ only in their targets are one."""

    def order(it: Finding) -> object:
        return _STANDINGS.index(it.standing), target_order(parse_target(it.target))

    groups: defaultdict[tuple[tuple[str, object], ...], list[str]] = defaultdict(list)
    pace = TimeSlicer()
    for finding in await in_order(findings, order):
        groups[tuple((stop_fields(finding) | {"target": ""}).items())].append(finding.target)
        if pace.due():
            await pace.rest()
    return [dict(same) | {"targets": targets} for same, targets in groups.items()]


def _file_fields(entry: Entry) -> Fields:
    target = Target.of(entry)
    state, reason, *_ = target.verdict([entry])
    return {
        "release": str(target.release),
        "version": entry.version,
        "filename": entry.filename,
        "sha256": entry.digest.hex(),
        "size": entry.size,
        "published": entry.published,
        "state": "not admitted" if state is State.SEEN else state.name.lower(),
        "reason": reason,
    }
