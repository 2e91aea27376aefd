"""Keeping each file's state equal to what the stops that cover it say.

An install proves only the file's own entry, so a stop counts as saved once this is done (P3).
"""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from keelmirror.authority.overlay import Overlay
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.verify.leaves import (
    Blob,
    Entry,
    HeldBytes,
    Hold,
    Leaf,
    Source,
    State,
    Status,
    Tombstone,
    tombstone_key,
)
from keelmirror.wire.writes import ENTRY_FILES

SWEEPS = "sweeps"  # the settings that say, by target, at which key an unfinished one goes on


def mark(plan: Overlay, key: bytes, entry: Entry) -> None:
    """Store a file in the state that its stops give it, and pass those on to its bytes."""
    named = [entry, *plan.owners(key)]
    stop = _stop_of_bytes(plan, entry, named) if entry.digest else None
    spread = stop is not None and plan.amend(tombstone_key(entry.digest), stop)
    _restate(plan, key, entry, named)
    if spread:
        sweep(plan, Target(digest=entry.digest))


def _stop_of_bytes(plan: Overlay, entry: Entry, named: list[Leaf]) -> Tombstone | HeldBytes | None:
    """Revocations and advisories stop the bytes under every name. Other holds stop one name."""
    old, target = plan.stop_of(entry.digest), Target.of(entry)
    if isinstance(old, Tombstone):
        return old
    if entry.state is State.REVOKED:
        return Tombstone(entry.digest, entry.reason)
    ruling = target.ruling(named)
    if ruling.state is State.REVOKED:
        return Tombstone(entry.digest, ruling.reason)
    if not (old or ruling.stopped):
        return None
    via = str(target)
    holds = [hold for hold in old.holds if hold.via != via] if old else []
    advisories = (hold for hold in target.holds(named) if hold.source is Source.ADVISORY)
    holds += [Hold(*hold.owner, hold.reason, via=via) for hold in advisories]
    if old and set(holds) == set(old.holds):
        return old
    return HeldBytes(entry.digest, tuple(holds)) if old or holds else None


def _restate(plan: Overlay, key: bytes, entry: Entry, named: list[Leaf]) -> None:
    if entry.state is not State.REVOKED:
        stop = plan.stop_of(entry.digest) if entry.digest else None
        target = Target.of(entry).with_digest(entry.digest)
        state, reason, _ = target.ruling([*named, stop] if stop else named)
        if state is not State.REVOKED and entry.state is State.SEEN:
            state = State.SEEN  # only admission gives it bytes
        entry = replace(entry, state=State.ALLOWED if state is State.UNLISTED else state)
        entry = replace(entry, reason=reason)
    # P4 has no exception for bytes that describe another file, so that file does without them.
    if _is_stopped(plan, entry.metadata):
        entry = replace(entry, metadata=None)
    if _is_stopped(plan, entry.manifest):
        entry = replace(entry, manifest_stopped=True)
    plan.amend(key, entry)


def _is_stopped(plan: Overlay, blob: Blob | None) -> bool:
    stop = blob and plan.stop_of(blob.digest)
    return bool(stop and Target(digest=stop.digest).ruling([stop]).stopped)


def sweep(
    plan: Overlay, target: Target, files: Iterable[tuple[bytes, Entry]] | None = None
) -> None:
    """Mark all of a target's files: as many as fit in this version, and the rest in later ones."""
    if files is None:
        files = plan.files_of(target) if target.project else plan.naming(target.digest or b"")
    last = b""
    for count, (key, entry) in enumerate(files):
        if count >= ENTRY_FILES and key != last:
            # In the catalog, so that the next leader finishes what this one could not.
            plan.put_setting(SWEEPS, str(target), key)
            plan.unfinished.append(target)
            return
        entry, last = plan.find(key, entry) or entry, key  # a twin may have changed it since
        plan.files += count > 0
        if target.project:
            mark(plan, key, entry)
        else:
            _restate(plan, key, entry, [entry, *plan.owners(key)])


def resume(plan: Overlay, target: Target) -> None:
    """Go on with a sweep, unless another write has finished it."""
    if start := plan.setting(SWEEPS, str(target)):
        plan.put_setting(SWEEPS, str(target), b"")
        if target.project:
            sweep(plan, target, plan.files_from(target, start))
        else:
            sweep(plan, target, [it for it in plan.naming(target.digest or b"") if it[0] >= start])


def unfinished(plan: Overlay) -> Iterator[Target]:
    return (parse_target(name) for name, start in plan.view.settings(SWEEPS).items() if start)


def active(holds: Iterable[Hold]) -> list[Hold]:
    return [hold for hold in holds if hold.status is Status.ACTIVE]
