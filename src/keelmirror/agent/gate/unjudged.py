"""The code that has come onto this machine while no verdict could be had.

It stays where it is, and no command runs it until there is one. The notes are on disk, since an
outage may outlast the agent. See journal/the-gates-third-answer.md.
"""

import os
import time
from collections.abc import Collection, Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.gate.outputs import OF_DOWNLOADS, UNJUDGED
from keelmirror.toolchains.records import load_record, save_record

_MOST_STREAMS, _NO_LIMIT = 100_000, 1 << 30


class Arrival(NamedTuple):
    path: bytes
    inode: int  # which finds it again after a rename
    pins: tuple[Pin, ...]


class Unjudged:
    def __init__(self, home: Path) -> None:
        self._folder = home / UNJUDGED
        self._notes: dict[str, list[Arrival]] = {}  # by their files' names
        self._unsaved = set[str]()  # as on a full disk
        self._index = set[tuple[object, object]]()
        self._streams = dict[Pin, None]()  # downloads that lie in no file, the oldest first

    def notes(self) -> dict[str, list[Arrival]]:
        """With those of other processes. The tests below go by its last result."""
        names = {*self._unsaved}
        with suppress(FileNotFoundError, NotADirectoryError):
            names.update(it for it in os.listdir(self._folder) if it[0].isdecimal())
        if names != self._notes.keys():
            self._notes = {it: self._notes.get(it) or self._load(it) for it in names}
            self._index = {key for each in self._notes.values() for it in each for key in _keys(it)}
        return self._notes

    def has_package(self, path: Path | str, pins: Collection[Pin]) -> bool:
        return bool(self._index) and not self._index.isdisjoint(_keys(_arrival(path, pins)))

    def has_download(self, pin: Pin) -> bool:
        return pin in self._streams or (None, pin) in self._index

    def note_packages(self, holdings: Iterable[Holding]) -> None:
        new = (it for it in holdings if not self.has_package(it.path, it.pins))
        self._save(str(time.time_ns()), [_arrival(it.path, it.pins) for it in new])

    def note_downloads(self, files: Iterable[Holding], since: int) -> None:
        """Gates look at each program that was written `since` that time."""
        new = [Arrival(bytes(it.path), 0, it.pins) for it in files]
        new = [it for it in new if not self._index.issuperset(_keys(it))]
        self._save(f"{since}-{time.time_ns()}{OF_DOWNLOADS}", new)

    def note_streams(self, pins: Iterable[Pin]) -> None:
        self._streams.update(dict.fromkeys(pins))
        while len(self._streams) > _MOST_STREAMS:
            del self._streams[next(iter(self._streams))]

    def close(self, name: str, stopped: Collection[Pin]) -> None:
        """A note has had its verdict. That of a stopped download stays, so that gates find it."""
        arrivals = self._notes.get(name, []) if name.endswith(OF_DOWNLOADS) else []
        if not any(it.pins[0] in stopped and os.path.lexists(it.path) for it in arrivals):
            self._unsaved.discard(name)
            with suppress(OSError):
                (self._folder / name).unlink()

    def _load(self, name: str) -> list[Arrival]:
        return load_record(self._folder / name, list[Arrival]) or []

    def _save(self, name: str, arrivals: list[Arrival]) -> None:
        if arrivals:
            save_record(self._folder / name, arrivals, _NO_LIMIT, sync=True)
            self._unsaved.update([] if os.path.exists(self._folder / name) else [name])
            self._notes = self._notes | {name: arrivals}
            self._index.update(key for it in arrivals for key in _keys(it))


def _arrival(path: Path | str, pins: Collection[Pin]) -> Arrival:
    with suppress(OSError):
        return Arrival(os.fsencode(path), os.stat(path).st_ino, (*pins,))
    return Arrival(os.fsencode(path), -1, (*pins,))


def _keys(it: Arrival) -> list[tuple[object, object]]:
    if not it.inode:
        return [(None, pin) for pin in it.pins]
    return [(place, pin.release) for pin in it.pins for place in (it.path, it.inode)]


@cache
def unjudged_in(home: Path) -> Unjudged:
    return Unjudged(home)
