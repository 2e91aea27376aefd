"""One of a gateway's processes. All of them share the port, and the cache in KEEL_HOME."""

import asyncio
import os
import signal
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from aiohttp import web

from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.caches.caches import Caches
from keelmirror.agent.main import keep_watching
from keelmirror.agent.state.service import Service
from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.config import ClientConfig
from keelmirror.errors import KeelError
from keelmirror.gateway.draining import DRAIN_SECONDS, Drain
from keelmirror.gateway.monitoring import Heartbeats, figures
from keelmirror.gateway.reports import Reports
from keelmirror.gateway.server import application
from keelmirror.gateway.tokens import Tokens
from keelmirror.node.acceptor import Acceptor
from keelmirror.node.connections import ConnectionTable

PULSE_SECONDS = 0.5
RELOAD_SECONDS = 1


class Certificate(NamedTuple):
    chain: Path
    key: Path

    def load(self, context: ssl.SSLContext | None = None) -> ssl.SSLContext:
        context = context or ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        try:
            context.load_cert_chain(self.chain, self.key, password="")
        except OSError as error:
            files = " and ".join(map(str, dict.fromkeys(self)))
            need = "a PEM certificate and its key, with no passphrase"
            raise KeelError(f"cannot use {files} as {need}: {error.strerror}") from None
        return context

    async def follow(self, context: ssl.SSLContext) -> None:
        """Take a renewed one, once both files agree."""
        loaded = None
        while True:
            await asyncio.sleep(RELOAD_SECONDS)
            with suppress(OSError, KeelError):
                if (seen := [(it.st_ino, it.st_ctime_ns) for it in map(os.stat, self)]) != loaded:
                    self.load()  # a failure would leave the context in use without a key
                    self.load(context)
                    loaded = seen


class Settings(NamedTuple):
    config: ClientConfig
    home: Path
    caches: Caches
    host: str
    port: int
    certificate: Certificate | None


async def _keep_calling(pulse: Callable[[], None], heartbeats: Heartbeats | None) -> None:
    if heartbeats:
        await heartbeats.first()
    while True:
        pulse()
        await asyncio.sleep(PULSE_SECONDS)


async def serve(settings: Settings, pulse: Callable[[], None], is_first: bool) -> None:
    """Until cancelled. From when it listens, it calls `pulse` for as long as its loop turns."""
    config, home, caches, host, port, certificate = settings
    installs.begin(installs.NO_INSTALL)
    async with Client(config, home) as client:
        service, reports = Service(config, client, home, Withheld(), caches), Reports(client.link)
        tokens, scraped = Tokens(client), partial(figures, client, home, config.max_age)
        drain = Drain(app := application(service, reports, tokens, scraped))
        heartbeats = Heartbeats(client, reports, port, bool(certificate)) if is_first else None
        runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=DRAIN_SECONDS)
        await runner.setup()
        assert runner.server
        tls = certificate.load() if certificate else None
        acceptor = Acceptor(runner.server, ConnectionTable(), tls)
        acceptor.listen(host, port, shared=True)
        chores = [keep_watching(client), client.follow_mirrors(), reports.run()]
        chores += [tokens.keep_judging(config.max_age), _keep_calling(pulse, heartbeats)]
        chores += [heartbeats.run(config.max_age)] if heartbeats else []
        chores += [certificate.follow(tls)] if certificate and tls else []
        tasks = list(map(asyncio.create_task, chores))
        try:
            ended, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
            await asyncio.gather(*ended)
        finally:
            for number in (signal.SIGTERM, signal.SIGINT):  # the first process sends one too
                asyncio.get_running_loop().add_signal_handler(number, lambda: None)
            acceptor.close()
            await drain.shut_down(runner)
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            if heartbeats:
                await heartbeats.leave()
