"""The gateway's HTTP application: the agent's own routes, behind callers' tokens."""

from aiohttp import web

from keelmirror.agent import routing
from keelmirror.agent.requests import ACCESS, PROXIED, REMOTE, SERVICE, token_of, unauthorized
from keelmirror.agent.server import with_refusals
from keelmirror.agent.service import Service
from keelmirror.client import installs
from keelmirror.errors import Cause, Refused
from keelmirror.gateway.beats import SharedBeats
from keelmirror.gateway.reports import Reports
from keelmirror.gateway.responses import ResponseCache, key_of
from keelmirror.gateway.tokens import Reader, Tokens
from keelmirror.machine.registry import Problem
from keelmirror.machine.sent import FILE
from keelmirror.node.connections import connection_of
from keelmirror.wire.gateways import GatewayCaller
from keelmirror.wire.incidents import MACHINE_HEADER

_READER = web.RequestKey("reader", Reader)
_JUDGED = web.RequestKey("judged", bytes)  # no verdict of its route is older than this record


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
        request[ACCESS] = access = request[_READER].access
        key = (*key_of(request), repr(access)) if access.restricted else key_of(request)
        request[_JUDGED] = head.record
        (connection := connection_of(request)).serving()
        response: web.StreamResponse | None = cache.get(key, head)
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
        """Once, before any byte goes out. A stop may arrive while the report is under way."""
        if not (file := response.get(FILE)) or request.method != "GET" or _READER not in request:
            return
        reader, judged = request.pop(_READER), request[_JUDGED]
        machine = request.headers.get(MACHINE_HEADER, "").encode(errors="replace").decode()
        caller = GatewayCaller(reader.token, reader.name, request.remote or "", machine[:255])
        await reports.tell(caller, file.digest)
        if not (client.head and client.is_fresh(client.head)):
            raise Problem(503, "its metadata grew stale while it recorded the download")
        if client.head.record != judged:
            with installs.part_of(installs.NO_INSTALL):  # the request has had its answer
                refusals = await client.verdicts(file.targets)
            if stops := [it for it in refusals if it.cause is Cause.REVOKED]:
                raise Refused(stops)

    async def health(request: web.Request) -> web.Response:
        if client.is_fresh(client.head):
            return web.Response(text="ok\n")
        return web.Response(status=503, text="it has no fresh metadata\n")

    app = web.Application()
    app.router.add_get("/healthz", health)
    app.router.add_route("*", "/{path:(?s:.*)}", registry)
    app.on_response_prepare.append(record)  # for routes that stream
    return app
