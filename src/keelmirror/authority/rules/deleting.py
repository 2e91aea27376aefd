"""The rules for deleting files, for undoing that, and for freeing their bytes.

A deletion changes only an entry. Its bytes go by a later write: see journal/deleting.md.
"""

from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from keelmirror.authority.rules import images
from keelmirror.authority.rules.marking import mark
from keelmirror.authority.rules.overlay import Files, Overlay
from keelmirror.authority.rules.steps import DeleteStep
from keelmirror.catalog.tables import version_key
from keelmirror.catalog.view import View
from keelmirror.config import CLUSTER_SETTINGS, KEEP_DELETED_SETTING
from keelmirror.ecosystems.linked import BLOB, MANIFEST, is_linked
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.versions import is_removed
from keelmirror.verify.leaves import (
    PROJECT_BYTES,
    AuditEvent,
    Deletion,
    Entry,
    Packed,
    Release,
    State,
    leaves_in,
)
from keelmirror.verify.lost import LOST_SETTINGS
from keelmirror.wire.messages import decode, encode

WEEK = 7 * 86400
UNFREED = "unfreed"  # settings, by project: Unfreed, or nothing
FREED_IN = "authority", "freed"  # the last version that has freed bytes
PROPOSED = "deletions-proposed"  # settings, by target: who asked alone, and when
_SPOILING = "revoke", "hold", "deprecate"  # actions of the log


class Unfreed(Packed, frozen=True):
    since: int  # no deletion whose bytes are still kept is older
    version: int  # of the last one


def keeping_seconds(catalog: View | Overlay) -> int:
    setting = catalog.setting(CLUSTER_SETTINGS, KEEP_DELETED_SETTING)
    return msgspec.json.decode(setting, type=int) if setting else WEEK


def meant(plan: Overlay, step: DeleteStep) -> Files:
    """The files that it has yet to change. Layers only follow their images."""
    files = (row for row in plan.files_of(step.target) if not images.is_part(row[1]))
    return [row for row in files if (row[1].is_kept if step.op.undo else row[1].is_stored)]


def is_beyond_undoing(plan: Overlay, step: DeleteStep) -> bool:
    """Whether fewer of its files are there than were chosen, as when some were freed since."""
    return sum(it.is_stored for _, it in plan.files_of(step.target)) < step.op.files


def take(plan: Overlay, step: DeleteStep, now: int) -> None:
    """What is to be spared is passed over in silence, so that no write stops half way."""
    op, files, name = step.op, meant(plan, step), str(step.target)
    plan.files += len(files)
    if not files or len(files) > op.files or (not op.undo and is_spared(plan, step, files)):
        return
    if step.proposer:
        plan.put_setting(PROPOSED, name, encode((step.proposer, now)))
        plan.tally.leaves += 1
        plan.amended += files
        return
    if plan.setting(PROPOSED, name):
        plan.put_setting(PROPOSED, name, b"")
    for key, entry in files:
        if op.undo:
            restore(plan, key, entry)
        else:
            _delete(plan, step, key, entry, Deletion(now, pruned=op.prunes))


def is_spared(plan: Overlay, step: DeleteStep, files: Files) -> bool:
    key, first = files[0]
    if is_linked(first) and _is_in_an_index(plan, key, first):
        return True
    if not step.op.prunes:
        return False
    spoiled = (plan.logged(it, step.op.seen, PROJECT_BYTES) for it in _SPOILING)
    if any(key[:PROJECT_BYTES] in it for it in spoiled):
        return True  # a version that was to stay may be of no use now
    project, release = plan.project(first, key)[1], plan.release(first, key)[1]
    if any(is_removed(entry, release) for _, entry in files):
        return True
    if is_linked(first):
        return first.version in _tagged_since(plan, step.op.seen)
    return bool(project and first.version in project.tags.values())


def _is_in_an_index(plan: Overlay, key: bytes, manifest: Entry) -> bool:
    return any(it.is_stored for _, it in images.users(plan, key, manifest))


def _tagged_since(plan: Overlay, seen: int) -> set[str]:
    """By the log, since nothing leads from an image to its tags."""
    if (known := plan.tagged_since.get(seen)) is None:
        lines = (plan.view.at(key) for _, key in plan.view.acts_from("tag", version_key(seen + 1)))
        events = (it for each in lines for it in each if isinstance(it, AuditEvent))
        known = plan.tagged_since[seen] = {it.detail.rpartition(" = ")[2] for it in events}
        new = (it for value in plan.changes.values() for it in leaves_in(value))
        known.update(it.links.points_to for it in new if type(it) is Release and it.links)
    return known


