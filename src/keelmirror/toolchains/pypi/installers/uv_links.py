"""A second cache, from which uv may link where it would otherwise have to copy.

An edit through a link changes the cache. So one command at a time has this cache, and its unpacked
wheels are sealed when that command ends. Before the next use every byte is checked, and uv links
again only if no environment has a link left. Otherwise it all moves to the cache that uv copies
from. The unit is the whole cache, since uv links equal files of different wheels to each other.
"""

import fcntl
import os
import shutil
import subprocess
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import Thread
from typing import TypeVar

import msgspec

from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError
from keelmirror.toolchains.installers.tagging import KEY_BYTES, Tagged, tag_files
from keelmirror.toolchains.pypi.scan.record_file import RecordFile

T = TypeVar("T")
R = TypeVar("R")

FORMAT = 1
COPIED, LINKED, SCRATCH = "uv", "uv-linked", "uv-scratch"  # in the ecosystem's folder
MANY = 20  # packages. Fewer are quickly copied, or fetched again
_PART_FILES = 300
_CREATE = os.O_RDWR | os.O_CREAT
_SEALS, _BORROWER = ".seals", ".borrower"


class _Part(msgspec.Struct, array_like=True, gc=False):
    """Some files of one unpacked wheel."""

    wheel: str  # its folder, within the cache
    key: bytes
    paths: bytes
    tag: bytes = b""


