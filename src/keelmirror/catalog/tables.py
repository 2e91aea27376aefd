"""How a catalog is laid out in LMDB."""

import zlib
from collections.abc import Callable, Iterable
from hashlib import sha256
from itertools import groupby, repeat
from pathlib import Path
from typing import Any, NamedTuple

import lmdb

from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.errors import BadAnswer, Damaged
from keelmirror.trust.restrictions import RESTRICTED_SETTING
from keelmirror.verify.leaves import (
    KEY_BYTES,
    TOMBSTONES,
    AuditEvent,
    Concealed,
    Entry,
    HeldBytes,
    Project,
    Release,
    Setting,
    State,
    Tombstone,
    decode_leaves,
    encode_value,
)
from keelmirror.verify.records import EVERY_FILE

ROW_FORMAT = 5  # the layout of the tables, which format 6 has not changed
DIGEST_HINT = 8  # how much of a digest the index keeps; the entry confirms the rest
INDEX_ROW = DIGEST_HINT + KEY_BYTES
SUM_BYTES = 2  # rows of the index that start with the same such bytes share a checksum
RESTRICTIONS = CLUSTER_SETTINGS, RESTRICTED_SETTING
Row = tuple[bytes, bytes]
_EVENT_TAG = AuditEvent.__struct_config__.tag
_HOLDERS = Entry, Release, Project, HeldBytes
_CROWN_END = bytes(KEY_BYTES - 3)


class Tables(NamedTuple):
    meta: Any  # b"record", and b"mark" for the owner's use; sealed
    leaves: Any  # key: checksum and value
    nodes: Any  # an inner node's key: its children
    crowns: Any  # the same, for the nodes that `in_crown` names
    buckets: Any  # bucket number: see `buckets.py`
    pending: Any  # bucket number: its Pending, unless that is empty; sealed
    digests: Any  # start of a digest, and the key of an entry that names it: nothing
    sums: Any  # SUM_BYTES of a digest: the checksum of those rows of `digests`
    backlog: Any  # version: itself, and rows for `digests` that it left waiting; sealed
    holds: Any  # the key of a leaf that has or had holds: nothing
    bundlers: Any  # the key of a file that bundles packages, or was not read for that: nothing
    names: Any  # ecosystem/project: nothing
    tombstones: Any  # version and digest: nothing
    acts: Any  # action, 0, version, number and key: nothing. Each is also under the action ""
    # Recent versions only, by version; sealed.
    records: Any
    deltas: Any
    touched: Any  # bucket numbers
    beats: Any


def open_tables(folder: Path, *, sync: bool = True) -> tuple[Any, Tables]:
    env = lmdb.open(
        str(folder),
        map_size=1 << 39,
        max_dbs=len(Tables._fields),
        max_readers=1024,
        mode=0o700,
        sync=sync,
    )
    env.reader_check()
    return env, Tables(*(env.open_db(name.encode()) for name in Tables._fields))


def in_crown(key: bytes) -> bool:
    """Whether a node is in the top six levels of a bucket of tombstones.

    Tombstones come in random order. Among the other nodes, in key order, each level above one would
    be on a page of its own. Kept apart, these levels fill 800 pages, which a whole delta shares.
    """
    return key[0] == TOMBSTONES[0] and key.endswith(_CROWN_END) and not key[2] & 3


def node_reader(txn: Any, tables: Tables) -> Callable[[bytes], bytes]:
    """Reads a node of any bucket. Outside the tombstones' buckets, reading `nodes` is quicker."""
    crown, other = txn.cursor(tables.crowns).get, txn.cursor(tables.nodes).get
    return lambda key: other(key) if key[2] & 3 or not in_crown(key) else crown(key)


def node_tables(tables: Tables, nodes: list[Row]) -> list[tuple[Any, list[Row]]]:
    """Each table with the nodes that belong in it, in the order given."""
    crowns: list[Row] = []
    others: list[Row] = []
    for row in nodes:
        (crowns if row[0].endswith(_CROWN_END) and in_crown(row[0]) else others).append(row)
    return [(tables.crowns, crowns), (tables.nodes, others)]


def version_key(version: int) -> bytes:
    return version.to_bytes(8)


def stored(key: bytes, value: bytes) -> Row:
    return key, zlib.crc32(key + value).to_bytes(4) + value


def checked(key: bytes, row: bytes) -> bytes:
    """A stored leaf's value."""
    value = row[4:]
    if zlib.crc32(key + value) != int.from_bytes(row[:4]):
        raise Damaged("a leaf of the catalog does not match its checksum")
    return value


