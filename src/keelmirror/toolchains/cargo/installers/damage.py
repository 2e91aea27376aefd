"""Removing damaged archives from keel's cache. Cargo takes any that is not empty, for good."""

import gzip
import os
import zlib
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from keelmirror.disk import locked
from keelmirror.ecosystems.cargo.names import prefix_of, release_named
from keelmirror.ecosystems.pins import digest_of
from keelmirror.toolchains.cargo.installers.home import download_lock
from keelmirror.toolchains.cargo.scan.holdings import UNPACKED


def remove_damaged(cache: Path) -> None:
    """Not while a Cargo is downloading, and so may be writing one."""
    with suppress(OSError):
        if doubted := [it for it in cache.glob("cache/*/*.crate") if not _was_unpacked(it)]:
            with locked(download_lock(cache), wait=False):
                for archive in (it for it in doubted if not _is_sound(it, it.stat().st_ctime_ns)):
                    archive.unlink()
                    # Or Cargo would keep what it has unpacked from it.
                    Path(_mark_of(archive)).unlink(missing_ok=True)


def _mark_of(archive: Path) -> str:
    top, _, index, name = str(archive).rsplit("/", 3)
    return f"{top}/src/{index}/{name.removesuffix('.crate')}/{UNPACKED}"


def _was_unpacked(archive: Path) -> bool:
    """Since it was last changed, which shows that it is whole."""
    with suppress(FileNotFoundError):
        return archive.stat().st_ctime_ns <= os.stat(_mark_of(archive)).st_mtime_ns
    return False


@lru_cache(maxsize=100_000)
def _is_sound(archive: Path, _changed: int) -> bool:
    """By its checksum in Cargo's copy of the index, or else by gzip's own."""
    if release := release_named(archive.stem):
        index = archive.parents[2] / "index" / archive.parent.name / ".cache"
        with suppress(FileNotFoundError):
            lines = (index / prefix_of(release.project) / release.project).read_bytes()
            if f"\0{archive.stem[len(release.project) + 1 :]}\0".encode() in lines:
                return digest_of(archive).hex().encode() in lines
    return _is_whole(archive)


def _is_whole(archive: Path) -> bool:
    with suppress(gzip.BadGzipFile, EOFError, zlib.error), gzip.open(archive) as file:
        while file.read(1 << 20):
            pass
        return True
    return False
