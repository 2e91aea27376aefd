"""Receiving a client's files: threads store and link them, and take turns with the layouts."""

import asyncio
import math
import os
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from queue import PriorityQueue
from threading import Lock

from keelmirror.client.transfer.downloads import Arrival
from keelmirror.errors import KeelError
from keelmirror.install.backlog import Backlog, Contents, Inflating, stated_size
from keelmirror.install.staging import Staging
from keelmirror.install.store import Package, Store
from keelmirror.install.threads import together
from keelmirror.install.trees.layout import (
    CannotStay,
    InstallerCommand,
    Layout,
    LockedArchive,
    TreeChanges,
    UnknownCompression,
    Unsupported,
)
from keelmirror.verify.digests import is_locked
from keelmirror.verify.leaves import Entry

# What one thread takes on in one go: so many packages, or archives of this size.
AT_ONCE = 32
REUSED_BYTES = 1 << 20
UNPACKED_BYTES = 256 << 10
MOST_CORES = 8  # each thread has its tarballs in memory

# Gives the same files, with the dates that their upstream states.
Redated = Callable[[Sequence[Entry]], Awaitable[list[Entry]]]


@dataclass
class Tree:
    """One layout's part of an install."""

    layout: Layout
    staging: Staging
    archives: list[LockedArchive] = field(default_factory=list)  # each names one file
    added: dict[int, Entry] = field(default_factory=dict)  # by position
    packages: list[Package] = field(default_factory=list)  # of those
    takes_spares: bool = False
    changes: TreeChanges = field(default_factory=TreeChanges)
    instead: Sequence[InstallerCommand] = ()  # if the layout has given up
    building: Awaitable[None] | None = None  # the layout's `work_beside`


