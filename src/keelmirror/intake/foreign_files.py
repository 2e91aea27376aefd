"""Holding files that were admitted before their name was reserved, or given to another upstream.

The operator has said where such a name comes from, so a file from elsewhere may be a stranger's.
"""

import asyncio
import time
from hashlib import sha256

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.errors import KeelError
from keelmirror.intake.addressed import AddressedRegistry
from keelmirror.intake.index import CatalogIndex
from keelmirror.intake.reconcile import KnownProject, Reconciler, admitted
from keelmirror.intake.saving import Saver
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Entry, HoldSource
from keelmirror.verify.seals import COMPARISON_SETTINGS
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import Compared, Removal

RESERVED = "it came from an upstream, and its name is now reserved"
MISPLACED = "its name now belongs to another upstream, which is not known to have these bytes"
SETTING = "own names"  # a hash of the settings whose holds the catalog has
AT_ONCE = 16
START_SECONDS = 5  # for one project's comparison, after which its files are held until the next
DOWNLOAD_AGAIN_SECONDS = 600


class ForeignFiles:
    """The holds are those of a removal, so they end when their upstream is followed again."""

    def __init__(self, reconciler: Reconciler, registries: Registries, saver: Saver) -> None:
        self._reconciler, self._registries, self._saver = reconciler, registries, saver
        self._downloaded: dict[str, tuple[float, bytes]] = {}  # by URL: until when, a digest

    def has_claim(self, project: Target) -> bool:
        return self._reconciler.is_reserved(project) or self._registries.is_misplaced(project)

    async def hold_all(self, index: CatalogIndex) -> None:
        """After a change of the settings, so that no such file installs once intake serves."""
        config, catalog = self._reconciler.config, self._reconciler.signed_catalog
        names = config.reserved, config.upstream_names
        mark = sha256(encode(names)).hexdigest() if any(names) else ""
        saved = catalog.view().setting(COMPARISON_SETTINGS, SETTING) or b""
        if saved.decode() == mark:
            return

        async def hold(project: Target) -> None:
            known = self._reconciler.known(project)
            try:
                async with asyncio.timeout(START_SECONDS):
                    foreign = await self.among(project, known)
            except (KeelError, TimeoutError):
                foreign = admitted(known)
            await self._saver.save(self._ops(project, known, foreign))

        await index.update()
        await each(list(filter(self.has_claim, index.followed)), hold, AT_ONCE)
        await catalog.beat_at(await self._saver.save([Compared(SETTING, mark)]))

    async def hold(self, project: Target, known: KnownProject) -> int:
        """Returns the index of a beat, or 0. What cannot be compared is held until it can be."""
        try:
            foreign = await self.among(project, known)
        except KeelError:
            await self._saver.save(self._ops(project, known, admitted(known)))
            raise
        return await self._saver.save(self._ops(project, known, foreign))

    def _ops(self, project: Target, known: KnownProject, foreign: list[Entry]) -> list[Removal]:
        reason = RESERVED if self._reconciler.is_reserved(project) else MISPLACED
        names, ops = {it.filename for it in foreign}, []
        for file in admitted(known):
            reasons = [it.reason for it in file.holds if it.source is HoldSource.REMOVAL]
            if file.filename in names and not reasons:
                ops.append(Removal(str(Target.of(file)), reason))
            elif file.filename not in names and MISPLACED in reasons:
                ops.append(Removal(str(Target.of(file))))
        return ops

    async def among(self, project: Target, known: KnownProject) -> list[Entry]:
        """The admitted files that the name's own upstream lacks. Raises KeelError."""
        if not (files := admitted(known)) or self._reconciler.is_reserved(project):
            return files
        for owner in self._registries.owners(project):
            if theirs := await _files_at(owner, project, files):
                return [it for it in files if not await self._is_among(owner, theirs, it)]
        return files

    async def _is_among(self, owner: Followed, theirs: dict[Target, Remote], file: Entry) -> bool:
        if not (remote := theirs.get(Target.of(file))):
            return False
        if remote.is_comparable(file):
            return not remote.contradicts(file)
        until, digest = self._downloaded.get(remote.url, (0, b""))
        if digest != file.digest and time.monotonic() >= until:
            async with owner.registry.file(remote) as (found, _):
                digest = found.entry.digest
            self._downloaded[remote.url] = time.monotonic() + DOWNLOAD_AGAIN_SECONDS, digest
        return digest == file.digest


async def _files_at(owner: Followed, project: Target, files: list[Entry]) -> dict[Target, Remote]:
    found: list[Remote] = []
    if isinstance(owner.registry, AddressedRegistry):
        for file in files:
            found += await owner.unless_denied(owner.registry.release(Target.of(file))) or ()
    elif page := await owner.page(project.project):
        found = page.files
    return {Target.of(it.seen): it for it in found}
