"""Serving blobs by digest, one at a time and in batches, as far as the catalog allows."""

import asyncio
import os
import shutil
from collections import deque
from collections.abc import (
    AsyncGenerator,
    AsyncIterator,
    Callable,
    Collection,
    Iterator,
    Mapping,
    Sequence,
)
from contextlib import AbstractContextManager, aclosing, asynccontextmanager, nullcontext, suppress
from functools import partial
from hashlib import sha256
from typing import Protocol

from aiohttp import web

from keelmirror.blobs.store import DiskTrouble
from keelmirror.ecosystems.targets import Target
from keelmirror.node import blob_integrity
from keelmirror.node.body_writer import BodyWriter, BulkTurns, runs
from keelmirror.node.connections import long_answer, reset
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.held_blobs import HELD, serve_held
from keelmirror.node.metrics import DOWNLOADS, MISSED, SENT_BYTES, SERVED
from keelmirror.node.restrictions import require_readable
from keelmirror.node.server import GRANT, Handler, Server, read_message, start_stream
from keelmirror.trust.tokens import Scope
from keelmirror.verify.leaves import Blob, State
from keelmirror.wire import frames, messages
from keelmirror.wire.calls import LATE_PRIORITY
from keelmirror.wire.frames import HEADER, INLINE_LIMIT, frame
from keelmirror.wire.messages import Pull

BLOB_ROUTE = messages.BLOB + "{digest:[0-9a-fA-F]{64}}"
WRITE_BYTES = 2 << 20  # the catalog is looked at again after this much of a batch
VERSION_SECONDS = 1  # how long to wait for a version that the asker already has
HASH_SECONDS = 0.15  # how long a download waits for a large blob to be hashed before it starts
HASH_FIRST_BYTES = 16 << 20  # up to this it waits to the end, so that damage cuts no download
MAX_AWAITING = 5000  # answers that wait for misses. Further ones leave theirs out
MIN_WINDOW, MAX_WINDOW = 128 << 10, 32 << 20  # bytes of misses that one answer has asked for
LOOSE_BYTES = 32 << 20  # and of all answers, while the disk is slow
LARGE_FILES = 2  # descriptors that a large download opens
END = frame(frames.END)


Frames = Mapping[bytes, bytes | memoryview]  # whole BLOB frames, by digest
# A digest that has been fetched, with its content only if the store does not have it.
Arrival = tuple[bytes, bytes | None]


class Supply(Protocol):
    """Fetches what the store lacks. With `direct`, only from replicas or the way to them."""

    def small(self, digests: list[bytes], direct: bool) -> AsyncGenerator[list[Arrival]]:
        """Blobs as they arrive. What cannot be had is left out."""

    def large(
        self, blob: Blob, start: int, stop: int, direct: bool, lane: bool
    ) -> AsyncGenerator[bytes]:
        """A range of a blob as it arrives. It stops short if the blob cannot be had.

        The reader of a `lane` needs the bytes before it too, so it is in no hurry.
        """


def version_in(request: web.Request) -> int:
    """Of the catalog that the asker of a single blob has, or 0."""
    return int(text) if (text := request.query.get("version", "")[:15]).isdecimal() else 0


def counted_as_load(request: web.Request) -> AbstractContextManager[None]:
    """Another region's machine stays long, since it waits for its window, and takes little."""
    is_late = request.headers.get("Priority") == LATE_PRIORITY
    return nullcontext() if is_late else DOWNLOADS.track_inprogress()


