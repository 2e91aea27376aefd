"""What a merge must derive for images, since each history may know only some of their manifests."""

from collections.abc import Iterator
from functools import partial

from msgspec.structs import replace

from keelmirror.authority.rules import deleting, image_holds, images
from keelmirror.authority.rules.marking import add, drop_part, mark, sweep
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Edit
from keelmirror.authority.rules.unshared import Decision, Unshared
from keelmirror.authority.rules.upstream import hold_variants
from keelmirror.authority.serving.counting import blobs_named
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.linked import digest_in, variants_below
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    Blob,
    Entry,
    HeldBytes,
    Hold,
    HoldStatus,
    Leaf,
    State,
    Tombstone,
    tombstone_key,
)


def _files(view: View) -> Iterator[tuple[bytes, Entry]]:
    for kind in (it.name for it in ECOSYSTEMS.values() if it.by_digest):
        for name in view.projects(f"{kind}/"):
            rows = view.leaves(Target(kind, name.partition("/")[2]).prefix)
            yield from ((key, it) for key, it in rows if type(it) is Entry)


def parts(view: View) -> Iterator[tuple[bytes, Entry]]:
    return (it for it in _files(view) if images.is_part(it[1]))


def keep_if_used(key: bytes, part: Entry, needed: list[Blob], plan: Overlay) -> None:
    entry = plan.find(key, part) or part
    if not images.is_used(plan, key, part):
        if not entry.dropped:
            drop_part(plan, key, entry)
    elif entry.dropped:
        needed += blobs_named([part])
        add(plan, key, part)
    if part.gone or entry.gone:  # it follows its manifests, whichever history has deleted it
        settled = plan.find(key, part) or part
        mark(plan, key, settled)
        needed += {*blobs_named([now := plan.find(key, part) or part])} - {*blobs_named([settled])}
        if now.is_kept:
            deleting.note_unfreed(plan, now)


def indexes(view: View) -> Iterator[tuple[bytes, Entry]]:
    plan = Overlay(view)
    return (it for it in _files(view) if it[1].is_stored and images.links_of(plan, *it).variants)


def keep_variants(key: bytes, index: Entry, needed: list[Blob], plan: Overlay) -> None:
    """One history may have deleted what the other has put into an index."""
    for at, variant in images.variants_beside(plan, key, index):
        if variant.deletion and (stored := images.needed(variant)) != variant:
            needed += {*blobs_named([stored])} - {*blobs_named([variant])}
            mark(plan, at, stored)


def unread_variants(revoker: View, reader: View, held: list[str]) -> Iterator[Edit]:
    """Hold what one history knows to be in an index that only the other has revoked, unread."""
    for key, index in _files(reader):
        revoked = revoker.tombstone(index.digest) if index.digest else None
        if not revoked or revoked == reader.tombstone(index.digest):
            continue
        variants = images.links_of(Overlay(reader), key, index).variants
        if variants and not variants_below(revoker, Target.of(index)).digests:
            yield Edit(partial(_hold, index, variants, revoked, held))


def _hold(
    index: Entry, variants: tuple[bytes, ...], revoked: Tombstone, held: list[str], plan: Overlay
) -> None:
    names = (str(Target(digest=it)) for it in hold_variants(plan, index, variants, revoked))
    held += [it for it in names if it not in held]


def _decisions(view: View, did: Unshared, digest: bytes) -> list[Decision]:
    """About a manifest, by any of its names."""
    keys = [tombstone_key(digest)]
    for key, entry in view.entries_of(digest):
        keys += key, Overlay(view).release(entry, key)[0]
    return [it for key in keys for it in did.decisions.get(key, ())]


def _has_held(view: View, did: Unshared, via: str) -> bool:
    return any(it.holds for it in _decisions(view, did, digest_in(via) or b""))


def released_above(
    view: View, did: Unshared, stop: Leaf | None, others_did: Unshared, others: Leaf | None
) -> Iterator[Hold]:
    """What the other history still has on a variant's bytes, of an index that this has released.

    Once the index is revoked, marking has no holds left to derive that from.
    """
    if type(stop) is not HeldBytes:
        return
    for hold in image_holds.peoples(others):
        index, is_shared = digest_in(hold.via), 0 < hold.since < min(did.first, others_did.first)
        if index and is_shared and all(it.via != hold.via for it in stop.holds):
            is_released = not all(it.holds for it in _decisions(view, did, index))
            if is_released and not _has_held(view, others_did, hold.via):
                yield hold


def drop_passed(hold: Hold, variants: list[bytes], plan: Overlay) -> None:
    """From all at once, or an inner index would pass it on again."""
    for stop in map(plan.stop_of, variants):
        if type(stop) is HeldBytes:
            kept = tuple(it for it in stop.holds if it != hold)
            plan.amend(tombstone_key(stop.digest), replace(stop, holds=kept))
    for digest in variants:
        sweep(plan, Target(digest=digest))


def released_variants(
    ours: View, ours_did: Unshared, theirs: View, theirs_did: Unshared
) -> Iterator[Edit]:
    """Repeat their releases of variants, since the merge has dated their indexes' holds anew."""
    for key, variant in _files(theirs) if theirs_did.decisions else ():
        if images.is_part(variant) or variant.standing is not State.ALLOWED:
            continue
        other = Overlay(theirs)
        by_name, by_bytes = (
            {
                it.via
                for it in image_holds.peoples(leaf, status=HoldStatus.ENDED)
                if digest_in(it.via)
                and not _has_held(ours, ours_did, it.via)
                and _reasons(ours, it.via) <= _reasons(theirs, it.via)
            }
            for leaf in (other.release(variant, key)[1], other.stop_of(variant.digest))
        )
        if (by_name or by_bytes) and _decisions(theirs, theirs_did, variant.digest):
            yield Edit(partial(_release, key, variant, by_name, by_bytes, ours.version))


def _reasons(view: View, version: str) -> set[str]:
    """Of people's holds on an index. Those that a merge has placed have no line."""
    plan, digest = Overlay(view), digest_in(version) or b""
    named = (
        it for key, file in view.entries_of(digest) for it in (file, plan.release(file, key)[1])
    )
    return {it.reason for it in image_holds.peoples(plan.stop_of(digest), *named)}


def _release(
    key: bytes, variant: Entry, by_name: set[str], by_bytes: set[str], seen: int, plan: Overlay
) -> None:
    file = key, plan.find(key, variant) or variant
    indexes = [it for it in images.indexes_above(plan, *file) if it[1].version in by_name]
    image_holds.release_name(plan, file, indexes, seen)
    image_holds.release_bytes(plan, variant.digest, seen, by_bytes.__contains__)
    sweep(plan, Target(digest=variant.digest))
