"""Passing on the connections of replicas and writers that cannot reach a replica."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from aiohttp import web

from keelmirror.config import NodeConfig
from keelmirror.node.connections import long_answer
from keelmirror.node.server import GRANT, reply, start_stream
from keelmirror.wire.routes import Hops, Reach
from keelmirror.wire.tunnels import OPEN_SECONDS, PART_BYTES, RoutedPool


class Relay:
    def __init__(self, config: NodeConfig, pool: RoutedPool, may_lead: Callable[[], bool]) -> None:
        self._pool, self._may_lead = pool, may_lead
        self._replicas = {f"node:{peer.name}" for peer in config.authorities}

    def _require_replica(self, request: web.Request) -> None:
        if request[GRANT].name not in self._replicas:
            raise web.HTTPForbidden(text="this token is no replica's")

    async def serve_routes(self, request: web.Request) -> web.Response:
        self._require_replica(request)
        self._pool.reroute()
        return reply(Reach(self._pool.table.routes(time.monotonic()), self._may_lead()))

    def _route_for_writer(self, request: web.Request) -> Hops:
        peer = self._pool.peer_at(request.query["to"])
        if peer is None:
            raise web.HTTPNotFound(text="no other replica has that address")
        return self._pool.table.chosen[peer]

    async def serve_tunnel(self, request: web.Request) -> web.StreamResponse:
        """It leads only to the listed address of another replica."""
        if "to" in request.query:
            hops = self._route_for_writer(request)
        else:
            self._require_replica(request)
            hops = tuple(map(int, request.match_info["hops"].split(",")))
        if len(self._pool.table.chosen.keys() & hops) < len(hops):
            raise web.HTTPNotFound(text="there is no such route")
        with long_answer(request, files=3):
            try:
                async with asyncio.timeout(OPEN_SECONDS):
                    sock = await self._pool.socket_to(hops)
            except OSError:
                raise web.HTTPBadGateway(text="it cannot reach that replica either") from None
            reader, writer = await asyncio.open_connection(sock=sock, limit=PART_BYTES)
            sending = asyncio.create_task(_send_on(request, writer))
            try:
                (response := await start_stream(request)).force_close()
                with suppress(OSError):
                    while part := await reader.read(PART_BYTES):
                        await response.write(part)
                return response
            finally:
                sending.cancel()
                writer.transport.abort()


async def _send_on(request: web.Request, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while (part := await request.content.readany()) and not writer.is_closing():
            writer.write(part)
            await writer.drain()
