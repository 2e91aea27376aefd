"""Small files that were fetched ahead, kept in memory until their request comes.

From the cache on disk each would cost a lookup, a copy and a second hash.
"""

import asyncio
from collections.abc import Iterable

MOST_BYTES = 128 << 20
KEPT_SECONDS = 20.0


class FetchedAhead:
    """What it holds is verified, and says nothing of a verdict."""

    def __init__(self) -> None:
        self._files: dict[bytes, bytes | memoryview] = {}
        self._awaited: dict[bytes, asyncio.Future[None]] = {}
        self._room = MOST_BYTES

    def put(self, digest: bytes, content: bytes | memoryview) -> None:
        if len(content) <= self._room:
            if self._room == MOST_BYTES:
                asyncio.get_running_loop().call_later(KEPT_SECONDS, self._clear)
            # A view keeps its whole buffer, so taking a file gives no room back.
            self._files[digest], self._room = content, self._room - len(content) - 1
        if awaited := self._awaited.pop(digest, None):
            awaited.set_result(None)

    def take(self, digests: Iterable[bytes]) -> dict[bytes, bytes | memoryview]:
        return {it: self._files.pop(it) for it in digests if it in self._files}

    async def arrival(self, digest: bytes, ended: asyncio.Future[None]) -> None:
        """Until it has been put here, or its download has `ended`."""
        if digest not in self._files and not ended.done():
            awaited = self._awaited.setdefault(digest, asyncio.Future())
            await asyncio.wait([awaited, ended], return_when=asyncio.FIRST_COMPLETED)
            if ended.done():
                self._awaited.pop(digest, None)

    def _clear(self) -> None:
        self._files, self._room = {}, MOST_BYTES
