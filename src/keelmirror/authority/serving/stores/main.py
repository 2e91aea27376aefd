"""All of a replica's background work on the stores."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from typing import Any

import lmdb

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.serving.inventory import BlobInventory
from keelmirror.authority.serving.stores.aliases import AliasCheck
from keelmirror.authority.serving.stores.offloading import WORKERS, Offloader
from keelmirror.authority.serving.stores.upkeep import StoreUpkeep
from keelmirror.errors import Damaged
from keelmirror.wire.messages import Status

log = logging.getLogger(__name__)

Chore = Callable[[], Coroutine[Any, Any, None]]

RESTART_SECONDS = 5


async def _restarting(chore: Chore) -> None:
    """No failure here may end the replica. Damage to the catalog is the replica's to handle."""
    while True:
        try:
            await chore()
        except (Damaged, lmdb.Error):
            raise
        except Exception:
            log.exception("work on the object stores has failed, and will start again")
        await asyncio.sleep(RESTART_SECONDS)


class Stores:
    def __init__(
        self,
        origin: OriginStore,
        inventory: BlobInventory,
        leading: Callable[[], bool],
        may_erase: Callable[[int], bool],
    ) -> None:
        self._stores, self._offloader = origin.stores, Offloader(origin, inventory, leading)
        self._upkeep = [
            StoreUpkeep(store, origin.signed_catalog, self._offloader, leading, may_erase)
            for store in self._stores
        ]
        config = origin.signed_catalog.config
        self._aliases = AliasCheck(self._stores, config, self._offloader.scan_due.set)
        if self._stores:
            inventory.on_stocked = self._offloader.add

    @asynccontextmanager
    async def opened(self) -> AsyncIterator[None]:
        async with AsyncExitStack() as stack:
            for store in self._stores:
                await stack.enter_async_context(store.bucket)
            yield

    def chores(self) -> list[Chore]:
        if not self._stores:
            return []
        chores: list[Chore] = [
            self._aliases.run,
            self._offloader.keep_scanning,
            self._offloader.keep_freeing,
            *[self._offloader.work] * WORKERS,
            *(store.watch for store in self._stores),
            *(upkeep.keep_erasing for upkeep in self._upkeep),
            *(upkeep.keep_auditing for upkeep in self._upkeep),
        ]
        return [partial(_restarting, chore) for chore in chores]

    def describe(self, status: Status) -> None:
        if self._stores:
            status.stores = {store.config.name: store.usable for store in self._stores}
            status.store_backlog = self._offloader.backlog() + self._aliases.backlog()
            status.store_backlog += sum(upkeep.backlog() for upkeep in self._upkeep)
            status.places = [store.config.place_id for store in self._stores]
            both = zip(self._stores, self._upkeep, strict=True)
            status.filled = [store.config.place_id for store, it in both if it.is_filled()]
            status.store_space = {
                store.config.name: (max(0, size - it.used), size)
                for store, it in zip(self._stores, self._upkeep, strict=True)
                if (size := store.config.capacity) and it.used >= 0
            }
            status.stranded = self._offloader.stranded()
            status.warnings += filter(None, (store.warning() for store in self._stores))
