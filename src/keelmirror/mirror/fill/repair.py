"""Repair between the two owners of a shard. Each pulls what the other has, so it runs both ways."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from itertools import count

from aiohttp import web

from keelmirror.blobs.store import BlobStore, DiskTrouble
from keelmirror.mirror.owners import Owners
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.pulling import NodeSource, copy_blobs
from keelmirror.node.server import read_message, reply
from keelmirror.verify import beats
from keelmirror.verify.leaves import Blob
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import MAX_BATCH, Holdings

log = logging.getLogger(__name__)

PATIENCE = 5
BUSY_PAUSE = 0.1
FULL_SHARE = 0.7  # of its capacity; beyond it a copy would only push out another blob


async def serve_holdings(store: BlobStore, request: web.Request) -> web.Response:
    after = b"".join((await read_message(request, Holdings)).digests[:1])
    with suppress(DiskTrouble):
        return reply(Holdings(await asyncio.to_thread(store.digests, after, MAX_BATCH)))
    raise web.HTTPServiceUnavailable(text="the disk is failing")


async def repair(
    guarded: GuardedBlobStore, caller: Caller, ranks: Owners, is_busy: Callable[[], bool]
) -> None:
    """Walk through each partner's digests again and again, a run at a time."""
    cursors: dict[str, bytes] = {}
    period = beats.period(guarded.signed_catalog.config.max_age)
    for turn in count():
        if not ranks.partners or is_busy():
            await asyncio.sleep(period)
            continue
        url, copied = list(ranks.partners)[turn % len(ranks.partners)], False
        with suppress(*NODE_FAILURES, DiskTrouble):
            start, shards = cursors.get(url, bytes(32)), ranks.partners[url]
            if start[0] not in shards:
                shard = min((shard for shard in shards if shard > start[0]), default=min(shards))
                start = bytes([shard]) + bytes(31)
            ask = Holdings([start])
            theirs = await caller.call(url, messages.HOLDINGS, ask, Holdings, patience=PATIENCE)
            cursors[url] = theirs.digests[-1] if len(theirs.digests) == MAX_BATCH else bytes(32)
            offered = [digest for digest in theirs.digests if digest[0] in shards]
            copied = await _take(guarded, caller, url, offered)
        await asyncio.sleep(BUSY_PAUSE if copied else period)


async def _take(guarded: GuardedBlobStore, caller: Caller, url: str, offered: list[bytes]) -> bool:
    """Copy what this catalog allows and this store lacks. The partner's word counts for nothing."""
    store = guarded.store
    missing = await asyncio.to_thread(store.missing, offered)
    sizes = [(digest, guarded.size(guarded.signed_catalog.view(), digest)) for digest in missing]
    allowed = [Blob(digest, size) for digest, size in sizes if size is not None]
    if not allowed:
        return False
    used = (await asyncio.to_thread(store.usage)).bytes
    room = await asyncio.to_thread(store.capacity, used) * FULL_SHARE - used
    blobs = [blob for blob in allowed if (room := room - blob.size) > 0]
    await copy_blobs(guarded, NodeSource(guarded, caller, url, PATIENCE), blobs)
    return len(await asyncio.to_thread(store.missing, missing)) < len(missing)
