"""Large files that go from a mirror to an installer through memory alone.

By way of the agent's cache each is hashed three times, written and read, mostly on one core. That
is wasted on an installer that asks for all its files at once, and keeps them.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.client.client import Client
from keelmirror.client.transfer.cache import Bytes
from keelmirror.client.transfer.downloads import Downloads, Wanted
from keelmirror.client.transfer.large import MEMORY_FILE_BYTES
from keelmirror.ecosystems.targets import Target
from keelmirror.wire.frames import INLINE_LIMIT

PATIENCE = 120.0  # for a file, after which each is passed on as it arrives
KEPT_SECONDS = 20.0  # for an installer that has yet to ask


class Handover(Downloads):
    """One install's files. What it gives is verified, and says nothing of a verdict."""

    caches = False

    def __init__(self) -> None:
        super().__init__()
        self._files: dict[bytes, asyncio.Future[Bytes | None]] = {}
        self._settled: set[bytes] = set()
        self._ended = asyncio.Event()

    async def bring(self, client: Client, targets: Sequence[Target]) -> None:
        work = asyncio.create_task(client.prefetch(targets, downloads=self))
        ended = asyncio.create_task(self._ended.wait())
        try:
            await asyncio.wait([work, ended], return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in (work, ended, *self.ahead):
                task.cancel()
            for digest in list(self._files):
                self._settle(digest, None)
            asyncio.get_running_loop().call_later(KEPT_SECONDS, self._files.clear)
            await asyncio.gather(work, return_exceptions=True)  # a request will meet its error

    async def take(self, digest: bytes) -> Bytes | None:
        """None if the caller must fetch it. Each is given once."""
        if (coming := self._files.get(digest)) is None:
            self._settled.add(digest)
            return None
        with suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE):
                content = await asyncio.shield(coming)
            self._files.pop(digest, None)
            return content
        self._ended.set()
        return None

    def expects(self, prefix: bytes) -> bool:
        return False

    def lacks(self, wanted: Wanted) -> bool:
        return wanted.size > INLINE_LIMIT and wanted.digest not in self._settled

    async def find(self, wanted: Sequence[Wanted]) -> None:
        for it in wanted:
            if self.lacks(it) and it.size <= MEMORY_FILE_BYTES:
                self._files.setdefault(it.digest, asyncio.Future())

    def add(self, wanted: Wanted, content: Bytes | Path) -> None:
        self._settle(wanted.digest, None if isinstance(content, Path) else content)

    def flush(self) -> None:
        pass

    def _settle(self, digest: bytes, content: Bytes | None) -> None:
        self._settled.add(digest)
        if (coming := self._files.get(digest)) and not coming.done():
            coming.set_result(content)
