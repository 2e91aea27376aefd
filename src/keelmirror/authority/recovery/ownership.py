"""Leaving a replica's files to its user, when root runs a command on them."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def owned_like(folder: Path, *others: Path) -> Iterator[None]:
    """Afterwards, what root owns in a folder belongs to its owner. If that is root, or the folder
    is new, it goes to the owner of the first of `others` that has another.
    """
    found = (it.stat() for it in (folder, *others) if it.exists())
    owner = next((it for it in found if it.st_uid), None) if os.geteuid() == 0 else None
    try:
        yield
    finally:
        if owner and folder.is_dir():
            _give(folder.resolve(), owner.st_uid, owner.st_gid)


def _give(folder: Path, user: int, group: int) -> None:
    """No link is followed, since that user may have made it."""
    for _, folders, files, fd in os.fwalk(folder):
        if "lost+found" in folders:
            folders.remove("lost+found")
        for name in (".", *folders, *files):
            with suppress(FileNotFoundError):
                found = os.stat(name, dir_fd=fd, follow_symlinks=False)
                if not found.st_uid and (found.st_nlink == 1 or name not in files):
                    os.chown(name, user, group, dir_fd=fd, follow_symlinks=False)
