"""Keeping each file's state equal to what the stops that cover it say.

An install proves only the file's own entry, so a stop counts as saved once this is done (P3).
`deferral.py` has the one exception.
"""

from collections import OrderedDict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from keelmirror.authority.rules import copies, image_holds, images, policy
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.sparing import spared, was_spared
from keelmirror.ecosystems.linked import BLOB, MANIFEST, digest_in, is_linked
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.verify.leaves import (
    RELEASE_BYTES,
    Blob,
    Entry,
    FileRole,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    State,
    Tombstone,
    tombstone_key,
)
from keelmirror.verify.verdict import Verdict
from keelmirror.wire.writes import ENTRY_FILES, MAX_REASON

SWEEPS = "sweeps"  # the settings that say, by target, at which key an unfinished one goes on
DEFERRALS = "deferrals"  # by version: who has been saving tombstones ahead of their files since
MANY_USERS = 100  # of a layer
STATED = "upstream states this digest for the revoked"  # starts the reason of such a hold


def add(plan: Overlay, key: bytes, entry: Entry) -> None:
    """As `mark`, for a file whose attachments may be new."""
    entry = _without_stopped(plan, entry)
    if images.is_part(entry) and not entry.dropped:  # its manifest may be still to come
        ruling = images.part_ruling(plan, key, entry) or images.of_bytes(plan, entry.digest)
        plan.amend(key, _in_state(entry, ruling))
    else:
        mark(plan, key, entry)


def mark(plan: Overlay, key: bytes, entry: Entry) -> None:
    """Store a file in the state that its stops give it, and pass those on to its bytes."""
    entry = policy.judge(plan, key, entry)
    leaves = [entry, *plan.judging(file := Target.of(entry), key)]
    if not entry.was_admitted and _is_internal(plan.project(entry, key)[1]):
        plan.amend(key, dropped(entry))  # its name has been taken over
        return
    if is_linked(entry) and not entry.dropped:
        _mark_linked(plan, key, entry)
        return
    old = plan.stop_of(entry.digest) if entry.digest else None
    by_name = file.ruling(leaves)
    if entry.state is State.REVOKED:
        by_name = Verdict(State.REVOKED, entry.reason)
    if not (entry.digest and (old or by_name.stopped)):
        plan.amend(key, _in_state(entry, by_name))
        return
    if by_name.state is State.REVOKED and is_only_stated(plan, key, entry):
        entry = hold_stated(plan, entry, by_name.reason)
        old = plan.stop_of(entry.digest)
    stop = _stop_of_bytes(entry, by_name, leaves, old)
    unobtainable = entry.disputed and type(stop) is HeldBytes
    if _stops_more(stop, old) and not unobtainable and is_disputed(plan, key, entry):
        plan.amend(key, _in_state(set_aside(entry), by_name))
        return
    spread = stop and plan.amend(tombstone_key(entry.digest), stop)
    new = isinstance(stop, Tombstone) and stop is not old
    plan.amend(key, entry := _in_state(entry, by_name) if new else _restated(plan, key, entry))
    if spread and (others := plan.others_naming(key, entry)):
        sweep(plan, Target(digest=entry.digest), others)
    elif old and plan.setting(SWEEPS, str(bytes_ := Target(digest=entry.digest))):
        plan.unfinished.append(bytes_)  # as an earlier attempt at this stop may have left it


def _mark_linked(plan: Overlay, key: bytes, entry: Entry) -> None:
    """And what follows by the rules of `images`: all that fits in this version, and the rest later.

    Each target that waits is a file, a digest for all that name it, or a version for its users.
    """
    if images.is_part(entry):
        _mark_part(plan, key, entry)
        return
    full = plan.files + ENTRY_FILES
    waiting = OrderedDict.fromkeys(_mark_manifest(plan, key, entry, full))
    while waiting:
        target = waiting.popitem(last=False)[0]
        swept = (
            target if target.filename else Target(digest=target.digest or digest_in(target.version))
        )
        for at, other in _following(plan, target):
            if plan.files >= full:
                put_off(plan, swept, b"" if target.project else at)
                break
            plan.files += 1
            if is_linked(other) and not images.is_part(other):
                waiting |= dict.fromkeys(_mark_manifest(plan, at, other, full))
            else:
                _mark_for(plan, swept, at, other)


def _following(plan: Overlay, target: Target) -> Iterator[tuple[bytes, Entry]]:
    if target.digest:
        yield from plan.naming_from(target.digest, b"")
        return
    key = (file := replace(target, filename=MANIFEST)).prefix
    for entry in (it for it in plan.at(key) if type(it) is Entry and file.names(it)):
        yield from [(key, entry)] if target.filename else images.users(plan, key, entry)


