"""Joining catalogs whose histories have parted, so that nothing stopped in either gets through.

A merge is a run of steps, which a stopped replica and a leader take alike. It changes nothing if it
is repeated, and the audit log comes last, so one that was broken off can start again.
"""

import dataclasses
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from functools import partial
from itertools import chain

from msgspec.structs import replace

from keelmirror.authority.recovery import (
    merged_holds,
    merged_images,
    merged_rights,
    merged_settings,
    merged_values,
)
from keelmirror.authority.recovery.editor import Editor
from keelmirror.authority.recovery.merged_rights import UNKNOWN, Trail
from keelmirror.authority.recovery.merged_settings import Rivals
from keelmirror.authority.recovery.merged_values import Histories
from keelmirror.authority.rules import (
    deleting,
    logins,
    migration,
    own_builds,
    policy,
    policy_changes,
    sparing,
)
from keelmirror.authority.rules.marking import active, add, dropped, free_former, mark, sweep
from keelmirror.authority.rules.overlay import Overlay, same_name
from keelmirror.authority.rules.reservations import RESERVED
from keelmirror.authority.rules.steps import Edit
from keelmirror.authority.rules.stopping import with_hold
from keelmirror.authority.rules.unshared import (
    ALL_VERSIONS,
    LATEST,
    Decision,
    HoldHistory,
    Unshared,
)
from keelmirror.authority.serving.counting import blobs_named
from keelmirror.catalog.view import View
from keelmirror.config import CLUSTER_SETTINGS, DATE_SUFFIX
from keelmirror.ecosystems.linked import SIGNATURE_TAG
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.trust.policy import SIGN_IN_SETTING
from keelmirror.verify.leaves import (
    PREVIOUS_FORMAT,
    PROJECT_BYTES,
    RELEASE_BYTES,
    AuditEvent,
    Blob,
    Entry,
    FileRole,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Links,
    Project,
    Release,
    Setting,
    State,
    Tombstone,
    own_key,
    setting_key,
    tombstone_key,
)
from keelmirror.verify.verdict import is_stopped
from keelmirror.wire.policy import APPLIED_SETTING, decode_applied
from keelmirror.wire.writes import MAX_REASON, SignOut

_Holder = Entry | Release | Project | HeldBytes

Look = Callable[[], AbstractContextManager[View]]  # at the newest version of a catalog
CONTESTED = "both histories of a restore had changed this, and the stricter stands: "


@dataclass
class Merged:
    added: int = 0  # leaves that our catalog lacked
    held_again: list[str] = field(default_factory=list)  # held in another catalog only
    clashes: list[str] = field(default_factory=list)  # file names with other bytes in another
    dropped: list[str] = field(default_factory=list)  # an upstream's files, under another's name
    overruled: list[str] = field(default_factory=list)  # changes that gave way to later ones
    contested: list[str] = field(default_factory=list)  # settings of which the stricter stands
    unconfirmed: list[str] = field(default_factory=list)  # held for what a log's tail had
    tails: list[str] = field(default_factory=list)  # the names of those entries
    lost: list[str] = field(default_factory=list)  # the other writes there
    blobs: list[Blob] = field(default_factory=list)  # that the new leaves name

    def losses(self) -> list[str]:
        return [
            *(f"the nodes had different bytes for {it}" for it in self.clashes),
            *(f"dropped, as its name belongs to another source: {it}" for it in self.dropped),
            *(f"undone by a later change in another history: {it}" for it in self.overruled),
            *(f"left out, as it may not have been confirmed: {it}" for it in self.lost),
            *(CONTESTED + it for it in dict.fromkeys(self.contested)),
        ]


@dataclass(frozen=True)
class _Change:
    """One of their leaves, and what each history has done there that the other does not know."""

    key: bytes
    their: Leaf
    seen: Leaf | None  # ours, when this was planned
    histories: Histories
    # If their history has changed the project: the holds of both, and whether ours has too.
    holds: tuple[HoldHistory, HoldHistory] | None = None
    both: bool = False
    held_around: bool = False  # by a person in our history, which theirs has not seen
    latest: str | None = None  # as one history implies it, if the other has written it down
    date: int = 0  # saved beside a setting
    released: tuple[Hold, ...] = ()  # passed on by an index that one history has since released
    trail: Trail = UNKNOWN  # of a setting whose parts merge one by one
    judged_by: frozenset[str] = frozenset()  # the licences that their history has looked for


