"""Copying the reports that a process takes to one other mirror.

Copies keep a machine in the answer while its mirror is down, or once that is gone. They never make
an answer complete, since the last ones may not have been made.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from hashlib import sha256

from keelmirror.config import JOINED, Peer
from keelmirror.node.server import mirrors_of
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.installs import COPY, MAX_MESSAGE, Copies, InstallRecord

PAUSE_SECONDS, LONGEST_PAUSE_SECONDS = 1, 10
PATIENCE = 5
MAX_UNCOPIED_BYTES = 16 << 20


def size_of(record: InstallRecord) -> int:
    """The most that it takes, in memory or in a message."""
    it = record.report
    return len(it.packages) + 4 * len(it.machine + it.folder + it.job + it.whole) + 500


class Copier:
    def __init__(self, catalog: SignedCatalog, caller: Caller, is_busy: Callable[[], bool]) -> None:
        self._catalog, self._caller, self._is_busy = catalog, caller, is_busy
        self._uncopied, self._bytes, self._added = deque[InstallRecord](), 0, asyncio.Event()
        self._partner = ""  # its URL. It stays for as long as it takes the copies
        self._rank = 0

    def add(self, records: list[InstallRecord]) -> None:
        if self._bytes < MAX_UNCOPIED_BYTES:
            self._uncopied += records
            self._added.set()
            self._bytes += sum(map(size_of, records))

    async def run(self) -> None:
        failures = 0
        while await self._added.wait():
            try:
                while not self._is_busy() and await self._copy_some():
                    pass
                failures = 0
            except NODE_FAILURES:
                self._partner, self._rank, failures = "", self._rank + 1, failures + 1
            if not self._uncopied:
                self._added.clear()
            await asyncio.sleep(min(PAUSE_SECONDS + failures / 4, LONGEST_PAUSE_SECONDS))

    async def _copy_some(self) -> bool:
        """Says whether more were waiting than a message takes."""
        some, size = list[InstallRecord](), 0
        for record in self._uncopied:
            some.append(record)
            if (size := size + size_of(record)) > MAX_MESSAGE // 4:
                break
        if url := self._current_partner():
            await self._caller.read(url, COPY, Copies(some), patience=PATIENCE)
        for _ in some:
            self._uncopied.popleft()
        self._bytes -= size
        return size > MAX_MESSAGE // 4 and bool(self._uncopied)

    def _current_partner(self) -> str:
        """First those that are there to stay, and that do not fail with this one's region."""
        me = self._catalog.config

        def rank(peer: Peer) -> tuple[bool, bool, bytes]:
            draw = sha256(f"{me.url} {peer.url}".encode()).digest()
            return peer.name.startswith(JOINED), peer.region == me.region, draw

        others = [it for it in mirrors_of(self._catalog) if it.url != me.url and it.name != me.name]
        if all(it.url != self._partner for it in others):
            self._partner = sorted(others, key=rank)[self._rank % len(others)].url if others else ""
        return self._partner
