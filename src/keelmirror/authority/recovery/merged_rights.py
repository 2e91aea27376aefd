"""Restrictions, the policy's rules and waivers in a merge, one by one.

What only one history has changed goes to that one. Where both have, and neither change is known
to be the later, the stricter stands. The logs' lines tell what each has changed. A command may
also have confirmed what it left as it was, so nothing is loosened by a change from before that.
"""

import re
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec

from keelmirror.authority.rules.auditing import MAX_DETAIL
from keelmirror.authority.rules.policy import WAIVERS_ENDED, rank
from keelmirror.authority.rules.unshared import NEVER
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import parse_target
from keelmirror.trust.restrictions import read_restrictions
from keelmirror.verify.leaves import KEY_BYTES, PROJECT_BYTES, RELEASE_BYTES, AuditEvent
from keelmirror.wire.messages import decode
from keelmirror.wire.policy import Applied, Policy, Waiver, decode_applied

Items = dict[str, Any]  # a setting, as the parts that merge one by one
Reader = Callable[[str], Items]  # of a line's detail
_SHOWN = 12  # letters of a token's id, in a line


class Trail(NamedTuple):
    """The details of the lines about one setting."""

    base: str | None  # of the last that both have: "" if there is none, None if it may be outdated
    ours: list[tuple[int, str]]  # the others with their times, oldest first
    theirs: list[tuple[int, str]]

    @classmethod
    def of(cls, view: View, other: View, key: bytes) -> "Trail":
        def lines(own: View, action: str) -> list[tuple[bytes, AuditEvent]]:
            found = ((line, it) for _, line in own.acts(action) for it in own.at(line))
            return [(line, it) for line, it in found if isinstance(it, AuditEvent)]

        ours, theirs = (
            [row for row in lines(it, "set") if key in _keys_of(row[1])] for it in (view, other)
        )
        last = next((it for line, it in ours if other.at(line)), None)
        # What an earlier merge has made of the setting is in no line.
        merges = (it.version for line, it in lines(view, "repair") if other.at(line))
        is_outdated = last and next(merges, 0) >= last.version
        return cls(
            None if is_outdated else last.detail if last else "",
            [(it.time, it.detail) for line, it in ours[::-1] if not other.at(line)],
            [(it.time, it.detail) for line, it in theirs[::-1] if not view.at(line)],
        )


UNKNOWN = Trail(None, [(NEVER, "")], [(NEVER, "")])


def _keys_of(event: AuditEvent) -> list[bytes]:
    return [event.keys[at : at + KEY_BYTES] for at in range(0, len(event.keys), KEY_BYTES)]


class _Side:
    """One history's present items, and the states that have led to them."""

    def __init__(
        self, now: Items, base: str | None, lines: list[tuple[int, str]], read: Reader
    ) -> None:
        details = base, *(detail for _, detail in lines)
        self.now, self.states = now, [_read(it, read) for it in details]
        self._times = [NEVER, *(time for time, _ in lines)]

    def has_kept(self, name: str) -> bool:
        """Whether it is known never to have changed an item."""
        return all(it is not None and it.get(name) == self.now.get(name) for it in self.states)

    def has_last_word(self, name: str, other: "_Side") -> bool:
        """Whether it is known to have changed an item after all the other's lines."""
        return self.changed_at(name) > other._times[-1] and NEVER not in other._times[1:]

    def changed_at(self, name: str) -> int:
        """When an item got its present value, or NEVER if that is not known."""
        time = NEVER
        for state, at in zip(self.states[::-1], self._times[::-1], strict=True):
            if state is None or state.get(name) != self.now.get(name):
                return NEVER if state is None else time
            time = at
        return NEVER


def _read(detail: str | None, read: Reader) -> Items | None:
    if detail is not None and len(detail) < MAX_DETAIL:
        with suppress(ValueError, msgspec.DecodeError):
            return read(detail)
    return None


def _later(ours: _Side, theirs: _Side, name: str) -> _Side | None:
    times = ours.changed_at(name), theirs.changed_at(name)
    return None if NEVER in times or times[0] == times[1] else (ours, theirs)[times[1] > times[0]]


def _only_changer(ours: _Side, theirs: _Side, name: str) -> _Side | None:
    if ours.now.get(name) == theirs.now.get(name) or theirs.has_kept(name):
        return ours
    return theirs if ours.has_kept(name) else None


