"""Bringing an old catalog to format 5, by ordinary deltas that a new leader can resume.

Writes wait for a first pass, which changes no file's state. For format 1 it gives each hold its
owner. For format 2 it keeps files held that are published here, which advisories now spare. Format
1's second pass runs beside writes: it passes advisories on to the bytes, frees other files from
revoked attachments, and conceals the audit log. A last pass, also beside writes, passes on to the
bytes each revocation that awaits a second person, which 0.4.0 did not.

The previous release reads the result. Only `keel admin finish-upgrade` goes on to format 6.
"""

import os
from collections.abc import Iterable, Iterator
from itertools import groupby

from msgspec.structs import astuple, replace

from keelmirror.authority.rules.marking import active, sweep
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.stopping import with_hold
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.config import CLUSTER_SETTINGS, SECOND_PERSON_SETTING
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    PREVIOUS_FORMAT,
    PROJECT_BYTES,
    RELEASE_BYTES,
    AuditEvent,
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    OpenAuditEvent,
    Project,
    Release,
    State,
    Tombstone,
    own_key,
)
from keelmirror.wire.writes import ENTRY_FILES

PROGRESS = "catalog", "migration"  # the setting with the pass, and the key at which it goes on
KEEPING = "catalog", "migration from 2"  # the key at which its pass goes on
KEEPING_FILE = "catalog", "migration from 2, file"  # and the file, if that key's project has it
PROPOSALS = "catalog", "migration of proposals"  # the key at which that pass goes on, or DONE
DONE = b"done"
OWNING, SPREADING = b"1", b"2"
READS_PER_CHANGE = 10  # cost about the same
SALT_BYTES = 16
_REMOVED, _IN_REVIEW = "removed", "until a person reviews it: "  # as format 1 wrote them

Rows = list[tuple[bytes, Leaf]]


def _progress(plan: Overlay) -> bytes:
    if len(plan.view) and plan.view.format == 1:
        return OWNING
    return plan.view.setting(*PROGRESS) or b""


def has_work(plan: Overlay) -> bool:
    return is_due(plan) or _may_have_old_proposals(plan)


def is_due(plan: Overlay) -> bool:
    return bool(_progress(plan)) or _is_older(plan)


def _may_have_old_proposals(plan: Overlay) -> bool:
    """The format does not tell, since catalogs have come to format 4 without this pass."""
    had_rule = plan.view.setting(CLUSTER_SETTINGS, SECOND_PERSON_SETTING) is not None
    return had_rule and plan.view.setting(*PROPOSALS) != DONE and any(plan.view.held())


def blocks_writes(plan: Overlay) -> bool:
    return _progress(plan).startswith(OWNING) or _is_older(plan)


def _is_older(plan: Overlay) -> bool:
    return len(plan.view) > 0 and plan.view.format < PREVIOUS_FORMAT


def set_format(plan: Overlay, format: int) -> None:
    plan.put_setting(*FORMAT_SETTING, b"%d" % format)


def advance(plan: Overlay, format: int) -> bool:
    """Do one version's worth. Returns whether more is left."""
    if is_due(plan):
        return _convert_format(plan, format) or _may_have_old_proposals(plan)
    return _may_have_old_proposals(plan) and _spread_proposals(plan)


def _spread_proposals(plan: Overlay) -> bool:
    full, last = plan.files + ENTRY_FILES, b""
    for read, (key, leaf) in enumerate(plan.view.held(plan.view.setting(*PROPOSALS) or b"")):
        if key != last and plan.files + read // READS_PER_CHANGE >= full:
            plan.put_setting(*PROPOSALS, key)
            return True
        last = key
        if isinstance(leaf, Entry | Release | Project) and any(
            it.proposer for it in active(leaf.holds)
        ):
            plan.files += 1
            sweep(plan, Target.of(leaf))
    plan.put_setting(*PROPOSALS, DONE)
    return False


