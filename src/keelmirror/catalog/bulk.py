"""Whole catalogs: sending one, building one from its leaves, and auditing one for damage."""

import shutil
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any

import msgspec

from keelmirror.catalog import top
from keelmirror.catalog.backlog import split
from keelmirror.catalog.buckets import PendingTrie, check_order, hash_of, split_pending
from keelmirror.catalog.failures import CATALOG_FAILURES, may_be_damage
from keelmirror.catalog.pipeline import Pipeline, Workers
from keelmirror.catalog.store import (
    copy_rows,
    make_current,
    new_generation,
    put_head,
    remove_unused,
)
from keelmirror.catalog.tables import (
    ROW_FORMAT,
    Derived,
    Row,
    Tables,
    committed,
    node_tables,
    open_tables,
    put_keys,
    stored,
    sums_of,
)
from keelmirror.catalog.view import View
from keelmirror.disk import format_of, seal, unseal
from keelmirror.errors import BadAnswer, Damaged
from keelmirror.verify import merkle
from keelmirror.verify.leaves import FORMAT, KEY_BYTES
from keelmirror.verify.records import Changes, Record, decode_delta

PART_LEAVES = 2000
SPILLS = 256  # by the first byte of a row
PARTS_WITHOUT_WORKERS = 50  # which take about as long as starting those
_NUMBERS = Tables(*range(len(Tables._fields)))


def parts(view: View) -> Iterator[Changes]:
    """All that is stored, in key order, cut only between buckets."""
    part: Changes = []
    for number, bucket in groupby(view.stored_rows(), lambda row: row[0][:2]):
        if pending := view.pending(number):
            part.append((number, pending.encoded))
        part += bucket
        if len(part) >= PART_LEAVES:
            yield part
            part = []
    if part:
        yield part


def _build(
    leaves: Changes, pending: dict[bytes, PendingTrie], tables: Tables
) -> tuple[dict[int, bytes], list[tuple[Any, list[Row]]]]:
    """The hashes of a part's buckets, and its rows for each table of the tree, in key order."""
    nodes: list[Row] = []
    buckets, waiting = [], []
    for number, rows in groupby(committed(leaves), lambda row: row[0][:2]):
        row = merkle.merge(None, [*rows], nodes.append)
        if (trie := pending.get(number)) and trie.rows:
            row += trie.hash
            waiting.append((number, seal(ROW_FORMAT, trie.encoded)))
        buckets.append((number, row))
    return {merkle.bucket_of(number): hash_of(row) for number, row in buckets}, [
        (tables.leaves, [stored(*row) for row in leaves]),
        (tables.buckets, buckets),
        (tables.pending, waiting),
        *node_tables(tables, sorted(nodes, key=itemgetter(0))),
    ]


class _Built(msgspec.Struct, array_like=True, gc=False):
    """A part as rows, with tables by their numbers."""

    first: bytes  # key
    last: bytes
    hashes: dict[int, bytes]
    tree: list[tuple[int, list[Row]]]
    indexes: list[tuple[int, list[bytes]]]
    digests: list[bytes]  # joined, for each spill


def _built(encoded: bytes, version: int) -> bytes:
    try:
        part, pending = split_pending(decode_delta(encoded))
        derived = Derived(part)
    except msgspec.DecodeError as error:
        raise BadAnswer(f"a part of a catalog is malformed: {error}") from None
    if not part:
        raise BadAnswer("a part of a catalog is empty")
    check_order(part, b"")
    spills: list[list[bytes]] = [[] for _ in range(SPILLS)]
    for row in derived.digests:
        spills[row[0]].append(row)
    hashes, tree = _build(part, pending, _NUMBERS)
    indexes, digests = derived.small_indexes(_NUMBERS, version), [*map(b"".join, spills)]
    return msgspec.msgpack.encode(_Built(part[0][0], part[-1][0], hashes, tree, indexes, digests))


def _sorted(spill: str) -> bytes:
    """Its rows of the index of digests, and their checksums."""
    rows = sorted(set(split(Path(spill).read_bytes())))
    return msgspec.msgpack.encode(([(row, b"") for row in rows], sums_of(rows)))


