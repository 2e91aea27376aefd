"""Joining catalogs whose histories have parted, so that nothing stopped in either gets through."""

import math
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from keelmirror.authority.editor import Editor
from keelmirror.authority.marking import active, add, dropped, mark, sweep
from keelmirror.authority.stopping import with_hold
from keelmirror.catalog import bulk
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError
from keelmirror.trust.tokens import LOGIN_SETTINGS, TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import (
    KEY_BYTES,
    PROJECT_BYTES,
    AuditEvent,
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Release,
    Setting,
    State,
    Tombstone,
    decode_leaves,
    own_key,
)
from keelmirror.verify.verdict import is_stopped

_Holder = Entry | Release | Project | HeldBytes


@dataclass
class Merged:
    added: int = 0  # leaves that the newest catalog lacked
    held_again: list[str] = field(default_factory=list)  # held in another catalog only
    clashes: list[str] = field(default_factory=list)  # file names with other bytes in another
    dropped: list[str] = field(default_factory=list)  # an upstream's files, under another's name


@dataclass
class _Unshared:
    """What one catalog has done that another does not know, by the audit log."""

    keys: set[bytes] = field(default_factory=set)
    projects: set[bytes] = field(default_factory=set)  # their prefixes
    first: float = math.inf  # version

    @classmethod
    def of(cls, view: View, other: View) -> "_Unshared":
        found = cls()
        for _, key in view.acts():
            for event in () if other.at(key) else view.at(key):
                assert isinstance(event, AuditEvent)
                found.first = min(found.first, event.version)
                found.keys.update(
                    event.keys[at : at + KEY_BYTES] for at in range(0, len(event.keys), KEY_BYTES)
                )
                with suppress(KeelError):  # a setting is no target
                    found.keys.update(own_key(parse_target(it).prefix) for it in event.subjects)
        found.projects = {key[:PROJECT_BYTES] for key in found.keys}
        return found

    def concerns(self, view: View, key: bytes, leaf: Leaf) -> bool:
        """Whether the holds at a key may have changed. The log names files for their bytes."""
        files = view.entries_of(leaf.digest) if type(leaf) is HeldBytes else []
        return any(it[:PROJECT_BYTES] in self.projects for it in (key, *(k for k, _ in files)))

    def may_have_placed(self, hold: Hold) -> bool:
        return not hold.since or hold.since >= self.first


def merge(ours: Editor, theirs: Editor, merged: Merged) -> None:
    """Add to ours what only theirs knows. Both must be in this release's format, and may change.

    A project that only one of them has changed ends as that one has it. Where both have, the
    stricter state wins. Revocations always do.
    """
    ours_did = _Unshared.of(ours.plan.view, theirs.plan.view)
    theirs_did = _Unshared.of(theirs.plan.view, ours.plan.view)
    _settle_sources(ours, theirs, theirs_did, merged)
    other = theirs.plan.view
    stops: dict[Target, None] = {}  # that have changed, and so may change files on either side
    files: list[tuple[bytes, Entry]] = []  # whose state their history has decided
    for part in bulk.parts(other):
        for key, their in ((key, it) for key, value in part for it in decode_leaves(value)):
            if their == (old := ours.plan.find(key, their)):
                continue
            merged.added += old is None
            leaf = _stricter(old, their, merged) if old else their
            if isinstance(leaf, _Holder) and isinstance(their, _Holder):
                assert isinstance(old, _Holder | None)
                if not theirs_did.concerns(other, key, their):
                    leaf = replace(leaf, holds=(old or their).holds)
                else:
                    both = ours_did.concerns(ours.plan.view, key, their)
                    leaf = _joined(leaf, old, their, theirs_did if both else None, merged)
                    if type(their) is Entry and _has_decided(theirs, theirs_did, key, their):
                        files.append((key, their))
                        if (
                            their.standing is State.HELD
                            and type(old) is Entry
                            and not is_stopped(old)
                        ):
                            _note_held(merged, their)
            if type(leaf) is Entry and leaf != old:
                add(ours.plan, key, leaf)
            elif ours.plan.put(key, leaf):
                if isinstance(leaf, Tombstone | HeldBytes):
                    stops[Target(digest=leaf.digest)] = None
                elif isinstance(leaf, Project | Release) and _stops(leaf) != _stops(old):
                    stops[Target.of(leaf)] = None
        ours.save()
    for target in stops:
        sweep(ours.plan, target)
        ours.save_if_full()
    ours.save()
    for key, their in files:
        entry = ours.plan.find(key, their)
        assert entry
        if their.standing is State.ALLOWED and entry.standing is State.HELD:
            _note_held(merged, their)
        elif their.standing is State.HELD and not (is_stopped(entry) or entry.dropped):
            # Our history exempts it from a hold that both have, and theirs has renewed.
            mark(ours.plan, key, with_hold(entry, Hold(HoldSource.PERSON, "", their.reason)))
            ours.save_if_full()
    ours.save()


def _stops(leaf: Leaf | None) -> tuple[State, tuple[Hold, ...]]:
    return (leaf.state, leaf.holds) if isinstance(leaf, Project | Release) else (State.ALLOWED, ())


def _has_decided(editor: Editor, did: _Unshared, key: bytes, entry: Entry) -> bool:
    """Whether a history has changed a file's state since the other parted, or has held it anew."""
    if key in did.keys:
        return True
    if entry.standing is not State.HELD:
        return False
    view = editor.plan.view
    target = Target.of(entry).with_digest(entry.digest)
    leaves = [entry, *(leaf for wider in target.wider_keys for leaf in view.at(wider))]
    return any(map(did.may_have_placed, target.holds(leaves)))


