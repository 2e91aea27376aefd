"""Letting the requests under way end before a worker does."""

import asyncio
from contextlib import suppress
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler

DRAIN_SECONDS = 10


class Drain:
    """aiohttp's own shutdown drops all that arrives from then on, even the rest of an upload."""

    def __init__(self, app: web.Application) -> None:
        self._under_way, self._draining, self._idle = 0, False, asyncio.Event()
        app.middlewares.append(web.middleware(partial(self._counted)))
        app.on_response_prepare.append(self._close_afterwards)

    async def _counted(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self._under_way += 1
        self._idle.clear()
        try:
            return await handler(request)
        finally:
            self._under_way -= 1
            if not self._under_way:
                self._idle.set()

    async def _close_afterwards(self, request: web.Request, response: web.StreamResponse) -> None:
        if self._draining:
            response.force_close()
            response.headers["Connection"] = "close"

    async def shut_down(self, runner: web.AppRunner) -> None:
        """Call it once no more connections are accepted."""
        self._draining = True
        with suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_SECONDS):
                while self._under_way:
                    await self._idle.wait()
                await runner.cleanup()
        for connection in runner.server.connections if runner.server else ():
            if connection.transport:
                connection.transport.abort()
