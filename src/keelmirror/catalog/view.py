"""Reading one version of the catalog: its leaves, its proofs and its recent history."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from functools import cached_property
from hashlib import sha256
from heapq import merge
from itertools import chain, compress, count, groupby, takewhile
from struct import unpack
from typing import Any

import msgspec

from keelmirror.catalog import top, trie
from keelmirror.catalog.backlog import Backlog, split
from keelmirror.catalog.buckets import PendingTrie, hash_of
from keelmirror.catalog.placeholders import PLACEHOLDER, placeholder_key
from keelmirror.catalog.tables import (
    DIGEST_HINT,
    INDEX_ROW,
    RESTRICTIONS,
    SUM_BYTES,
    Row,
    Tables,
    checked,
    checksum,
    committed,
    node_reader,
    version_key,
)
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.disk import format_of, unseal
from keelmirror.errors import BadAnswer, Damaged
from keelmirror.trust.policy import SIGN_IN_SETTING
from keelmirror.trust.restrictions import Restrictions, read_restrictions
from keelmirror.verify import merkle
from keelmirror.verify.leaves import (
    FORMAT,
    KEY_BYTES,
    PROJECT_BYTES,
    RELEASE_BYTES,
    TOMBSTONES,
    Entry,
    Leaf,
    Project,
    Setting,
    State,
    Tombstone,
    decode_leaves,
    setting_key,
    settings_prefix,
    tombstone_key,
)
from keelmirror.verify.pending import restated
from keelmirror.verify.proofs import Branch, open_branch
from keelmirror.verify.records import Record, decode_record
from keelmirror.verify.verdict import Question, allowed_files, verdict

FORMAT_SETTING = "catalog", "format"
_STOPPED = State.HELD, State.REVOKED
CACHED_PENDING = 1024  # buckets
FEW_PENDING = 16  # rows, which are not worth a place there


class View:
    """A version that stays as it is while later ones are written. Keep it no longer than needed:
    the disk space of what was replaced since is reused only once it is dropped.
    """

    def __init__(
        self, txn: Any, tables: Tables, earlier: "View | None" = None, *, shares_tries: bool = True
    ) -> None:
        """It is quicker to build from an `earlier` version of the same tables."""
        self._txn = txn
        self._tables: Tables = tables
        earlier = earlier if earlier and earlier._tables is tables else None
        self._node = txn.cursor(tables.nodes).get  # a cursor looks on its last page first
        self._any_node = node_reader(txn, tables)
        self.record = decode_record(self._sealed(tables.meta, b"record") or b"")
        self.version = self.record.version
        self.mark = self._sealed(tables.meta, b"mark") or b""
        try:
            self.top, self._are_pending = self._read_top(earlier)
        except IndexError:
            raise Damaged("a bucket of the catalog is malformed") from None
        self.has_pending = 1 in self._are_pending
        self._tries: dict[bytes, PendingTrie] = (  # by hash, the latest used last
            earlier._tries if earlier and shares_tries and self.has_pending else {}
        )
        self.backlog: Backlog = self._read_backlog(earlier.backlog if earlier else Backlog())
        if self.top[1] != self.record.root:
            raise Damaged("the catalog's buckets do not match its root")

    def _read_top(self, earlier: "View | None") -> tuple[top.Top, bytearray]:
        """And for each bucket, whether it has pending revocations."""
        touched = self.touched(earlier.version) if earlier else None
        if earlier is None or touched is None:
            old, pending = top.empty_top(), bytearray(merkle.BUCKETS)
            rows = {merkle.bucket_of(k): v for k, v in self._txn.cursor(self._tables.buckets)}
        else:
            old, pending = earlier.top, earlier._are_pending.copy()
            rows = {bucket: self._bucket(bucket.to_bytes(2)) for bucket in touched}
        for bucket, row in rows.items():
            pending[bucket] = len(row) > merkle.REF_BYTES
        return top.updated(old, {k: hash_of(v) for k, v in rows.items()}) if rows else old, pending

    def _read_backlog(self, backlog: Backlog) -> Backlog:
        for key, row in self._range(self._tables.backlog, b"", version_key(backlog.version + 1)):
            content, own = unseal(FORMAT, row, "the catalog"), key if format_of(row) > 1 else b""
            if not content.startswith(own):
                raise Damaged("rows of the index of digests wait under the wrong version")
            backlog, _ = backlog.advance(int.from_bytes(key), split(content[len(own) :]))
        return backlog.advance(self.version)[0]

    def _bucket(self, number: bytes) -> bytes:
        reference: bytes = self._txn.get(number, b"", self._tables.buckets)
        return reference

    def _sealed(self, table: Any, key: bytes) -> bytes | None:
        row = self._txn.get(key, db=table)
        return None if row is None else unseal(FORMAT, row, "the catalog")

    def _range(self, table: Any, prefix: bytes, start: bytes = b"") -> Iterator[Row]:
        cursor = self._txn.cursor(table)
        if cursor.set_range(start or prefix):
            for key, row in cursor:
                if not key.startswith(prefix):
                    return
                yield key, row

    # Pending revocations.

    def pending(self, bucket: bytes) -> PendingTrie | None:
        if not self._are_pending[merkle.bucket_of(bucket)]:
            return None
        name = self._bucket(bucket)[merkle.REF_BYTES :]
        if not (found := self._tries.pop(name, None)):
            if not (encoded := self._sealed(self._tables.pending, bucket)):
                raise Damaged("a bucket's pending revocations are missing")
            found = PendingTrie(encoded)
        if len(found.rows) > FEW_PENDING:
            self._tries[name] = found
            if len(self._tries) > CACHED_PENDING:
                del self._tries[next(iter(self._tries))]
        return found

    def _pending_under(self, prefix: bytes) -> list[Row]:
        pending = self.pending(prefix[:2])
        return pending.under(prefix) if pending else []

    def pending_buckets(self) -> Iterator[bytes]:
        return (number.to_bytes(2) for number in compress(count(), self._are_pending))

    # Leaves, as the pending revocations leave them.

    def at(self, key: bytes) -> list[Leaf]:
        """The leaves with this key: one at most, unless names collide."""
        row = self._txn.get(key, db=self._tables.leaves)
        if self.has_pending and (pending := self._pending_under(key)):
            rows = restated([(key, checked(key, row))] if row else [], pending)
            return [leaf for _, value in rows for leaf in decode_leaves(value)]
        return [] if row is None else decode_leaves(checked(key, row))

    def proved(self, prefix: bytes) -> list[tuple[bytes, Leaf]]:
        """The leaves under a prefix, checked against the root. A damaged key could hide one."""
        try:
            bucket, rows, pending = open_branch(prefix, self.branch(prefix))
        except BadAnswer as error:
            raise Damaged(str(error)) from None
        if bucket != self.top[merkle.BUCKETS + merkle.bucket_of(prefix)]:
            raise Damaged("the catalog's leaves do not match its root")
        return [(key, it) for key, value in restated(rows, pending) for it in decode_leaves(value)]

    def surely_at(self, key: bytes) -> list[Leaf]:
        """As `at`, but the tree has to agree that there are none."""
        if not (leaves := self.at(key)) and self._walk(key)[2][merkle.KEY] == key:
            raise Damaged("a leaf of the catalog is missing")
        return leaves

    def rows(self, prefix: bytes = b"", start: bytes = b"") -> Iterator[Row]:
        """Keys and encoded leaves under a prefix, in key order, from the key `start` on."""
        rows = self.stored_rows(prefix, start)
        return self._restated(rows, prefix, start) if self.has_pending else rows

    def _restated(self, stored: Iterator[Row], prefix: bytes, start: bytes) -> Iterator[Row]:
        """A release at a time: whatever is pending belongs to one that has a stored file."""
        releases = groupby(stored, lambda row: row[0][:RELEASE_BYTES])
        for part, rows in releases if len(prefix) < RELEASE_BYTES else [(prefix, stored)]:
            yield from restated(rows, [row for row in self._pending_under(part) if row[0] >= start])

    def stored_rows(self, prefix: bytes = b"", start: bytes = b"") -> Iterator[Row]:
        """As the tries have them, so not for a verdict."""
        for key, row in self._range(self._tables.leaves, prefix, start):
            yield key, checked(key, row)

    def leaves(self, prefix: bytes = b"", start: bytes = b"") -> Iterator[tuple[bytes, Leaf]]:
        return ((key, it) for key, value in self.rows(prefix, start) for it in decode_leaves(value))

    def held(self, start: bytes = b"") -> Iterator[tuple[bytes, Leaf]]:
        """The leaves that have holds, or once had, in key order from the key `start` on."""
        for key, _ in self._range(self._tables.holds, b"", start):
            yield from ((key, leaf) for leaf in self.at(key))

    def bundlers(self) -> Iterator[Entry]:
        """Every file that bundles packages, or was never read for that, and maybe others."""
        for key, _ in self._range(self._tables.bundlers, b""):
            yield from (leaf for leaf in self.at(key) if type(leaf) is Entry)

    @property
    def format(self) -> int:
        return int(self.setting(*FORMAT_SETTING) or 1)

    @cached_property
    def restrictions(self) -> Restrictions:
        return read_restrictions(self.setting(*RESTRICTIONS))

    @cached_property
    def access_hash(self) -> bytes:
        """For beats. While it is the same, so is what each valid token may read."""
        if not self.restrictions:
            return b""
        rules = self.restrictions, self.setting(CLUSTER_SETTINGS, SIGN_IN_SETTING)
        return sha256(msgspec.msgpack.encode(rules)).digest()[:16]

    def shows(self, subject: bytes | str) -> bool:
        """Whether its reader may see a key or a name from the audit log."""
        return True

    def __len__(self) -> int:
        return int(self._txn.stat(self._tables.leaves)["entries"])

    def __bool__(self) -> bool:
        return True

    def setting(self, group: str, name: str) -> bytes | None:
        for leaf in self.at(setting_key(group, name)):
            if type(leaf) is Setting and (leaf.group, leaf.name) == (group, name):
                return leaf.value
        return None

    def settings(self, group: str) -> dict[str, bytes]:
        leaves = self.leaves(settings_prefix(group))
        return {it.name: it.value for _, it in leaves if type(it) is Setting and it.group == group}

    def projects(self, start: str = "", after: str = "") -> Iterator[str]:
        """Each `ecosystem/project` that starts so, in order."""
        first = max(start.encode(), after.encode() + b"\0" * bool(after))[:511]  # LMDB's limit
        rows = self._range(self._tables.names, start.encode(), first)
        return (name.decode(errors="replace") for name, _ in rows)

    def acts(self, action: str = "", before: bytes = b"") -> Iterator[Row]:
        """The positions and keys of the audit log's leaves, newest first."""
        prefix, cursor = action.encode() + b"\0", self._txn.cursor(self._tables.acts)
        later = cursor.set_range(prefix + (before or b"\xff" * 13))
        if cursor.prev() if later else cursor.last():
            for row in cursor.iterprev(values=False):
                if not row.startswith(prefix):
                    return
                yield row[len(prefix) : -KEY_BYTES], row[-KEY_BYTES:]

    def acts_from(self, action: str, start: bytes) -> Iterator[Row]:
        """As `acts`, oldest first."""
        prefix = action.encode() + b"\0"
        for row, _ in self._range(self._tables.acts, prefix, prefix + start):
            yield row[len(prefix) : -KEY_BYTES], row[-KEY_BYTES:]

    # Digests.

    def tombstone(self, digest: bytes) -> Tombstone | None:
        """If there is one, these bytes may be neither kept nor passed on (P4)."""
        return next((it for it in self.at(tombstone_key(digest)) if type(it) is Tombstone), None)

    def tombstones(self, after_version: int = 0) -> Iterator[bytes]:
        """The digests revoked since a version; after a bulk load, maybe earlier ones too."""
        rows = self._range(self._tables.tombstones, b"", version_key(after_version + 1))
        return (key[8:] for key, _ in rows)

    def naming(self, digest: bytes) -> Iterator[tuple[bytes, Entry]]:
        """Every entry with these bytes as its file or an attachment, and maybe others, or twice."""
        return ((key, leaf) for key, leaf in self.indexed(digest) if type(leaf) is Entry)

    def indexed(self, digest: bytes) -> Iterator[tuple[bytes, Leaf]]:
        """As `naming`, with the projects whose upstream's page it may be."""
        hint = digest[:DIGEST_HINT]
        indexed = (row for row, _ in self._range(self._tables.digests, hint))
        for key in (row[DIGEST_HINT:] for row in chain(indexed, self.backlog.find(hint))):
            yield from ((key, leaf) for leaf in self.at(key))

    def by_digest(self, start: bytes) -> Iterator[tuple[bytes, bytes]]:
        """The index of digests from a row on, as the start of a digest and a key that names it."""
        indexed = (row for row, _ in self._range(self._tables.digests, b"", start))
        for row in merge(indexed, self.backlog.onward(start)):
            yield row[:DIGEST_HINT], row[DIGEST_HINT:]

    def keys_naming(self, digest: bytes) -> list[bytes]:
        """The keys of those entries. No proof covers the index, so its checksum is tested."""
        hint, start = digest[:DIGEST_HINT], digest[:SUM_BYTES]
        cursor, last = self._txn.cursor(self._tables.digests), start.ljust(INDEX_ROW, b"\xff")
        keys = cursor.iternext(values=False) if cursor.set_range(start) else ()
        rows = list(takewhile(last.__ge__, keys))
        if checksum(rows) != int.from_bytes(self._txn.get(start, b"", self._tables.sums)):
            raise Damaged("the index of digests does not match its checksum")
        own = rows[bisect_left(rows, hint) : bisect_right(rows, hint.ljust(INDEX_ROW, b"\xff"))]
        return [row[DIGEST_HINT:] for row in chain(own, self.backlog.find(hint))]

    def entries_of(self, digest: bytes) -> list[tuple[bytes, Entry]]:
        """Every entry whose file has these bytes, with its key."""
        return list(dict.fromkeys(row for row in self.naming(digest) if row[1].digest == digest))

    def blob(self, digest: bytes) -> tuple[State, int] | None:
        """The verdict on some bytes, and their size. None if no node is meant to have them.

        An attachment goes with its file, and is needed before that is admitted. DELETED is for
        bytes that only replicas keep.
        """
        stops, files, kept = self.at(tombstone_key(digest)), [], None
        for _, entry in self.indexed(digest):
            if type(entry) is not Entry:
                if type(entry) is Project and entry.document and entry.document.digest == digest:
                    files.append(Entry("", "", "", "", digest, entry.document.size))
            elif entry.digest == digest and entry.deletion:
                kept = entry if entry.is_kept else kept
            elif entry.digest == digest and entry.state is not State.SEEN:
                files.append(entry)
            elif blob := next((it for it in entry.attachments if it.digest == digest), None):
                state = entry.state if entry.state in _STOPPED else State.ALLOWED
                files.append(Entry("", "", "", "", digest, blob.size, state=state))
            if allowed_files(files[-1:]):  # a million files may share one manifest
                break
        found = verdict(Question(digest=digest), [*stops, *files], None).state
        is_served = files and found in (State.ALLOWED, State.HELD)
        if kept and not is_served and not self.tombstone(digest):
            return State.DELETED, kept.size
        return (found, files[0].size if files else 0) if files or found is State.REVOKED else None

    def is_freed(self, digest: bytes) -> bool:
        """Whether only deleted files have named these bytes, and none needs them any more."""
        entries = (it for _, it in self.naming(digest) if digest in it.digests)
        return not self.blob(digest) and any(it.is_freed for it in entries)

    # Proofs.

    def _walk(self, prefix: bytes) -> tuple[bytes, bytes, bytes]:
        if not (bucket := self._bucket(prefix[:2])):
            return b"", b"", b""
        load = self._node if prefix < TOMBSTONES else self._any_node
        try:
            return trie.walk(bucket[: merkle.REF_BYTES], prefix, load)
        except (IndexError, TypeError):
            raise Damaged("a node of the catalog is missing") from None

    def branch(self, prefix: bytes) -> Branch:
        """The leaves under a prefix of at least two bytes, with their path to its bucket."""
        bits, siblings, subtree = self._walk(prefix)
        if not subtree:
            return Branch()
        rows: Iterable[Row]
        if subtree[0] < merkle.KEY_BITS:
            rows = ((key[len(prefix) :], value) for key, value in self.stored_rows(prefix))
        else:
            key = subtree[merkle.KEY]
            is_neighbour = not key.startswith(prefix[:PROJECT_BYTES])
            if is_neighbour and PLACEHOLDER in self.at(other := placeholder_key(key)):
                bits, siblings, _ = self._walk(key := other)
            value = checked(key, self._txn.get(key, b"", self._tables.leaves))
            rows = [(key.removeprefix(prefix), value)]
        pending = self.pending(prefix[:2])
        return Branch(bits, siblings, committed(rows), pending.branch(prefix) if pending else None)

    def proof(self, prefixes: Iterable[bytes], branches: list[msgspec.Raw]) -> bytes:
        """An encoded Proof, from the encoded branches of these prefixes."""
        path = top.shared_path(self.top.hashes, list(prefixes))
        return msgspec.msgpack.encode((branches, path))

    # Recent history. Each gives None for a version that is no longer kept.

    def record_of(self, version: int) -> Record | None:
        row = self._sealed(self._tables.records, version_key(version))
        return decode_record(row) if row else None

    def delta(self, version: int) -> bytes | None:
        return self._sealed(self._tables.deltas, version_key(version))

    def beat(self, version: int) -> bytes | None:
        """An encoded beat that names this version, if one was kept."""
        return self._sealed(self._tables.beats, version_key(version))

    def touched(self, after_version: int) -> set[int] | None:
        """The buckets that have changed since a version."""
        buckets: set[int] = set()
        for version in range(after_version + 1, self.version + 1):
            row = self._sealed(self._tables.touched, version_key(version))
            if row is None:
                return None
            buckets.update(unpack(f">{len(row) // 2}H", row))
        return buckets
