"""Packages, by their archives' digests. Plain archives stay as they came, and others are unpacked.

Nothing here is synced, and nothing is believed: every byte is checked before each use, or before a
spare folder is made of it. That one check covers edits through a tree's links, power cuts, and
caches that were saved and restored.
"""

import fcntl
import hashlib
import os
import re
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import nullcontext, suppress
from functools import partial
from mmap import PROT_READ, mmap
from pathlib import Path
from threading import Semaphore
from typing import Self, TypeVar

from keelmirror.client.transfer.budget import Unit
from keelmirror.disk import locked
from keelmirror.ecosystems.archive_files import STREAMED_BYTES, pieces_of
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.install.store import files, packed
from keelmirror.install.store.package import (
    UNFINISHED,
    Package,
    StoreChanged,
    StoreFull,
    Table,
    discard,
    remove,
    store_error,
    unfinished,
)
from keelmirror.install.store.spares import SPARES, PackageUse, SparePackage, Spares
from keelmirror.install.trees.formats import LOCKFILES
from keelmirror.install.trees.layout import Placement, UnknownCompression
from keelmirror.verify.leaves import Entry

__all__ = ["Package", "Store"]

KIND = "packages"  # in the disk budget
IN_USE = "in-use.lock"
ESTIMATE = "estimate"  # the home's bytes when last measured, and a "+" before each growth since
BATCH_FILES = 500
MOST_THREADS = 12  # each has what it inflates in memory
HUGE_AT_ONCE = 2  # of those, the threads that inflate a file of over STREAMED_BYTES
# Left free for the client's own state. It is more than all threads' batches of small tarballs.
RESERVE_BYTES = 8 << 20
CLOCK_STEP_NS = 2 * 10**9  # the coarsest in which a file system keeps times
_STORED = re.compile(r"[0-9a-f]{64}(\.tgz)?")

Archive = tuple[Entry, bytes | memoryview | Path, Collection[str]]  # with the hashes to make of it
T = TypeVar("T")
R = TypeVar("R")
Job = TypeVar("Job", files.Check, files.Placing, files.NewEntry, files.Move)


