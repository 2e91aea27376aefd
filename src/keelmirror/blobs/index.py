"""The SQLite table that says where each blob lies.

Every batch is one statement that takes one step. The sqlite3 module gives up the GIL at each step,
and beside a busy event loop a thread waits milliseconds to get it back.
"""

import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from keelmirror.errors import Damaged

OWN_FILE = -1  # the offset of a blob that is too large for a pack
# Digests are random, so each new row rewrites a page of its own. In a durable index the pages are
# small, and they gather in the log for long: then few are written back, and most are neighbours.
DURABLE_PAGE_BYTES = 1024
LOG_PAGES = 150_000
RECENT_ROWS = 50_000
RECENT_CACHE_ROWS = 4000  # a cache only reads back the batches that it is passing on

_PASSING = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_PROTOCOL,
)

_SCHEMA = """
BEGIN;
CREATE TABLE blobs (digest BLOB PRIMARY KEY, pack, start, size, crc, hot) WITHOUT ROWID;
CREATE TABLE packs (id INTEGER PRIMARY KEY, protected, length, weight, crc);
COMMIT;
"""
_EACH = "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i+32 FROM n WHERE i+32 < length(?1)) "
_AMONG = "digest IN (SELECT substr(?1, i+1, 32) FROM n)"
_ROWS = "SELECT json_group_array(json_array(hex(digest), pack, start, size, crc, hot)) FROM "


class Row(NamedTuple):
    """Where a blob lies. One in its own file still belongs to a pack, and is evicted with it."""

    digest: bytes
    pack: int
    start: int
    size: int
    hot: bool = False


class Pack(NamedTuple):
    id: int
    protected: bool  # holds blobs that were used again after they arrived
    length: int  # of the records in the pack's file
    weight: int  # that, and the sizes of the pack's large blobs


def _row_crc(digest: bytes, pack: int, start: int, size: int) -> int:
    return zlib.crc32(b"%b %d %d %d" % (digest, pack, start, size))


def _pack_crc(pack: Sequence[int]) -> int:
    return zlib.crc32(b"%d %d %d %d" % tuple(pack))


def _checked(digest: bytes, fields: Sequence[Any]) -> Row:
    # SQLite has no checksums, and a wrong row could make an erase hit another blob.
    try:
        pack, start, size, crc, hot = fields
        if crc == _row_crc(digest, pack, start, size):
            return Row(digest, pack, start, size, bool(hot))
    except TypeError:
        pass
    raise Damaged("a row of the blob index does not match its checksum")


