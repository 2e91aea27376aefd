"""Writing small files so that a crash leaves either the old content or the new."""

import fcntl
import os
import struct
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

from keelmirror.errors import Damaged, KeelError

MIN_ROOM, MAX_ROOM = 4 << 20, 32 << 20  # between them, as much as the file has already
_KEEP_SIZE = 1
_GET_FLAGS, _SET_FLAGS, _NO_COPY_ON_WRITE = 0x80086601, 0x40086602, 0x800000  # of linux/fs.h
_POLL_SECONDS = 0.01


def sync_folder(folder: Path) -> None:
    """Make the creations, renames and removals in a folder durable."""
    fd = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def make_folders(folder: Path, mode: int = 0o700) -> None:
    """Make a folder and any missing ones above it, durably. Only the last gets `mode`.

    One that exists is synced too, since whoever made it may not have done so.
    """
    if not folder.parent.is_dir():
        make_folders(folder.parent, 0o777)
    folder.mkdir(mode, exist_ok=True)
    with suppress(PermissionError):  # a parent that may be written and not read cannot be opened
        sync_folder(folder.parent)


def replace_file(path: Path, data: bytes, *, sync: bool = True, mode: int = 0o600) -> None:
    """Replace a file's content in one step. With `sync`, it is durable on return."""
    temporary = f"{path}.{os.urandom(6).hex()}.tmp"
    try:
        with open(os.open(temporary, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.write(data)
            if sync:
                file.flush()
                os.fsync(file.fileno())
        os.replace(temporary, path)
    except BaseException as error:
        with suppress(OSError):
            os.unlink(temporary)
        if isinstance(error, OSError) and error.errno and not error.filename:
            error.filename = str(path)  # a failed write names no file
        raise
    if sync:
        sync_folder(path.parent)


def keep_room(path: Path) -> None:
    """Set blocks aside past a file's end, where that works, to grow into on a full disk."""
    with suppress(OSError), path.open("rb+") as file:
        size = (found := os.fstat(file.fileno())).st_size
        end = size + min(max(size, MIN_ROOM), MAX_ROOM)
        # New blocks come first: if a call fails, tmpfs frees all unwritten ones in its range.
        for start in (max(size, 512 * found.st_blocks), size):
            if start < end and _fallocate()(file.fileno(), _KEEP_SIZE, start, end - start):
                break


def write_in_place(folder: Path) -> None:
    """Have btrfs overwrite the files that are made in a folder from now on, as `chattr +C` does.

    Otherwise each write needs new blocks, so `keep_room` keeps none, and on a full disk a write to
    a mapped file ends the process. Other file systems refuse the flag.
    """
    fd = os.open(folder, os.O_RDONLY)
    try:
        with suppress(OSError):
            (flags,) = struct.unpack("i", fcntl.ioctl(fd, _GET_FLAGS, bytes(4)))
            fcntl.ioctl(fd, _SET_FLAGS, struct.pack("i", flags | _NO_COPY_ON_WRITE))
    finally:
        os.close(fd)


@cache
def _fallocate() -> Callable[[int, int, int, int], int]:
    """os.posix_fallocate would change the file's size."""
    import ctypes  # only nodes need it

    call = ctypes.CDLL(None).fallocate
    call.argtypes = ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64
    return call


def seal(format_version: int, payload: bytes) -> bytes:
    """Put a checksum and a format version in front of what is to be stored."""
    body = bytes([format_version]) + payload
    return zlib.crc32(body).to_bytes(4) + body


def unseal(format_version: int, data: bytes, what: object) -> bytes:
    """The payload of data in this format or an earlier one. `what` names it in errors."""
    if len(data) < 5 or zlib.crc32(memoryview(data)[4:]) != int.from_bytes(data[:4]):
        raise Damaged(f"{what} is damaged: its checksum does not match")
    if not 0 < data[4] <= format_version:
        raise KeelError(f"{what} has format {data[4]}, and this release reads {format_version}")
    return data[5:]


def format_of(sealed: bytes) -> int:
    return sealed[4]


@contextmanager
def locked(path: Path, *, wait: bool = True, deadline: float | None = None) -> Iterator[None]:
    """Hold an exclusive lock across processes.

    Raises BlockingIOError if it is taken: at once without `wait`, or else when `time.monotonic`
    has passed `deadline`.
    """
    fd = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        while True:
            try:
                fcntl.flock(fd, fcntl.LOCK_EX | (0 if wait and deadline is None else fcntl.LOCK_NB))
                break
            except BlockingIOError:
                if not wait or deadline is None or time.monotonic() >= deadline:
                    raise
            time.sleep(_POLL_SECONDS)
        yield
    finally:
        os.close(fd)