def merge(ours: Editor, theirs: Editor, merged: Merged) -> None:
    for stage in Merge(ours.catalog.private_view, theirs, merged).stages():
        ours.take(stage)


class Merge:
    """Adds to ours what only theirs knows. Both must have been migrated.

    spec/consensus.md has the rule. No stop is lost but by its own release, nothing is revoked that
    neither has revoked, and any other value goes to the history that changed it last.
    """

    def __init__(self, ours: Look, theirs: Editor, merged: Merged) -> None:
        self._ours, self._theirs, self._merged = ours, theirs, merged
        self._theirs_did = Unshared()
        self._files: list[tuple[bytes, Entry]] = []  # whose state their history has decided
        self._blobs: list[tuple[bytes, Entry]] = []  # of images, in either history
        self._variants: list[Edit] = []  # holds within indexes that were revoked unread

    def stages(self) -> list[Iterator[Edit]]:
        """Each is planned as it is read, so save all the steps of one before reading the next."""
        stages = (
            self._leaves,
            self._tagged,
            self._parts,
            self._decided_files,
            self._judging,
            self._audit_log,
        )
        first = chain(self._sources(), self._unseen_versions(), self._unseen_holds())
        first = chain(self._format(), first)
        return [chain(first, self._unread_variants()), *(stage() for stage in stages)]

    def _format(self) -> Iterator[Edit]:
        """If their history has finished an upgrade, no older release may read what comes of it."""
        with self._ours() as view:
            if (theirs := self._theirs.plan.view.format) > max(view.format, PREVIOUS_FORMAT):
                yield Edit(partial(migration.set_format, format=theirs))

    def _unseen_holds(self) -> Iterator[Edit]:
        """End our exemptions within a person's hold that only their history knows."""
        other, did = self._theirs.plan.view, self._theirs_did
        held = [it for key in did.decisions if did.has_held(other, key) for it in other.at(key)]
        with self._ours() as view:
            for wider in (it for it in held if isinstance(it, Project | Release)):
                for key, leaf in Overlay(view).within(Target.of(wider)):
                    ended = [*filter(merged_holds.is_persons_exemption, _own_holds(leaf))]
                    if ended and isinstance(leaf, Entry | Release):
                        files = [it for _, it in Overlay(other).files_of(Target.of(leaf))]
                        is_free = files and not any(map(is_stopped, files))  # by their own
                        noted = Merged() if is_free else self._merged
                        yield Edit(partial(_end_exemptions, key, leaf, ended, noted))

    def _unread_variants(self) -> Iterator[Edit]:
        other, held = self._theirs.plan.view, self._merged.held_again
        with self._ours() as view:
            for revoker, reader in (view, other), (other, view):
                self._variants += merged_images.unread_variants(revoker, reader, held)
        yield from self._variants

    def _unseen_versions(self) -> Iterator[Edit]:
        """Hold what one history had published when the other revoked all the project's versions."""
        other = self._theirs.plan.view
        with self._ours() as view:
            for revoker, publisher in (view, other), (other, view):
                dates = revoker.settings(ALL_VERSIONS)
                published = Unshared.of(publisher, revoker).published if dates else {}
                for name, date in dates.items():
                    for key, file in Overlay(publisher).files_of(parse_target(name)):
                        if published.get(key, LATEST) <= int(date):
                            yield Edit(partial(_hold_unseen, key, file, self._merged))

    def _sources(self) -> Iterator[Edit]:
        """Give each project one source. A name that is published here wins, unless given back."""
        other = self._theirs.plan.view
        with self._ours() as view:
            self._theirs_did = Unshared.of(other, view)
            self._blobs = list(dict.fromkeys(chain(*map(merged_images.parts, (view, other)))))
            ours, rows = Overlay(view), other.rows()
            for key in (key for key, _ in rows if key == own_key(key[:PROJECT_BYTES])):
                for their in other.at(key):
                    if type(their) is not Project or not (our := ours.find(key, their)):
                        continue
                    if (our.upstream, our.source) == (their.upstream, their.source):
                        continue
                    if _was_given_back(their, ours, Overlay(other)):
                        self._theirs.take([Edit(partial(_give_back, key, our, _copies(ours, our)))])
                        continue
                    if _was_given_back(our, Overlay(other), ours):
                        yield Edit(partial(_give_back, key, their, _copies(Overlay(other), their)))
                        continue
                    files = (it for _, it in ours.files_of(Target.of(our)) if not it.is_own)
                    in_use = any(entry.is_stored or entry.deletion for entry in files)
                    newer = self._theirs_did.concerns(other, key, their)
                    if not their.upstream or (our.upstream and newer and not in_use):
                        yield Edit(partial(_give_up, key, their, self._merged))
                    else:
                        noted = self._merged if newer else Merged()
                        self._theirs.take([Edit(partial(_give_up, key, our, noted))])
                ours.forget()

    def _leaves(self) -> Iterator[Edit]:
        """The holds on bytes come last, since some follow from those on names."""
        other, of_bytes = self._theirs.plan.view, list[Edit]()
        released = defaultdict[Hold, list[bytes]](list)
        with self._ours() as view:
            ended = merged_rights.waivers_ended(view), merged_rights.waivers_ended(other)
            histories = Histories(Unshared.of(view, other), self._theirs_did, [], [], ended)
            # First, since each of their files is taken under the policy that results.
            if rules := other.setting(*APPLIED_SETTING):
                key, leaf = setting_key(*APPLIED_SETTING), Setting(*APPLIED_SETTING, rules)
                if leaf not in view.at(key):
                    yield Edit(
                        partial(_take, self._compare(view, histories, key, leaf), self._merged)
                    )
            judged_by, settings = policy_changes.licenses_read(Overlay(other)), {APPLIED_SETTING}
            for key, their in other.leaves():
                if isinstance(their, AuditEvent) or their in view.at(key):
                    continue
                if type(their) is Setting:
                    key, their = _dated_by(other, key, their)
                    if (their.group, their.name) in settings:
                        continue
                    if their.group == CLUSTER_SETTINGS:  # which its date would bring up again
                        settings.add((their.group, their.name))
                change = self._compare(view, histories, key, their)
                change = dataclasses.replace(change, judged_by=judged_by)
                yield from self._sparing(view, change)
                if change.holds or change.date or _result(change, change.seen) != change.seen:
                    step = Edit(partial(_take, change, self._merged))
                    if type(their) is HeldBytes:
                        of_bytes.append(step)
                        for hold in change.released:
                            released[hold].append(their.digest)
                    else:
                        yield step
        yield from of_bytes
        yield from (Edit(partial(merged_images.drop_passed, *it)) for it in released.items())

    def _compare(self, view: View, histories: Histories, key: bytes, their: Leaf) -> _Change:
        other, ours_did, did = self._theirs.plan.view, histories.ours, histories.theirs
        seen = next((it for it in view.at(key) if same_name(it, their)), None)
        if type(their) is Setting:
            trail = Trail.of(view, other, key) if merged_settings.has_trail(their) else UNKNOWN
            return _Change(key, their, seen, histories, date=_date_of(other, their), trail=trail)
        released = (
            *merged_images.released_above(view, ours_did, seen, did, their),
            *merged_images.released_above(other, did, their, ours_did, seen),
        )
        if not (isinstance(their, _Holder) and did.concerns(other, key, their)):
            return _Change(key, their, seen, histories, released=released)
        if type(their) is Entry and _has_decided(other, did, key, their):
            self._files.append((key, their))
            if their.standing is State.HELD and type(seen) is Entry and not is_stopped(seen):
                _note_held(self._merged, their)
        own = seen.holds if isinstance(seen, _Holder) else ()
        holds = (
            ours_did.holds_at(view, key, their, own),
            did.holds_at(other, key, their, their.holds),
        )
        wider = Target.of(their).wider_keys if isinstance(their, Entry | Release) else ()
        held_around = any(ours_did.has_held(view, it) for it in wider)
        both = ours_did.concerns(view, key, their)
        latest, implied = None, merged_values.implied_latest
        if both and type(their) is Project and type(seen) is Project:
            latest = implied(view, seen, their) or implied(other, their, seen)
        return _Change(key, their, seen, histories, holds, both, held_around, latest, 0, released)

    def _sparing(self, view: View, change: _Change) -> Iterator[Edit]:
        """Ahead of a change that revokes files whose bytes neither history has revoked."""
        other, key, their = self._theirs.plan.view, change.key, change.their
        if not isinstance(their, Entry | Release):
            return
        if their.state is State.REVOKED:
            rows, reason = Overlay(view).files_of(Target.of(their)), their.reason
        elif type(their) is Entry and (closed := _revoked_release(view, key, their)):
            rows, reason = [(key, their)], closed.reason
        else:
            return
        for at, entry in rows:
            if entry.digest and not other.tombstone(entry.digest):
                twins = [it for _, it in other.entries_of(entry.digest)]
                yield Edit(partial(_spare, at, entry, twins, reason, self._merged))

    def _tagged(self) -> Iterator[Edit]:
        """What one history has pruned comes back if the other has given it a tag."""
        with self._ours() as view:
            for project, _ in deleting.unfreed_projects(view):
                rows = [
                    (key, it) for key, it in view.leaves(project.prefix) if project.includes(it)
                ]
                tags = [it for _, leaf in rows for it in _tags_in(leaf)]
                tagged = {version for tag, version in tags if not SIGNATURE_TAG.fullmatch(tag)}
                for key, it in rows:
                    if type(it) is Entry and it.state is State.DELETED and it.version in tagged:
                        yield Edit(partial(deleting.unprune, key=key, like=it))

    def _parts(self) -> Iterator[Edit]:
        """Which blobs are needed is known only once both histories' manifests are together."""
        with self._ours() as view:
            indexes = list(merged_images.indexes(view))
        for key, index in indexes:
            yield Edit(partial(merged_images.keep_variants, key, index, self._merged.blobs))
        for key, part in self._blobs:
            yield Edit(partial(merged_images.keep_if_used, key, part, self._merged.blobs))

    def _decided_files(self) -> Iterator[Edit]:
        other = self._theirs.plan.view
        with self._ours() as view:
            ours_did = Unshared.of(view, other)
            yield from merged_images.released_variants(view, ours_did, other, self._theirs_did)
        for key, their in self._files:
            held = self._theirs_did.held_at(key, their)
            yield Edit(partial(_keep_held, key, their, held, ours_did, self._merged))
        yield from self._unseen_versions()  # again, since an older release may have come meanwhile
        yield from self._variants

    def _judging(self) -> Iterator[Edit]:
        """Their files, waivers and flaws have yet to meet ours."""
        if self._theirs_did.lines or self._merged.added:
            denied = policy.applied(self._theirs.plan).policy.deny_licenses
            yield Edit(partial(_judge_again, denied if self._theirs_did.lines else ()))

    def _audit_log(self) -> Iterator[Edit]:
        for key in reversed(self._theirs_did.lines):
            for event in self._theirs.plan.view.at(key):
                assert isinstance(event, AuditEvent)
                yield Edit(partial(_take_line, key, event, self._merged))