class Index:
    """One index file. Any thread may read; writers hold the store's lock."""

    def __init__(self, path: Path, *, durable: bool) -> None:
        self.path = path
        self._durable = durable
        self._idle: list[sqlite3.Connection] = []
        self.forget_recent()

    def forget_recent(self) -> None:
        """For when another process may have changed rows."""
        # A replica looks up each new blob four times more, on its way to the other replicas.
        self._recent: tuple[dict[bytes, Row], dict[bytes, Row]] = {}, {}

    def create(self) -> None:
        self.path.touch(0o600)
        with self._connection() as db:
            if self._durable:
                db.execute(f"PRAGMA page_size={DURABLE_PAGE_BYTES}")
            db.execute("PRAGMA journal_mode=WAL")
            db.executescript(_SCHEMA)
            if self._durable:
                db.execute("CREATE TABLE note (id INTEGER PRIMARY KEY, content)")

    def close(self) -> None:
        idle, self._idle = self._idle, []
        for db in idle:
            db.close()

    @contextmanager
    def _connection(self) -> Iterator[sqlite3.Connection]:
        """A connection of the caller's own, so that a reader never waits for a writer's fsync."""
        db = None
        try:
            try:
                db = self._idle.pop()
            except IndexError:
                db = self._connect()
            yield db
        except (sqlite3.DatabaseError, ValueError, MemoryError) as error:
            if self._points_to_damage(error):
                raise Damaged(f"the blob index {self.path} is damaged: {error}") from error
            raise OSError(f"{self.path.name}: {error}") from error
        finally:
            if db is not None:
                self._idle.append(db)

    def _connect(self) -> sqlite3.Connection:
        uri = f"{self.path.absolute().as_uri()}?mode=rw"
        db = sqlite3.connect(uri, uri=True, timeout=30, check_same_thread=False)
        db.execute(f"PRAGMA synchronous={'FULL' if self._durable else 'OFF'}")
        if self._durable:
            db.execute(f"PRAGMA wal_autocheckpoint={LOG_PAGES}")
        db.execute("PRAGMA cell_size_check=ON")
        return db

    def _points_to_damage(self, error: Exception) -> bool:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code == sqlite3.SQLITE_CANTOPEN:
            return not self.path.exists()
        return code not in _PASSING and not isinstance(error, MemoryError)

    def _json(self, query: str, *arguments: object) -> Any:
        with self._connection() as db:
            return msgspec.json.decode(db.execute(query, arguments).fetchall()[0][0])

    def _rows(self, source: str, *arguments: object) -> list[Row]:
        found = self._json(_ROWS + source, *arguments)
        return [_checked(bytes.fromhex(row[0]), row[1:]) for row in found]

    def recent(self, digests: Iterable[bytes]) -> list[Row | None]:
        newer, older = self._recent
        return [newer.get(digest) or older.get(digest) for digest in digests]

    def find(self, digests: Sequence[bytes]) -> list[Row | None]:
        rows = self.recent(digests)
        if asked := [at for at, row in enumerate(rows) if row is None]:
            query = (
                f"{_EACH} SELECT json_group_array(json_array(i/32, pack, start, size, crc, hot)) "
                "FROM n CROSS JOIN blobs ON digest = substr(?1, i+1, 32)"
            )
            for found in self._json(query, b"".join([digests[at] for at in asked])):
                at = asked[found[0]]
                rows[at] = _checked(digests[at], found[1:])
        return rows

    def after(self, digest: bytes, limit: int) -> list[Row]:
        query = "(SELECT * FROM blobs WHERE digest > ? ORDER BY digest LIMIT ?)"
        return self._rows(query, digest, limit)

    def in_pack(self, pack: int) -> list[Row]:
        # A scan, once per evicted pack, costs less than a second index on every insert.
        return self._rows("blobs WHERE pack = ?", pack)

    def check(self) -> None:
        """Find damage that hides rows, which no row's checksum can show."""
        verdict = self._json("SELECT json_quote(integrity_check) FROM pragma_integrity_check")
        if verdict != "ok":
            raise Damaged(f"the blob index {self.path} is damaged: {verdict}")

    def count(self) -> int:
        return int(self._json("SELECT json_quote(count(*)) FROM blobs"))

    def size(self) -> int:
        return int(self._json("SELECT json_quote(coalesce(sum(size), 0)) FROM blobs"))

    def packs(self) -> list[Pack]:
        """Oldest first."""
        found = self._json(
            "SELECT json_group_array(json_array(id, protected, length, weight, crc)) FROM packs"
        )
        if any(set(map(type, row)) != {int} or _pack_crc(row[:4]) != row[4] for row in found):
            raise Damaged("the blob index's list of packs does not match its checksums")
        return sorted(Pack(*row[:4]) for row in found)

    def note(self) -> bytes:
        return bytes.fromhex(self._json("SELECT json_quote(hex(max(content))) FROM note"))

    def set_note(self, content: bytes) -> None:
        with self._connection() as db, db:
            db.execute("REPLACE INTO note VALUES (1, ?)", [content])

    def mark_hot(self, digests: Sequence[bytes]) -> None:
        self.forget_recent()
        with self._connection() as db, db:
            db.execute("BEGIN IMMEDIATE")
            query = f"{_EACH} UPDATE blobs SET hot = 1 WHERE NOT hot AND {_AMONG}"
            db.execute(query, [b"".join(digests)])

    def change(
        self,
        *,
        add: Sequence[Row] = (),
        remove: Sequence[bytes] = (),
        packs: Sequence[Pack] = (),
        drop_pack: int | None = None,
    ) -> None:
        """Make all these changes or none."""
        if remove:
            self.forget_recent()
        with self._connection() as db, db:
            db.execute("BEGIN IMMEDIATE")
            if remove:
                db.execute(f"{_EACH} DELETE FROM blobs WHERE {_AMONG}", [b"".join(remove)])
            if add:
                add = sorted(add, key=itemgetter(0))
                fields = [(p, at, size, _row_crc(d, p, at, size)) for d, p, at, size, _ in add]
                db.execute(
                    "REPLACE INTO blobs SELECT substr(?, key*32+1, 32), "
                    "json_extract(value, '$[0]'), json_extract(value, '$[1]'), "
                    "json_extract(value, '$[2]'), json_extract(value, '$[3]'), 0 FROM json_each(?)",
                    [b"".join([row.digest for row in add]), msgspec.json.encode(fields).decode()],
                )
            for pack in packs:
                db.execute("REPLACE INTO packs VALUES (?, ?, ?, ?, ?)", [*pack, _pack_crc(pack)])
            if drop_pack is not None:
                db.execute("DELETE FROM packs WHERE id = ?", [drop_pack])
        self._remember(add)

    def _remember(self, rows: Sequence[Row]) -> None:
        if len(self._recent[0]) > (RECENT_ROWS if self._durable else RECENT_CACHE_ROWS):
            self._recent = {}, self._recent[0]
        self._recent[0].update({row.digest: row for row in rows})
