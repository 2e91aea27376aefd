"""Two signed beats that cannot both be of one history: the authority has lost saved writes."""

from collections.abc import Sequence

import msgspec

from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Leaf, Packed, Setting
from keelmirror.verify.records import Record

# A repair or a restore starts this far above every version that a node has, and at no less than
# the version of its date. Writes alone never take a version that far.
REPAIR_MARGIN = 160_000
VERSIONS_PER_MS = 16  # so the margin is 10 s, and a Count lasts until the year 2109
# Settings, by the date to which a fast clock was put back: the later dates that it had signed.
MISDATED = "misdated beats"


class Fork(Packed, frozen=True):
    repaired: int  # only a later repair reaches this version
    signers: tuple[bytes, ...]  # of the beat that contradicts the client's head

    @classmethod
    def of(cls, head: Statement, other: Statement, signers: tuple[bytes, ...]) -> "Fork":
        version, dated = max(head.version, other.version), min(head.dated, other.dated)
        # The date in milliseconds is out of reach until a restore, and any release's repair has it.
        of_date = dated if version < dated else VERSIONS_PER_MS * dated
        # Half, since a client may have seen versions that no node still has.
        return cls(max(version + REPAIR_MARGIN // 2, of_date), signers)


class Suspicion(Packed, frozen=True):
    """A beat that `may_be_signed_again`, and the fork that it is if so."""

    fork: Fork
    dated: int
    is_open: bool = True
    head: Statement | None = None  # the client's, at the time
    is_overtaken: bool = False  # a later beat has come without the records that would settle it

    def joined(self, other: "Suspicion | None") -> "Suspicion":
        if other is None:
            return self
        if (other.fork, other.dated) == (self.fork, self.dated):
            return max(self, other, key=lambda it: (not it.is_open, it.is_overtaken))
        return max(self, other, key=lambda it: (it.is_open, it.is_overtaken))


def leads(old: Statement, new: Statement, records: Sequence[Record]) -> bool | None:
    """Whether two beats are of one history, or None if the records stop short of the old one."""
    previous, wanted = {record.hash: record.previous for record in records}, new.record
    for _ in range(new.version - old.version):
        if wanted not in previous:
            return None
        wanted = previous[wanted]
    return wanted == old.record


def is_misdated(suspicion: Suspicion, leaves: Sequence[Leaf]) -> bool:
    """Whether a catalog says that the suspect beat was signed before the client's own.

    A second history begins after that one's date, so no clock of it is put back so far.
    """
    settings = (it for it in leaves if type(it) is Setting and it.group == MISDATED and it.value)
    return any(
        suspicion.head
        and int(it.name) <= suspicion.head.dated
        and suspicion.dated in msgspec.msgpack.decode(it.value, type=list[int])
        for it in settings
    )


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
