"""The holds of a leaf whose project two histories have changed.

Each owner's hold is compared by itself. It stays unless the other history has ended that very hold.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from keelmirror.authority.rules.marking import active
from keelmirror.authority.rules.unshared import NEVER, HoldHistory
from keelmirror.verify.leaves import Hold, HoldSource, HoldStatus
from keelmirror.wire.writes import MAX_REASON


def contested(ours: HoldHistory, theirs: HoldHistory, we_held: int) -> tuple[Hold, ...]:
    """`we_held` is when our history last held the leaf, by its own name or a wider one."""
    holds: list[Hold] = []
    for name in dict.fromkeys((it.owner, it.via) for it in ours.holds + theirs.holds):
        our, their = ([h for h in it.holds if (h.owner, h.via) == name] for it in (ours, theirs))
        (source, _), via = name
        if via:  # it follows from another leaf's, and is derived again at the end
            holds += our or their
        elif source is HoldSource.PERSON:
            holds += _persons(ours, our, theirs, their, we_held)
        else:
            holds += _intakes(ours, our, theirs, their, we_held)
    return ours.holds if {*holds} == {*ours.holds} else tuple(holds)


def _persons(
    ours: HoldHistory, our: list[Hold], theirs: HoldHistory, their: list[Hold], we_held: int
) -> list[Hold]:
    our_time, their_time = _changed_at(ours, our), _changed_at(theirs, their)
    if active(our) and active(their):
        if NEVER in (our_time, their_time):
            return our if their_time == NEVER else their
        return [replace(_both(our[0], their[0]), since=our[0].since * (our_time > their_time))]
    if active(our):
        is_ended = _ends(theirs, their, our[0], our_time)
        return _unless_overtaken(their, their_time, we_held) if is_ended else our
    if active(their):
        return our if _ends(ours, our, their[0], their_time) else their
    return (their_time > our_time and _unless_overtaken(their, their_time, we_held)) or our


def _ends(history: HoldHistory, records: list[Hold], hold: Hold, placed: int) -> bool:
    """Whether a history without an active hold has ended the other's, which was placed then.

    An exemption is from wider holds, and so ends none here that its history has not seen.
    A publisher's release ends only that publisher's hold.
    """
    if placed == NEVER:  # it had that hold too
        return history.has_released
    ended = [it for it in records if it.status is HoldStatus.ENDED]
    binding = [it for it in ended if it.publisher in ("", hold.publisher)]
    return _changed_at(history, binding) > placed


def _both(our: Hold, their: Hold) -> Hold:
    """With either's reason, and a revocation that awaits a second person in either."""
    reasons = dict.fromkeys(it for hold in (their, our) for it in hold.reason.split("; "))
    proposal = max(our, their, key=lambda it: (bool(it.proposer), bool(it.ranges)))
    reason, claimed = "; ".join(reasons)[:MAX_REASON], our.claimed or their.claimed
    publisher = our.publisher if our.publisher == their.publisher else ""
    return replace(proposal, reason=reason, claimed=claimed, publisher=publisher)


def _intakes(
    ours: HoldHistory, our: list[Hold], theirs: HoldHistory, their: list[Hold], we_held: int
) -> list[Hold]:
    """Where both have changed one, the stricter state wins."""
    our_time, their_time = _changed_at(ours, our), _changed_at(theirs, their)
    if their_time == NEVER:
        is_withdrawn = our_time == NEVER and active(our) and not their and theirs.has_released
        is_unexplained = not (our or ours.has_released)
        return [] if is_withdrawn else active(their) if is_unexplained else our
    if our_time == NEVER:
        return _unless_overtaken(their, their_time, we_held)
    for hold in active(their):
        if theirs.changed_at(hold) != NEVER:
            our = _with_active(our, hold)
    return our


def _changed_at(history: HoldHistory, holds: list[Hold]) -> int:
    return max(map(history.changed_at, holds), default=NEVER)


def _unless_overtaken(their: list[Hold], time: int, we_held: int) -> list[Hold]:
    """A hold ends the exemptions within it."""
    return [it for it in their if it.status is not HoldStatus.EXEMPT or time > we_held]


def _with_active(own: list[Hold], new: Hold) -> list[Hold]:
    """An advisory can have two holds: what a person has overruled, and the rest."""
    for old in active(own):
        if old.whole or new.whole:
            new = old if old.whole else replace(old, versions=(), ranges=())
        else:
            versions = tuple(dict.fromkeys(old.versions + new.versions))
            ranges = tuple(dict.fromkeys(old.ranges + new.ranges))
            new = replace(old, versions=versions, ranges=ranges)
    return [*(it for it in own if it.id and it.status is HoldStatus.ENDED), new]


def scopes(holds: Iterable[Hold]) -> set[Hold]:
    return {replace(hold, since=0) for hold in active(holds)}


def is_persons_exemption(hold: Hold) -> bool:
    return hold.source is HoldSource.PERSON and hold.status is HoldStatus.EXEMPT
