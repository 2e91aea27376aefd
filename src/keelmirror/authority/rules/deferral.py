"""Saving a very large revocation without rewriting its entries, which is done afterwards.

The tombstones go first, in the order of their keys. Then each bucket gets its files as pending
revocations, and with that the write is saved. If the leader is lost in between, a setting tells the
next one which tombstones may have files that are still allowed, and others tell it which
of them stand for whole versions. Closing such a version revokes its other files too.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import groupby
from operator import itemgetter

from keelmirror.authority.rules import migration, stopping
from keelmirror.authority.rules.auditing import AuditLog
from keelmirror.authority.rules.marking import DEFERRALS
from keelmirror.authority.rules.overlay import Overlay, Tally, digests_of
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Edit, Restate, Step, StopStep
from keelmirror.authority.rules.survey import PlainTarget
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.node.private_names import opened, sealed, secrets_of
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import (
    KEY_BYTES,
    RELEASE_BYTES,
    Entry,
    Pending,
    Release,
    State,
    Tombstone,
    Value,
    decode_value,
    encode_value,
    leaves_in,
    own_key,
    tombstone_key,
)
from keelmirror.verify.pending import restated
from keelmirror.verify.records import decode_delta
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.writes import ENTRY_FILES, MAX_LISTED, Set, Stop

# Settings, by a deferral's name and a version. For each release that has got its first tombstone,
# they have the starts of that digest and of the release's keys.
CLOSING = "closing"
MARK_BYTES = 16
PART_BYTES = 1_300_000  # of one version, which an urgent revocation waits for
ROW_BYTES = 70  # about, without its reason
BUCKET_BYTES = 1 << 20  # of pending revocations, which a mirror reads for one proof

# Its key, its target's position, the leaf, and marks for CLOSING. All are at hand, since the
# targets lie in another order, where each look-up would miss the processor's cache.
_TombstoneRow = tuple[bytes, int, Tombstone, bytes]


class Deferral:
    """The plain targets of one write, which were read at `version` or later.

    One that any other change has touched since goes back to the rules, as a step.
    """

    def __init__(self, ops: Sequence[Stop], version: int) -> None:
        self._ops, self._checked = ops, version
        self.waiting: dict[int, PlainTarget] = {}  # by position
        self.done: set[int] = set()  # those that were revoked already, which nothing can undo
        self.tally = Tally()  # of the whole write
        self._by_key: dict[bytes, PlainTarget] = {}  # by each tombstone's key and version's prefix
        # What is left to save, by the first bytes of its keys. Each is sorted in its turn.
        self._tombstones: list[list[_TombstoneRow]] = [[] for _ in range(256)]
        self._listed: list[list[tuple[bytes, int]]] = [[] for _ in range(256)]
        self._begun: set[int] = set()  # positions of which a tombstone is saved
        self._without_entry: set[int] = set()  # and those of digests that no file has
        self._unlogged: list[tuple[str, bytes]] = []  # files that another write has marked for it
        self._name = ""  # of its setting
        self.finished = self.has_entries = False
        self._with_entries = 0  # targets

    def add(self, targets: Iterable[PlainTarget]) -> None:
        """Of two that overlap, the second is left to the rules, and so overtakes the first."""
        by_key, tombstones = self._by_key, self._tombstones
        for target in targets:
            if not target.files:
                self.done.add(target.position)
                self.tally.hit([(b"", entry) for entry in target.revoked])
                continue
            if any(file.tombstone in by_key for file in target.files):
                continue
            self.waiting[target.position] = by_key[target.prefix] = target
            reason, release = self._ops[target.position].reason, target.prefix[:MARK_BYTES]
            for key, digest in sorted([(it.tombstone, it.digest) for it in target.files]):
                by_key[key], marks = target, release and digest[:MARK_BYTES] + release
                tombstones[key[1]].append((key, target.position, Tombstone(digest, reason), marks))
                release = b""
            if not (key := target.files[0].key):
                self._without_entry.add(target.position)
            else:
                self.has_entries = True
                self._with_entries += 1
                self._listed[key[0]].append((key[:2], target.position))

    def __contains__(self, position: int) -> bool:
        return position in self.waiting or position in self.done

    @property
    def has_begun(self) -> bool:
        return bool(self._begun)

    def size(self) -> tuple[int, int]:
        """About how many leaves are left to change, and the bytes of their deltas.

        A reason counts half, since no index or node of the tree grows with it.
        """
        listed = min(self._with_entries, len(self.waiting))
        leaves = len(self.waiting) + 2 * listed
        return leaves, leaves * (ROW_BYTES + KEY_BYTES + len(self._ops[0].reason) // 2)

    def next_size(self) -> tuple[int, int]:
        """The same, for one part."""
        leaves, size = self.size()
        return leaves, min(2 * size, PART_BYTES * 3 // 2)

    def overtaken(self, plan: Overlay) -> list[Step]:
        """Call it before each part."""
        positions: set[int] = set()
        for version in range(self._checked + 1, plan.version):
            if (delta := plan.view.delta(version)) is None:
                positions.update(self.waiting)
                break
            positions.update(self._touched((k, decode_value(v)) for k, v in decode_delta(delta)))
        self._checked = plan.version - 1
        positions.update(self._touched(plan.changes.items()))
        for target in filter(None, map(self.waiting.get, positions & self._begun)):
            for key in (file.key for file in target.files):
                if any(type(it) is Entry and it.state is State.REVOKED for it in plan.at(key)):
                    self._unlogged.append((self._ops[target.position].reason, key))
        return self._as_steps(sorted(positions))

    def _touched(self, changes: Iterable[tuple[bytes, Value]]) -> Iterator[int]:
        for key, value in changes:
            entries = (leaf for leaf in leaves_in(value) if type(leaf) is Entry)
            tombstones = (tombstone_key(it) for entry in entries for it in digests_of(entry))
            links = (it.links for it in leaves_in(value) if type(it) is Release and it.links)
            contents = (tombstone_key(it) for each in links for it in each.contents)
            for each in (key, key[:RELEASE_BYTES], *tombstones, *contents):
                if target := self._by_key.get(each):
                    yield target.position

    def _as_steps(self, positions: Iterable[int]) -> list[Step]:
        ops = [self._ops[at] for at in positions if self.waiting.pop(at, None)]
        return [StopStep(op, target := parse_target(op.target), target.prefix) for op in ops]

    def advance(self, plan: DeltaPlan, log: AuditLog, who: str) -> list[Step]:
        """Add a part, after which the plan must take nothing else. Returns steps to take next."""
        steps = []
        while self._unlogged:
            reason, key = self._unlogged.pop()
            log.note_revoked(reason, [key])
            plan.tally.changed += 1
        if self.waiting and any(self._tombstones):
            if self.has_entries and not self._name:
                self._name = str(plan.version)
                plan.put_setting(
                    DEFERRALS, self._name, encode(sealed(plan.secrets, Grant(who, ())).name)
                )
            self._save_tombstones(plan, log)
        elif self.waiting:
            steps = self._as_steps(self._save_pending(plan, log))
        if not (self.waiting or steps):
            if self._name:
                plan.put_setting(DEFERRALS, self._name, b"")
                _forget_closing(self._name, plan)
            self.finished = True
        if plan.changes:
            self._checked = plan.version
            if not len(plan.view):
                migration.set_format(plan, plan.format)
        return steps

    def _save_tombstones(self, plan: Overlay, log: AuditLog) -> None:
        """A digest without an entry is revoked by that alone, so it gets its line here."""
        room, closing = PART_BYTES, bytearray()
        for rows in filter(None, self._tombstones):
            rows.sort(key=itemgetter(0), reverse=True)
            while rows and room > 0:
                key, position, tombstone, marks = rows.pop()
                if position in self.waiting:
                    self._begun.add(position)
                    plan.changes[key] = tombstone
                    room -= ROW_BYTES + len(tombstone.reason)
                    closing += marks
                    if position in self._without_entry:
                        self._revoke(plan, log, self.waiting[position], tombstone.reason, {})
                        room -= KEY_BYTES
            if room <= 0:
                break
        if closing:
            plan.put_setting(CLOSING, f"{self._name} {plan.version}", bytes(closing))
        plan.tally.leaves += 1

    def _save_pending(self, plan: Overlay, log: AuditLog) -> list[int]:
        """Returns the positions for which their buckets have no room."""
        room, refused = PART_BYTES, []
        for listed in filter(None, self._listed):
            listed.sort()
            for bucket, group in groupby(listed, lambda row: row[0]):
                earlier = plan.view.pending(bucket)
                rows = dict(earlier.rows) if earlier else {}
                before, free = len(rows), BUCKET_BYTES - (len(earlier.encoded) if earlier else 0)
                for target in filter(None, [self.waiting.get(at) for _, at in group]):
                    reason = self._ops[target.position].reason
                    size = (len(target.files) + bool(target.prefix)) * (ROW_BYTES + len(reason))
                    if size > free:
                        refused.append(target.position)
                    else:
                        self._revoke(plan, log, target, reason, rows)
                        room, free = room - size, free - size
                if len(rows) > before:
                    plan.changes[bucket] = Pending(sorted(rows.items()))
                if room <= 0:
                    return refused
            listed.clear()
        return refused

    def _revoke(
        self,
        plan: Overlay,
        log: AuditLog,
        target: PlainTarget,
        reason: str,
        rows: dict[bytes, bytes],
    ) -> None:
        keys = []
        del self.waiting[target.position]
        count(plan, target)
        if target.prefix:
            ecosystem, project, version = target.names
            keys.append(key := own_key(target.prefix))
            rows[key] = encode_value(Release(ecosystem, project, version, State.REVOKED, reason))
        for file in target.files:
            keys.append(file.key or file.tombstone)
            if file.key:
                rows[file.key] = encode_value(Tombstone(file.digest, reason))
        plan.tally.leaves += len(keys)
        log.note_revoked(reason, keys)


def count(plan: Overlay, target: PlainTarget) -> None:
    """Add to the plan's tally the files that revoking a target hits."""
    tally = plan.tally
    if target.revoked:
        tally.hit([(b"", entry) for entry in target.revoked])
    for file in target.files:
        if file.key:
            tally.changed += 1
            tally.deferred += 1
            if len(tally.hits) < MAX_LISTED:
                tally.hits += [it for it in plan.at(file.key) if type(it) is Entry]


