"""A TCP relay on loopback that delays and throttles, as a distant or slow network does."""

import asyncio
import math
from contextlib import asynccontextmanager, closing, suppress
from urllib.parse import urlsplit

from tests.support.background import entered_in_background


class SlowLink:
    """`rate` is bytes a second towards the client, shared by all connections. It may be changed."""

    def __init__(self, url, round_trip, rate):
        self._target = urlsplit(url)
        self.round_trip, self.rate = round_trip, rate
        self.rate_of_each = math.inf  # connection, as where packets are lost
        self.delivered = 0
        self._free_at = 0

    async def _join(self, near, back):
        with closing(back), suppress(OSError, asyncio.CancelledError):
            await asyncio.sleep(self.round_trip)  # TCP's handshake
            far, onward = await asyncio.open_connection(self._target.hostname, self._target.port)
            with closing(onward):
                await asyncio.gather(self._pump(near, onward, False), self._pump(far, back, True))

    async def _pump(self, reader, writer, throttled):
        loop, underway = asyncio.get_running_loop(), asyncio.Queue(64)

        async def send():
            with closing(writer), suppress(OSError):
                while (item := await underway.get())[1]:
                    await asyncio.sleep(item[0] - loop.time())
                    writer.write(item[1])
                    await writer.drain()
            receiving.cancel()

        async def receive():
            with suppress(OSError):
                while data := await reader.read(1 << (16 if self.rate_of_each == math.inf else 13)):
                    if throttled and self.rate < math.inf:
                        self._free_at = (
                            max(self._free_at, loop.time() - 0.05) + len(data) / self.rate
                        )
                        await asyncio.sleep(self._free_at - loop.time())
                    if throttled and self.rate_of_each < math.inf:
                        await asyncio.sleep(len(data) / self.rate_of_each)
                    self.delivered += len(data) * throttled
                    await underway.put((loop.time() + self.round_trip / 2, data))
            await underway.put((0, b""))

        receiving = asyncio.create_task(receive())
        await send()

    @asynccontextmanager
    async def _serving(self):
        with closing(await asyncio.start_server(self._join, "127.0.0.1", 0)) as server:
            self.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}{self._target.path}"
            yield self


def slow_link(url, *, round_trip=0.0, rate=math.inf):
    """Its `url` leads to the given one."""
    return entered_in_background(SlowLink(url, round_trip, rate)._serving())
