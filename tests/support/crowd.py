"""Many mirrors of no use: addresses that each fail a client in one way, and count its calls."""

import asyncio
from collections import Counter
from contextlib import asynccontextmanager
from itertools import cycle

import aiohttp
from aiohttp import web

from keelmirror.wire import messages
from tests.support import liar as lies
from tests.support.background import entered_in_background


async def frozen(crowd, request, body):
    """As promptly as a mirror answers when the replicas refuse its connections."""
    if request.path == messages.TIME:
        return web.Response(status=502)
    return await crowd.honest(request, body)


async def cut_off(crowd, request, body):
    return await crowd.honest(request, body)


async def rejects_the_token(crowd, request, body):
    return web.Response(status=401)


async def is_busy(crowd, request, body):
    return web.Response(status=503, headers={"Retry-After": "1"})


async def hangs_up(crowd, request, body):
    request.transport.abort()
    return web.Response()


async def dawdles(crowd, request, body):
    await asyncio.sleep(2)
    return web.Response(status=404)


class Crowd:
    """Its addresses take turns through `ways`, each `async (crowd, request, body) -> response`."""

    honest, ask = lies.Liar.honest, lies.Liar.ask

    def __init__(self, upstream, token, size):
        self.upstream, self.token, self._size = upstream, token, size
        self.requests, self.connections = Counter(), set()  # the first by address
        self.urls, self._ways = [], {}

    def behave(self, *ways):
        self._ways = dict(zip(self.urls, cycle(ways)))
        self.requests.clear()
        self.connections.clear()

    async def _handle(self, request):
        url, body = f"http://{request.host}", await request.read()
        self.requests[url] += 1
        self.connections.add(request.transport)
        if request.path == messages.WATCH:
            raise web.HTTPServiceUnavailable
        return await self._ways[url](self, request, body)

    @asynccontextmanager
    async def _serving(self):
        app = web.Application()
        app.router.add_route("*", "/{path:.*}", self._handle)
        runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.1)
        await runner.setup()
        for _ in range(self._size):
            await web.TCPSite(runner, "127.0.0.1", 0).start()
        self.urls = [f"http://127.0.0.1:{port}" for _, port in runner.addresses]
        connector = aiohttp.TCPConnector(limit=0)
        async with aiohttp.ClientSession(connector=connector) as self.session:
            yield self
            await runner.cleanup()


def crowd_before(cluster, name, size):
    return entered_in_background(Crowd(cluster.url(name), cluster.token, size)._serving())