def _tags_in(leaf: Leaf) -> list[tuple[str, str]]:
    """Each with the version that it points to."""
    if type(leaf) is Release and leaf.links and leaf.links.points_to:
        return [(leaf.version, leaf.links.points_to)]
    return [*leaf.tags.items()] if type(leaf) is Project else []


def _judge_again(denied: tuple[str, ...], plan: Overlay) -> None:
    """Licences are read again only if their history may have held a file for an allowed one."""
    own = policy.applied(plan).policy.deny_licenses
    if plan.setting(*APPLIED_SETTING):
        policy_changes.start_pass(plan, licenses=not {*denied} <= {*own})


def _hold_unseen(key: bytes, file: Entry, merged: Merged, plan: Overlay) -> None:
    at, release = plan.release(file, key)
    if release.state is State.REVOKED:
        return
    reason = "all versions were revoked while a restore lacked this one"
    old = next((it for it in active(_own_holds(release)) if it.source is HoldSource.PERSON), None)
    if not (old and reason in old.reason):
        reason = f"{reason}; {old.reason}"[:MAX_REASON] if old else reason
        hold = replace(
            old or Hold(HoldSource.PERSON), reason=reason, since=plan.version, publisher=""
        )
        plan.put(at, with_hold(release, hold))
        sweep(plan, Target.of(release))
        _note_held(merged, release)
    if ended := [*filter(merged_holds.is_persons_exemption, _own_holds(plan.find(key, file)))]:
        _end_exemptions(key, file, ended, merged, plan)


