"""How the stop of a manifest reaches its copies, which have the same contents and another digest.

Pushing again often writes a new manifest, with a date or with recompressed layers. What stays is an
image's configuration, which names every layer, or all the blobs of an artifact. A stop is stored on
`copies_digest` of those, where each manifest looks for it.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from keelmirror.authority.rules import image_holds
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import StopStep
from keelmirror.ecosystems.generic import UBIQUITOUS
from keelmirror.ecosystems.linked import (
    Kind,
    copies_digest,
    copies_digests,
    holds_for_copy,
    in_any_compression,
    version_of,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.node.diff_ids import UNPACKED as UNPACKED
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


def record(plan: Overlay, layer: bytes, unpacked: bytes) -> None:
    """Only for a digest that a node has computed from the bytes, and never a publisher's word."""
    plan.put_setting(UNPACKED, layer.hex(), unpacked)


def stop_other_compressions(
    plan: Overlay, step: StopStep, unpacked: bytes, *, was_stopped: bool
) -> None:
    """After the stop of a layer. A revocation becomes a tombstone at `in_any_compression`.

    Otherwise an ended hold there leads to the layer's own leaf, which says if it is still stopped.
    A digest that no file has gets that too, since it may be a diff ID.
    For a token with prefixes it has those as its `versions`, and counts only in their repositories.
    """
    layer = step.target.digest or b""
    if is_listed := plan.count_naming(layer):
        record(plan, layer, unpacked)
    key = tombstone_key(digest := in_any_compression(unpacked))
    stop = plan.stop_of(digest) or HeldBytes(digest)
    if unpacked in UBIQUITOUS or type(stop) is not HeldBytes:
        return
    if is_listed and not step.limited and type(plan.stop_of(layer)) is Tombstone:
        if step.op.action == "revoke":  # a hold must not make a team's revocation everyone's
            plan.amend(key, Tombstone(digest, step.op.reason))
        return
    via, names = version_of(layer), step.limited.stoppable if step.limited else ()
    old = next((it for it in stop.holds if it.via == via), None)
    if old and was_stopped and names:  # the earlier stop still reaches what it did
        names = old.versions and tuple(dict.fromkeys(old.versions + names))
    note = Hold(HoldSource.PERSON, status=HoldStatus.ENDED, versions=names, via=via)
    plan.put(key, replace(stop, holds=(*(it for it in stop.holds if it is not old), note)))
