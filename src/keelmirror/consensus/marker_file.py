"""A replica's marker as a file of two sectors, each of which is overwritten in place.

The first is the marker itself. The second has the last entry that the replica began to apply.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec

from keelmirror.consensus.marker import Marker
from keelmirror.consensus.messages import Position
from keelmirror.disk import seal, unseal
from keelmirror.errors import KeelError

FORMAT = 1
SECTOR = 512

T = TypeVar("T")


@contextmanager
def _opened(path: Path, sync: int = os.O_DSYNC) -> Iterator[int]:
    fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW | sync, 0o600)
    try:
        if os.fstat(fd).st_uid != os.geteuid():  # its folder may be everyone's
            raise PermissionError(f"{path} belongs to another user")
        yield fd
    finally:
        os.close(fd)


def _read(path: Path, sector: int, kind: type[T]) -> T | None:
    with _opened(path) as fd:
        try:
            text = unseal(FORMAT, os.pread(fd, SECTOR, sector * SECTOR), path)
            return msgspec.json.decode(text, type=kind)
        except (KeelError, msgspec.DecodeError):
            return None


def _sealed(value: Marker | Position) -> bytes:
    return seal(FORMAT, msgspec.json.encode(value).ljust(SECTOR - len(seal(FORMAT, b""))))


def read_marker(path: Path) -> Marker:
    """One that is missing or damaged shows nothing."""
    return _read(path, 0, Marker) or Marker()


def write_marker(path: Path, marker: Marker) -> None:
    with _opened(path) as fd:
        os.pwrite(fd, _sealed(marker), 0)


def read_applied(path: Path) -> Position | None:
    return _read(path, 1, Position)


def write_applied(path: Path, position: Position) -> None:
    """It waits for no disk, since it vouches for nothing."""
    with _opened(path, sync=0) as fd:
        os.pwrite(fd, _sealed(position), SECTOR)
