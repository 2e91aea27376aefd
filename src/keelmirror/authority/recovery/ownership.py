"""Leaving a replica's files to its user, when root runs a command on them."""

import os
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def owned_like(
    folder: Path, others: Collection[Path], names: Collection[str], is_keels: Callable[[], bool]
) -> Iterator[None]:
    """Afterwards, if the folder `is_keels`, those `names` in it and what is new there belong to its
    owner. If that is root, or the folder is new, they go to the first other owner among `others`.
    """
    found = (it.stat() for it in (folder, *others) if it.exists())
    owner = next((it for it in found if it.st_uid), None) if os.geteuid() == 0 else None
    before = _entries(folder) if owner else set()
    try:
        yield
    finally:
        if owner and folder.is_dir() and is_keels():
            new = {name for name, _ in _entries(folder) - before}
            _give(folder.resolve(), new.union(names), owner.st_uid, owner.st_gid)


def _entries(folder: Path) -> set[tuple[str, int]]:
    return {(it.name, it.inode()) for it in os.scandir(folder)} if folder.is_dir() else set()


def _give(folder: Path, names: set[str], user: int, group: int) -> None:
    """No link is followed, since that user may have made it."""
    for at, folders, files, fd in os.fwalk(folder):
        if Path(at) == folder:
            folders[:], files = [*names.intersection(folders)], [*names.intersection(files)]
        for name in (".", *folders, *files):
            with suppress(FileNotFoundError):
                found = os.stat(name, dir_fd=fd, follow_symlinks=False)
                if not found.st_uid and (found.st_nlink == 1 or name not in files):
                    os.chown(name, user, group, dir_fd=fd, follow_symlinks=False)