def committed(rows: Iterable[Row]) -> list[Row]:
    """Leaves as the tree has them. Any of them can be the neighbour in a proof of absence, which
    every machine may ask for, so a line of the audit log is there only by its hash.
    """
    return [
        (row[0], encode_value(Concealed(sha256(row[1]).digest())))
        if row[1][1] == _EVENT_TAG
        else row
        for row in rows
    ]


def checksum(rows: Iterable[bytes]) -> int:
    return sum(map(zlib.crc32, rows))


def sums_of(rows: Iterable[bytes]) -> list[Row]:
    """For a whole index of digests, or a slice of it, in order."""
    groups = groupby(rows, lambda row: row[:SUM_BYTES])
    return [(start, checksum(group).to_bytes(8)) for start, group in groups]


def add_sums(txn: Any, tables: Tables, rows: Iterable[bytes]) -> None:
    """Count sorted rows that are new in the index of digests."""
    cursor = txn.cursor(tables.sums)
    for start, group in groupby(rows, lambda row: row[:SUM_BYTES]):
        total = int.from_bytes(cursor.get(start, b"")[:8]) + checksum(group)
        cursor.put(start, (total % 2**64).to_bytes(8))


def put_digests(txn: Any, tables: Tables, rows: Iterable[bytes]) -> None:
    put = txn.cursor(tables.digests).put
    add_sums(txn, tables, [row for row in sorted(rows) if put(row, b"", overwrite=False)])


class Derived:
    """The index rows that follow from some leaves, and the digests that they stop."""

    def __init__(self, leaves: Iterable[Row]) -> None:
        self.digests: list[bytes] = []
        self.names: list[bytes] = []
        self.tombstones: list[bytes] = []
        self.acts: list[bytes] = []
        self.stopped: list[bytes] = []
        self.held: list[bytes] = []
        self.bundlers: list[bytes] = []
        for key, leaf in ((key, it) for key, value in leaves for it in decode_leaves(value)):
            if type(leaf) is Tombstone:
                self.tombstones.append(leaf.digest)
                continue
            if isinstance(leaf, _HOLDERS) and leaf.holds:
                self.held.append(key)
            if type(leaf) is Entry:
                if leaf.digest:
                    self.digests.append(leaf.digest[:DIGEST_HINT] + key)
                    if leaf.state and (leaf.state in (State.HELD, State.REVOKED) or leaf.is_kept):
                        self.stopped.append(leaf.digest)
                unread = leaf.origin and not leaf.inspected and leaf.was_admitted
                if leaf.bundles or unread:
                    self.bundlers.append(key)
                for blob in (leaf.manifest, leaf.metadata):  # `attachments` is slow
                    if blob is not None:
                        self.digests.append(blob.digest[:DIGEST_HINT] + key)
            elif type(leaf) is HeldBytes:
                self.stopped.append(leaf.digest)
            elif type(leaf) is Release and leaf.links:
                self.digests += (it[:DIGEST_HINT] + key for it in leaf.links.contents)
            elif type(leaf) is Concealed:
                raise BadAnswer("a line of the audit log was sent as its hash alone")
            elif type(leaf) is Project:
                self.names.append(f"{leaf.ecosystem}/{leaf.project}".encode()[:500])
                if leaf.document:
                    self.digests.append(leaf.document.digest[:DIGEST_HINT] + key)
            elif type(leaf) is Setting and (leaf.group, leaf.name) == RESTRICTIONS:
                self.stopped.append(EVERY_FILE)  # so that no verdict outlasts a right
            elif isinstance(leaf, AuditEvent):
                row = b"\0" + version_key(leaf.version % 2**64) + (leaf.number % 2**32).to_bytes(4)
                self.acts += [row + key, leaf.action.encode()[:100] + row + key]
        self.stopped += self.tombstones

    def small_indexes(self, tables: Tables, version: int) -> list[tuple[Any, list[bytes]]]:
        return [
            (tables.names, self.names),
            (tables.acts, self.acts),
            (tables.holds, self.held),
            (tables.bundlers, self.bundlers),
            (tables.tombstones, [*map(version_key(version).__add__, self.tombstones)]),
        ]


def put_keys(txn: Any, table: Any, keys: Iterable[bytes], *, append: bool = False) -> None:
    rows = zip(sorted(keys), repeat(b""))
    # Writing a row that is already there would still cost its whole page.
    txn.cursor(table).putmulti(rows, overwrite=False, append=append)
