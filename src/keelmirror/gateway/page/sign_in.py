"""Passing the page's sign-in on to a replica, which alone talks to the provider."""

import asyncio
import time
from contextlib import aclosing

import msgspec
from aiohttp import web

from keelmirror.agent.registry.requests import token_of
from keelmirror.client.client import Client
from keelmirror.client.writer.login import LoginClient, LoginRefused
from keelmirror.client.writer.roster import confirmed
from keelmirror.config import ClientConfig, Peer
from keelmirror.errors import KeelError
from keelmirror.node.server import read_body
from keelmirror.wire.signin import CodeLogin

TIMEOUT = 20
CONFIRMED_SECONDS = 2
MAX_UNDER_WAY = 32  # since callers need no token
MAX_REQUEST_BYTES = 16 << 10


class SignInRelay:
    def __init__(self, config: ClientConfig, client: Client) -> None:
        self._config, self._client, self._under_way = config, client, 0
        self._replicas: tuple[Peer, ...] = ()
        self._until, self._confirming = 0.0, asyncio.Lock()

    async def serve(self, request: web.Request) -> web.Response:
        body = await read_body(request, MAX_REQUEST_BYTES)
        if self._under_way >= MAX_UNDER_WAY:
            return web.Response(status=503, text="too many are signing in just now")
        self._under_way += 1
        try:
            async with asyncio.timeout(2 * TIMEOUT):
                answer = msgspec.json.encode(await self._pass_on(request, body))
        except LoginRefused as error:
            return web.Response(status=error.status, text=str(error))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            return web.Response(status=400, text=str(error))
        except (KeelError, TimeoutError) as error:
            return web.Response(status=503, text=str(error) or "no replica answers")
        finally:
            self._under_way -= 1
        return web.Response(body=answer, content_type="application/json")

    async def _pass_on(self, request: web.Request, body: bytes) -> object:
        asked = msgspec.json.decode(body, type=CodeLogin) if request.method == "POST" else None
        replicas, is_leaving = await self._present_replicas(), request.method == "DELETE"
        token = token_of(request) if is_leaving else ""
        async with aclosing(LoginClient(replicas, self._config.ca, TIMEOUT, token)) as client:
            if is_leaving:
                await client.sign_out(len(replicas) // 2 + 1)
                return None
            return await (client.redeem(asked) if asked else client.provider())

    async def _present_replicas(self) -> tuple[Peer, ...]:
        async with self._confirming:
            if time.monotonic() > self._until:
                listed = await self._client.replicas()
                self._replicas = await confirmed(self._config, listed, TIMEOUT)
                self._until = time.monotonic() + CONFIRMED_SECONDS
            return self._replicas
