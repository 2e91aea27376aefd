"""Taking stopped leftovers out for a repeated install, and putting them back if that fails."""

import os
import tarfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from keelmirror.cli.report import note
from keelmirror.config import home_path
from keelmirror.errors import KeelError
from keelmirror.gate.taken_out import keep_copy
from keelmirror.install.trees.layout import Leftover
from keelmirror.install.trees.renames import clear_away


class NotTakenOut(KeelError):
    """The disk does not allow it, or another package needs one."""


@contextmanager
def taken_out(leftovers: Sequence[Leftover]) -> Iterator[None]:
    """Nothing goes before its copy is on disk."""
    markers = [*dict.fromkeys(path for it in leftovers for path in it.markers)]
    paths = [*dict.fromkeys(path for it in leftovers for path in it.paths)]
    try:
        copy = keep_copy(str(home_path()), [*markers, *paths])
    except OSError as error:
        raise NotTakenOut(f"cannot keep a copy in {home_path()}: {error.strerror}") from None
    try:
        _remove([*markers, *paths])
        yield
    except BaseException:
        _put_back(copy, leftovers)
        raise
    for package, state in dict.fromkeys(it[:2] for it in leftovers):
        note(f"keel: took out {package}, which is {state}. A copy is in {copy}")


def _remove(paths: Sequence[str]) -> None:
    """What names a release goes last, so that no kill leaves code that nothing would judge."""
    try:
        for top in paths:
            if os.path.islink(top) or os.path.isfile(top):
                os.unlink(top)
            for parent, _, names in os.walk(top) if not top.endswith(".dist-info") else ():
                for name in {*names} - {"package.json"}:
                    os.unlink(f"{parent}/{name}")
        for top in filter(os.path.lexists, paths):
            clear_away(Path(top))
    except OSError as error:
        raise NotTakenOut(f"cannot remove {error.filename}: {error.strerror}") from None


def _put_back(copy: str, leftovers: Sequence[Leftover]) -> None:
    """Unless another release has taken the place. Then the copy stays."""
    with tarfile.open(copy) as archive:
        archive.extraction_filter = lambda member, _: member  # it has just been made here
        markers = {path for it in leftovers for path in it.markers}
        if not any(_is_replaced(it) for it in archive if f"/{it.name}" not in markers):
            with suppress(OSError):
                archive.extractall(
                    "/", [it for it in archive if not os.path.lexists(f"/{it.name}")]
                )
                os.unlink(copy)
                return
    names = ", ".join(dict.fromkeys(it.package for it in leftovers))
    note(f"keel: took out {names}. A copy is in {copy}")


def _is_replaced(saved: tarfile.TarInfo) -> bool:
    if not (saved.isfile() and os.path.isfile(path := f"/{saved.name}")):
        return False
    found = os.stat(path)
    return found.st_size != saved.size or abs(found.st_mtime - saved.mtime) > 1e-3