def restrictions(
    trail: Trail, ours: bytes, theirs: bytes, dates: tuple[int, int], contested: list[str]
) -> bytes:
    """`dates` are those of the commands that last saved each. A resent one keeps its first."""
    if not trail.theirs and dates[0] >= dates[1]:
        return ours
    if not trail.ours and dates[1] >= dates[0]:
        return theirs
    values = read_restrictions(ours), read_restrictions(theirs)
    ids = {it[:_SHOWN]: it for value in values for holders in value.values() for it in holders}
    # A command that has changed nothing has left no line, and may have confirmed any prefix.
    base = trail.base if trail.ours and trail.theirs else None
    our, their = (
        _Side(
            {name: {it[:_SHOWN] for it in who} for name, who in value.items()}, base, lines, _open
        )
        for value, lines in zip(values, (trail.ours, trail.theirs), strict=True)
    )
    (older, newer), newest = ((our, their), theirs) if dates[1] > dates[0] else ((their, our), ours)
    states = *older.states[1:], older.now
    if (
        dates[0] != dates[1]
        and trail.ours
        and trail.theirs
        and all(it is not None and it in newer.states[1:] for it in states)
    ):
        return newest  # the other was only sent again
    merged = {}
    for prefix in sorted({*our.now, *their.now}):
        side = _only_changer(our, their, prefix)
        other = their if side is our else our
        was, holders = other.now.get(prefix), side.now.get(prefix) if side else None
        is_stricter = was is None or (holders is not None and holders <= was)
        is_last = side is newer and dates[0] != dates[1] and newer.has_last_word(prefix, older)
        if not (side and (is_stricter or is_last)):
            holders = set.intersection(*(it.now[prefix] for it in (our, their) if prefix in it.now))
            if _later(our, their, prefix) is newer and dates[0] != dates[1]:
                known = (it for state in older.states for it in (state or {}).get(prefix, ()))
                holders |= newer.now.get(prefix, set()).difference(known)
            contested.append(f"the restriction of {prefix}")
        if holders is not None:
            merged[prefix] = sorted(ids[it] for it in holders)
    return msgspec.json.encode(merged)


def _open(detail: str) -> Items:
    """To whom each prefix is open, by a line."""
    found = re.findall(r"(\S+/\S*?)(?: \(allowed: ([^)]*)\))?(?:, |$)", detail)
    return {prefix: {*filter(None, holders.split(", "))} for prefix, holders in found}


_STRICTER: dict[str, Callable[[Any, Any], Any]] = {
    "min_age": max,
    "deny_severity": lambda *both: min(filter(None, both), key=rank, default=None),
    "grace": min,
}


def policy(trail: Trail, ours: bytes, theirs: bytes, contested: list[str]) -> bytes:
    if not (trail.ours and trail.theirs):
        return theirs if trail.theirs else ours
    values = decode_applied(ours), decode_applied(theirs)
    our, their = (
        _Side(_rules(value.policy), trail.base, lines, _stated)
        for value, lines in zip(values, (trail.ours, trail.theirs), strict=True)
    )
    merged: Items = {}
    for name in our.now | their.now:
        both = our.now.get(name), their.now.get(name)
        merged[name] = _STRICTER[name](*both) if name in _STRICTER else True
        side = _only_changer(our, their, name) or _later(our, their, name)
        if side and side.has_last_word(name, their if side is our else our):
            merged[name] = side.now.get(name)
        elif not side or side.now.get(name) != merged[name]:
            contested.append(f"the policy's {name.replace('_', '-')}")
    denied = sorted(it.partition(" ")[2] for it in merged if it not in _STRICTER and merged[it])
    rules = Policy(deny_licenses=tuple(denied), **{it: merged[it] for it in _STRICTER})
    for value, text in zip(values, (ours, theirs), strict=True):
        if _rules(value.policy) == _rules(rules):
            return text
    since = min(it.version for it in values if it.policy.deny_severity == rules.deny_severity)
    return msgspec.json.encode(Applied(rules, since, max(it.licenses_version for it in values)))


def _rules(rules: Policy) -> Items:
    denied = {f"deny_licenses {it}": True for it in rules.deny_licenses}
    return {name: getattr(rules, name) for name in _STRICTER} | denied


def _stated(detail: str) -> Items:
    return _rules(msgspec.json.decode(detail.partition(": ")[2] or "{}", type=Policy))


Ended = dict[bytes | str, int]


def waivers_ended(view: View) -> Ended:
    """The last version in which a person has ended a waiver, by its name. For what 0.6.0 has only
    logged, by the prefix of a project, a release or a file.
    """
    found: Ended = {name: int(it) for name, it in view.settings(WAIVERS_ENDED).items()}
    for event in (it for _, line in view.acts("waive") for it in view.at(line)):
        assert isinstance(event, AuditEvent)
        if event.detail.startswith("ended") and event.detail != "ended: its time is up":
            for key in _keys_of(event):
                for length in (PROJECT_BYTES, RELEASE_BYTES, KEY_BYTES):
                    found.setdefault(key[:length], event.version)
    return found


def waiver(name: str, values: tuple[bytes, bytes], ended: tuple[Ended, Ended]) -> bytes:
    """A restore's versions are above all earlier ones, so versions order both histories' writes."""
    given = [(decode(it, Waiver), it) for it in values if it]
    last, value = max(given, key=lambda it: (it[0].version, -it[0].until))
    if len(given) == 2:
        return value
    ends = ended[values.index(b"")]
    end = max(ends.get(name, 0), ends.get(parse_target(last.target).prefix, 0))
    return value if end <= last.version else b""
