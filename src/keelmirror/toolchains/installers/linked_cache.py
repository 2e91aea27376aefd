"""A second cache, from which an installer may link where it would otherwise have to copy.

An edit through a link changes the cache. So one command at a time has this cache, and its unpacked
packages are sealed before that command ends. Before the next use every byte is checked, and the
installer links again only if no tree has a link left. Otherwise it all moves to the cache that is
copied from. The unit is the whole cache, since uv links equal files of different wheels together.
"""

import fcntl
import os
import shutil
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import Event, Lock, Thread
from typing import TypeVar

import msgspec

from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError
from keelmirror.toolchains.installers.tagging import KEY_BYTES, Tagged, tag_files

T = TypeVar("T")
R = TypeVar("R")

FORMAT = 1
LINKED = "-linked"  # behind the name of the cache that is copied from
MANY = 20  # packages. Fewer are quickly copied, or fetched again
_PART_FILES = 300
_QUIET_SECONDS = 0.1
_CREATE = os.O_RDWR | os.O_CREAT
_SEALS, _BORROWER = ".seals", ".borrower"


class _Part(msgspec.Struct, array_like=True, gc=False):
    """Some files of one unpacked package."""

    package: str  # its folder, within the cache
    key: bytes
    paths: bytes
    tag: bytes = b""


class SecondCache(ABC):
    seals_early = False  # for an installer whose packages always appear in one step

    def __init__(self, copied: Path) -> None:
        self.folder, self._copied = copied.with_name(copied.name + LINKED), copied
        self._scratch = copied.with_name(f"{copied.name}-scratch")
        self._parts: list[_Part] = []
        self._sealing, self._looked_at = Lock(), set[str]()
        self._backdated: Callable[[Collection[str]], Iterable[str]] = lambda new: new

    @abstractmethod
    def unpacked(self, cache: Path) -> set[str]:
        """The packages' folders within one of the two caches."""

    @abstractmethod
    def watch_for_edits(self) -> Callable[[Collection[str]], Iterable[str]]:
        """As a command begins. The result gives those of its new packages in which a build or a
        script has changed a file and dated it back, as `cp -p` does.
        """

    def other_links(self) -> Iterable[Path]:
        """The folders in this cache that have further links to its files, and can be spared."""
        return ()

    def is_lent_to(self, environment: Path | None) -> bool:
        with suppress(OSError):
            return (self.folder / _BORROWER).readlink() == environment
        return False

    def lend(self, environment: Path, packages: int, ending: ExitStack) -> bool:
        """Whether a command may link so many packages from it, until `ending` is closed."""
        if not self.folder.exists() and len(self.unpacked(self._copied)) >= MANY:
            return False
        nearest = next(it for it in (environment, *environment.parents) if it.exists())
        # The check must not cost more than the copying that it saves.
        fits = len(self.unpacked(self.folder)) <= 2 * packages
        if not fits or nearest.stat().st_dev != self.folder.parent.stat().st_dev:
            self.hand_over()
            return False
        self.folder.mkdir(exist_ok=True)
        with ExitStack() as stack:
            if (lock := self._lock(stack)) is None:
                return False
            if not self._check():
                self._move(copying=True)
                return False
            (borrower := self.folder / _BORROWER).unlink(missing_ok=True)
            borrower.symlink_to(environment)
            fcntl.flock(lock, fcntl.LOCK_SH)
            self._backdated = self.watch_for_edits()
            stack.callback(self._end, ended := Event())
            if self.seals_early:
                Thread(target=self._seal_early, args=[ended], daemon=True).start()
            ending.push(stack.pop_all())
        return True

    def hand_over(self) -> None:
        """Move what is sound to the cache that is copied from, unless a command has it."""
        with ExitStack() as stack:
            if self.folder.exists() and self._lock(stack) is not None:
                self._move(copying=not self._check())

    def _lock(self, stack: ExitStack) -> int | None:
        """uv shares this lock while it runs, so it still holds once the agent has died."""
        stack.callback(os.close, lock := os.open(self.folder / ".lock", _CREATE, 0o666))
        with suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return lock
        return None

    def _check(self) -> bool:
        """Erase what is not as it was sealed. Says whether the rest has no links from outside."""
        _erase([*map(self._discard, self.other_links()), *self._scratch.glob("*")])
        parts: list[_Part] = []
        with suppress(OSError, KeelError, msgspec.DecodeError):
            sealed = unseal(FORMAT, (self.folder / _SEALS).read_bytes(), _SEALS)
            parts = msgspec.msgpack.decode(sealed, type=list[_Part])
        found = self._tag(parts)
        edited = {part.package for part, now in found if now.tag != part.tag}
        self._parts = [part for part in parts if part.package not in edited]
        _erase(
            self._discard(self.folder / it) for it in self.unpacked(self.folder) - self._sealed()
        )
        links = b"".join(now.links for part, now in found if part.package not in edited)
        numbers = memoryview(links).cast("Q").tolist()
        counts = dict(zip(numbers[::2], numbers[1::2], strict=True))
        return sum(counts.values()) == len(numbers) // 2

    def _sealed(self) -> set[str]:
        return {part.package for part in self._parts}

    def _tag(self, parts: Iterable[_Part]) -> list[tuple[_Part, Tagged]]:
        def tag(part: _Part) -> tuple[_Part, Tagged]:
            folder = os.fsencode(f"{self.folder}/{part.package}")
            return part, Tagged(*tag_files(folder, part.key, part.paths))

        return on_all_cores(tag, parts)

    def _seal_early(self, ended: Event) -> None:
        """Whenever no package has come for a moment, as while the installer builds or links."""
        before = self._sealed()
        with suppress(OSError):
            while not ended.wait(_QUIET_SECONDS):
                found = self.unpacked(self.folder)
                with self._sealing:
                    if found == before and not ended.is_set():
                        self._seal(found - self._looked_at)
                before = found

    def _end(self, ended: Event) -> None:
        ended.set()
        self.seal()
        with suppress(OSError):
            _erase_later(map(self._discard, self.other_links()))

    def seal(self) -> None:
        """What this leaves out is erased before the next use."""
        with self._sealing, suppress(OSError):
            self._seal(self.unpacked(self.folder))

    def _seal(self, packages: set[str]) -> None:
        self._looked_at |= packages
        if packages := packages - self._sealed():
            made = {it: (self.folder / it).stat().st_ctime_ns for it in packages}
            found = self._tag(part for it in packages for part in self._parts_of(it))
            edited = {*self._backdated(packages)}
            for part, now in found:
                part.tag = now.tag
                if not now.tag or now.newest > made[part.package]:
                    edited.add(part.package)
            self._parts = parts = [
                *self._parts,
                *(it for it, _ in found if it.package not in edited),
            ]
            replace_file(
                self.folder / _SEALS, seal(FORMAT, msgspec.msgpack.encode(parts)), sync=False
            )

    def _parts_of(self, package: str) -> Iterator[_Part]:
        paths = list(_files_in(os.fsencode(self.folder / package)))
        for start in range(0, len(paths), _PART_FILES):
            yield _Part(
                package, os.urandom(KEY_BYTES), b"".join(paths[start : start + _PART_FILES])
            )

    def _unused_name(self) -> Path:
        self._scratch.mkdir(exist_ok=True)
        return self._scratch / os.urandom(8).hex()

    def _discard(self, path: Path) -> Path:
        return path.rename(self._unused_name())

    def _move(self, *, copying: bool) -> None:
        def copy(package: str) -> None:
            # An edit may come first, or the disk be full, so it is the copy that is checked.
            parts, path = [it for it in self._parts if it.package == package], self.folder / package
            made = self._unused_name()  # by cp, since shutil takes several times as long
            subprocess.run(["cp", "-a", path, made], stderr=subprocess.DEVNULL, check=False)
            self._discard(path)
            if all(tag_files(bytes(made), it.key, it.paths)[0] == it.tag for it in parts):
                made.rename(path)

        on_all_cores(copy, list(self._sealed()) if copying else [])
        self._copied.mkdir(exist_ok=True)
        for path in sorted(self.folder.glob("[!.]*")):  # packages come before what points to them
            _merge(path, self._copied / path.name)
        self._discard(self.folder)
        _erase_later(self._scratch.glob("*"))


