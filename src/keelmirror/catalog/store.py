"""A node's copy of the catalog on disk: one process writes it, and any number read it.

The folder holds generations, and the link `current` names the one in use. A bulk load fills a
new generation, so the old one serves until the new one is whole and checked.
"""

import os
import shutil
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import groupby, islice, takewhile
from pathlib import Path
from typing import Any

import msgspec

from keelmirror.catalog import top
from keelmirror.catalog.backlog import DIRECT_ROWS, SLICES, split
from keelmirror.catalog.buckets import PendingTrie, check_order, hash_of, split_pending
from keelmirror.catalog.tables import (
    ROW_FORMAT,
    Derived,
    Row,
    Tables,
    add_sums,
    checked,
    committed,
    node_reader,
    node_tables,
    open_tables,
    put_digests,
    put_keys,
    stored,
    version_key,
)
from keelmirror.catalog.view import FORMAT_SETTING, View
from keelmirror.disk import (
    format_of,
    keep_room,
    make_folders,
    seal,
    sync_folder,
    unseal,
    write_in_place,
)
from keelmirror.errors import BadAnswer, Damaged, KeelError
from keelmirror.verify import merkle
from keelmirror.verify.leaves import (
    FORMAT,
    RELEASE_BYTES,
    TOMBSTONES,
    Collision,
    Entry,
    Setting,
    Tombstone,
    decode_leaves,
    setting_key,
)
from keelmirror.verify.merkle import REF_BYTES
from keelmirror.verify.records import Changes, Record, decode_delta

DAMAGED = "damaged"
KEPT_VERSIONS = 20_000
KEPT_DELTA_BYTES = 256 << 20
PINNED_PAGES = 256  # that the last few commits have freed
UPGRADE_ROWS = 10_000
LOCK_FILE_BYTES = 68 << 10  # a header, and 64 bytes for each of 1,024 readers
_COLLISION_TAG = Collision.__struct_config__.tag
_FORMAT_KEY = setting_key(*FORMAT_SETTING)
_TOMBSTONE_TAG = Tombstone.__struct_config__.tag


def new_generation(folder: Path) -> Path:
    make_folders(folder, 0o777)
    generation = Path(tempfile.mkdtemp(prefix="generation-", dir=folder))
    try:
        write_in_place(generation)
        # LMDB would map a file with holes, and on a full disk touching one ends the process.
        (generation / "lock.mdb").write_bytes(bytes(LOCK_FILE_BYTES))
    except OSError:
        shutil.rmtree(generation)
        raise
    return generation


def make_current(generation: Path) -> None:
    """Switch to a generation that is whole and synced, and delete all others."""
    folder, link = generation.parent, generation.parent / "next"
    sync_folder(generation)
    link.unlink(missing_ok=True)
    link.symlink_to(generation.name)
    link.replace(folder / "current")
    sync_folder(folder)
    remove_unused(folder)
    keep_room(generation / "data.mdb")


def remove_unused(folder: Path) -> None:
    """Without a link that says which generation is in use, none is removed."""
    if (link := folder / "current").is_symlink() and link.is_dir():
        for other in folder.glob("generation-*"):
            if not other.samefile(link):
                shutil.rmtree(other)


def relink(folder: Path) -> None:
    """Put `current` right in a copy made by a tool that follows links, as `scp -r` does."""
    current, copied = folder / "current", folder / "generation-copied"
    if current.is_symlink():
        return
    if current.is_dir():
        shutil.rmtree(copied, ignore_errors=True)
        current.rename(copied)
    if copied.is_dir():  # also after a crash between the two steps
        make_current(copied)


def unlinked_generation(folder: Path) -> Path | None:
    """That of a copy made by a tool that skips links, as `rsync -r` does."""
    if os.path.lexists(folder / "current"):
        return None
    found = [it.parent for it in folder.glob("generation-*/data.mdb")]
    if len(found) > 1:
        raise KeelError(
            f"{folder} has several generations, and lacks the link that says which is current\n"
            "next: copy it again with its links, or run `ln -s NEWEST current` there"
        )
    return found[0] if found else None


