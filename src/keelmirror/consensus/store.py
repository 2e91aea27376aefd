"""A replica's log on disk, in SQLite, with a checksum on every row."""

import logging
import shutil
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from keelmirror.consensus.log import Header, Save
from keelmirror.consensus.marker import Disk, Marker
from keelmirror.consensus.marker_file import read_applied, read_marker, write_applied, write_marker
from keelmirror.consensus.messages import START, LogEntry, Position
from keelmirror.disk import keep_room, make_folders, seal, sync_folder, unseal, write_in_place
from keelmirror.errors import Damaged, KeelError

FORMAT = 1
FREE_BYTES = 768 << 10  # in the main file. The 10,000 beats that a log keeps take less
MOST_FREE_BYTES = 4 << 20  # to which that grows with the entries
JOURNAL_PAGES = 200  # after which it is used again from its start, well within its room
ALONE = "There is no other replica: run `keel repair`, and restore a backup only if that fails"
NO_LASTING_MARKER = (
    "after a reboot it would not notice an older disk: {}."
    " Set XDG_STATE_HOME to a lasting folder that it can write"
)
UNKNOWN_AGE = "it cannot tell whether this is an older disk, since %s is missing or damaged"
_HEADER_ROW = 0  # every other row's number is its entry's index
_DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)

logger = logging.getLogger(__name__)


