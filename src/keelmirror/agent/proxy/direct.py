"""Answering an installer's requests for its locked files without the HTTP server and the routes.

Those cost more than the file's verdict and its encryption together, and have nothing to decide for
a file that the installer's own lockfile names with a hash, and that the catalog already allows. The
verdict is the one of `serve_file`. Every other request, and every refusal, is left to the server.
See journal/what-a-request-costs.md.
"""

import asyncio
import re
import time
from collections.abc import Callable
from contextvars import copy_context
from pathlib import Path
from typing import cast
from urllib.parse import unquote

from aiohttp import web
from aiohttp.abc import AbstractAccessLogger
from aiohttp.helpers import rfc822_formatted_time

from keelmirror.agent.base.callers import CALLER, ProxyCaller
from keelmirror.agent.registry.files import clear_to_send, headers_of
from keelmirror.agent.registry.keepalive import INTERIM_SECONDS
from keelmirror.agent.state.commands import Commands
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness import installs
from keelmirror.run.installers import TOOLCHAINS

_GET = re.compile(
    rb"GET (?:https?://[\w.:-]+)?(/[\w@%+./-]{1,1000}) HTTP/1\.1\r\n((?:[\w-]+:[ -~]*\r\n)*)\r\n"
)
# In lower case: the headers that ask for more than a whole file on a connection that stays.
_UNUSUAL = re.compile(
    rb"\n(?:range|if-|content-|transfer-|expect|upgrade:(?! h2c\r)|connection:.*close)"
)
_INSTALL_SECONDS = 1.0  # after which it looks again whether the caller's install is still running


def plain_get(request: bytes) -> str | None:
    """The path, if these bytes are exactly one request for all that is there."""
    if (found := _GET.fullmatch(request)) and not _UNUSUAL.search(b"\n" + found[2].lower()):
        return unquote(found[1].decode())
    return None


class AnswerSent(AbstractAccessLogger):
    """The server calls it once the whole of an answer is written."""

    def log(self, request: web.BaseRequest, response: web.StreamResponse, time: float) -> None:
        if caller := CALLER.get():
            caller.awaits_server = False


class DirectAnswers(asyncio.Protocol):
    """One connection, in front of the server's own protocol. Make it where CALLER is set."""

    _transport: asyncio.Transport

    def __init__(
        self,
        caller: ProxyCaller,
        service: Callable[[], Service],
        commands: Commands,
        server: Callable[[], asyncio.Protocol],
    ) -> None:
        self._caller, self._service, self._commands = caller, service, commands
        self._server, self._context = server(), copy_context()
        self._task: asyncio.Task[None] | None = None
        self._unanswered, self._is_paused = b"", False
        self._only_server = False  # only that can tell where the next request begins
        self._install_due, self._install = 0.0, installs.NO_INSTALL

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._server.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._task:
            self._task.cancel()
        self._server.connection_lost(exc)

    def pause_writing(self) -> None:
        self._is_paused = True
        self._server.pause_writing()

    def resume_writing(self) -> None:
        self._is_paused = False
        self._server.resume_writing()

    def data_received(self, data: bytes) -> None:
        if self._task:  # it sends on without waiting for the answer
            self._task.cancel()
            self._task, self._only_server, data = None, True, self._unanswered + data
        path = None if self._only_server or self._caller.awaits_server else plain_get(data)
        if not path:
            self._only_server = True
            self._server.data_received(data)
        else:
            work, self._unanswered = self._take(path), data
            self._task = asyncio.create_task(work, context=self._context.copy())

    async def _take(self, path: str) -> None:
        caller, answer = self._caller, None
        # So the first request is always the server's, which admits the caller and meets it.
        if caller.is_own_user and caller.reuses and caller.wants_only_packages:
            if (now := time.monotonic()) > self._install_due:
                self._install_due = now + _INSTALL_SECONDS
                self._install = self._commands.install_of_request()
            with (service := self._service()).in_use(), installs.part_of(self._install):
                try:
                    answer = None if self._is_paused else await _answer(service, path)
                except Exception:  # the server meets it again, and words it
                    answer = None
        self._task = None
        if not answer:
            caller.awaits_server = True
            self._server.data_received(self._unanswered)
        elif not self._transport.is_closing():
            self._transport.write(answer)


async def _answer(service: Service, path: str) -> bytes | None:
    files = (it.usual_file_at(path) for it in TOOLCHAINS.values())
    if not ((file := next(filter(None, files), None)) and (pin := service.indexes.pin_of(file))):
        return None
    # After that time the server takes over, which keeps an installer from timing out.
    if not (delivery := await service.client.fetch_if_at_hand(file, INTERIM_SECONDS)):
        return None
    ((entry,),) = delivery.files
    content = delivery.content(entry)
    if isinstance(content, Path) or (pin.digests and entry.digest not in pin.digests):
        return None
    headers = headers_of(entry, may_be_cached=True)
    headers |= {"Content-Length": str(entry.size), "Date": rfc822_formatted_time()}
    head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    answer = f"HTTP/1.1 200 OK\r\n{head}\r\n".encode() + content
    await clear_to_send(service, file, delivery, may_be_cached=True)
    return answer
