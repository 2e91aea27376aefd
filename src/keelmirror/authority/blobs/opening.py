"""Opening a stored file for the leader's own use. Whoever reads it checks its digest."""

import asyncio
from contextlib import ExitStack, aclosing, suppress
from io import BytesIO
from tempfile import TemporaryFile
from typing import IO

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Blob
from keelmirror.wire.frames import INLINE_LIMIT


def open_on_disk(origin: OriginStore, blob: Blob) -> IO[bytes] | None:
    with suppress(KeelError, OSError):
        if small := blob.size <= INLINE_LIMIT and origin.store.read(blob.digest):
            return BytesIO(small)
        return open(origin.store.own_file(blob.digest), "rb")
    return None


async def open_stored(origin: OriginStore, blob: Blob) -> IO[bytes] | None:
    """From this replica's disk, or else a temporary copy from a store."""
    if file := await asyncio.to_thread(open_on_disk, origin, blob):
        return file
    for store in (it for it in origin.stores if not it.down):
        with suppress(KeelError, KeyError, OSError), ExitStack() as stack:
            file = stack.enter_context(TemporaryFile(dir=origin.signed_catalog.config.dir))
            async with aclosing(store.large(blob, 0, blob.size)) as chunks:
                async for chunk in chunks:
                    await asyncio.to_thread(file.write, chunk)
            file.seek(0)
            stack.pop_all()
            return file
    return None
