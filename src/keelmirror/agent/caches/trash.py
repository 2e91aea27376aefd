"""Removing folders from under running programs: in one step, with their space freed later."""

import os
import shutil
import stat
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from keelmirror.disk import sync_folder

TRASH = "trash"


def discard(root: Path, paths: Iterable[Path]) -> None:
    paths = [path for path in paths if os.path.lexists(path)]
    if not paths:
        return
    (root / TRASH).mkdir(exist_ok=True)
    trash = Path(tempfile.mkdtemp(dir=root / TRASH, prefix="."))
    for number, path in enumerate(paths):
        with suppress(FileNotFoundError):  # it was inside an earlier one
            _make_writable(path)
            path.rename(trash / str(number))
    sync_folder(trash)
    trash.rename(trash.with_name(f"full{trash.name}"))


def empty_trash(root: Path) -> None:
    for each in root.glob(f"{TRASH}/full*"):
        shutil.rmtree(each, ignore_errors=True)
        for parent, _, _ in os.walk(each):
            with suppress(OSError):
                _make_writable(Path(parent))
        shutil.rmtree(each, ignore_errors=True)


def _make_writable(path: Path) -> None:
    """A folder that its installer has made read-only can be neither moved nor emptied."""
    if stat.S_ISDIR(mode := path.lstat().st_mode) and not mode & stat.S_IWUSR:
        path.chmod(stat.S_IRWXU)
