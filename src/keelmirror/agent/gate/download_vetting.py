"""A cache stands in for a registry, so an installer takes a download from one only if the catalog
allows just that content. It may have come there without keel, or past the agent.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.caches import copies
from keelmirror.agent.caches.caches import OTHER
from keelmirror.agent.gate import downloads, local_repositories
from keelmirror.agent.gate.cached_archives import download_at, is_in_a_cache
from keelmirror.agent.gate.downloads import Download, call_of_reader, is_taking, taker_of
from keelmirror.agent.gate.verdicts import Verdicts
from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.install.comparing import read_file
from keelmirror.install.origins import OPTION
from keelmirror.toolchains import SUPPORT, file_hashes
from keelmirror.toolchains.cargo.scan.edits import edits_in, undo_edits
from keelmirror.verify.leaves import Entry, Project

_REMEMBERED = 100_000


class DownloadVetting:
    def __init__(self, verdicts: Verdicts) -> None:
        self._verdicts, self._service = verdicts, verdicts.service
        self._private = f"{(self._service.home / 'run/caches').resolve()}/"
        self._sound = set[bytes]()  # the stamps of the copies that were compared
        self._comparing = asyncio.Lock()

    def is_due(self, holding: Holding) -> bool:
        """Whether an unpacked package is to be vetted once a process uses it. This is quick."""
        if not (holding.pins and (taker := taker_of(holding.path))):
            return False
        if taker == "go":
            caches = self._service.caches
            return not (caches and any(map(caches.served_as, holding.pins[0].digests)))
        return taker == "cargo" or not self._is_private(holding.path)  # see `Restores`

    def is_due_by_maven(self, holding: Holding) -> bool:
        """Likewise, for a parent POM, a BOM or a program in a repository that is not keel's."""
        is_mavens = any(it.release and it.release.ecosystem == "maven" for it in holding.pins)
        return is_mavens and self.may_vet(holding.path)

    def _is_private(self, path: Path) -> bool:
        """The caches of programs that keel does not know are compared with nothing."""
        below = str(path).removeprefix(self._private)
        return below != str(path) and below.split("/")[1:2] != [OTHER]

    async def of_unpacked(
        self, holding: Holding, pid: int, proxy: str
    ) -> tuple[bool, Refusal | None]:
        """Whether that process is its installer, and then the refusal."""
        place, taker, call, download = holding.path, taker_of(holding.path), None, None
        with suppress(OSError):  # it has ended
            call = call_of_reader(pid, proxy)
        if not (call and is_taking(call, taker)):
            return False, None
        with suppress(*file_hashes.ERRORS):  # it is still being written
            download = await asyncio.to_thread(downloads.unpacked_download, holding, call)
        refusal = await self._refusal(place, download)
        if taker == "cargo" and holding.pins[0].digests and not refusal:
            refusal = await asyncio.to_thread(self._edit_in, holding)
        return True, refusal

    async def of_laid(self, holding: Holding) -> Refusal | None:
        """For what a pnpm with a store of its own has installed."""
        download = await asyncio.to_thread(downloads.laid_by_pnpm, holding)
        return await self._refusal(holding.path, download, "leave the choice of a store to keel")

    def may_vet(self, archive: Path) -> bool:
        return self._is_in_foreign_cache(archive) or local_repositories.may_be_artifact(archive)

    def _is_in_foreign_cache(self, archive: Path) -> bool:
        return not self._is_private(archive) and is_in_a_cache(archive)

    async def of_archive(
        self, path: Path, digest: bytes, pid: int, proxy: str, since: int, is_new: bool = False
    ) -> Refusal | None:
        """A private one came through the agent, or from a `file:` repository."""
        download, service = None, self._service
        if self._is_in_foreign_cache(path):
            download = await asyncio.to_thread(download_at, path, digest, pid, proxy, since, is_new)
        is_served = service.caches and service.caches.served_as(digest)
        if self.may_vet(path) and not (download or is_served):
            download = await asyncio.to_thread(
                local_repositories.taken_at, service.home, path, digest, pid, proxy
            )
        return await self._refusal(path, download)

    def _edit_in(self, crate: Holding) -> Refusal | None:
        if self._is_private(crate.path):
            undo_edits(crate.path)
        for path, _, _ in edits_in(crate.path):
            why, step = f"{path} differs from its archive", f"move {crate.path} away"
            return Refusal(str(crate.pins[0].release), Cause.REVOKED, "unsafe", why, step)
        return None

    async def _refusal(self, place: Path, it: Download | None, step: str = "") -> Refusal | None:
        try:
            if not (it and it.pin.release) or await self._is_allowed(place, it, it.pin.release):
                return None
        except Refused as error:
            if error.cause is not Cause.UNLISTED:
                return error.refusals[0]
        assert it and it.pin.release
        if it.is_local:
            why = "it comes from a `file:` address, and the catalog has no such file"
            step = f"import that folder, or pass {OPTION}"
            return Refusal(str(it.pin.release.release), Cause.UNLISTED, "unlisted", why, step)
        step = step or f"delete {place}, so that it is fetched through keel"
        if self._is_private(place) and (restores := self._service.restores):
            restores.note_foreign(it.pin.release.ecosystem, str(place))
            step = "start the installer by its name, so that it downloads through keel"
        why = f"the catalog allows no such file; it is in {place}"
        return Refusal(str(it.pin.release.release), Cause.UNLISTED, "unlisted", why, step)

    async def _is_admitted(self, file: Target, digest: bytes) -> bool:
        """Intake admits upstream's file only if that has these bytes."""
        client = self._service.client
        (leaves,) = await client.lookup([file], from_upstream=False)
        if any(type(it) is Entry and file.names(it) and it.was_admitted for it in leaves):
            return True
        return await client.upstream.admit_if(file, digest)

    async def _is_allowed(self, place: Path, download: Download, target: Target) -> bool:
        client, pin = self._service.client, download.pin
        if pin.digests and await self._verdicts.is_served(pin.digests[0]):
            return True
        if not client.is_fresh(client.head) and self._is_private(place):
            caches = self._service.caches  # a build that has begun goes on in an outage
            if download.is_private or (caches and any(map(caches.served_as, pin.digests))):
                return True
        if download.is_private:
            (leaves,) = await client.lookup([target.whole], from_upstream=False)
            if not any(type(it) is Project and not it.upstream for it in leaves):
                return True
        if download.is_local and not await self._is_admitted(target, pin.digests[0]):
            return False
        targets = [target]
        if pin.tags:  # so that no wheel of another platform is admitted
            (leaves,) = await client.lookup([target.whole])
            listed = [it for it in leaves if type(it) is Entry and target.names(it)]
            targets = [*map(Target.of, SUPPORT[target.ecosystem].finder().origins(pin, listed))]
        files = [
            it for each in await client.allowed(targets or [target], installed=True) for it in each
        ]
        if any(it.digest in pin.digests for it in files):
            return True
        async with self._comparing:
            if (stamp := copies.stamp_of(str(place))) in self._sound:
                return True
            for file in files:
                if download.is_from and not file.filename.endswith((".mod", ".info")):
                    with await read_file(client, file) as content, suppress(*file_hashes.ERRORS):
                        if await asyncio.to_thread(download.is_from, content):
                            self._sound = self._sound if len(self._sound) < _REMEMBERED else set()
                            self._sound.add(stamp)
                            return True
        return False
