"""Holding files that were admitted before their name was reserved, or given to another upstream.

The operator has said where such a name comes from, so a file from elsewhere may be a stranger's.
"""

import asyncio
import time
from hashlib import sha256

from keelmirror.ecosystems.linked import MANIFEST, is_linked, variants_below
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.errors import KeelError
from keelmirror.intake.addressed import AddressedRegistry
from keelmirror.intake.index import CatalogIndex
from keelmirror.intake.reconcile import KnownProject, Reconciler, admitted
from keelmirror.intake.saving import Saver
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Entry, HoldSource, HoldStatus, State
from keelmirror.verify.seals import COMPARISON_SETTINGS
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import Compared, Removal

RESERVED = "it came from an upstream, and its name is now reserved"
MISPLACED = "its name now belongs to another upstream, which is not known to have these bytes"
SETTING = "own names"  # a hash of the settings whose holds the catalog has
RULES = 2  # is hashed with them, so that a release that holds more goes through the catalog again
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
        mark = sha256(encode((*names, RULES))).hexdigest() if any(names) else ""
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
        claimed = [it for it in index.followed if self.has_claim(it) and not is_linked(it)]
        await each(claimed, hold, AT_ONCE)
        for repository in [it for it in index.followed if is_linked(it)]:
            await self._saver.save(self._image_ops(repository))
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
            if file.filename in names:
                ops += _holding(file, reason)
            elif _has_hold(file, MISPLACED):
                ops.append(Removal(str(Target.of(file))))
        return ops

    def _image_ops(self, repository: Target) -> list[Removal]:
        """No refresher follows images, so their holds also end here. Blobs go with manifests."""
        is_reserved, ops = self._reconciler.is_reserved(repository), []
        view = self._reconciler.signed_catalog.view()
        files = [
            it
            for _, it in view.leaves(repository.prefix)
            if type(it) is Entry and repository.names(it)
        ]
        files = [it for it in files if is_reserved or it.holds]
        # An index comes before its platforms, which its hold covers.
        for file in sorted(files, key=lambda it: -len(variants_below(view, Target.of(it)).digests)):
            if not (is_reserved and file.filename == MANIFEST):
                ops += [Removal(str(Target.of(file)))] * _has_hold(file, RESERVED)
            elif file.was_admitted and file.state is not State.REVOKED:
                ops += _holding(file, RESERVED)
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


def _has_hold(file: Entry, *reasons: str) -> bool:
    """Even one that a person has ended."""
    return any(it.source is HoldSource.REMOVAL and it.reason in reasons for it in file.holds)


def _holding(file: Entry, reason: str) -> list[Removal]:
    """A person who has overruled its removal upstream has not said whose file it is."""
    holds = [it for it in file.holds if it.source is HoldSource.REMOVAL]
    if _has_hold(file, RESERVED, MISPLACED) or any(it.status is HoldStatus.ACTIVE for it in holds):
        return []
    return [*[Removal(str(Target.of(file)))] * bool(holds), Removal(str(Target.of(file)), reason)]


async def _files_at(owner: Followed, project: Target, files: list[Entry]) -> dict[Target, Remote]:
    found: list[Remote] = []
    if isinstance(owner.registry, AddressedRegistry):
        for file in files:
            found += await owner.unless_denied(owner.registry.release(Target.of(file))) or ()
    elif page := await owner.page(project.project):
        found = page.files
    return {Target.of(it.seen): it for it in found}
