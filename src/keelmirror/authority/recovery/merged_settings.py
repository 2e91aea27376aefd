"""What a merge makes of each group of settings. A new group needs a rule here."""

from collections.abc import Callable
from typing import NamedTuple

import msgspec

from keelmirror.authority.recovery import merged_rights
from keelmirror.authority.recovery.merged_rights import UNKNOWN, Trail
from keelmirror.authority.recovery.merged_values import Histories
from keelmirror.authority.replication.former import MERGED
from keelmirror.authority.rules.copies import UNPACKED
from keelmirror.authority.rules.deferral import CLOSING
from keelmirror.authority.rules.deleting import PROPOSED, UNFREED
from keelmirror.authority.rules.marking import DEFERRALS, SWEEPS
from keelmirror.authority.rules.policy import FLAWS, WAIVERS, WAIVERS_ENDED, Flaw
from keelmirror.authority.rules.progress import PROGRESS_SETTINGS
from keelmirror.authority.rules.reservations import RESERVED
from keelmirror.authority.rules.second_person import DELETED_ALONE, PROPOSERS, REVOKED_ALONE
from keelmirror.authority.rules.staged_publishes import STAGED
from keelmirror.authority.rules.unshared import ALL_VERSIONS, NEVER
from keelmirror.catalog.placeholders import PLACEHOLDERS
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.config import (
    CLUSTER_SETTINGS,
    DATE_SUFFIX,
    KEEP_DELETED_SETTING,
    SECOND_PERSON_SETTING,
)
from keelmirror.node.private_names import SECRET_SETTINGS
from keelmirror.trust.restrictions import RESTRICTED_SETTING
from keelmirror.trust.tokens import LOGIN_SETTINGS, TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import Setting
from keelmirror.verify.lost import LOST_SETTINGS
from keelmirror.verify.roots import TUF_SETTINGS
from keelmirror.verify.seals import COMPARISON_SETTINGS, FEED_SETTINGS, INTAKE_SETTINGS
from keelmirror.webhooks.settings import DELIVERED_SETTINGS
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.policy import APPLIED_SETTING

ALERTED = "authority", "unconfirmed"  # the setting with the latest targets held for a log's tail
MOST_ALERTED = 100
TAILS = "tails"  # settings, by the name of an unconfirmed entry that has been dealt with


class Rivals(NamedTuple):
    """One setting in two histories."""

    histories: Histories
    key: bytes
    name: str
    ours: bytes | None
    theirs: bytes
    dates: tuple[int, int] = 0, 0  # saved beside each. A resent one has a new line, and its first
    trail: Trail = UNKNOWN

    @property
    def times(self) -> tuple[int, int]:
        """Of each one's last line that the other lacks."""
        ours, theirs = self.histories.ours, self.histories.theirs
        return ours.keys.get(self.key, NEVER), theirs.keys.get(self.key, NEVER)


Rule = Callable[[Rivals], bytes]


def alerted(setting: bytes | None) -> list[str]:
    return msgspec.json.decode(setting or b"[]", type=list[str])


def alerting(names: list[str]) -> bytes:
    return msgspec.json.encode([*dict.fromkeys(names)][:MOST_ALERTED])


def _ours(it: Rivals) -> bytes:
    """For a record that either history would have made alike, or will make again."""
    return it.theirs if it.ours is None else it.ours


def _only_ours(it: Rivals) -> bytes:
    """For what says nothing in another history. Only its key is kept, as every key is."""
    return it.ours or b""


def _authority(it: Rivals) -> bytes:
    if it.name != ALERTED[1]:
        return _only_ours(it)
    own = alerted(it.ours)
    return alerting([name for name in alerted(it.theirs) if name not in own] + own)


def _logins(it: Rivals) -> bytes:
    may_miss_logout = it.times[1] != NEVER
    return b"{}" if it.ours is None or may_miss_logout else it.ours


def _contested(rule: Callable[[Rivals, bytes], bytes]) -> Rule:
    """A rule that is only asked where the two differ."""
    return lambda it: it.theirs if it.ours is None or it.ours == it.theirs else rule(it, it.ours)


