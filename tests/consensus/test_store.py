"""The log's file: what is written is what is read, and damage is never read as data."""

import sqlite3
from random import Random

import pytest

from keelmirror.consensus.log import Header, Save
from keelmirror.consensus.messages import LogEntry, Position
from keelmirror.consensus.store import LogStore
from keelmirror.disk import seal
from keelmirror.errors import Damaged, KeelError

HEADER = Header(2, (7, 8, 9))
ENTRIES = [LogEntry(index, 1, 1000 + index, bytes([index]) * 700) for index in range(1, 21)]


@pytest.fixture
def path(tmp_path):
    store = LogStore(tmp_path / "log.sqlite")
    assert store.load(3) == (Header(), [])
    store.write(Save(HEADER, 1, ENTRIES))
    store.close()
    return tmp_path / "log.sqlite"


def load(path, replicas):
    store = LogStore(path)
    try:
        return store.load(replicas)
    finally:
        store.close()


def test_one_write_compacts_truncates_and_appends_with_full_syncs(path):
    store = LogStore(path)
    store.load(3)
    header, new = HEADER._replace(base=Position(1, 5)), LogEntry(10, 2, 0, b"new")
    store.write(Save(header, 10, [new]))
    assert store._db.execute("PRAGMA synchronous").fetchone() == (2,)
    assert store.load(3) == (header, [*ENTRIES[5:9], new])
    store.close()


def test_a_flipped_bit_leaves_the_log_intact_or_empty_and_never_altered(path):
    good, random, outcomes = path.read_bytes(), Random(0), set()
    for offset in [*range(120), *random.sample(range(len(good)), 200)]:
        for file in path.parent.iterdir():
            file.unlink()
        flipped = bytearray(good)
        flipped[offset] ^= 1 << random.randrange(8)
        path.write_bytes(flipped)
        store = LogStore(path)
        loaded = store.load(3)
        assert loaded in [(HEADER, ENTRIES), (Header(), [])]
        store.write(Save(HEADER, 1, ENTRIES))
        store.close()
        outcomes.add((bool(loaded[1]), path.with_suffix(".sqlite.damaged").exists()))
    assert outcomes >= {(True, False), (False, True)}


def test_a_single_replicas_damaged_log_is_an_error_and_stays_in_place(path):
    # Every copy: without SQLite's secure_delete, the first may be a leftover that is never read.
    damaged = path.read_bytes().replace(ENTRIES[3].payload[:50], bytes(50))
    path.write_bytes(damaged)
    with pytest.raises(Damaged, match=r"keel repair.*restore a backup"):
        load(path, 1)
    assert path.read_bytes() == damaged


def test_a_log_of_another_format_is_refused_and_not_set_aside(path):
    db = sqlite3.connect(path, isolation_level=None)
    db.execute("UPDATE log SET row = ? WHERE id = 0", (seal(2, b""),))
    db.close()
    with pytest.raises(KeelError, match="has format 2"):
        load(path, 3)


def test_a_log_of_another_cluster_size_is_refused(path):
    with pytest.raises(KeelError, match="authority of 3 replicas"):
        load(path, 5)


@pytest.mark.parametrize("content", [None, b"x" * 1024], ids=["missing", "damaged"])
def test_a_lasting_marker_that_shows_nothing_is_reported(path, caplog, content):
    marker = path.parent / "lasting"
    if content:
        marker.write_bytes(content)
    for reports in (True, False):
        caplog.clear()
        (store := LogStore(path, lasting=marker)).load(3)
        store.note_applying(Position(1, 19))
        store.close()
        assert ("cannot tell whether this is an older disk" in caplog.text) == reports


def test_a_lasting_marker_that_cannot_be_written_is_reported_while_that_lasts(path):
    store = LogStore(path, lasting=(marker := path.parent / "state" / "marker"))
    store.load(3)
    marker.unlink()
    marker.mkdir()
    store.note_applying(Position(1, 19))
    assert "would not notice an older disk" in store.lasting_warning
    marker.rmdir()
    store.note_applying(Position(1, 20))
    assert not store.lasting_warning
    store.close()
