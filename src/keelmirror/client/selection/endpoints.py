"""Where a client can ask, and in which order."""

import heapq
import math
import os
import re
import socket
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from hashlib import sha256
from itertools import chain, zip_longest
from pathlib import Path

from keelmirror.config import Peer
from keelmirror.wire.hints import Hint

SUSPECT_SECONDS = 20.0
BUSY_SECONDS = 15.0  # for which a mirror is taken at its word. One who waits asks more often
LOCATED_SECONDS = 600
REGION_FILE = "region"
NEIGHBOURS = 3  # mirrors of the usual region to try before the other regions get turns
NEAR = 4  # the first mirrors in line
MIRRORS_BEFORE_SOURCES = 8
PACE_SECONDS, PACE_BYTES = 0.015, 24 << 10  # over which a pace is taken, at least
TRICKLE_SECONDS = 0.2  # after which fewer bytes will do
BACKLOG_BYTES = 56 << 10  # less than a new connection holds for a reader that is behind
PROVEN = 3  # mirrors that have delivered, and come next after the usual one
PROVEN_SECONDS = 60.0  # before the latest delivery
MACHINE = "KEEL_MACHINE"
_named = ContextVar("machine", default="")


@dataclass(eq=False)
class Endpoint:
    """A mirror, or a third party's registry of one ecosystem."""

    url: str
    region: str = ""
    ecosystem: str = ""
    suspect_until: float = 0
    delivered: float = 0  # when it last finished a job
    heard: float = 0  # when it was last seen sending anything
    hint: Hint | None = None
    hinted: float = 0  # when that was asked for
    answers_udp: bool = False
    questioned: float = -math.inf  # when a hint was last asked for
    streamed: float = -math.inf  # and when over TCP
    unanswered: float = 0  # when the first was, of those since it was last heard of
    is_far: bool = False  # in another region than this machine's
    pace: float = 0  # bytes a second, lately, over all connections
    _flow: tuple[float, float, int] = 0, 0, 0  # its start, and the next pace's start and bytes
    _flowed: float = 0  # when bytes last came

    def __str__(self) -> str:
        return re.sub(r"//[^/]*@", "//", self.url, count=1)  # without a source's password

    def suspect(self, now: float = 0) -> None:
        self.suspect_until = (now or time.monotonic()) + SUSPECT_SECONDS

    def is_busy(self, now: float) -> bool:
        return bool(self.hint and self.hint.busy) and now - self.hinted < BUSY_SECONDS

    def load(self) -> int:
        return self.hint.load if self.hint else 0

    def health(self) -> int:
        """By its last hint, and 0 without one."""
        return 1 + bool(self.hint.has_time) + bool(self.hint.has_signers) if self.hint else 0

    def note_question(self, now: float) -> None:
        self.questioned = now
        if self.unanswered <= max(self.hinted, self.heard):
            self.unanswered = now

    def mute_for(self, now: float) -> float:
        """The seconds for which it has owed a hint, and sent nothing else either."""
        return now - self.unanswered if self.unanswered > max(self.hinted, self.heard) else 0

    def note_bytes(self, count: int, since: float, late: float, now: float) -> None:
        """They are of a request made `since` then, and this process came `late` to read them.

        A pace is taken over a quarter of the flow's age, so one pause does not make it slow.
        """
        began, opened, total = self._flow
        if self._flowed < since:  # a new flow, of which the last says nothing
            began, opened, total, self.pace = now, now, 0, 0
        elif count >= BACKLOG_BYTES:  # the sender may have had to wait
            opened = min(now, opened + late)
        self.heard = self._flowed = now
        seconds, total = now - opened, total + count
        window = max(PACE_SECONDS if total > PACE_BYTES else TRICKLE_SECONDS, (now - began) / 4)
        if seconds >= min(window, 1):
            self.pace, opened, total = total / seconds, now, 0
        self._flow = began, opened, total


def remember_region(home: Path, region: str) -> None:
    with suppress(OSError):  # it can be measured again
        (home / REGION_FILE).write_text(region)


def remembered_region(home: Path, mirrors: Sequence[Peer]) -> str:
    """Or empty, if that was long ago."""
    with suppress(OSError, ValueError):
        if abs(time.time() - (path := home / REGION_FILE).stat().st_mtime) < LOCATED_SECONDS:
            region = path.read_text()
            return region if any(peer.region == region for peer in mirrors) else ""
    return ""


def machine_name(env: Mapping[str, str] = os.environ) -> str:
    name = _named.get() or env.get(MACHINE) or socket.gethostname()
    return name.encode(errors="replace")[:255].decode(errors="ignore")


@contextmanager
def named_machine(name: str) -> Iterator[None]:
    """A client that is made in here goes by that name, whatever this process's variables say."""
    token = _named.set(name)
    try:
        yield
    finally:
        _named.reset(token)


def spread(mirrors: Sequence[Peer], machine: str, region: str) -> list[Peer]:
    """By rendezvous hashing, so that a change of mirrors moves few machines."""

    def rank(peer: Peer) -> tuple[bool, bytes]:
        draw = sha256(f"{machine} {peer.url}".encode(errors="replace")).digest()
        return peer.region.casefold() != region.casefold(), draw

    return sorted(mirrors, key=rank)


def by_distance(mirrors: Sequence[Peer]) -> list[Endpoint]:
    """The usual mirror, its region, then the other regions in turn, since one can die whole."""
    regions: dict[str, list[Endpoint]] = defaultdict(list)
    for peer in mirrors:
        is_far = peer.region != mirrors[0].region
        regions[peer.region].append(Endpoint(peer.url, peer.region, is_far=is_far))
    near, *far = regions.values()
    turns = chain.from_iterable(zip_longest(*far, near[NEIGHBOURS:]))
    return [*near[:NEIGHBOURS], *filter(None, turns)]


def in_order(mirrors: Iterable[Endpoint], sources: Sequence[Endpoint] = ()) -> list[Endpoint]:
    now = time.monotonic()
    places = sorted(mirrors, key=lambda place: place.suspect_until > now)
    # The usual mirror keeps its turn, but a long search for a live one is not repeated.
    # A frozen mirror still delivers bytes, so the last to deliver may not be the one with beats.
    latest = heapq.nlargest(PROVEN, places, key=lambda place: place.delivered)
    proven = [p for p in latest if p.delivered > max(0, latest[0].delivered - PROVEN_SECONDS)]
    first = places[:1]
    if places[0].is_far:  # the next in line is as likely to be the furthest
        alive = (it for it in places if it.hint and not (it.is_far or it.mute_for(now)))
        first = [it for it in (*alive, *proven, *first) if it.suspect_until <= now][:1] or first
    places = list(dict.fromkeys([*first, *proven, *places]))
    places[MIRRORS_BEFORE_SOURCES:MIRRORS_BEFORE_SOURCES] = sources
    return places


def live_neighbours_first(places: Sequence[Endpoint]) -> Sequence[Endpoint]:
    """For a large file. Behind full links each mirror of a region loses some race, and is then
    suspected, which is no reason for every machine to begin with another region.
    """
    if not (places and places[0].is_far):
        return places
    now = time.monotonic()
    return sorted(
        places, key=lambda it: it.is_far or it.mute_for(now) > 0 or it.heard < now - SUSPECT_SECONDS
    )