def _settle_sources(ours: Editor, theirs: Editor, theirs_did: _Unshared, merged: Merged) -> None:
    """Give each project one source. A name that is published here is never an upstream's."""
    for key, value in theirs.plan.view.rows():
        for their in decode_leaves(value) if key == own_key(key[:PROJECT_BYTES]) else ():
            if type(their) is not Project or not (our := ours.plan.find(key, their)):
                continue
            if (our.upstream, our.source) == (their.upstream, their.source):
                continue
            files = (entry for _, entry in ours.plan.files_of(Target.of(our)))
            in_use = any(entry.state in (State.ALLOWED, State.HELD) for entry in files)
            newer = theirs_did.concerns(theirs.plan.view, key, their)
            if not their.upstream or (our.upstream and newer and not in_use):
                _give_up(ours, key, our, their, merged)
            else:
                _give_up(theirs, key, their, our, merged)
        ours.plan.forget()
    ours.save()
    theirs.save()


def _give_up(editor: Editor, key: bytes, loser: Project, winner: Project, merged: Merged) -> None:
    """Drop all that a project has from its upstream, but for revocations."""
    former = list(winner.former)
    for at, leaf in editor.plan.within(Target.of(loser)):
        if not isinstance(leaf, Entry | Release):
            continue
        holds = tuple(hold for hold in leaf.holds if hold.source is not HoldSource.REMOVAL)
        if isinstance(leaf, Release):
            editor.plan.put(at, replace(leaf, holds=holds, notice=None))
        elif leaf.state is not State.REVOKED:
            editor.plan.put(at, replace(dropped(leaf), holds=holds))
            former += [leaf.digest] if leaf.digest and leaf.reason else []
            if leaf.state is not State.SEEN:
                merged.dropped.append(str(Target.of(leaf)))
        editor.save_if_full()
    editor.plan.put(key, replace(winner, holds=loser.holds, former=tuple(dict.fromkeys(former))))


def _stricter(ours: Leaf, theirs: Leaf, merged: Merged) -> Leaf:
    """In all but their holds."""
    if isinstance(theirs, Setting) and theirs.group == TOKEN_SETTINGS:
        return ours if msgspec.json.decode(theirs.value, type=Grant).scopes else theirs
    if isinstance(theirs, Setting) and theirs.group == LOGIN_SETTINGS:
        return replace(theirs, value=b"{}")  # either may have missed a logout: sign in again
    if isinstance(ours, HeldBytes) and isinstance(theirs, Tombstone):
        return theirs
    if isinstance(ours, Entry) and isinstance(theirs, Entry):
        if ours.state is State.SEEN and (theirs.state is not State.SEEN or ours.dropped):
            return theirs
        if ours.digest != theirs.digest and theirs.digest:
            if State.SEEN not in (ours.state, theirs.state):
                merged.clashes.append(str(Target.of(ours)))
            return ours
    if isinstance(theirs, Entry | Release) and theirs.state is State.REVOKED:
        assert isinstance(ours, Entry | Release)
        if ours.state is not State.REVOKED:
            return replace(ours, state=State.REVOKED, reason=theirs.reason)
    return ours


def _joined(
    leaf: _Holder, ours: _Holder | None, theirs: _Holder, rival: _Unshared | None, merged: Merged
) -> _Holder:
    """With the holds, tags and notice of a project that their history has changed.

    `rival` is what that history did, if ours has changed the project too.
    """
    holds = ours.holds if ours else ()
    if rival is None:
        holds = theirs.holds
    elif ours is None:
        holds = tuple(hold for hold in theirs.holds if hold.status is not HoldStatus.EXEMPT)
    else:
        for hold in filter(rival.may_have_placed, active(theirs.holds)):
            holds = _with_active(holds, hold)
    own = ours.holds if ours else ()
    holds = tuple(it if it in own else replace(it, since=0) for it in holds)  # not our versions
    if isinstance(ours, Project | Release) and _scopes(holds) - _scopes(own):
        _note_held(merged, ours)
    if type(leaf) is Project and type(theirs) is Project and not leaf.upstream:
        leaf = replace(leaf, tags=theirs.tags | leaf.tags if rival else theirs.tags)
    elif type(leaf) is Release and type(theirs) is Release and (not rival or leaf.notice is None):
        leaf = replace(leaf, notice=theirs.notice)
        if leaf.state is theirs.state is State.ALLOWED:
            leaf = replace(leaf, reason=theirs.reason or leaf.reason)
    return replace(leaf, holds=holds)


def _scopes(holds: Iterable[Hold]) -> set[Hold]:
    return {replace(hold, since=0) for hold in active(holds)}


def _with_active(holds: tuple[Hold, ...], new: Hold) -> tuple[Hold, ...]:
    """An advisory can have two holds: what a person has overruled, and the rest."""
    own = [it for it in holds if (it.owner, it.via) == (new.owner, new.via)]
    for old in active(own):
        if old.whole or new.whole:
            new = old if old.whole else replace(old, versions=(), ranges=())
        else:
            versions = tuple(dict.fromkeys(old.versions + new.versions))
            new = replace(
                old, versions=versions, ranges=tuple(dict.fromkeys(old.ranges + new.ranges))
            )
    kept = (it for it in holds if it not in own or (it.id and it.status is HoldStatus.ENDED))
    return (*kept, new)


def _note_held(merged: Merged, leaf: Entry | Release | Project) -> None:
    if (name := str(Target.of(leaf).release)) not in merged.held_again[-1:]:
        merged.held_again.append(name)
