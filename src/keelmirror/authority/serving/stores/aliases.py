"""Finding out whether stores of different regions are different buckets.

One bucket can have many addresses. So a random value is written under one key to each of two
stores in turn: if the first then returns the second's, they are the same.
"""

import asyncio
import logging
import os
import time
from collections.abc import Callable, Sequence
from itertools import combinations
from urllib.parse import urlsplit

from keelmirror.authority.blobs.stores.answers import StoreError
from keelmirror.authority.blobs.stores.store import ObjectStore
from keelmirror.config import NodeConfig, StoreConfig

log = logging.getLogger(__name__)

LOOK_SECONDS = 0.25


def _share_a_server(one: StoreConfig, other: StoreConfig) -> bool:
    hosts = {urlsplit(it.url).netloc.lower() for it in (one, other)}
    return len(hosts) == 1 and not (one.many_regions and other.many_regions)


class AliasCheck:
    """It fills in each store's `apart`, `aliases` and `neighbours`."""

    def __init__(
        self, stores: Sequence[ObjectStore], config: NodeConfig, on_apart: Callable[[], None]
    ) -> None:
        self._name, self._max_age, self._on_apart = config.name, config.max_age, on_apart
        # The pairs that are not known to be apart, each with the time of its next check.
        self._due = {
            (one, other): 0.0
            for one, other in combinations(stores, 2)
            if one.config.region != other.config.region
        }
        for one, other in list(self._due):
            if _share_a_server(one.config, other.config):
                del self._due[one, other]
                one.neighbours.add(other)
                other.neighbours.add(one)

    def backlog(self) -> int:
        return any(one.usable and other.usable for one, other in self._due)

    async def run(self) -> None:
        while True:
            await self.compare_due()
            await asyncio.sleep(LOOK_SECONDS)

    async def compare_due(self) -> None:
        for (one, other), due in list(self._due.items()):
            if one.usable and other.usable and time.monotonic() >= due:
                await self._compare(one, other)

    async def _compare(self, one: ObjectStore, other: ObjectStore) -> None:
        first, second = os.urandom(16), os.urandom(16)
        if not (await self._write(one, first) and await self._write(other, second)):
            return
        try:
            found = await one.bucket.get_probe(self._name)
        except StoreError as error:
            one.failed(error)
            return
        if found == first:
            del self._due[one, other]
            for store, partner in (one, other), (other, one):
                store.apart.add(partner)
                store.aliases.discard(partner)
            self._on_apart()
            return
        self._due[one, other] = time.monotonic() + self._max_age
        if found == second and other not in one.aliases:
            one.aliases.add(other)
            other.aliases.add(one)
            log.error("%s", one.warning())

    async def _write(self, store: ObjectStore, value: bytes) -> bool:
        """It is read back, or a store that drops writes would pass for a different bucket."""
        try:
            await store.bucket.put_probe(self._name, value)
            if await store.bucket.get_probe(self._name) == value:
                return True
            store.failed(StoreError("it does not return what it was given", 200), writing=True)
        except StoreError as error:
            store.failed(error, writing=True)
        return False
