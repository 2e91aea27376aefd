"""Tags, notices and deletions in a merge: each goes to the history that changed it last."""

from collections.abc import Mapping
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from keelmirror.authority.recovery.merged_rights import Ended
from keelmirror.authority.rules.latest import ImpliedLatest
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.unshared import NEVER, Unshared
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import is_tag
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import PROJECT_BYTES, Entry, Project, Release, State

T = TypeVar("T")


class Histories(NamedTuple):
    ours: Unshared
    theirs: Unshared
    overruled: list[str]  # gains each change that gives way to a later one
    contested: list[str]  # and each setting of which the stricter stands, since both changed it
    waivers_ended: tuple[Ended, Ended]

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
