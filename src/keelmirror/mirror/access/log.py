"""Writing the access log, which is a bounded run of segment files.

A download only adds a tuple to a list. A thread writes the list out four times a second, and
nothing is indexed: `search` reads it all when someone asks.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from hashlib import sha256
from pathlib import Path
from urllib.parse import unquote

import msgspec
from aiohttp import web

from keelmirror.config import NodeConfig
from keelmirror.mirror.access import segments
from keelmirror.mirror.access.gaps import Gap
from keelmirror.mirror.access.segments import AccessRecord, RecordBatch
from keelmirror.node.metrics import UNRECORDED, UNWRITTEN, UNWRITTEN_SINCE, Metric
from keelmirror.node.server import GRANT
from keelmirror.trust.tokens import Grant
from keelmirror.wire.incidents import MACHINE_HEADER

log = logging.getLogger(__name__)

FLUSH_SECONDS = 0.25
MAX_WAITING_BYTES = 64 << 20  # behind a stalled disk, downloads go on and are counted as lost
VISIT_BYTES = 600  # the most that one takes in memory, besides its digests
REMEMBERED_LISTS = 50_000

Noted = tuple[float, str, str, str, bytes]  # when, machine, address, token, digests


async def all_written(seconds: float, oldest: Metric = UNWRITTEN_SINCE) -> bool:
    """Wait until every process has written, or counted as lost, the downloads noted so far."""
    now = time.monotonic_ns()
    while any(0 < since <= now for since in oldest.by_process()):
        if time.monotonic_ns() - now > seconds * 1e9:
            return False
        await asyncio.sleep(FLUSH_SECONDS / 5)
    return True


class AccessLog:
    def __init__(
        self,
        config: NodeConfig,
        now: Callable[[], float] = time.time,
        count_use: Callable[[str, str], None] = lambda machine, token: None,
    ) -> None:
        self._now, self._count_use = now, count_use
        self.folder, self._budget = segments.folder_of(config), config.trail_bytes
        self.gaps: list[Gap] | None = None  # known once the mirror has caught up
        self._flushing = asyncio.Lock()
        self._is_writing = False  # some downloads, which are older than those that wait
        self._waiting: list[Noted] = []
        self._bytes = self._lost = 0
        self._waiting_since = 0  # when the first of those was noted (monotonic ns)
        self._segment, self._listed = Path(), set[bytes]()

    def note(self, request: web.Request, machine: str, digests: Iterable[bytes]) -> None:
        """Call it before sending. The digests may come one by one, or already joined."""
        self.record(machine, request.remote or "", request[GRANT], b"".join(digests))

    def record(
        self, machine: str, address: str, grant: Grant, joined: bytes, via: str = ""
    ) -> None:
        """Every download comes here, so that `keel who` and the use of tokens agree."""
        if joined:
            self._count_use(machine or address, grant.counted_as)
            self.add(f"{machine} {via}".lstrip() if via else machine, address, grant.name, joined)

    def add(self, machine: str, address: str, token: str, joined: bytes) -> None:
        if not joined:
            return
        if self._bytes > MAX_WAITING_BYTES:
            self.lose(1)
            return
        UNWRITTEN.inc()
        if not self._waiting:
            self._waiting_since = time.monotonic_ns()
            if not self._is_writing:
                UNWRITTEN_SINCE.set(self._waiting_since)
        self._bytes += len(joined) + VISIT_BYTES
        self._waiting.append((self._now(), machine, address, token, joined))

    def note_get(self, request: web.Request, digest: bytes) -> None:
        machine = request.headers.get(MACHINE_HEADER)
        if machine or "node" not in request[GRANT].scopes:  # else a peer is filling its cache
            name = unquote((machine or "").encode(errors="replace").decode())
            self.note(request, name[:255], [digest])

    async def run(self) -> None:
        await self.flush()  # even an empty log says since when it has been kept
        while True:
            await asyncio.sleep(FLUSH_SECONDS)
            if self._waiting or self._lost:
                await self.flush()

    async def flush(self) -> bool:
        """Returns whether the log now has, or counts as lost, all that was noted."""
        return await asyncio.shield(self._flush())

    async def _flush(self) -> bool:
        async with self._flushing:
            noted, lost = self._waiting, self._lost
            self._waiting, self._bytes, self._lost = [], 0, 0
            self._is_writing = bool(noted)
            try:
                await asyncio.to_thread(self.write, noted, lost)
            except OSError as error:
                if not lost:
                    log.error("cannot record who fetches: %s", error)
                self._lost += lost
                UNWRITTEN.inc(-len(noted))
                self.lose(len(noted))
            else:
                UNWRITTEN.inc(-len(noted) - lost)
            self._is_writing = False
            UNWRITTEN_SINCE.set(self._waiting_since if self._waiting else 0)
            return not (self._lost or self._waiting)

    def lose(self, downloads: int) -> None:
        self._lost += downloads
        UNWRITTEN.inc(downloads)  # the count has to be written in their place
        UNRECORDED.inc(downloads)

    def write(self, noted: list[Noted], lost: int) -> None:
        with segments.newest(self.folder, self._budget, self._now) as segment:
            if segment != self._segment or len(self._listed) > REMEMBERED_LISTS:
                self._segment, self._listed = segment, set()
            # A lockfile is installed again and again, so a segment spells each list out only once.
            lists, visits = {}, []
            for when, machine, address, token, digests in noted:
                hints = memoryview(digests).cast("Q")[::4].tobytes()
                name = sha256(hints).digest()[:8]
                if name not in self._listed:
                    lists[name] = hints
                visits.append(AccessRecord(int(when), machine, address, token, name))
            if visits or lost:
                segments.append(segment, RecordBatch(lists, msgspec.msgpack.encode(visits), lost))
            self._listed.update(lists)
