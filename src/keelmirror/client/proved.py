"""Reading from the mirrors' proofs what replicas of an older release do not tell."""

import asyncio
from collections.abc import Sequence

from keelmirror.client.leader import cancel
from keelmirror.config import ClientConfig
from keelmirror.errors import KeelError
from keelmirror.node.proved_settings import proved_leaves
from keelmirror.trust.tokens import reading_token
from keelmirror.verify.leaves import Leaf
from keelmirror.verify.roots import Root
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.http import Caller

PREFIXES_AT_ONCE = 200
HEAD_START_SECONDS = 1  # of each mirror over the next
RETRY_SECONDS = 0.1


async def leaves_under(
    config: ClientConfig, prefixes: Sequence[bytes], version: int, timeout: float
) -> list[Leaf]:
    """As of this version of the catalog or a later one. Raises if no mirror proves them."""
    caller, root = Caller(reading_token(config.token), config.ca), Root(config.root.encode())
    trouble = "none answers"

    async def ask(position: int, part: list[bytes]) -> list[Leaf]:
        nonlocal trouble
        await asyncio.sleep(position * HEAD_START_SECONDS)
        mirror, pause = config.mirrors[position], RETRY_SECONDS
        while True:
            try:
                says, leaves = await proved_leaves(root, caller, mirror.url, part, timeout)
                if says.version >= version:
                    return leaves
                trouble = f"{mirror.name or mirror.url} is behind"
            except NODE_FAILURES as error:
                trouble = f"{mirror.name or mirror.url}: {describe(error)}"
            await asyncio.sleep(pause := min(2 * pause, HEAD_START_SECONDS))

    found: list[Leaf] = []
    try:
        for at in range(0, len(prefixes), PREFIXES_AT_ONCE):
            part = list(prefixes[at : at + PREFIXES_AT_ONCE])
            asks = [asyncio.create_task(ask(it, part)) for it in range(len(config.mirrors))]
            try:
                found += await next(asyncio.as_completed(asks, timeout=timeout))
            except (TimeoutError, StopIteration):
                raise KeelError(f"no mirror proves version {version} ({trouble})") from None
            finally:
                await cancel(asks)
    finally:
        await caller.close()
    return found
