"""A workload in a form from which each process reads only its own share."""

import sqlite3
from array import array
from collections.abc import Iterable
from contextlib import closing
from hashlib import file_digest
from pathlib import Path

import msgspec

from bench.workload import (
    Event,
    Fault,
    File,
    Install,
    Publish,
    Revoke,
    Workload,
    parse_lines,
    raw_lines,
)
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry

FILE = "plan.db"
_NO_CLIENT = -1
_SCHEMA = """
    PRAGMA user_version = 1;
    CREATE TABLE files (line INTEGER PRIMARY KEY, file BLOB);
    CREATE TABLE lists (id INTEGER PRIMARY KEY, lines BLOB);
    CREATE TABLE events (client INTEGER, number INTEGER, event BLOB, list INTEGER,
                         PRIMARY KEY (client, number)) WITHOUT ROWID;
"""
_decode_event = msgspec.json.Decoder(Install | Publish | Revoke).decode


class Contents(msgspec.Struct):
    """What a machine needs to know of the catalog without reading it."""

    sha256: str
    files: int  # that are published before time 0
    # The last of them is imported after all the others, so any machine can see the import end.
    last: tuple[int, File] | None

    @classmethod
    def of(cls, catalog: Path) -> "Contents":
        contents = cls(hash_file(catalog), 0, None)
        for line in parse_lines(catalog, raw_lines(catalog), msgspec.json.Decoder(File)):
            if not line[1].late:
                contents.files += 1
                contents.last = line
        return contents


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return file_digest(file, "sha256").hexdigest()


def target_of(file: File) -> Target:
    project = ecosystem(file.ecosystem).normalize(file.name)
    return Target(file.ecosystem, project, file.version, file.filename)


def entry_of(file: File, digest: bytes) -> Entry:
    project = target_of(file).project
    return Entry(file.ecosystem, project, file.version, file.filename, digest, file.size)


def write_plan(workload: Workload, folder: Path) -> None:
    lists: dict[int, tuple[int, list[int]]] = {}
    rows = []
    for number, event in workload.events.items():
        client = event.client if isinstance(event, Install) else _NO_CLIENT
        if not isinstance(event, Fault):
            key, _ = lists.setdefault(id(event.files), (len(lists), event.files))
            bare = msgspec.structs.replace(event, files=[])
            rows.append((client, number, msgspec.json.encode(bare), key))
    with closing(sqlite3.connect(folder / FILE)) as db, db:
        db.executescript(_SCHEMA)
        db.executemany("INSERT INTO events VALUES (?, ?, ?, ?)", rows)
        db.executemany(
            "INSERT INTO lists VALUES (?, ?)",
            ((key, array("I", lines).tobytes()) for key, lines in lists.values()),
        )
        db.executemany(
            "INSERT INTO files VALUES (?, ?)",
            (
                (n, msgspec.msgpack.encode(msgspec.structs.astuple(f)))
                for n, f in workload.files.items()
            ),
        )


class Plan:
    def __init__(self, folder: Path) -> None:
        self._db = sqlite3.connect(f"{(folder / FILE).absolute().as_uri()}?immutable=1", uri=True)
        self._lists: dict[int, list[int]] = {}

    def _list(self, key: int) -> list[int]:
        if key not in self._lists:
            (lines,) = self._db.execute("SELECT lines FROM lists WHERE id = ?", (key,)).fetchone()
            self._lists[key] = array("I", lines).tolist()
        return self._lists[key]

    def events(self, clients: Iterable[int] = (_NO_CLIENT,)) -> dict[int, Event]:
        """These clients' installs, or else the writes, in order."""
        query = "SELECT number, event, list FROM events WHERE client = ?"
        events = {}
        for number, raw, key in sorted(r for c in clients for r in self._db.execute(query, (c,))):
            event = events[number] = _decode_event(raw)
            event.files = self._list(key)
        return events

    def file(self, line: int) -> File:
        (raw,) = self._db.execute("SELECT file FROM files WHERE line = ?", (line,)).fetchone()
        return File(*msgspec.msgpack.decode(raw))

    def sample(self, count: int) -> list[int]:
        """Some of the lines that events name, spread over the catalog."""
        lines = [line for (line,) in self._db.execute("SELECT line FROM files")]
        return lines[:: len(lines) // count + 1]

    def popular(self, installs: int) -> list[int]:
        """The lines that at least this many installs name."""
        counts: dict[int, int] = {}
        query = "SELECT lines, n FROM lists JOIN (SELECT list, count(*) n FROM events "
        for lines, times in self._db.execute(query + "WHERE client >= 0 GROUP BY 1) ON id = list"):
            for line in array("I", lines):
                counts[line] = counts.get(line, 0) + times
        return [line for line, count in counts.items() if count >= installs]
