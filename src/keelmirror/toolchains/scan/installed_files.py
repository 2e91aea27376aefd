"""An installed package as its files, for when nothing says which archive it came from."""

import base64
import hashlib
import os
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import NamedTuple

from keelmirror.ecosystems.pins import READ_ERRORS, Pin, open_regular

# Each path, with the hashes that the file may have had in its archive.
Files = Mapping[str, Collection[str]]


class InstalledPackage(NamedTuple):
    place: Path  # its .dist-info or its folder
    pin: Pin  # with its archive's digest, if that was noted
    read: Callable[[], Files]  # raises one of READ_ERRORS
    stamp: tuple[int, int]  # an inode and a ctime, which change when it is installed again
    may_add: bool = False  # it has an install script, which may have added files
    is_installer: bool = False  # an environment's own, of which nothing runs unless it is started

    def in_memory(self, place: Path) -> "InstalledPackage":
        """For one in a folder that is about to go."""
        try:
            files = self.read()
        except READ_ERRORS:
            files = {"": ()}  # which no archive has
        return self._replace(place=place, read=lambda: files)

    def is_among(self, archive: Mapping[str, str], files: Files) -> bool:
        """Files may be missing and moved, since installers leave some out and place the others."""
        hashes = {*archive.values()}
        own = (it for path, it in files.items() if not self.may_add or path in archive or not path)
        return not any(map(hashes.isdisjoint, own))


def stamp_of(path: Path) -> tuple[int, int]:
    return (status := os.stat(path)).st_ino, status.st_ctime_ns


def hash_at(path: Path) -> str:
    with open_regular(path) as file:
        return encoded_hash(hashlib.file_digest(file, "sha256").digest())


def hash_of_bytes(data: bytes) -> str:
    return encoded_hash(hashlib.sha256(data).digest())


def encoded_hash(digest: bytes) -> str:
    """As a wheel's RECORD has it."""
    return f"sha256={base64.urlsafe_b64encode(digest).decode().rstrip('=')}"
