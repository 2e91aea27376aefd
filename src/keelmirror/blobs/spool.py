"""A blob that is arriving: a temporary file that enters the store only if its hash is right."""

import fcntl
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Self

from keelmirror.blobs.packs import Bytes, write_all
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.verify.digests import RunningCheck


class DiskTrouble(KeelError):
    """The disk is full or failing. The store keeps what it had."""


@contextmanager
def naming_disk_trouble(folder: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise DiskTrouble(f"cannot store files in {folder}: {error.strerror or error}") from error


class Spool:
    """Use as a context manager. Leaving it without `commit` removes what was written."""

    def __init__(
        self, folder: Path, digest: bytes, size: int, keep: Callable[["Spool"], None]
    ) -> None:
        self.digest = digest
        self.size = size
        self.written = 0
        self.path = folder / f"{digest.hex()}.{os.urandom(6).hex()}"
        self._check = RunningCheck(digest)
        self._keep = keep
        with naming_disk_trouble(folder):
            self.fd = os.open(self.path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        fcntl.flock(self.fd, fcntl.LOCK_EX)  # tells `remove_abandoned` that the writer lives

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.path.unlink(missing_ok=True)
        os.close(self.fd)

    def write(self, chunk: Bytes) -> None:
        if self.written + len(chunk) > self.size:
            raise BadAnswer(f"got more than the {self.size} bytes of sha256:{self.digest.hex()}")
        with naming_disk_trouble(self.path.parent):
            write_all(self.fd, [chunk], self.written)
        self._check.update(chunk)
        self.written += len(chunk)

    def place(self, chunk: Bytes, at: int) -> None:
        """Put down a chunk that came early. It counts once `absorb` has got there."""
        with naming_disk_trouble(self.path.parent):
            write_all(self.fd, [chunk], at)

    def absorb(self, length: int) -> None:
        """Go on over bytes that were placed."""
        with naming_disk_trouble(self.path.parent):
            self._check.update(os.pread(self.fd, length, self.written))
        self.written += length

    def check(self) -> None:
        """Raise BadAnswer unless all the right bytes are here."""
        self._check.finish()
        if self.written != self.size:
            raise BadAnswer(f"sha256:{self.digest.hex()} does not have {self.size} bytes")

    def commit(self) -> None:
        self.check()
        self._keep(self)


def remove_abandoned(folder: Path) -> None:
    """Remove the spools of processes that died. Call it with the store's lock held."""
    for name in os.listdir(folder):
        with suppress(OSError), open(folder / name, "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.unlink(folder / name)
