"""Keeping an installer from timing out while a file is on its way from upstream."""

import asyncio
import re
from collections.abc import Iterator
from contextlib import contextmanager

from aiohttp import HttpVersion11, web

from keelmirror.run.installers import TOOLCHAINS

INTERIM_SECONDS = 1.0
# A client that no ecosystem knows gets none, since it may take one for the final answer.
_INTERIM = [it.interim_answer for it in TOOLCHAINS.values() if it.interim_answer]


@contextmanager
def interim_answers(request: web.Request) -> Iterator[None]:
    """No byte of a file may go out before it is verified, but an answer of class 1xx may."""
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def send() -> None:
        nonlocal timer
        agent, transport = request.headers.get("User-Agent", ""), request.transport
        status = next((it for known, it in _INTERIM if re.match(known, agent)), None)
        if status and request.version >= HttpVersion11 and transport and not transport.is_closing():
            transport.write(b"HTTP/1.1 %b\r\n\r\n" % status)
            timer = loop.call_later(INTERIM_SECONDS, send)

    timer = loop.call_later(INTERIM_SECONDS, send)
    try:
        yield
    finally:
        timer.cancel()
