"""What keel has laid in a tree, so that a later install can tell which packages may stay.

An installer's own records cannot show that: they outlive edits, and do not name the archive.
"""

import os
import stat
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

from keelmirror.install.trees.layout import InstallRequest
from keelmirror.toolchains.records import fingerprint, load_record, save_record

RECEIPTS_KEPT = 200
R = TypeVar("R")


def load_receipt(request: InstallRequest, root: Path, kind: type[R]) -> R | None:
    return None if request.afresh else load_record(_receipt_path(request, root), kind)


def save_receipt(request: InstallRequest, root: Path, receipt: object) -> None:
    save_record(_receipt_path(request, root), receipt, RECEIPTS_KEPT)


def lasting_path(request: InstallRequest, root: Path) -> Path:
    """Of what is known of a tree and is synced, so that it counts after a restart too."""
    return request.home / "records" / fingerprint(os.fsencode(os.path.realpath(root))).hex()


def _receipt_path(request: InstallRequest, root: Path) -> Path:
    """A tree is not synced, and a power cut can lose a file's bytes yet keep its size and times.

    So a receipt counts only until the machine restarts.
    """
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    return request.home / "trees" / fingerprint([os.fsencode(root), boot]).hex()


def stamp_of(paths: Iterable[str]) -> bytes:
    """It changes with any of these files: no write, chmod or chown leaves a ctime as it was."""
    return fingerprint([(path.encode(errors="surrogatepass"), _identity(path)) for path in paths])


def stamp_of_folder(folder: str, without: Collection[str] = ()) -> bytes:
    """Likewise for all that it holds, and if anything is added. Empty if it cannot be read."""
    try:
        return b"" if os.path.islink(folder) else stamp_of(sorted(_walk(folder, without)))
    except OSError:
        return b""


def _walk(folder: str, without: Collection[str]) -> Iterator[str]:
    yield folder
    folders = [folder]
    for each in folders:
        for entry in os.scandir(each):
            if entry.path in without:
                continue
            yield entry.path
            if entry.is_dir(follow_symlinks=False):
                folders.append(entry.path)


def _identity(path: str) -> tuple[int, ...] | None:
    try:
        it = os.lstat(path)
    except (OSError, ValueError):
        return None
    if stat.S_ISDIR(it.st_mode):  # whose times change with a passing file
        return it.st_ino, it.st_mode, it.st_uid, it.st_gid
    return it.st_ino, it.st_mode, it.st_size, it.st_mtime_ns % (1 << 64), it.st_ctime_ns
