"""Facts: proved answers that say "these files are allowed", rolled forward through records."""

from collections.abc import Iterable, Sequence
from itertools import chain, islice

import msgspec

from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import RELEASE_BYTES, Entry, Leaf, Packed, own_key
from keelmirror.verify.records import DOUBT_BYTES, EVERY_FILE, Record
from keelmirror.verify.verdict import allowed_files, unfinished_releases

MAX_FACTS = 100_000
KEPT_RECORD_BYTES = 64 << 10


class ProvedLeaves(msgspec.Struct, frozen=True, gc=False):
    """The leaves under a prefix, as of one version."""

    leaves: Sequence[Leaf]
    version: int
    record: bytes  # that version's hash
    keys: int  # the version of the root that it was proved under
    rolls: bool  # a file or a release, all allowed: true for as long as no record doubts it
    dated: int = 0  # of the beat that it was proved under


def finding(prefix: bytes, leaves: Sequence[Leaf], says: Statement) -> ProvedLeaves:
    allowed = len(allowed_files(leaves))
    is_all = allowed == len(leaves) or (
        allowed == sum(type(leaf) is Entry for leaf in leaves) and not unfinished_releases(leaves)
    )
    rolls = allowed > 0 and is_all and _is_of_files(prefix)
    return ProvedLeaves(leaves, says.version, says.record, says.keys, rolls, says.dated)


def _is_of_files(prefix: bytes) -> bool:
    """A file or a release, and not the key of what is said of a release, which no record doubts."""
    return len(prefix) >= RELEASE_BYTES and prefix != own_key(prefix[:RELEASE_BYTES])


def _doubted(leaves: Iterable[Leaf], doubts: set[bytes]) -> bool:
    return any(type(leaf) is Entry and leaf.digest[:DOUBT_BYTES] in doubts for leaf in leaves)


class SavedFacts(Packed, frozen=True):
    version: int = 0
    record: bytes = b""
    facts: dict[bytes, list[Leaf]] = {}
    dropped: list[bytes] = []
    records: list[Record] = []
    keys: int = 1


class Facts:
    """All are as of one version, and were proved under one root."""

    def __init__(self, stored: SavedFacts) -> None:
        self.version, self._record, self._keys = stored.version, stored.record, stored.keys
        self._facts: dict[bytes, list[Leaf]] = dict(stored.facts)
        self._dropped = dict.fromkeys(stored.dropped)  # prefixes whose files are probably cached
        self._records = {record.hash: record for record in stored.records}
        self._weight = sum(record.weight for record in self._records.values())
        self._head = b""
        self._starts: set[bytes] | None = None  # of the facts' digests, until they change
        self._doubts: dict[bytes, set[bytes] | None] = {}
        self.unsaved = False
        self.with_holds = set[bytes]()  # prefixes that this process has learnt, which may warn

    def advance(self, head: Statement, says: Statement, records: Sequence[Record]) -> None:
        """Take the records that lead up to a verified beat, and roll on to the newest one."""
        if head.keys != self._keys:  # stolen keys could have signed any catalog under any record
            self._drop(list(self._facts))
            self.version, self._record, self._keys, self._head = 0, b"", head.keys, b""
        wanted, known = says.record, len(self._records)
        linked = []
        for record in reversed(records):
            if record.hash != wanted:
                break
            linked.append((wanted, record))
            wanted = record.previous
        self._weight += sum(record.weight for key, record in linked if key not in self._records)
        self._records.update(reversed(linked))
        if head.record == self._head and len(self._records) == known:
            return
        self._head, self._doubts = head.record, {}
        self.unsaved |= len(self._records) > known
        doubts = self.doubts_since(self._record)
        if doubts is not None and self._record != head.record:
            if doubts and not doubts.isdisjoint(self._digest_starts()):
                self._drop([key for key, leaves in self._facts.items() if _doubted(leaves, doubts)])
            self.version, self._record, self.unsaved = head.version, head.record, True
        while self._weight > KEPT_RECORD_BYTES:
            self._weight -= self._records.pop(next(iter(self._records))).weight

    def _digest_starts(self) -> set[bytes]:
        """Most revocations concern no fact, and a burst brings many beats."""
        if self._starts is None:
            leaves = chain.from_iterable(self._facts.values())
            self._starts = {it.digest[:DOUBT_BYTES] for it in leaves if type(it) is Entry}
        return self._starts

    def doubts_since(self, record: bytes) -> set[bytes] | None:
        """What was doubted between a version and the head. None unless records tie the two."""
        if record not in self._doubts:
            at, between = self._head, []
            while at != record and (step := self._records.get(at)):
                between.append(step)
                at = step.previous
            doubts = set().union(*(step.doubted() for step in between)) if at == record else None
            self._doubts[record] = None if doubts and EVERY_FILE in doubts else doubts
        return self._doubts[record]

    def holds(self, found: ProvedLeaves) -> bool:
        """Whether a finding is true at the head."""
        if found.keys != self._keys:
            return False
        if found.record == self._head:
            return True
        doubts = self.doubts_since(found.record) if found.rolls else None
        return doubts is not None and not _doubted(found.leaves, doubts)

    def get(self, prefix: bytes) -> ProvedLeaves | None:
        """A fact that covers a prefix, which counts only if it `holds`."""
        leaves = self._facts.get(prefix) or self._facts.get(prefix[:RELEASE_BYTES])
        if not (leaves and _is_of_files(prefix)):
            return None
        return ProvedLeaves(leaves, self.version, self._record, self._keys, True)

    def familiar(self, prefix: bytes) -> bool:
        """Whether a prefix was ever a fact here."""
        return prefix in self._dropped or prefix in self._facts

    def learn(self, head: Statement, findings: Iterable[tuple[bytes, ProvedLeaves]]) -> None:
        new: dict[bytes, list[Leaf]] = {
            key: [*allowed_files(found.leaves)]
            for key, found in findings
            if found.rolls and self.holds(found)
        }
        if not new:
            return
        if self._record != head.record:
            self._drop(list(self._facts))
            self.version, self._record = head.version, head.record
        self._facts.update(new)
        self.with_holds.update(
            key for key, leaves in new.items() if leaves and getattr(leaves[0], "holds", None)
        )
        self._starts = None
        self._drop(list(islice(self._facts, max(0, len(self._facts) - MAX_FACTS))))
        self.unsaved = True

    def _drop(self, prefixes: Iterable[bytes]) -> None:
        self._starts = None
        for prefix in prefixes:
            del self._facts[prefix]
            self._dropped[prefix] = None
        for prefix in list(islice(self._dropped, max(0, len(self._dropped) - MAX_FACTS))):
            del self._dropped[prefix]

    def saved(self) -> SavedFacts:
        dropped = [prefix for prefix in self._dropped if prefix not in self._facts]
        records = [*self._records.values()]
        return SavedFacts(self.version, self._record, self._facts, dropped, records, self._keys)