def restore_link(folder: Path) -> bool:
    """As `relink`, also where it was skipped. Returns whether it was."""
    relink(folder)
    if generation := unlinked_generation(folder):
        make_current(generation)
    return bool(generation)


def _stated_format(txn: Any, tables: Tables) -> int:
    """A node can go back to the previous release for as long as that can read every leaf."""
    row = txn.get(_FORMAT_KEY, db=tables.leaves)
    leaves = decode_leaves(checked(_FORMAT_KEY, row)) if row else []
    settings = (it for it in leaves if type(it) is Setting)
    return next((int(it.value) for it in settings if (it.group, it.name) == FORMAT_SETTING), 1)


def put_head(txn: Any, tables: Tables, record: Record, mark: bytes, beat: bytes | None) -> None:
    encoded = seal(max(_stated_format(txn, tables), ROW_FORMAT), msgspec.msgpack.encode(record))
    txn.put(b"record", encoded, db=tables.meta)
    txn.put(b"mark", seal(ROW_FORMAT, mark), db=tables.meta)
    txn.put(version_key(record.version), encoded, db=tables.records)
    if beat:
        txn.put(version_key(record.version), seal(ROW_FORMAT, beat), db=tables.beats)


def reset(folder: Path) -> None:
    """Start again from the empty catalog, which is version 1."""
    generation = new_generation(folder)
    env, tables = open_tables(generation)
    with env, env.begin(write=True) as txn:
        put_head(txn, tables, Record(1, top.empty_top()[1], bytes(32), b""), b"", None)
    make_current(generation)


def keep_damaged(folder: Path) -> None:
    """Keep a damaged catalog past the next change of generation: it may be the last copy.

    Only a larger one takes its place.
    """
    aside, generation = folder / DAMAGED, (folder / "current").resolve()
    if _size(generation) > _size(aside):
        shutil.rmtree(aside, ignore_errors=True)
        aside.mkdir()
        os.link(generation / "data.mdb", aside / "data.mdb")
        sync_folder(aside)


def set_aside(folder: Path) -> None:
    keep_damaged(folder)
    reset(folder)


def _size(generation: Path) -> int:
    data = generation / "data.mdb"
    return data.stat().st_size if data.exists() else 0


def copy_rows(source: Any, tables: Tables, folder: Path) -> None:
    """Switch a folder to a new generation with all the rows that a transaction reads.

    This leaves behind what LMDB keeps for itself, such as its list of free pages.
    """
    generation = new_generation(folder)
    try:
        env, copies = open_tables(generation)
        with env, env.begin(write=True) as txn:
            for table, copy in zip(tables, copies, strict=True):
                read, added = txn.cursor(copy).putmulti(source.cursor(table), append=True)
                if read != added:
                    raise Damaged("a table of the catalog is out of order")
    except BaseException:
        shutil.rmtree(generation)
        raise
    make_current(generation)


def upgrade(folder: Path) -> None:
    """Bring the tables of a sound catalog to this format, in one transaction."""
    env, tables = open_tables((folder / "current").resolve())
    with env, env.begin(write=True) as txn:
        head = txn.get(b"record", b"", tables.meta)
        record = unseal(FORMAT, head, "the catalog")
        if format_of(head) >= ROW_FORMAT:
            return
        if format_of(head) < 2:
            add_sums(txn, tables, txn.cursor(tables.digests).iternext(values=False))
        if format_of(head) < 3:
            leaves = ((key, checked(key, row)) for key, row in txn.cursor(tables.leaves))
            while some := list(islice(leaves, UPGRADE_ROWS)):
                put_keys(txn, tables.bundlers, Derived(some).bundlers)
        txn.put(b"record", seal(ROW_FORMAT, record), db=tables.meta)


