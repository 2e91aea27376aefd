"""The files that `keel install` takes from a tarball: those on which all installers agree.

The scan for bundles decides what those are. A plain tarball, as nearly all are, takes a short cut
to the same answer in install/store/packed.py.
"""

import posixpath
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from keelmirror.ecosystems.archive_files import (
    ArchiveFiles,
    Content,
    executable_code,
    pieces_of,
    tidy_path,
    unmap_pages,
)
from keelmirror.errors import KeelError

if TYPE_CHECKING:
    from keelmirror.ecosystems.npm.tarball import TarHeader

_FILES, _HARD_LINK, _LINKS, _FOLDER = b"0\0007", ord("1"), b"12", ord("5")
_STEP = 1 << 16

Columns = tuple[list[str], list[int], list[int], list[int]]  # paths, offsets, sizes, executable


def unpack_tarball(content: memoryview, scratch: str) -> ArchiveFiles:
    tar, columns = scanned(content, scratch)
    paths, offsets, sizes, executable = columns

    def read(places: Sequence[int]) -> list[Content]:
        unmap_pages(tar)
        return [tar[offsets[it] : offsets[it] + sizes[it]] for it in places]

    def stream(place: int) -> Iterable[Content]:
        return pieces_of(tar[offsets[place] : offsets[place] + sizes[place]])

    return ArchiveFiles(paths, sizes, executable, read, (), stream)


def scanned(content: memoryview, scratch: str | None = None) -> tuple[memoryview, Columns]:
    from keelmirror.ecosystems.npm.tarball import ScanLimits, open_tarball

    chunks = map(bytes, pieces_of(content, _STEP))
    with open_tarball(chunks, ScanLimits(len(content)), scratch) as tarball:
        if not tarball.is_whole or not tarball.is_tar:
            raise KeelError(f"the archive is damaged or cut short ({tarball.damage})")
        tar = tarball.view()
    files = [(path, it) for it in tarball.headers if (path := _path_of(it))]
    links = {path for path, it in files if it.kind in _LINKS}
    files = [(path, it) for path, it in files if it.kind in _FILES]
    for path, _ in files if links else ():
        while path:
            if path in links:
                raise KeelError(f"{path!r} is a link, and it also has a file there or below")
            path = path.rpartition("/")[0]
    return tar, (
        [path for path, _ in files],
        [it.offset for _, it in files],
        [it.sizes[0] for _, it in files],
        [executable_code(it.mode) for _, it in files],
    )


def _path_of(header: "TarHeader") -> str:
    """Within the package, or "" for a folder and for what lies beside the top one."""
    name = header.names[0]
    tidy_path(name)
    path, shown = tidy_path(name.partition("/")[2].lstrip("/")), repr(name[:300])
    is_folder = header.kind == _FOLDER or name.endswith("/")
    if header.ended:
        raise KeelError(f"{shown} comes after the archive's end, where only some installers look")
    if len(set(header.names)) > 1:
        raise KeelError(f"installers disagree on the name of {shown}")
    if len(set(header.sizes)) > 1 or (header.sizes[0] and (is_folder or header.kind in _LINKS)):
        raise KeelError(f"installers disagree on the size of {shown}")
    if is_folder:
        return ""
    if header.kind in _LINKS:  # npm and pnpm make none
        for target in header.targets:
            start = "" if header.kind == _HARD_LINK else posixpath.dirname(path)
            reached = posixpath.normpath(posixpath.join(start, target))
            if reached.partition("/")[0] in ("", ".."):
                raise KeelError(f"{shown} is a link that leads out of the package")
    elif header.kind not in _FILES:
        raise KeelError(f"{shown} is a device, a pipe or another special file")
    elif any(header.targets):
        raise KeelError(f"installers disagree on whether {shown} is a link")
    return path
