"""A client's choice of mirrors. It needs no beats and no disk, so the simulator runs it too."""

import asyncio
import math
import socket
import time
from collections.abc import Callable, Sequence
from typing import Protocol

from keelmirror.client.selection.budget import GUEST_CONNECTIONS
from keelmirror.client.selection.endpoints import (
    NEIGHBOURS,
    Endpoint,
    in_order,
    live_neighbours_first,
)
from keelmirror.client.selection.estimates import Estimates
from keelmirror.client.selection.hints import HintSocket
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.selection.members import Members
from keelmirror.client.selection.probes import HealthProbes
from keelmirror.client.selection.race import Race
from keelmirror.client.selection.regions import Call
from keelmirror.client.selection.survey import LoadSurvey, Survey
from keelmirror.wire import early
from keelmirror.wire.mirror_pool import drop_sockets


class Connections(Protocol):
    def distance(self, url: str) -> float: ...
    def adopt(self, url: str, sock: socket.socket, spares: list[Call]) -> None: ...
    def connect_ahead(self, url: str, count: int) -> None: ...
    def distrust(self, url: str) -> None: ...


class Selector:
    probes: HealthProbes | None = None

    def __init__(
        self,
        members: Members,
        pool: Connections,
        hints: HintSocket,
        adopt: Callable[[asyncio.Task[None]], object],
        core_wait: Callable[[], float] = float,
    ) -> None:
        """`adopt` takes over an attempt that lingers."""
        self.members, self._pool, self.hints, self._adopt = members, pool, hints, adopt
        self._core_wait = core_wait
        self.local_region = ""  # once it has been measured to be
        self._is_guest = False  # in the nearest region, of several that are all far
        self._estimates = Estimates(self._round_trip, eager=not members.keep_order)

    @property
    def mirrors(self) -> list[Endpoint]:
        return self.members.places

    async def locate(self, connections: int = 0) -> None:
        """Prefer the nearest region, and in it a mirror that is not cut off, paused or dead.

        Up to so many `connections` are begun meanwhile, since the first in line is as a rule well.
        """
        if found := await self.members.locate(min(connections, GUEST_CONNECTIONS) - 1):
            peer, sock, spares = found
            self.hints.note_round_trip(peer, seconds := early.round_trip_of(sock))
            self._is_guest = seconds >= early.FAR_SECONDS
            self.local_region = "" if self._is_guest else peer.region
            first = in_order(self.mirrors)[0]
            if connections and (self._is_guest or peer.url == first.url):
                self._pool.adopt(peer.url, sock, spares)
                if peer.url != first.url:
                    first.suspect()
            else:
                sock.close()
                drop_sockets(spares)
        self.connect_ahead(connections)
        if not self.members.keep_order:
            await self.hints.pass_over_ailing(places := in_order(self.mirrors))
            if in_order(self.mirrors)[0] is not places[0]:
                self._pool.connect_ahead(places[0].url, 0)
                self.connect_ahead(connections)

    def _round_trip(self, place: Endpoint) -> float:
        """By hints, which a slow mirror does not lengthen, and by connections, which this process's
        own delays do not. Within a region, the connections to its first mirrors stand for all.
        """
        hinted, direct = self.hints.round_trip(place), self._pool.distance(place.url)
        if place.is_far:
            return direct if hinted == math.inf else min(hinted, direct or hinted)
        neighbours = (it for it in self.mirrors[:NEIGHBOURS] if place.region and not it.is_far)
        direct = direct or max((self._pool.distance(it.url) for it in neighbours), default=0)
        return direct if self.members.keep_order else min(hinted, direct)

    def width(self, place: Endpoint) -> int:
        """Over how many connections to spread a download."""
        if place.ecosystem or place.is_busy(time.monotonic()) or early.has_stalled(place.url):
            return 1
        width = early.width(self._round_trip(place))
        return min(width, GUEST_CONNECTIONS) if place.is_far or self._is_guest else width

    def connect_ahead(self, most: int) -> None:
        """To the first mirror in line, as far as these are worth it."""
        if count := min(most, self.width(first := in_order(self.mirrors)[0])):
            self._pool.connect_ahead(first.url, count)

    def widen(self, attempt: Attempt, most: int) -> int:
        """Begin the connections that it is worth, and say how many."""
        if most < 2 or not attempt.may_widen or (count := min(most, self.width(attempt.place))) < 2:
            return 1
        self._pool.connect_ahead(attempt.place.url, count)
        return count

    def is_busy(self, url: str) -> bool:
        return (place := self.members.by_url.get(url)) is not None and place.is_busy(
            time.monotonic()
        )

    def download(self, job: Job, places: Sequence[Endpoint], timeout: float) -> Race:
        """A search for proofs or bytes."""
        places = live_neighbours_first(places) if job.is_large else places
        return self.search(job, places, timeout, LoadSurvey(places, time.monotonic()))

    def search(self, job: Job, places: Sequence[Endpoint], timeout: float, survey: Survey) -> Race:
        helpers = self.hints, self._adopt, self._pool.distrust, self.probes, self._core_wait
        return Race(job, places, timeout, self._estimates, survey, *helpers)
