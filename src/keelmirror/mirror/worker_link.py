"""The private socket over which a mirror's main process and one of its workers call each other."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from contextlib import aclosing, suppress
from functools import partial
from itertools import count, product
from typing import Any

import msgspec

from keelmirror.mirror.access.gaps import Gap
from keelmirror.mirror.fill.misses import Growth, SharedDownloads
from keelmirror.mirror.sync.stamping import Batcher
from keelmirror.mirror.tasks import Tasks
from keelmirror.node.serving import Arrival
from keelmirror.verify.beats import Beat
from keelmirror.verify.bounds import Bound
from keelmirror.wire.hints import Hint
from keelmirror.wire.messages import Popular, Time, encode
from keelmirror.wire.site import Announce, Introduction

NONCE_GAP = 0.002

# By name. Each gives a stream of results, or one result to wait for, or nothing.
Methods = Mapping[str, Callable[..., AsyncGenerator[Any] | Awaitable[Any] | None]]


class WorkerMessage(msgspec.Struct, tag=True, array_like=True):
    """Both ends run the same release, so there is no format version."""


class News(WorkerMessage):
    """The state of the mirror, sent whenever it changes."""

    beat: Beat | None
    serving: bool
    warnings: list[str]
    gaps: list[Gap] | None = None
    hint: Hint | None = None
    relaying: bool = True
    receiving: bool = False
    resumed: bool = False
    feeder: str = ""
    bound: Bound | None = None


class Call(WorkerMessage):
    number: int
    method: str
    arguments: list[Any]


class Result(WorkerMessage):
    """One of a call's results. None ends them."""

    number: int
    value: Any


_decode = msgspec.msgpack.Decoder(News | Call | Result).decode


class WorkerLink:
    """It is also the other process as a Filler."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._numbers = count(1)
        self._calls: dict[int, asyncio.Queue[Any]] = {}

    def send(self, message: msgspec.Struct) -> None:
        if not self._writer.is_closing():
            encoded = encode(message)
            self._writer.writelines([len(encoded).to_bytes(4), encoded])

    async def read(self) -> bytes:
        return await self._reader.readexactly(int.from_bytes(await self._reader.readexactly(4)))

    async def serve(
        self, methods: Methods, tasks: Tasks, on_news: Callable[[News], None] = lambda news: None
    ) -> None:
        """Until the other process ends."""
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                message = _decode(await self.read())
                if isinstance(message, News):
                    on_news(message)
                elif isinstance(message, Call):
                    if (work := methods[message.method](*message.arguments)) is not None:
                        tasks.start(self._answer(message.number, work))
                elif message.number in self._calls:
                    self._calls[message.number].put_nowait(message.value)

    async def _answer(self, number: int, work: AsyncGenerator[Any] | Awaitable[Any]) -> None:
        try:
            if isinstance(work, AsyncGenerator):
                async with aclosing(work):
                    async for value in work:
                        self.send(Result(number, value))
            else:
                self.send(Result(number, await work))
        finally:
            self.send(Result(number, None))

    def notify(self, method: str, *arguments: Any) -> None:
        self.send(Call(0, method, list(arguments)))

    async def call(self, method: str, shape: Any, *arguments: Any) -> AsyncGenerator[Any]:
        """The results stop short if the other process ends."""
        number = next(self._numbers)
        results = self._calls[number] = asyncio.Queue()
        try:
            self.send(Call(number, method, list(arguments)))
            while not self._writer.is_closing() and (value := await results.get()) is not None:
                yield msgspec.convert(value, shape)
        finally:
            del self._calls[number]

    def small(self, digests: list[bytes], direct: bool) -> AsyncGenerator[list[Arrival]]:
        return self.call("small", list[Arrival], digests, direct)

    def large(self, digest: bytes, size: int, direct: bool) -> AsyncGenerator[Growth]:
        return self.call("large", Growth, digest, size, direct)

    def close(self) -> None:
        self._writer.transport.abort()
        for results in self._calls.values():
            results.put_nowait(None)


class RemoteFillRequests:
    """The main process, as a worker sees it."""

    def __init__(self, link: WorkerLink, tasks: Tasks) -> None:
        self._link, self._downloads = link, SharedDownloads(tasks)
        self.small, self.audit = link.small, partial(link.notify, "audit")
        self.note_demand = partial(link.notify, "note_demand")
        self._batchers = {
            kind: Batcher(partial(self._stamp, kind), NONCE_GAP, tasks)
            for kind in product((False, True), repeat=2)
        }

    def large(self, digest: bytes, size: int, direct: bool) -> AsyncGenerator[Growth]:
        """One call for all of this process's readers."""
        call = partial(self._link.large, digest, size, direct)
        return self._downloads.relay((digest, direct), call)

    async def popular(self, run: bytes, position: int) -> Popular:
        found: list[Popular] = [
            it async for it in self._link.call("popular", Popular, run, position)
        ]
        return found[0] if found else Popular()

    async def announce(self, said: Announce) -> Introduction | None:
        answers = self._link.call("announce", Introduction, said)
        found: list[Introduction] = [each async for each in answers]
        return found[0] if found else None

    async def time(self, nonce: bytes, relayed: bool, nearby: bool) -> Time | None:
        return await self._batchers[relayed, nearby].time(nonce)

    async def _stamp(self, kind: tuple[bool, ...], nonce: bytes) -> Time | None:
        found: list[Time] = [each async for each in self._link.call("time", Time, nonce, *kind)]
        return found[0] if found else None
