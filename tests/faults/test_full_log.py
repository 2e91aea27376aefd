"""The room that is set aside for a replica's log outlasts beats and restarts."""

import sys

from tests.support.cluster import run

# It runs where the small disk is mounted.
SCRIPT = """
import contextlib, pathlib, sys
from keelmirror.consensus.log import Header, Save
from keelmirror.consensus.messages import LogEntry, Position
from keelmirror.consensus.store import LogStore

folder, index = pathlib.Path(sys.argv[1]), 0
for count in map(int, sys.argv[2:]):
    store = LogStore(folder / "log.sqlite")
    store.load(3)
    store.keep_free_pages()
    for index in range(index + 1, index + 1 + count):
        header = Header(1, (1, 1, 1), base=Position(1, max(0, index - 10_000)))
        store.write(Save(header, index, [LogEntry(index, 1, 1 << 40, bytes(16))]))
        if index % 20 == 1:
            fill()
    store.close()
    fill()
"""
FILL = """
def fill():
    with contextlib.suppress(OSError), open(folder / "ballast", "ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
"""


def write_beats(small_disk, folder, *counts):
    """So many after each start, on a disk that is kept full from the first one on."""
    disk = small_disk(folder)
    run([*disk.prefix, sys.executable, "-c", FILL + SCRIPT, folder, *counts])
    return disk


def test_beats_do_not_use_up_the_room(small_disk, tmp_path):
    write_beats(small_disk, tmp_path / "disk", 25_000)


def test_a_restart_needs_no_new_block_or_file(small_disk, tmp_path):
    disk = write_beats(small_disk, tmp_path / "disk", 5, 5, 500)
    names = {it.name for it in disk.path.iterdir()}
    assert names >= {"log.sqlite", "log.sqlite-wal", "log.sqlite-shm"}
