"""The part of a restore that copies a backup's files to a replica's disk."""

import asyncio
from contextlib import AsyncExitStack, closing, suppress
from functools import partial
from pathlib import Path

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.blobs.stores.bucket import PART_BYTES
from keelmirror.authority.blobs.stores.contents import is_offloadable
from keelmirror.authority.blobs.stores.store import AT_ONCE, in_two_regions
from keelmirror.authority.recovery.lacking_files import Lacking, count_lacking_files
from keelmirror.authority.serving.stores.aliases import AliasCheck
from keelmirror.blobs.rebuild import own_files, packed
from keelmirror.catalog.view import View
from keelmirror.config import NodeConfig
from keelmirror.errors import BadAnswer
from keelmirror.node.lanes import each
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.leaves import Blob


async def copy_files(
    config: NodeConfig, signed_catalog: SignedCatalog, merged: View, source: Path
) -> Lacking:
    """All but those that a running replica would give up. The source is only read."""
    origin = OriginStore(signed_catalog, Path(config.dir), config.stores)
    async with AsyncExitStack() as stack:
        stack.enter_context(closing(origin.guarded))
        for store in origin.stores:
            await stack.enter_async_context(store.bucket)
            stack.callback(asyncio.create_task(store.watch()).cancel)
        await AliasCheck(origin.stores, config, lambda: None).compare_due()
        for contents in packed(source, lambda digest: merged.blob(digest) is not None):
            kept = await _not_in_stores(origin, [Blob(d, len(it)) for d, it in contents.items()])
            origin.store.put_many([(blob.digest, contents[blob.digest]) for blob in kept])
        large = [it for it in own_files(source).items() if not merged.is_freed(it[0])]
        await each(large, partial(_copy_large, origin), AT_ONCE)
        return await count_lacking_files(origin, merged, partial(_is_in_a_store, origin))


async def _is_in_a_store(origin: OriginStore, blob: Blob) -> bool:
    for store in origin.stores:
        if await store.has(blob):
            return True
    return False


async def _not_in_stores(origin: OriginStore, blobs: list[Blob]) -> list[Blob]:
    left = []

    async def look(blob: Blob) -> None:
        if origin.stores and is_offloadable(origin.signed_catalog.view(), blob.digest):
            holders = [store for store in origin.stores if await store.has(blob)]
            sound = []
            for store in holders if in_two_regions(holders) else ():
                sound += [store] * await store.is_sound(blob)
                if in_two_regions(sound):
                    return
        left.append(blob)

    await each(blobs, look, AT_ONCE)
    return left


async def _copy_large(origin: OriginStore, item: tuple[bytes, Path]) -> None:
    digest, path = item

    def copy(size: int) -> None:
        # A copy that has rotted is left out, and the replica then looks for it elsewhere.
        with (
            suppress(BadAnswer),
            origin.store.spool(digest, size) as spool,
            path.open("rb") as file,
        ):
            while part := file.read(PART_BYTES):
                spool.write(part)
            spool.commit()

    for blob in await _not_in_stores(origin, [Blob(digest, path.stat().st_size)]):
        await origin.in_thread(copy, blob.size)
