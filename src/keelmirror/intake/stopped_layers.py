"""Unpacking a stopped layer that only an upstream has, for the sake of other compressions."""

import asyncio
import tempfile
import time
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import pyzstd

from keelmirror.ecosystems.archives import hash_file
from keelmirror.ecosystems.oci.layers import unpacked_digest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.web import Trouble
from keelmirror.intake.work import Flights
from keelmirror.verify.leaves import Release, tombstone_key

ANSWER_SECONDS = 5  # after which the asker is told to ask again
KEPT_SECONDS = 30
UNPACKING_SECONDS = 600
AT_ONCE = 2


class StoppedLayers:
    """`download` writes a repository's blob to a path. Nothing of it is admitted or kept."""

    def __init__(
        self,
        reconciler: Reconciler,
        spool: Path,
        download: Callable[[Target, bytes, Path], Awaitable[None]],
    ) -> None:
        self._reconciler, self._spool, self._download = reconciler, spool, download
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
                            return await asyncio.to_thread(_unpacked, path, layer)
                except KeelError as error:
                    trouble = error
        if trouble:
            raise trouble
        return None


def _unpacked(path: Path, layer: bytes) -> bytes:
    if hash_file(path)[0].digest != layer:
        raise Trouble("upstream sends other bytes for it")
    deadline = time.monotonic() + UNPACKING_SECONDS
    try:
        with path.open("rb") as file:
            digest = unpacked_digest(file, lambda: time.monotonic() < deadline)
    except (OSError, EOFError, zlib.error, pyzstd.ZstdError) as error:
        raise Trouble(f"it cannot be unpacked: {error}") from None
    if not digest:
        raise Trouble(f"unpacking it takes over {UNPACKING_SECONDS} s")
    return digest
