"""The process that sends a home's install reports, if a command without an agent could not."""

import asyncio
import os
from contextlib import suppress

from keelmirror.client.freshness.link import Link
from keelmirror.client.reports import PATIENCE, Outbox
from keelmirror.config import home_path, load_client_config
from keelmirror.trust.clock import SYSTEM

LIFE_SECONDS = 30  # after that, the next sender or agent has them


async def _main() -> None:
    if not (home := home_path()).exists():
        return
    link = Link(load_client_config(), home, PATIENCE, SYSTEM)
    with suppress(TimeoutError):
        async with asyncio.timeout(LIFE_SECONDS):
            await Outbox(link).send_kept()
    await link.caller.close()


if __name__ == "__main__":
    os.closerange(3, os.sysconf("SC_OPEN_MAX"))  # or whoever reads such a pipe would wait for it
    asyncio.run(_main())
