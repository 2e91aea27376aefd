"""Answering an install in one round trip: the newest beat, the proofs, and the small files."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from operator import attrgetter
from time import monotonic
from typing import cast

import msgspec
from aiohttp import web

from keelmirror.blobs.store import DiskTrouble
from keelmirror.catalog.view import View
from keelmirror.mirror.access.census import CensusTaker
from keelmirror.mirror.access.log import AccessLog
from keelmirror.mirror.serve.admission import Admission
from keelmirror.mirror.serve.oldest_client import require_release
from keelmirror.mirror.serve.proof_cache import ProofCache, check_size
from keelmirror.mirror.serve.pushing import Heads
from keelmirror.mirror.serve.withholding import may_show
from keelmirror.node.body_writer import BodyWriter, corked
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.metrics import ANSWER_WAIT, DENIED, DOWNLOADS
from keelmirror.node.restrictions import access_of, may_fetch
from keelmirror.node.server import GRANT, read_message, require_format
from keelmirror.node.serving import END, BlobService, counted_as_load
from keelmirror.trust.restrictions import ReadAccess
from keelmirror.verify import merkle
from keelmirror.wire import frames, hints
from keelmirror.wire.frames import INLINE_LIMIT, frame
from keelmirror.wire.hints import Hint
from keelmirror.wire.messages import DATE_HEADER, HINT_HEADER, NO_DATE, Ask, Time, TimeAsk, encode

INDEX_SECONDS = 1
TIME_SECONDS = 1  # for which an answer waits for the time. Its asker can still ask apart
BUSY_TIME_SECONDS = 4  # since that would add to the load. Less than any caller's patience
CACHED_FRAMES = 150_000
NIL = msgspec.Raw(encode(None))


class _Interjection:
    """A frame that goes out as soon as it is ready, or else in one write with the answer's end."""

    def __init__(self, body_writer: BodyWriter, part: asyncio.Task[bytes] | None) -> None:
        self._body_writer, self._unsent = body_writer, part
        if part:
            part.add_done_callback(self._send)

    def _send(self, part: asyncio.Task[bytes]) -> None:
        if self._unsent and not (part.cancelled() or part.exception()):
            self._unsent = None
            with suppress(ConnectionError):
                self._body_writer.interject(part.result())

    def withdraw(self) -> asyncio.Task[bytes] | None:
        """Unless it has been sent."""
        unsent, self._unsent = self._unsent, None
        return unsent


