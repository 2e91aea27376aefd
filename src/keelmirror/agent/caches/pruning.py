"""Holding all the caches of a home to its one budget."""

import asyncio
import logging
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from keelmirror.agent.caches.caches import Caches, cache_units
from keelmirror.client.transfer.budget import Budget, Unit
from keelmirror.client.transfer.cache import Cache
from keelmirror.config import CACHE_BYTES
from keelmirror.errors import KeelError
from keelmirror.install.store import Store

FIRST_SECONDS, PRUNE_SECONDS = 10, 300
QUIET_SECONDS = 2  # so that it keeps out of the way of a script's next command
REST = 10  # times as long as the last pruning took


def _units(files: Cache, home: Path) -> Iterator[Unit]:
    yield from files.units()
    yield from cache_units(home)
    yield from Store(home).units()


def units_of(home: Path) -> list[Unit]:
    """To look at, and not to remove."""
    with closing(Cache(home, CACHE_BYTES)) as files:
        return list(_units(files, home))


def prune_home(home: Path, cache_bytes: int, size: int | None = None) -> list[Unit]:
    """Returns what is left."""
    with closing(Cache(home, cache_bytes)) as files:
        left = Budget(home, cache_bytes).prune(lambda: _units(files, home), size)
    Store(home).note_measured(sum(unit.size for unit in left))
    return left


def try_pruning(home: Path, cache_bytes: int) -> None:
    try:
        prune_home(home, cache_bytes)
    except (OSError, KeelError) as error:
        logging.warning("cannot prune the caches: %s", error)


async def keep_pruning(caches: Caches, idle: asyncio.Event, home: Path, cache_bytes: int) -> None:
    """Soon after commands that fetched something have ended, and now and then in any case."""
    due, served, was_quiet = time.monotonic() + FIRST_SECONDS, caches.files_noted(), False
    while True:
        await asyncio.sleep(QUIET_SECONDS)
        grown = caches.files_noted() != served or len(Store(home).estimate()) > 1
        is_quiet = grown and idle.is_set() and not caches.are_in_use()
        if (is_quiet and was_quiet) or time.monotonic() > due:
            began, served = time.monotonic(), caches.files_noted() if is_quiet else served
            await asyncio.to_thread(try_pruning, home, cache_bytes)
            due = time.monotonic() + PRUNE_SECONDS
            await asyncio.sleep(min(REST * (time.monotonic() - began), PRUNE_SECONDS))
        was_quiet = is_quiet