@_contested
def _higher(it: Rivals, ours: bytes) -> bytes:
    return max(ours, it.theirs, key=int)


@_contested
def _token(it: Rivals, ours: bytes) -> bytes:
    return ours if msgspec.json.decode(it.theirs, type=Grant).scopes else it.theirs


@_contested
def _proposers(it: Rivals, ours: bytes) -> bytes:
    return encode(sorted({*decode(ours, list[str]), *decode(it.theirs, list[str])}))


@_contested
def _flaw(it: Rivals, ours: bytes) -> bytes:
    our, their = decode(ours, Flaw), decode(it.theirs, Flaw)
    is_older = our.version < their.version and not their.said.is_older_than(our.said)
    return it.theirs if is_older or our.said.is_older_than(their.said) else ours


@_contested
def _policy(it: Rivals, ours: bytes) -> bytes:
    if it.name != APPLIED_SETTING[1]:
        return ours
    return merged_rights.policy(it.trail, ours, it.theirs, it.histories.contested)


@_contested
def _waiver(it: Rivals, ours: bytes) -> bytes:
    return merged_rights.waiver(it.name, (ours, it.theirs), it.histories.waivers_ended)


_STRICTNESS: dict[str, Callable[[int | None], float]] = {
    KEEP_DELETED_SETTING: lambda seconds: seconds or 0,
    SECOND_PERSON_SETTING: lambda limit: -float("inf") if limit is None else -limit,
}


@_contested
def _cluster(it: Rivals, ours: bytes) -> bytes:
    histories, (our_time, their_time) = it.histories, it.times
    if it.name.endswith(DATE_SUFFIX):
        return _higher(it)
    if it.name == RESTRICTED_SETTING:
        return merged_rights.restrictions(it.trail, ours, it.theirs, it.dates, histories.contested)
    if NEVER not in it.times and it.dates[0] != it.dates[1]:
        histories.overruled.append(f"the earlier change of the setting {it.name}")
    our, their = (it.dates[0], our_time), (it.dates[1], their_time)
    if our == their and (strictness := _STRICTNESS.get(it.name)):
        histories.contested.append(f"the setting {it.name}")
        return max(ours, it.theirs, key=lambda value: strictness(msgspec.json.decode(value)))
    return it.theirs if their > our else ours


RULES: dict[str, Rule] = {
    # What people have decided.
    CLUSTER_SETTINGS: _cluster,
    TOKEN_SETTINGS: _token,
    LOGIN_SETTINGS: _logins,
    APPLIED_SETTING[0]: _policy,
    WAIVERS: _waiver,
    WAIVERS_ENDED: _higher,
    ALL_VERSIONS: _higher,
    TUF_SETTINGS: _ours,
    PROPOSERS: _proposers,
    PROPOSED: _only_ours,
    REVOKED_ALONE: _ours,
    DELETED_ALONE: _ours,
    # What intake has found.
    FLAWS: _flaw,
    **dict.fromkeys((INTAKE_SETTINGS, FEED_SETTINGS, COMPARISON_SETTINGS, UNPACKED), _ours),
    # The leaders' notes of their work.
    ALERTED[0]: _authority,
    **dict.fromkeys((MERGED, LOST_SETTINGS, UNFREED), _only_ours),
    **dict.fromkeys((FORMAT_SETTING[0], PLACEHOLDERS, SECRET_SETTINGS, TAILS), _ours),
    **dict.fromkeys((CLOSING, DEFERRALS, SWEEPS, RESERVED, STAGED), _ours),
    **dict.fromkeys((PROGRESS_SETTINGS, DELIVERED_SETTINGS), _ours),
}


def rule_for(group: str) -> Rule:
    """A group that is not known here is a later release's."""
    return RULES.get(FLAWS if group.startswith(FLAWS) else group, _ours)


def has_trail(setting: Setting) -> bool:
    return (setting.group, setting.name) in (
        APPLIED_SETTING,
        (CLUSTER_SETTINGS, RESTRICTED_SETTING),
    )
