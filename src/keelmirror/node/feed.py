"""The catalog's way from node to node: a stream of deltas and beats, or a whole copy."""

import asyncio
import math
import os
import shutil
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from functools import partial

from aiohttp import web

from keelmirror.catalog import bulk
from keelmirror.catalog.store import DAMAGED
from keelmirror.catalog.view import View
from keelmirror.errors import BadAnswer
from keelmirror.node.body_writer import BodyWriter
from keelmirror.node.metrics import FOLLOWERS
from keelmirror.node.process import process_pool
from keelmirror.node.server import read_message, require_format, start_stream
from keelmirror.node.signed_catalog import CatalogWriter, SignedCatalog
from keelmirror.verify import beats
from keelmirror.verify.beats import Beat, decode_beat
from keelmirror.wire import frames, messages
from keelmirror.wire.frames import ByteStream, frame, read_frames
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Dump, Head, Known, decode, encode
from keelmirror.wire.replies import AllArrived

GAP = 0.1  # seconds between updates to one follower
URGENT_GAP = 0.02  # after one that stops something, since more may follow
STEP_BYTES = 256 << 10  # an update ends at the first kept beat past this
MAX_COPIED_VERSIONS = 16  # each stays open for as long as its slowest reader takes
# Beyond so many copies that wait only for this loop, an empty mirror had better ask elsewhere, or
# later: each that has a copy is one more source. A restore or a backup is never turned away for it.
MAX_BUSY_COPIES, UNLESS_BUSY = 2, "unless-busy"
MAX_UPDATE_BYTES = 300 << 20
TRICKLE = 128 << 10  # bytes a second, in the copy of a catalog


async def serve_feed(signed_catalog: SignedCatalog, request: web.Request) -> web.StreamResponse:
    """Send a follower every version after its own, each run of them closed by a beat."""
    known = await read_message(request, Known)
    require_format(signed_catalog, known)
    version = known.version
    if version < signed_catalog.view().version and signed_catalog.view().delta(version + 1) is None:
        raise web.HTTPGone(text="those versions are no longer kept: load the whole catalog")
    with FOLLOWERS.track_inprogress():
        return await _feed(signed_catalog, known, await start_stream(request))


async def _feed(
    signed_catalog: SignedCatalog, known: Known, response: web.StreamResponse
) -> web.StreamResponse:
    version, keys, index = known.version, known.keys, 0
    while True:
        newest = await signed_catalog.beat_at(index + 1, version)
        beat, sent = newest, 0
        while version < newest.says.version:
            version += 1
            delta = signed_catalog.view().delta(version)
            if delta is None:
                return response
            await response.write(frame(frames.DELTA, delta))
            sent += len(delta)
            kept = signed_catalog.view().beat(version) if sent > STEP_BYTES else None
            if kept and version < newest.says.version:
                beat = decode_beat(kept)
                break
        await response.write(
            frame(frames.HEAD, encode(signed_catalog.head(beat, Known(keys, version))))
        )
        keys, index = max(keys, beat.says.keys), beat.says.index
        if beat is newest and sent:
            record = signed_catalog.view().record_of(version)
            await asyncio.sleep(URGENT_GAP if record and record.doubts else GAP)


def _verified(signed_catalog: SignedCatalog, head: Head) -> Beat:
    beats.verify(head.beat, signed_catalog.root().follow(head.roots), whole=True)
    return head.beat


class Unfinished:
    """Reads a feed, and counts the bytes that have come since its last beat."""

    source: AllArrived
    size = 0

    async def readany(self) -> bytes:
        chunk = await self.source.readany()
        self.size += len(chunk)
        return chunk


async def follow(
    catalog_writer: CatalogWriter,
    caller: Caller,
    url: str,
    patience: float,
    on_beat: Callable[[Beat], None],
    unfinished: Unfinished | None = None,
) -> None:
    """Apply a node's feed until it fails. Several may run at once: the quickest does the work.

    `on_beat` gets each newer beat once its version is durable, and passes it to `announce`.
    An HttpError with status 410 means that only `load_catalog` can help.
    """
    version = catalog_writer.view().version
    known = Known.of(catalog_writer.root().version, version)
    deltas: list[bytes] = []
    size = 0
    async with caller.open(url, messages.FEED, known, patience=patience) as response:
        unfinished = unfinished or Unfinished()
        unfinished.source = AllArrived(response)
        async for arrived in read_frames(unfinished, patience):
            later_heads = sum(kind != frames.DELTA for kind, _ in arrived)
            for kind, content in arrived:
                if kind == frames.DELTA:
                    deltas.append(bytes(content))
                    if (size := size + len(content)) > MAX_UPDATE_BYTES:
                        raise BadAnswer("a feed sends deltas without end")
                    continue
                unfinished.size = 0
                # A busy follower would fall ever further behind if it committed each update.
                if (later_heads := later_heads - 1) and size < STEP_BYTES:
                    continue
                head = decode(content, Head)
                version += len(deltas)
                if head.beat.says.version != version:
                    raise BadAnswer("a feed's beat does not name the version that it has reached")
                async with catalog_writer.writing:
                    await _advance(catalog_writer, head, deltas, on_beat)
                deltas, size = [], 0
                await asyncio.sleep(0)


async def show_beat(
    signed_catalog: SignedCatalog, caller: Caller, url: str, patience: float
) -> None:
    """Show a replica the newest beat here, by which it can tell if it has lost history."""
    if beat := signed_catalog.beat or signed_catalog.beat_of(signed_catalog.view()):
        said = await caller.read(url, messages.WITNESS, Head(beat, [], []), patience=patience)
        if roots := signed_catalog.roots_after(decode(said, int), beat.says.keys):
            await caller.read(url, messages.WITNESS, Head(beat, roots, []), patience=patience)


