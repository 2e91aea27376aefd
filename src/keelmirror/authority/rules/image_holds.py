"""How people's holds on an index reach its variants, and how their releases do.

- A hold on its name covers them in that repository. Each looks for it in the indexes above.
- A hold on its bytes is stored on the bytes of each, at any depth, with its digest as `via`.
- An exemption from the repository's hold is stored on all that the image has.
"""

from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.ecosystems.generic import UBIQUITOUS
from keelmirror.ecosystems.linked import (
    MANIFEST,
    digest_in,
    file_by_digest,
    is_linked,
    version_of,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Links,
    Release,
    Tombstone,
    tombstone_key,
)
from keelmirror.wire.writes import MAX_REASON

MAX_NOTES = 16  # on one config
File = tuple[bytes, Entry]


def peoples(*leaves: Leaf | None, status: HoldStatus = HoldStatus.ACTIVE) -> list[Hold]:
    holds: Iterator[Hold] = (hold for leaf in leaves for hold in getattr(leaf, "holds", ()))
    return [it for it in holds if it.source is HoldSource.PERSON and it.status is status]


def _named(plan: Overlay, file: File) -> tuple[Entry, Release]:
    return file[1], plan.release(file[1], file[0])[1]


def was_decided_on(plan: Overlay, file: File) -> bool:
    """Whether it has ever had a hold or an exemption of its own."""
    stop = plan.stop_of(file[1].digest)
    return any(it.holds for it in _named(plan, file)) or type(stop) is HeldBytes


def reaching(plan: Overlay, index: File, variant: File) -> list[Hold]:
    """The holds on an index that cover a variant beside it, and are not stored on that."""
    if not was_decided_on(plan, index):
        return []
    ended = peoples(*_named(plan, variant), status=HoldStatus.ENDED)
    released = max((it.since for it in ended if it.via == index[1].version), default=0)
    holds = Target.of(index[1]).holds(_named(plan, index))
    holds = [it for it in holds if it.proposer or it.since >= released]
    own = plan.stop_of(variant[1].digest)
    if not (type(own) is HeldBytes and any(digest_in(it.via) for it in own.holds)):
        holds += peoples(plan.stop_of(index[1].digest))  # earlier releases stored none below
    return holds


def pass_to_bytes(plan: Overlay, index: Entry, links: Links, holds: list[Hold]) -> list[bytes]:
    """Give each variant's bytes one hold for the index's own, and those that it has from above.
    Returns the variants that it changed.

    That of a proposed revocation has no date, so no release of the variant comes after it.
    """
    from_above = [it for it in holds if digest_in(it.via)]
    own = [it for it in peoples(HeldBytes(index.digest, tuple(holds))) if it not in from_above]
    via, changed = version_of(index.digest), []
    reason = "; ".join(dict.fromkeys(it.reason for it in own))[:MAX_REASON]
    is_dated = all(it.since and not it.proposer for it in own)
    since = max((it.since for it in own if is_dated), default=0)
    new = [Hold(HoldSource.PERSON, "", reason, via=via, since=since)] if own else []
    for digest in _below(plan, index, links.variants, lambda _: True):
        if type(stop := plan.stop_of(digest) or HeldBytes(digest)) is not HeldBytes:
            continue
        kept, old = stop.holds, [it for it in stop.holds if it.via == via]
        is_released = any(it.status is HoldStatus.ENDED and 0 < since < it.since for it in old)
        if old != new and not is_released:
            kept = *(it for it in kept if it.via != via), *new
        for hold in from_above:  # the index may have been read, or released, since that was placed
            if all(0 < it.since < hold.since for it in kept if it.via == hold.via):
                kept = *(it for it in kept if it.via != hold.via), hold
        if kept != stop.holds:
            plan.amend(tombstone_key(digest), replace(stop, holds=kept))
            changed.append(digest)
    return changed


def unrevoked(plan: Overlay, index: Entry, variants: Iterable[bytes]) -> list[bytes]:
    """Some variants, with what is within each revoked one in its place."""

    def is_revoked(digest: bytes) -> bool:
        return type(plan.stop_of(digest)) is Tombstone

    return [it for it in _below(plan, index, variants, is_revoked) if not is_revoked(it)]


def has_passed_on(plan: Overlay, index: File) -> bool:
    """Whether its bytes are held, which only its variants show once it is revoked."""
    links = (is_linked(index[1]) and _named(plan, index)[1].links) or Links()
    stops = map(plan.stop_of, unrevoked(plan, index[1], links.variants))
    return any(it.via == index[1].version for it in peoples(*stops))


