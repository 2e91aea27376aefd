"""Which of a project's versions later ones stand in for. See journal/what-pruning-may-take.md."""

from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Iterator
from itertools import pairwise
from typing import Any, NamedTuple

from keelmirror.authority.rules.unshared import IN_PARTS
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.counting import counting
from keelmirror.ecosystems.linked import is_linked
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.versions import ProjectVersions
from keelmirror.verify.leaves import KEY_BYTES, RELEASE_BYTES, AuditEvent, Entry, State

COPY_SECONDS = 30  # imported dates that are no further apart may be those of copying a folder
SAVE_SECONDS = 3600  # the longest pause within one import or large publish


class Act(NamedTuple):
    version: int = 0
    time: int = 0
    in_parts: bool = False


class LastActs:
    """Each version's last line of one action in the log, which is read only as far as needed."""

    def __init__(self, view: View, action: str) -> None:
        self._view, self._rows = view, view.acts(action)
        self._reached = float("inf")
        self.by_prefix: dict[bytes, Act] = {}

    def read(self, prefixes: set[bytes], since: float) -> Iterator[None]:
        waiting = {it for it in prefixes if it not in self.by_prefix}
        while waiting and self._reached >= since and (row := next(self._rows, None)):
            yield None
            for event in (it for it in self._view.at(row[1]) if isinstance(it, AuditEvent)):
                act = Act(event.version, event.time, event.detail.endswith(IN_PARTS))
                for at in range(0, len(event.keys), KEY_BYTES):
                    self.by_prefix.setdefault(prefix := event.keys[at : at + RELEASE_BYTES], act)
                    waiting.discard(prefix)
                self._reached = event.time


class Ranking:
    """Of some stored versions of one project, by their identities."""

    def __init__(
        self,
        found: ProjectVersions,
        names: list[str],
        is_whole: Callable[[str], bool],
        read: Callable[[Entry], bytes],
    ) -> None:
        """`is_whole` is False if a version's bytes are lost, or it bundles a stopped package."""
        self._found, self._counting = found, counting(found.project.ecosystem)
        self._files = files = {it: found.all[it].stored for it in names}
        self._spelled = {name: it[0].version for name, it in files.items()}
        self.dates = {name: max(file.published for file in it) for name, it in files.items()}
        self._sound = {it for it in names if self._is_unstopped(it) and is_whole(it)}
        parts = {name: {*map(self._counting.part, it)} - {""} for name, it in files.items()}
        needed = set[str]().union(*parts.values())
        # One without its jar or its zip is of no use, in a project that has those.
        self._usable = {it for it in self._sound if parts[it] == needed and not self._is_yanked(it)}
        retracted = self._counting.retracted([it for some in files.values() for it in some], read)
        self._usable -= {*map(found.identity, retracted)}

    def _is_unstopped(self, name: str) -> bool:
        version = self._found.all[name]
        release, files = version.release, [it for it in version.files if not it.dropped]
        if release and (release.state is State.REVOKED or release.unfinished):
            return False
        return not any(it.standing in (State.HELD, State.REVOKED) for it in files)

    def _has_notice(self, name: str) -> bool:
        release = self._found.all[name].release
        return bool(release and release.notice is not None)

    def _is_yanked(self, name: str) -> bool:
        return self._counting.yanks and self._has_notice(name)

    def defaults(self) -> set[str]:
        """What a plain install takes. npm passes over a deprecated version if it can."""
        unyanked = {it for it in self._sound if not self._is_yanked(it)}
        plain = {it for it in self._usable if not self._has_notice(it)}
        return {
            self._found.identity(version)
            for among in (unyanked, self._usable, plain)
            for version in self._counting.defaults(
                {self._spelled[it] for it in among}, self._found.leaf.tags
            )
        }

    def superseded(self, keep: int, publishes: LastActs) -> Generator[None, None, list[str]]:
        """Those that `keep` usable versions are newer than, or as many builds. Oldest first."""
        if not keep:
            return sorted(self.dates, key=self.dates.__getitem__)
        first, second = (self._behind(it, keep) for it in (yield from self._orders(publishes)))
        both = {*first} & {*second}
        return [it for it in first if it in both]

    def _behind(self, names: list[str], keep: int) -> list[str]:
        kept, releases, found = set[str](), set[str](), list[str]()
        builds = defaultdict[str, Counter[object]](Counter)
        for name in names:
            version = self._counting.counted_as(spelled := self._spelled[name])
            is_snapshot = self._counting.is_snapshot(spelled)
            variants = {*map(self._counting.variant, self._files[name])}
            if version in kept:
                is_superseded = all(builds[version][it] >= keep for it in variants)
            else:
                is_superseded = len(kept if is_snapshot else releases) >= keep
            if is_superseded:
                found.append(name)
                continue
            if name in self._usable:
                kept.add(version)
                releases.update([] if is_snapshot else [version])
            if name in self._sound and not self._is_yanked(name):
                builds[version].update(variants)
        return found[::-1]

    def _orders(self, publishes: LastActs) -> Generator[None, None, list[list[str]]]:
        """Newest first: by date, and within a second by the log. But what one command has saved
        goes by version, unless it has brought dates of its own.

        Another publish may have come during one such command or between two, so there are two.
        """
        dates, prefixes = self.dates, {name: _prefix(it[0]) for name, it in self._files.items()}
        pairs = pairwise(sorted(dates, key=dates.__getitem__))
        close = {it for a, b in pairs if dates[b] - dates[a] <= SAVE_SECONDS for it in (a, b)}
        if own := [
            it for it in close if not self._found.leaf.upstream or self._files[it][0].is_own
        ]:
            yield from publishes.read({prefixes[it] for it in own}, min(dates[it] for it in own))
        acts = {it: publishes.by_prefix.get(prefixes[it], Act()) for it in dates}
        saved, orders = {it: (dates[it], acts[it].version) for it in dates}, []
        for is_split in (False, True):
            places, last = dict(saved), None
            for name in sorted(saved, key=saved.__getitem__):
                is_imported = not is_linked(self._found.project) and self._files[name][0].inspected
                if is_imported or acts[name].in_parts:
                    gap = SAVE_SECONDS if abs(acts[name].time - dates[name]) <= 1 else COPY_SECONDS
                    if last and dates[name] - dates[last] <= gap:
                        places[name] = places[last]
                    last = name
                elif is_split:
                    last = None
            ranks = {name: (place, self._order(name)) for name, place in places.items()}
            orders.append(sorted(ranks, key=ranks.__getitem__, reverse=True))
        return orders

    def _order(self, name: str) -> tuple[bool, Any]:
        version = self._spelled[name]
        order = ecosystem(self._found.project.ecosystem).version_order(version)
        return order is not None, version if order is None else order


def _prefix(file: Entry) -> bytes:
    return Target.of(file).release.prefix