class LogStore:
    """Its methods block. Call them from one thread at a time."""

    def __init__(
        self, path: Path, marker: Path | None = None, epoch: int = 0, lasting: Path | None = None
    ) -> None:
        """A `lasting` marker can go back with the disk, so it only ever shows that one is old."""
        self._path, self._marker_path, self._epoch, self._lasting = path, marker, epoch, lasting
        self._lasting_applied = START
        self.lasting_warning: str | None = None
        self._marker: Marker | None = None  # unless none can be kept during this start
        self._journal, self._journal_size = Path(f"{path}-wal"), 0
        self.disk = Disk.UNPROVEN  # as `load` found it
        self.promised = (
            START  # what may have been confirmed, if this disk falls short of its marker
        )
        self._applied: Position | None = None  # if the marker says
        self._has_saved = False  # since it was opened, and the last time without an error
        self.warning: str | None = None
        self.spare = 0  # the bytes of its free pages
        self._db: sqlite3.Connection | None = None

    def load(self, replicas: int) -> tuple[Header, list[LogEntry]]:
        """Open the file and read it. A damaged one counts as empty, if there are peers to ask."""
        try:
            header, entries = self._read()
        except Damaged as error:
            self.close()
            if replicas == 1:
                raise Damaged(f"{error}. {ALONE}") from error
            logger.error("%s. Setting it aside, and recovering from the other replicas", error)
            for suffix in ("-wal", "-shm", ""):
                if (file := Path(f"{self._path}{suffix}")).exists():
                    file.replace(f"{self._path}.damaged{suffix}")
            header, entries = self._read()
        if header.vector and len(header.vector) != replicas:
            raise KeelError(
                f"{self._path} belongs to an authority of {len(header.vector)} replicas,"
                f" and the configuration names {replicas}"
            )
        self._judge(header, last := entries[-1].position if entries else header.base, replicas)
        self._judge_by_lasting(last)
        return header, entries

    def _judge_by_lasting(self, last: Position) -> None:
        try:
            if self._lasting:
                make_folders(self._lasting.parent)
                self._lasting_applied = read_applied(self._lasting) or START
                if last.index and self._lasting_applied == START and self.disk is not Disk.CURRENT:
                    logger.warning(UNKNOWN_AGE, self._lasting)
        except OSError as error:
            self.lasting_warning = NO_LASTING_MARKER.format(error)
        applied = self._lasting_applied
        if self.disk is not Disk.CURRENT and last < applied and self._epoch < applied.index:
            self.promised = max(self.promised, applied)
            self.disk = Disk.OLD if last.index else Disk.EMPTY

    def _judge(self, header: Header, last: Position, replicas: int) -> None:
        self._marker, marker = None, Marker()
        try:
            if self._marker_path:
                found = read_marker(self._marker_path).found(header, last)
                self._applied = read_applied(self._marker_path)
                self._mark(found)
                marker = found
        except OSError as error:
            self._warn(
                f"it cannot keep its marker, so a restart may wait for `keel vouch`: {error}."
                " Set marker-dir in its node.toml"
            )
        self.disk = marker.judge(header, last)
        if self.disk is not Disk.CURRENT and last < marker.last and self._epoch < marker.last.index:
            # A write is confirmed only once a majority has applied it, and each has noted that.
            self.promised = min(marker.last, self._applied or marker.last)
            lost = f"its log ended at entry {marker.last.index}, and now ends at {last.index}"
            logger.warning("this is an older disk: %s", lost)

    def note_applying(self, position: Position) -> None:
        """It blocks for no disk, and may be called beside the other methods."""
        if self._marker and self._marker_path and position > (self._applied or START):
            self._applied = position
            with suppress(OSError):  # the marker's own next write fails too, and is reported
                write_applied(self._marker_path, position)
        if self._lasting and position > self._lasting_applied:
            self._lasting_applied = position
            try:
                write_applied(self._lasting, position)
                self.lasting_warning = None
            except OSError as error:
                self.lasting_warning = NO_LASTING_MARKER.format(error)

    def _warn(self, warning: str) -> None:
        self.warning = warning
        logger.error("%s", warning)

    def _mark(self, marker: Marker) -> None:
        assert self._marker_path
        write_marker(self._marker_path, marker)
        self._marker = marker

    def write(self, save: Save) -> None:
        """Durable on return. After an error, nothing may be assumed until the next `load`."""
        assert self._db
        last = save.cut - 1 + len(save.entries)
        rows = [(_HEADER_ROW, _pack((save.header, last)))]
        rows += [(entry.index, _pack(entry)) for entry in save.entries]
        if self._marker:
            self._mark(self._marker.before(save))
        self._has_saved = False
        with self._db:
            self._db.execute("DELETE FROM log WHERE id <= ?", (save.header.base.index,))
            self._db.execute("DELETE FROM log WHERE id >= ?", (save.cut,))
            self._db.executemany("INSERT INTO log VALUES (?, ?)", rows)
        self._has_saved = True
        if self._marker:
            self._mark(self._marker.after(save))
        if (size := self._journal.stat().st_size) != self._journal_size:
            self._journal_size = size
            keep_room(self._journal)  # so that revocations are still saved on a full disk

    def keep_free_pages(self) -> None:
        """For a full disk. Blocks past the file's end would not do: each checkpoint frees them."""
        assert self._db
        query = (
            "SELECT freelist_count * page_size, (page_count - freelist_count) * page_size"
            " FROM pragma_freelist_count, pragma_page_count, pragma_page_size"
        )
        with suppress(sqlite3.OperationalError):
            [(self.spare, used)] = self._db.execute(query).fetchall()
            wanted = min(max(used, FREE_BYTES), MOST_FREE_BYTES)
            # They pass through the journal, and must not take its room.
            if self.spare < wanted // 2 and shutil.disk_usage(self._path).free > 4 * wanted:
                self._db.executescript(
                    f"CREATE TABLE IF NOT EXISTS room AS SELECT zeroblob({wanted});"
                    " PRAGMA wal_checkpoint; DROP TABLE room"
                )
                self.spare = wanted

    def close(self) -> None:
        if self._db:
            if self._has_saved:
                with suppress(sqlite3.Error):
                    _close_keeping_journal(self._db, self._path)
            self._db.close()
            self._db, self._has_saved = None, False

    def _read(self) -> tuple[Header, list[LogEntry]]:
        self.close()
        make_folders(self._path.parent, 0o777)
        write_in_place(self._path.parent)
        with suppress(FileNotFoundError), self._path.open("rb") as file:
            # SQLite would open such a file, and then refuse every write.
            if file.read(19)[18:] > b"\x02":
                raise Damaged(f"{self._path} is damaged: its header forbids writing")
        header, last, entries = Header(), 0, []
        try:
            self._db = db = sqlite3.connect(self._path, check_same_thread=False)
            db.execute("PRAGMA journal_mode=WAL")
            db.execute("PRAGMA synchronous=FULL")
            db.execute(f"PRAGMA wal_autocheckpoint={JOURNAL_PAGES}")
            db.execute("CREATE TABLE IF NOT EXISTS log (id INTEGER PRIMARY KEY, row BLOB)")
            if db.execute("PRAGMA quick_check").fetchone() != ("ok",):
                raise Damaged(f"{self._path} is damaged: SQLite's own check fails")
            for number, row in db.execute("SELECT id, CAST(row AS BLOB) FROM log ORDER BY id"):
                data = unseal(FORMAT, row or b"", self._path)
                if number == _HEADER_ROW:
                    header, last = msgspec.msgpack.decode(data, type=tuple[Header, int])
                else:
                    entries.append(msgspec.msgpack.decode(data, type=LogEntry))
        except (sqlite3.DatabaseError, msgspec.DecodeError, UnicodeDecodeError) as error:
            if getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF not in _DAMAGE:
                raise
            raise Damaged(f"{self._path} is damaged: {error}") from error
        if [entry.index for entry in entries] != list(range(header.base.index + 1, last + 1)):
            raise Damaged(f"{self._path} is damaged: entries are missing")
        sync_folder(self._path.parent)
        return header, entries


def _close_keeping_journal(db: sqlite3.Connection, path: Path) -> None:
    """The last connection deletes the journal, and so its room, unless it can only read."""
    with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as reader:
        reader.execute("PRAGMA user_version").fetchall()
        db.execute("PRAGMA wal_checkpoint(RESTART)")
        db.execute("PRAGMA user_version=0")  # a write, which voids the journal's earlier pages
        db.close()


def _pack(value: object) -> bytes:
    return seal(FORMAT, msgspec.msgpack.encode(value))
