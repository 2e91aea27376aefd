"""A saved file as a path that another process can read, wherever its bytes are kept."""

import os
import tempfile
from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager, suppress
from typing import IO

from keelmirror.authority.origin import OriginStore
from keelmirror.authority.stores.answers import StoreError
from keelmirror.errors import KeelError
from keelmirror.verify.digests import matches
from keelmirror.verify.leaves import Blob
from keelmirror.wire.frames import INLINE_LIMIT


@asynccontextmanager
async def path_of(origin: OriginStore, blob: Blob) -> AsyncIterator[str]:
    """Raises KeelError if neither this disk nor a store gives it."""
    if blob.size > INLINE_LIMIT and (path := origin.store.path(blob.digest)):
        yield str(path)
        return
    with tempfile.TemporaryFile(buffering=0, dir=origin.store.folder) as copy:
        content = bytes(await origin.in_thread(origin.store.read, blob.digest) or b"")
        if matches(content, blob.digest):
            await origin.in_thread(copy.write, content)
        else:
            await _download(origin, blob, copy)
        yield f"/proc/{os.getpid()}/fd/{copy.fileno()}"


async def _download(origin: OriginStore, blob: Blob, copy: IO[bytes]) -> None:
    for store in origin.stores:
        copy.seek(0)
        with suppress(KeelError, StoreError):
            async with aclosing(store.large(blob, 0, blob.size)) as chunks:
                async for chunk in chunks:
                    await origin.in_thread(copy.write, chunk)
            if copy.tell() == blob.size:
                return
    raise KeelError("This replica cannot get at the file just now.")