def _mark_manifest(plan: Overlay, key: bytes, entry: Entry, full: int) -> list[Target]:
    """With its blobs. Returns what to mark next."""
    file, bytes_, following = Target.of(entry), Target(digest=entry.digest), []
    links, ruling = images.links_of(plan, key, entry), images.ruling(plan, key, entry)
    plan.files += 6 + len(links.contents) // 2
    old, before = plan.stop_of(entry.digest), plan.find(key, entry)
    is_new, was_deleted = bool(links.variants) and not before, before and before.deletion
    stop = _stop_of_bytes(entry, ruling, [entry, *plan.owners(key)], old)
    if stop and plan.amend(tombstone_key(entry.digest), stop):
        following += [bytes_] * (plan.count_naming(entry.digest) > bool(plan.find(key, entry)))
        ruling = ruling if type(stop) is Tombstone else images.ruling(plan, key, entry)
    if plan.amend(key, entry := _in_state(entry, ruling)):
        following.append(file.release)
        for at, part in images.beside(plan, entry, links.parts, BLOB):
            if entry.state is State.ALLOWED:  # so nothing in it is stopped
                plan.amend(at, _in_state(images.needed(part), ruling))
            elif (
                was_deleted and not entry.is_stored and plan.count_naming(part.digest) > MANY_USERS
            ):
                continue  # or each of them would have all the others read
            elif plan.files < full:
                _mark_part(plan, at, part, stopped=key)
            else:
                put_off(plan, Target.of(part))
    elif plan.setting(SWEEPS, str(bytes_)):
        plan.unfinished.append(bytes_)  # as an earlier attempt at this stop may have left it
    if ruling.stopped:
        image_holds.note_on_config(plan, entry, links)
    # A tombstone takes the place of holds, which an index that is only now read has yet to pass on.
    if held := next((it for it in (stop, old) if type(it) is HeldBytes), None):
        passed = image_holds.pass_to_bytes(plan, entry, links, [*held.holds])
        following += [Target(digest=it) for it in passed]
    if links.parts:
        by_name = images.holds_by_name(plan, key, entry) if ruling.stopped else []
        if copies.pass_holds(plan, entry, links, by_name):
            following.append(copies.to_mark(plan, entry.origin, links.parts))
    if image_holds.was_decided_on(plan, (key, entry)) or (is_new and ruling.stopped):
        image_holds.pass_exemption(plan, (key, entry), links)
        following += [Target.of(it) for _, it in images.variants_beside(plan, key, entry)]
    return following


def _mark_part(plan: Overlay, key: bytes, part: Entry, stopped: bytes = b"") -> None:
    if ruling := images.part_ruling(plan, key, part, stopped):
        plan.amend(
            key, _in_state(part if ruling.state is State.REVOKED else images.needed(part), ruling)
        )
    elif deleted := images.as_deleted_part(plan, key, part):
        plan.amend(key, _in_state(*deleted))
    elif user := next(plan.containing(part.digest, stopped[:RELEASE_BYTES] or key), None):
        drop_part(plan, key, part)
        at, release = plan.release(part, key)  # for a pull that is under way
        if user[1].state is State.REVOKED and not release.links and release.state is State.ALLOWED:
            plan.put(at, replace(release, reason=user[1].reason))
    else:  # a push in several parts has yet to bring its manifest
        plan.amend(key, _in_state(part, images.of_bytes(plan, part.digest)))


def drop_part(plan: Overlay, key: bytes, part: Entry) -> None:
    """One that no manifest needs any more. If its own bytes are revoked, its entry says so."""
    plan.files += 1
    if State.REVOKED in (part.state, (ruling := images.of_bytes(plan, part.digest)).state):
        plan.amend(key, _in_state(part, ruling))
    else:
        plan.put(key, dropped(part))
        plan.doubt(part.digest)


def pass_on(plan: Overlay, key: bytes, entry: Entry) -> None:
    """As `mark`, for a file that is not to have an entry."""
    leaves = plan.judging(file := Target.of(entry), key)
    # It is not among a named upstream's own files, which an advisory may spare.
    leaves = [replace(it, source="") if type(it) is Project else it for it in leaves]
    stop = _stop_of_bytes(entry, file.ruling(leaves), leaves, plan.stop_of(entry.digest))
    if stop and plan.amend(tombstone_key(entry.digest), stop):
        sweep(plan, Target(digest=entry.digest))


def is_disputed(plan: Overlay, key: bytes, entry: Entry) -> bool:
    """Whether a stop would reach another name by a digest that only upstream vouches for.

    Such a file is stopped without its digest, which intake then learns from its bytes.
    If it cannot get those, the stated digest is held, but never revoked.
    """
    if not entry.unchecked or type(plan.stop_of(entry.digest)) is Tombstone:
        return False
    return any(it.state is not State.REVOKED for _, it in plan.others_naming(key, entry))


