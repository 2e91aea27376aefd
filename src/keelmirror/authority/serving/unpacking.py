"""The leader's record of each layer's unpacked digest, by which a stop reaches other compressions.

A write is saved together with those of its small blobs. The others follow in the background, and so
does whatever entered without one. See journal/unpacked-digests.md.
"""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import IO

from keelmirror.authority.blobs.opening import open_on_disk, open_stored
from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.replication.epochs import is_merging
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.authority.rules import copies, images
from keelmirror.authority.rules.steps import Add, Edit, Step
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.oci.layers import unpacked_digest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import FORMAT, Blob, Entry, decode_leaves
from keelmirror.wire.frames import INLINE_LIMIT

log = logging.getLogger(__name__)

LOOK_SECONDS = 0.25
WAIT_SECONDS = 1  # of one write for its small blobs, which may be decompression bombs
PASS_SECONDS = 3600  # between looks at all layers, for those that could not be read
SAVE_SECONDS = 1  # of background work in one version
THREADS, MAX_OPEN = 2, 256
ROWS = 200  # that are read from one view


async def reporting(work: "asyncio.Future[bytes]", advanced: Callable[[], None]) -> bytes:
    """Keeps a writer waiting. If that leaves, the work goes on."""
    while not (await asyncio.wait([work], timeout=LOOK_SECONDS))[0]:
        advanced()
    return work.result()


def _recording(layer: bytes, unpacked: bytes) -> Edit:
    return Edit(lambda plan: copies.record(plan, layer, unpacked))


