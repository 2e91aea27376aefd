"""Judging an answer over plain HTTP by its digest, as it is passed on to a program of any kind.

An archive or a program is held back until it is judged. Anything else goes on at once, all but its
end. Only data from a server of the same command is not judged. See journal/streamed-downloads.md.
"""

import asyncio
import hashlib
import re
import zlib
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import suppress

from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.errors import Refused, error_lines
from keelmirror.gate.magics import HEAD, looks_like_code
from keelmirror.gate.telling import tell
from keelmirror.run.launcher import COMMAND
from keelmirror.toolchains.installers.installer import unsafe

Decoder = Callable[[bytes], Iterator[bytes]]

_CHUNK, _MOST_HELD = 1 << 18, 64 << 20  # bytes
_HOLD = 5.0  # seconds
BYTE_PAUSE = 0.5  # seconds between the single bytes that keep a program from giving up meanwhile
_HOLD_HEAD = 0.25  # seconds, while no byte of the body has come
# wget tries again after a reset, and not after this. The promised byte never comes, so a curl
# without `-f` fails too, and no shell gets text to run.
FORBIDDEN = b"HTTP/1.1 403 Refused by keel\r\nContent-Length: 1\r\nConnection: close\r\n\r\n"
_BROTLI, _MOST_CODINGS = (b"br", b"BR", b"*"), 4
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


def without_brotli(request: bytes) -> bytes:
    """The head of a request, which no longer asks for the one coding that the agent cannot read."""
    return re.sub(rb"(?i)(?<=\naccept-encoding:)[^\r\n]*", lambda it: readable(it[0]), request)


def readable(accepted: bytes) -> bytes:
    kept = [it for it in accepted.split(b",") if it.partition(b";")[0].strip() not in _BROTLI]
    return b",".join(kept) or b" identity"


def _from_zstd() -> Decoder:
    import pyzstd

    frames = pyzstd.EndlessZstdDecompressor()

    def decoded(chunk: bytes) -> Iterator[bytes]:
        with suppress(pyzstd.ZstdError):
            while plain := frames.decompress(chunk, _CHUNK):
                yield plain
                chunk = b""

    return decoded


def _from_zlib(bits: int) -> Decoder:
    stream = zlib.decompressobj(bits)

    def decoded(chunk: bytes) -> Iterator[bytes]:
        nonlocal stream
        with suppress(zlib.error):
            while (plain := stream.decompress(chunk, _CHUNK)) or stream.eof:
                yield plain
                chunk = stream.unused_data if stream.eof else stream.unconsumed_tail
                stream = zlib.decompressobj(bits) if stream.eof else stream  # for a further member

    return decoded


class Digests:
    """Of the bytes as they are sent, and after each decoding that the program may do. A decoder
    gives bounded pieces, and none after an error, which the program will meet too.
    """

    def __init__(self, codings: list[bytes]) -> None:
        self._own, self._start = hashlib.sha256(), b""
        last, decoders = b"".join(codings[-1:]), list[Decoder]()
        if last == b"zstd":
            decoders.append(_from_zstd())
        if last in (b"gzip", b"x-gzip", b"deflate"):
            decoders.append(_from_zlib(zlib.MAX_WBITS | 32))
        if last == b"deflate":  # which some servers send without its header
            decoders.append(_from_zlib(-zlib.MAX_WBITS))
        self._decoded = [(it, Digests(codings[:-1])) for it in decoders]

    async def add(self, chunk: bytes) -> None:
        self._own.update(chunk)
        self._start += chunk[: HEAD - len(self._start)]
        for decoder, inner in self._decoded:
            for plain in decoder(chunk):
                await inner.add(plain)
                await asyncio.sleep(0)

    @property
    def is_code(self) -> bool:
        inner = [it.is_code for _, it in self._decoded]
        return any(inner) if inner else looks_like_code(self._start)

    def all(self) -> list[bytes]:
        inner = (digest for _, it in self._decoded for digest in it.all())
        return [self._own.digest(), *inner] if self._start else []


