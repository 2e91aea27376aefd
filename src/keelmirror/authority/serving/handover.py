"""Moving the lead to the replica with the quickest majority, between two writes."""

import asyncio
import logging
import time

from aiohttp import web

from keelmirror.authority.replication.member import Member
from keelmirror.consensus.placement import Placement, majority_round_trip
from keelmirror.node.server import Handler
from keelmirror.wire.routes import Route
from keelmirror.wire.tunnels import RoutedPool

log = logging.getLogger(__name__)

LOOK_SECONDS = 0.25


class Handover:
    def __init__(self, member: Member, pool: RoutedPool) -> None:
        self._member, self._pool, self._placement = member, pool, Placement()
        self._under_way = 0

    def waiting_for(self, handler: Handler) -> Handler:
        """For a request that would have to start again at the next leader."""

        async def counted(request: web.Request) -> web.StreamResponse:
            self._under_way += 1
            try:
                return await handler(request)
            finally:
                self._under_way -= 1

        return counted

    def _successor(self) -> int | None:
        def to_majority(routes: list[Route]) -> float:
            round_trips = (it.round_trip for it in routes)
            return majority_round_trip(round_trips, self._member.settings.majority)

        now, apart = time.monotonic(), self._member.status().clocks_apart
        said = self._pool.said.items() if self._member.sequencer else ()
        others = {at: to_majority(it.routes) for at, it in said if it.may_lead and at not in apart}
        return self._placement.successor(to_majority(self._pool.table.routes(now)), others, now)

    async def run(self) -> None:
        member = self._member
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            peer, sequencer = self._successor(), member.sequencer
            is_idle = sequencer and sequencer.is_idle() and not self._under_way
            if peer is not None and is_idle and member.log.hand_over(peer):
                self._placement.handed_over()
                name = member.catalog_writer.config.authorities[peer].name
                log.info("handing over to %s, which is nearer to a majority", name)
