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
    agent = request.headers.get("User-Agent", "")
    status = next((it for known, it in _INTERIM if re.match(known, agent)), None)

    async def repeat() -> None:
        while status and request.version >= HttpVersion11:
            await asyncio.sleep(INTERIM_SECONDS)
            if request.transport and not request.transport.is_closing():
                request.transport.write(b"HTTP/1.1 %b\r\n\r\n" % status)

    task = asyncio.create_task(repeat())
    try:
        yield
    finally:
        task.cancel()
