"""Taking install reports, which never delays a download.

A report only joins a list, and is confirmed. A thread writes the list at once, but only once a
second, and not while downloads are queueing. Past a bound, reports are turned away, and that time
becomes a gap.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from aiohttp import web

from keelmirror.mirror.installs.copying import Copier, size_of
from keelmirror.mirror.installs.database import FAILURES, InstallDatabase, Moment
from keelmirror.node.metrics import REPORTS_DROPPED, REPORTS_UNWRITTEN_SINCE
from keelmirror.node.server import GRANT, Server, read_message
from keelmirror.node.stop_log import newest_stop
from keelmirror.wire import installs
from keelmirror.wire.http import Caller
from keelmirror.wire.installs import Copies, InstallRecord, Reports

log = logging.getLogger(__name__)

WRITE_SECONDS = 1
TRIM_SECONDS = 10
MAX_WAITING_BYTES = 16 << 20


class InstallRecorder:
    def __init__(self, server: Server, caller: Caller, is_busy: Callable[[], bool]) -> None:
        self._catalog, self._is_busy = server.signed_catalog, is_busy
        config = self._catalog.config
        self.database = InstallDatabase(Path(config.dir, "installs"), config.trail_bytes)
        self._copier = Copier(self._catalog, caller, is_busy)
        self._waiting, self._bytes = list[InstallRecord](), 0
        self._lost_since = 0  # in seconds, if the database has yet to hear of dropped reports
        self._noted_since = 0  # when the first of either was noted (monotonic ns)
        self._noted, self._writing, self._is_failing = asyncio.Event(), asyncio.Lock(), False
        server.route("POST", installs.REPORT, "read", self._report)
        server.route("POST", installs.COPY, "node", self._copy)

    def _now(self) -> Moment:
        return Moment(int(self._catalog.now()), self._catalog.view().version)

    async def _report(self, request: web.Request) -> web.Response:
        if self._bytes > MAX_WAITING_BYTES:
            self.lose()
            return _busy()
        said = await read_message(request, Reports, _limit_for(request))
        address, token = request.remote or "", request[GRANT].name
        self._take(records := [InstallRecord(it, address, token) for it in said.reports])
        self._copier.add(records)
        return web.Response()

    async def _copy(self, request: web.Request) -> web.Response:
        if self._bytes > MAX_WAITING_BYTES // 2:
            return _busy()
        self._take((await read_message(request, Copies, 2 * installs.MAX_MESSAGE)).records)
        return web.Response()

    def _take(self, records: list[InstallRecord]) -> None:
        self._waiting += records
        self._bytes += sum(map(size_of, records))
        self._note()

    def lose(self, since: int = 0) -> None:
        """A machine that lives on sends its report again, but one that has ended does not."""
        REPORTS_DROPPED.inc()
        self._lost_since = min(filter(None, (self._lost_since, since, int(self._catalog.now()))))
        self._note()

    def lose_those_of(self, row: int) -> None:
        """Of a worker that has ended."""
        if since := REPORTS_UNWRITTEN_SINCE.take(row):
            self.lose(int(self._catalog.now() - (time.monotonic_ns() - since) / 1e9))

    def _note(self) -> None:
        if not self._noted_since:
            self._noted_since = time.monotonic_ns()
            self._noted.set()
            if not self._writing.locked():
                REPORTS_UNWRITTEN_SINCE.set(self._noted_since)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._copier.run())
            while await self._noted.wait():
                while self._is_busy():
                    await asyncio.sleep(WRITE_SECONDS / 10)
                await self.flush()
                if not self._noted_since:
                    self._noted.clear()
                await asyncio.sleep(WRITE_SECONDS)

    async def flush(self) -> bool:
        """Returns whether the database now has, or counts as lost, all that was reported."""
        return await asyncio.shield(self._flush())

    async def _flush(self) -> bool:
        async with self._writing:
            if not (noted := self._noted_since):
                return True
            now, records, size, lost = self._now(), self._waiting, self._bytes, self._lost_since
            self._waiting, self._lost_since, self._noted_since = [], 0, 0
            try:
                await asyncio.to_thread(self.database.add, now, records, lost)
                self._bytes, self._is_failing = self._bytes - size, False
            except FAILURES as error:
                if not self._is_failing:
                    log.error("cannot record installs: %s", error)
                self._waiting[:0], self._noted_since, self._is_failing = records, noted, True
                self._lost_since = lost or self._lost_since
            REPORTS_UNWRITTEN_SINCE.set(self._noted_since)
            return not self._noted_since

    async def prepare(self) -> None:
        """The main process calls it before serving: the records say since when they are kept."""
        with suppress(*FAILURES):  # a search reports that
            await asyncio.to_thread(self.database.add, self._now(), [])

    async def tend(self) -> None:
        """The main process's, until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._date_stops())
            while True:
                await asyncio.sleep(TRIM_SECONDS)
                with suppress(*FAILURES):
                    while not self._is_busy() and await asyncio.to_thread(
                        self.database.trim, self._now()
                    ):
                        await asyncio.sleep(WRITE_SECONDS / 10)  # for the reports that wait

    async def _date_stops(self) -> None:
        """The audit log has whole seconds, in which a script can both install and revoke."""
        version, known = self._catalog.view().version, newest_stop(self._catalog.view())
        while True:
            says = (await self._catalog.beat_at(version=version + 1)).says
            version, stop = says.version, newest_stop(self._catalog.view())
            if stop != known and (of_stop := int.from_bytes(stop[:8])) <= version:
                known = stop
                with suppress(*FAILURES):
                    dating = self.database.date_stop
                    await asyncio.to_thread(dating, self._now(), of_stop, says.dated)


def _limit_for(request: web.Request) -> int | None:
    """Raising the usual limit copies the request, which few reports need."""
    return installs.MAX_MESSAGE if (request.content_length or 0) > 1 << 19 else None


def _busy() -> web.Response:
    return web.Response(status=503, text="too many reports wait", headers={"Retry-After": "5"})
