"""Unpacking a stopped layer that only an upstream has, for the sake of other compressions."""

import asyncio
import tempfile
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.oci.layers import unpacked_digest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Damaged, KeelError
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.saving import Saver
from keelmirror.intake.web import Trouble
from keelmirror.intake.work import Flights
from keelmirror.verify.leaves import Release, tombstone_key
from keelmirror.wire.writes import Unpacked

ANSWER_SECONDS = 5  # after which the asker is told to ask again
KEPT_SECONDS = 30
AT_ONCE = 2


class StoppedLayers:
    """`download` writes a repository's blob to a path. Only its unpacked digest is kept."""

    def __init__(
        self,
        reconciler: Reconciler,
        saver: Saver,
        spool: Path,
        download: Callable[[Target, bytes, Path], Awaitable[None]],
    ) -> None:
        self._reconciler, self._spool, self._download = reconciler, spool, download
        self._saver = saver
        self._flights: Flights[bytes | None] = Flights(KEPT_SECONDS)
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def unpacked(self, layer: bytes) -> bytes | None:
        """Empty while it is at work, and None if no upstream's image has that layer."""
        catalog, key = self._reconciler.signed_catalog, tombstone_key(layer)
        while not Target(digest=layer).ruling(catalog.view().at(key)).stopped:
            await asyncio.sleep(0.05)  # until the stop arrives, or the query's time is up
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_SECONDS):
                return await self._flights.run(layer, lambda: self._unpack(layer))
        return b""

    async def _unpack(self, layer: bytes) -> bytes | None:
        users = (it for _, it in self._reconciler.signed_catalog.view().indexed(layer))
        trouble = None
        for repository in {Target.of(it).whole for it in users if type(it) is Release}:
            if (project := self._reconciler.project(repository)) and project.upstream:
                try:
                    async with self._turns:
                        with tempfile.NamedTemporaryFile(dir=self._spool) as spool:
                            await self._download(repository, layer, path := Path(spool.name))
                            unpacked = await asyncio.to_thread(_unpacked, path, layer)
                    await self._saver.save([Unpacked(layer, unpacked)])
                    return unpacked
                except KeelError as error:
                    trouble = error
        if trouble:
            raise trouble
        return None


def _unpacked(path: Path, layer: bytes) -> bytes:
    try:
        with path.open("rb") as file:
            return unpacked_digest(file, layer)
    except Damaged:
        raise Trouble("upstream sends other bytes for it") from None
    except OSError as error:
        raise Trouble(f"it cannot be unpacked: {error}") from None