class LinkedCache:
    def __init__(self, cache: Path) -> None:
        self.folder, self._copied = cache / LINKED, cache / COPIED
        self._scratch = cache / SCRATCH
        self._parts: list[_Part] = []

    def is_lent_to(self, environment: Path | None) -> bool:
        with suppress(OSError):
            return (self.folder / _BORROWER).readlink() == environment
        return False

    def lend(self, environment: Path, packages: int, ending: ExitStack) -> bool:
        """Whether a command may link so many packages from it, until `ending` is closed."""
        if not self.folder.exists() and len(_unpacked(self._copied)) >= MANY:
            return False
        nearest = next(it for it in (environment, *environment.parents) if it.exists())
        # The check must not cost more than the copying that it saves.
        fits = len(_unpacked(self.folder)) <= 2 * packages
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
            stack.callback(self._seal, self._last_build())
            ending.push(stack.pop_all())
        return True

    def hand_over(self) -> None:
        """Move what is sound to the cache that uv copies from, unless a command has it."""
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
        _erase([*map(self._discard, self.folder.glob("files-v*")), *self._scratch.glob("*")])
        parts: list[_Part] = []
        with suppress(OSError, KeelError, msgspec.DecodeError):
            sealed = unseal(FORMAT, (self.folder / _SEALS).read_bytes(), _SEALS)
            parts = msgspec.msgpack.decode(sealed, type=list[_Part])
        found = self._tag(parts)
        edited = {part.wheel for part, now in found if now.tag != part.tag}
        self._parts = [part for part in parts if part.wheel not in edited]
        _erase(self._discard(self.folder / it) for it in _unpacked(self.folder) - self._sealed())
        links = b"".join(now.links for part, now in found if part.wheel not in edited)
        numbers = memoryview(links).cast("Q").tolist()
        counts = dict(zip(numbers[::2], numbers[1::2], strict=True))
        return sum(counts.values()) == len(numbers) // 2

    def _sealed(self) -> set[str]:
        return {part.wheel for part in self._parts}

    def _tag(self, parts: Iterable[_Part]) -> list[tuple[_Part, Tagged]]:
        def tag(part: _Part) -> tuple[_Part, Tagged]:
            folder = os.fsencode(f"{self.folder}/{part.wheel}")
            return part, Tagged(*tag_files(folder, part.key, part.paths))

        return _on_all_cores(tag, parts)

    def _last_build(self) -> list[int]:
        """uv makes a folder in there for each build."""
        return [it.stat().st_ctime_ns for it in self.folder.glob("builds-v*")]

    def _is_as_recorded(self, wheel: str) -> bool:
        with suppress(OSError, ValueError):
            (record,) = (self.folder / wheel).glob("*.dist-info/RECORD")
            stated, found = RecordFile(record.read_text()), RecordFile("")
            for path in (it for it in stated.rows if self.folder / wheel / it != record):
                found.add_content(path, (self.folder / wheel / path).read_bytes())
            return all(stated.rows[path] == row for path, row in found.rows.items())
        return False

    def _seal(self, last_build: list[int]) -> None:
        """What this leaves out is erased before the next use."""
        with suppress(OSError):
            if not (wheels := _unpacked(self.folder) - self._sealed()):
                return
            made = {it: (self.folder / it).stat().st_ctime_ns for it in wheels}
            found = self._tag(part for it in wheels for part in self._parts_of(it))
            edited = set()  # already
            if self._last_build() != last_build:  # which may give a file any date, as `cp -p` does
                sound = _on_all_cores(self._is_as_recorded, wheels)
                edited = {it for it, is_sound in zip(wheels, sound, strict=True) if not is_sound}
            for part, now in found:
                part.tag = now.tag
                if not now.tag or now.newest > made[part.wheel]:
                    edited.add(part.wheel)
            parts = [*self._parts, *(it for it, _ in found if it.wheel not in edited)]
            replace_file(
                self.folder / _SEALS, seal(FORMAT, msgspec.msgpack.encode(parts)), sync=False
            )
            # uv's index of equal files has links to them too.
            _erase_later(map(self._discard, self.folder.glob("files-v*")))

    def _parts_of(self, wheel: str) -> Iterator[_Part]:
        paths = list(_files_in(os.fsencode(self.folder / wheel)))
        for start in range(0, len(paths), _PART_FILES):
            yield _Part(wheel, os.urandom(KEY_BYTES), b"".join(paths[start : start + _PART_FILES]))

    def _unused_name(self) -> Path:
        self._scratch.mkdir(exist_ok=True)
        return self._scratch / os.urandom(8).hex()

    def _discard(self, path: Path) -> Path:
        return path.rename(self._unused_name())

    def _move(self, *, copying: bool) -> None:
        def copy(wheel: str) -> None:
            # An edit may come first, or the disk be full, so it is the copy that is checked.
            parts, path = [it for it in self._parts if it.wheel == wheel], self.folder / wheel
            made = self._unused_name()  # by cp, since shutil takes several times as long
            subprocess.run(["cp", "-a", path, made], stderr=subprocess.DEVNULL, check=False)
            self._discard(path)
            if all(tag_files(bytes(made), it.key, it.paths)[0] == it.tag for it in parts):
                made.rename(path)

        _on_all_cores(copy, list(self._sealed()) if copying else [])
        self._copied.mkdir(exist_ok=True)
        for path in sorted(self.folder.glob("[!.]*")):  # wheels come before what points to them
            _merge(path, self._copied / path.name)
        self._discard(self.folder)
        _erase_later(self._scratch.glob("*"))


def _unpacked(cache: Path) -> set[str]:
    return {f"{it.name}/{name}" for it in cache.glob("archive-v*") for name in os.listdir(it)}


def _files_in(folder: bytes, start: bytes = b"") -> Iterator[bytes]:
    for it in list(os.scandir(folder)):
        if it.is_dir(follow_symlinks=False):
            yield from _files_in(it.path, b"%s%s/" % (start, it.name))
        else:
            yield b"%s%s\0" % (start, it.name)


def _merge(source: Path, to: Path) -> None:
    """What is there already stays."""
    if not os.path.lexists(to):
        with suppress(OSError):  # another uv has just made it
            source.rename(to)
    elif to.is_dir() and not (to.is_symlink() or source.is_symlink()):
        for path in list(source.iterdir()):
            _merge(path, to / path.name)


def _erase(folders: Iterable[Path]) -> None:
    for folder in list(folders):
        shutil.rmtree(folder, ignore_errors=True)


def _erase_later(folders: Iterable[Path]) -> None:
    Thread(target=_erase, args=[list(folders)], daemon=True).start()


def _on_all_cores(work: Callable[[T], R], items: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        return list(threads.map(work, items))
