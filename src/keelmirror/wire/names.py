"""Looking names up, so that one that does not resolve delays only those who need it.

An event loop has a few threads for all names, and a look-up that was given up keeps its place.
"""

import asyncio
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from ipaddress import ip_address
from typing import Any

REMEMBERED = 4096
PATIENCE = 0.05  # seconds for a look-up, where an earlier one has given an answer

_last: dict[tuple[Any, ...], list[Any]] = {}
_running: dict[tuple[Any, ...], Future[list[Any]]] = {}
_lock = threading.Lock()


async def resolve(host: Any, port: Any, **options: int) -> list[Any]:
    """As the loop's `getaddrinfo`. Each name has at most one look-up, in a thread of its own.

    If that fails or is slow, the last answer serves. TLS tells whether it still leads to the host.
    """
    with suppress(ValueError):
        return socket.getaddrinfo(str(ip_address(host)), port, **options)  # which asks nobody
    key = host, port, *options.items()

    def look_up(result: Future[list[Any]]) -> None:
        try:
            try:
                found = socket.getaddrinfo(host, port, **options)
                if key in _last or len(_last) < REMEMBERED:
                    _last[key] = found
            finally:
                with _lock:
                    del _running[key]
        except Exception as error:
            result.set_exception(error)
        else:
            result.set_result(found)

    with _lock:
        if (result := _running.get(key)) is None:
            result = Future()
            result.set_running_or_notify_cancel()  # so that no one waiter cancels it for the others
            threading.Thread(target=look_up, args=(result,), daemon=True).start()
            _running[key] = result
    if key not in _last:
        return list(await asyncio.wrap_future(result))
    with suppress(OSError):
        async with asyncio.timeout(PATIENCE):
            await asyncio.wrap_future(result)
    return list(_last[key])
