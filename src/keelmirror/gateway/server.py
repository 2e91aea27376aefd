"""The gateway's HTTP application: the agent's own routes, behind callers' tokens."""

import re

from aiohttp import web

from keelmirror.agent import routing
from keelmirror.agent.requests import PROXIED, REMOTE, SERVICE, token_of, unauthorized
from keelmirror.agent.server import with_refusals
from keelmirror.agent.service import Service
from keelmirror.client import installs
from keelmirror.gateway.beats import SharedBeats
from keelmirror.gateway.reports import Reports
from keelmirror.gateway.responses import ResponseCache, key_of
from keelmirror.gateway.tokens import Reader, Tokens
from keelmirror.machine.registry import Problem
from keelmirror.node.connections import connection_of
from keelmirror.wire.gateways import GatewayCaller
from keelmirror.wire.incidents import MACHINE_HEADER

_READER = web.RequestKey("reader", Reader)
_DIGEST = re.compile(r'"?(?:sha256:)?([0-9a-f]{64})"?')


def application(service: Service, reports: Reports) -> web.Application:
    client, tokens = service.client, Tokens(service.client.link, service.config.audiences)
    beats, cache = SharedBeats(client), ResponseCache()
    client.listeners.append(cache.follow)
    if client.head:
        cache.follow(client.head)

    async def answer(request: web.Request) -> web.StreamResponse:
        if not (token := token_of(request)):
            raise unauthorized("give your token, as a bearer token or as any user's password")
        install = installs.moment()  # nothing shows where a caller's begins, so each request is one
        head = await beats.fresh()
        request[_READER] = await tokens.reader(token, head.record)
        (connection := connection_of(request)).serving()
        response: web.StreamResponse | None = cache.get(key := key_of(request), head)
        if response is None or not client.is_fresh(head):
            with installs.part_of(install), connection.waiting():
                response = await routing.answer(request, own=True)
            cache.put(key, head, response)
        await record(request, response)  # here, where a failure can still become the answer
        return response

    async def registry(request: web.Request) -> web.StreamResponse:
        request[SERVICE], request[PROXIED], request[REMOTE] = service, False, True
        return await with_refusals(request, answer)

    async def record(request: web.Request, response: web.StreamResponse) -> None:
        """Once, before any byte goes out. Every route names a file's digest in these headers."""
        if request.method == "GET" and response.status in (200, 206) and _READER in request:
            headers, reader = response.headers, request.pop(_READER)
            named = headers.get("Docker-Content-Digest") or headers.get("ETag", "")
            if digest := _DIGEST.fullmatch(named):
                machine = request.headers.get(MACHINE_HEADER, "").encode(errors="replace").decode()
                address, name = request.remote or "", reader.name
                caller = GatewayCaller(reader.token, name, address, machine[:255])
                judged = client.head
                await reports.tell(caller, bytes.fromhex(digest[1]))
                if not client.is_fresh(judged):
                    raise Problem(503, "its metadata grew stale while it recorded the download")

    async def health(request: web.Request) -> web.Response:
        if client.is_fresh(client.head):
            return web.Response(text="ok\n")
        return web.Response(status=503, text="it has no fresh metadata\n")

    app = web.Application()
    app.router.add_get("/healthz", health)
    app.router.add_route("*", "/{path:(?s:.*)}", registry)
    app.on_response_prepare.append(record)  # for routes that stream
    return app
