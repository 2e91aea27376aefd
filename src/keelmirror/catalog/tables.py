"""How a catalog is laid out in LMDB."""

import zlib
from collections.abc import Callable, Iterable
from itertools import repeat
from pathlib import Path
from typing import Any, NamedTuple

import lmdb

from keelmirror.errors import Damaged
from keelmirror.verify.leaves import (
    KEY_BYTES,
    TOMBSTONES,
    Act,
    Entry,
    Project,
    State,
    Tombstone,
    decode_leaf,
)

FORMAT = 1
DIGEST_HINT = 8  # how much of a digest the index keeps; the entry confirms the rest
INDEX_ROW = DIGEST_HINT + KEY_BYTES
Row = tuple[bytes, bytes]
_CROWN_END = bytes(KEY_BYTES - 3)


class Tables(NamedTuple):
    meta: Any  # b"record", and b"mark" for the owner's use; sealed
    leaves: Any  # key: checksum and value
    nodes: Any  # an inner node's key: its children
    crowns: Any  # the same, for the nodes that `in_crown` names
    buckets: Any  # bucket number: the reference to its trie
    digests: Any  # start of a digest, and the key of an entry that names it: nothing
    backlog: Any  # version: rows for `digests` that it left waiting; sealed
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
    return lambda key: crown(key) if in_crown(key) else other(key)


def node_tables(tables: Tables, nodes: list[Row]) -> list[tuple[Any, list[Row]]]:
    """Each table with the nodes that belong in it, in the order given."""
    crowns: list[Row] = []
    others: list[Row] = []
    for row in nodes:
        (crowns if row[0] >= TOMBSTONES and in_crown(row[0]) else others).append(row)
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


class Derived:
    """The index rows that follow from some leaves, and the digests that they stop."""

    def __init__(self, leaves: Iterable[Row]) -> None:
        self.digests: list[bytes] = []
        self.names: list[bytes] = []
        self.tombstones: list[bytes] = []
        self.acts: list[bytes] = []
        self.stopped: list[bytes] = []
        for key, value in leaves:
            leaf = decode_leaf(value)
            if type(leaf) is Entry:
                if leaf.digest:
                    self.digests.append(leaf.digest[:DIGEST_HINT] + key)
                    if leaf.state and leaf.state in (State.HELD, State.REVOKED):
                        self.stopped.append(leaf.digest)
                for blob in (leaf.manifest, leaf.metadata):  # `attachments` is too slow for here
                    if blob is not None:
                        self.digests.append(blob.digest[:DIGEST_HINT] + key)
            elif type(leaf) is Tombstone:
                self.tombstones.append(leaf.digest)
                self.stopped.append(leaf.digest)
            elif type(leaf) is Project:
                self.names.append(f"{leaf.ecosystem}/{leaf.project}".encode()[:500])
            elif type(leaf) is Act:
                row = b"\0" + version_key(leaf.version % 2**64) + (leaf.number % 2**32).to_bytes(4)
                self.acts += [row + key, leaf.action.encode()[:100] + row + key]

    def write_small_indexes(self, txn: Any, tables: Tables, version: int) -> None:
        put_keys(txn, tables.names, self.names)
        put_keys(txn, tables.acts, self.acts)
        put_keys(txn, tables.tombstones, [version_key(version) + d for d in self.tombstones])


def put_keys(txn: Any, table: Any, keys: Iterable[bytes], *, append: bool = False) -> None:
    rows = zip(sorted(keys), repeat(b""))
    # Writing a row that is already there would still cost its whole page.
    txn.cursor(table).putmulti(rows, overwrite=False, append=append)
