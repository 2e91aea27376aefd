"""What indexes have told each running process, on disk for an agent that takes this one's place.

Nothing is synced, since no such process outlives the machine.
"""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from keelmirror.agent.base.callers import Process
from keelmirror.errors import Refusal


class Note(NamedTuple):
    ecosystem: str
    project: str
    address: str
    refusals: tuple[Refusal, ...] | None  # None if that address has listed the project
    may_be_own: bool = False  # the files that it has listed


_LOST = "lost-"
_DECODER = msgspec.json.Decoder(Note)


class IndexNotes:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.inherited = {*self.prune()}  # the identities of processes with earlier notes
        # Renaming it takes no room, so its name can say when a note could last not be written.
        self._mark = next(folder.glob(f"{_LOST}*"), folder / f"{_LOST}0")
        self._lost_at = float(self._mark.name.removeprefix(_LOST))
        with suppress(OSError):
            self._folder.mkdir(exist_ok=True)
            self._mark.touch()

    @property
    def may_be_incomplete(self) -> bool:
        return bool(self._lost_at)

    def are_incomplete(self, process: Process) -> bool:
        """Whether it was running when an earlier agent failed to write a note."""
        return time.time() - process.age <= self._lost_at

    def prune(self) -> list[str]:
        """Gives the identities of the processes that still have notes."""
        try:
            names = os.listdir(self._folder)
        except FileNotFoundError:
            return []
        running = [*filter(_is_running, names)]
        for name in {it for it in names if not it.startswith(_LOST)}.difference(running):
            with suppress(OSError):
                os.unlink(self._folder / name)
        return running

    def add(self, process: Process, note: Note) -> None:
        """A full disk must fail no install."""
        try:
            self._folder.mkdir(exist_ok=True)
            with open(self._folder / process.identity, "ab") as file:
                file.write(b"\n" + msgspec.json.encode(note))
        except OSError:
            with suppress(OSError):
                self._mark = self._mark.rename(self._folder / f"{_LOST}{time.time():.3f}")

    def take_over(self, process: Process) -> Iterator[Note]:
        if process.identity in self.inherited:
            lines = (self._folder / process.identity).read_bytes().split(b"\n")
            self.inherited.remove(process.identity)
            for line in lines:
                with suppress(msgspec.DecodeError):  # it was cut off, so no answer followed it
                    yield _DECODER.decode(line)


def _is_running(identity: str) -> bool:
    try:
        return Process(int(identity.partition("-")[0])).identity == identity
    except (FileNotFoundError, ProcessLookupError, ValueError):
        return False
