"""Taking gateways' reports of their callers into the access log, and their heartbeats."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

from aiohttp import web

from keelmirror.mirror.access.heartbeats import HeartbeatFiles
from keelmirror.mirror.access.log import AccessLog
from keelmirror.node.restrictions import access_of
from keelmirror.node.server import GRANT, Server, read_message
from keelmirror.trust.tokens import Grant
from keelmirror.wire.gateways import ACCESS, GATEWAYS, READER, SERVED, HeardGateway, Report
from keelmirror.wire.messages import encode

_DIGEST_BYTES = 32


def add_gateway_routes(
    server: Server, access_log: AccessLog, require_current: Callable[[web.Request], Awaitable[None]]
) -> None:
    config = server.signed_catalog.config
    heartbeats = HeartbeatFiles(Path(config.dir, "gateways"), config.max_age)

    async def gateways(request: web.Request) -> web.Response:
        return web.Response(body=encode(await asyncio.to_thread(heartbeats.read)))

    async def reader(request: web.Request) -> web.Response:
        return web.Response(text=request[GRANT].name)

    async def access(request: web.Request) -> web.Response:
        return web.Response(body=encode(access_of(server.signed_catalog.view(), request[GRANT])))

    async def served(request: web.Request) -> web.Response:
        report = await read_message(request, Report)
        if any(len(digests) % _DIGEST_BYTES for _, digests in report.served):
            raise web.HTTPBadRequest(text="a digest has the wrong length")
        if report.heartbeat:
            heard = HeardGateway(report.gateway, request.remote or "", report.heartbeat)
            await asyncio.to_thread(heartbeats.note, request[GRANT].name, heard)
        via = f"via gateway {report.gateway[:80]} at {request.remote}"
        for caller, digests in report.served:
            grant = server.present_grant(caller.token)
            grant = grant or Grant(f"{caller.name} (says {request[GRANT].name})", ())
            access_log.record(caller.machine[:100], caller.address, grant, digests, via)
            await asyncio.sleep(0)
        return web.Response()

    server.route("GET", READER, "read", reader, first=require_current)
    server.route("GET", ACCESS, "read", access, first=require_current)
    server.route("GET", GATEWAYS, "read", gateways, always=True)
    server.route("POST", SERVED, "read", served)