class Answerer:
    def __init__(
        self,
        guarded: GuardedBlobStore,
        service: BlobService,
        heads: Heads,
        admission: Admission,
        access_log: AccessLog,
        census: CensusTaker,
        tokens: CensusTaker,
        hint: Callable[[], Hint | None],
        time: Callable[[TimeAsk], Awaitable[Time | None]],
    ) -> None:
        self._hint, self._time = hint, time
        self._last_sent = (0, 0)  # a beat's root version and index
        self._guarded, self._signed_catalog = guarded, guarded.signed_catalog
        self._service, self._heads, self._admission = service, heads, admission
        self._access_log, self._branches = access_log, ProofCache()
        self._census, self._tokens, self._epoch = census, tokens, b""
        self.demanded: list[bytes] = []  # of late, each time that it was not among the hot frames
        # Views of frames, by digest. The store is told when one is used again, and only then.
        self._used_once: dict[bytes, memoryview] = {}
        self._frames: dict[bytes, memoryview] = {}
        self._doubtful: dict[bytes, memoryview] = {}  # from before an erase or an eviction

    async def fetch(self, request: web.Request) -> web.StreamResponse:
        ask, began = await read_message(request, Ask), monotonic()
        self._census.note(ask.machine, ask.software)
        self._tokens.note(ask.machine, request[GRANT].counted_as)
        require_format(self._signed_catalog, ask.known)
        # Commands that write name no machine, and either ask for settings or state no root.
        if ask.machine or (ask.known.keys and not ask.prove):
            require_release(self._signed_catalog, request, ask.software)
        self._access_log.note(request, ask.machine, ask.taken)
        await self._signed_catalog.briefly(INDEX_SECONDS, index=ask.index)
        if not (ask.files or ask.prove or ask.blobs or ask.nonce):
            body = self._head(self._signed_catalog.view(), ask) + END
            return web.Response(body=body, headers=self._headers())
        timing = asyncio.create_task(self._time_frame(ask)) if ask.nonce else None
        try:
            if not (ask.files or ask.prove or ask.blobs):
                return await self._answer(request, ask, timing)
            with counted_as_load(request):
                await self._admission.admit(request)
                return await self._answer(request, ask, timing)
        except web.HTTPServiceUnavailable as busy:
            busy.headers.update(self._headers())
            raise
        finally:
            if ask.files or ask.blobs:  # also if it was shed, or its caller has given up
                ANSWER_WAIT.observe(monotonic() - began)
            if timing:
                timing.cancel()

    def _headers(self) -> dict[str, str]:
        headers = {DATE_HEADER: str(self._signed_catalog.date() or NO_DATE)}
        if hint := self._hint():
            if hint[:2] < self._last_sent:  # a worker can read a version before it is told of it
                hint = hint._replace(keys=self._last_sent[0], beat=self._last_sent[1])
            headers[HINT_HEADER] = hints.to_header(hint._replace(load=DOWNLOADS.total()))
        return headers

    async def _time_frame(self, ask: Ask) -> bytes:
        assert ask.nonce
        found, hint = None, self._hint()
        if not hint or hint.has_time or (ask.nearby and hint.has_signers):
            with suppress(TimeoutError):
                async with asyncio.timeout(
                    BUSY_TIME_SECONDS if hint and hint.busy else TIME_SECONDS
                ):
                    found = await self._time(TimeAsk(ask.nonce, ask.known.keys, nearby=ask.nearby))
        return frame(frames.TIME, encode(found) if found else b"")

    def _head(self, view: View, ask: Ask) -> bytes:
        beat = self._signed_catalog.beat_of(view)
        if beat is None:
            raise web.HTTPServiceUnavailable(text="catching up")
        self._last_sent = beat.says.keys, beat.says.index
        return self._heads.frame(beat, ask.known)

    async def _answer(
        self, request: web.Request, ask: Ask, timing: asyncio.Task[bytes] | None
    ) -> web.StreamResponse:
        view = self._signed_catalog.view()
        opening = [self._head(view, ask)]
        proof, wanted = b"", list[bytes]()
        access = access_of(view, request[GRANT]) if view.restrictions else None
        if ask.files or ask.prove:
            proof, wanted = await self._prove(view, ask, access)
            opening += [frame(frames.PROOF, proof)] if proof else []
        for digest in ask.blobs:
            size = self._guarded.size(view, digest, ask.known.version)
            is_small = size is not None and size <= INLINE_LIMIT
            if is_small and not (access and not may_fetch(view, access, digest)):
                wanted.append(digest)
        digests, version = list(dict.fromkeys(wanted)), view.version
        del view, proof  # a slow reader must not keep a version of the catalog open
        self._access_log.note(request, ask.machine, digests)

        with corked(request):
            await (response := web.StreamResponse(headers=self._headers())).prepare(request)
            body_writer = BodyWriter(request, response)
            await body_writer.send(opening)
        del opening
        telling = _Interjection(body_writer, timing)
        try:
            if ask.recheck:
                await self._guarded.recheck(digests)
            await self._send_files(request, body_writer, version, digests)
        finally:
            timing = telling.withdraw()
        await response.write_eof(await timing + END if timing else END)
        return response

    async def _send_files(
        self, request: web.Request, body_writer: BodyWriter, version: int, digests: list[bytes]
    ) -> None:
        here, parts, lacking = self._local(digests)
        with corked(request):
            await self._service.send(body_writer, version, here, parts)
        del parts  # views would keep an evicted pack on disk while misses are awaited
        if lacking:
            await self._service.send_fetched(body_writer, version, lacking)

    async def _prove(
        self, view: View, ask: Ask, access: ReadAccess | None
    ) -> tuple[bytes, list[bytes]]:
        """The encoded proof, and the digests of the files that go with it.

        Neither, if it would show a name that the caller may not read. The beat tells it why.
        """

        def unchanged(prefix: bytes) -> bool:
            have = ask.have.get(prefix)
            return have is not None and have == view.top[merkle.BUCKETS + merkle.bucket_of(prefix)]

        needed = [prefix for prefix in ask.prove if not unchanged(prefix)]
        found = await self._branches.of(view, ask.files + needed)
        if ask.recheck:
            self._branches.check(view, ask.files + needed, found)
        if access and access.is_limited and not may_show(access, ask.files + needed, found):
            return b"", []
        files, others = found[: len(ask.files)], found[len(ask.files) :]
        made = dict(zip(needed, others, strict=True))
        branches = [proved.branch for proved in files]
        branches += [made[prefix].branch if prefix in made else NIL for prefix in ask.prove]
        check_size(sum(map(len, branches)))
        for cause in filter(None, map(attrgetter("denied"), files)):
            DENIED.of[cause].inc()
        digests = [digest for proved in files for digest in proved.files]
        return view.proof(ask.files + ask.prove, branches), digests

    def _local(self, digests: list[bytes]) -> tuple[list[bytes], list[memoryview], list[bytes]]:
        """The digests that are here, their frames, and the digests that are not."""
        self._follow_store()
        cached, once, old = self._frames, self._used_once, self._doubtful
        if old:
            with suppress(DiskTrouble):
                cached.update(
                    self._guarded.store.standing({d: old.pop(d) for d in digests if d in old})
                )
        found = list(map(cached.get, digests))
        if others := [digests[at] for at, view in enumerate(found) if view is None]:
            self.demanded += others
            again = {digest: once.pop(digest) for digest in others if digest in once}
            cached.update(again)
            self._service.note_use(again)
            new = self._service.local([digest for digest in others if digest not in again])
            once.update(new)
            if len(again) + len(new) < len(others):
                here = [digest for digest in digests if digest in cached or digest in new]
                lacking = [digest for digest in others if not (digest in again or digest in new)]
                return here, [cached.get(digest) or new[digest] for digest in here], lacking
            new.update(again)
            found = list(map(new.get, digests, found))
        return digests, cast(list[memoryview], found), []

    def drop_stale_views(self) -> None:
        """Call it now and then: a view keeps an evicted pack on disk."""
        self._follow_store()
        self._doubtful = {}
        with suppress(DiskTrouble):
            self._guarded.store.unmap_evicted()

    def _follow_store(self) -> None:
        if (epoch := self._guarded.store.epoch()) != self._epoch:
            self._doubtful.update(self._frames)
            self._epoch, self._frames, self._used_once = epoch, {}, {}
        # Apart, so that a sweep through the long tail leaves the hot files alone.
        for views in (self._frames, self._used_once):
            if len(views) > CACHED_FRAMES:
                views.clear()