def _end_exemptions(
    key: bytes, like: Entry | Release, ended: list[Hold], merged: Merged, plan: Overlay
) -> None:
    leaf = plan.find(key, like) or like
    plan.put(key, replace(leaf, holds=tuple(it for it in leaf.holds if it not in ended)))
    sweep(plan, Target.of(leaf))
    if any(it.standing is State.HELD for _, it in plan.files_of(Target.of(leaf))):
        _note_held(merged, leaf)


def _is_held_by_a_person(leaf: Leaf) -> bool:
    return any(it.source is HoldSource.PERSON for it in active(_own_holds(leaf)))


def _take_line(key: bytes, event: AuditEvent, merged: Merged, plan: Overlay) -> None:
    """One with a version above ours, as a withdrawn restore's, would stay the newest for good."""
    merged.added += plan.put(key, replace(event, version=min(event.version, plan.version)))


def _take(change: _Change, merged: Merged, plan: Overlay) -> None:
    old = plan.find(key := change.key, their := change.their)
    merged.added += old is None
    date = _date_of(plan, their) if type(their) is Setting else 0
    if type(their) is Setting and change.date > date:
        plan.put_setting(their.group, their.name + DATE_SUFFIX, b"%d" % change.date)
    leaf = _result(change, old, merged, date)
    if type(leaf) is Release and type(their) is Release and their.unfinished:
        has_ended = plan.setting(RESERVED, their.unfinished) == b""
        own_mark = old.unfinished if type(old) is Release else ""
        leaf = replace(leaf, unfinished=own_mark if has_ended else their.unfinished)
    if leaf == old:
        return
    if isinstance(leaf, _Holder):
        own = old.holds if isinstance(old, _Holder) else ()
        holds = (it if it in own else _in_our_versions(it, plan.version) for it in leaf.holds)
        leaf = replace(leaf, holds=tuple(holds))
    if type(leaf) is Entry and leaf.is_freed and not (type(old) is Entry and old.was_admitted):
        leaf = deleting.bare(leaf)
    merged.blobs += {*blobs_named([leaf])}.difference(blobs_named([old] if old else []))
    if type(leaf) is Entry:
        if not (type(old) is Entry and old.has_bytes):
            leaf = policy_changes.held_unless_read(plan, leaf, change.judged_by)
        else:
            leaf = policy_changes.still_held(plan, leaf, old, change.judged_by)
        add(plan, key, leaf)
        if leaf.is_kept:
            deleting.note_unfreed(plan, leaf)
        return
    if type(leaf) is Setting and (leaf.group, leaf.name) == APPLIED_SETTING:
        policy_changes.replace_policy(plan, decode_applied(leaf.value))
    plan.put(key, leaf)
    if isinstance(leaf, Tombstone | HeldBytes):
        _derive_again(leaf.digest, plan)
        sweep(plan, Target(digest=leaf.digest))
    elif isinstance(leaf, Project | Release) and _stops(leaf) != _stops(old):
        sweep(plan, Target.of(leaf))
    elif key == setting_key(CLUSTER_SETTINGS, SIGN_IN_SETTING):
        logins.sign_out(plan, SignOut())  # so that no token outlives the rule that gave it