def _convert_format(plan: Overlay, format: int) -> bool:
    if plan.view.format == 2 and _keep_published_held(plan):
        return True
    set_format(plan, format)
    if not (progress := _progress(plan)):
        return False
    stage, full = progress[:1], plan.files + len(plan.changes) + ENTRY_FILES
    following, read = SPREADING if stage == OWNING else b"", 0
    owners = _Owners(plan)
    leaves = plan.view.leaves(b"", progress[1:])
    for prefix, group in groupby(leaves, lambda row: row[0][:RELEASE_BYTES]):
        if read // READS_PER_CHANGE + plan.files + len(plan.changes) >= full:
            following = stage + prefix
            break
        read += len(rows := list(group))
        if stage == OWNING:
            owners.give(rows)
        else:
            _spread(plan, rows)
    owners.save()
    plan.files += ENTRY_FILES
    plan.put_setting(*PROGRESS, following)
    return bool(following)


def _keep_published_held(plan: Overlay) -> bool:
    """Returns whether more is left. A file that an advisory held may be the malware itself, so it
    gets a hold that a person has to end.
    """
    full = plan.files + ENTRY_FILES * READS_PER_CHANGE
    for key, leaf in plan.view.held(plan.view.setting(*KEEPING) or b""):
        if plan.files >= full:
            plan.put_setting(*KEEPING, key)
            return True
        plan.files += 1
        files: Iterable[tuple[bytes, Entry]]
        if type(leaf) is HeldBytes:
            files = plan.files_of(Target(digest=leaf.digest))
        elif type(leaf) is Project and not leaf.upstream and any(it.id for it in leaf.holds):
            holds = tuple(replace(hold, claimed=bool(hold.id)) for hold in leaf.holds)
            plan.put(key, replace(leaf, holds=holds))
            target, start = Target.of(leaf), plan.view.setting(*KEEPING_FILE) or b""
            files = plan.files_from(target, start if start.startswith(target.prefix) else b"")
        else:
            continue
        may_pause = type(leaf) is Project and len(plan.at(key)) == 1
        for at, entry in files:
            if may_pause and plan.files >= full:
                plan.put_setting(*KEEPING, key)
                plan.put_setting(*KEEPING_FILE, at)
                return True
            plan.files += 1
            if entry.state is not State.HELD:
                continue
            plan.files += READS_PER_CHANGE
            leaves = [entry, *plan.owners(at), *filter(None, [plan.stop_of(entry.digest)])]
            ruling = Target.of(entry).with_digest(entry.digest).ruling(leaves)
            if ruling.reason != entry.reason:
                plan.put(at, with_hold(entry, Hold(HoldSource.PERSON, "", entry.reason)))
    return False


def _spread(plan: Overlay, rows: Rows) -> None:
    for key, leaf in rows:
        if type(leaf) is OpenAuditEvent:
            plan.put(key, replace(AuditEvent(*astuple(leaf)), salt=os.urandom(SALT_BYTES)))
        elif type(leaf) is Tombstone:
            plan.put(key, replace(leaf, shared=False))
            sweep(plan, Target(digest=leaf.digest))
        elif type(leaf) is Project and leaf.holds:
            sweep(plan, Target.of(leaf))


