"""Running a command's work with a client of its own."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import uvloop

from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.config import home_path, load_client_config

T = TypeVar("T")


def run_with_client(
    work: Callable[[Client, Path], Awaitable[T]], timeout: float, *, releases: bool = True
) -> T:
    """The work begins with `Client.locate` or `Client.begin`.

    Unless it `releases` files, it needs no signed time of its own. A stop must not wait for one.
    """
    config, home = load_client_config(), home_path()

    async def run() -> T:
        installs.begin(None if releases else installs.NO_INSTALL)
        client = Client(config, home, timeout=timeout)
        try:
            result = await work(client, home)
            await client.learn_mirrors_if_due()
            return result
        finally:
            await client.close()

    return uvloop.run(run())