def _in_our_versions(hold: Hold, version: int) -> Hold:
    """So that no release which was decided earlier ends it, and no later hold gives way to it."""
    if hold.status is HoldStatus.ACTIVE and not hold.via:
        return replace(hold, since=version)
    return hold if hold.since < version else replace(hold, since=0)


def _result(change: _Change, old: Leaf | None, merged: Merged | None = None, date: int = 0) -> Leaf:
    """`date` is that of our setting."""
    key, their, merged = change.key, change.their, merged or Merged()
    histories = change.histories._replace(overruled=merged.overruled, contested=merged.contested)
    if type(their) is Setting:
        assert isinstance(old, Setting | None)
        trail = change.trail if old == change.seen else UNKNOWN  # or it was set since the planning
        is_whole = their.group == CLUSTER_SETTINGS and not merged_settings.has_trail(their)
        if old and old != change.seen and is_whole and change.date <= date:
            return old
        values = old.value if old else None, their.value
        rivals = Rivals(histories, key, their.name, *values, (date, change.date), trail)
        return replace(their, value=merged_settings.rule_for(their.group)(rivals))
    if type(old) is Entry and type(their) is Entry and _differ_by_deletion(old, their):
        old_or_theirs: Leaf | None = merged_values.with_deletion(histories, key, old, their)
    else:
        old_or_theirs = old
    leaf = _stricter(old_or_theirs, their, merged) if old_or_theirs else their
    if not (isinstance(leaf, _Holder) and isinstance(their, _Holder)):
        return leaf
    assert isinstance(old, _Holder | None)
    holds = _holds(change, old, their)
    if not change.holds:
        return replace(leaf, holds=holds)
    if isinstance(old, Project | Release) and merged_holds.scopes(holds) - merged_holds.scopes(
        old.holds
    ):
        _note_held(merged, old)
    if type(leaf) is Project and type(their) is Project:
        leaf = replace(leaf, former=tuple(dict.fromkeys(leaf.former + their.former)))
        if not leaf.upstream:
            leaf = merged_values.with_tags(histories, key, leaf, their, change.latest)
    elif type(leaf) is Release and type(their) is Release:
        leaf = merged_values.with_notice(histories, key, leaf, their)
    return replace(leaf, holds=holds)


