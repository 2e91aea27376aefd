"""What a merge must derive for images, since each history may know only some of their manifests."""

from collections.abc import Iterator
from functools import partial

from keelmirror.authority import images
from keelmirror.authority.counting import blobs_named
from keelmirror.authority.marking import add, drop_part
from keelmirror.authority.overlay import Overlay
from keelmirror.authority.steps import Edit
from keelmirror.authority.upstream import hold_variants
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.linked import variants_below
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Blob, Entry, Tombstone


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
