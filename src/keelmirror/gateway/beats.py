"""A fresh beat for each request, asked for after it came. Those that wait together share one."""

import asyncio

from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.verify.beats import Statement


class SharedBeats:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._waiting: list[asyncio.Future[Statement]] = []
        self._asking: asyncio.Task[None] | None = None

    def fresh(self) -> asyncio.Future[Statement]:
        """As `Client.refresh`, for an install that begins now."""
        self._waiting.append(future := asyncio.get_running_loop().create_future())
        if self._asking is None or self._asking.done():
            self._asking = asyncio.create_task(self._ask())
        return future

    async def _ask(self) -> None:
        while self._waiting:
            batch, self._waiting = self._waiting, []
            installs.begin()
            try:
                head = await self._client.refresh()
            except Exception as error:  # later ones too, or they would wait for two timeouts
                batch, self._waiting = batch + self._waiting, []
                for future in batch:
                    if not future.done():
                        future.set_exception(error)
            else:
                for future in batch:
                    if not future.done():
                        future.set_result(head)