def _files_in(folder: bytes, start: bytes = b"") -> Iterator[bytes]:
    for it in list(os.scandir(folder)):
        if it.is_dir(follow_symlinks=False):
            yield from _files_in(it.path, b"%s%s/" % (start, it.name))
        else:
            yield b"%s%s\0" % (start, it.name)


def _merge(source: Path, to: Path) -> None:
    """What is there already stays."""
    if not os.path.lexists(to):
        with suppress(OSError):  # another installer has just made it
            source.rename(to)
    elif to.is_dir() and not (to.is_symlink() or source.is_symlink()):
        for path in list(source.iterdir()):
            _merge(path, to / path.name)


def _erase(folders: Iterable[Path]) -> None:
    for folder in list(folders):
        shutil.rmtree(folder, ignore_errors=True)


def _erase_later(folders: Iterable[Path]) -> None:
    Thread(target=_erase, args=[list(folders)], daemon=True).start()


def on_all_cores(work: Callable[[T], R], items: Iterable[T]) -> list[R]:
    """A future for each item would cost a third as much as checking a small package."""
    pending, found = iter([*enumerate(items)]), dict[int, R]()

    def take_turns(_: int) -> None:
        for at, item in pending:
            found[at] = work(item)

    with ThreadPoolExecutor(cores := len(os.sched_getaffinity(0))) as threads:
        list(threads.map(take_turns, range(cores)))
    return [found[at] for at in range(len(found))]
