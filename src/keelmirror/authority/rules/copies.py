"""How the stop of a manifest reaches its copies, which have the same contents and another digest.

Pushing again often writes a new manifest, with a date or with recompressed layers. What stays is an
image's configuration, which names every layer, or all the blobs of an artifact. A stop is stored on
`copies_digest` of those, where each manifest looks for it.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from keelmirror.authority.rules import image_holds
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.ecosystems.linked import (
    Kind,
    copies_digest,
    copies_digests,
    holds_for_copy,
    version_of,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Links,
    State,
    Tombstone,
    tombstone_key,
)
from keelmirror.verify.verdict import Verdict
from keelmirror.wire.writes import MAX_REASON


def stops_of(plan: Overlay, copy: Entry, links: Links) -> Iterator[Verdict]:
    for stop in map(plan.stop_of, copies_digests(links.parts)):
        if type(stop) is Tombstone:
            yield Verdict(State.REVOKED, stop.reason)
        for hold in holds_for_copy(stop, Target.of(copy)) if type(stop) is HeldBytes else ():
            yield Verdict(State.HELD, f"{hold.reason} (a copy of {hold.via})"[:MAX_REASON])


def pass_holds(plan: Overlay, entry: Entry, links: Links, by_name: list[Hold]) -> bool:
    """A hold reaches the copies wherever it reaches the manifest: in its repository if it is on a
    name, and in all if it is on the bytes. Returns whether that has changed anything.
    """
    own, name, changed = plan.stop_of(entry.digest), str(Target.of(entry).release), False
    sources = {name: by_name}
    if type(own) is not Tombstone:  # which has replaced the holds on the bytes, and ended none
        sources[entry.version] = image_holds.peoples(own)
    passed = [
        Hold(HoldSource.PERSON, "", holds[0].reason or "held", via=via)
        for via, holds in sources.items()
        if holds
    ]
    for digest in copies_digests(links.parts):
        if type(stop := plan.stop_of(digest) or HeldBytes(digest)) is HeldBytes:
            kept = [it for it in stop.holds if it.via not in sources]
            new = kept + passed * (digest == copies_digest(entry.origin, links.parts))
            if set(new) != set(stop.holds):
                changed |= plan.put(tombstone_key(digest), replace(stop, holds=tuple(new)))
    return changed


def to_mark(plan: Overlay, kind: str, parts: tuple[bytes, ...]) -> Target:
    """A blob that all the copies have, and few others do."""
    return Target(digest=parts[0] if kind == Kind.IMAGE else min(parts, key=plan.count_naming))


def note_layer(plan: Overlay, layer: bytes, unpacked: bytes) -> None:
    """An ended hold leads from `unpacked` to a held layer, whose own leaf says if it still is."""
    note = Hold(HoldSource.PERSON, status=HoldStatus.ENDED, via=version_of(layer))
    if type(stop := plan.stop_of(unpacked) or HeldBytes(unpacked)) is HeldBytes:
        others = (it for it in stop.holds if it != note)
        plan.put(tombstone_key(unpacked), replace(stop, holds=(*others, note)))