class Catalog:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._link = os.fspath(folder / "current")
        self.data = folder / "current" / "data.mdb"
        self._generation = ""
        self._view: View | None = None
        self._txn_id = 0
        self.view()

    def view(self) -> View:
        """The newest version that any process has committed. Cheap enough for every request."""
        generation = os.readlink(self._link)
        if generation != self._generation:
            self._env, self._tables = open_tables(self.folder / generation)
            self._generation, self._view = generation, None
        if self._view is None or self._env.info()["last_txnid"] != self._txn_id:
            txn = self._env.begin()
            self._view = View(txn, self._tables, self._view)
            self._txn_id = txn.id()
        return self._view

    @contextmanager
    def private_view(self) -> Iterator[View]:
        """For another thread than the one that calls `view`."""
        earlier, env, tables = self._view, self._env, self._tables
        with env.begin() as txn:
            # Built from nothing, it would compete with the event loop for a long time.
            yield View(txn, tables, earlier, shares_tries=False)

    def begin(self) -> "Draft":
        view = self.view()
        self._env.reader_check()  # a killed reader would keep every old page from being reused
        return Draft(self._env.begin(write=True), self._tables, view, self.data)

    def room(self) -> tuple[int, int]:
        """The bytes that it can grow by on a full disk, and those that a commit may have to copy.

        Only some of LMDB's free pages count, since readers and the last commits keep them from use.
        """
        self.view()
        with self._env.begin() as txn:
            stats = [txn.stat(table) for table in self._tables]
        pages = [it["branch_pages"] + it["leaf_pages"] + it["overflow_pages"] for it in stats]
        page, file = stats[0]["psize"], self.data.stat()
        free = max(self._env.info()["last_pgno"] - sum(pages) - PINNED_PAGES, 0)
        appended = pages[Tables._fields.index("deltas")]
        spare = max(512 * file.st_blocks - file.st_size, 0) + free * page // 2
        return spare, (sum(pages) - appended + len(pages)) * page

    def close(self) -> None:
        self._view = None
        self._env.close()