def codings_in(values: Iterable[bytes]) -> list[bytes]:
    """Those of an answer's Content-Encoding. Raises Refused if they hide its digest."""
    codings = [it for it in re.findall(rb"[\w-]+", b",".join(values).lower()) if it != b"identity"]
    if b"br" in codings or len(codings) > _MOST_CODINGS:
        why = "its server sent it unasked in an encoding that keel cannot read, such as Brotli"
        raise unsafe("a download", why, "fetch it over HTTPS, or outside `keel run`")
    return codings


async def tell_refusal(caller: ProxyCaller, error: Refused) -> None:
    """On its standard error, for a downloader, and where no `keel run` will end with it."""
    if caller.process and (caller.is_watched or COMMAND not in caller.env):
        await asyncio.to_thread(tell, caller.process.pid, error_lines(error))


async def copy_judged(
    head: bytes,
    source: asyncio.StreamReader,
    sink: asyncio.StreamWriter,
    caller: ProxyCaller,
    *,
    is_own: bool,
    may_chunk: bool,
) -> None:
    """An answer that has a body, head and all. If this raises, its end has not gone out.

    One that `is_own` comes from a server of the caller's own command, and so is no download.
    One for a watched caller is never cut, since the gate would not know a part of it.
    """
    try:
        codings = codings_in(re.findall(rb"(?i)\ncontent-encoding:(.*)", head))
    except Refused:
        if not is_own:
            sink.write(FORBIDDEN)
            raise
        codings = []
    coding, stated = field(head, b"transfer-encoding").lower(), field(head, b"content-length")
    is_chunked = coding.endswith(b"chunked")
    length = int(stated) if stated.isdigit() and not coding else -1
    pieces = body_of(head, source) if is_chunked or length >= 0 else _until_closed(source)
    if may_chunk and not (is_own or coding or stated):  # or Node would take a reset for its end
        head = re.sub(rb"^\S+(.*\n)", rb"HTTP/1.1\1Transfer-Encoding: chunked\r\n", head)
        pieces = _in_chunks(pieces)
    digests, held, size, may_hold = Digests(codings), [head], 0, True
    timer: asyncio.TimerHandle
    has_begun = False  # whether a byte of the content has gone on

    def release() -> None:
        nonlocal has_begun
        has_begun |= bool(size)
        if not sink.is_closing():
            sink.writelines(held)
        held.clear()

    def go_on() -> None:
        nonlocal may_hold, timer
        if caller.is_watched or loop.time() - began > _HOLD:
            may_hold = False
            release()
            return
        timer = loop.call_later(BYTE_PAUSE, go_on)
        if held and not sink.is_closing():
            piece = held.pop(0)
            sink.write(piece if piece is head else piece[:1])
            held[:0] = [piece[1:]] if piece is not head and piece[1:] else []

    is_data, loop = _DATA.match(field(head, b"content-type").lower()), asyncio.get_running_loop()
    began, timer = loop.time(), loop.call_later(BYTE_PAUSE, go_on)
    # A server may wait with its body until the program has had the head.
    head_timer = loop.call_later(0 if is_data else _HOLD_HEAD, release)
    try:
        async for piece, is_content in pieces:
            held.append(piece)
            if is_content:
                head_timer.cancel()
                size += len(piece)
                timer.cancel() if size == length else None
                await digests.add(piece)
            if size == length or (not is_content and re.match(rb"0+\b", piece)):
                break
            if not (may_hold and size < _MOST_HELD and (not size or digests.is_code)):
                release()
                await sink.drain()
    finally:
        timer.cancel()
        head_timer.cancel()
    is_left_to_gate = caller.is_watched and has_begun
    is_due = size and (digests.is_code or not (is_own and is_data)) and not is_left_to_gate
    if is_due and caller.require:
        try:
            await caller.require(digests.all())
        except Refused as error:
            await tell_refusal(caller, error)
            if held and held[0] is head:
                sink.write(FORBIDDEN)
            raise
    release()


async def _until_closed(source: asyncio.StreamReader) -> AsyncIterator[tuple[bytes, bool]]:
    while chunk := await source.read(_CHUNK):
        yield chunk, True


async def _in_chunks(body: AsyncIterator[tuple[bytes, bool]]) -> AsyncIterator[tuple[bytes, bool]]:
    async for chunk, _ in body:
        yield b"%x\r\n" % len(chunk), False
        yield chunk, True
        yield b"\r\n", False
    yield b"0\r\n\r\n", False
