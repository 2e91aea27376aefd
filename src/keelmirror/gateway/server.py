"""The gateway's HTTP application: the agent's own routes, behind callers' tokens."""

import asyncio
import re
import time
from collections.abc import Callable

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST

from keelmirror.agent.proxy import routing
from keelmirror.agent.registry.remote import RemoteCaller
from keelmirror.agent.registry.requests import (
    FINAL_CHECK,
    PROXIED,
    REMOTE,
    REMOTE_CALLER,
    SERVICE,
    token_of,
    unauthorized,
)
from keelmirror.agent.server import with_refusals
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness import installs
from keelmirror.errors import KeelError
from keelmirror.gateway import monitoring
from keelmirror.gateway.beats import SharedBeats
from keelmirror.gateway.page.routes import Page
from keelmirror.gateway.reports import Reports
from keelmirror.gateway.responses import ResponseCache, key_of
from keelmirror.gateway.tokens import Reader, Tokens
from keelmirror.node.connections import connection_of
from keelmirror.toolchains.registry.problems import Problem
from keelmirror.verify.beats import Statement
from keelmirror.wire.gateways import GatewayCaller
from keelmirror.wire.incidents import MACHINE_HEADER

RETRY_SECONDS = 0.5
SCRAPE_SECONDS = 2  # after which a token that was good lately gets the metrics all the same

_READER = web.RequestKey("reader", Reader)
_BEGAN = web.RequestKey("began", float)
_RECORDED = web.RequestKey("recorded", str)
_DIGEST = re.compile(r'"?(?:sha256:)?([0-9a-f]{64})"?')


def _required_token(request: web.Request) -> str:
    if not (token := token_of(request)):
        raise unauthorized("give your token, as a bearer token or as any user's password")
    return token


def application(
    service: Service, reports: Reports, tokens: Tokens, figures: Callable[[], bytes]
) -> web.Application:
    client = service.client
    beats, cache = SharedBeats(client), ResponseCache()
    client.listeners.append(cache.follow)
    if client.head:
        cache.follow(client.head)

    async def admitted(token: str) -> tuple[Statement, Reader]:
        """The mirror that gave the beat may restart before it judges the token, or lag."""
        deadline = time.monotonic() + client.timeout
        while True:
            head = await beats.fresh()
            try:
                return head, await tokens.reader(token, head)
            except Problem as problem:
                if problem.status != 503 or time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(RETRY_SECONDS)

    async def answer(request: web.Request) -> web.StreamResponse:
        request[_BEGAN] = time.monotonic()
        token = _required_token(request)
        install = installs.moment()  # nothing shows where a caller's begins, so each request is one
        head, request[_READER] = await admitted(token)
        (connection := connection_of(request)).serving()
        caller = request[REMOTE_CALLER] = RemoteCaller(token, request[_READER].rights)
        key = key_of(request, await caller.access())
        response: web.StreamResponse | None = cache.get(key, head)
        monitoring.REPEATED.inc(response is not None)
        while True:
            if response is None or not client.is_fresh(head):
                with (
                    installs.part_of(install),
                    connection.waiting(),
                    tokens.open.answering(caller, request),
                ):
                    response = await routing.answer(request, own=True)
                cache.put(key, head, response)
            if await stands_once_recorded(request, response):
                return response
            response = None

    async def scrape(request: web.Request) -> web.StreamResponse:
        """Metrics matter most while no mirror can judge a token."""
        token = _required_token(request)
        try:
            async with asyncio.timeout(SCRAPE_SECONDS if tokens.was_admitted(token) else None):
                await admitted(token)
        except (KeelError, TimeoutError):
            if not tokens.was_admitted(token):
                raise
        return web.Response(body=figures(), headers={"Content-Type": CONTENT_TYPE_LATEST})

    def served_by(handler: Handler) -> Handler:
        async def serve(request: web.Request) -> web.StreamResponse:
            request[SERVICE], request[PROXIED], request[REMOTE] = service, False, True
            return await with_refusals(request, handler)

        return serve

    async def record_stream(request: web.Request, response: web.StreamResponse) -> None:
        if not await stands_once_recorded(request, response):
            await request[FINAL_CHECK].confirm()
        if (began := request.pop(_BEGAN, None)) is not None:
            monitoring.note_answer(response.status, time.monotonic() - began)
            monitoring.FILES.inc(_RECORDED in request and response.status in (200, 206))

    async def stands_once_recorded(request: web.Request, response: web.StreamResponse) -> bool:
        """Record a file once, before any byte goes out. False if it then has to be judged again.

        Every route names a file's digest in these headers.
        """
        # A runtime that has an image's layers only asks for its manifest's digest.
        is_use = request.method == "GET" or (
            request.method == "HEAD" and "/manifests/" in request.path
        )
        if is_use and response.status in (200, 206, 304) and _READER in request:
            headers, reader = response.headers, request[_READER]
            named = headers.get("Docker-Content-Digest") or headers.get("ETag", "")
            if (digest := _DIGEST.fullmatch(named)) and request.get(_RECORDED) != named:
                request[_RECORDED] = named
                machine = request.headers.get(MACHINE_HEADER, "").encode(errors="replace").decode()
                address, name = request.remote or "", reader.name
                caller = GatewayCaller(reader.token, name, address, machine[:255])
                judged = client.head
                await reports.tell(caller, bytes.fromhex(digest[1]))
                is_same = judged and client.head and judged.record == client.head.record
                return bool(is_same) and client.is_fresh(judged)
        return True

    async def health(request: web.Request) -> web.Response:
        if client.is_fresh(client.head):
            return web.Response(text="ok\n")
        return web.Response(status=503, text="it has no fresh metadata\n")

    app = web.Application()
    app.router.add_get("/healthz", health)
    app.router.add_get("/metrics", served_by(scrape))
    Page(app, service, served_by, admitted)
    app.router.add_route("*", "/{path:(?s:.*)}", served_by(answer))
    app.on_response_prepare.append(record_stream)
    return app
