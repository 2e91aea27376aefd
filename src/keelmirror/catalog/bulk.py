"""Whole catalogs: sending one, building one from its leaves, and auditing one for damage."""

import shutil
import sys
from collections.abc import Callable, Iterator
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any

import msgspec

from keelmirror.catalog import top
from keelmirror.catalog.backlog import split
from keelmirror.catalog.buckets import PendingTrie, check_order, hash_of, split_pending
from keelmirror.catalog.failures import CATALOG_FAILURES, may_be_damage
from keelmirror.catalog.store import copy_rows, make_current, new_generation, put_head
from keelmirror.catalog.tables import (
    FORMAT,
    SUM_BYTES,
    Derived,
    Row,
    Tables,
    add_sums,
    checksum,
    committed,
    node_tables,
    open_tables,
    put_keys,
    stored,
)
from keelmirror.catalog.view import View
from keelmirror.disk import format_of, seal, unseal
from keelmirror.errors import BadAnswer, Damaged
from keelmirror.verify import merkle
from keelmirror.verify.leaves import KEY_BYTES
from keelmirror.verify.records import Changes, Record, decode_delta

PART_LEAVES = 2000
SPILLS = 256  # by the first byte of a row
SPILL_PARTS = 30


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
            waiting.append((number, seal(FORMAT, trie.encoded)))
        buckets.append((number, row))
    return {merkle.bucket_of(number): hash_of(row) for number, row in buckets}, [
        (tables.leaves, [stored(*row) for row in leaves]),
        (tables.buckets, buckets),
        (tables.pending, waiting),
        *node_tables(tables, sorted(nodes, key=itemgetter(0))),
    ]


class Loader:
    """Builds a new generation from the parts of another node's catalog. Only leaves travel, so
    everything in the result is covered by the root. Use it from one thread only.
    """

    def __init__(self, folder: Path, record: Record) -> None:
        self._record = record
        self._generation = new_generation(folder)
        self._env, self._tables = open_tables(self._generation, sync=False)
        self._hashes: dict[int, bytes] = {}
        self._after = b""
        # Digests arrive in random order. Sorting them on disk, a slice at a time, is several times
        # faster than inserting them as they come, and needs little memory.
        names = (self._generation / f"digests-{n}" for n in range(SPILLS))
        self._spills = [name.open("w+b") for name in names]
        self._rows: list[list[bytes]] = [[] for _ in range(SPILLS)]
        self._parts = 0

    def add(self, encoded: bytes) -> None:
        try:
            part, pending = split_pending(decode_delta(encoded))
            derived = Derived(part)
        except msgspec.DecodeError as error:
            raise BadAnswer(f"a part of a catalog is malformed: {error}") from None
        if not part:
            raise BadAnswer("a part of a catalog is empty")
        check_order(part, self._after)
        self._after = part[-1][0][:2].ljust(KEY_BYTES, b"\xff")
        hashes, tree = _build(part, pending, tables := self._tables)
        self._hashes |= hashes
        with self._env.begin(write=True) as txn:
            for table, rows in tree:
                txn.cursor(table).putmulti(rows, append=True)
            derived.write_small_indexes(txn, tables, self._record.version)
        for row in derived.digests:
            self._rows[row[0]].append(row)
        self._parts += 1
        if self._parts % SPILL_PARTS == 0:
            self._spill()

    def _spill(self) -> None:
        for spill, rows in zip(self._spills, self._rows, strict=True):
            spill.write(b"".join(rows))
            rows.clear()

    def finish(
        self, mark: bytes, beat: bytes | None, check: Callable[[View], None] | None = None
    ) -> None:
        """Check the root, and make this the catalog in use, unless `check` raises."""
        if top.updated(top.empty_top(), self._hashes)[1] != self._record.root:
            raise BadAnswer("a peer's catalog does not match its root")
        self._spill()
        for spill in self._spills:
            spill.seek(0)
            rows = sorted(set(split(spill.read())))
            with self._env.begin(write=True) as txn:
                put_keys(txn, self._tables.digests, rows, append=True)
                add_sums(txn, self._tables, rows)
            Path(spill.name).unlink()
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
        self._env.close()
        for spill in self._spills:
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
        indexed = groupby(
            txn.cursor(tables.digests).iternext(values=False), lambda r: r[:SUM_BYTES]
        )
        sums = [(start, checksum(rows).to_bytes(8)) for start, rows in indexed]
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