def is_only_stated(plan: Overlay, key: bytes, entry: Entry) -> bool:
    """Whether a revocation would reach bytes that no other name has, on upstream's word alone."""
    is_new = entry.role is FileRole.CODE and type(plan.stop_of(entry.digest)) is not Tombstone
    return entry.unchecked and is_new and not is_disputed(plan, key, entry)


def hold_stated(plan: Overlay, entry: Entry, reason: str) -> Entry:
    """For a file that is being revoked. Once intake has hashed it, that hold ends or becomes a
    tombstone.
    """
    stop = plan.stop_of(entry.digest) or HeldBytes(entry.digest)
    if type(stop) is HeldBytes:
        reason = f"{STATED} {Target.of(entry).release}: {reason}"[:MAX_REASON]
        hold_bytes(plan, stop, [Hold(HoldSource.PERSON, "", reason, since=plan.version)])
    return spared(plan, replace(entry, origin=f"sha256:{entry.digest.hex()}"))


def hold_bytes(plan: Overlay, stop: HeldBytes, holds: list[Hold]) -> None:
    joined = {(it.owner, it.via): it for it in (*stop.holds, *holds, *active(stop.holds))}
    plan.amend(tombstone_key(stop.digest), replace(stop, holds=tuple(joined.values())))


def set_aside(entry: Entry) -> Entry:
    """A file without its stated digest, which becomes `Entry.disputed`."""
    return replace(entry, digest=b"", origin=f"sha256:{entry.digest.hex()}")


def _stops_more(new: Tombstone | HeldBytes | None, old: Tombstone | HeldBytes | None) -> bool:
    if isinstance(new, HeldBytes):
        known = {hold.via for hold in old.holds} if isinstance(old, HeldBytes) else set()
        return any(hold.via not in known for hold in new.holds)
    return new != old


def _is_internal(project: Project | None) -> bool:
    return bool(project and not project.upstream)


def dropped(entry: Entry) -> Entry:
    names = entry.ecosystem, entry.project, entry.version, entry.filename
    holds = tuple(it for it in entry.holds if it.source is not HoldSource.POLICY)
    return Entry(*names, b"", 0, state=State.SEEN, gone=True, holds=holds)


def _stop_of_bytes(
    entry: Entry, by_name: Verdict, leaves: list[Leaf], old: Tombstone | HeldBytes | None
) -> Tombstone | HeldBytes | None:
    """Revocations, proposals of one and advisories stop the bytes under every name. Other holds
    stop one name.
    """
    if isinstance(old, Tombstone):
        return old
    if by_name.state is State.REVOKED and entry.role is FileRole.CODE:
        return Tombstone(entry.digest, by_name.reason)
    via = str(Target.of(entry))
    holds = [hold for hold in old.holds if hold.via != via] if old else []
    holds += holds_for_bytes(entry, leaves, old)
    if old and set(holds) == set(old.holds):
        return old
    return HeldBytes(entry.digest, tuple(holds)) if old or holds else None


def holds_for_bytes(
    entry: Entry, leaves: list[Leaf], old: Tombstone | HeldBytes | None
) -> list[Hold]:
    """The holds on a file that are also holds on its bytes: the advisories', which spare what is
    published here, and that of a revocation which awaits a second person. A review's adds nothing
    to the advisories'. Bytes that were spared get no proposal but a person's later one.
    """
    holds, via = (file := Target.of(entry)).holds(leaves), str(file)
    advised = [it for it in holds if it.source is HoldSource.ADVISORY]
    proposals = [it for it in holds if it.proposer and (it.claimed or not advised)]
    passed: dict[tuple[HoldSource, str], Hold] = {}
    for it in (*advised, *proposals):
        hold = Hold(*it.owner, it.reason, via=via)
        if (
            entry.role is FileRole.CODE
            or (type(old) is HeldBytes and hold in old.holds)
            or (it.source is HoldSource.ADVISORY and was_spared(entry, old, 0))
            or (it.proposer and it.claimed and was_spared(entry, old, it.since))
        ):
            passed.setdefault(hold.owner, hold)
    return [*passed.values()]


def _restated(plan: Overlay, key: bytes, entry: Entry) -> Entry:
    stop = plan.stop_of(entry.digest)
    if type(stop) is Tombstone:
        return _in_state(entry, Verdict(State.REVOKED, stop.reason))
    leaves = [entry, *plan.judging(file := Target.of(entry), key), *filter(None, [stop])]
    return _in_state(entry, file.with_digest(entry.digest).ruling(leaves))


def _in_state(entry: Entry, ruling: Verdict) -> Entry:
    if entry.state is State.REVOKED:
        return entry
    state = ruling.state if ruling.stopped else State.ALLOWED
    if entry.state in (State.SEEN, State.DELETED) and state is not State.REVOKED:
        state = entry.state  # only a write of its own gives it bytes
    return replace(entry, state=state, reason=ruling.reason)


