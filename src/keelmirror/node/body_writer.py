"""Writing an answer's body straight to its connection, without copying it first."""

import asyncio
import os
import socket
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate

from aiohttp import web

from keelmirror.node.connections import connection_of, reset
from keelmirror.node.send_queue import STALL_SECONDS, SendQueue

COPY_STEP = 128 << 10
# Larger writes cost less, but what the socket does not take stays in memory for a slow reader.
WIDE_STEP, FEW_SLOW_READERS = 512 << 10, 32
JOINED_BYTES = 32 << 10  # a longer part is not worth copying to save a record
FILE_STEP = 2 << 20
SENDFILE_STEP = 8 << 20  # it copies nothing, so this takes less time than a FILE_STEP
STEPS_PER_TURN = 2

Parts = Sequence[bytes | memoryview]


def runs(parts: Parts, size: int) -> Iterator[tuple[int, int]]:
    """The bounds of runs of parts, each the shortest that reaches a size."""
    ends, stop = list(accumulate(map(len, parts), initial=0)), 0
    while (start := stop) < len(parts):
        yield start, (stop := bisect_left(ends, ends[start] + size, start + 1))


def pieces(parts: Parts, step: int) -> Iterator[Parts]:
    """For TLS: the same bytes in writes of a `step`. Alone, each part would be a record and a
    system call.
    """
    piece: list[bytes | memoryview] = []
    short: list[bytes | memoryview] = []
    room = step
    for part in parts:
        while (size := len(part)) >= JOINED_BYTES or size >= room:
            part = memoryview(part)
            piece += b"".join(short), part[:room]
            short, part, room = [], part[room:], room - size
            if room <= 0:
                yield piece
                piece, room = [], step
        short.append(part)
        room -= size
    yield [*piece, b"".join(short)]


@contextmanager
def corked(request: web.Request) -> Iterator[None]:
    """Meanwhile only full packets leave, so the reader is woken less often."""

    def cork(value: bool) -> None:
        if request.transport and (connection := request.transport.get_extra_info("socket")):
            with suppress(OSError):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, value)

    cork(True)
    try:
        yield
    finally:
        cork(False)


def _some(count: int) -> int:
    if not count:
        raise ConnectionAbortedError("a file is shorter than its entry says")
    return count


class BulkTurns:
    """All long answers together take a few steps in each turn of the loop, in order. However many
    there are, and however fast their readers, a turn then stays short for everything else.
    """

    def __init__(self) -> None:
        self._steps = asyncio.Semaphore(STEPS_PER_TURN)

    async def take(self) -> None:
        await self._steps.acquire()
        asyncio.get_running_loop().call_soon(self._steps.release)


class BodyWriter:
    """Use it after `response.prepare`. aiohttp ends the body when the handler returns."""

    def __init__(self, request: web.Request, response: web.StreamResponse) -> None:
        if request.transport is None:
            raise ConnectionResetError
        self.transport = request.transport
        self._writer, self._connection = request.writer, connection_of(request)
        self._chunked = "Transfer-Encoding" in response.headers
        self._tls = self.transport.get_extra_info("sslcontext") is not None
        self._interjected: list[bytes] | None = None  # a list during a `send`

    @property
    def send_queue(self) -> SendQueue:
        assert self._connection.send_queue
        return self._connection.send_queue

    def _framed(self, parts: Parts) -> Parts:
        if self._chunked and (size := sum(map(len, parts))):
            return [b"%x\r\n" % size, *parts, b"\r\n"]
        return parts

    def _write(self, parts: Parts) -> None:
        if self.transport.is_closing():
            raise ConnectionResetError
        self.transport.writelines(parts)

    def put(self, parts: Parts) -> None:
        """Queue a few bytes without waiting."""
        self._write([b"".join(self._framed(parts))])

    def interject(self, part: bytes) -> None:
        """From another task: queue a few bytes now, or after the `send` that is under way."""
        if self._interjected is None:
            self.put([part])
        else:
            self._interjected.append(part)

    async def send(self, parts: Parts) -> None:
        parts, self._interjected = self._framed(parts), []
        for piece in pieces(parts, self._step()) if self._tls else [parts]:
            self._write(piece)
            if self._connection.writing_paused:
                await self._drain()
        interjected, self._interjected = self._interjected, None
        if interjected:
            self.put(interjected)

    def _step(self) -> int:
        return WIDE_STEP if len(self._connection.table.slow) < FEW_SLOW_READERS else COPY_STEP

    async def _drain(self) -> None:
        with self._waiting_for_reader():
            await self._writer.drain()

    @contextmanager
    def _waiting_for_reader(self) -> Iterator[None]:
        timer = asyncio.get_running_loop().call_later(STALL_SECONDS, reset, self.transport)
        try:
            with self._connection.waiting():
                yield
        finally:
            timer.cancel()

    async def send_file(self, fd: int, start: int, stop: int, turns: BulkTurns) -> None:
        """Send part of a file, in a body of known length."""
        while start < stop:
            await turns.take()
            if self._tls or self.transport.get_write_buffer_size():
                start = self._copy(fd, start, min(stop, start + FILE_STEP))
                if self._connection.writing_paused:
                    await self._drain()
                continue
            end = min(stop, start + SENDFILE_STEP)
            with suppress(BlockingIOError):
                start += _some(os.sendfile(self._socket(), fd, start, end - start))
            if start < end:
                await self._writable()

    def _copy(self, fd: int, start: int, stop: int) -> int:
        """For as long as the socket takes it. Returns how far that was."""
        while start < stop and not self._connection.writing_paused:
            self._write([chunk := os.pread(fd, min(stop - start, self._step()), start)])
            start += _some(len(chunk))
        return start

    def _socket(self) -> int:
        if self.transport.is_closing():
            raise ConnectionResetError
        return int(self.transport.get_extra_info("socket").fileno())

    async def _writable(self) -> None:
        """uvloop has no sendfile, and will not watch a descriptor that a transport owns."""
        loop, ready, twin = asyncio.get_running_loop(), asyncio.Event(), os.dup(self._socket())
        try:
            loop.add_writer(twin, ready.set)
            with self._waiting_for_reader():
                await ready.wait()
        finally:
            loop.remove_writer(twin)
            os.close(twin)
