"""When the agent makes spare folders, so that the next install only has to rename them.

A machine that installs once gets none. They are made when an installed tree has been deleted, and
after each install once the same packages have been installed twice.
"""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path

from keelmirror.client.transfer.budget import Budget
from keelmirror.errors import KeelError
from keelmirror.install.store import Store
from keelmirror.install.store.package import remove
from keelmirror.install.store.spares import SPARES, PackageUse, Spares, take_uses
from keelmirror.install.threads import in_thread

LOOK_SECONDS = 0.5
TURN_SECONDS = 0.2  # for which nothing can be erased, and the agent cannot stop
TREES_WATCHED = 8


@cache
def spares_in(home: Path) -> Spares:
    return Spares()


async def keep_making_spares(home: Path, cache_bytes: Callable[[], int]) -> None:
    """Until cancelled. They are of no use to another process, so it then removes them."""
    with suppress(OSError):
        await in_thread(Store(home).discard_spares)  # of an agent that was killed
    try:
        await _keep_making(spares := spares_in(home), home, cache_bytes)
    finally:
        spares.ready.clear()
        with suppress(OSError):
            Store(home).discard_spares()


async def _keep_making(spares: Spares, home: Path, cache_bytes: Callable[[], int]) -> None:
    watched: dict[bytes, list[PackageUse]] = {}  # by root
    due: dict[bytes, PackageUse] = {}  # by digest
    seen, gone = set[bytes](), set[bytes]()  # digests, and roots
    while True:
        await asyncio.sleep(LOOK_SECONDS)
        if time.monotonic() < spares.not_before:
            continue
        while spares.used:
            await in_thread(remove, spares.used.pop())
        for tree in take_uses(home):
            watched.pop(tree.root, None)
            digests = {it.digest for it in tree.packages}
            if len(digests & seen) > len(digests) / 2:
                due |= {it.digest: it for it in tree.packages}
            else:
                watched = dict([*watched.items(), (tree.root, tree.packages)][-TREES_WATCHED:])
            seen |= digests
        was_gone, gone = gone, {it for it in watched if not os.path.lexists(it)}
        for root in gone & was_gone:  # by now, whoever deletes this home too has got on with it
            due |= {it.digest: it for it in watched.pop(root)}
        if due and not spares.installs:
            try:
                due = await _make(spares, home, cache_bytes(), [*due.values()])
            except (OSError, KeelError) as error:
                logging.warning("cannot make spare folders: %s", error)
                due = {}


async def _make(
    spares: Spares, home: Path, cache_bytes: int, uses: list[PackageUse]
) -> dict[bytes, PackageUse]:
    """On one core, and only within the budget. Returns those that an install has put off."""
    store, budget = Store(home, spares, threads=1), Budget(home, cache_bytes)
    stored = set(store.digests())
    for digest in spares.ready.keys() - store.digests(SPARES):  # erased or pruned
        del spares.ready[digest]
    uses = [it for it in uses if it.digest in stored and it.digest not in spares.ready]
    uses.sort(key=lambda it: -it.size)
    size = sum(it.size for it in uses)
    if budget.shortfall(size) > 0 or store.estimate()[0] + size > budget.size:
        return {}

    def make_some() -> None:
        with store:
            until = time.monotonic() + TURN_SECONDS
            while uses and not spares.installs and time.monotonic() < until:
                store.make_spare(uses.pop())

    while uses and not spares.installs:
        await in_thread(make_some)
    return {it.digest: it for it in uses}
