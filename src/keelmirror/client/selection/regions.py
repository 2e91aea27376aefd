"""Finding the nearest region, by connecting to all of them at once."""

import asyncio
import socket
from collections import Counter
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

from keelmirror.config import Peer
from keelmirror.wire.calls import Address, addresses
from keelmirror.wire.early import FAR_SECONDS

MEASURED = 2  # mirrors of each region, since one may be down
PATIENCE = 0.5

Call = asyncio.Task[socket.socket]


class Nearest(NamedTuple):
    peer: Peer
    sock: socket.socket
    spares: list[Call]  # further connections to it, on their way


async def nearest(mirrors: Sequence[Peer], spares: int = 0) -> Nearest | None:
    """The mirror that accepts a bare connection first, and that connection. Kernels answer this,
    however busy a mirror is, and it costs no handshake.

    If no region is near, each one's first mirror gets `spares`, which saves those a round trip.
    """
    counts: Counter[str] = Counter()
    # Names first, so that the resolver's pace does not count as distance.
    lookups = {}
    for peer in mirrors:
        counts[peer.region] += 1
        if counts[peer.region] <= MEASURED:
            lookups[asyncio.create_task(addresses(peer.url))] = peer
    calls: dict[Call, tuple[Peer, tuple[int, Address]]] = {}
    more: dict[tuple[Peer, tuple[int, Address]], list[Call]] = {}

    async def first_within(seconds: float) -> Call | None:
        deadline = asyncio.get_running_loop().time() + seconds
        while not (first := next((it for it in calls if it.done() and not it.exception()), None)):
            running = [it for it in calls if not it.done()]
            if not running or (left := deadline - asyncio.get_running_loop().time()) <= 0:
                break
            await asyncio.wait(running, timeout=left, return_when="FIRST_COMPLETED")
        return first

    try:
        found, _ = await asyncio.wait(lookups, timeout=PATIENCE)
        for lookup in filter(found.__contains__, lookups):
            for where in lookup.result():
                calls[asyncio.create_task(_call(lookups[lookup], *where))] = lookups[lookup], where
        if not (first := await first_within(FAR_SECONDS)):
            silent = (it for call, it in reversed(calls.items()) if not call.done())
            for peer, where in {it[0].region: it for it in silent}.values():
                more[peer, where] = [
                    asyncio.create_task(_call(peer, *where)) for _ in range(spares)
                ]
        if first := first or await first_within(PATIENCE - FAR_SECONDS):
            return Nearest(calls[first][0], first.result(), more.pop(calls.pop(first), []))
        return None
    finally:
        for task in (tasks := [*lookups, *calls, *chain.from_iterable(more.values())]):
            task.cancel()
        for other in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(other, socket.socket):
                other.close()


async def _call(peer: Peer, family: int, address: Address) -> socket.socket:
    sock = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    try:
        await asyncio.get_running_loop().sock_connect(sock, address)
    except BaseException:
        sock.close()
        raise
    return sock
