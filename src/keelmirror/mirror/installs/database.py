"""A mirror's install records, in SQLite. All its processes write them, under one lock.

A package is stored once, a list as its packages' numbers, and a repeated install only moves a date.
Each step is one statement over JSON, since a thread waits for the GIL after every row it returns.
"""

import logging
import sqlite3
import time
from array import array
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from keelmirror.disk import locked
from keelmirror.wire.installs import MAX_COPIES, InstallRecord, Package, encode_list

log = logging.getLogger(__name__)

FORMAT = 1
FAILURES = (OSError, sqlite3.Error)
TRIMMED_AT_ONCE = 2000
PACKAGE_BYTES = 200  # about what one takes, with its index
SWEEP_SECONDS = 3600

_SCHEMA = """
PRAGMA synchronous = OFF;
PRAGMA journal_mode = WAL;
-- When it was made, the catalog's version then, the newest date among the records that have been
-- trimmed, and the serial up to which another mirror has copies.
CREATE TABLE state (began INTEGER, version INTEGER, trimmed INTEGER, copied INTEGER);
CREATE TABLE packages (id INTEGER PRIMARY KEY, project TEXT, version TEXT, digest TEXT,
    UNIQUE (project, version, digest));
CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT UNIQUE, packages BLOB);
CREATE TABLE installs (list INTEGER, machine TEXT, folder TEXT, token TEXT, address TEXT, job TEXT,
    first INTEGER, last INTEGER, serial INTEGER, own INTEGER,
    PRIMARY KEY (list, machine, folder, token)) WITHOUT ROWID;
CREATE INDEX by_serial ON installs (serial);
"""


def _items(start: int, stop: int) -> str:
    return ", ".join(f"json_extract(value, '$[{at}]')" for at in range(start, stop))


_ADD_INSTALLS = f"""
INSERT INTO installs SELECT lists.id, {_items(1, 8)},
    1 + key + (SELECT max(copied, (SELECT coalesce(max(serial), 0) FROM installs)) FROM state), ?
FROM json_each(?) CROSS JOIN lists ON name = {_items(0, 1)} WHERE true
ON CONFLICT (list, machine, folder, token) DO UPDATE SET
    address = CASE WHEN excluded.last < last THEN address ELSE excluded.address END,
    job = CASE WHEN excluded.last < last THEN job ELSE excluded.job END,
    first = min(first, excluded.first), last = max(last, excluded.last),
    serial = CASE WHEN own > excluded.own AND excluded.last <= last THEN serial
        ELSE excluded.serial END,  -- or two mirrors would copy it to each other for ever
    own = max(own, excluded.own)
"""


