"""Where a client gets bytes before it asks the mirrors. Nothing is imported for what is off."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from keelmirror.client.freshness.link import Link
from keelmirror.client.lookup import Lookup, Release
from keelmirror.client.transfer.cache import Cache
from keelmirror.client.transfer.fetcher import Fetcher
from keelmirror.config import ClientConfig

if TYPE_CHECKING:
    from keelmirror.client.sharing.shared_erasure import Listener


RESTART_SECONDS = 5


async def _keep_running(chore: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            await chore()
        except Exception:
            logging.exception("background work for shared downloads failed, and starts again")
        await asyncio.sleep(RESTART_SECONDS)


class Sharing:
    def __init__(
        self,
        config: ClientConfig,
        home: Path,
        link: Link,
        cache: Cache,
        fetcher: Fetcher,
        release: Release,
    ) -> None:
        self._chores: list[Callable[[Listener], Coroutine[Any, Any, None]]] = []
        if config.shared_cache:
            from keelmirror.client.sharing.reports import Reports
            from keelmirror.client.sharing.shared_cache import SharedCache
            from keelmirror.client.sharing.shared_erasure import keep_erasing

            size = config.shared_cache_bytes or config.cache_bytes
            shared = SharedCache(Path(config.shared_cache), size, link.timeout, Reports(link).send)
            cache.shared = fetcher.shared = fetcher.large.shared = shared
            self._chores.append(partial(keep_erasing, shared=shared, period=link.period))
        if config.site:
            from keelmirror.client.sharing.site.member import Member

            lookup = partial(Lookup, link, fetcher)
            site = fetcher.large.site = Member(config, home, link, cache, lookup, release)
            self._chores.append(lambda _: site.keep_offering())

    @contextmanager
    def tended(self, client: "Listener") -> Iterator[None]:
        """For a client that listens for beats, and so stays."""
        tasks = [
            asyncio.create_task(_keep_running(partial(chore, client))) for chore in self._chores
        ]
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()
