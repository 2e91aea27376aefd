"""Finding the nearest region, by connecting to all of them at once."""

import asyncio
import socket
from collections import Counter
from collections.abc import Sequence

from keelmirror.config import Peer
from keelmirror.wire.calls import Address, addresses

MEASURED = 2  # mirrors of each region, since one may be down
PATIENCE = 0.5


async def nearest(mirrors: Sequence[Peer]) -> tuple[Peer, socket.socket] | None:
    """The mirror that accepts a bare connection first, and that connection. Kernels answer this,
    however busy a mirror is, and it costs no handshake.
    """
    counts: Counter[str] = Counter()
    # Names first, so that the resolver's pace does not count as distance.
    lookups = {}
    for peer in mirrors:
        counts[peer.region] += 1
        if counts[peer.region] <= MEASURED:
            lookups[asyncio.create_task(addresses(peer.url))] = peer
    calls: dict[asyncio.Task[socket.socket], Peer] = {}
    try:
        found, _ = await asyncio.wait(lookups, timeout=PATIENCE)
        for lookup in filter(found.__contains__, lookups):
            for where in lookup.result():
                calls[asyncio.create_task(_call(lookups[lookup], *where))] = lookups[lookup]
        running, deadline = set(calls), asyncio.get_running_loop().time() + PATIENCE
        while running and (left := deadline - asyncio.get_running_loop().time()) > 0:
            _, running = await asyncio.wait(running, timeout=left, return_when="FIRST_COMPLETED")
            if first := next((it for it in calls if it.done() and not it.exception()), None):
                return calls.pop(first), first.result()
        return None
    finally:
        for task in (*lookups, *calls):
            task.cancel()
        for other in await asyncio.gather(*lookups, *calls, return_exceptions=True):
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