class _Owners:
    """Format 1 let no two names share a key, so a run of rows is one project's or one version's."""

    def __init__(self, plan: Overlay) -> None:
        self._plan, self._key = plan, b""
        self._project: Project | None = None
        self._named: dict[Hold, list[str]] = {}  # by advisory: versions that are not saved yet

    def give(self, rows: Rows) -> None:
        plan, (first, leaf) = self._plan, rows[0]
        if first[:PROJECT_BYTES] != self._key[:PROJECT_BYTES]:
            self.save()
            self._key = own_key(first[:PROJECT_BYTES])
            if type(leaf) is Project and _is_marked(leaf):
                _convert(plan, first, leaf, rows)
            self._project = next((it for it in plan.at(self._key) if type(it) is Project), None)
        wide = [it for it in self._project.holds if it.whole] if self._project else []
        if not (wide or any(_is_marked(it) for _, it in rows if type(it) is not Project)):
            return
        reasons = {it for hold in active(wide) for it in (hold.reason, hold.reason or "held")}
        own: list[Leaf] = []
        if type(leaf) is Release:
            if leaf.state is State.HELD:
                reasons |= {leaf.reason, leaf.reason or "held"}
            reasons |= {it.removeprefix(_IN_REVIEW) for it in leaf.flags.values() if it}
            for hold in _convert(plan, first, leaf, rows):
                self._project = self._project or Project(leaf.ecosystem, leaf.project, True)
                self._named.setdefault(hold, []).append(leaf.version)
                wide.append(hold)
            own = plan.at(first)
        if self._project:
            own = [*own, replace(self._project, holds=tuple(wide))]
        for key, it in rows:
            if type(it) is Entry and not it.dropped and it.state is not State.REVOKED:
                inherited = it.reason.removeprefix(_IN_REVIEW) in reasons
                _keep_state(plan, key, plan.find(key, it) or it, own, inherited)

    def save(self) -> None:
        """An advisory's versions are now listed in the project."""
        for hold, versions in self._named.items():
            assert self._project
            project = self._plan.find(self._key, self._project) or self._project
            old = next((it for it in active(project.holds) if it.owner == hold.owner), None)
            if not (old and old.whole):
                new = replace(old or hold, versions=(*(old or hold).versions, *versions))
                self._plan.put(self._key, with_hold(project, new))
        self._named = {}


def _is_marked(leaf: Leaf) -> bool:
    if isinstance(leaf, Project | Release):
        return leaf.state is State.HELD or bool(leaf.flags)
    return type(leaf) is Entry and leaf.standing is State.HELD


def _convert(plan: Overlay, key: bytes, old: Project | Release, rows: Rows) -> list[Hold]:
    """A flag is a cause of intake's, with its reason, or with none once a person released it.

    Returns the advisories that name a version.
    """
    leaf, advisories = replace(old, flags={}), []
    if old.state is State.HELD:
        leaf = replace(leaf, state=State.ALLOWED, reason="")
        if old.reason not in old.flags.values() or not old.reason:
            leaf = with_hold(leaf, Hold(HoldSource.PERSON, "", old.reason))
    for flag, text in old.flags.items():
        cause, _, filename = flag.partition("/")
        reason, status = (
            text.removeprefix(_IN_REVIEW),
            HoldStatus.ACTIVE if text else HoldStatus.ENDED,
        )
        if cause == _REMOVED and filename:
            for at, entry in _files(rows, key, filename):
                plan.put(at, with_hold(entry, Hold(HoldSource.REMOVAL, "", reason, status)))
        elif cause == _REMOVED:
            leaf = with_hold(leaf, Hold(HoldSource.REMOVAL, "", reason, status))
        elif isinstance(old, Project):
            leaf = with_hold(leaf, Hold(HoldSource.ADVISORY, cause, reason, status))
        elif text:
            advisories.append(Hold(HoldSource.ADVISORY, cause, reason))
        else:
            leaf = with_hold(leaf, Hold(HoldSource.ADVISORY, cause, status=HoldStatus.EXEMPT))
    plan.put(key, leaf)
    return advisories


def _files(rows: Rows, key: bytes, filename: str) -> Iterator[tuple[bytes, Entry]]:
    for at, leaf in rows:
        if type(leaf) is Entry and leaf.filename == filename and at.startswith(key[:RELEASE_BYTES]):
            yield at, leaf


def _keep_state(
    plan: Overlay, key: bytes, entry: Entry, owners: list[Leaf], inherited: bool
) -> None:
    """Whatever the wider holds do not explain, a person did to this file."""
    holds = Target.of(entry).holds([entry, *owners])
    if entry.standing is not State.HELD:
        for hold in holds:
            entry = with_hold(entry, Hold(*hold.owner, status=HoldStatus.EXEMPT))
    elif not (holds and inherited):
        entry = with_hold(entry, Hold(HoldSource.PERSON, "", entry.reason))
    plan.put(key, entry)