def _differ_by_deletion(ours: Entry, theirs: Entry) -> bool:
    are_admitted = all(it.is_stored or it.deletion for it in (ours, theirs))
    return are_admitted and ours.blob == theirs.blob and bool(ours.deletion or theirs.deletion)


def _holds(change: _Change, old: _Holder | None, their: _Holder) -> tuple[Hold, ...]:
    own = old.holds if old else ()
    if not change.holds:
        holds = (old or their).holds
    elif change.both or _own_holds(old) != _own_holds(change.seen):
        ours, theirs = change.holds
        # What has been decided since this was planned is the latest.
        recent = [it for it in _own_holds(old) if it not in ours.holds]
        lines = [Decision(it.since, LATEST, it.status is HoldStatus.ACTIVE) for it in recent]
        ours = ours._replace(holds=own, decisions=ours.decisions + lines)
        holds = merged_holds.contested(
            ours, theirs, change.histories.ours.held_at(change.key, their)
        )
        if change.held_around:
            holds = tuple(
                it for it in holds if it in own or not merged_holds.is_persons_exemption(it)
            )
    else:
        holds = their.holds
    # A hold is passed on with no line of its own, so those of both stay until `_derive_again`.
    has = {(it.owner, it.via) for it in holds}
    passed = {(it.owner, it.via): it for it in their.holds + own if it.via}
    holds = (*holds, *(it for name, it in passed.items() if name not in has))
    return tuple(it for it in holds if it not in change.released)


def _own_holds(leaf: Leaf | None) -> list[Hold]:
    return [it for it in leaf.holds if not it.via] if isinstance(leaf, _Holder) else []


