"""Revoked files whose bytes are not, for the sake of another name that has them.

An advisory's word does not revoke what is published here, and nobody has agreed to erase bytes
that became known only after the revocation. A person's later revocation reaches them.
"""

from msgspec.structs import replace

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    Entry,
    FileRole,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    State,
    Tombstone,
)
from keelmirror.wire.writes import Stop


def spared(plan: Overlay, entry: Entry) -> Entry:
    """An ended hold with a `via` stops nothing, and records the version in which this was done."""
    via = str(Target.of(entry))
    record = Hold(HoldSource.PERSON, status=HoldStatus.ENDED, via=via, since=plan.version)
    holds = *(it for it in entry.holds if not it.via), record
    return replace(entry, role=FileRole.SHARED, holds=holds)


def is_reached(plan: Overlay, op: Stop, entry: Entry) -> bool:
    """Whether a revocation reaches the bytes of a file that was spared before it was decided."""
    if op.advised or entry.role is FileRole.CODE or not entry.digest:
        return False
    return was_spared(entry, plan.stop_of(entry.digest), op.seen)


def was_spared(entry: Entry, stop: Tombstone | HeldBytes | None, by: int) -> bool:
    """Of a file that counts as shared: whether it is code whose bytes were spared by a version."""
    if entry.disputed or type(stop) is Tombstone:
        return False
    if record := next((it for it in entry.holds if it.via), None):
        return not 0 < by < record.since
    # 0.4.0 kept no record. A small jar's role is as its content showed, so there the holds tell.
    holds = stop.holds if type(stop) is HeldBytes and entry.state is State.REVOKED else ()
    has_passed = any(it.via == str(Target.of(entry)) for it in holds)
    return has_passed or ecosystem(entry.ecosystem).role(entry) is FileRole.CODE
