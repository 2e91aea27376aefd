"""Reading one version of the catalog: its leaves, its proofs and its recent history."""

from collections.abc import Iterable, Iterator
from itertools import chain
from struct import unpack
from typing import Any

import msgspec

from keelmirror.catalog import top, trie
from keelmirror.catalog.backlog import Backlog, split
from keelmirror.catalog.tables import (
    DIGEST_HINT,
    FORMAT,
    Row,
    Tables,
    checked,
    node_reader,
    version_key,
)
from keelmirror.disk import unseal
from keelmirror.errors import Damaged
from keelmirror.verify import merkle
from keelmirror.verify.leaves import (
    KEY_BYTES,
    TOMBSTONES,
    Entry,
    Leaf,
    Setting,
    State,
    Tombstone,
    decode_leaf,
    setting_key,
    settings_prefix,
    tombstone_key,
)
from keelmirror.verify.proofs import Branch
from keelmirror.verify.records import Record, decode_record


class View:
    """A version that stays as it is while later ones are written. Keep it no longer than needed:
    the disk space of what was replaced since is reused only once it is dropped.
    """

    def __init__(self, txn: Any, tables: Tables, earlier: "View | None" = None) -> None:
        self._txn, self._tables = txn, tables
        self._node = txn.cursor(tables.nodes).get  # a cursor looks on its last page first
        self._leaf = txn.cursor(tables.leaves)
        self.record = decode_record(self._sealed(tables.meta, b"record") or b"")
        self.version = self.record.version
        self.mark = self._sealed(tables.meta, b"mark") or b""
        try:
            self.top = self._read_top(earlier)
        except IndexError:
            raise Damaged("a bucket of the catalog is malformed") from None
        self.backlog: Backlog = self._read_backlog(earlier.backlog if earlier else Backlog())
        if self.top[1] != self.record.root:
            raise Damaged("the catalog's buckets do not match its root")

    def _read_top(self, earlier: "View | None") -> top.Top:
        touched = self.touched(earlier.version) if earlier else None
        if earlier is None or touched is None:
            rows = self._txn.cursor(self._tables.buckets)
            return top.updated(
                top.empty_top(), {merkle.bucket_of(k): v[merkle.HASH] for k, v in rows}
            )
        hashes = {bucket: self._bucket(bucket.to_bytes(2))[merkle.HASH] for bucket in touched}
        return top.updated(earlier.top, hashes) if hashes else earlier.top

    def _read_backlog(self, backlog: Backlog) -> Backlog:
        for key, row in self._range(self._tables.backlog, b"", version_key(backlog.version + 1)):
            rows = split(unseal(FORMAT, row, "the catalog"))
            backlog, _ = backlog.advance(int.from_bytes(key), rows)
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

    # Leaves.

    def get(self, key: bytes) -> Leaf | None:
        row = self._txn.get(key, db=self._tables.leaves)
        return None if row is None else decode_leaf(checked(key, row))

    def rows(self, prefix: bytes = b"", start: bytes = b"") -> Iterator[Row]:
        """Keys and encoded leaves under a prefix, in key order, from the key `start` on."""
        for key, row in self._range(self._tables.leaves, prefix, start):
            yield key, checked(key, row)

    def leaves(self, prefix: bytes = b"", start: bytes = b"") -> Iterator[tuple[bytes, Leaf]]:
        return ((key, decode_leaf(value)) for key, value in self.rows(prefix, start))

    def first(self, prefix: bytes) -> Leaf | None:
        """The first leaf under a prefix."""
        cursor = self._leaf
        if cursor.set_range(prefix) and cursor.key().startswith(prefix):
            return decode_leaf(checked(*cursor.item()))
        return None

    def __len__(self) -> int:
        return int(self._txn.stat(self._tables.leaves)["entries"])

    def __bool__(self) -> bool:
        return True

    def setting(self, group: str, name: str) -> bytes | None:
        leaf = self.get(setting_key(group, name))
        return leaf.value if isinstance(leaf, Setting) else None

    def settings(self, group: str) -> dict[str, bytes]:
        leaves = self.leaves(settings_prefix(group))
        return {leaf.name: leaf.value for _, leaf in leaves if isinstance(leaf, Setting)}

    def projects(self, start: str = "") -> Iterator[str]:
        """Each `ecosystem/project` that starts so, in order."""
        rows = self._range(self._tables.names, start.encode())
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

    # Digests.

    def tombstone(self, digest: bytes) -> Tombstone | None:
        leaf = self.get(tombstone_key(digest))
        return leaf if isinstance(leaf, Tombstone) else None

    def banned(self, digest: bytes) -> bool:
        """Whether these bytes may be neither kept nor passed on."""
        return (tombstone := self.tombstone(digest)) is not None and not tombstone.shared

    def tombstones(self, after_version: int = 0) -> Iterator[bytes]:
        """The digests revoked since a version; after a bulk load, maybe earlier ones too."""
        rows = self._range(self._tables.tombstones, b"", version_key(after_version + 1))
        return (key[8:] for key, _ in rows)

    def naming(self, digest: bytes) -> Iterator[tuple[bytes, Entry]]:
        """Every entry with these bytes as its file or an attachment, and maybe others, or twice."""
        hint = digest[:DIGEST_HINT]
        indexed = (row for row, _ in self._range(self._tables.digests, hint))
        for row in chain(indexed, self.backlog.find(hint)):
            entry = self.get(row[DIGEST_HINT:])
            if isinstance(entry, Entry):
                yield row[DIGEST_HINT:], entry

    def entries_of(self, digest: bytes) -> list[tuple[bytes, Entry]]:
        """Every entry whose file has these bytes, with its key."""
        return [
            (k, entry) for k, entry in dict(self.naming(digest)).items() if entry.digest == digest
        ]

    def blob(self, digest: bytes) -> tuple[State, int] | None:
        """The most permissive state that any entry gives these bytes, and their size.

        None if the catalog does not name them. A tombstone overrides every entry.
        """
        if self.banned(digest):
            return State.REVOKED, 0
        best = None
        for _, entry in self.naming(digest):
            admitted = entry.state is not State.SEEN
            for blob in (*entry.attachments, entry.blob) if admitted else entry.attachments:
                if blob.digest == digest:
                    found = (entry.state if admitted else State.ALLOWED), blob.size
                    if found[0] is State.ALLOWED:
                        return found
                    best = min(best or found, found)
        return best

    # Proofs.

    def branch(self, prefix: bytes) -> Branch:
        """The leaves under a prefix of at least two bytes, with their path to its bucket."""
        bucket = self._bucket(prefix[:2])
        if not bucket:
            return Branch()
        load = self._node if prefix < TOMBSTONES else node_reader(self._txn, self._tables)
        try:
            bits, siblings, subtree = trie.walk(bucket, prefix, load)
        except (IndexError, TypeError):
            raise Damaged("a node of the catalog is missing") from None
        if subtree[0] < merkle.KEY_BITS:
            return Branch(bits, siblings, [(k[len(prefix) :], v) for k, v in self.rows(prefix)])
        key = subtree[merkle.KEY]
        value = checked(key, self._txn.get(key, b"", self._tables.leaves))
        return Branch(bits, siblings, [(key.removeprefix(prefix), value)])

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
