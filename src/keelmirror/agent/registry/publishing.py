"""Writing what a tool publishes, with the token that it brings and never with the agent's."""

import asyncio
import tempfile
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

import msgspec
from aiohttp import web

from keelmirror.agent.registry.requests import SERVICE, token_of, unauthorized
from keelmirror.client.client import Client
from keelmirror.client.writer import Upload, Writer
from keelmirror.client.writer.public_names import require_no_clash
from keelmirror.ecosystems.archives import InspectedArchive, inspect
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused, inert
from keelmirror.toolchains.oci.staging import BytesNeeded
from keelmirror.toolchains.registry.interface import Problem, json_answer
from keelmirror.trust.tokens import reading_token
from keelmirror.verify.leaves import Entry
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import WHOAMI
from keelmirror.wire.writes import AnyOp, Contents, Outcome, Publish

WHOAMI_SECONDS = 2
PUBLISHER_SECONDS = 10

_publishers: dict[tuple[str, Target], float] = {}  # by token and project: until when


@dataclass
class AgentPublisher:
    path: Path
    _ecosystem: str
    _writer: Writer
    _client: Client

    async def publish(
        self, filename: str, stated: Target | None = None, tag: str = ""
    ) -> web.Response:
        entry, attachments = await asyncio.to_thread(
            inspect,
            self.path,
            filename=filename,
            ecosystem=self._ecosystem,
            stated=stated if stated and stated.filename else None,
        )
        if stated and not stated.names(entry):
            raise Problem(400, f"the archive holds {Target.of(entry).release}, not {stated}")
        await require_no_clash(self._client, [entry])
        upload = Upload(entry, self.path, attachments)
        return await self._saved(await self._writer.publish([upload], tag=tag))

    async def publish_manifest(
        self,
        entry: Entry,
        contents: Contents,
        blobs: Sequence[tuple[InspectedArchive, Path | None]],
        tag: str,
    ) -> None:
        uploads = [Upload(it.entry, path or _mounted, it.attachments) for it, path in blobs]
        uploads.append(Upload(entry, self.path, contents=contents))
        await self._saved(await self._writer.publish(uploads, tag=tag))

    async def preview(self, op: AnyOp) -> None:
        await self._writer.write([op], preview=True)

    async def write(self, ops: Sequence[AnyOp]) -> web.Response:
        return await self._saved(await self._writer.write(ops))

    async def _saved(self, outcome: Outcome) -> web.Response:
        # So that the next request finds it. The write is saved whether or not this works.
        await self._writer.spread(outcome)
        with suppress(Refused):
            await self._client.refresh(current=True)
        return json_answer({"ok": True, "version": outcome.version})


@asynccontextmanager
async def publisher(request: web.Request, ecosystem: str) -> AsyncIterator[AgentPublisher]:
    service = request[SERVICE]
    token, replicas = _token(request), await service.client.replicas()
    config = msgspec.structs.replace(service.config, token=token, authorities=replicas)
    async with Writer(config) as writer:
        # It has no name, so a process that is killed leaves nothing behind.
        with tempfile.TemporaryFile(dir=service.home) as file:
            path = Path(f"/proc/self/fd/{file.fileno()}")
            yield AgentPublisher(path, ecosystem, writer, service.client)


def _mounted() -> bytes:
    raise BytesNeeded


async def require_publisher(request: web.Request, file: Entry) -> None:
    """The authority's word is kept briefly, for the many requests of one push."""
    name, now = (_token(request), Target.of(file).whole), time.monotonic()
    for ended in list(takewhile(lambda it: _publishers[it] < now, _publishers)):
        del _publishers[ended]
    if name not in _publishers:
        async with publisher(request, file.ecosystem) as it:
            await it.preview(Publish(file))
        _publishers.setdefault(name, time.monotonic() + PUBLISHER_SECONDS)


async def whoami(request: web.Request) -> str:
    config, trouble = request[SERVICE].config, ""
    caller = Caller(reading_token(_token(request)), config.ca)
    try:
        for node in (*config.authorities, *config.mirrors):
            try:
                name = await caller.read(node.url, WHOAMI, patience=WHOAMI_SECONDS, limit=1000)
                return inert(name.decode(errors="replace"))
            except NODE_FAILURES as error:
                if isinstance(error, HttpError) and error.status == 401:
                    raise Problem(401, "that token is not valid") from None
                trouble = describe(error)
    finally:
        await caller.close()
    raise Problem(502, f"no node says whose token that is: {trouble}")


def _token(request: web.Request) -> str:
    if not (token := token_of(request)):
        raise unauthorized("publishing needs your own token, as a password or a bearer token")
    return token
