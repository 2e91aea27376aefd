"""The formats of what a run records."""

from collections.abc import Iterable
from hashlib import sha256
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from bench.workload import Fault, Role, read_json, read_lines

WriteOutcome = Literal["saved", "rejected", "unknown"]
InstallOutcome = Literal["ok", "revoked", "stale", "unlisted", "unavailable", "error"]
FaultOutcome = Literal["applied", "missed"]
PHASES = "choose", "connect", "first byte", "download", "signed time", "verdict"


class Phase(NamedTuple):
    """In milliseconds."""

    wall: float
    cpu: float
    cpu_wait: float


class Trace(msgspec.Struct, array_like=True, gc=False):
    """Where the time of a cold install went."""

    phases: list[Phase]  # one for each of PHASES
    disk: float  # milliseconds for which saving the beat waited
    files: int
    received: int  # bytes
    mirror: str  # the URL that sent most of them
    dials: int


class Line(msgspec.Struct, omit_defaults=True, gc=False):
    """What came of one event: a line of history.jsonl. Times are seconds since time 0."""

    event: int
    op: str
    at: float
    end: float
    version: int | None = None
    outcome: WriteOutcome | InstallOutcome | FaultOutcome | None = None
    dated: float | None = None
    sum: str | None = None
    refused: list[int] | None = None
    late: float | None = None  # by how much the harness missed the scheduled start
    cpu_wait: float | None = None  # how long an install's own process had work and no core
    metadata_bytes: int | None = None  # of a cold install
    detail: str | None = None
    traceback: str | None = None  # of an error
    trace: Trace | None = None  # of a cold install that succeeded


class Served(msgspec.Struct, tag=True):
    """A mirror sent a file's bytes after it had passed on this version of the catalog."""

    mirror: int
    at: float
    version: int
    line: int
    way: str


class Final(msgspec.Struct, tag=True, omit_defaults=True):
    """What a node held after the run, of the writes saved before `at`."""

    role: Role
    index: int
    at: float
    version: int | None  # None if it never caught up
    unrevoked: list[int] = []  # lines without a tombstone, of those that events revoke
    unlisted: list[int] = []  # lines without their entry, of those that events publish
    undelivered: list[int] = []  # allowed lines whose bytes could not be had
    detail: str = ""
    gave_up: float = 0  # when the wait for it ended, if it never caught up


Sighting = Served | Final


class Setup(msgspec.Struct):
    """How the run was made: run.json."""

    format: Literal[1] = 1
    replicas: int = 5
    machines: int = 1
    tls: bool = False
    workers: int = 1
    warm: int = 0
    distance: bool = False
    start: float = 0  # time 0, in seconds since 1970


class Run:
    """A recorded run. Only history.jsonl has to exist."""

    def __init__(self, folder: Path) -> None:
        setup, mirrors, outside = (
            folder / name for name in ("run.json", "sightings.jsonl", "outside.jsonl")
        )
        self.lines = read_lines(folder / "history.jsonl", Line)
        self.setup = read_json(setup, Setup) if setup.exists() else Setup()
        self.outside = read_lines(outside, Fault) if outside.exists() else []
        self.sightings: list[Sighting] = []
        if mirrors.exists():
            self.sightings = read_lines(mirrors, Sighting)  # type: ignore[arg-type]  # a union


def install_sum(digests: Iterable[bytes]) -> str:
    return sha256(b"".join(digests)).hexdigest()