def _within(plan: Overlay, key: bytes, entry: Entry) -> Iterator[tuple[bytes, Entry]]:
    """An index's platforms, and the signatures of a manifest. Each is read in its turn."""
    links = images.links_of(plan, key, entry) if is_linked(entry) else None
    for digest in links.variants + links.referrers if links else ():
        plan.files += 1
        yield from images.beside(plan, entry, [digest], MANIFEST)


def _delete(plan: Overlay, step: DeleteStep, key: bytes, entry: Entry, deletion: Deletion) -> None:
    project = plan.project(entry, key)[1]
    is_copy = project and project.upstream and not entry.is_own
    gone = replace(entry, state=State.SEEN if is_copy else State.DELETED, gone=deletion)
    if is_linked(entry):
        mark(plan, key, gone)
    else:
        plan.amend(key, gone)
    note_unfreed(plan, gone)
    for at, inner in _within(plan, key, entry):
        is_tagged = inner.digest in step.op.tagged
        is_tagged = is_tagged or inner.version in _tagged_since(plan, step.op.seen)
        if inner.is_stored and not (is_tagged or _is_in_an_index(plan, at, inner)):
            _delete(plan, step, at, inner, deletion)


def note_unfreed(plan: Overlay, entry: Entry) -> None:
    assert entry.deletion
    saved = plan.setting(UNFREED, name := f"{entry.ecosystem}/{entry.project}")
    since = min(entry.deletion.time, decode(saved, Unfreed).since if saved else 1 << 62)
    plan.put_setting(UNFREED, name, encode(Unfreed(since, plan.version)))


def restore(plan: Overlay, key: bytes, entry: Entry) -> None:
    """A file whose bytes are kept. An image of ours comes back only whole."""
    if entry.state is State.DELETED and is_linked(entry) and not _is_whole(plan, key, entry):
        return
    mark(plan, key, entry.restored)
    for at, inner in _within(plan, key, entry):
        if inner.is_kept:
            restore(plan, at, inner)


def _is_whole(plan: Overlay, key: bytes, manifest: Entry) -> bool:
    links = images.links_of(plan, key, manifest)
    parts = images.beside(plan, manifest, links.parts, BLOB)
    variants = images.beside(plan, manifest, links.variants, MANIFEST)
    return all(it.has_bytes for _, it in parts + variants) and all(
        it.is_stored or _is_whole(plan, at, it) for at, it in variants
    )


def is_pruned_copy(entry: Entry) -> bool:
    """Of an upstream's file. It is freed only once upstream has shown it again. Layers follow."""
    is_pruned = entry.deletion and entry.deletion.pruned
    return bool(is_pruned) and entry.state is State.SEEN and not images.is_part(entry)


def unprune(plan: Overlay, key: bytes, like: Entry) -> None:
    plan.files += 1
    entry = plan.find(key, like)
    if entry and entry.is_kept and entry.deletion and entry.deletion.pruned:
        restore(plan, key, entry)


def free(plan: Overlay, key: bytes, like: Entry, now: int) -> None:
    """If its time is up. What upstream has removed since it was pruned comes back instead."""
    entry = plan.find(key, like)
    if not (entry and (deletion := entry.deletion) and entry.is_kept):
        return
    if deletion.pruned and is_removed(entry, plan.release(entry, key)[1]):
        restore(plan, key, entry)
    elif images.is_part(entry) and (user := _needing(plan, key, entry)):
        later = replace(deletion, time=user.deletion.time if user.deletion else now)
        plan.amend(key, replace(entry, gone=later))
    elif deletion.time + keeping_seconds(plan) <= now:
        if any(plan.setting(LOST_SETTINGS, it.digest.hex()) for it in entry.attachments):
            entry = bare(entry)
        plan.amend(key, replace(entry, gone=replace(deletion, freed=now)))
        plan.put_setting(*FREED_IN, b"%d" % plan.version)


def bare(entry: Entry) -> Entry:
    """For a freed file whose attachments may be lost. Nobody would ever bring those back."""
    return replace(entry, manifest=None, metadata=None)


def _needing(plan: Overlay, key: bytes, part: Entry) -> Entry | None:
    return next((it for _, it in images.users(plan, key, part) if it.has_bytes), None)


def unfreed_projects(view: View) -> Iterator[tuple[Target, Unfreed]]:
    for name, value in view.settings(UNFREED).items():
        if value:
            kind, _, project = name.partition("/")
            yield Target(kind, project), decode(value, Unfreed)
