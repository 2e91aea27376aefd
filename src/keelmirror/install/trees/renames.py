"""Changing a tree by renames, which can be undone, and clearing away what they have taken out."""

import errno
import os
import re
import shutil
import stat
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

_MANIFEST = "package.json"  # names the release of the code beside it
_UNCHECKED = b"\1\0\0\0"  # the flags of bytecode that Python runs whatever its source has become


class Renames:
    """What goes is kept in the folder `trash`, so nothing is lost until that is cleared."""

    def __init__(self, trash: str) -> None:
        self._trash = trash
        self._undoing: list[Callable[[], object]] = []
        self.earlier: dict[str, str] = {}  # where what was at a path is kept
        self.added: list[str] = []  # the files and whole folders that `merge` has put in place
        self._kept_caches: set[Path] = set()  # each __pycache__ that could not be changed

    def undo(self) -> None:
        """It stops at an error, so the tree is always as it was after one of the steps."""
        with suppress(OSError):
            while self._undoing:
                self._undoing.pop()()

    def _in_trash(self) -> str:
        return f"{self._trash}/old-{len(self._undoing)}"

    def discard(self, path: str) -> None:
        """Unless it is gone. Another user's bytecode stays, as under pip."""
        try:
            if os.path.lexists(path):
                self.move(path, saved := self._in_trash(), is_going=True)
                self.earlier[path] = saved
        except PermissionError:
            if not _is_cached_bytecode(path):
                raise
            self._keep_bytecode(Path(path))

    def _keep_bytecode(self, path: Path) -> None:
        self._kept_caches.add(path if path.name == "__pycache__" else path.parent)

    def stale_bytecode(self) -> Path | None:
        """A file that had to stay, and that has the date and size of a source that has changed."""
        for compiled in (it for cache in self._kept_caches for it in cache.glob("*.pyc")):
            source = compiled.parent.with_name(f"{compiled.name.partition('.')[0]}.py")
            if not (earlier := self.earlier.get(str(source))):
                continue
            with suppress(OSError):
                status = source.stat()
                stated = struct.pack("<II", int(status.st_mtime) % 2**32, status.st_size % 2**32)
                is_used = compiled.read_bytes()[4:16] == bytes(4) + stated
                if is_used and source.read_bytes() != Path(earlier).read_bytes():
                    return compiled
        return None

    def move(self, source: str, to: str, *, is_going: bool = False) -> None:
        """Nothing is at `to`. A folder takes one rename, unless it is in a lower layer of an image
        or on another disk. Then its manifest is the first to come and the last to go.
        """
        try:
            os.rename(source, to)
        except OSError as error:
            if error.errno != errno.EXDEV:
                raise
        else:
            self._undoing.append(partial(os.rename, to, source))
            return
        if not is_folder(source):
            self._undoing.append(partial(Path(to).unlink, missing_ok=True))
            shutil.move(source, to)
            self._undoing.append(partial(shutil.move, to, source))
            return
        self._make_folder(to)
        for name in sorted(os.listdir(source), key=lambda it: (it == _MANIFEST) == is_going):
            self.move(f"{source}/{name}", f"{to}/{name}", is_going=is_going)
        mode = os.lstat(source).st_mode
        os.rmdir(source)
        self._undoing.append(partial(os.mkdir, source, stat.S_IMODE(mode)))

    def _make_folder(self, path: str) -> None:
        if not os.path.isdir(path):
            self._make_folder(os.path.dirname(path))
            os.mkdir(path)
            self._undoing.append(partial(os.rmdir, path))

    def merge(self, source: str, to: str) -> None:
        """Folders are merged, and files are replaced."""
        try:
            if not os.path.lexists(to):
                top = to
                while not os.path.isdir(above := os.path.dirname(top)):
                    top = above
                self._make_folder(os.path.dirname(to))
                self.move(source, to)
                self.added.append(top)
            elif is_folder(source) and os.path.isdir(to):
                for name in os.listdir(source):
                    self.merge(f"{source}/{name}", f"{to}/{name}")
            else:
                self._replace(source, to)
                self.added.append(to)
        except PermissionError:
            if not _is_cached_bytecode(to):
                raise
            self._keep_bytecode(Path(to))

    def _replace(self, source: str, to: str) -> None:
        """In one step if it can, since a package that stays may have that file too."""
        if is_folder(to):
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), to)
        try:
            os.link(to, saved := self._in_trash(), follow_symlinks=False)
            self._undoing.append(partial(os.rename, saved, to))
            os.rename(source, to)
        except OSError:
            self.move(to, saved := self._in_trash())
            self.move(source, to)
        self.earlier[to] = saved


def is_folder(path: str) -> bool:
    return stat.S_ISDIR(os.lstat(path).st_mode)


def _is_cached_bytecode(path: str) -> bool:
    """Whether it is or lies in a __pycache__, and counts for nothing once its source changes."""
    if "__pycache__" not in path.split("/")[-2:]:
        return False
    for each in Path(path).glob("*.pyc") if os.path.isdir(path) else [Path(path)]:
        with suppress(OSError), each.open("rb") as file:
            if file.read(8)[4:] == _UNCHECKED:
                return False
    return True


def clear_away(folder: Path) -> None:
    """Free its name. What cannot be deleted, such as another user's files, waits under another."""
    if os.path.lexists(folder) and not is_folder(str(folder)):
        folder.unlink()
    names = re.compile(rf"{re.escape(folder.name)}(\.left-[0-9a-f]{{8}})?")
    with suppress(OSError):
        for name in filter(names.fullmatch, os.listdir(folder.parent)):
            shutil.rmtree(path := folder.parent / name, ignore_errors=True)
            if os.path.isdir(path):  # a script may have made read-only folders, as Go does
                _open_up(str(path))
                shutil.rmtree(path, ignore_errors=True)
    if os.path.lexists(folder):
        folder.rename(f"{folder}.left-{os.urandom(4).hex()}")


def _open_up(top: str) -> None:
    folders = [top]
    for folder in folders:
        with suppress(OSError):
            if is_folder(folder):
                os.chmod(folder, 0o700)
                folders += (
                    it.path for it in os.scandir(folder) if it.is_dir(follow_symlinks=False)
                )
