"""The proofs that one call rests on, and the last check before it releases anything."""

from collections.abc import Iterable

from keelmirror.verify.beats import Statement
from keelmirror.verify.facts import Facts, ProvedLeaves
from keelmirror.verify.leaves import Leaf
from keelmirror.verify.state import TrustedState


class Evidence:
    def __init__(self, state: TrustedState, facts: Facts) -> None:
        self._state, self._facts = state, facts
        self.findings: dict[bytes, ProvedLeaves] = {}  # by prefix
        self.use_facts = True
        # The `access` of the beat under which the names were found readable, if it has any names.
        self.access: bytes | None = None
        self._floor = 0, 0
        self.require_head()

    def require_head(self) -> None:
        """From now on, what does not roll forward must be proved at a version this new (P1)."""
        if head := self._state.head:
            self._floor = head.keys, head.version

    def usable(self, found: ProvedLeaves | None) -> bool:
        head = self._state.head
        if found is None or head is None or found.keys != head.keys:
            return False
        if found.rolls and self.use_facts:
            return self._facts.holds(found)
        # Under a stream of writes, the head may move on before any proof arrives.
        return found.record == head.record or (
            (found.keys, found.version) >= self._floor and self._state.is_recent(found.dated)
        )

    def lacking(self, prefixes: Iterable[bytes]) -> list[bytes]:
        """Those without a usable finding."""
        head, get = self._state.head, self.findings.get
        keys, record = (head.keys, head.record) if head else (None, None)
        return [
            key
            for key in prefixes
            if not (it := get(key))
            or not ((it.record == record and it.keys == keys) or self.usable(it))
        ]

    def leaves(self, prefixes: Iterable[bytes]) -> list[Leaf]:
        return [leaf for prefix in prefixes for leaf in self.findings[prefix].leaves]

    def stands(self) -> bool:
        """Whether every finding is still usable. One that was proved at the head is."""
        head = self._state.head
        at_head = (head.keys, head.record) if head else None
        return all(
            self.usable(it) for it in self.findings.values() if (it.keys, it.record) != at_head
        )

    @property
    def has_old_access(self) -> bool:
        """Whether the rules for who may read have changed since."""
        head = self._state.head
        return head is not None and self.access not in (None, head.access)

    def permits_release(self, head: Statement) -> bool:
        """Whether verdicts on these findings may be acted on now, by a beat that was the head."""
        state, saved = self._state, self._state.on_disk
        if not (state.head and saved and state.head.keys == saved.keys == head.keys):
            return False
        return (
            saved.index >= head.index  # P1: not even a crash takes this client back before it
            and not state.staleness(head)  # P3: what it lacks was saved under 90 s ago
            and self.stands()  # P1: and no newer beat has put a finding in doubt
            and not self.has_old_access
        )
