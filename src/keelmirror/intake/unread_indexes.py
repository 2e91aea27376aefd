"""Asking upstream repositories for revoked digests that the catalog has no file of.

Any of them may be an index, whose platforms are to be stopped. A platform does not name its index.
"""

import asyncio
import logging
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import islice

from keelmirror.disk import replace_file
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.web import Absent
from keelmirror.node.lanes import each

log = logging.getLogger(__name__)

MAX_SOUGHT = 64  # the newest: each costs a request to every repository
MAX_LOOKED_AT = 2000  # of the revocations since the last look
REPOSITORIES_AT_ONCE, DIGESTS_AT_ONCE = 2, 4
LOOK_SECONDS, AWAITED_SECONDS, MAX_REST_SECONDS = 2.0, 30.0, 600.0


class UnreadIndexes:
    """`read` lists a repository's manifest with all that is in it, or raises Absent."""

    def __init__(
        self, reconciler: Reconciler, read: Callable[[Target, bytes], Awaitable[object]]
    ) -> None:
        self._reconciler, self._read = reconciler, read
        self._folder = reconciler.memory.folder / "sought"
        self._version, self._sought = 0, list[bytes]()  # the newest first
        self._answered: dict[Target, set[bytes]] = {}
        self._rests: dict[Target, tuple[float, float]] = {}  # after a failure: its end and length

    async def run(self) -> None:
        """For the platforms that were admitted before the revocation."""
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            if self._unknown():
                names = [*self._reconciler.signed_catalog.view().projects(f"{OCI.name}/")]
                await each(names, self._search_in_turn, REPOSITORIES_AT_ONCE)

    async def before_admitting(self, repository: Target) -> None:
        """A failure refuses no pull, since some registries answer 500 for a layer's digest."""
        with suppress(TimeoutError):
            async with asyncio.timeout(AWAITED_SECONDS):
                await self._search(repository)

    async def _search_in_turn(self, name: str) -> None:
        repository = Target(OCI.name, name.partition("/")[2])
        project = self._reconciler.project(repository)
        until, rest = self._rests.get(repository, (0, LOOK_SECONDS))
        if project and project.upstream and time.monotonic() >= until:
            self._rests.pop(repository, None)
            if not await self._search(repository):
                self._rests[repository] = time.monotonic() + rest, min(2 * rest, MAX_REST_SECONDS)
        await asyncio.sleep(0)

    async def _search(self, repository: Target) -> bool:
        """Returns whether it has now answered for all."""
        path, failed = self._folder / repository.prefix.hex(), False
        if (answered := self._answered.get(repository)) is None:
            answered = self._answered[repository] = set()
            with suppress(OSError, ValueError):
                answered.update(map(bytes.fromhex, path.read_text().split()))
        if not (waiting := [it for it in self._unknown() if it not in answered]):
            return True

        async def ask(digest: bytes) -> None:
            nonlocal failed
            if failed:
                return
            try:
                with suppress(Absent):
                    await self._read(repository, digest)
                answered.add(digest)
            except (KeelError, OSError) as error:
                log.warning("cannot ask %s for sha256:%s: %s", repository, digest.hex(), error)
                failed = True

        random.shuffle(waiting)  # so that one which always fails keeps no other from its turn
        await each(waiting, ask, DIGESTS_AT_ONCE)
        answered.intersection_update(self._sought)
        with suppress(OSError):  # it only saves requests after a restart
            self._folder.mkdir(exist_ok=True)
            replace_file(path, "\n".join(it.hex() for it in answered).encode(), sync=False)
        return not failed

    def _unknown(self) -> list[bytes]:
        if (view := self._reconciler.signed_catalog.view()).version != self._version:
            new = reversed(deque(view.tombstones(self._version), MAX_LOOKED_AT))
            digests = dict.fromkeys((*new, *self._sought))
            unknown = (
                it for it in digests if not any(file.digest == it for _, file in view.naming(it))
            )
            self._version, self._sought = view.version, list(islice(unknown, MAX_SOUGHT))
        return self._sought
