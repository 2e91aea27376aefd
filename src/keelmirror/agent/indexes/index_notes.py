"""What indexes have told each running process, on disk for an agent that takes this one's place.

Nothing is synced, since no such process outlives the machine.
"""

import os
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


_DECODER = msgspec.json.Decoder(Note)


class IndexNotes:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.inherited = {*self.prune()}  # the identities of processes with earlier notes

    def prune(self) -> list[str]:
        """Gives the identities of the processes that still have notes."""
        try:
            names = os.listdir(self._folder)
        except FileNotFoundError:
            return []
        running = [*filter(_is_running, names)]
        for name in {*names}.difference(running):
            with suppress(OSError):
                os.unlink(self._folder / name)
        return running

    def add(self, process: Process, note: Note) -> None:
        """A full disk must fail no install."""
        with suppress(OSError):
            self._folder.mkdir(exist_ok=True)
            with open(self._folder / process.identity, "ab", buffering=0) as file:
                file.write(b"\n" + msgspec.json.encode(note))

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
