"""What one machine records as it goes: its lines of the history, and notes beside them."""

import gzip
import os
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from bench.history import Final, Line, Served
from bench.workload import Fault

T = TypeVar("T")
LINES, NOTES, ERRORS = "lines.jsonl", "notes.jsonl", "errors.log"


class Began(msgspec.Struct, tag=True):
    """A machine joined the run. After a power cut it does so again."""

    machine: str
    start: float
    at: float


class Stalled(msgspec.Struct, tag=True):
    """The harness itself held a node up, to copy its disk."""

    fault: Fault


class NodeUsage(msgspec.Struct, tag=True):
    """Running totals of one node. A later note with the same name and witness replaces it."""

    name: str
    witness: int  # the pid of the process that measured it
    cpu_seconds: float  # during the load
    peak_anonymous_bytes: int  # from its first start
    deaths: int  # that no fault caused
    peak_cpu_share: float = 0  # of a core: its busiest process's, in one second of the load


class LoadUsage(msgspec.Struct, tag=True):
    """What one load process used, or the process of its agents."""

    machine: str
    seconds: float
    cpu_seconds: float
    own_cpu_seconds: float  # the part of that spent hashing deliveries and deleting homes
    install_cpu_seconds: float = 0  # of the processes that it started, apart from the figures above
    own_install_cpu_seconds: float = 0
    descriptor_share: float = 0  # of its limit, at the most
    agents: bool = False
    stall_seconds: float = 0  # the longest for which its loop was behind


class Heard(msgspec.Struct, tag=True):
    """When one process's agents came to hold each version, since its last such note."""

    machine: str
    part: int
    # From a version, to a version, and a time in milliseconds for each client that took this
    # step, each counted from the one before it. A step to 0 is a client leaving.
    steps: list[tuple[int, int, list[int]]]


class RealInstall(msgspec.Struct, tag=True):
    """A whole `keel install` of a real project, beside the load."""

    project: str
    region: int
    at: float
    seconds: float
    error: str


class MachineUsage(msgspec.Struct, tag=True):
    """The share of a machine's cores that was busy, in each second of the load."""

    cpu_shares: list[float]


class MachineSecond(msgspec.Struct, tag=True):
    """What a machine did in the second or so before `at`."""

    machine: str
    at: float
    shares: dict[str, float]  # of its cores' time
    cores: list[float]  # each one's busy share
    sent: int  # bytes a second, on its busiest interface
    nodes: dict[str, float]  # the cores that each of its nodes used


class Routed(msgspec.Struct, tag=True):
    """The packets between simulated regions."""

    packets: int
    late: int


class Led(msgspec.Struct, tag=True):
    """Where the leader was at time 0, and so the writer, among simulated regions."""

    region: int


class Probed(msgspec.Struct, tag=True):
    mirror: int
    files: int  # how often it was asked for a file that an event revokes


class Imported(msgspec.Struct, tag=True):
    files: int
    seconds: float


Usage = NodeUsage | LoadUsage | MachineUsage | MachineSecond | Routed
Note = Began | Led | Stalled | Usage | Probed | Imported | Heard | RealInstall | Served | Final


class Recorder:
    """Appends each record with one write, so that processes can share the files."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        folder.mkdir(parents=True, exist_ok=True)

    def _append(self, name: str, data: bytes) -> None:
        with open(self.folder / name, "ab", buffering=0) as file:
            # The newline comes first, so that a record torn by a power cut spoils no other.
            file.write(b"\n" + data)

    def add(self, record: Line | Note) -> None:
        self._append(LINES if isinstance(record, Line) else NOTES, msgspec.json.encode(record))

    def log(self, what: str, traceback: str) -> None:
        """A failure that belongs to no event."""
        print(text := f"{what} failed:\n{traceback}", file=sys.stderr)
        self._append(ERRORS, text.encode())

    def sync(self) -> None:
        """Put what every process has recorded beyond the reach of a power cut."""
        for name in (LINES, NOTES, ERRORS, f"{LINES}.gz", f"{NOTES}.gz", ""):
            with suppress(FileNotFoundError):
                descriptor = os.open(self.folder / name, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)

    def compress(self) -> None:
        for name in (LINES, NOTES):
            if (path := self.folder / name).exists():
                with gzip.open(f"{path}.gz", "ab") as packed:
                    packed.write(path.read_bytes())
                self.sync()
                path.unlink()


def read_records(folders: list[Path], name: str, decoder: msgspec.json.Decoder[T]) -> Iterator[T]:
    """The whole records in all files of this name under the folders.

    Each comes once, so copies that were taken during the run may lie beside the last.
    """
    seen = set()
    for folder in folders:
        for path in sorted(folder.rglob(f"{name}*"), key=lambda it: (it.suffix == ".gz", it)):
            data = path.read_bytes()
            for line in (gzip.decompress(data) if path.suffix == ".gz" else data).split(b"\n"):
                if (line := line.rstrip(b"\0")) not in seen:
                    seen.add(line)
                    with suppress(msgspec.DecodeError):
                        yield decoder.decode(line)
