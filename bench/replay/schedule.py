"""The run's clock, and the faults that follow from it alone: silent links and wrong clocks."""

import asyncio
import math
import mmap
import struct
import time
from collections.abc import Callable
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from bench.workload import Fault, Role

FILE = "schedule.json"
Who = tuple[Role, int]


class RunClock:
    """Seconds since time 0, which a machine's processes share through a mapped file."""

    def __init__(self, data: Path) -> None:
        with open(data / "zero", "a+b") as file:
            if file.tell() < 8:
                file.truncate(8)
            self._zero = mmap.mmap(file.fileno(), 8)

    @property
    def zero(self) -> float:
        """In seconds since 1970; infinity until it is chosen."""
        return float(struct.unpack_from("d", self._zero)[0]) or math.inf

    def set_zero(self, zero: float) -> None:
        struct.pack_into("d", self._zero, 0, zero)

    def now(self) -> float:
        return round(time.time() - self.zero, 6)

    async def until(self, at: float) -> None:
        while (left := at - self.now()) > 0:
            await asyncio.sleep(0.05 if left == math.inf else max(left, 0.001))


class Place(NamedTuple):
    who: tuple[Role | Literal["signer"], int]
    host: str
    port: int


class Schedule(msgspec.Struct):
    faults: list[Fault]
    places: list[Place]
    relay_port: int

    def silences(self, one: Who, other: tuple[str, int]) -> list[Fault]:
        """The faults during which nothing passes between these two."""
        return [
            fault
            for fault in self.faults
            if (fault.role, fault.index) in (one, other) and one != other
            if _silences(fault, {one[0], other[0]})
        ]

    def relayed(self, source: Who) -> set[int]:
        """The ports of the nodes that are at some time cut off from this source."""
        return {place.port for place in self.places if self.silences(source, place.who)}

    def skews(self, who: Who) -> list[Fault]:
        return [f for f in self.faults if f.kind == "clock-skew" and (f.role, f.index) == who]

    def needs_relay(self) -> bool:
        return any(_silences(fault, {fault.role}) for fault in self.faults)


def _silences(fault: Fault, ends: set[str]) -> bool:
    if fault.role == "client":
        return fault.kind in ("partition", "pause")
    cut = ends == {"authority"} if fault.role == "authority" else "client" not in ends
    return fault.kind == "partition" and cut


def active(faults: list[Fault], now: Callable[[], float]) -> list[Fault]:
    moment = now()
    return [fault for fault in faults if fault.at <= moment < fault.ends]