class BlobService:
    def __init__(self, guarded: GuardedBlobStore, supply: Supply | None = None) -> None:
        self._guarded, self._supply = guarded, supply
        self._signed_catalog, self._store = guarded.signed_catalog, guarded.store
        self._turns, self._awaiting = BulkTurns(), 0
        self.runnable = 0  # batches that wait for their next turn
        self._storing = True  # whether the store took the last misses
        self._asked = 0  # bytes of misses, by all answers
        self.on_get: Callable[[web.Request, bytes], None] = lambda request, digest: None

    def add_routes(
        self,
        server: Server,
        scope: Scope,
        *,
        always: bool = False,
        guard: Callable[[Handler], Handler] = lambda handler: handler,
    ) -> None:
        """`scope` is for single blobs. Batches are for nodes."""
        get, batch = (server.while_allowed(guard(it)) for it in (self.get, self.batch))
        for method in ("GET", "HEAD"):
            server.route(method, BLOB_ROUTE, scope, get, always=always)
        held = server.while_allowed(guard(partial(serve_held, self._guarded)))
        server.route("GET", HELD + "{digest:[0-9a-f]{64}}", "node", held)
        server.route("POST", messages.BLOB_BATCH, "node", batch, always=always)

    # Small blobs.

    def local(self, digests: Sequence[bytes]) -> dict[bytes, memoryview]:
        """The frames that the store has, not hashed. A failing disk has none."""
        with suppress(DiskTrouble):
            found = zip(digests, self._store.frames(digests) if digests else (), strict=True)
            return {digest: view for digest, view in found if view is not None}
        return {}

    async def _sound(self, digests: Sequence[bytes]) -> dict[bytes, memoryview]:
        found = self.local(digests)
        if bad := [d for d, view in found.items() if sha256(view[HEADER:]).digest() != d]:
            await self._guarded.drop_damaged(bad)
            for digest in bad:
                del found[digest]
        return found

    async def fetched(self, digests: list[bytes], direct: bool = False) -> AsyncGenerator[Frames]:
        """The frames of missing blobs, as they arrive.

        What the store cannot take waits in memory, so more is asked for only once that is sent.
        """
        rest = deque(digests)
        MISSED.inc(len(rest))
        while rest and self._supply:
            digests, size = self._take(rest, self._window())
            self._asked += size
            try:
                while digests:
                    evicted: list[bytes] = []  # before a slow reader got to them
                    async with aclosing(self._supply.small(digests, direct)) as arrivals:
                        async for arrived in arrivals:
                            found = self._frames_of(arrived)
                            evicted += [digest for digest, _ in arrived if digest not in found]
                            yield found
                    digests = evicted if len(evicted) < len(digests) else []
            finally:
                self._asked -= size

    def _frames_of(self, arrived: list[Arrival]) -> Frames:
        loose = {d: frame(frames.BLOB, it) for d, it in arrived if it is not None}
        self._storing = not loose
        return self.local([digest for digest, it in arrived if it is None]) | loose

    def _window(self) -> int:
        """No more than the disk has room for, if every answer asks for as much."""
        with suppress(OSError):
            if self._storing:
                share = shutil.disk_usage(self._signed_catalog.config.dir).free // (
                    self._awaiting + 1
                )
                return min(max(share, MIN_WINDOW), MAX_WINDOW)
        is_only_slow = self._guarded.disk_work.oldest() is not None
        return max((LOOSE_BYTES - self._asked) // 8 * is_only_slow, MIN_WINDOW)

    def _take(self, digests: deque[bytes], room: int) -> tuple[list[bytes], int]:
        """The first few, up to some bytes, and their size."""
        view, taken, size = self._signed_catalog.view(), [], 0
        while digests and size < room:
            taken.append(digest := digests.popleft())
            size += self._guarded.size(view, digest) or 0
        return taken, size

    async def send(
        self,
        body_writer: BodyWriter,
        version: int,
        digests: Sequence[bytes],
        parts: Sequence[memoryview | bytes],
    ) -> None:
        """Write the frames of blobs that a version allows, but for any that are stopped by then."""
        for start, stop in runs(parts, WRITE_BYTES):
            if start:
                await self._take_turn()
            names, group = digests[start:stop], parts[start:stop]
            if stopped := self._guarded.stopped(version, names):
                group = [part for d, part in zip(names, group, strict=True) if d not in stopped]
                names = [digest for digest in names if digest not in stopped]
            with self._guarded.transfer(body_writer.send_queue, version, names):
                await body_writer.send(group)
            SERVED.inc(len(group))
            SENT_BYTES.inc(sum(map(len, group)))

    async def _take_turn(self) -> None:
        self.runnable += 1
        try:
            await self._turns.take()
        finally:
            self.runnable -= 1

    async def send_fetched(
        self, body_writer: BodyWriter, version: int, digests: list[bytes], direct: bool = False
    ) -> None:
        if self._awaiting >= MAX_AWAITING:
            return
        self._awaiting += 1
        try:
            async with aclosing(self.fetched(digests, direct)) as arrivals:
                async for found in arrivals:
                    await self.send(body_writer, version, list(found), list(found.values()))
        finally:
            self._awaiting -= 1

    def _version(self) -> int:
        """Keep this across a wait, and never a view: each one holds memory and a reader's slot."""
        return self._signed_catalog.view().version

    async def batch(self, request: web.Request) -> web.StreamResponse:
        pull = await read_message(request, Pull)
        is_behind = pull.version > self._version()
        if is_behind and not all(map(self._signed_catalog.view().blob, pull.digests)):
            await self._signed_catalog.briefly(VERSION_SECONDS, version=pull.version)
        response = await start_stream(request)
        body_writer, version, lacking = BodyWriter(request, response), self._version(), []
        for step in list(_steps(self._guarded, pull)):
            found = await self._sound(step)
            self.note_use(found)
            lacking += [digest for digest in step if digest not in found]
            await self.send(body_writer, version, list(found), list(found.values()))
            await asyncio.sleep(0)
        if pull.climb:
            await self.send_fetched(body_writer, version, lacking, pull.direct)
        body_writer.put([END])
        return response

    def note_use(self, digests: Collection[bytes]) -> None:
        if self._guarded.used is not None:
            self._guarded.used.update(digests)

    # One blob of any size.

    def _size(self, digest: bytes, named_at: int = 0) -> int:
        size = self._guarded.size(view := self._signed_catalog.view(), digest, named_at)
        if size is not None:
            return size
        if view.blob(digest) or view.is_freed(digest):
            raise web.HTTPGone(text="these bytes are revoked, held or deleted")
        raise web.HTTPNotFound(text="the catalog does not name these bytes")

    def _may_be_new(self, digest: bytes) -> bool:
        found = self._signed_catalog.view().blob(digest)
        return not found or found[0] is State.DELETED

    async def get(self, request: web.Request) -> web.StreamResponse:
        digest, query = bytes.fromhex(request.match_info["digest"]), request.query
        version = version_in(request)
        if version > self._version() and self._may_be_new(digest):
            await self._signed_catalog.briefly(VERSION_SECONDS, version=version)
        if "recheck" in query:
            await self._guarded.recheck([digest])
        require_readable(self._signed_catalog.view(), request[GRANT], [Target(digest=digest)])
        blob = Blob(digest, self._size(digest, version))
        response, start, stop = _ranged(request, blob.size)
        if request.method == "HEAD":
            return response
        assert request.transport
        try:
            if blob.size <= INLINE_LIMIT:
                self.on_get(request, digest)
                content = await self._content(digest, "direct" in query)
                await self._send_part(request, response, digest, content[start:stop])
            else:
                with long_answer(request, LARGE_FILES), counted_as_load(request):
                    self.on_get(request, digest)
                    await self._send_large(request, response, blob, start, stop)
        except (web.HTTPException, OSError):
            if not response.prepared:
                raise
            reset(request.transport)  # the only way left to say so
            return response
        SERVED.inc()
        SENT_BYTES.inc(stop - start)
        return response

    @asynccontextmanager
    async def _sending(
        self, request: web.Request, response: web.StreamResponse, digest: bytes
    ) -> AsyncIterator[BodyWriter]:
        """It raises if the blob has been stopped, and the connection is cut if it is meanwhile."""
        version = self._version()
        self._size(digest)
        await response.prepare(request)
        body_writer = BodyWriter(request, response)
        with self._guarded.transfer(body_writer.send_queue, version, [digest]):
            yield body_writer

    async def _send_part(
        self,
        request: web.Request,
        response: web.StreamResponse,
        digest: bytes,
        part: bytes | memoryview,
    ) -> None:
        async with self._sending(request, response, digest) as body_writer:
            await body_writer.send([part])

    async def _content(self, digest: bytes, direct: bool) -> bytes | memoryview:
        if found := await self._sound([digest]):
            self.note_use(found)
            return found[digest][HEADER:]
        async with aclosing(self.fetched([digest], direct)) as arrivals:
            async for arrived in arrivals:
                if digest in arrived:
                    return arrived[digest][HEADER:]
        raise self._unavailable(digest)

    def _unavailable(self, digest: bytes) -> web.HTTPException:
        self._size(digest)
        return web.HTTPBadGateway(text="these bytes are not here, and no other node sent them")

    async def _send_stored(
        self,
        request: web.Request,
        response: web.StreamResponse,
        blob: Blob,
        fd: int,
        start: int,
        stop: int,
    ) -> bool:
        """False, with nothing sent, if the file is damaged."""
        digest, status, examined = blob.digest, os.fstat(fd), None
        if not blob_integrity.is_marked(status) or status.st_size != blob.size:
            examined = self._guarded.examine(digest, fd)
            patience = HASH_SECONDS if blob.size > HASH_FIRST_BYTES else None
            await asyncio.wait([examined], timeout=patience)
            if examined.done() and not examined.result():
                return False
        self.note_use([digest])
        async with self._sending(request, response, digest) as body_writer:
            if examined and not examined.done():
                # The last byte waits for the hash, so that no reader gets a whole wrong file.
                await body_writer.send_file(fd, start, start := stop - 1, self._turns)
                if not await asyncio.shield(examined):
                    raise ConnectionAbortedError("the file is damaged")
            await body_writer.send_file(fd, start, stop, self._turns)
        return True

    async def _send_large(
        self, request: web.Request, response: web.StreamResponse, blob: Blob, start: int, stop: int
    ) -> None:
        digest, fd = blob.digest, None
        with suppress(FileNotFoundError):
            fd = os.open(self._store.own_file(digest), os.O_RDONLY)
        if fd is not None:
            try:
                if await self._send_stored(request, response, blob, fd, start, stop):
                    return
            finally:
                os.close(fd)
        MISSED.inc()
        if self._supply:
            query = request.query
            chunks = self._supply.large(blob, start, stop, "direct" in query, "lane" in query)
            async with aclosing(chunks):
                async for chunk in chunks:
                    await self._turns.take()
                    await self._send_part(request, response, digest, chunk)
                    start += len(chunk)
        if start < stop:
            raise self._unavailable(digest)


def _steps(guarded: GuardedBlobStore, pull: Pull) -> Iterator[list[bytes]]:
    """The small blobs that may be sent, in runs short enough to hash without delaying a beat."""
    step: list[bytes] = []
    view, weight = guarded.signed_catalog.view(), 0
    for digest in dict.fromkeys(pull.digests):
        size = guarded.size(view, digest, pull.version)
        if size is not None and size <= INLINE_LIMIT:
            step.append(digest)
            if (weight := weight + size + 4096) > WRITE_BYTES:
                yield step
                step, weight = [], 0
    yield step


def _ranged(request: web.Request, size: int) -> tuple[web.StreamResponse, int, int]:
    """An answer's headers, and the part of a blob that they promise."""
    response = web.StreamResponse(headers={"Accept-Ranges": "bytes"})
    start, stop = 0, size
    with suppress(ValueError):  # a Range that is not understood is ignored, as HTTP allows
        if "Range" in request.headers:
            start, stop, _ = request.http_range.indices(size)
            if start >= stop:
                unsatisfied = {"Content-Range": f"bytes */{size}"}
                raise web.HTTPRequestRangeNotSatisfiable(headers=unsatisfied)
            response.set_status(206)
            response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size}"
    response.content_length = stop - start
    return response, start, stop
