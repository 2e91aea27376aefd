"""Running a command's work with a client of its own."""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from contextlib import closing
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import uvloop

from keelmirror.client.freshness import installs
from keelmirror.client.host_slots import Slot, is_starved
from keelmirror.config import home_path, load_client_config
from keelmirror.wire import early
from keelmirror.wire.mirror_pool import shake_hands_early

if TYPE_CHECKING:
    from keelmirror.client.client import Client

_CLIENT = "keelmirror.client.client"
T = TypeVar("T")


def run_with_client(
    work: Callable[["Client", Path], Awaitable[T]], timeout: float, *, releases: bool = True
) -> T:
    """The work begins with `Client.locate` or `Client.begin`.

    Unless it `releases` files, it needs no signed time of its own. A stop must not wait for one.
    """
    config, home, slot = load_client_config(), home_path(), Slot()

    async def run() -> T:
        installs.begin(None if releases else installs.NO_INSTALL)
        slot.release_soon()
        if _CLIENT not in sys.modules:
            shaking = asyncio.create_task(shake_hands_early(config.ca))
            await asyncio.to_thread(import_module, _CLIENT)
            shaking.cancel()
        from keelmirror.client.client import Client

        client = Client(config, home, timeout=timeout)
        try:
            result = await work(client, home)
            await client.learn_mirrors_if_due()
            return result
        finally:
            await client.close()

    with closing(slot):
        if releases and is_starved() and slot.take():
            early.give_up()  # a mirror does not wait long for a handshake
        return uvloop.run(run())
