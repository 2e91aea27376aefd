"""Copying a mirror's install records to one other mirror, and holding them to their budget.

Copies keep a machine in the answer while its mirror is down, or once that is gone. They never make
an answer complete, since the last ones may not have been made.
"""

import asyncio
import zlib
from contextlib import suppress
from hashlib import sha256

from keelmirror.config import JOINED, Peer
from keelmirror.mirror.installs.database import FAILURES, InstallDatabase
from keelmirror.node.server import mirrors_of
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.installs import COPY, Copies, InstallRecord, MissingLists

PAUSE_SECONDS, LONGEST_PAUSE_SECONDS = 1, 30
PATIENCE = 10


class InstallUpkeep:
    """The main process's."""

    def __init__(self, database: InstallDatabase, catalog: SignedCatalog, caller: Caller) -> None:
        self._database, self._catalog, self._caller = database, catalog, caller
        self._partner = 0  # its rank. It keeps one for as long as that takes the copies

    async def prepare(self) -> None:
        """Call it before serving: the records say from when on they were kept."""
        with suppress(*FAILURES):  # a search reports that
            await asyncio.to_thread(self._database.prepare)

    async def run(self) -> None:
        failures = 0
        while True:
            await asyncio.sleep(min(PAUSE_SECONDS + failures, LONGEST_PAUSE_SECONDS))
            try:
                while await asyncio.to_thread(self._database.trim):
                    await asyncio.sleep(0.05)  # for the reports that wait
                await self._copy()
                failures = 0
            except (*NODE_FAILURES, *FAILURES):
                self._partner, failures = self._partner + 1, failures + 1

    async def _copy(self) -> None:
        while True:
            records, serial = await asyncio.to_thread(self._database.uncopied)
            if not (serial and (partners := self._partners())):
                return
            if records:
                await self._send(partners[self._partner % len(partners)].url, records)
            await asyncio.to_thread(self._database.mark_copied, serial)

    def _partners(self) -> list[Peer]:
        """First those that are there to stay, and that do not fail with this one's region."""
        me = self._catalog.config

        def rank(peer: Peer) -> tuple[bool, bool, bytes]:
            draw = sha256(f"{me.url} {peer.url}".encode()).digest()
            return peer.name.startswith(JOINED), peer.region == me.region, draw

        others = (it for it in mirrors_of(self._catalog) if it.url != me.url and it.name != me.name)
        return sorted(others, key=rank)

    async def _send(self, url: str, records: list[InstallRecord]) -> None:
        call = self._caller.call
        missing = await call(url, COPY, Copies(records), MissingLists, patience=PATIENCE)
        for name, record in {it.packages: it for it in records}.items():
            if name in missing.names and (packed := await asyncio.to_thread(self._packed, name)):
                await call(url, COPY, Copies([record], [packed]), MissingLists, patience=PATIENCE)

    def _packed(self, name: str) -> bytes | None:
        encoded = self._database.encoded_list(name)
        return encoded and zlib.compress(encoded, 1)
