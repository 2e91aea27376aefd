"""Tags, notices and settings in a merge: each goes to the history that changed it last."""

from collections.abc import Mapping
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from keelmirror.authority.rules.deleting import PROPOSED, UNFREED
from keelmirror.authority.rules.latest import ImpliedLatest
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.unshared import ALL_VERSIONS, NEVER, Unshared
from keelmirror.catalog.view import View
from keelmirror.config import CLUSTER_SETTINGS, DATE_SUFFIX
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import is_tag
from keelmirror.ecosystems.targets import Target
from keelmirror.trust.tokens import LOGIN_SETTINGS, TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import PROJECT_BYTES, Entry, Project, Release, Setting, State
from keelmirror.verify.lost import LOST_SETTINGS

T = TypeVar("T")
# Settings that say nothing in another history. Only their keys are kept, as every key is.
_BLANKS = {"authority": b"", "merged": b"", LOST_SETTINGS: b"", LOGIN_SETTINGS: b"{}"}
_BLANKS |= {UNFREED: b"", PROPOSED: b""}
ALERTED = "authority", "unconfirmed"  # the setting with the latest targets held for a log's tail
MOST_ALERTED = 100


class Histories(NamedTuple):
    ours: Unshared
    theirs: Unshared
    overruled: list[str]  # gains each change that gives way to a later one

    def later(self, what: str, ours: tuple[int, T], theirs: tuple[int, T]) -> T:
        """Each is a time and a value. A tie ends the same whichever history is ours."""
        if theirs[0] == NEVER or ours[1] == theirs[1]:
            return ours[1]
        (time, loser), (_, winner) = sorted((ours, theirs), key=lambda it: (it[0], repr(it[1])))
        if time != NEVER:
            self.overruled.append(f"{what}, {'removed' if loser is None else f'set to {loser!r}'}")
        return winner


def implied_latest(view: View, project: Project, other: Project) -> str | None:
    """If only the other history has written `latest` down: that, or a higher one of this one's."""
    if "latest" in project.tags or "latest" not in other.tags:
        return None
    versions = {*ImpliedLatest(Target.of(project)).of(Overlay(view)), other.tags["latest"]}
    return ecosystem(project.ecosystem).implied_tags(project.tags, versions).get("latest")


def with_tags(
    histories: Histories, key: bytes, ours: Project, theirs: Project, implied: str | None
) -> Project:
    """`implied` is one history's `latest`, which the other's versions must not move."""

    def dated(did: Unshared, tags: Mapping[str, str], tag: str) -> tuple[int, str | None]:
        return did.tags.get(key[:PROJECT_BYTES], {}).get(tag, NEVER), tags.get(tag)

    tags = {}
    for tag in ours.tags | theirs.tags:
        our, their = (
            dated(histories.ours, ours.tags, tag),
            dated(histories.theirs, theirs.tags, tag),
        )
        if our == (NEVER, None):  # a publish under another tag writes `latest` down, with no line
            version = their[1]
        else:
            version = histories.later(f"the tag {tag} of {Target.of(ours)}", our, their)
        if version is None and tag == "latest":
            version = implied
        if version is not None:
            tags[tag] = version
    return replace(ours, tags=tags)


def with_notice(histories: Histories, key: bytes, ours: Release, theirs: Release) -> Release:
    """Or, for an image's tag, with what it points to."""
    we, they, name = histories.ours, histories.theirs, Target.of(ours)
    if is_tag(name):
        our, their = (it.links.points_to or None if it.links else None for it in (ours, theirs))
        dated = (we.keys.get(key, NEVER), our), (they.keys.get(key, NEVER), their)
        version = histories.later(f"the tag {name}", *dated)
        return ours if version == our else replace(ours, links=theirs.links, reason=theirs.reason)
    # An upstream's notices have no lines.
    unrivalled = NEVER if key[:PROJECT_BYTES] in we.projects else 0
    our_time, their_time = we.notices.get(key, NEVER), they.notices.get(key, unrivalled)
    what = f"the notice of {name}"
    if histories.later(what, (our_time, ours.notice), (their_time, theirs.notice)) == ours.notice:
        return ours
    reason = theirs.reason if ours.state is theirs.state is State.ALLOWED else ours.reason
    return replace(ours, notice=theirs.notice, reason=reason)


def with_deletion(histories: Histories, key: bytes, ours: Entry, theirs: Entry) -> Entry:
    """Of two entries with the same bytes. A deletion stands, unless the history that has more of
    the file has stored it anew.
    """

    def rank(entry: Entry) -> tuple[int, int]:
        return entry.is_stored + entry.has_bytes, entry.deletion.time if entry.deletion else 0

    sides = sorted(((ours, histories.ours), (theirs, histories.theirs)), key=lambda it: rank(it[0]))
    (less, _), (more, did) = sides
    is_stored = key in did.stored or (less.is_kept and more.is_kept)
    winner = more if is_stored else less
    if winner is ours:
        return ours
    return replace(winner, holds=ours.holds, published=min(ours.published, theirs.published))


def alerted(setting: bytes | None) -> list[str]:
    return msgspec.json.decode(setting or b"[]", type=list[str])


def alerting(names: list[str]) -> bytes:
    return msgspec.json.encode([*dict.fromkeys(names)][:MOST_ALERTED])


def setting(
    histories: Histories, key: bytes, ours: Setting | None, theirs: Setting, dates: tuple[int, int]
) -> Setting:
    """`dates` are those saved beside each. A resent setting has a new line, and its first date."""
    our_time, their_time = (it.keys.get(key, NEVER) for it in histories[:2])
    if (theirs.group, theirs.name) == ALERTED:
        own = alerted(ours.value) if ours else []
        new = [it for it in alerted(theirs.value) if it not in own]
        return replace(theirs, value=alerting(new + own))
    if (blank := _BLANKS.get(theirs.group)) is not None:
        may_miss_logout = theirs.group == LOGIN_SETTINGS and their_time != NEVER
        return ours if ours and not may_miss_logout else replace(theirs, value=blank)
    if not ours or ours == theirs:
        return theirs
    if theirs.group == TOKEN_SETTINGS:
        return ours if msgspec.json.decode(theirs.value, type=Grant).scopes else theirs
    if theirs.group not in (CLUSTER_SETTINGS, ALL_VERSIONS):
        return ours
    if theirs.group == ALL_VERSIONS or theirs.name.endswith(DATE_SUFFIX):
        return max(ours, theirs, key=lambda it: int(it.value))
    if NEVER not in (our_time, their_time) and dates[0] != dates[1]:
        histories.overruled.append(f"the earlier change of the setting {ours.name}")
    return theirs if (dates[1], their_time) > (dates[0], our_time) else ours
