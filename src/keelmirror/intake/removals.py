"""What an upstream's page shows to be missing, and what to have returned."""

import time
from collections import defaultdict
from collections.abc import Iterator

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import IndexPage, Remote
from keelmirror.errors import KeelError
from keelmirror.intake.reconcile import KnownProject, Reconciler, release_id
from keelmirror.intake.registry import Registry
from keelmirror.verify.leaves import Entry, HoldSource, HoldStatus, Release, State
from keelmirror.wire.writes import Removal

REMOVED = "removed upstream"
DOWNLOAD_AGAIN_SECONDS = 600  # for a file without a hash that had other bytes


def _was_removed(leaf: Entry | Release) -> bool:
    """Whether it has a removal's hold, even one that a person has ended."""
    return any(hold.source is HoldSource.REMOVAL for hold in leaf.holds)


def _is_overruled(release: Release) -> bool:
    holds = (it for it in release.holds if it.source is HoldSource.REMOVAL)
    return all(it.status is not HoldStatus.ACTIVE for it in holds)


def removed_in(known: KnownProject) -> frozenset[Target]:
    leaves: list[Entry | Release] = [*known.releases.values(), *known.entries.values()]
    return frozenset(Target.of(it) for it in leaves if _was_removed(it))


def missing_from(known: KnownProject, page: IndexPage) -> Iterator[Target]:
    """The releases, or else single files, that a page lacks and that have no such hold yet."""
    releases = {release_id(each) for each in page.files}
    names = page.named | {each.filename for each in page.files}
    for entry in known.entries.values():
        if entry.state is State.REVOKED or entry.filename in names or entry.version in page.named:
            continue
        release = known.releases.get(release_id(entry))
        if not (_was_removed(entry) or (release and _was_removed(release))):
            yield Target.of(entry) if release_id(entry) in releases else Target.of(entry).release


class Returns:
    """An admitted file has returned only with its own bytes, since those are what would install."""

    def __init__(self, reconciler: Reconciler, registry: Registry) -> None:
        self._reconciler, self._registry = reconciler, registry
        self._other_until: dict[Target, float] = {}

    async def ops(self, known: KnownProject, page: IndexPage) -> tuple[list[Removal], bool]:
        """The ops for one write, and whether the same page might give others later."""
        releases = {key: it for key, it in known.releases.items() if _was_removed(it)}
        back, unsettled = set[str](), False  # file names
        returned = set[str]()  # releases
        unsure = dict(page.unsure)
        for remote in (it for it in page.files if it.version not in unsure):
            entry, key = known.entries.get(remote.filename), release_id(remote)
            if key in releases or (entry and _was_removed(entry)):
                same = await self._has_its_bytes(remote, entry) if entry else True
                unsettled |= same is None
                if same:
                    back.add(remote.filename)
                    returned.add(key)
        ends: list[Entry | Release] = []
        left_behind = defaultdict[str, list[Entry]](list)
        for name, entry in known.entries.items():
            if _was_removed(entry):
                ends += [entry] * (name in back)
            elif name not in back and entry.state is not State.REVOKED:
                left_behind[release_id(entry)].append(entry)
        holds = []
        for key in returned & releases.keys():
            # A person's word for the release goes on covering the files that are still missing.
            if not (left_behind[key] and _is_overruled(releases[key])):
                holds += [Removal(str(Target.of(it)), REMOVED) for it in left_behind[key]]
                ends.append(releases[key])
        return [*holds, *(Removal(str(Target.of(it))) for it in ends)], unsettled

    async def _has_its_bytes(self, remote: Remote, entry: Entry) -> bool | None:
        """None where only another download can tell that it has them."""
        if not (entry.is_stored or entry.deletion):
            return True
        if remote.is_comparable(entry):
            return not remote.contradicts(entry)
        if time.monotonic() < self._other_until.get(target := Target.of(entry), 0):
            return None
        try:
            async with self._registry.file(remote) as (found, _):
                digest = found.entry.digest
        except KeelError as error:
            text = f"{target} is listed again, and stays held until it can be compared: {error}"
            self._reconciler.memory.alert(f"uncompared {target}", text)
            return None
        self._other_until.pop(target, None)
        if digest == entry.digest:
            return True
        self._reconciler.note_changed(remote, entry)
        self._other_until[target] = time.monotonic() + DOWNLOAD_AGAIN_SECONDS
        return None