class Stager:
    def __init__(self, trees: Sequence[Tree], store: Store, redated: Redated) -> None:
        self._trees, self._store, self._redated = trees, store, redated
        # Requests that must come last. They are made while the trees are finished.
        self.last_requests: list[Callable[[], Coroutine[None, None, object]]] = []
        self._archives = [(tree, archive) for tree in trees for archive in tree.archives]
        self.targets = [archive.target for _, archive in self._archives]
        self._by_project: dict[str, list[int]] = defaultdict(list)  # of those to lay
        for position, (_, archive) in enumerate(self._archives):
            if not archive.only_judged:
                self._by_project[archive.target.project].append(position)
        self._known: dict[tuple[str, str, str], list[int]] = {}
        self._cores = cores = min(len(os.sched_getaffinity(0)), MOST_CORES)
        self._threads = ThreadPoolExecutor(cores + 2)  # some only wait
        # The largest tarball arrives last, and must not queue behind the others.
        self._for_large = ThreadPoolExecutor(2 * cores)
        self._inflating = Inflating(len(self.targets))
        self._jobs: list[Future[None]] = []
        self._waiting: PriorityQueue[tuple[float, int, Callable[[], None]]] = PriorityQueue()
        self._numbers, self._turn = count(), Lock()
        store.stamp_key = max(store.stamp_key, *(it.layout.stamp_key for it in trees))  # npm's
        self._is_store_empty, self._backlog = store.is_empty(), Backlog(store.folder)
        self.entries: list[Entry] = []  # of all archives, once none of them is refused
        self.downloaded_files = self.downloaded_bytes = 0

    def close(self) -> None:
        """Waits for what the threads are in the middle of."""
        self._for_large.shutdown(wait=False, cancel_futures=True)
        self._threads.shutdown(cancel_futures=True)
        self._for_large.shutdown()

    def progress(self, files: int, size: int) -> None:
        self.downloaded_files += files
        self.downloaded_bytes += size

    def expects(self, position: int) -> bool:
        return not self._archives[position][1].only_judged

    async def select(self, entries: Sequence[Entry]) -> list[Entry]:
        answers, entries = [], [it for it in entries if it.project in self._by_project]
        if self._is_store_empty:  # so downloads need not wait for a thread
            return entries
        if self._store.spares and len(entries) > AT_ONCE:
            digests = {it.digest for it in entries}
            await asyncio.wrap_future(self._threads.submit(self._store.expect, digests))
        for_each_core = sum(it.size for it in entries) // (4 * self._cores)  # a few parts
        for part in _parts(entries, min(REUSED_BYTES, for_each_core)):
            lacking: Future[list[Entry]] = Future()
            lacking.set_running_or_notify_cancel()
            self._submit(math.inf, partial(self._reuse, part, lacking), part[0])  # downloads wait
            answers.append(asyncio.wrap_future(lacking))
        return [entry for each in await asyncio.gather(*answers) for entry in each]

    def take(self, arrivals: Sequence[Arrival]) -> None:
        contents = dict(arrivals)
        for part in _parts([*contents], UNPACKED_BYTES):
            if kept := self._backlog.keep(these := {it: contents[it] for it in part}):
                self._queue(part[0], kept, stated_size(these[part[0]]))
            else:
                self._submit(math.inf, partial(self._put_aside, part[0], these))

    async def prepare(self, files: Sequence[Sequence[Entry]]) -> None:
        for (_, archive), entries in zip(self._archives, files, strict=True):
            if len(entries) != 1:
                raise KeelError(
                    f"the lockfile does not say which file of {archive.target} it means"
                )
            self.entries.append(entries[0])
            if archive.laid_from and archive.laid_from != entries[0].digest:
                raise CannotStay
            if archive.only_judged and all(name == "sha256" for name, _ in archive.hashes):
                _check_hashes(archive, entries[0], {})
        owned = zip((tree for tree, _ in self._archives), self.entries, strict=True)
        if young := [(tree, it) for tree, it in owned if tree.layout.is_too_young(it)]:
            dated = zip(young, await self._redated([it for _, it in young]), strict=True)
            young = [(tree, it) for (tree, _), it in dated if tree.layout.is_too_young(it)]
        for job in self._jobs:  # which may add more
            if not job.done():
                await asyncio.wrap_future(job)
            job.result()
        for tree in self._trees:
            if tree.building and not tree.instead:
                await tree.building

        async def finish() -> None:
            await asyncio.wrap_future(self._threads.submit(self._finish, young))

        await together([*(it() for it in self.last_requests), finish()])

    def erase(self, digests: Sequence[bytes]) -> None:
        self._store.to_erase += digests

    def _submit(
        self, urgency: float, work: Callable[[], None], first: Entry | None = None, size: int = 0
    ) -> None:
        def in_room(entry: Entry) -> None:
            with self._inflating.room_for(entry, size):
                work()

        if first and self._inflating.is_large(first):
            self._jobs.append(self._for_large.submit(in_room, first))
            return
        self._waiting.put((-urgency, next(self._numbers), work))
        self._jobs.append(self._threads.submit(lambda: self._waiting.get_nowait()[2]()))

    def _queue(self, first: Entry, contents: Callable[[], Contents], size: int = 0) -> None:
        """With the size of the first once it is inflated, if that is known."""
        self._submit(first.size, lambda: self._unpack(contents()), first, size)

    # The rest runs in the threads.

    def _put_aside(self, first: Entry, contents: Contents) -> None:
        self._queue(first, self._backlog.put_aside(contents))

    def _positions(self, entry: Entry) -> list[int]:
        """Of the archives that it is the file of, and that are to be laid."""
        if (
            known := self._known.get(key := (entry.project, entry.version, entry.filename))
        ) is None:
            positions = self._by_project.get(entry.project, ())
            known = self._known[key] = [at for at in positions if self.targets[at].names(entry)]
        return known

    def _algorithms(self, entry: Entry) -> set[str]:
        archives = (self._archives[at][1] for at in self._positions(entry))
        return {name for archive in archives for name, _ in archive.hashes} - {"sha256"}

    def _reuse(self, entries: Sequence[Entry], lacking: Future[list[Entry]]) -> None:
        """Stage what the store has, once it has said what it lacks."""
        found: dict[Entry, Package] = {}
        entries = [*filter(self._positions, entries)]
        try:
            algorithms: dict[bytes, set[str]] = defaultdict(set)
            for entry in entries:
                algorithms[entry.digest] |= self._algorithms(entry)
            stored = self._store.find(algorithms, algorithms)
            for entry in entries:
                package = stored.get(entry.digest)
                if package and algorithms[entry.digest] <= package.hashes.keys():
                    found[entry] = package
        finally:
            lacking.set_result([entry for entry in entries if entry not in found])
        self._lay(found)

    def _unpack(self, contents: Contents) -> None:
        entries = [*filter(self._positions, contents)]
        try:
            packages = self._store.add_all(
                [(it, contents[it], self._algorithms(it)) for it in entries]
            )
        except UnknownCompression:
            if len(entries) == 1:
                self._hand_over(
                    entries[0], f"{entries[0].filename} is compressed by an unusual method"
                )
            else:
                for entry in entries:
                    self._unpack({entry: contents[entry]})
            return
        self._store.unpacked.extend(packages)
        self._lay(dict(zip(entries, packages, strict=True)))

    def _hand_over(self, entry: Entry, reason: str) -> None:
        with self._turn:
            for tree, _ in map(self._archives.__getitem__, self._positions(entry)):
                tree.instead = tree.instead or tree.layout.hand_over(reason).commands

    def _lay(self, packages: Mapping[Entry, Package]) -> None:
        with self._turn:
            for entry, package in packages.items():
                self._lay_one(entry, package)
            links = [(it.staging, link) for it in self._trees for link in it.staging.take_links()]
            entries = [it for tree in self._trees for it in tree.staging.take_entries()]
        stamps = self._store.link([link for _, link in links])
        for (staging, (_, placement, _)), stamp in zip(links, stamps, strict=True):
            staging.stamps[placement.to] = stamp
        self._store.add_entries(entries)
        for package in packages.values():
            package.release()

    def _lay_one(self, entry: Entry, package: Package) -> None:
        for position in self._positions(entry):
            tree, archive = self._archives[position]
            if position not in tree.added and not tree.instead:
                _check_hashes(archive, entry, package.hashes)
                tree.added[position] = entry
                tree.packages.append(package)
                try:
                    tree.layout.lay(archive, package, tree.staging)
                except Unsupported as unsupported:
                    tree.instead = unsupported.commands

    def _finish(self, young: Sequence[tuple[Tree, Entry]]) -> None:
        for tree in self._trees:
            if tree.building and not tree.instead:
                tree.layout.lay_built(tree.staging)
                self._store.link(tree.staging.take_links())
            if not tree.instead:
                if len(tree.added) != sum(not it.only_judged for it in tree.archives):
                    raise KeelError("the catalog changed during the install: try again")
                try:
                    for it in (entry for owner, entry in young if owner is tree):
                        raise tree.layout.hand_over(
                            f"{it.project}@{it.version} is under {tree.layout.least_age} old"
                        )
                    tree.changes = tree.layout.finish(tree.staging)
                    self._store.link(tree.staging.take_links())
                    self._store.add_entries(tree.staging.take_entries())
                    tree.staging.date_sources()
                    self._store.check_linked(tree.packages)
                    if path := tree.staging.obstacle(tree.changes):
                        raise tree.layout.hand_over(f"{path} is in a package's way")
                except Unsupported as unsupported:
                    tree.instead = unsupported.commands


def _parts(entries: Sequence[Entry], most_bytes: int) -> Iterator[list[Entry]]:
    """The largest first, since the last to end decides the time."""
    part, size = [], 0
    for entry in sorted(entries, key=lambda it: -it.size):
        part.append(entry)
        if len(part) == AT_ONCE or (size := size + entry.size) > most_bytes:
            yield part
            part, size = [], 0
    if part:
        yield part


def _check_hashes(archive: LockedArchive, entry: Entry, hashes: Mapping[str, bytes]) -> None:
    if not is_locked(archive.hashes, {**hashes, "sha256": entry.digest}):
        raise KeelError(
            f"{archive.target.release} does not match the lockfile's hash: the catalog's"
            f" {entry.filename} is other bytes than those that were locked"
        )