class Store:
    """To add, find or link, enter it. Many processes may, and nothing is erased meanwhile."""

    def __init__(
        self, home: Path, spares: Spares | None = None, threads: int = 0, timeout: float = 30
    ) -> None:
        self._timeout = timeout
        self._folder, self.spares = str(home / "store"), spares
        self.spares_go_to = ""  # a folder of the install's own, in which they are checked
        self._thread_count = threads or min(len(os.sched_getaffinity(0)), MOST_THREADS)
        self.to_erase: list[bytes] = []  # on leaving, unless another install is in it then
        self.unpacked: list[Package] = []  # which count towards the estimate on leaving
        self.keeps_reserve = False
        self._huge_turns = Semaphore(HUGE_AT_ONCE)
        self.stamp_key = b""  # with one, linking adds up the stamps of folders

    @property
    def folder(self) -> str:
        return self._folder

    def __enter__(self) -> Self:
        try:
            os.makedirs(self._folder, exist_ok=True)
            self._lock = os.open(f"{self._folder}/{IN_USE}", os.O_RDONLY | os.O_CREAT, 0o666)
        except OSError as error:
            raise store_error(f"write to {self._folder}", error) from None
        try:
            self._share_lock()
            os.mkdir(probe := unfinished(self._folder))
            self._mode = os.stat(probe).st_mode & 0o777  # os.umask would change it for every thread
            os.rmdir(probe)
        except OSError as error:
            os.close(self._lock)
            raise store_error(f"write to {self._folder}", error) from None
        self._threads = ThreadPoolExecutor(self._thread_count)
        return self

    def _share_lock(self) -> None:
        deadline = time.monotonic() + self._timeout
        while True:
            with suppress(BlockingIOError):
                return fcntl.flock(self._lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            if time.monotonic() > deadline:
                raise TimeoutError(0, f"another process has been erasing for {self._timeout:g} s")
            time.sleep(0.01)

    def __exit__(self, *_: object) -> None:
        self._threads.shutdown()
        if self.spares and self.spares_go_to:
            # Removing each emptied folder can wait for the disk, so the agent does that later.
            with suppress(OSError):
                used = unfinished(f"{self._folder}/{SPARES}")
                os.rename(f"{self.spares_go_to}/{SPARES}", used)
                self.spares.used.append(used)
        if size := sum(it.table.size for it in self.unpacked):
            # Their archives and their bytecode may each take as much again.
            with suppress(OSError), open(f"{self._folder}/{ESTIMATE}", "ab") as file:
                file.write(b"+%d" % (3 * size))
        os.close(self._lock)
        if self.to_erase:
            self.erase(self.to_erase)

    def _spread(self, work: Callable[[T], R], items: Sequence[T]) -> list[R]:
        """On all cores. None is still under way when this returns or raises."""
        if min(len(items), self._thread_count) < 2:
            return [work(it) for it in items]
        jobs = [self._threads.submit(work, it) for it in items]
        wait(jobs)
        return [job.result() for job in jobs]

    def _in_batches(
        self, work: Callable[[tuple[Job, ...]], list[R]], jobs: list[Job]
    ) -> Iterator[R]:
        batches: list[list[Job]] = []
        count = BATCH_FILES
        for job in jobs:
            if count >= BATCH_FILES:
                batches.append([])
                count = 0
            batches[-1].append(job)
            count += job.cost
        return (it for each in self._spread(work, [tuple(it) for it in batches]) for it in each)

    def _load(self, digest: bytes) -> Package | None:
        return Package.load(f"{self._folder}/{digest.hex()}", digest)

    def find(
        self, digests: Collection[bytes], algorithms: Mapping[bytes, Collection[str]] = {}
    ) -> dict[bytes, Package]:
        """Those that are here, and just as they were stored. An unpacked one may lack hashes."""
        spares = self.spares.take(digests, self.spares_go_to, self.stamp_key) if self.spares else []
        found: dict[bytes, Package] = {it.digest: it for it in spares}
        if others := {it: algorithms.get(it, ()) for it in digests if it not in found}:
            found |= {it.digest: it for it in packed.load(self._folder, others)}
        packages = [it for digest in digests if digest not in found and (it := self._load(digest))]
        # One without files only keeps an sdist's place, whose bytes may be a tarball of npm's too.
        packages = [it for it in packages if any(part.paths for part in it.table.parts)]
        spoiled = self._spoiled(packages)
        return found | {it.digest: it for it in packages if it not in spoiled}

    def expect(self, digests: Collection[bytes]) -> None:
        """These are about to be looked for."""
        if self.spares and self.spares_go_to:
            self.spares.gather(digests, f"{self._folder}/{SPARES}", self.spares_go_to)

    def _spoiled(self, packages: Iterable[Package]) -> set[Package]:
        checks = [(it, check) for it in packages for check in it.checks()]
        results = self._in_batches(files.check_files, [check for _, check in checks])
        return {it for (it, _), sound in zip(checks, results, strict=True) if not sound}

    def check_linked(self, packages: Iterable[Package]) -> None:
        """A staged tree has the very files of the new ones, and so any damage done to them here."""
        for package in self._spoiled(it for it in packages if it.is_new):
            raise StoreChanged(package)

    def make_spare(self, use: PackageUse) -> None:
        """Unless an install is under way, or the package is gone or has been edited."""
        assert self.spares
        with self.spares.making:
            if self.spares.installs:
                return
            archive = next(packed.load(self._folder, {use.digest: use.algorithms}), None)
            if not (package := archive or self._load(use.digest)):
                return
            discard(folder := f"{self._folder}/{SPARES}/{use.digest.hex()}")
            with suppress(FileNotFoundError):
                spare = SparePackage(package, use, folder, self._mode)
                spare.fill()
                if all(spare.stamp) and package.is_sound():  # last, so that it covers the rest
                    package.release()
                    self.spares.ready[use.digest] = spare
                    return
            remove(folder)

    def can_move_to(self, folder: str) -> bool:
        """Whether a folder that is made here can go there, and is like one that is made there."""
        os.mkdir(ours := unfinished(self._folder))
        try:
            files.move_folders(
                (files.Move(*map(os.fsencode, (ours, moved := unfinished(folder)))),)
            )
        except OSError:
            os.rmdir(ours)
            return False
        try:
            return _inherited(moved) == _inherited(folder)
        finally:
            os.rmdir(moved)

    def add_all(self, archives: Sequence[Archive]) -> list[Package]:
        """Their contents are verified already."""
        try:
            if self.keeps_reserve and (disk := os.statvfs(self._folder)).f_blocks:
                needed = RESERVE_BYTES + sum(it.size for it, _, _ in archives)
                if disk.f_bavail * disk.f_frsize < needed:
                    raise StoreFull(f"the disk of {self._folder} is almost full")
            sources = {
                it: (it.digest, Table(Target.of(it), {}), _view(content), algorithms)
                for it, content, algorithms in archives
                if it.ecosystem in ("npm", "pypi")
            }
            found = dict(zip(sources, packed.add(self._folder, [*sources.values()]), strict=True))
        except OSError as error:
            raise store_error(f"store archives in {self._folder}", error) from None
        return [found.get(it[0]) or self.unpack(*it) for it in archives]

    def unpack(
        self, entry: Entry, content: bytes | memoryview | Path, algorithms: Collection[str]
    ) -> Package:
        try:
            view = _view(content)
            archive = LOCKFILES[entry.ecosystem].unpack(view, self._folder)
            hashes = {name: _hash(name, view) for name in algorithms}
            folder, table = f"{self._folder}/{entry.digest.hex()}", Table(Target.of(entry), hashes)
            return Package.write(folder, entry.digest, table, archive, self._spread)
        except KeelError as error:
            kind = UnknownCompression if isinstance(error, UnknownCompression) else KeelError
            raise kind(f"{entry.filename} cannot be installed: {error}") from None
        except OSError as error:
            raise store_error(f"store {entry.filename} in {self._folder}", error) from None

    def link(self, jobs: Sequence[tuple[Package, Placement, str]]) -> list[tuple[int, int]]:
        """Put each package's files in a folder, which is made if need be.

        Gives for each job that folder's inode, or else 0, and the terms of its stamp for them.
        """
        moves, placings, stamps = [], [], [(-1, 0)] * len(jobs)
        for at, (package, placement, to) in enumerate(jobs):
            package.placements.append(placement)
            if spare := package.take_spare(placement):
                moves.append(files.Move(spare[0], os.fsencode(to.rstrip("/"))))
                stamps[at] = spare[1:]
            else:
                parts = package.placings(placement, to, self._mode, self.stamp_key)
                placings += [(at, it) for it in parts]
        try:
            self._in_batches(files.move_folders, moves)
        except OSError:
            raise StoreChanged from None  # without spares, any lasting trouble gets its name
        try:
            results = self._in_batches(self._place, [placing for _, placing in placings])
        except OSError as error:
            raise KeelError(
                f"cannot fill {os.fsdecode(error.filename or 'the tree')}: {error.strerror}"
            ) from None
        copied_late = set()
        for (at, _), placed in zip(placings, results, strict=True):
            package = jobs[at][0]
            if not placed:
                package.check_unplaced(are_all=True)  # which names the file
                raise StoreChanged(package)
            changed, inode, terms = placed
            stamps[at] = stamps[at][0] and inode, (stamps[at][1] + terms) % (1 << 64)
            if changed > package.known_at - CLOCK_STEP_NS:
                copied_late.add(package)
        for package, _, _ in jobs:
            package.check_unplaced()
        # What another tree has a link to could be edited between its check and its copy.
        for package in copied_late:
            if not package.is_sound():
                raise StoreChanged(package)
        return stamps

    def _place(self, jobs: tuple[files.Placing, ...]) -> list[files.Placed | None]:
        is_huge = jobs[-1].cost * files.FILE_COST > STREAMED_BYTES  # which ends its batch
        with self._huge_turns if is_huge else nullcontext():
            return files.link_files(jobs)

    def add_entries(self, entries: list[files.NewEntry]) -> None:
        """Make a tree's own links and commands, on the same threads."""
        try:
            self._in_batches(files.add_entries, entries)
        except OSError as error:
            raise KeelError(
                f"cannot make {os.fsdecode(error.filename or 'a command')}: {error.strerror}"
            ) from None

    def is_empty(self) -> bool:
        with os.scandir(self._folder) as entries:
            return not any(_STORED.fullmatch(it.name) for it in entries)

    def digests(self, inner: str = "") -> list[bytes]:
        return [*{bytes.fromhex(it[:64]) for it in self._names(inner) if _STORED.fullmatch(it)}]

    def targets(self, digests: Iterable[bytes]) -> dict[bytes, Target]:
        return {it: table.archive for it in digests if (table := self._table(it))}

    def _table(self, digest: bytes) -> Table | None:
        if table := packed.header_of(packed.path_of(self._folder, digest)):
            return table
        return package.table if (package := self._load(digest)) else None

    def _names(self, inner: str = "") -> list[str]:
        with suppress(FileNotFoundError):
            return os.listdir(f"{self._folder}/{inner}")
        return []

    def erase(self, digests: Iterable[bytes]) -> bool:
        """False, with nothing erased, while an install may be using them."""
        return self._discard([it for digest in digests for it in self._folders(digest.hex())])

    def _folders(self, name: str) -> list[str]:
        return [f"{self._folder}/{it}" for it in (f"{SPARES}/{name}", name, name + packed.SUFFIX)]

    def discard_spares(self) -> bool:
        """Likewise."""
        return not os.path.isdir(folder := f"{self._folder}/{SPARES}") or self._discard([folder])

    def units(self) -> Iterator[Unit]:
        """For the disk budget. Spares, and what a kill left unfinished, are the first to go."""
        spares, spare_bytes = {*self._names(SPARES)}, 0
        for name in (names := {*self._names()}):
            folder = f"{self._folder}/{name}"
            with suppress(FileNotFoundError):
                if _STORED.fullmatch(name) and name.endswith(packed.SUFFIX):
                    table, it = packed.header_of(folder), os.lstat(folder)
                    erase = partial(self._discard, self._folders(name[:64]))
                    shown, used = (str(table.archive), it.st_mtime) if table else (name, 0)
                    beside = (
                        _measure(folder.removesuffix(packed.SUFFIX))[1] if name[:64] in names else 0
                    )
                    yield Unit(KIND, shown, it.st_size + 2048 + beside, used, erase)
                    spare_bytes += table.size if table and name[:64] in spares else 0
                elif name + packed.SUFFIX in names:  # which it goes with
                    continue
                elif name.startswith(UNFINISHED) or _STORED.fullmatch(name):
                    erase = partial(self._discard, self._folders(name))
                    yield (unit := Unit(KIND, *_measure(folder), erase))
                    spare_bytes += unit.size * (name in spares)
        if spares:
            yield Unit(KIND, "spare folders", spare_bytes, 0, self.discard_spares)

    def estimate(self) -> list[int]:
        """The home's bytes when they were last measured, and about what each install has added."""
        try:
            terms = Path(self._folder, ESTIMATE).read_bytes().split(b"+")
        except OSError:
            return [0]
        return [int(it[:20]) if it.isdigit() else 0 for it in terms]

    def note_measured(self, size: int) -> None:
        with suppress(OSError):
            (path := Path(self._folder, ESTIMATE)).unlink(missing_ok=True)
            if size:
                path.write_bytes(b"%d" % size)

    def _discard(self, folders: Sequence[str]) -> bool:
        try:
            with locked(Path(self._folder, IN_USE), wait=False):
                for folder in folders:
                    discard(folder)
        except BlockingIOError:
            return False
        return True


def _measure(folder: str) -> tuple[str, int, float]:
    """Its name, its size and its last use."""
    name = os.path.basename(folder)
    if not (package := Package.load(folder, b"")) or name.startswith(UNFINISHED):
        paths = (f"{parent}/{it}" for parent, _, names in os.walk(folder) for it in names)
        return name, 4096 + sum(os.lstat(path).st_blocks * 512 for path in paths), 0
    used = os.stat(folder).st_mtime
    attached = (Package.load(str(it), b"") for it in Path(folder).glob("attached-*"))
    return (
        str(package.table.archive),
        package.table.size + sum(it.table.size for it in attached if it),
        used,
    )


def _inherited(folder: str) -> object:
    """What a new folder gets from its parent: a group, access lists and labels."""
    status, attributes = os.stat(folder), {}
    with suppress(OSError):
        attributes = {name: os.getxattr(folder, name) for name in os.listxattr(folder)}
    return status.st_mode, status.st_gid, attributes


def _hash(algorithm: str, content: memoryview) -> bytes:
    state = hashlib.new(algorithm)
    for piece in pieces_of(content):
        state.update(piece)
    return state.digest()


def _view(content: bytes | memoryview | Path) -> memoryview:
    if not isinstance(content, Path):
        return memoryview(content)
    with content.open("rb") as file:
        return memoryview(mmap(file.fileno(), 0, prot=PROT_READ))
