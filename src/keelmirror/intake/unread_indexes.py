"""Asking upstream repositories for revoked digests that the catalog has no file of.

Any of them may be an index, whose platforms are to be stopped. A platform does not name its index.
"""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.web import Absent, Trouble
from keelmirror.node.lanes import each
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import tombstone_key

log = logging.getLogger(__name__)

NEWEST = 64  # digests that a first pull from a repository waits for
OLDER_IN_A_ROUND = 64  # requests, over all repositories: a feed may revoke 150,000 digests at once
REPOSITORIES_AT_ONCE, DIGESTS_AT_ONCE = 2, 4
LOOK_SECONDS, AWAITED_SECONDS, MAX_REST_SECONDS = 2.0, 30.0, 600.0
_SAVED_BYTES = 8  # of each digest that a repository has answered for


class UnreadIndexes:
    """`read` lists a repository's manifest with all that is in it, or raises Absent."""

    def __init__(
        self, reconciler: Reconciler, read: Callable[[Target, bytes], Awaitable[object]]
    ) -> None:
        self._reconciler, self._read = reconciler, read
        self._folder = reconciler.memory.folder / "sought"
        self._version, self._following = 0, asyncio.Lock()
        self._digests: list[bytes] = []  # the oldest first. A set of them is a bit for each
        self._places: dict[bytes, int] = {}  # in that list, by their starts
        self._answered: dict[Target, int] = {}
        self._rests: dict[Target, tuple[float, float]] = {}  # after a failure: its end and length
        self._older_left = 0

    async def run(self) -> None:
        """For the platforms that were admitted before the revocation."""
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            await self._follow()
            if self._digests:
                self._older_left = OLDER_IN_A_ROUND
                random.shuffle(repositories := self._repositories())
                await each(repositories, self._search_in_turn, REPOSITORIES_AT_ONCE)

    async def before_admitting(self, repository: Target) -> None:
        """A failure refuses no pull, since some registries answer 500 for a layer's digest."""
        with suppress(TimeoutError):
            async with asyncio.timeout(AWAITED_SECONDS):
                await self._follow()
                await self._search(repository, self._waiting(repository, 0))

    async def seek(self, digests: list[bytes]) -> list[bytes]:
        """For a command that has just revoked them. Gives those that are manifests upstream.

        Raises Trouble unless each is found, or every repository has answered for it.
        """
        catalog, troubles = self._reconciler.signed_catalog, list[str]()
        while not all(catalog.view().at(tombstone_key(it)) for it in digests):
            await asyncio.sleep(0.05)  # until the stop arrives, or the query's time is up
        await self._follow()

        waiting = [it for it in digests if it[:_SAVED_BYTES] in self._places]

        async def search(repository: Target) -> None:
            troubles.extend(await self._search(repository, waiting))

        await each(self._repositories(), search, 2 * REPOSITORIES_AT_ONCE)
        found = [*filter(self._is_known, digests)]
        if troubles and len(found) < len(digests):
            raise Trouble(troubles[0])
        return found

    def _repositories(self) -> list[Target]:
        names = self._reconciler.signed_catalog.view().projects(f"{OCI.name}/")
        found = (Target(OCI.name, it.partition("/")[2]) for it in names)
        return [
            it for it in found if (project := self._reconciler.project(it)) and project.upstream
        ]

    async def _search_in_turn(self, repository: Target) -> None:
        until, rest = self._rests.get(repository, (0, LOOK_SECONDS))
        if time.monotonic() >= until:
            self._rests.pop(repository, None)
            waiting = self._waiting(repository, self._older_left)
            self._older_left -= sum(map(self._is_older, waiting))
            before = self._answered[repository]
            if await self._search(repository, waiting) and self._answered[repository] == before:
                self._rests[repository] = time.monotonic() + rest, min(2 * rest, MAX_REST_SECONDS)
        await asyncio.sleep(0)

    def _is_older(self, digest: bytes) -> bool:
        return self._places[digest[:_SAVED_BYTES]] < len(self._digests) - NEWEST

    def _waiting(self, repository: Target, older: int) -> list[bytes]:
        """Those of the newest that it has yet to answer for, and so many of the others."""
        left, found = ~self._answers_of(repository) & ((1 << len(self._digests)) - 1), []
        while left and (older > 0 or left.bit_length() > len(self._digests) - NEWEST):
            found.append(self._digests[place := left.bit_length() - 1])
            left, older = left ^ (1 << place), older - self._is_older(found[-1])
        return found

    def _answers_of(self, repository: Target) -> int:
        if repository not in self._answered:
            bits = bytearray(len(self._digests) // 8 + 1)
            with suppress(OSError, ValueError):
                for line in (self._folder / repository.prefix.hex()).read_text().split():
                    if (place := self._places.get(bytes.fromhex(line)[:_SAVED_BYTES])) is not None:
                        bits[place // 8] |= 1 << place % 8
            self._answered[repository] = int.from_bytes(bits, "little")
        return self._answered[repository]

    async def _search(self, repository: Target, digests: list[bytes]) -> list[str]:
        """Returns why it has not answered for all."""
        troubles, answered = list[str](), list[bytes]()

        async def ask(digest: bytes) -> None:
            bit = 1 << self._places[start := digest[:_SAVED_BYTES]]
            if (
                len(troubles) > len(answered) + DIGESTS_AT_ONCE
                or self._answers_of(repository) & bit
            ):
                return
            try:
                with suppress(Absent):
                    if not self._is_known(digest):
                        await self._read(repository, digest)
            except (KeelError, OSError) as error:
                log.warning("cannot ask %s for sha256:%s: %s", repository, digest.hex(), error)
                troubles.append(str(error))
                return
            self._answered[repository] |= bit
            answered.append(start)

        try:
            # Shuffled, so that one which always fails keeps no other from its turn.
            await each(random.sample(digests, len(digests)), ask, DIGESTS_AT_ONCE)
        finally:
            if answered:
                with suppress(OSError):  # it only saves requests after a restart
                    self._folder.mkdir(exist_ok=True)
                    with (self._folder / repository.prefix.hex()).open("a") as file:
                        file.writelines(f"\n{it.hex()}" for it in answered)
        return troubles

    def _is_known(self, digest: bytes) -> bool:
        return bool(self._reconciler.signed_catalog.view().entries_of(digest))

    async def _follow(self) -> None:
        async with self._following:
            view, pace = self._reconciler.signed_catalog.view(), TimeSlicer()
            for digest in view.tombstones(self._version) if view.version != self._version else ():
                if digest[:_SAVED_BYTES] not in self._places and not view.entries_of(digest):
                    self._places[digest[:_SAVED_BYTES]] = len(self._digests)
                    self._digests.append(digest)
                if pace.due():
                    await pace.rest()
            self._version = view.version
