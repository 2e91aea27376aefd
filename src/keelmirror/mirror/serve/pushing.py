"""Pushing beats down open streams."""

import asyncio
from contextlib import nullcontext, suppress
from functools import cache, partial

from aiohttp import web

from keelmirror.mirror.serve.oldest_client import release_of, release_refusal, require_release
from keelmirror.node.body_writer import BodyWriter
from keelmirror.node.connections import long_answer, reset
from keelmirror.node.metrics import OLD_WATCHERS, WATCHERS
from keelmirror.node.server import read_message, require_format, start_stream
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.node.time_slices import give_way
from keelmirror.verify.beats import Beat, period
from keelmirror.verify.leaves import FORMAT
from keelmirror.wire import frames
from keelmirror.wire.frames import frame
from keelmirror.wire.messages import PUSHED_RECORD_BYTES, Known, encode
from keelmirror.wire.pushes import Push

GAP, URGENT_BURST = 0.25, 100  # four urgent beats a second, after a run of quicker ones
QUICK_GAP, PUSHING_SHARE = 0.04, 0.125  # those take no more than this share of the loop's time
# Beats that doubt nothing are pushed at once too, but a long run of them only this often. Otherwise
# a stream of publishes would cost every idle agent several kilobytes a second.
CALM_GAP, CALM_BURST = 2.5, 8
CALM_BYTES = PUSHED_RECORD_BYTES // 4
BACKLOG_BYTES = 256 << 10  # a reader this far behind is dropped, and can ask again
STREAMS_PER_SLICE = 50  # about a millisecond of work
OTHERS_SECONDS = 0.004  # of other work, at most, between two slices
CACHED_HEADS = 64


class Heads:
    """HEAD frames, each encoded once for all who know the same."""

    def __init__(self, signed_catalog: SignedCatalog) -> None:
        self._signed_catalog = signed_catalog
        self._frames: dict[tuple[int, Known, bool], bytes] = {}

    def frame(self, beat: Beat, known: Known, *, pushed: bool = False) -> bytes:
        key = beat.says.index, known, pushed
        if key not in self._frames:
            if len(self._frames) >= CACHED_HEADS:
                self._frames.clear()
            budget = min(known.record_bytes, frames.LIMITS[frames.HEAD] // 8)
            head = self._signed_catalog.head(beat, Known(known.keys, known.version, budget))
            self._frames[key] = frame(frames.HEAD, encode(Push.of(head) if pushed else head))
        return self._frames[key]


class Pusher:
    def __init__(self, signed_catalog: SignedCatalog, heads: Heads) -> None:
        self._signed_catalog, self._heads = signed_catalog, heads
        self._streams: dict[BodyWriter, Beat] = {}  # with the last beat that each was sent
        self._releases: dict[BodyWriter, str] = {}

    async def watch(self, request: web.Request) -> web.StreamResponse:
        known = await read_message(request, Known)
        require_format(self._signed_catalog, known)
        require_release(self._signed_catalog, request)
        with long_answer(request):
            return await self._stream(request, known)

    async def _stream(self, request: web.Request, known: Known) -> web.StreamResponse:
        response = await start_stream(request)
        body_writer, beat = BodyWriter(request, response), await self._signed_catalog.beat_at()
        body_writer.put([self._heads.frame(beat, known, pushed=True)])
        self._streams[body_writer], self._releases[body_writer] = beat, release_of(request)
        try:
            old = OLD_WATCHERS.track_inprogress() if known.reads < FORMAT else nullcontext()
            with WATCHERS.track_inprogress(), old:
                await asyncio.Event().wait()  # until the connection goes
        finally:
            del self._streams[body_writer], self._releases[body_writer]
        return response

    async def run(self) -> None:
        index = version = 0
        loop, turn = asyncio.get_running_loop(), float("-inf")
        urgent_turn = turn
        pace = min(CALM_GAP, period(self._signed_catalog.config.max_age) / 2)
        while True:
            beat = await self._signed_catalog.beat_at(index + 1)
            while not self._urgent(version, beat) and (wait := turn - loop.time()) > 0:
                await self._signed_catalog.briefly(wait, index=beat.says.index + 1)
                beat = self._signed_catalog.beat or beat
            began, urgent = loop.time(), self._urgent(version, beat)
            index, version = beat.says.index, beat.says.version
            await self._push(beat)
            if urgent:  # no other kind of beat may make the next revocation wait
                urgent_turn = max(urgent_turn, began - URGENT_BURST * GAP) + GAP
                gap = max(QUICK_GAP, (loop.time() - began) / PUSHING_SHARE, urgent_turn - began)
                await asyncio.sleep(began + min(gap, GAP) - loop.time())
            else:
                turn = max(turn, began - CALM_BURST * pace) + pace

    def _urgent(self, pushed: int, beat: Beat) -> bool:
        """Whether it doubts anything, or waiting could make its records too many to send."""
        view, weight = self._signed_catalog.view(), 0
        for version in range(beat.says.version, pushed or beat.says.version, -1):
            record = view.record_of(version)
            if not record or record.doubts or (weight := weight + record.weight) > CALM_BYTES:
                return True
        return False

    async def _push(self, beat: Beat) -> None:
        updates: dict[int, list[bytes]] = {}
        refusal = cache(partial(release_refusal, self._signed_catalog))
        for count, (body_writer, last) in enumerate(list(self._streams.items()), 1):
            if count % STREAMS_PER_SLICE == 0:
                await give_way(OTHERS_SECONDS)
            says = last.says
            if says.index >= beat.says.index or body_writer not in self._streams:
                continue
            if refusal(self._releases[body_writer]):  # it is told why when it asks again
                reset(body_writer.transport)
                continue
            if says.index not in updates:
                known = Known(says.keys, says.version, PUSHED_RECORD_BYTES)
                updates[says.index] = [self._heads.frame(beat, known, pushed=True)]
            self._streams[body_writer] = beat
            if body_writer.transport.get_write_buffer_size() > BACKLOG_BYTES:
                reset(body_writer.transport)
            with suppress(ConnectionError):
                body_writer.put(updates[says.index])
