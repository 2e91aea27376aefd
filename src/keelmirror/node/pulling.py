"""Getting blobs from another node, and checking them. Failures are among NODE_FAILURES."""

from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from hashlib import sha256
from typing import Protocol

from keelmirror.blobs.store import Spool
from keelmirror.errors import BadAnswer
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.verify.leaves import Blob
from keelmirror.wire import frames, messages
from keelmirror.wire.calls import HttpError
from keelmirror.wire.frames import (
    INLINE_LIMIT,
    PROGRESS_BYTES,
    ByteStream,
    read_at_least,
    read_frames,
)
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import MAX_BATCH, Pull
from keelmirror.wire.replies import AllArrived

_LIMITS = {frames.BLOB: INLINE_LIMIT, frames.END: 0}


async def read_small(
    caller: Caller, url: str, pull: Pull, patience: float
) -> AsyncGenerator[list[tuple[bytes, memoryview]]]:
    """Digests and contents as they arrive. The node leaves out what it does not have."""
    async with caller.open(url, messages.BLOB_BATCH, pull, patience=patience) as response:
        async for arrived in blobs_in(AllArrived(response), pull, patience):
            yield arrived


async def blobs_in(
    answer: ByteStream, pull: Pull, patience: float
) -> AsyncGenerator[list[tuple[bytes, memoryview]]]:
    wanted = set(pull.digests)
    async for arrived in read_frames(answer, patience, _LIMITS):
        hashed = [(sha256(content).digest(), content) for _, content in arrived]
        good = {digest: content for digest, content in hashed if digest in wanted}
        wanted.difference_update(good)
        yield list(good.items())
        if len(good) < len(hashed):
            raise BadAnswer("a node sent bytes that were not asked for")


async def read_large(
    caller: Caller,
    url: str,
    blob: Blob,
    start: int,
    patience: float,
    query: str = "",
    route: str = messages.BLOB,
) -> AsyncGenerator[bytes]:
    """A blob from `start` to its end, not yet hashed."""
    path, headers = route + blob.digest.hex() + query, {"Range": f"bytes={start}-"}
    async with caller.open(url, path, patience=patience, headers=headers) as response:
        if response.headers.get("content-length") != str(blob.size - start):
            raise BadAnswer("a node sent a blob of the wrong length")
        while chunks := await read_at_least(response.content, PROGRESS_BYTES, patience):
            yield b"".join(chunks)


async def fill(
    guarded: GuardedBlobStore,
    spool: Spool,
    chunks: AsyncGenerator[bytes],
    progress: Callable[[], object] = lambda: None,
) -> bool:
    """Add chunks to a blob's spool. Returns False, and asks for no more, once it is stopped."""
    async with aclosing(chunks):
        if guarded.is_stopped(spool.digest):
            return False
        async for chunk in chunks:
            if guarded.is_stopped(spool.digest):
                return False
            spool.write(chunk)
            progress()
    return True


class BlobSource(Protocol):
    """Where copies of blobs come from: another node, or an object store."""

    def small(self, blobs: Sequence[Blob]) -> AsyncGenerator[list[tuple[bytes, memoryview]]]:
        """Digests and verified contents as they arrive, without those that it lacks."""

    def large(self, blob: Blob, start: int, stop: int) -> AsyncGenerator[bytes]:
        """A range as it arrives, or nothing if it lacks the blob."""


@dataclass(frozen=True)
class NodeSource:
    """With `climb`, the node fetches the small blobs that it lacks."""

    guarded: GuardedBlobStore
    caller: Caller
    url: str
    patience: float
    climb: bool = False

    async def small(self, blobs: Sequence[Blob]) -> AsyncGenerator[list[tuple[bytes, memoryview]]]:
        version = self.guarded.signed_catalog.view().version
        for first in range(0, len(blobs), MAX_BATCH):
            batch = blobs[first : first + MAX_BATCH]
            digests = [it.digest for it in batch if not self.guarded.is_stopped(it.digest)]
            pull = Pull(digests, climb=self.climb, version=version)
            async with aclosing(read_small(self.caller, self.url, pull, self.patience)) as arrivals:
                async for arrived in arrivals:
                    yield arrived

    async def large(self, blob: Blob, start: int, stop: int) -> AsyncGenerator[bytes]:
        query = f"?direct&version={self.guarded.signed_catalog.view().version}"
        chunks = read_large(self.caller, self.url, blob, start, self.patience, query)
        try:
            async with aclosing(chunks):
                async for chunk in chunks:
                    yield chunk[: stop - start]
                    if (start := start + len(chunk)) >= stop:
                        return
        except HttpError as error:
            if error.status not in (404, 410, 502):
                raise


async def copy_blobs(guarded: GuardedBlobStore, source: BlobSource, blobs: list[Blob]) -> None:
    """Store those of some catalogued blobs that a source has. Ask `store.missing` what is left.

    Raises DiskTrouble too.
    """
    async with aclosing(source.small([it for it in blobs if it.size <= INLINE_LIMIT])) as arrivals:
        async for arrived in arrivals:
            await guarded.keep(arrived)
    failure = None
    for blob in (it for it in blobs if it.size > INLINE_LIMIT):
        with guarded.store.spool(blob.digest, blob.size) as spool:
            try:
                if await fill(guarded, spool, source.large(blob, 0, blob.size)) and spool.written:
                    await guarded.commit(spool)
            except (BadAnswer, ConnectionError) as error:
                if not spool.written:
                    raise
                failure = error  # one file may have rotted there, and the others be sound
    if failure:
        raise failure