def interrupted(view: View) -> Iterator[tuple[str, list[Step]]]:
    """For each deferral that an earlier leader has left: whose it is, and the steps that end it."""
    for name, who in view.settings(DEFERRALS).items():
        if who:
            marks, steps = b"".join(_closing(view, name).values()), list[Step]()
            closing = {marks[at : at + MARK_BYTES] for at in range(0, len(marks), MARK_BYTES)}
            for digest in view.tombstones(int(name) - 1):
                steps.append(Restate(digest))
                if digest[:MARK_BYTES] in closing:
                    steps.append(Edit(partial(_close_release, digest, closing), revokes=True))
            steps.append(Edit(partial(_forget_closing, name)))
            grant = opened(secrets_of(view), Grant(decode(who, str), ()))
            yield grant.name, [*steps, Set(DEFERRALS, name, b"")]


def _closing(view: View, name: str) -> dict[str, bytes]:
    return {each: it for each, it in view.settings(CLOSING).items() if each.split()[0] == name}


def _forget_closing(name: str, plan: Overlay) -> None:
    for each in _closing(plan.view, name):
        plan.put_setting(CLOSING, each, b"")


def _close_release(digest: bytes, marks: set[bytes], plan: Overlay) -> None:
    """The one that had these bytes, which an upstream may have listed under another name since.

    0.5.0 marked only the digest, so then none is guessed. It had saved all the tombstones at once.
    """
    tombstone, rows = plan.view.tombstone(digest), [*plan.view.entries_of(digest)]
    entries = [entry for key, entry in rows if len(rows) == 1 or key[:MARK_BYTES] in marks]
    if tombstone and len(entries) == 1:
        release = Target.of(entries[0]).release
        op = Stop("revoke", str(release), tombstone.reason)
        stopping.stop(plan, StopStep(op, release, release.prefix))


def store_pending(plan: Overlay) -> None:
    """Rewrite the leaves of some buckets, which changes no verdict. The plan must be new."""
    for bucket in plan.view.pending_buckets():
        pending = plan.view.pending(bucket)
        assert pending
        rows = pending.rows[:ENTRY_FILES]
        stored = [row for key, _ in rows for row in plan.view.stored_rows(key)]
        plan.changes.update((key, decode_value(value)) for key, value in restated(stored, rows))
        plan.changes[bucket] = Pending(pending.rows[ENTRY_FILES:])
        if len(plan.changes) >= ENTRY_FILES:
            return
