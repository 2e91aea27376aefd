"""Unpacking an archive into a scratch folder, so that it can be searched as a folder is."""

import errno
import os
import posixpath
import shutil
from collections.abc import Iterator
from pathlib import Path

from keelmirror.ecosystems.archive_files import MAX_MEMBERS, MAX_RATIO, UNPACKED_ALLOWANCE
from keelmirror.ecosystems.pins import cause_of
from keelmirror.ecosystems.unpack import Item, items
from keelmirror.errors import KeelError

MAX_DEPTH = 8
_MAX_FOLDERS = 256  # above one member. Python makes and deletes folders by recursion
_WHITEOUT = ".wh."  # a layer's note that a file of an earlier layer is deleted


class OverLimit(KeelError):
    """The archive may be sound, but keel does not unpack that much."""


class Allowance:
    """What one archive may unpack to, together with all the archives inside it."""

    def __init__(self, archive: Path, scratch: Path) -> None:
        self._files = MAX_MEMBERS
        self._limit = self._bytes = min(
            UNPACKED_ALLOWANCE + MAX_RATIO * archive.stat().st_size,
            shutil.disk_usage(scratch).free // 2,
        )

    def spend(self, size: int) -> None:
        self._files, self._bytes = self._files - 1, self._bytes - size
        if self._files < 0:
            raise OverLimit(f"it holds more than the limit of {MAX_MEMBERS:,} files")
        if self._bytes < 0:
            raise OverLimit(
                f"it unpacks to more than {self._limit:,} bytes, the limit for its size"
                " and for the free space in the temporary folder"
            )


def unpack(archive: Path, root: Path, allowance: Allowance) -> Iterator[str]:
    """Gives the cause for each member that is left out. Raises if the rest cannot be read.

    As in a container, `root` stands for `/`, so no path and no link leads out of it.
    """
    for number, item in enumerate(items(archive)):
        allowance.spend(item.size)
        path = _below(root, item.name)
        if item.kind != "folder" and path != root and os.path.lexists(path):
            # Of two members with one path, a tool may take either, so both are searched.
            path = _below(root / f"member-{number}", item.name)
        if path != root and not path.name.startswith(_WHITEOUT):
            try:
                _make(item, path, root)
            except OSError as error:
                yield f"{item.name[:300]!r} could not be unpacked: {cause_of(error)}"


def _below(root: Path, name: str) -> Path:
    return root / posixpath.normpath(f"/{name}").lstrip("/")


def _make(item: Item, path: Path, root: Path) -> None:
    folder = Path(os.path.realpath(path.parent))
    if len(folder.relative_to(root).parts) > _MAX_FOLDERS:
        raise OSError(errno.ENAMETOOLONG, f"it lies more than {_MAX_FOLDERS} folders deep")
    folder.mkdir(parents=True, exist_ok=True)
    if item.kind == "folder":
        path.mkdir(exist_ok=True)
    elif item.kind == "symlink":
        start = Path(os.path.realpath(_below(root, item.name).parent)).relative_to(root)
        path.symlink_to(_below(root, posixpath.join(start, item.target)))
    elif item.kind == "hardlink":
        os.link(_below(root, item.target), path)
    else:
        with item.open() as source, open(path, "xb") as file:
            shutil.copyfileobj(source, file)
