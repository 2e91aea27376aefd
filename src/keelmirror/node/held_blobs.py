"""The one way by which a mirror gives out held or deleted bytes: to a replica that lost them."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from io import BytesIO

from aiohttp import web

from keelmirror.node.body_writer import BodyWriter
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.pulling import read_large
from keelmirror.verify.digests import check
from keelmirror.verify.leaves import Blob, State
from keelmirror.verify.lost import LOST_SETTINGS
from keelmirror.wire.calls import HttpError
from keelmirror.wire.frames import INLINE_LIMIT
from keelmirror.wire.http import Caller

HELD = "/v1/held/"  # GET, with a digest in hex
UNSERVED = State.HELD, State.DELETED


async def serve_held(guarded: GuardedBlobStore, request: web.Request) -> web.StreamResponse:
    digest = bytes.fromhex(request.match_info["digest"])

    def size() -> int | None:
        found = (view := guarded.signed_catalog.view()).blob(digest)
        is_due = found and found[0] in UNSERVED and view.setting(LOST_SETTINGS, digest.hex())
        return found[1] if found and is_due else None

    if (length := size()) is None or guarded.store.missing([digest]):
        raise web.HTTPNotFound(text="these bytes are not here, or are not both held and lost")
    path, response = guarded.store.path(digest), web.StreamResponse()
    with path.open("rb") if path else BytesIO(guarded.store.read(digest) or b"") as file:
        response.content_length = length
        await response.prepare(request)
        body_writer = BodyWriter(request, response)
        while part := await asyncio.to_thread(file.read, INLINE_LIMIT):
            if size() is None:
                raise ConnectionAbortedError
            version = guarded.signed_catalog.view().version
            with guarded.transfer(body_writer.send_queue, version, [digest]):
                await body_writer.send([part])
    return response


@dataclass(frozen=True)
class HeldSource:
    """A BlobSource of whole blobs."""

    caller: Caller
    url: str
    patience: float

    async def small(self, blobs: Sequence[Blob]) -> AsyncGenerator[list[tuple[bytes, memoryview]]]:
        for blob in blobs:
            if content := b"".join([it async for it in self.large(blob, 0, blob.size)]):
                check(content, blob.digest)
                yield [(blob.digest, memoryview(content))]

    async def large(self, blob: Blob, start: int, stop: int) -> AsyncGenerator[bytes]:
        assert (start, stop) == (0, blob.size)
        try:
            chunks = read_large(self.caller, self.url, blob, 0, self.patience, route=HELD)
            async with aclosing(chunks):
                async for chunk in chunks:
                    yield chunk
        except HttpError as error:
            if error.status != 404:
                raise