class Unpacker:
    def __init__(self, origin: OriginStore, leading: Callable[[], Sequencer | None]) -> None:
        self._origin, self._leading, self._view = origin, leading, origin.signed_catalog.view
        self._running: dict[bytes, asyncio.Future[bytes]] = {}
        self._admitted: dict[Blob, None] = {}  # and still to be unpacked
        self._too_slow: set[bytes] = set()
        self._finishing: set[asyncio.Future[bytes]] = set()
        # Two sets, so that no small layer waits for a large one.
        self._threads = [ThreadPoolExecutor(THREADS, "unpacking") for _ in range(2)]
        self._has_ended = False

    def start(self, layer: Blob) -> "asyncio.Future[bytes]":
        """Gives nothing if the layer cannot be read. It is opened now, so that a revocation which
        erases it from this disk cannot take it away.
        """
        if not (work := self._running.get(layer.digest)):
            is_early = layer.size > INLINE_LIMIT and len(self._running) < MAX_OPEN
            file = open_on_disk(self._origin, layer) if is_early else None
            work = self._running[layer.digest] = asyncio.ensure_future(self._unpack(layer, file))
            work.add_done_callback(lambda _: self._running.pop(layer.digest))
        return work

    async def _unpack(self, layer: Blob, file: IO[bytes] | None) -> bytes:
        if not (file := file or await open_stored(self._origin, layer)):
            return b""
        threads = self._threads[layer.size > INLINE_LIMIT]
        try:
            return await asyncio.get_running_loop().run_in_executor(
                threads, self._digest_of, layer, file
            )
        except (KeelError, OSError) as error:
            self._too_slow.update([layer.digest] * isinstance(error, TimeoutError))
            log.warning("cannot unpack the layer sha256:%s: %s", layer.digest.hex(), error)
            return b""

    def _digest_of(self, layer: Blob, file: IO[bytes]) -> bytes:
        with file:
            return unpacked_digest(file, layer.digest, lambda: not self._has_ended)

    def _lacks(self, digest: bytes) -> bool:
        return not (digest in self._too_slow or self._view().setting(copies.UNPACKED, digest.hex()))

    async def with_digests(self, sequencer: Sequencer, steps: Sequence[Step]) -> Sequence[Step]:
        """For a write whose bytes have arrived. Pushed layers, which no upstream has, go first."""
        adds = (it for it in steps if type(it) is Add and images.is_part(it.entry))
        new = {it.entry.blob: it for it in adds if not it.unpacked and self._lacks(it.entry.digest)}
        if not new:
            return steps
        later = {blob for blob, it in new.items() if it.upstream and blob.size > INLINE_LIMIT}
        later.update(await self._origin.not_on_disk([*new]))
        self._admitted |= dict.fromkeys(later)
        started = {it.digest: self.start(it) for it in new if it not in later}
        if small := [started[it.digest] for it in new.keys() - later if it.size <= INLINE_LIMIT]:
            await asyncio.wait(small, timeout=WAIT_SECONDS)
        for layer, work in started.items():
            if not work.done():
                self.finish(sequencer, work, partial(_recording, layer))
        found = {layer: work.result() for layer, work in started.items() if work.done()}
        return [
            it._replace(unpacked=found.get(it.entry.digest, it.unpacked)) if type(it) is Add else it
            for it in steps
        ]

    def finish(
        self, sequencer: Sequencer, work: "asyncio.Future[bytes]", edit: Callable[[bytes], Edit]
    ) -> "asyncio.Future[bytes]":
        """Save what follows from an unpacked digest, even if the writer has left by then."""

        async def save() -> bytes:
            if unpacked := await work:
                with suppress(Deposed):
                    await sequencer.submit(WriteJob([edit(unpacked)]))
                    return unpacked
            return b""

        self._finishing.add(task := asyncio.ensure_future(save()))
        task.add_done_callback(self._finishing.discard)
        return task

    async def run(self) -> None:
        """One layer at a time, so that it takes at most a core."""
        passed_by, due = None, math.inf
        try:
            while True:
                await asyncio.sleep(LOOK_SECONDS)
                if not (sequencer := self._leading()):
                    self._admitted.clear()  # the next leader's pass finds them
                elif not is_merging(self._view()):
                    is_due = sequencer is not passed_by or time.monotonic() >= due
                    # Earlier layers wait until the upgrade is over, which they would slow.
                    if is_due := is_due and self._view().format >= FORMAT:
                        passed_by, due = sequencer, time.monotonic() + PASS_SECONDS
                    with suppress(Deposed):
                        await self._record(sequencer, self._waiting(sequencer, is_due))
        finally:
            self._has_ended = True

    async def _waiting(self, sequencer: Sequencer, with_earlier: bool) -> AsyncIterator[Blob]:
        """Those that have just been admitted come first."""
        earlier = self._stored()
        while self._leading() is sequencer:
            if self._admitted:
                del self._admitted[layer := next(iter(self._admitted))]
            elif not (with_earlier and (stored := await anext(earlier, None))):
                return
            else:
                layer = stored
            if self._lacks(layer.digest):
                yield layer

    async def _stored(self) -> AsyncIterator[Blob]:
        name, pace = "", TimeSlicer()
        while name := next(self._view().projects(f"{OCI.name}/", name), ""):
            prefix, start = Target(OCI.name, name.partition("/")[2]).prefix, b""
            while rows := list(islice(self._view().rows(prefix, start), ROWS)):
                start = rows[-1][0] + b"\0"
                for leaf in (it for _, row in rows for it in decode_leaves(row)):
                    if type(leaf) is Entry and images.is_part(leaf) and leaf.has_bytes:
                        yield leaf.blob
                    if pace.due():
                        await pace.rest()

    async def _record(self, sequencer: Sequencer, layers: AsyncIterator[Blob]) -> None:
        edits, since = list[Step](), time.monotonic()
        async for layer in layers:
            if unpacked := await asyncio.shield(self.start(layer)):
                edits.append(_recording(layer.digest, unpacked))
            if edits and time.monotonic() - since >= SAVE_SECONDS:
                await sequencer.submit(WriteJob(edits))
                edits, since = [], time.monotonic()
        if edits:
            await sequencer.submit(WriteJob(edits))