class Loader:
    """Builds a new generation from the parts of another node's catalog. Only leaves travel, so
    everything in the result is covered by the root. Use it from one thread only.

    A part's fault may be raised by a later call, since `workers` build a large catalog's rows.
    """

    def __init__(self, folder: Path, record: Record, workers: Workers | None = None) -> None:
        self._record, self._line = record, Pipeline(workers, PARTS_WITHOUT_WORKERS)
        remove_unused(folder)  # a copy that was killed may have filled the disk
        self._generation = new_generation(folder)
        self._env, self._tables = open_tables(self._generation, sync=False)
        self._hashes: dict[int, bytes] = {}
        self._after = b""
        # Digests arrive in random order. Sorting them on disk, a slice at a time, is several times
        # faster than inserting them as they come, and needs little memory.
        names = (self._generation / f"digests-{n}" for n in range(SPILLS))
        self._spills = [name.open("wb") for name in names]

    def add(self, encoded: bytes) -> None:
        self._line.add(partial(_built, encoded, self._record.version), self._write)

    def _write(self, encoded: bytes) -> None:
        built = msgspec.msgpack.decode(encoded, type=_Built)
        check_order([(built.first, b"")], self._after)
        self._after = built.last[:2].ljust(KEY_BYTES, b"\xff")
        self._hashes |= built.hashes
        with self._env.begin(write=True) as txn:
            for table, rows in built.tree:
                txn.cursor(self._tables[table]).putmulti(rows, append=True)
            for table, keys in built.indexes:
                put_keys(txn, self._tables[table], keys)
        for spill, digests in zip(self._spills, built.digests, strict=True):
            spill.write(digests)

    def _write_index(self, spill: Path, encoded: bytes) -> None:
        rows, sums = msgspec.msgpack.decode(encoded, type=tuple[list[Row], list[Row]])
        with self._env.begin(write=True) as txn:
            txn.cursor(self._tables.digests).putmulti(rows, append=True)
            txn.cursor(self._tables.sums).putmulti(sums, append=True)
        spill.unlink()

    def finish(
        self, mark: bytes, beat: bytes | None, check: Callable[[View], None] | None = None
    ) -> None:
        """Check the root, and make this the catalog in use, unless `check` raises."""
        self._line.end_stage()
        if top.updated(top.empty_top(), self._hashes)[1] != self._record.root:
            raise BadAnswer("a peer's catalog does not match its root")
        for spill in self._spills:
            spill.close()
            self._line.add(
                partial(_sorted, spill.name), partial(self._write_index, Path(spill.name))
            )
        self._line.end_stage()
        with self._env.begin(write=True) as txn:
            put_head(txn, self._tables, self._record, mark, beat)
        if check:
            with self._env.begin() as txn:
                check(View(txn, self._tables))
        self._env.sync(True)
        self._close()
        make_current(self._generation)

    def abandon(self) -> None:
        self._close()
        if (self._generation.parent / "current").resolve() != self._generation.resolve():
            shutil.rmtree(self._generation, ignore_errors=True)

    def _close(self) -> None:
        self._line.close()
        self._env.close()
        for spill in self._spills:
            with suppress(OSError):  # its last rows may not fit, and are no longer needed
                spill.close()


def audit(txn: Any, tables: Tables, view: View) -> None:
    """Rebuild everything from the leaves, and raise Damaged unless the disk holds the same."""
    stored_format = format_of(txn.get(b"record", db=tables.meta))
    hashes: dict[int, bytes] = {}
    tombstones: set[bytes] = set()
    waiting = set(split(b"".join(view.backlog.cells)))
    for part, pending in map(split_pending, parts(view)):
        built, expected = _build(part, pending, tables)
        hashes |= built
        derived = Derived(part)
        tombstones.update(derived.tombstones)
        expected.append((tables.digests, [(k, b"") for k in derived.digests if k not in waiting]))
        expected.append((tables.acts, [(key, b"") for key in derived.acts]))
        expected.append((tables.holds, [(key, b"") for key in derived.held]))
        if stored_format > 2:
            expected.append((tables.bundlers, [(key, b"") for key in derived.bundlers]))
        for table, rows in expected:
            # Looking each row up also tests the pages that lead to it.
            if any(txn.get(key, None, table) != value for key, value in rows):
                raise Damaged("the catalog's trees or indexes do not match its leaves")
    if top.updated(top.empty_top(), hashes)[1] != view.record.root:
        raise Damaged("the catalog's leaves do not match its root")
    if tombstones != set(view.tombstones()):
        raise Damaged("the catalog's list of tombstones does not match its leaves")
    if stored_format > 1:
        sums = sums_of(txn.cursor(tables.digests).iternext(values=False))
        if sums != list(txn.cursor(tables.sums)) or any(
            txn.get(start, None, tables.sums) != total for start, total in sums
        ):
            raise Damaged("the catalog's index of digests does not match its checksums")
    for table in (tables.records, tables.deltas, tables.touched, tables.beats):
        for _, row in txn.cursor(table):
            unseal(FORMAT, row, "the catalog's history")


def _main(folder: Path, depth: str, copy_to: str) -> None:
    env, tables = open_tables(folder / "current")
    txn = env.begin()
    view = View(txn, tables)
    if depth == "whole":
        audit(txn, tables, view)
    if copy_to:
        copy_rows(txn, tables, Path(copy_to))


if __name__ == "__main__":
    # In a process of its own, because LMDB trusts its pages and a flipped bit can crash it.
    try:
        _main(Path(sys.argv[1]), *sys.argv[2:])
    except (*CATALOG_FAILURES, BadAnswer, IndexError, OSError) as error:
        print(error)
        sys.exit(0 if may_be_damage(error) and not isinstance(error, OSError) else 1)