class InstallDatabase:
    """Its methods block, and raise one of FAILURES."""

    def __init__(self, folder: Path, budget: int, moment: Callable[[], tuple[int, int]]) -> None:
        """`moment` gives the time and the catalog's version."""
        self.path, self._budget, self._moment = folder / f"records-{FORMAT}.db", budget, moment
        self._open: tuple[int, sqlite3.Connection] | None = None  # with its file's inode
        self._sweep_at = 0.0

    def prepare(self) -> None:
        with self._transaction():
            pass

    def add(
        self, records: Sequence[InstallRecord], lists: Mapping[str, str], *, own: bool
    ) -> set[str]:
        """Gives the lists that they name, and that it lacks. Copies are not its `own`."""
        named = {it.packages for it in records}
        lacking = "SELECT json_group_array(name) FROM lists WHERE length(packages) IS NULL AND "
        lacking += "name IN (SELECT value FROM json_each(?))"
        with self._transaction() as db:
            names = [_json(named)]
            db.execute("INSERT OR IGNORE INTO lists (name) SELECT value FROM json_each(?)", names)
            db.execute(_ADD_INSTALLS, (own, _json(records)))
            missing = msgspec.json.decode(db.execute(lacking, names).fetchone()[0], type=set[str])
            for name in missing & lists.keys():
                _add_list(db, name, lists[name])
        return missing - lists.keys()

    def uncopied(self) -> tuple[list[InstallRecord], int]:
        """The next of its own records, and the serial for `mark_copied`, or 0 if none is new."""
        with self._transaction() as db:
            rows, serial = db.execute(
                """SELECT json_group_array(json_array(
                    name, machine, folder, token, address, job, first, last)) FILTER (WHERE own),
                    max(serial)
                FROM (SELECT * FROM installs WHERE serial > (SELECT copied FROM state)
                    ORDER BY serial LIMIT ?) CROSS JOIN lists ON id = list""",
                [MAX_COPIES],
            ).fetchone()
        return msgspec.json.decode(rows, type=list[InstallRecord]), serial or 0

    def mark_copied(self, serial: int) -> None:
        with self._transaction() as db:
            db.execute("UPDATE state SET copied = ?", [serial])

    def encoded_list(self, name: str) -> bytes | None:
        with self._transaction() as db:
            row = db.execute("SELECT packages FROM lists WHERE name = ?", [name]).fetchone()
            if not row or row[0] is None:
                return None
            (packages,) = db.execute(
                """SELECT json_group_array(json_array(project, version, digest)) FROM packages
                WHERE id IN (SELECT value FROM json_each(?))""",
                [_json(array("I", row[0]).tolist())],
            ).fetchone()
        return encode_list(msgspec.json.decode(packages, type=list[Package]))

    def trim(self) -> bool:
        """Delete some of the oldest records, if it is over its budget. Says whether it has."""
        with self._transaction() as db:
            (size,) = db.execute(
                """SELECT (page_count - freelist_count) * page_size
                FROM pragma_page_count, pragma_freelist_count, pragma_page_size"""
            ).fetchone()
            if size <= self._budget:
                return False
            serial, last, lists = db.execute(
                """SELECT max(serial), max(last), json_group_array(DISTINCT list)
                FROM (SELECT * FROM installs ORDER BY serial LIMIT ?)""",
                [min(TRIMMED_AT_ONCE, self._budget >> 14)],
            ).fetchone()
            db.execute("UPDATE state SET trimmed = max(trimmed, ?)", [last or 0])
            db.execute("DELETE FROM installs WHERE serial <= ?", [serial])
            db.execute(
                """DELETE FROM lists WHERE id IN (SELECT value FROM json_each(?))
                AND NOT EXISTS (SELECT 1 FROM installs WHERE list = lists.id)""",
                [lists],
            )
            if time.monotonic() > self._sweep_at:
                self._sweep_at = time.monotonic() + SWEEP_SECONDS
                self._sweep(db)
        return bool(serial)

    def _sweep(self, db: sqlite3.Connection) -> None:
        """Delete the packages that no list has, once packages crowd out the records."""
        (count,) = db.execute("SELECT count(*) FROM packages").fetchone()
        if count * PACKAGE_BYTES > self._budget / 4:
            used = set[int]()
            for (packages,) in db.execute("SELECT packages FROM lists WHERE packages NOT NULL"):
                used.update(array("I", packages))
            unused = "DELETE FROM packages WHERE id NOT IN (SELECT value FROM json_each(?))"
            db.execute(unused, [_json(used)])

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        self.path.parent.mkdir(mode=0o700, exist_ok=True)
        with locked(self.path.with_name("lock")):
            try:
                with (db := self._connection()):
                    yield db
            except sqlite3.DatabaseError as error:
                if is_damage(error):  # the next call starts another, whose `began` shows the gap
                    log.error("setting aside the install records: %s", error)
                    self.path.replace(self.path.with_name("damaged.db"))
                raise

    def _connection(self) -> sqlite3.Connection:
        if not (self.path.exists() and self.path.stat().st_size):
            self._create()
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

    def _create(self) -> None:
        for stale in self.path.parent.glob(f"{self.path.name}?*"):
            stale.unlink()
        with closing(sqlite3.connect(new := Path(f"{self.path}.new"))) as db, db:
            db.executescript(_SCHEMA)
            db.execute("INSERT INTO state VALUES (?, ?, 0, 0)", self._moment())
        new.replace(self.path)


def is_damage(error: sqlite3.DatabaseError) -> bool:
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    return code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


def _add_list(db: sqlite3.Connection, name: str, packages: str) -> None:
    new = f"INSERT OR IGNORE INTO packages SELECT NULL, {_items(0, 3)} FROM json_each(?)"
    db.execute(new, [packages])
    (numbers,) = db.execute(
        f"""SELECT json_group_array(packages.id) FROM json_each(?)
        CROSS JOIN packages ON (project, version, digest) = ({_items(0, 3)})""",
        [packages],
    ).fetchone()
    joined = array("I", msgspec.json.decode(numbers)).tobytes()
    db.execute("UPDATE lists SET packages = ? WHERE name = ?", (joined, name))


def _json(value: object) -> str:
    return msgspec.json.encode(value).decode()