class Draft:
    """Versions that nobody sees until they are committed. Use it from one thread only."""

    def __init__(self, txn: Any, tables: Tables, base: View, data: Path) -> None:
        self._data = data
        self._txn, self._tables, self._top = txn, tables, base.top
        self._mark, self._backlog = base.mark, base.backlog
        self.record = base.record

    def apply(self, delta: bytes) -> None:
        """Make the next version."""
        txn, tables = self._txn, self._tables
        try:
            changes, pending = split_pending(decode_delta(delta))
            check_order(changes, b"")
            derived = Derived(changes)
            stopped = [*derived.stopped, *(it for new in pending.values() for it in new.digests())]
        except msgspec.DecodeError as error:
            raise BadAnswer(f"a delta is malformed: {error}") from None
        try:
            buckets = self._merge(changes, pending)
        except IndexError:
            raise Damaged("a node of the catalog is malformed") from None
        self._top = top.updated(self._top, {merkle.bucket_of(k): hash_of(v) for k, v in buckets})
        # A file was doubted as it became pending, and is not again as it is stored.
        if earlier := Counter(self._replace_pending(pending)):
            stopped = [*(Counter(stopped) - earlier)]
        stopped += [digest for digest in self._joined(changes) if digest not in earlier]
        self.record = self.record.next(self._top[1], stopped)

        version = version_key(self.record.version)
        txn.cursor(tables.leaves).putmulti([stored(*change) for change in changes])
        txn.cursor(tables.buckets).putmulti(buckets)
        self._index(derived.digests)
        for table, keys in derived.small_indexes(tables, self.record.version):
            put_keys(txn, table, keys)
        txn.put(version, seal(ROW_FORMAT, delta), db=tables.deltas)
        txn.put(version, seal(ROW_FORMAT, b"".join(key for key, _ in buckets)), db=tables.touched)
        put_head(txn, tables, self.record, self._mark, None)

    def _replace_pending(self, pending: dict[bytes, PendingTrie]) -> list[bytes]:
        """Returns the digests that these buckets had."""
        cursor, earlier = self._txn.cursor(self._tables.pending), []
        for number, new in pending.items():
            if old := cursor.pop(number):
                earlier += PendingTrie(unseal(FORMAT, old, "the catalog")).digests()
            if new.rows:
                cursor.put(number, seal(ROW_FORMAT, new.encoded))
        return earlier

    def _merge(self, changes: Changes, pending: dict[bytes, PendingTrie]) -> list[Row]:
        txn, tables = self._txn, self._tables
        # A cursor looks on its last page first.
        bucket, plain = txn.cursor(tables.buckets).get, txn.cursor(tables.nodes).get
        crowned = node_reader(txn, tables)
        nodes: list[Row] = []
        buckets = {}
        for number, group in groupby(committed(changes), lambda change: change[0][:2]):
            load = plain if number < TOMBSTONES else crowned
            old = bucket(number, b"")
            new = merkle.merge(old[:REF_BYTES], [*group], nodes.append, load)
            buckets[number] = new + old[REF_BYTES:]
        for number, trie in pending.items():
            if not (row := buckets.get(number) or bucket(number)):
                raise BadAnswer("a delta has pending revocations for an empty bucket")
            buckets[number] = row[:REF_BYTES] + trie.hash
        for table, rows in node_tables(tables, nodes):
            txn.cursor(table).putmulti(rows)
        return sorted(buckets.items())

    def _index(self, rows: list[bytes]) -> None:
        txn, tables, version = self._txn, self._tables, self.record.version
        direct, waiting = (rows, []) if len(rows) <= DIRECT_ROWS else ([], rows)
        self._backlog, due = self._backlog.advance(version, waiting)
        put_digests(txn, tables, direct + split(due))
        if waiting:
            key = version_key(version)
            txn.put(key, seal(ROW_FORMAT, b"".join([key, *waiting])), db=tables.backlog)
        oldest = txn.cursor(tables.backlog)
        while oldest.first() and int.from_bytes(oldest.key()) <= version - SLICES:
            oldest.delete()

    def _joined(self, changes: Changes) -> Iterator[bytes]:
        """An allowed file's digest for each release that gains a leaf.

        Doubting that file is what lets "these are all the files of this release" roll forward.
        """
        cursor = self._txn.cursor(self._tables.leaves)
        named = [change for change in changes if change[1][1] != _TOMBSTONE_TAG]
        for release, group in groupby(named, lambda change: change[0][:RELEASE_BYTES]):
            if not (cursor.set_range(release) and cursor.key().startswith(release)):
                continue
            old = dict(takewhile(lambda row: row[0].startswith(release), cursor))  # noqa: B023
            if any(key not in old or value[1] == _COLLISION_TAG for key, value in group):
                leaves = (leaf for row in old.items() for leaf in decode_leaves(checked(*row)))
                allowed = (e.digest for e in leaves if type(e) is Entry and not e.state)
                yield from islice(allowed, 1)

    def keep_beat(self, version: int, beat: bytes) -> None:
        self._txn.put(version_key(version), seal(ROW_FORMAT, beat), db=self._tables.beats)

    def commit(self, mark: bytes | None = None) -> None:
        """Durable on return. The mark is stored with it, for the owner to read back."""
        put_head(self._txn, self._tables, self.record, self._mark if mark is None else mark, None)
        self._forget_old_versions()
        self._txn.commit()
        keep_room(self._data)

    def abort(self) -> None:
        self._txn.abort()

    def _forget_old_versions(self) -> None:
        txn, tables = self._txn, self._tables
        oldest = txn.cursor(tables.deltas)
        while oldest.first():
            version, pages = oldest.key(), txn.stat(tables.deltas)
            size = (pages["leaf_pages"] + pages["overflow_pages"]) * pages["psize"]
            if size <= KEPT_DELTA_BYTES and pages["entries"] <= KEPT_VERSIONS:
                return
            for table in (tables.deltas, tables.records, tables.touched, tables.beats):
                txn.delete(version, db=table)
