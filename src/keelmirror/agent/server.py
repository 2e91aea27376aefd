"""The agent's HTTP application: who gets in, which service answers, and how errors leave."""

import asyncio
import json
import os
from collections.abc import Awaitable, Callable

from aiohttp import web

from keelmirror.agent.base.access import is_loopback_host, peer_user
from keelmirror.agent.base.callers import CALLER
from keelmirror.agent.proxy import routing
from keelmirror.agent.proxy.docker import DOCKER, REGISTRY
from keelmirror.agent.registry.answers import answer_for
from keelmirror.agent.registry.requests import PROXIED, SERVICE
from keelmirror.agent.state.service import Service
from keelmirror.errors import KeelError, Refused
from keelmirror.toolchains.registry.interface import Problem, json_answer
from keelmirror.wire import identity

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


def application(
    current: Callable[[], Service],
    reload: Callable[[], Awaitable[object]],
    around: Callable[[web.Request, Handler], Awaitable[web.StreamResponse]],
    *,
    proxied: bool,
) -> web.Application:
    """`current` gives the service for a new request, and `reload` replaces it. `around` gets each
    admitted request with its handler.

    A `proxied` application gets the connections that use the agent as their proxy.
    """

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        request[SERVICE], request[PROXIED] = current(), proxied

        async def admitted(request: web.Request) -> web.StreamResponse:
            _admit(request, request[SERVICE])
            if REGISTRY.get():
                return await DOCKER.answer(request)
            foreign = proxied and not _is_own(request)
            return await around(request, routing.answer if foreign else handler)

        return await with_refusals(request, admitted)

    async def reloaded(request: web.Request) -> web.Response:
        if body := await request.read():  # a secret of the configuration, which no file may hold
            identity.remember(json.loads(body))
        await reload()
        return json_answer({})

    app = web.Application(middlewares=[guard])
    app.router.add_get("/healthz", _health)
    app.router.add_post("/keel/reload", reloaded)
    app.router.add_route("*", "/{path:(?s:.*)}", _registry)
    return app


async def with_refusals(request: web.Request, handler: Handler) -> web.StreamResponse:
    """The handler's answer, or its error in a form that installers show."""
    service = request[SERVICE]
    try:
        with service.in_use():
            return await handler(request)
    except KeelError as error:
        for refusal in error.refusals if isinstance(error, Refused) else ():
            service.withheld.refused(refusal)
        if request.writer.output_size and request.transport:
            # The status has gone out. A cut connection is all that an installer can be told.
            request.transport.abort()
        return answer_for(error, request.headers.get("User-Agent", ""))
    except ConnectionError:  # the installer has gone
        raise web.HTTPRequestTimeout from None


def _admit(request: web.Request, service: Service) -> None:
    # A web page cannot make a browser use a proxy, so there any host may be named.
    if not request[PROXIED] and not is_loopback_host(request.headers.get("Host", "")):
        raise Problem(403, "the agent answers only to 127.0.0.1 and localhost")
    if (caller := CALLER.get()) and caller.is_own_user:
        return
    if (user := _user(request.transport)) not in (os.geteuid(), *service.config.agent_users):
        raise Problem(403, "this agent serves another user; see agent-users in its configuration")
    if caller:
        caller.is_own_user = user == os.geteuid()


def _is_own(request: web.Request) -> bool:
    own = request.get_extra_info("sockname") or ("", 0)
    host = request.headers.get("Host", "")  # request.host loses the port of a proxy request
    return is_loopback_host(host) and host.endswith(f":{own[1]}")


def _user(transport: asyncio.Transport | None) -> int | None:
    if transport is None or not (peer := transport.get_extra_info("peername")):
        return None
    return peer_user(peer, transport.get_extra_info("sockname"))


async def _health(request: web.Request) -> web.Response:
    return web.Response(text="ok\n")


async def _registry(request: web.Request) -> web.StreamResponse:
    return await routing.answer(request, own=True)
