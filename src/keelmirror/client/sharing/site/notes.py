"""Which large files a home has lately downloaded. Commands note them, for the agent to offer."""

import os
import time
from contextlib import suppress
from pathlib import Path

from keelmirror.disk import replace_file
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.verify.leaves import Entry

FOLDER = "site"
MOST_FILES, OFFERED_SECONDS = 32, 6 * 3600


def add(home: Path, entry: Entry) -> None:
    with suppress(OSError):
        (home / FOLDER).mkdir(exist_ok=True)
        replace_file(home / FOLDER / entry.digest.hex(), str(Target.of(entry)).encode(), sync=False)


def target_of(home: Path, digest: bytes) -> Target:
    return parse_target((home / FOLDER / digest.hex()).read_text())


def recent(home: Path) -> set[bytes]:
    """It removes the notes of all others."""
    found = []
    with suppress(OSError), os.scandir(home / FOLDER) as listed:
        for note in listed:
            with suppress(OSError, ValueError):
                found.append((time.time() - note.stat().st_mtime, bytes.fromhex(note.name)))
    kept = {digest for age, digest in sorted(found)[:MOST_FILES] if age < OFFERED_SECONDS}
    for _, digest in found:
        if digest not in kept:
            with suppress(OSError):
                (home / FOLDER / digest.hex()).unlink()
    return kept
