"""The folder of KEEL_SHARED_CACHE: files named by digest, which anybody may have written.

So nothing in it is believed, no link in it is followed, and no call here waits for another process.
A file grows as DIGEST.part, and is renamed once it is whole. Its writer holds a lock on one byte
of the file `usage`, which the kernel frees if the writer dies. That file also lists the sizes that
were added since the folder was last measured, so that an install need not measure it.
"""

import errno
import fcntl
import os
import re
import stat
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Self

from keelmirror.client.transfer.budget import Budget, Unit, remove_oldest

INNER, USAGE, PART = "keel-sha256", "usage", ".part"
BLOCK = 4096
PRUNED_SHARE = 0.9  # of the budget, so that a full folder is not measured for every file
MOST_COUNTS = 4096  # in `usage`

_NAME = re.compile(r"[0-9a-f]{64}(\.part)?")
_LOCK = struct.Struct("hhqqi4x")  # struct flock
_COUNT = struct.Struct("<Q")
_WARY = os.O_NOFOLLOW | os.O_NONBLOCK | os.O_NOCTTY


def on_disk(size: int) -> int:
    return -(-size // BLOCK) * BLOCK


class SharedFolder:
    """One use of it. Its locks end with it. Raises OSError if the folder cannot even be read."""

    def __init__(self, path: Path) -> None:
        self._path, self._stack = path, ExitStack()
        # Who may enter is up to the outer folder. The inner one is not sticky, since anybody
        # must be able to erase a revoked file.
        with suppress(OSError):
            path.mkdir(parents=True)
            path.chmod(0o1777)
        with suppress(FileExistsError):
            os.mkdir(path / INNER)
        self._folder = os.open(path / INNER, os.O_RDONLY | os.O_DIRECTORY | _WARY)
        self._stack.callback(os.close, self._folder)
        with suppress(OSError):
            mode = os.fstat(self._folder).st_mode
            if mode & stat.S_IWUSR and mode & 0o777 != 0o777:  # its owner may make it read-only
                os.fchmod(self._folder, mode | 0o777)
        self._usage = -1
        for flags in (0, os.O_CREAT | os.O_EXCL, 0):
            with suppress(OSError):
                self._usage = self._stack.enter_context(self._open(USAGE, os.O_RDWR | flags, 0o666))
                break

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    @property
    def is_writable(self) -> bool:
        return self._usage >= 0

    @contextmanager
    def _open(self, name: str, flags: int, mode: int = 0o644) -> Iterator[int]:
        fd = os.open(name, flags | _WARY | os.O_APPEND, mode, dir_fd=self._folder)
        try:
            found = os.fstat(fd)
            if not stat.S_ISREG(found.st_mode) or (flags != os.O_RDONLY and found.st_nlink > 1):
                raise OSError(errno.EINVAL, "not a file of the cache")
            if flags & os.O_CREAT and stat.S_IMODE(found.st_mode) != mode:
                os.fchmod(fd, mode)
            yield fd
        finally:
            os.close(fd)

    # Reading

    def read(self, digest: bytes, at: int, length: int, *, growing: bool = False) -> bytes | None:
        """A copy of so many bytes, which the caller must verify, or None."""
        for name in [digest.hex() + PART] * growing + [digest.hex()]:
            with suppress(OSError), self._open(name, os.O_RDONLY) as fd:
                if len(content := os.pread(fd, length, at)) == length:
                    if not at:
                        with suppress(OSError):  # another user's goes by its time of access
                            os.utime(fd)
                    return content
        return None

    def digests(self) -> set[bytes]:
        return {bytes.fromhex(name[:64]) for name in self._names()}

    def _names(self) -> Iterator[str]:
        return filter(_NAME.fullmatch, os.listdir(self._folder))

    # Writing

    def lock(self, digest: bytes) -> bool:
        """False if somebody else is bringing that file."""
        return self._set_lock(digest, fcntl.F_WRLCK)

    def unlock(self, digest: bytes) -> None:
        self._set_lock(digest, fcntl.F_UNLCK)

    def _set_lock(self, digest: bytes, kind: int) -> bool:
        request = _LOCK.pack(kind, os.SEEK_SET, int.from_bytes(digest[:7]), 1, 0)
        try:
            if self.is_writable:
                fcntl.fcntl(self._usage, fcntl.F_OFD_SETLK, request)
        except OSError as error:  # where there are no locks, everybody downloads
            return error.errno not in (errno.EAGAIN, errno.EACCES)
        return True

    @contextmanager
    def adding(self, digest: bytes) -> Iterator[int]:
        """A file to append to. It stays if the block ends well, unless it was erased meanwhile."""
        self._unlink(name := digest.hex() + PART)
        try:
            with self._open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL) as fd:
                yield fd
            os.replace(name, digest.hex(), src_dir_fd=self._folder, dst_dir_fd=self._folder)
        except BaseException:
            self._unlink(name)
            raise

    def erase(self, digest: bytes) -> None:
        self._unlink(digest.hex() + PART)  # first, so that it cannot become the other
        self._unlink(digest.hex())

    def _unlink(self, name: str) -> bool:
        with suppress(OSError):
            os.unlink(name, dir_fd=self._folder)
            return True
        return False

    # The budget

    def count(self, size: int, budget: Budget) -> bool:
        """Note some more bytes. Says whether it is time to `prune`."""
        try:
            counts = os.pread(self._usage, MOST_COUNTS * _COUNT.size, 0)
            os.write(self._usage, _COUNT.pack(size))
            total: int = size + sum(count for (count,) in _COUNT.iter_unpack(counts))
            is_known = 0 < len(counts) < MOST_COUNTS * _COUNT.size
            return not is_known or total > budget.size or budget.shortfall(size) > 0
        except (OSError, struct.error):
            return self.is_writable

    def prune(self, budget: Budget, coming: int = 0) -> None:
        """Measure it, and remove what was used least recently, and what dead writers have left."""
        with suppress(OSError):
            os.ftruncate(self._usage, 0)  # first: what is added meanwhile then counts twice
            units = list(self._units())
            total = coming + sum(unit.size for unit in units)
            excess = max(total - int(budget.size * PRUNED_SHARE), budget.shortfall(coming))
            if remove_oldest(units, excess):
                total = coming + sum(unit.size for unit in self._units())
            os.write(self._usage, _COUNT.pack(total))

    def _units(self) -> Iterator[Unit]:
        for name in self._names():
            if name.endswith(PART) and self._remove(name):
                continue
            with suppress(OSError):
                found = os.lstat(name, dir_fd=self._folder)
                used = max(found.st_atime, found.st_mtime)
                yield Unit(
                    "shared", name, on_disk(found.st_size), used, partial(self._remove, name)
                )

    def _remove(self, name: str) -> bool:
        """Unless it is being written."""
        if not name.endswith(PART):
            return self._unlink(name)
        is_removed = self.lock(digest := bytes.fromhex(name[:64])) and self._unlink(name)
        self.unlock(digest)
        return is_removed
