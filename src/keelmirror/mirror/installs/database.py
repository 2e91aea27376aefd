"""A mirror's install records, in SQLite. All its processes append to them, under one lock.

A list of packages is stored once, as it came. Nothing is unpacked or indexed before someone asks.
"""

import logging
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from keelmirror.disk import locked
from keelmirror.wire.installs import InstallRecord

log = logging.getLogger(__name__)

FORMAT = 1
DAMAGED = "damaged.db"
FAILURES = (OSError, sqlite3.Error)
TRIMMED_SHARE = 16  # one in so many of the records goes, once they are over their budget
ROWS_AT_ONCE = 1000  # in one statement, since a thread waits for the GIL after each
BEGUN, TRIMMED = "its install records begin then", "older install records are deleted"

_SCHEMA = """
PRAGMA synchronous = OFF;
PRAGMA journal_mode = WAL;
CREATE TABLE lists (id INTEGER PRIMARY KEY, packages BLOB);
CREATE TABLE installs (id INTEGER PRIMARY KEY AUTOINCREMENT, place INTEGER, list INTEGER,
    began INTEGER, is_refusal INTEGER, whole TEXT, token TEXT, machine TEXT, folder TEXT,
    address TEXT, job TEXT);
-- The times for which records may be missing, in seconds, and the catalog's version at the end.
CREATE TABLE gaps (start INTEGER, end INTEGER, version INTEGER, why TEXT);
-- The date of the first beat that this mirror saw with a stop, by the stop's version.
CREATE TABLE stops (version INTEGER PRIMARY KEY, dated INTEGER);
"""


class Moment(NamedTuple):
    time: int  # in seconds
    version: int  # of the catalog


def _name(content: bytes) -> int:
    return int.from_bytes(sha256(content).digest()[:8], signed=True)


def place_of(machine: str, folder: str) -> int:
    return _name(f"{len(machine)} {machine}{folder}".encode())


class InstallDatabase:
    """Its methods block, and raise one of FAILURES."""

    def __init__(self, folder: Path, budget: int) -> None:
        self.path, self._budget = folder / f"records-{FORMAT}.db", budget
        self._open: tuple[int, sqlite3.Connection] | None = None  # with its file's inode

    def add(self, now: Moment, records: Sequence[InstallRecord], lost_since: int = 0) -> None:
        """With `lost_since`, it also notes that reports have been dropped from then on."""
        lists, rows = dict[bytes, int](), list[tuple[object, ...]]()
        for record in records:
            it = record.report
            name = lists.get(it.packages) or lists.setdefault(it.packages, _name(it.packages))
            about = place_of(it.machine, it.folder), name, it.began, it.is_refusal, it.whole
            rows.append((None, *about, record.token, it.machine, it.folder, record.address, it.job))
        with self._transaction(now) as db:
            _insert(db, "lists", [(name, packages) for packages, name in lists.items()])
            _insert(db, "installs", rows)
            if lost_since:
                _note_gap(db, lost_since, now, "it dropped reports, or could not write them")

    def date_stop(self, now: Moment, version: int, dated: int) -> None:
        with self._transaction(now) as db:
            _insert(db, "stops", [(version, dated)])

    def trim(self, now: Moment) -> bool:
        """Delete the records that came first, if it is over its budget. Says whether it has."""
        with self._transaction(now) as db:
            size, first, last = db.execute(
                """SELECT (page_count - freelist_count) * page_size,
                    (SELECT min(id) FROM installs), (SELECT max(id) FROM installs)
                FROM pragma_page_count, pragma_freelist_count, pragma_page_size"""
            ).fetchone()
            if size <= self._budget or not first:
                return False
            upto = [first + (last - first) // TRIMMED_SHARE]
            (began,) = db.execute("SELECT max(began) FROM installs WHERE id <= ?", upto).fetchone()
            _note_gap(db, 0, Moment(min(began // 1000 + 1, now.time), now.version), TRIMMED)
            db.execute("DELETE FROM installs WHERE id <= ?", upto)
            db.execute("DELETE FROM lists WHERE id NOT IN (SELECT list FROM installs)")
        return True

    @contextmanager
    def _transaction(self, now: Moment) -> Iterator[sqlite3.Connection]:
        self.path.parent.mkdir(mode=0o700, exist_ok=True)
        with locked(self.path.with_name("lock")):
            try:
                with (db := self._connection(now)):
                    yield db
            except sqlite3.DatabaseError as error:
                if is_damage(error):  # the next call starts another, whose first gap says so
                    log.error("setting aside the install records: %s", error)
                    self.path.replace(self.path.with_name(DAMAGED))
                raise

    def _connection(self, now: Moment) -> sqlite3.Connection:
        if not (self.path.exists() and self.path.stat().st_size):
            self._create(now)
        inode = self.path.stat().st_ino
        if self._open and self._open[0] != inode:
            self._open[1].close()
            self._open = None
        if not self._open:
            db = sqlite3.connect(self.path, check_same_thread=False)
            db.execute("PRAGMA synchronous = NORMAL")  # a commit outlasts the process
            db.execute(f"PRAGMA journal_size_limit = {4 << 20}")
            self._open = inode, db
        return self._open[1]

    def _create(self, now: Moment) -> None:
        for stale in self.path.parent.glob(f"{self.path.name}?*"):
            stale.unlink()
        with closing(sqlite3.connect(new := Path(f"{self.path}.new"))) as db, db:
            db.executescript(_SCHEMA)
            _note_gap(db, 0, now, BEGUN)
        new.replace(self.path)


def is_damage(error: sqlite3.DatabaseError) -> bool:
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    return code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


def _insert(db: sqlite3.Connection, table: str, rows: Sequence[tuple[object, ...]]) -> None:
    for at in range(0, len(rows), ROWS_AT_ONCE):
        some = rows[at : at + ROWS_AT_ONCE]
        values = ",".join([f"({','.join('?' * len(some[0]))})"] * len(some))
        cells = [it for row in some for it in row]
        db.execute(f"INSERT OR IGNORE INTO {table} VALUES {values}", cells)


def _note_gap(db: sqlite3.Connection, start: int, end: Moment, why: str) -> None:
    """It joins one with the same cause that has ended within the hour before."""
    longer = "UPDATE gaps SET end = max(end, ?), version = ? WHERE why = ? AND end >= ?"
    if not db.execute(longer, (*end, why, start - 3600)).rowcount:
        db.execute("INSERT INTO gaps VALUES (?, ?, ?, ?)", (start, *end, why))
