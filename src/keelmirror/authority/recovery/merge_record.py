"""The end of a merge: holds for what a log's tail had, and the record of what was lost."""

from collections.abc import Iterable, Iterator
from functools import partial
from hashlib import sha256
from itertools import islice

from keelmirror.authority.recovery.merge import CONTESTED, Merged
from keelmirror.authority.recovery.merged_settings import ALERTED, TAILS, alerted, alerting
from keelmirror.authority.replication.alarm import REPAIRED
from keelmirror.authority.replication.former import MERGED
from keelmirror.authority.replication.log_tail import Unconfirmed
from keelmirror.authority.rules import auditing
from keelmirror.authority.rules.marking import active
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Edit, Step, StopStep
from keelmirror.catalog.comparing import lacking_revocations
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.verify.leaves import (
    AuditEvent,
    Entry,
    HeldBytes,
    Project,
    Release,
    State,
    Tombstone,
    own_key,
    setting_key,
)
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import MAX_REASON, Stop

UNCONFIRMED = "not confirmed before a restore"  # how the reason of such a hold starts
NAMED = 10
CONTESTED_SECONDS = 86400  # for which `keel status` names such a setting
LAST_LINES = 200  # of merges, among which it looks for those

_Stoppable = Entry | Release | Project | HeldBytes | Tombstone


def holds_for(view: View, tail: Iterable[Unconfirmed], merged: Merged) -> Iterator[Step]:
    """A revocation that may never have been saved must not be for good, nor be dropped."""
    for entry in tail:
        if entry.events and all(map(view.at, entry.events)):  # another node had applied it
            continue
        # Several replicas may have it, and a person may have released it since the first came.
        if view.setting(TAILS, tail_name := sha256(encode(entry.events or entry)).hexdigest()):
            continue
        merged.tails.append(tail_name)
        merged.lost += entry.others
        for name, reason in entry.stops:
            target = parse_target(name)
            if any(map(_is_revoked, _own(view, target))):
                continue
            merged.unconfirmed.append(name)
            if target.digest:  # which a person can hold only if the catalog knows it
                yield Edit(partial(_introduce, target))
            op = Stop("hold", name, f"{UNCONFIRMED}: {reason}"[:MAX_REASON], even_unknown=True)
            yield StopStep(op, target, target.prefix)


def _own(view: View, target: Target) -> list[_Stoppable]:
    return [it for it in view.at(own_key(target.prefix)) if isinstance(it, _Stoppable)]


def _is_revoked(leaf: _Stoppable) -> bool:
    return isinstance(leaf, Tombstone) or getattr(leaf, "state", None) is State.REVOKED


def _introduce(target: Target, plan: Overlay) -> None:
    if target.digest and not plan.stop_of(target.digest):
        plan.put(target.prefix, HeldBytes(target.digest))


def losses(merged: Merged, who: str, now: int) -> Iterator[Edit]:
    """Lines for the audit log, and the note for the alert."""
    for line in merged.losses():
        yield Edit(partial(note, who, now, line))
    if merged.unconfirmed:
        yield Edit(partial(_alert, merged.unconfirmed))
    for name in merged.tails:
        yield Edit(partial(_mark_tail, name))


def _mark_tail(name: str, plan: Overlay) -> None:
    plan.put_setting(TAILS, name, b"1")


def note(who: str, now: int, detail: str, plan: DeltaPlan) -> None:
    plan.events += 1
    detail, key = detail[: auditing.MAX_DETAIL], setting_key(*REPAIRED)
    auditing.record(plan, AuditEvent(plan.version, plan.events, now, who, "repair", detail, key))


def mark_merged(name: str, plan: Overlay) -> None:
    plan.put_setting(MERGED, name, b"%d" % plan.version)


def _alert(names: list[str], plan: Overlay) -> None:
    plan.put_setting(*ALERTED, alerting(names + alerted(plan.setting(*ALERTED))))


def warning(view: View) -> str | None:
    """For as long as nobody has revoked or released what was held for a log's tail."""

    def is_open(name: str) -> bool:
        return any(
            UNCONFIRMED in hold.reason
            for leaf in _own(view, parse_target(name))
            if not (isinstance(leaf, Tombstone) or _is_revoked(leaf))
            for hold in active(leaf.holds)
        )

    if not (names := [*filter(is_open, alerted(view.setting(*ALERTED)))]):
        return None
    return (
        "a restore has found stops that may not have been confirmed, and holds their targets:"
        f" revoke or release {' '.join(names[:NAMED])}{' and more' * (len(names) > NAMED)}"
    )


def contested_warning(view: View, now: float) -> str | None:
    events = (it for _, key in islice(view.acts("repair"), LAST_LINES) for it in view.at(key))
    recent = (
        it for it in events if isinstance(it, AuditEvent) and it.time + CONTESTED_SECONDS > now
    )
    names = sorted(
        {it.detail.removeprefix(CONTESTED) for it in recent if it.detail.startswith(CONTESTED)}
    )
    more = " and more, which `keel log --action repair` lists" * (len(names) > NAMED)
    return f"{CONTESTED}{', '.join(names[:NAMED])}{more}" if names else None


def doubted_stops(ours: View, theirs: View) -> Unconfirmed:
    """The revocations of a catalog whose keys have been replaced, and so may have been stolen."""
    stops = [
        (str(Target(digest=it.digest) if isinstance(it, Tombstone) else Target.of(it)), it.reason)
        for it in lacking_revocations(theirs, ours)
    ]
    return Unconfirmed([], stops, [])