async def _advance(
    catalog_writer: CatalogWriter, head: Head, deltas: list[bytes], on_beat: Callable[[Beat], None]
) -> None:
    says, view = head.beat.says, catalog_writer.view()
    lacking = says.version - view.version
    if lacking < 0 or (catalog_writer.beat and says.index <= catalog_writer.beat.says.index):
        return
    beat = _verified(catalog_writer, head)
    if lacking > len(deltas):
        raise BadAnswer("a feed has run ahead of this catalog")
    if lacking:
        await catalog_writer.apply(deltas[-lacking:], beat=beat)
    elif says.record != view.record.hash:
        raise BadAnswer("a signed beat conflicts with this catalog")
    on_beat(beat)


async def serve_catalog(
    signed_catalog: SignedCatalog,
    request: web.Request,
    rest: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0),
) -> web.StreamResponse:
    """Send every leaf of the newest version, with a `rest` after each part."""
    view, copied = signed_catalog.view(), signed_catalog.copied
    is_busy = UNLESS_BUSY in request.query and signed_catalog.busy_copies >= MAX_BUSY_COPIES
    if is_busy or len({*copied, view.version}) > MAX_COPIED_VERSIONS:
        raise web.HTTPServiceUnavailable(text="busy", headers={"Retry-After": "1"})
    copied.append(view.version)
    try:
        await signed_catalog.briefly(1, version=view.version)
        beat = signed_catalog.beat_of(view)
        head = signed_catalog.head(beat, Known(1, view.version)) if beat else None
        response = await start_stream(request)
        body_writer = BodyWriter(request, response)
        await body_writer.send([frame(frames.DUMP, encode(Dump(view.record, view.mark, head)))])
        for part in bulk.parts(view):
            await body_writer.send([frame(frames.DELTA, encode(part))])
            signed_catalog.busy_copies += 1
            try:
                await rest()
            finally:
                signed_catalog.busy_copies -= 1
        body_writer.put([frame(frames.END)])
        return response
    finally:
        copied.remove(view.version)


async def offered_version(
    signed_catalog: SignedCatalog, caller: Caller, url: str, patience: float
) -> int:
    """The version of the catalog that a node would send, if a verified beat names it, else 0."""
    async with caller.open(url, messages.CATALOG, b"", patience=patience) as response:
        async for arrived in read_frames(response.content, patience):
            head = decode(arrived[0][1], Dump).head
            return _verified(signed_catalog, head).says.version if head else 0
    return 0


class Trickles(BadAnswer):
    """A copy is so slow that another source is worth a try."""


class _Paced:
    """Gives up a stream that trickles. Only the time spent waiting for it counts."""

    def __init__(self, source: ByteStream, patience: float) -> None:
        self._source, self._patience = source, patience
        self._size, self._waited = 0, 0.0

    async def readany(self) -> bytes:
        if self._waited > self._patience and self._size < TRICKLE * self._waited:
            raise Trickles("its catalog comes too slowly")
        began = (loop := asyncio.get_running_loop()).time()
        chunk = await self._source.readany()
        self._size += len(chunk)
        self._waited += loop.time() - began
        return chunk


async def load_catalog(
    catalog_writer: CatalogWriter,
    caller: Caller,
    url: str,
    patience: float,
    *,
    signed: bool = True,
    may_trickle: bool = True,
    compare: Callable[[View, View], None] | None = None,
    path: str = messages.CATALOG,
    most: float = math.inf,  # bytes
) -> Dump:
    """Replace this catalog with another node's, unless that is older. Hold `writing` meanwhile.

    Replicas take each other's word for the root, and so need not have it `signed`. `compare`
    gets the old and the new catalog, in another thread, and raises to keep the old one.
    """

    def check(new: View) -> None:
        if compare:
            with catalog_writer.catalog.private_view() as old:
                compare(old, new)

    loader = None
    try:
        async with caller.open(url, path, b"", patience=patience) as response:
            source = response.content if may_trickle else _Paced(response.content, patience)
            async for arrived in read_frames(source, patience):
                for _, content in arrived:
                    if (most := most - len(content)) < 0:
                        raise BadAnswer("its catalog is too large")
                    if loader:
                        await catalog_writer.in_thread(partial(loader.add, bytes(content)))
                        continue
                    dump = decode(content, Dump)
                    beat = _check(catalog_writer, dump, signed)
                    folder = catalog_writer.catalog.folder
                    loader = await catalog_writer.in_thread(
                        partial(bulk.Loader, folder, dump.record, _builders)
                    )
        if loader is None:
            raise BadAnswer("a catalog came empty")
        await catalog_writer.in_thread(
            partial(loader.finish, dump.mark, encode(beat) if beat else None, compare and check)
        )
    except BaseException:
        if loader:
            await catalog_writer.in_thread(loader.abandon)
        raise
    shutil.rmtree(folder / DAMAGED, ignore_errors=True)
    return dump


def _builders() -> Executor | None:
    """Of a copy's rows. More would only wait for the one thread that writes them."""
    return process_pool(3) if len(os.sched_getaffinity(0)) > 1 else None


def _check(catalog_writer: CatalogWriter, dump: Dump, signed: bool) -> Beat | None:
    if dump.record.version < catalog_writer.view().version:
        raise BadAnswer("a peer's catalog is older than this one")
    beat = _verified(catalog_writer, dump.head) if dump.head else None
    if (beat and beat.says.record != dump.record.hash) or (signed and not beat):
        raise BadAnswer("a peer's catalog comes without a beat that names it")
    return beat