def _dated_by(view: View, key: bytes, setting: Setting) -> tuple[bytes, Setting]:
    """A date is merged with its setting, in one step."""
    group, name = setting.group, setting.name.removesuffix(DATE_SUFFIX)
    value = view.setting(group, name) if group == CLUSTER_SETTINGS else None
    return (
        (key, setting) if value is None else (setting_key(group, name), Setting(group, name, value))
    )


def _date_of(catalog: View | Overlay, setting: Setting) -> int:
    is_dated = setting.group == CLUSTER_SETTINGS
    return int((is_dated and catalog.setting(setting.group, setting.name + DATE_SUFFIX)) or 0)


def _revoked_release(view: View, key: bytes, entry: Entry) -> Release | None:
    like = Release(entry.ecosystem, entry.project, entry.version)
    leaves = (it for it in view.at(own_key(key[:RELEASE_BYTES])) if type(it) is Release)
    return next((it for it in leaves if it.state is State.REVOKED and same_name(it, like)), None)


def _spare(
    key: bytes, entry: Entry, theirs: list[Entry], reason: str, merged: Merged, plan: Overlay
) -> None:
    """Revoke a file without its bytes, if another name has those. `theirs` are their files that do.

    The bytes are held, unless whoever revoked it has spared them.
    """
    old, stop = plan.find(key, entry), plan.stop_of(entry.digest) or HeldBytes(entry.digest)
    if old and (old.digest or old.was_admitted):
        entry = old if old.digest == entry.digest else replace(old, role=FileRole.SHARED)
    if (
        entry.state is State.REVOKED
        or entry.role is not FileRole.CODE
        or type(stop) is not HeldBytes
    ):
        return
    files = [*theirs, *(it for _, it in plan.files_of(Target(digest=entry.digest)))]
    was_spared = any(same_name(it, entry) and it.state is State.REVOKED for it in theirs)
    others = any(it.state is not State.REVOKED and not same_name(it, entry) for it in files)
    if not (was_spared or others):
        return
    mark(plan, key, replace(sparing.spared(plan, entry), state=State.REVOKED, reason=reason))
    if not (was_spared or _is_held_by_a_person(stop)):
        why = f"the same bytes as the revoked {Target.of(entry).release}: {reason}"[:MAX_REASON]
        hold = Hold(HoldSource.PERSON, "", why, since=plan.version)
        plan.put(tombstone_key(entry.digest), with_hold(stop, hold))
        sweep(plan, Target(digest=entry.digest))
        merged.held_again.append(str(Target(digest=entry.digest)))


def _derive_again(digest: bytes, plan: Overlay) -> None:
    """Keep of the holds that files have passed on to some bytes only those that they still have."""
    stop = plan.stop_of(digest)
    for via in (
        dict.fromkeys(it.via for it in stop.holds if it.via) if type(stop) is HeldBytes else ()
    ):
        for key, entry in plan.files_of(file := parse_target(via)):
            mark(plan, key, entry)
        if file.project:
            free_former(plan, file.whole)


def _keep_held(
    key: bytes, their: Entry, held: int, ours_did: Unshared, merged: Merged, plan: Overlay
) -> None:
    """End our exemptions of a file that their history has held since, at the time `held`."""
    entry, file = plan.find(key, their), Target.of(their)
    assert entry
    if their.standing is State.ALLOWED and entry.standing is State.HELD:
        _note_held(merged, their)
    elif their.standing is State.HELD and not (is_stopped(entry) or entry.dropped):
        for at, leaf in ((key, entry), plan.release(file.release, key)):
            history = HoldHistory(leaf.holds, ours_did.decisions.get(at, []), ours_did.first)
            holds = tuple(
                it
                for it in leaf.holds
                if it.status is not HoldStatus.EXEMPT or history.changed_at(it) > held
            )
            if holds != leaf.holds:
                plan.put(at, replace(leaf, holds=holds))
                sweep(plan, Target.of(leaf))
        if not is_stopped(plan.find(key, entry) or entry):
            merged.held_again[:] = (it for it in merged.held_again if it != str(file.release))


