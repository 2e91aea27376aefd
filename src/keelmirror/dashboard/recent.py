"""Revocations, holds and releases: what each was of, and whether that still stands."""

from collections.abc import Sequence

from keelmirror.catalog.view import View
from keelmirror.dashboard.ordering import in_order, target_order
from keelmirror.dashboard.packages import Fields, stop_fields
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import UsageError
from keelmirror.node.audit_log import read_log
from keelmirror.node.stop_log import STOP_ACTIONS, StopEvent, is_continued, stops_before, stops_from
from keelmirror.node.stops import is_published_here, read_stops, would_cover
from keelmirror.verify.leaves import HoldSource, Project, own_key
from keelmirror.wire.incidents import Event, LogAsk

EVENTS = 12
SUBJECTS = 5
FINDINGS = 1000
_AFTER = {"revoke": "revoked", "hold": "held", "release": "allowed", "warn": "allowed"}


async def recent_stops(view: View, before: bytes) -> Fields:
    """Newest first. `older` is where to go on, if there are more."""
    shown: list[Fields] = []
    async for event in stops_before(view, before):
        if len(shown) == EVENTS:
            return {"events": shown, "older": shown[-1]["id"]}
        names, count = await event.subjects(view, SUBJECTS)
        subjects = [await _subject(view, event, text) for text in sorted(names, key=_order)]
        distinct = list({each["target"]: each for each in subjects}.values())
        shown.append(_fields(event) | {"subjects": distinct, "more": count - len(subjects)})
    return {"events": shown, "older": ""}


async def whole_stop(view: View, position: bytes) -> Fields:
    """One event with all its targets, in order."""
    async for event in stops_from(view, position):
        if event.first != position:
            break
        names, _ = await event.subjects(view)
        return {"events": [_fields(event) | {"targets": await in_order(names, _order)}]}
    raise UsageError("this replica's log has no such event")


async def history(view: View, targets: Sequence[Target]) -> Fields:
    """The latest that bear on some targets. `version` is one that has all of them, or 0."""
    ask = LogAsk(list(map(str, targets)), list(STOP_ACTIONS), limit=EVENTS, subjects=SUBJECTS)
    page = await read_log(view, ask)
    found = [it for it in page.events if _bears_on_any(view, it, targets)]
    events: list[Fields] = []
    for first, *rest in _commands(found):
        subjects = list(dict.fromkeys(name for it in (first, *rest) for name in it.subjects))
        events.append(
            {"time": first.time, "who": first.who, "action": first.action, "reason": first.detail}
            | {
                "subjects": subjects[:SUBJECTS],
                "more": len(subjects) > SUBJECTS or first.count > SUBJECTS,
            }
        )
    # A search that ran out of time has still ruled out all that is newer than where it stopped.
    version = found[0].version if found else int.from_bytes(page.rest[:8])
    return {"events": events, "version": version, "older": bool(page.rest)}


def _commands(events: list[Event]) -> list[list[Event]]:
    """Newest first, with the parts of a large one together. A reason may be given many times."""
    found: list[list[Event]] = []
    for it in events:
        newer = found[-1][-1] if found else it
        same = (it.who, it.action, it.detail) == (newer.who, newer.action, newer.detail)
        if found and same and is_continued(it.count, newer.time - it.time):
            found[-1].append(it)
        else:
            found.append([it])
    return found


def _bears_on_any(view: View, event: Event, targets: Sequence[Target]) -> bool:
    named = [it for it in targets if event.subjects == [str(it.whole)]]
    return not named or not all(_is_for_others(view, event, it) for it in named)


def _is_for_others(view: View, event: Event, target: Target) -> bool:
    """The log names only the project of an advisory. Its hold has the versions."""
    if not target.version:
        return False
    spared = is_published_here(view, target)
    covering = [
        would_cover(leaf, hold, target) and (hold.source is HoldSource.PERSON or not spared)
        for leaf in view.at(own_key(target.whole.prefix))
        if type(leaf) is Project
        for hold in leaf.holds
        if hold.reason == event.detail
    ]
    return bool(covering) and not any(covering)


def _order(text: str) -> tuple[object, ...]:
    return target_order(parse_target(text))


def _fields(event: StopEvent) -> Fields:
    return {
        "id": event.first.hex(),
        "version": event.version,
        "time": event.time,
        "who": event.who,
        "action": event.action,
        "reason": event.reason,
    }


async def _subject(view: View, event: StopEvent, text: str) -> Fields:
    """A hold is shown as `keel review` finds it: the log has only its leaf and its reason."""
    target = parse_target(text)
    page = await read_stops(view, target, items=FINDINGS)
    assert page.summary
    fields: Fields = {"target": text, "scope": "", "source": ""}
    if event.action == "revoke" and target.filename:
        fields["scope"] = "one file"
    placed = [
        it
        for it in page.findings
        if event.action == "hold"
        and it.standing != "revoked"
        and event.reason in it.hold.reason  # people's reasons for one target are joined
        and (it.target == text or it.hold.since == event.version)
    ]
    for finding in sorted(placed, key=lambda it: (it.target != text, len(it.hold.reason)))[:1]:
        if finding.standing == "held":
            return stop_fields(finding)
        fields = stop_fields(finding)
    state = page.summary.text
    holders = {it.target for it in page.findings if it.standing == "held"}
    is_others = not any(
        event.reason in it.hold.reason for it in page.findings if it.standing == "held"
    )
    if event.action == "hold" and state == "held" and is_others and holders and text not in holders:
        state = "held by another hold"
    return fields | {"now": state if state != _AFTER[event.action] else ""}