def _below(
    plan: Overlay, index: Entry, variants: Iterable[bytes], enters: Callable[[bytes], bool]
) -> list[bytes]:
    """With those within them at any depth. Few need the slower look in other repositories."""
    seen = set(found := list(dict.fromkeys(variants)))
    for digest in filter(enters, found):
        ((_, release),) = _releases(plan, index, [digest])
        if not (release.links and release.links.contents):
            files = (it for it in plan.entries_of(digest) if is_linked(it[1]))
            if file := next((it for it in files if it[1].filename == MANIFEST), None):
                release = _named(plan, file)[1]
        below = dict.fromkeys((release.links or Links()).variants)
        found += (it for it in below if it not in seen)
        seen.update(below)
    return found


def note_on_config(plan: Overlay, manifest: Entry, links: Links) -> None:
    """And on the top layer, of a stopped manifest. A runtime's copy may have no other digest left
    to ask by.
    """
    for config in (it for it in links.parts[:1] + links.parts[1:][-1:] if it not in UBIQUITOUS):
        stop = plan.stop_of(config) or HeldBytes(config)
        note = Hold(HoldSource.PERSON, status=HoldStatus.ENDED, via=str(Target.of(manifest)))
        if type(stop) is HeldBytes:
            notes = [it for it in stop.holds if replace(it, via=note.via) == note != it]
            others = (it for it in stop.holds if it != note and it not in notes)
            if note not in stop.holds:
                holds = *others, *notes[1 - MAX_NOTES :], note
                plan.put(tombstone_key(config), replace(stop, holds=holds))


def pass_exemption(plan: Overlay, file: File, links: Links) -> None:
    """An upstream's blobs get it too, or those that nobody has pulled could not be admitted."""
    (key, entry), named = file, _named(plan, file)
    if not (exemptions := peoples(*named, status=HoldStatus.EXEMPT)):
        return
    project, exemption = plan.project(entry, key)[1], max(exemptions, key=lambda it: it.since)
    if not (project and peoples(project)) or Target.of(entry).holds([*named, project]):
        return
    for at, release in _releases(
        plan, entry, links.contents if project.upstream else links.variants
    ):
        own = [it for it in release.holds if it.source is HoldSource.PERSON and not it.via]
        if all(it.status is HoldStatus.ENDED and it.since < exemption.since for it in own):
            others = (it for it in release.holds if it not in own)
            plan.amend(at, replace(release, holds=(*others, exemption)))


def end_exemptions(plan: Overlay, index: Entry, variants: Iterable[bytes], seen: int) -> None:
    """For a hold on an index, as of the version `seen`: what was released in it is held again."""
    for key, release in _releases(plan, index, variants):
        ended = [it for it in peoples(release, status=HoldStatus.EXEMPT) if not 0 < seen < it.since]
        if ended:
            kept = tuple(it for it in release.holds if it not in ended)
            plan.amend(key, replace(release, holds=kept))


def _releases(
    plan: Overlay, beside: Entry, digests: Iterable[bytes]
) -> Iterator[tuple[bytes, Release]]:
    for digest in digests:
        file = file_by_digest(Target.of(beside), digest, MANIFEST)
        yield plan.release(file, file.prefix)


def release_bytes(
    plan: Overlay, digest: bytes, seen: int, is_meant: Callable[[str], object] = digest_in
) -> bool:
    """End what indexes have passed to a variant. Returns whether any has ended since `seen`."""
    if type(stop := plan.stop_of(digest)) is not HeldBytes:
        return False
    ending = [it for it in peoples(stop) if is_meant(it.via) and 0 < it.since <= (seen or it.since)]
    holds = (
        replace(it, status=HoldStatus.ENDED, since=plan.version) if it in ending else it
        for it in stop.holds
    )
    plan.amend(tombstone_key(digest), stop := replace(stop, holds=tuple(holds)))
    return bool(ending) or _has_ended_since(stop, seen)


def release_name(plan: Overlay, variant: File, indexes: Iterable[File], seen: int) -> bool:
    """As `release_bytes`, for holds on the names of indexes. An ended hold records each."""
    key, release = plan.release(variant[1], variant[0])
    before = release
    for index in indexes:
        named, via = peoples(*_named(plan, index)), index[1].version
        holds = [it for it in reaching(plan, index, variant) if it in named]
        if holds and not any(it.proposer or 0 < seen < it.since for it in holds):
            record = Hold(HoldSource.PERSON, status=HoldStatus.ENDED, via=via, since=plan.version)
            others = (it for it in release.holds if it.via != via)
            plan.amend(key, release := replace(release, holds=(*others, record)))
    return release != before or _has_ended_since(release, seen)


def _has_ended_since(leaf: Leaf, seen: int) -> bool:
    ended = peoples(leaf, status=HoldStatus.ENDED)
    return any(digest_in(it.via) and 0 < seen < it.since for it in ended)
