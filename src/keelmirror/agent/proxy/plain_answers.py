"""Judging an answer over plain HTTP by its digest, as it is passed on to a program of any kind.

An archive or a program is held back until it is judged. Anything else goes on at once, all but its
end, unless its type says that it is data. See journal/streamed-downloads.md.
"""

import asyncio
import hashlib
import re
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import suppress

from keelmirror.errors import Refused
from keelmirror.gate.magics import HEAD, looks_like_code

Require = Callable[[list[bytes]], Awaitable[None]]  # raises Refused if a digest is stopped

_CHUNK, _MOST_HELD = 1 << 18, 64 << 20  # bytes
_HOLD = 5.0  # seconds, well within what programs wait for an answer's next byte
_HOLD_HEAD = 0.25  # seconds, while no byte of the body has come
# wget tries again after a reset, and not after this. The promised byte never comes, so a curl
# without `-f` fails too, and no shell gets text to run.
_FORBIDDEN = b"HTTP/1.1 403 Refused by keel\r\nContent-Length: 1\r\nConnection: close\r\n\r\n"
_DATA = re.compile(rb"(audio|font|image|video)/|[^;]*(json|html|xml|csv?|css|event-stream|grpc)\b")


def field(head: bytes, name: bytes) -> bytes:
    found = re.search(rb"\n%b:(.*)" % name, head, re.I)
    return found[1].strip() if found else b""


async def body_of(head: bytes, source: asyncio.StreamReader) -> AsyncIterator[tuple[bytes, bool]]:
    """And not a byte more. Each piece comes with whether it is content, and not framing."""

    async def content(left: int) -> AsyncIterator[tuple[bytes, bool]]:
        while left > 0:
            if not (chunk := await source.read(min(left, _CHUNK))):
                raise EOFError
            left -= len(chunk)
            yield chunk, True

    if not field(head, b"transfer-encoding"):
        async for piece in content(int(field(head, b"content-length") or 0)):
            yield piece
        return
    while size := int((line := await source.readuntil()).partition(b";")[0], 16):
        yield line, False
        async for piece in content(size):
            yield piece
        yield await source.readuntil(), False
    while (trailer := await source.readuntil()).strip():
        line += trailer
    yield line + trailer, False


def _decoder_for(coding: bytes) -> Callable[[bytes], Iterator[bytes]] | None:
    """It gives bounded pieces, and none after an error, which the program will meet too."""
    if b"zstd" in coding:
        import pyzstd

        frames = pyzstd.EndlessZstdDecompressor()

        def from_zstd(chunk: bytes) -> Iterator[bytes]:
            with suppress(pyzstd.ZstdError):
                while plain := frames.decompress(chunk, _CHUNK):
                    yield plain
                    chunk = b""

        return from_zstd
    if not re.search(rb"gzip|deflate", coding):
        return None
    stream = zlib.decompressobj(zlib.MAX_WBITS | 32)

    def from_zlib(chunk: bytes) -> Iterator[bytes]:
        with suppress(zlib.error):
            while plain := stream.decompress(chunk, _CHUNK):
                yield plain
                chunk = stream.unconsumed_tail

    return from_zlib


class _Digests:
    """Of the bytes as they are sent, and as they are once the program has decoded them."""

    def __init__(self, head: bytes) -> None:
        self._decoder = _decoder_for(field(head, b"content-encoding").lower())
        self._sent, self._decoded, self.start = hashlib.sha256(), hashlib.sha256(), b""

    async def add(self, chunk: bytes) -> None:
        self._sent.update(chunk)
        if not self._decoder:
            self.start += chunk[: HEAD - len(self.start)]
            return
        for plain in self._decoder(chunk):
            self.start += plain[: HEAD - len(self.start)]
            self._decoded.update(plain)
            await asyncio.sleep(0)

    def all(self) -> list[bytes]:
        return [self._sent.digest(), *[self._decoded.digest()] * bool(self._decoder)]


async def copy_judged(
    head: bytes, source: asyncio.StreamReader, sink: asyncio.StreamWriter, require: Require
) -> None:
    """A successful answer to a GET, head and all. If this raises, its end has not gone out."""
    digests, held, size = _Digests(head), [head], 0
    coding, stated = field(head, b"transfer-encoding").lower(), field(head, b"content-length")
    is_chunked = coding.endswith(b"chunked")
    length = int(stated) if stated.isdigit() and not coding else -1
    may_hold = True

    def release() -> None:
        if not sink.is_closing():
            sink.writelines(held)
        held.clear()

    def stop_holding() -> None:
        nonlocal may_hold
        may_hold = False
        release()

    is_data, loop = _DATA.match(field(head, b"content-type").lower()), asyncio.get_running_loop()
    timer = loop.call_later(_HOLD, stop_holding)
    # A server may wait with its body until the program has had the head.
    head_timer = loop.call_later(0 if is_data else _HOLD_HEAD, release)
    try:
        pieces = body_of(head, source) if is_chunked or length >= 0 else _until_closed(source)
        async for piece, is_content in pieces:
            held.append(piece)
            if is_content:
                head_timer.cancel()
                size += len(piece)
                timer.cancel() if size == length else None
                await digests.add(piece)
            if size == length or (not is_content and re.match(rb"0+\b", piece)):
                break
            if not (
                may_hold and size < _MOST_HELD and (not size or looks_like_code(digests.start))
            ):
                release()
                await sink.drain()
    finally:
        timer.cancel()
        head_timer.cancel()
    if size and (looks_like_code(digests.start) or not is_data):
        try:
            await require(digests.all())
        except Refused:
            if held and held[0] is head:
                sink.write(_FORBIDDEN)
            raise
    release()


async def _until_closed(source: asyncio.StreamReader) -> AsyncIterator[tuple[bytes, bool]]:
    while chunk := await source.read(_CHUNK):
        yield chunk, True
