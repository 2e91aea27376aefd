"""Stopping the copies of a stopped file that upstream no longer serves, by the hash that it stated.

Stops go by SHA-256. Any other hash leads to one through a file of the catalog that has both.
"""

import asyncio
import logging
import time
from collections import defaultdict

from msgspec.structs import replace

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.saving import Saver
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry, State, decode_leaves
from keelmirror.wire.writes import AnyOp, Hashed, Take

log = logging.getLogger(__name__)

LOOK_SECONDS = 0.5
REST = 4  # times as long as a scan of the catalog has taken
APPLY_SECONDS = 30


class StatedHashes:
    """Its learners tell it of each such file again after a start."""

    def __init__(self, reconciler: Reconciler, saver: Saver) -> None:
        self._reconciler, self._saver = reconciler, saver
        # By stated hash: the files, each with its upstream, or None if it is unlisted.
        self._files = defaultdict[str, dict[Entry, str | None]](dict)
        self._unsought: set[str] = set()

    async def stand_in(self, file: Entry, source: str | None) -> None:
        """For a stopped file that could not be hashed. `source` is None if it has no entry."""
        if file.digest:
            if source is None:  # an entry's own has been passed on
                await self._save([_op(file, None, file.digest)])
        elif file.origin and not file.disputed and file not in self._files[file.origin]:
            self._files[file.origin][file] = source
            self._unsought.add(file.origin)

    async def meet(self, hashed: Entry) -> None:
        """Call it before an admission. Returns once the stops on these bytes are in the catalog."""
        if files := dict(self._files.get(hashed.origin, {})):
            lacking = (it for it in files.items() if self._is_lacking(*it))
            await self._save([_op(file, source, hashed.digest) for file, source in lacking])
            for file in files:
                self._files[hashed.origin].pop(file, None)

    def _is_lacking(self, file: Entry, source: str | None) -> bool:
        now = self._reconciler.known(Target.of(file)).entries.get(file.filename)
        return source is None or bool(now and not now.digest and now.origin == file.origin)

    async def _save(self, ops: list[AnyOp]) -> None:
        await self._reconciler.signed_catalog.briefly(APPLY_SECONDS, await self._saver.save(ops))

    async def run(self) -> None:
        while True:
            sought, self._unsought, began = self._unsought, set(), time.monotonic()
            try:
                for copy in await self._copies(sought) if sought else ():
                    await self.meet(copy)
            except KeelError as error:
                log.warning("cannot stop the copies of files that upstream has deleted: %s", error)
                self._unsought |= sought
            await asyncio.sleep(LOOK_SECONDS + REST * (time.monotonic() - began))

    async def _copies(self, hashes: set[str]) -> list[Entry]:
        """No key finds them. A view is kept only for one slice."""
        found: list[Entry] = []
        start, pace = b"", TimeSlicer()
        while True:
            for key, value in self._reconciler.signed_catalog.view().rows(b"", start):
                if key != start and pace.due():
                    start = key
                    break
                files = (it for it in decode_leaves(value) if type(it) is Entry)
                found += (it for it in files if it.origin in hashes and it.digest)
            else:
                return found
            await pace.rest()


def _op(file: Entry, source: str | None, digest: bytes) -> AnyOp:
    stated = replace(file, digest=digest, origin="", state=State.SEEN, manifest=None)
    if source is None:
        return Hashed(replace(stated, origin=f"sha256:{digest.hex()}"))
    return Take(stated, source)