def _without_stopped(plan: Overlay, entry: Entry) -> Entry:
    """P4 has no exception for bytes that describe another file, so that file does without them."""
    if _is_stopped(plan, entry.metadata):
        entry = replace(entry, metadata=None)
    return replace(entry, manifest_stopped=True) if _is_stopped(plan, entry.manifest) else entry


def _is_stopped(plan: Overlay, blob: Blob | None) -> bool:
    stop = blob and plan.stop_of(blob.digest)
    return bool(stop and Target(digest=stop.digest).ruling([stop]).stopped)


def sweep(
    plan: Overlay, target: Target, files: Iterable[tuple[bytes, Entry]] | None = None
) -> None:
    """Mark all of a target's files: as many as fit in this version, and the rest in later ones."""
    if files is None:
        files = plan.naming_from(target.digest, b"") if target.digest else plan.files_of(target)
    last, full = b"", plan.files + ENTRY_FILES - 1
    for key, entry in files:
        if plan.files >= full and last and key != last:
            put_off(plan, target, key)
            return
        plan.files += bool(last)
        entry, last = plan.find(key, entry) or entry, key  # a twin may have changed it since
        _mark_for(plan, target, key, entry)


def _mark_for(plan: Overlay, target: Target, key: bytes, entry: Entry) -> None:
    if target.project:
        mark(plan, key, entry)
    elif is_linked(entry):
        mark(plan, key, _without_stopped(plan, entry))
    elif entry.digest == target.digest:
        plan.amend(key, _restated(plan, key, entry))
    else:  # the file itself is not stopped, so no count or line of the log has it
        plan.put(key, _without_stopped(plan, entry))


def put_off(plan: Overlay, target: Target, start: bytes = b"") -> None:
    """Leave a sweep from a key on to later versions. It is in the catalog, for the next leader."""
    start = start or (target.prefix if target.project else b"\0")
    earlier = plan.setting(SWEEPS, str(target))
    plan.put_setting(SWEEPS, str(target), min(start, earlier or start))
    plan.unfinished.append(target)


def free_bytes(plan: Overlay, entry: Entry) -> None:
    """End the holds that a file has passed on to a digest which has turned out not to be its."""
    stop, via = plan.stop_of(entry.digest), str(Target.of(entry))
    if type(stop) is HeldBytes:
        holds = tuple(hold for hold in stop.holds if hold.via != via)
        if not any(it.disputed for _, it in plan.files_of(Target(digest=stop.digest))):
            holds = tuple(_without_stated(plan, it) for it in holds)
        plan.amend(tombstone_key(stop.digest), replace(stop, holds=holds))
        sweep(plan, Target(digest=stop.digest))


def _without_stated(plan: Overlay, hold: Hold) -> Hold:
    """It is kept as an ended one, which a merge needs."""
    if hold.source is HoldSource.PERSON and hold.reason.startswith(STATED) and not hold.proposer:
        return replace(hold, status=HoldStatus.ENDED, since=plan.version)
    return hold


def free_former(plan: Overlay, target: Target) -> None:
    """Free the bytes of files that have no entries to mark, such as a public namesake's."""

    def stands(hold: Hold, digest: bytes) -> bool:
        file = parse_target(hold.via) if hold.via else None
        if not file or file.whole != target.whole:
            return True
        if hold.source is HoldSource.PERSON:
            leaves = [*plan.at(file.prefix), *plan.owners(file.prefix)]
            return any(it.proposer for it in file.holds(leaves))
        holds = file.with_digest(digest).holds(plan.owners(file.prefix))
        return hold.owner in {it.owner for it in holds}

    project = plan.project(target, target.prefix)[1]
    for stop in map(plan.stop_of, project.former if project else ()):
        if type(stop) is not HeldBytes:
            continue
        if (holds := tuple(it for it in stop.holds if stands(it, stop.digest))) != stop.holds:
            plan.amend(tombstone_key(stop.digest), replace(stop, holds=holds))
            sweep(plan, Target(digest=stop.digest))


def resume(plan: Overlay, target: Target) -> None:
    """Go on with a sweep, unless another write has finished it."""
    if start := plan.setting(SWEEPS, str(target)):
        plan.put_setting(SWEEPS, str(target), b"")
        if target.project:
            sweep(plan, target, plan.files_from(target, start))
        else:
            sweep(plan, target, plan.naming_from(target.digest or b"", start))


def unfinished(plan: Overlay) -> Iterator[Target]:
    names = {*plan.view.settings(SWEEPS), *plan.changed_settings(SWEEPS)}
    return (parse_target(name) for name in sorted(names) if plan.setting(SWEEPS, name))


def active(holds: Iterable[Hold]) -> list[Hold]:
    return [hold for hold in holds if hold.status is HoldStatus.ACTIVE]
