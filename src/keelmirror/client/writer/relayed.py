"""A writer's connections to replicas, through another replica where the direct way is cut."""

import asyncio
import socket
import time
from collections.abc import Sequence
from contextlib import ExitStack
from functools import partial
from urllib.parse import quote

from keelmirror.config import ClientConfig
from keelmirror.trust.tokens import reading_token
from keelmirror.wire.http import Caller
from keelmirror.wire.pool import Pool
from keelmirror.wire.routes import TUNNEL
from keelmirror.wire.tunnels import carry

DIRECT_SECONDS = 2.0  # of failing directly before a tunnel is tried, and between tunnels that fail


class RelayedPool(Pool):
    """A relay is shown only the token's reading form. TLS runs from end to end."""

    keeps_handshakes = False

    def __init__(self, config: ClientConfig) -> None:
        super().__init__(config.ca)
        self._replicas = [peer.url for peer in config.authorities]
        self._caller = Caller(reading_token(config.token), config.ca, to_replicas=True)
        self._relay_from: dict[str, float] = {}  # by each address whose direct way has failed
        self._tunnels: set[asyncio.Task[None]] = set()

    async def _socket(self, url: str, host: str, port: int) -> socket.socket:
        relays = [it for it in self._replicas if it != url]
        due = self._relay_from.setdefault(url, time.monotonic() + DIRECT_SECONDS)
        direct, sock = asyncio.create_task(super()._socket(url, host, port)), None
        try:
            await asyncio.wait([direct], timeout=max(due - time.monotonic(), DIRECT_SECONDS / 8))
            if not direct.done() or (direct.exception() and time.monotonic() >= due):
                if tunnel := await self._through(relays, url):
                    return tunnel
                self._relay_from[url] = time.monotonic() + DIRECT_SECONDS
            sock = await direct
            self._relay_from.pop(url, None)
            return sock
        finally:
            if not (sock or direct.cancel() or direct.cancelled() or direct.exception()):
                direct.result().close()

    async def _through(self, relays: Sequence[str], url: str) -> socket.socket | None:
        path = f"{TUNNEL}0?to={quote(url, safe='')}"
        for relay in sorted(relays, key=self._relay_from.__contains__):
            near, far = socket.socketpair()
            opened: asyncio.Future[None] = asyncio.Future()
            with ExitStack() as unless_open:
                unless_open.enter_context(near)
                note = partial(opened.set_result, None)
                self._tunnels.add(
                    task := asyncio.create_task(carry(self._caller, far, relay, path, note))
                )
                task.add_done_callback(self._tunnels.discard)
                await asyncio.wait([task, opened], return_when=asyncio.FIRST_COMPLETED)
                if opened.done():
                    unless_open.pop_all()
                    return near
        return None

    async def close(self) -> None:
        await super().close()
        for task in self._tunnels:
            task.cancel()
        await asyncio.gather(*self._tunnels, return_exceptions=True)
        await self._caller.close()
