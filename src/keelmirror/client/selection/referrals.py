"""Asking a region's configured mirrors whether to use one that has joined it."""

import asyncio
import os
import re
import socket
from collections.abc import Sequence
from contextlib import suppress

from keelmirror.errors import KeelError
from keelmirror.wire import referrals
from keelmirror.wire.calls import address, addresses
from keelmirror.wire.hints import NONCE_BYTES

ASKED = 3
PATIENCE = 0.1  # an overloaded mirror answers late, and it is then that the answer matters most


async def referral(urls: Sequence[str]) -> str:
    """The first answer of these mirrors: a URL, or empty."""
    asks = [asyncio.create_task(_ask(url)) for url in urls[:ASKED]]
    try:
        with suppress(TimeoutError):
            for ask in asyncio.as_completed(asks, timeout=PATIENCE):
                if (url := await ask) is not None:
                    return url
        return ""
    finally:
        for task in asks:
            task.cancel()
        await asyncio.gather(*asks, return_exceptions=True)


async def _ask(url: str) -> str | None:
    loop, nonce = asyncio.get_running_loop(), os.urandom(NONCE_BYTES)
    for family, where in await addresses(url):
        kind = socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
        with suppress(OSError, KeelError), socket.socket(family, kind) as sock:
            sock.connect(where)
            sock.send(referrals.question(nonce))
            loop.add_reader(sock.fileno(), (answered := asyncio.Event()).set)
            try:
                await answered.wait()
            finally:
                loop.remove_reader(sock.fileno())
            if not (named := referrals.read(sock.recv(referrals.SIZE + 1), nonce)):
                return named
            if re.fullmatch(rf"{address(url).scheme}://[a-z0-9_.:\[\]-]+", named):
                return address(named).geturl()
    return None
