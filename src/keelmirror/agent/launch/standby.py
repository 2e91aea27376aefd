"""Keeping a connection to a far mirror open between installs.

Each install needs a signed time that was asked for after it began. That takes one round trip on an
open connection, and three on a new one. From a near mirror nobody notices the difference.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.endpoints import in_order
from keelmirror.errors import KeelError
from keelmirror.wire import early, messages
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.mirror_pool import FAR_IDLE_SECONDS
from keelmirror.wire.pool import IS_LATE

LASTS_SECONDS = 900  # after an install
EVERY_SECONDS = 0.75 * FAR_IDLE_SECONDS


async def stand_by(current: Callable[[], Link]) -> None:
    """Until cancelled. It asks one mirror, and only if that says that it is not busy."""
    IS_LATE.set(True)  # so that installs go first
    answered, until = None, 0.0
    while True:
        if answered != (link := current()).answered:
            answered, until = link.answered, time.monotonic() + LASTS_SECONDS
        url = in_order(link.mirrors)[0].url
        if time.monotonic() < until and await asyncio.to_thread(early.is_far_and_idle, url):
            with suppress(KeelError, *NODE_FAILURES):
                ask = messages.Ask(link.known(0), [], [], [])
                await link.caller.read(url, messages.FETCH, ask, patience=link.timeout)
        await asyncio.sleep(EVERY_SECONDS)
