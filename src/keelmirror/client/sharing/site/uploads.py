"""Sending chunks to peers: only to one with a ticket, and only under a fresh verdict (P4)."""

import asyncio
import hmac
import os
import socket
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Protocol

from msgspec.structs import replace

from keelmirror.client.sharing.site.connections import PEER_FAILURES, new_identity, read_word, send
from keelmirror.client.transfer.cache import HeldFile
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.node.send_queue import RESET_ON_CLOSE
from keelmirror.node.tls import secure
from keelmirror.wire.messages import decode
from keelmirror.wire.site import CONTENT, MOST_HELLO_BYTES, WORD, Address, Contact, Hello, ticket

READERS, READERS_OF_A_FILE = 128, 16  # each takes up to a chunk of memory
STRANGERS = 64  # connections that have yet to show a ticket. One more ends the oldest
HELLO_SECONDS, IDLE_SECONDS = 20, 60
BURST_SECONDS = 0.05


class Verdict(Protocol):
    def stands(self) -> bool:
        """Whether it is fresh, and no beat has put it in doubt."""

    async def renew(self) -> None:
        """Raises Refused unless the file is allowed now."""


class Offer:
    """A file that this machine has, in part or whole."""

    def __init__(
        self, key: bytes, verdict: Verdict, file: Callable[[], int], chunks: Iterable[int]
    ) -> None:
        """`file` gives a new descriptor of it."""
        self.key, self.verdict, self.file, self.chunks = key, verdict, file, set(chunks)
        self.readers: set[asyncio.StreamWriter] = set()
        self.on_reader: Callable[[Contact], None] | None = None

    def add(self, number: int) -> None:
        self.chunks.add(number)
        for reader in self.readers:
            send(reader, WORD.pack(number))

    def cut(self) -> None:
        for reader in self.readers:
            reader.transport.abort()


class Uploads:
    def __init__(self, rate: int, is_current: Callable[[int], bool]) -> None:
        """`rate` is in bytes a second. `is_current` judges the date of a ticket."""
        self._rate, self._is_current, self._free_at = rate, is_current, 0.0
        self.offers: dict[bytes, Offer] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._strangers: dict[asyncio.Task[object] | None, None] = {}

    async def listen(self, host: str, ports: range) -> Address:
        """On the first of these that is free."""
        self._context, certificate = await asyncio.to_thread(new_identity)
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        for port in ports:
            with suppress(*[OSError] * (port != ports[-1])):
                self._listener = listener = socket.create_server((host, port), family=family)
                break
        listener.setblocking(False)
        asyncio.get_running_loop().add_reader(listener.fileno(), self._accept)
        return Address(host, listener.getsockname()[1], certificate)

    async def close(self) -> None:
        """After `listen`."""
        asyncio.get_running_loop().remove_reader(self._listener.fileno())
        self._listener.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def withdraw(self, digest: bytes) -> None:
        if offer := self.offers.pop(digest, None):
            offer.cut()

    def cut_doubted(self, _: object = None) -> None:
        """Call it with each new beat."""
        for offer in self.offers.values():
            if offer.readers and not offer.verdict.stands():
                offer.cut()

    def _accept(self) -> None:
        with suppress(OSError):
            connection = self._listener.accept()[0]
            # However it comes to be closed, the kernel must not go on sending.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, RESET_ON_CLOSE)
            self._tasks.add(task := asyncio.create_task(self._serve(connection)))
            task.add_done_callback(self._tasks.discard)
            self._strangers[task] = None
            if len(self._strangers) > STRANGERS and (oldest := next(iter(self._strangers))):
                del self._strangers[oldest]
                oldest.cancel()

    async def _serve(self, connection: socket.socket) -> None:
        reader, writer, loop = asyncio.StreamReader(), None, asyncio.get_running_loop()
        try:
            async with asyncio.timeout(HELLO_SECONDS):
                made = await secure(
                    connection, self._context, lambda: asyncio.StreamReaderProtocol(reader), None
                )
                writer = asyncio.StreamWriter(*made, reader, loop)
                if (length := await read_word(reader)) > MOST_HELLO_BYTES:
                    return
                hello = decode(await reader.readexactly(length), Hello)
            offer = self.offers.get(hello.digest)
            if offer and hmac.compare_digest(hello.ticket, ticket(offer.key, hello.dated)):
                self._strangers.pop(asyncio.current_task(), None)
                await self._upload(offer, hello, reader, writer)
        except (*PEER_FAILURES, KeelError):
            pass
        finally:
            self._strangers.pop(asyncio.current_task(), None)
            if writer:
                writer.transport.abort()

    async def _require_right(self, offer: Offer, hello: Hello) -> None:
        while not offer.verdict.stands():
            await offer.verdict.renew()
        if self.offers.get(hello.digest) is not offer or not self._is_current(hello.dated):
            raise BadAnswer("its ticket has expired")

    async def _upload(
        self, offer: Offer, hello: Hello, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        def read(number: int) -> bytes:
            return os.pread(int(file.name), CHUNK, number * CHUNK)

        await self._require_right(offer, hello)
        readers = sum(len(each.readers) for each in self.offers.values())
        if readers >= READERS or len(offer.readers) >= READERS_OF_A_FILE:
            return
        file = HeldFile.of(offer.file())
        offer.readers.add(writer)
        try:
            send(writer, b"".join(map(WORD.pack, [len(offer.chunks), *offer.chunks])))
            if hello.back and offer.on_reader:
                offer.on_reader(replace(hello.back, admitted=0))  # only a mirror can say that
            while True:
                async with asyncio.timeout(IDLE_SECONDS):
                    await writer.drain()
                    number = await read_word(reader)
                if number not in offer.chunks or writer.is_closing():
                    return
                await self._take_turn()
                chunk = await asyncio.to_thread(read, number)
                await self._require_right(offer, hello)
                send(writer, WORD.pack(CONTENT + number), chunk)
        finally:
            offer.readers.discard(writer)

    async def _take_turn(self) -> None:
        now = time.monotonic()
        self._free_at = max(self._free_at, now - BURST_SECONDS) + CHUNK / self._rate
        if self._free_at > now:
            await asyncio.sleep(self._free_at - now)
