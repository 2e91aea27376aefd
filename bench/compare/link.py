"""A long link on loopback: a TCP relay with a round trip, a handshake and a congestion window.

A relay ends the real TCP at both sides, so it has to put back what distance does to TCP. A new
connection waits one round trip. A sender starts with ten segments in flight, doubles that each
round trip up to Linux's default limit, and never loses a packet. A datagram and its answer
take one round trip.
"""

import asyncio
import math
import multiprocessing
import socket
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from typing import Any

import uvloop

from bench.replay.processes import die_with_parent
from keelmirror.cluster.ports import free_ports

HOST = "127.0.0.1"
FIRST_WINDOW = 14_600
LARGEST_WINDOW = 4 << 20
PROCESSES = 4
ANSWER_SECONDS = 2  # for a datagram


class Counter:
    """Of bytes, which relays in other processes add to."""

    def __init__(self) -> None:
        self._shared = multiprocessing.Value("q")

    def add(self, size: int) -> None:
        with self._shared.get_lock():
            self._shared.value += size

    @property
    def value(self) -> int:
        return int(self._shared.value)


class _Wire:
    """What all connections of one direction share."""

    def __init__(self, bytes_a_second: float, window: int, counter: Counter | None = None) -> None:
        self.window, self._counter = window, counter
        self._rate, self._free_at = bytes_a_second, 0.0

    def sent_at(self, now: float, size: int) -> float:
        if self._counter:
            self._counter.add(size)
        self._free_at = max(self._free_at, now) + size / self._rate
        return self._free_at


async def _carry(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, round_trip: float, wire: _Wire
) -> None:
    """One direction, until its sender ends it."""
    loop = asyncio.get_running_loop()
    window = room = FIRST_WINDOW
    unacknowledged: deque[tuple[float, int]] = deque()
    travelling: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def deliver() -> None:
        while True:
            due, data = await travelling.get()
            await asyncio.sleep(due - loop.time())
            if not data:
                return writer.write_eof()
            writer.write(data)

    async with asyncio.TaskGroup() as group:
        group.create_task(deliver())
        while True:
            while unacknowledged and (not room or unacknowledged[0][0] <= loop.time()):
                due, size = unacknowledged.popleft()
                await asyncio.sleep(due - loop.time())
                growth = min(size, wire.window - window)
                window, room = window + growth, room + size + growth
            await writer.drain()
            data = await reader.read(room)
            sent = wire.sent_at(loop.time(), len(data))
            travelling.put_nowait((sent + round_trip / 2, data))
            if not data:
                return
            unacknowledged.append((sent + round_trip, len(data)))
            room -= len(data)


async def relay(
    listener: socket.socket,
    port: int,
    round_trip: float,
    rate: float,
    window: int = LARGEST_WINDOW,
    answered: Counter | None = None,
) -> None:
    up, down = _Wire(rate, window), _Wire(rate, window, answered)
    joining: set[object] = set()  # the loop would let go of one that has stopped reading

    async def join(near: asyncio.StreamReader, back: asyncio.StreamWriter) -> None:
        if task := asyncio.current_task():
            joining.add(task)
            task.add_done_callback(joining.discard)
        # uvloop reports a write to a closed connection as a RuntimeError.
        with closing(back), suppress(OSError, ExceptionGroup):
            await asyncio.sleep(round_trip)
            far, onward = await asyncio.open_connection(HOST, port, limit=1 << 20)
            with closing(onward):
                async with asyncio.TaskGroup() as group:
                    group.create_task(_carry(near, onward, round_trip, up))
                    group.create_task(_carry(far, back, round_trip, down))

    server = await asyncio.start_server(join, sock=listener, backlog=4096, limit=1 << 20)
    await server.serve_forever()


async def _relay_datagrams(near: socket.socket, port: int, round_trip: float) -> None:
    loop = asyncio.get_running_loop()

    def arrive(data: bytes, sender: Any) -> None:
        (far := socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)).connect((HOST, port))
        far.send(data)
        loop.add_reader(far, answer, far, sender)
        loop.call_later(ANSWER_SECONDS, give_up, far)

    def give_up(far: socket.socket) -> None:
        loop.remove_reader(far)
        far.close()

    def answer(far: socket.socket, sender: Any) -> None:
        with suppress(OSError):  # nothing listens there
            loop.call_later(round_trip / 2, near.sendto, far.recv(1 << 16), sender)

    def leave() -> None:
        with suppress(BlockingIOError):  # another process has taken it
            loop.call_later(round_trip / 2, arrive, *near.recvfrom(1 << 16))

    loop.add_reader(near, leave)


def _serve(near: socket.socket, *arguments: Any) -> None:
    async def both() -> None:
        await _relay_datagrams(near, *arguments[1:3])
        await relay(*arguments)

    die_with_parent()
    uvloop.run(both())


@contextmanager
def distant(
    port: int,
    round_trip_ms: float = 30,
    mbit: float = 0,
    *,
    window: int = LARGEST_WINDOW,
    answered: Counter | None = None,
) -> Iterator[int]:
    """Another port on loopback, which leads to this one from afar. Call it outside a loop."""
    if not (round_trip_ms or mbit):
        yield port
        return
    with ExitStack() as stack:
        # Without a rate to share, several processes carry it, lest the relay be the bottleneck.
        address = HOST, free_ports(1)[0]
        near = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
        near.bind(address)
        for _ in range(1 if mbit else PROCESSES):
            with socket.create_server(address, backlog=4096, reuse_port=True) as listener:
                rate = mbit * 125_000 or math.inf
                arguments = near, listener, port, round_trip_ms / 1000, rate, window, answered
                process = multiprocessing.get_context("fork").Process(None, _serve, args=arguments)
                process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        yield address[1]
