"""The process that sends a home's install reports, if a command without an agent could not."""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress

from keelmirror.client.freshness import Link
from keelmirror.client.reports import PATIENCE, Reporter
from keelmirror.config import config_path, home_path, load_client_config
from keelmirror.disk import locked
from keelmirror.trust.clock import SYSTEM

LIFE_SECONDS = 90  # after that, the next install or agent sends them


def start() -> None:
    with suppress(OSError):
        subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env=os.environ | {"KEEL_CONFIG": str(config_path()), "KEEL_HOME": str(home_path())},
            start_new_session=True,
        ).returncode = 0  # nobody waits for it


async def _main() -> None:
    reporter = Reporter(link := Link(load_client_config(), home_path(), PATIENCE, SYSTEM))
    with suppress(OSError), locked(reporter.outbox / ".sender", wait=False):
        async with asyncio.timeout(LIFE_SECONDS):
            await reporter.send_unsent()
    await link.close()


if __name__ == "__main__":
    asyncio.run(_main())
