"""The writes that only a node's catalog from before a restore has."""

from collections.abc import Iterator
from typing import get_args

import msgspec

from keelmirror.catalog.view import View
from keelmirror.config import (
    CLUSTER_SETTINGS,
    DATE_SUFFIX,
    KEEP_DELETED_SETTING,
    SECOND_PERSON_SETTING,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.trust.policy import SIGN_IN_SETTING
from keelmirror.trust.restrictions import FLEET, RESTRICTED_SETTING
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import (
    KEY_BYTES,
    PROJECT_BYTES,
    AuditEvent,
    Deletion,
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Release,
    State,
    Tombstone,
    own_key,
    setting_key,
)
from keelmirror.wire.census import OLDEST_CLIENT_SETTING
from keelmirror.wire.messages import decode
from keelmirror.wire.policy import APPLIED_SETTING, Policy, Severity, Waiver, decode_applied

_WAIVERS = "waivers"
_PEOPLES = (
    KEEP_DELETED_SETTING,
    OLDEST_CLIENT_SETTING,
    SECOND_PERSON_SETTING,
    SIGN_IN_SETTING,
)


def lacking_writes(old: View, new: View) -> Iterator[str]:
    """As what to do about each. Intake places its own holds again, and fetches its files again."""
    tokens = new.settings(TOKEN_SETTINGS)
    for identity, value in old.settings(TOKEN_SETTINGS).items():
        if not (grant := _grant(value)).scopes and (
            identity not in tokens or _grant(tokens[identity]).scopes
        ):
            yield f"withdraw the token {grant.name}"
    yield from _lacking_settings(old, new)
    for key, leaf in old.leaves():
        if not isinstance(leaf, Entry | Release | Project | HeldBytes) or _is_revoked(leaf):
            continue
        if leaf in (there := new.at(key)) or any(map(_is_revoked, there)):
            continue
        name = Target(digest=leaf.digest) if isinstance(leaf, HeldBytes) else Target.of(leaf)
        for hold in (it for it in _persons(leaf) if it.status is HoldStatus.ACTIVE):
            records = (it for other in there for it in _persons(other))
            if not any(it == hold or it.since > hold.since for it in records):
                yield f"hold {name}"
        if type(leaf) is Entry and type(leaf.gone) is Deletion:
            others = (it for it in there if type(it) is Entry and it.digest == leaf.digest)
            if all(_deletions(it) < _deletions(leaf) for it in others):
                yield f"{'delete' if leaf.deletion else 'publish'} {name}"
        elif type(leaf) is Entry and _is_published(old, key, leaf):
            is_listed = any(type(it) is Entry and _is_published(new, key, it) for it in there)
            if not (is_listed or new.tombstone(leaf.digest)):
                yield f"publish {name}"


def _lacking_settings(old: View, new: View) -> Iterator[str]:
    """Those that a person has changed in lines which `new` lacks, unless it is as strict."""
    lines = (key for it in ("set", "waive") for _, key in old.acts(it) if not new.at(key))
    events = [it for key in lines for it in old.at(key) if isinstance(it, AuditEvent)]
    changed = {
        it.keys[at : at + KEY_BYTES] for it in events for at in range(0, len(it.keys), KEY_BYTES)
    }
    ours, theirs = old.settings(CLUSTER_SETTINGS), new.settings(CLUSTER_SETTINGS)
    for name, value in ours.items():
        dates = (int(it.get(name + DATE_SUFFIX, 0)) for it in (ours, theirs))
        if setting_key(CLUSTER_SETTINGS, name) not in changed or value == theirs.get(name):
            continue
        if name == RESTRICTED_SETTING:
            yield from _lacking_restrictions(old, new)
        elif name in _PEOPLES and next(dates) > next(dates):
            yield f"set {name}"
    if setting_key(*APPLIED_SETTING) in changed:
        rules = (decode_applied(it.setting(*APPLIED_SETTING)).policy for it in (old, new))
        if lacking := [*_stricter_rules(*rules)]:
            yield f"apply the policy with {', '.join(lacking)}"
    for name, value in new.settings(_WAIVERS).items():
        is_ended = value and old.setting(_WAIVERS, name) == b""
        if is_ended and (waiver := decode(value, Waiver)).version < old.version:
            yield f"end the waiver of {waiver.target}"


def _lacking_restrictions(old: View, new: View) -> Iterator[str]:
    for prefix, holders in old.restrictions.items():
        if prefix not in new.restrictions:
            yield f"restrict {prefix}"
        elif more := sorted({*new.restrictions[prefix]} - {*holders}):
            # One that was issued since has been allowed since.
            known = old.settings(TOKEN_SETTINGS)
            names = (
                _grant(known[it]).name if it in known else it
                for it in more
                if it in known or it == FLEET
            )
            yield from (f"restrict {prefix} --disallow {it}" for it in names)


def _stricter_rules(old: Policy, new: Policy) -> Iterator[str]:
    """Those of `old`."""
    severities = [*get_args(Severity), None]
    if old.min_age > new.min_age:
        yield f"min-age {old.min_age}"
    if severities.index(old.deny_severity) < severities.index(new.deny_severity):
        yield f"deny-severity {old.deny_severity}"
    if old.deny_severity and old.grace < new.grace:
        yield f"grace {old.grace}"
    if licenses := sorted({*old.deny_licenses} - {*new.deny_licenses}):
        yield f"deny-licenses {' '.join(licenses[:10])}"


def _deletions(entry: Entry) -> tuple[int, bool]:
    """It grows as a file is deleted and restored."""
    return (entry.gone.time, not entry.deletion) if type(entry.gone) is Deletion else (0, False)


def _grant(value: bytes) -> Grant:
    return msgspec.json.decode(value, type=Grant)


def _persons(leaf: Leaf) -> list[Hold]:
    holds = leaf.holds if isinstance(leaf, Entry | Release | Project | HeldBytes) else ()
    return [it for it in holds if it.source is HoldSource.PERSON and not it.via]


def _is_revoked(leaf: Leaf) -> bool:
    return type(leaf) is Tombstone or getattr(leaf, "state", None) is State.REVOKED


def _is_published(view: View, key: bytes, entry: Entry) -> bool:
    owners = view.at(own_key(key[:PROJECT_BYTES]))
    is_upstreams = any(type(it) is Project and it.upstream for it in owners)
    return not entry.dropped and (entry.is_own or not is_upstreams)
