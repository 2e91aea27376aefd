"""Edits of the unpacked crates in Cargo's cache, which Cargo would build as they are.

An added file is no edit, since build scripts write some. Only the crate's own code can bring one
into a build, but for those that Cargo finds by their place.
"""

import os
import tarfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.disk import replace_file
from keelmirror.toolchains.cargo.scan.holdings import UNPACKED

_DISCOVERED = "build.rs", "src/lib.rs", "src/main.rs", "src/bin/**/*", "examples/**/*"


def archive_of(folder: Path) -> Path:
    return folder.parent.parent.parent / f"cache/{folder.parent.name}/{folder.name}.crate"


def edits_in(folder: Path) -> Iterator[tuple[Path, bytes | None, int]]:
    """Each file that differs from the archive, with its content there, if any, and its mode."""
    mark = (folder / UNPACKED).stat()  # which Cargo writes last, and a restore backdates
    if mark.st_mtime_ns == mark.st_ctime_ns and not _has_changed(str(folder), mark.st_ctime_ns):
        return
    added = {it for each in _DISCOVERED for it in folder.glob(each) if it.is_file()}
    with tarfile.open(archive_of(folder)) as archive:
        members = {Path(os.path.normpath(folder.parent / it.name)): it for it in archive}
        for path, member in members.items():
            is_unpacked = member.isfile() and path.is_relative_to(folder) and path.name != UNPACKED
            if is_unpacked and (file := archive.extractfile(member)):
                content = file.read()
                if not path.is_file() or path.read_bytes() != content:
                    yield path, content, member.mode & 0o755 | 0o600
    yield from ((it, None, 0) for it in added.difference(members))


def undo_edits(folder: Path) -> None:
    """Only for keel's own cache. Other builds may be reading that folder."""
    if edits := [*edits_in(folder)]:
        for path, content, mode in edits:
            for above in reversed(path.relative_to(folder).parents[:-1]):
                if (folder / above).is_symlink():  # which may lead to somebody's sources
                    (folder / above).unlink()
            if content is None:
                path.unlink(missing_ok=True)
            else:
                path.parent.mkdir(parents=True, exist_ok=True)
                replace_file(path, content, sync=False, mode=mode)
        if [*edits_in(folder)] not in ([], edits):  # the other files behind such a link
            undo_edits(folder)


def undo_all_edits(cache: Path) -> None:
    for folder in cache.glob("src/*/*"):
        with suppress(FileNotFoundError):  # it is being unpacked, or is from a local registry
            undo_edits(folder)
            os.utime(folder / UNPACKED)


def _has_changed(folder: str, since: int) -> bool:
    """No program can set the time of a file's last change, as it can that of its content."""
    if os.stat(folder).st_ctime_ns > since:
        return True
    with os.scandir(folder) as entries:
        return any(
            _has_changed(it.path, since)
            if it.is_dir(follow_symlinks=False)
            else it.stat(follow_symlinks=False).st_ctime_ns > since
            for it in entries
        )
