"""Taking install reports. Each is answered once written, and those that wait share a commit."""

import asyncio
import logging
from dataclasses import dataclass, field
from pathlib import Path

from aiohttp import web

from keelmirror.errors import BadAnswer
from keelmirror.mirror.installs.database import FAILURES, InstallDatabase
from keelmirror.node.server import GRANT, Server, read_message, reply
from keelmirror.wire import installs
from keelmirror.wire.installs import Copies, InstallRecord, MissingLists, Reports

log = logging.getLogger(__name__)

COMMIT_GAP_SECONDS = 0.01
MAX_WAITING_BYTES = 32 << 20  # behind a stalled disk, machines keep their reports
RECORD_BYTES = 2000  # the most that one takes in memory


@dataclass
class _Batch:
    records: list[InstallRecord] = field(default_factory=list)
    lists: dict[str, str] = field(default_factory=dict)
    size: int = 0
    done: asyncio.Event = field(default_factory=asyncio.Event)
    missing: set[str] | None = None  # once it is written


class InstallRecorder:
    def __init__(self, server: Server) -> None:
        catalog = self._catalog = server.signed_catalog
        folder, budget = Path(catalog.config.dir, "installs"), catalog.config.trail_bytes
        self.database = InstallDatabase(folder, budget, self._moment)
        self._batches: dict[bool, _Batch] = {}  # by whether they are its own
        self._noted, self._is_failing = asyncio.Event(), False
        server.route("POST", installs.REPORT, "read", self._report)
        server.route("POST", installs.COPY, "node", self._copy)

    def _moment(self) -> tuple[int, int]:
        beat = self._catalog.beat
        return int(self._catalog.now()), beat.says.version if beat else 1 << 62

    async def _report(self, request: web.Request) -> web.Response:
        said = await read_message(request, Reports, installs.MAX_MESSAGE)
        now, token, address = int(self._catalog.now()), request[GRANT].name, request.remote or ""
        records = [
            InstallRecord(it.packages, it.machine, it.folder, token, address, it.job, when, when)
            for it in said.reports
            for when in [max(now - it.age, 0)]
        ]
        return await self._write(records, said.lists, own=True)

    async def _copy(self, request: web.Request) -> web.Response:
        said = await read_message(request, Copies, installs.MAX_MESSAGE)
        return await self._write(said.records, said.lists, own=False)

    async def _write(
        self, records: list[InstallRecord], compressed: list[bytes], *, own: bool
    ) -> web.Response:
        if own in self._batches and self._batches[own].size > MAX_WAITING_BYTES:
            raise web.HTTPServiceUnavailable(text="too many reports wait for the disk")
        try:
            lists = installs.unpack_lists(compressed)
        except BadAnswer as error:
            raise web.HTTPBadRequest(text=str(error)) from None
        batch = self._batches.get(own) or self._batches.setdefault(own, _Batch())
        batch.records += records
        batch.lists |= lists
        batch.size += len(records) * RECORD_BYTES + sum(map(len, lists.values()))
        self._noted.set()
        await batch.done.wait()
        if batch.missing is None:
            raise web.HTTPServiceUnavailable(text="it cannot write install reports")
        return reply(MissingLists([*{it.packages for it in records} & batch.missing]))

    async def run(self) -> None:
        while await self._noted.wait():
            self._noted.clear()
            for own in [*self._batches]:
                await self._commit(self._batches.pop(own), own)
            if self._batches:  # more came meanwhile, so more are coming
                await asyncio.sleep(COMMIT_GAP_SECONDS)

    async def _commit(self, batch: _Batch, own: bool) -> None:
        try:
            add = self.database.add
            batch.missing = await asyncio.to_thread(add, batch.records, batch.lists, own=own)
        except FAILURES as error:
            if not self._is_failing:
                log.error("cannot record installs: %s", error)
        finally:
            self._is_failing = batch.missing is None
            batch.done.set()