def _stops(leaf: Leaf | None) -> tuple[State, tuple[Hold, ...]]:
    return (leaf.state, leaf.holds) if isinstance(leaf, Project | Release) else (State.ALLOWED, ())


def _has_decided(view: View, did: Unshared, key: bytes, entry: Entry) -> bool:
    """Whether a history has changed a file's state since the other parted, or has held it anew."""
    if key in did.keys:
        return True
    if entry.standing is not State.HELD:
        return False
    target = Target.of(entry).with_digest(entry.digest)
    leaves = [entry, *(leaf for wider in target.wider_keys for leaf in view.at(wider))]
    return any(not it.since or it.since >= did.first for it in target.holds(leaves))


def _was_given_back(project: Project, later: Overlay, earlier: Overlay) -> bool:
    """Whether a file of an internal project stands beside upstream's in the other history."""
    files = () if project.upstream else later.files_of(Target.of(project))
    given = ((at, it) for at, it in files if it.is_own or it.origin == own_builds.GIVEN_BACK)
    return any((same := earlier.find(at, it)) and same.origin != it.origin for at, it in given)


def _copies(plan: Overlay, given_back: Project) -> set[bytes]:
    """The digests of the files that it has as upstream's."""
    return {it.digest for _, it in plan.files_of(Target.of(given_back)) if not it.is_own}


def _give_back(key: bytes, winner: Project, copies: set[bytes], plan: Overlay) -> None:
    if (loser := plan.find(key, winner)) and not loser.upstream:
        own_builds.as_upstreams(plan, key, loser, winner.source, copies)


def _give_up(key: bytes, winner: Project, merged: Merged, plan: Overlay) -> None:
    """Drop all that a project has from its upstream, but for revocations."""
    loser, former = plan.find(key, winner), list(winner.former)
    if not (loser and loser.upstream):  # it has been claimed since this was planned
        return
    for at, leaf in plan.within(Target.of(loser)):
        if not isinstance(leaf, Entry | Release):
            continue
        holds = tuple(hold for hold in leaf.holds if hold.source is not HoldSource.REMOVAL)
        if isinstance(leaf, Release):
            plan.put(at, replace(leaf, holds=holds, notice=None))
        elif leaf.state is not State.REVOKED and not leaf.is_own:
            plan.put(at, replace(dropped(leaf), holds=holds))
            former += [leaf.digest] if leaf.digest and leaf.reason else []
            if leaf.was_admitted:
                merged.dropped.append(str(Target.of(leaf)))
    plan.put(key, replace(winner, holds=loser.holds, former=tuple(dict.fromkeys(former))))


def _stricter(ours: Leaf, theirs: Leaf, merged: Merged) -> Leaf:
    """In all but their holds."""
    if isinstance(ours, HeldBytes) and isinstance(theirs, Tombstone):
        return theirs
    if isinstance(ours, Release) and isinstance(theirs, Release) and theirs.links:
        ours = replace(ours, links=_joined_links(ours.links or theirs.links, theirs.links))
    if isinstance(ours, Entry) and isinstance(theirs, Entry):
        if not ours.was_admitted and (theirs.was_admitted or ours.dropped):
            return theirs
        if ours.digest != theirs.digest and theirs.digest:
            if ours.was_admitted and theirs.was_admitted:
                merged.clashes.append(str(Target.of(ours)))
            return ours
    if isinstance(theirs, Entry | Release) and theirs.state is State.REVOKED:
        assert isinstance(ours, Entry | Release)
        if ours.state is not State.REVOKED:
            return replace(ours, state=State.REVOKED, reason=theirs.reason)
    return ours


def _joined_links(ours: Links, theirs: Links) -> Links:
    referrers = tuple(dict.fromkeys(ours.referrers + theirs.referrers))
    return replace(theirs if theirs.contents and not ours.contents else ours, referrers=referrers)


def _note_held(merged: Merged, leaf: Entry | Release | Project) -> None:
    if (name := str(Target.of(leaf).release)) not in merged.held_again[-1:]:
        merged.held_again.append(name)
