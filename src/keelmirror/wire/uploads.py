"""Sending blobs to a replica: small ones as frames of one request, large ones each in its own."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Self

from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Blob
from keelmirror.wire import frames
from keelmirror.wire.http import Caller
from keelmirror.wire.writes import UPLOAD

CHUNK = 256 << 10
GROUP_BYTES = 8 << 20
FREE_RESTARTS = 3
END = frames.frame(frames.END)


class Watchdog:
    """Raises TimeoutError in its block after some seconds without progress.

    Work that fails and starts again is progress a few times. After that, only getting further is.
    """

    def __init__(self, seconds: float, fed: Callable[[], None] = lambda: None) -> None:
        self._seconds, self._fed = seconds, fed
        self._timeout: asyncio.Timeout | None = None
        self._done = self._furthest = self._restarts = 0

    async def __aenter__(self) -> Self:
        self._timeout = await asyncio.timeout(self._seconds).__aenter__()
        return self

    async def __aexit__(self, *raised: Any) -> None:
        timeout, self._timeout = self._timeout, None
        assert timeout
        await timeout.__aexit__(*raised)

    @property
    def deadline(self) -> float:
        """On the event loop's clock."""
        return (self._timeout and self._timeout.when()) or 0

    def restart(self) -> None:
        self._restarts += self._done > 0
        self._done = 0

    def feed(self, amount: int = 1) -> None:
        self._done += amount
        if self._done > self._furthest or self._restarts <= FREE_RESTARTS:
            self._furthest = max(self._furthest, self._done)
            if self._timeout and not self._timeout.expired():
                self._timeout.reschedule(asyncio.get_running_loop().time() + self._seconds)
            self._fed()


async def send(
    caller: Caller, url: str, path: str, body: AsyncIterator[bytes], method: str = "POST"
) -> None:
    """Has no deadline. An error of the body's own is raised as it is, not as the node's."""
    failure: KeelError | None = None

    async def watched() -> AsyncIterator[bytes]:
        nonlocal failure
        try:
            async for chunk in body:
                yield chunk
        except KeelError as error:
            failure = error  # the body stops short, which the node refuses

    try:
        async with caller.open(url, path, watched(), patience=None, method=method):
            pass
    finally:
        if failure:
            raise failure


async def in_chunks(
    data: bytes, sent: Callable[[int], None], size: int = CHUNK
) -> AsyncIterator[bytes]:
    for at in range(0, len(data), size):
        yield data[at : at + size]
        sent(min(size, len(data) - at))


async def send_small(
    caller: Caller, url: str, contents: Iterable[bytes | memoryview], sent: Callable[[int], None]
) -> None:
    framed = (frames.frame(frames.BLOB, bytes(each)) for each in contents)
    await send_framed(caller, url, framed, sent)


async def send_framed(
    caller: Caller, url: str, framed: Iterable[bytes | memoryview], sent: Callable[[int], None]
) -> None:
    await send(caller, url, UPLOAD, in_chunks(b"".join([*framed, END]), sent))


async def send_large(
    caller: Caller, url: str, blob: Blob, content: Path | bytes, sent: Callable[[int], None]
) -> None:
    body = _read(content, sent) if isinstance(content, Path) else in_chunks(content, sent)
    await send(caller, url, f"{UPLOAD}/{blob.digest.hex()}?size={blob.size}", body, "PUT")


async def _read(path: Path, sent: Callable[[int], None]) -> AsyncIterator[bytes]:
    try:
        with path.open("rb") as file:
            while chunk := await asyncio.to_thread(file.read, 4 * CHUNK):
                async for piece in in_chunks(chunk, sent):
                    yield piece
    except OSError as error:
        raise KeelError(f"cannot read {path}: {error.strerror}") from None


def groups(blobs: Iterable[Blob]) -> Iterator[list[Blob]]:
    """The blobs of each request: one large, or a few megabytes of small ones."""
    group: list[Blob] = []
    size = 0
    for blob in blobs:
        if blob.size > frames.INLINE_LIMIT:
            yield [blob]
            continue
        group.append(blob)
        if (size := size + blob.size + 1024) >= GROUP_BYTES:
            yield group
            group, size = [], 0
    if group:
        yield group
