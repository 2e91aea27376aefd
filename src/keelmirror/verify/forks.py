"""Two signed beats that cannot both be of one history: the authority has lost saved writes."""

from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Packed

# A repair or a restore starts this far above every version that a node has, and at no less than
# its date in milliseconds. Writes alone never take a version to its date.
REPAIR_MARGIN = 1_000_000


class Fork(Packed, frozen=True):
    repaired: int  # only a later repair reaches this version
    signers: tuple[bytes, ...]  # of the beat that contradicts the client's head

    @classmethod
    def of(cls, head: Statement, other: Statement, signers: tuple[bytes, ...]) -> "Fork":
        # Half, since a client may have seen versions that no node still has.
        jumped = max(head.version, other.version) + REPAIR_MARGIN // 2
        return cls(max(jumped, min(head.dated, other.dated)), signers)


def contradict(one: Statement, other: Statement) -> bool:
    old, new = sorted((one, other), key=lambda each: each.index)
    if new.version == old.version:
        return new.record != old.record
    return new.version < old.version


def may_be_signed_again(says: Statement, head: Statement) -> bool:
    """An authority that went back signs its earlier indexes again, with later dates.

    A beat from before its clock was put back looks the same, so this proves nothing.
    """
    earlier = says.index < head.index and says.version < head.version
    return earlier and says.dated > head.dated + head.lifetime
