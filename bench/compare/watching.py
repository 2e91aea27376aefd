"""How soon a saved revocation is on every open stream of beats."""

import asyncio
import gc
import ssl
import time
from contextlib import AsyncExitStack
from functools import lru_cache, partial
from pathlib import Path
from typing import Self

import click
import uvloop

from bench.compare.load import Server
from bench.compare.measure import row, spread
from bench.compare.servers import Stage
from bench.compare.serving import staged
from keelmirror.wire import messages
from keelmirror.wire.frames import HEADER
from keelmirror.wire.messages import Known, decode, encode
from keelmirror.wire.pushes import Push

PATIENCE = 60


@lru_cache(64)
def _version(data: bytes) -> int:
    """Of the last beat in the whole chunks that these bytes end with, or -1."""
    data = data.partition(b"\r\n\r\n")[2] if data.startswith(b"HTTP/1.1 200") else data
    version = -1
    while data:
        size, _, rest = data.partition(b"\r\n")
        version = decode(rest[HEADER : int(size, 16)], Push).says.version
        data = rest[int(size, 16) + 2 :]
    return version


class _Stream(asyncio.Protocol):
    """Only notes when bytes arrive: thousands of real clients would hide the mirror's part."""

    def __init__(self) -> None:
        self.arrivals: list[tuple[float, bytes]] = []

    def data_received(self, data: bytes) -> None:
        self.arrivals.append((time.monotonic(), data))


class Watchers(AsyncExitStack):
    def __init__(self, server: Server, count: int) -> None:
        super().__init__()
        self._server, self._streams = server, [_Stream() for _ in range(count)]

    async def __aenter__(self) -> Self:
        server, body, loop = self._server, encode(Known.of(1, 0)), asyncio.get_running_loop()
        tls = ssl.create_default_context(cadata=server.ca) if server.ca else None
        request = (
            f"POST {messages.WATCH} HTTP/1.1\r\nHost: bench\r\nContent-Length: {len(body)}\r\n"
            f"Authorization: Bearer {server.token}\r\n\r\n"
        )
        for stream in self._streams:
            same = partial(lambda made: made, stream)
            transport, _ = await loop.create_connection(same, "127.0.0.1", server.port, ssl=tls)
            self.callback(transport.abort)
            transport.write(request.encode() + body)
        await self.reached(0)
        return self

    async def reached(self, version: int) -> list[float]:
        """When each stream first had this version or a later one."""
        async with asyncio.timeout(PATIENCE):
            for stream in reversed(self._streams):
                while not stream.arrivals or _version(stream.arrivals[-1][1]) < version:
                    await asyncio.sleep(0.05)
        return [
            min(at for at, data in stream.arrivals if _version(data) >= version)
            for stream in self._streams
        ]


@click.command()
@staged
@click.option("--streams", type=click.IntRange(1), default=5000)
@click.option("--tls", is_flag=True)
def push(stage: Stage, rounds: int, streams: int, tls: bool) -> None:
    """Milliseconds from a saved revocation until it is on the last of one process's streams."""

    memory: list[float] = []

    async def run(server: Server) -> list[float]:
        slowest = []
        async with Watchers(server, streams) as watchers:
            for _ in range(4):
                version, saved = await stage.revoke(), time.monotonic()
                slowest.append(1000 * (max(await watchers.reached(version)) - saved))
                await asyncio.sleep(0.5)
            status = Path(f"/proc/{server.pids[0]}/status").read_text()
            memory.append(int(status.partition("RssAnon:")[2].split()[0]) / 1000)
        return slowest

    results = []
    gc.disable()  # a pause of this process would count against the mirror
    for _ in range(rounds):
        with stage.mirror(tls=tls) as server:
            results.append(uvloop.run(run(server)))
    row("the first after they connect", spread([each[0] for each in results], 0))
    row("later ones", spread([delay for each in results for delay in each[1:]], 0))
    row("the mirror's anonymous memory, MB", spread(memory, 0))
