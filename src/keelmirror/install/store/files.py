"""Writing, checking and placing stored files, many to a call. The loops have C twins.

A stored file's name is its number in its folder, so the store needs no folders of the package's.
"""

import errno
import fcntl
import os
import stat
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from threading import Lock
from typing import NamedTuple

from keelmirror.ecosystems.archive_files import Content
from keelmirror.native import twinned

KEY_BYTES = 16
FILE_COST = 16 << 10  # a file takes about as long as this many bytes more
LINK, COPY, COPY_EXECUTABLE = range(3)
SYMLINK = 0
_STEP = 1 << 20
_NEW = os.O_WRONLY | os.O_CREAT | os.O_EXCL
_READ = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
_one_thread = (
    Lock()
)  # without the twins, handing over the GIL at each call costs more than it gains


class Check(NamedTuple):
    folder: bytes
    key: bytes
    tag: bytes  # the GMAC of all the files' contents, in order
    sizes: bytes  # 8 bytes for each file
    executable: bytes  # 1 for each
    mode: int  # of a file that is executable

    @property
    def cost(self) -> int:
        """In small files."""
        return len(self.executable) + sum(memoryview(self.sizes).cast("Q")) // FILE_COST


class NewEntry(NamedTuple):
    """A symbolic link, or a file."""

    path: bytes
    content: bytes
    mode: int  # or SYMLINK

    @property
    def cost(self) -> int:
        return 2


class Placing(NamedTuple):
    folder: bytes
    to: bytes
    paths: bytes  # with a zero byte between them. An empty one leaves its file out
    actions: bytes  # LINK, COPY or COPY_EXECUTABLE for each
    archive: Content = b""  # which has the files in place of the folder
    members: bytes = b""  # their spans in it, of 40 bytes each, and which are executable
    key: bytes = b""  # if the files are to be stamped

    @property
    def cost(self) -> int:
        count = len(self.actions)
        return count + sum(memoryview(self.members)[: 40 * count].cast("Q")[2::5]) // FILE_COST


# A ctime, or a sum of them. Then the inode of the job's folder and the terms of the stamp for what
# the job has put there, or zeros: only the twins add those up.
Placed = tuple[int, int, int]


class Move(NamedTuple):
    folder: bytes
    to: bytes

    @property
    def cost(self) -> int:
        return 4


def _mac(key: bytes) -> tuple[Callable[[Content], None], Callable[[], bytes]]:
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    mac = Cipher(algorithms.AES(key), modes.GCM(bytes(12))).encryptor()
    return mac.authenticate_additional_data, lambda: mac.finalize() + mac.tag


def read_checked(check: Check, wanted: Collection[int]) -> dict[int, bytes] | None:
    """Some files, by their numbers, from the very bytes that are checked. None if that fails."""
    (feed, end), found = _mac(check.key), {}
    for number, size in enumerate(memoryview(check.sizes).cast("Q")):
        chunks = []
        with _opened(b"%s/%d" % (check.folder, number), _READ) as fd:
            while chunk := os.read(fd, _STEP):
                feed(chunk)
                size -= len(chunk)
                if number in wanted:
                    chunks.append(chunk)
        if size:
            return None
        if number in wanted:
            found[number] = b"".join(chunks)
    return found if end() == check.tag else None


@twinned
def write_files(folder: bytes, key: bytes, contents: list[Content], executable: bytes) -> bytes:
    """Returns their tag."""
    with _one_thread:
        return write_pieces(folder, key, [[it] for it in contents], executable)


def write_pieces(
    folder: bytes, key: bytes, contents: Iterable[Iterable[Content]], executable: bytes
) -> bytes:
    """Likewise, of files that come in pieces. It needs no twin."""
    feed, end = _mac(key)
    for number, (pieces, runs) in enumerate(zip(contents, executable, strict=True)):
        with open(
            os.open(b"%s/%d" % (folder, number), _NEW, 0o777 if runs else 0o666), "wb"
        ) as file:
            for content in pieces:
                file.write(content)
                for at in range(0, len(content), _STEP):
                    feed(memoryview(content)[at : at + _STEP])
    return end()


@twinned
def check_files(jobs: tuple[Check, ...]) -> list[bool]:
    """Whether each folder's files are as they were written, by every byte and by their modes."""
    with _one_thread:
        return [_is_sound(*job) for job in jobs]


def _is_sound(
    folder: bytes, key: bytes, tag: bytes, sizes: bytes, executable: bytes, mode: int
) -> bool:
    feed, end = _mac(key)
    try:
        for number, size in enumerate(memoryview(sizes).cast("Q")):
            expected = stat.S_IFREG | mode & (0o777 if executable[number] else 0o666)
            with _opened(b"%s/%d" % (folder, number), _READ) as fd:
                if ((status := os.fstat(fd)).st_mode, status.st_size) != (expected, size):
                    return False
                while chunk := os.read(fd, _STEP):
                    feed(chunk)
    except OSError:
        return False
    return end() == tag


@twinned
def link_files(jobs: tuple[Placing, ...]) -> list[Placed | None]:
    """A file that some tree has a link to already is copied, so that no two trees share one.

    The ctime is the newest of the files that a job has copied, in nanoseconds, or 0. A job whose
    archive is damaged gives None.
    """
    with _one_thread:
        return [(_place(*job[:4]), 0, 0) for job in jobs]  # only the twins open an archive


def _place(folder: bytes, to: bytes, paths: bytes, actions: bytes) -> int:
    changed, links, made = 0, False, {b""}
    with _opened(folder, os.O_RDONLY) as lock:
        os.makedirs(to, exist_ok=True)
        with suppress(OSError):  # or two runs could both find a file to be free
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            links = True
        with suppress(OSError):  # its last use, for the disk budget
            os.utime(lock)
        for number, (path, action) in enumerate(zip(paths.split(b"\0"), actions, strict=False)):
            if not path:
                continue
            _make_parents(to, path, made)
            source, path = b"%s/%d" % (folder, number), b"%s/%s" % (to, path)
            with suppress(FileExistsError):
                is_free = links and action == LINK and os.lstat(source).st_nlink == 1
                if is_free and (links := _linked(source, path)):
                    continue
                changed = max(changed, _copy(source, path, action == COPY_EXECUTABLE))
    return changed


@twinned
def stamp_files(jobs: tuple[Placing, ...]) -> list[Placed]:
    """For each job, the sum of the ctimes of the files and folders that it has made, or 0."""
    with _one_thread:
        return [(_stamp(job.to, job.paths), 0, 0) for job in jobs]


@twinned
def renew_files(jobs: tuple[Placing, ...]) -> list[Placed]:
    """As `stamp_files`, and then each file gets the current time."""
    with _one_thread:
        return [(_renew(job.to, job.paths), 0, 0) for job in jobs]


def _renew(to: bytes, paths: bytes) -> int:
    stamp = _stamp(to, paths)
    try:
        for path in filter(None, paths.split(b"\0")):
            os.utime(b"%s/%s" % (to, path), follow_symlinks=False)
    except OSError:
        return 0
    return stamp


def _stamp(to: bytes, paths: bytes) -> int:
    names, last = [b"."], b""
    for path in filter(None, paths.split(b"\0")):
        same = len(os.path.commonprefix([path, last]))  # noqa: RUF071 (by bytes, as the twin)
        names += [path[:at] for at in range(same, len(path)) if path[at] == ord("/")]
        names.append(last := path)
    with suppress(OSError):
        return sum(os.lstat(b"%s/%s" % (to, it)).st_ctime_ns for it in names) % (1 << 64)
    return 0


@twinned
def move_folders(jobs: tuple[Move, ...]) -> list[None]:
    """Into folders that exist they are merged, and files that exist stay. The list is empty."""
    with _one_thread:
        for folder, to in jobs:
            os.makedirs(os.path.dirname(to.rstrip(b"/")), exist_ok=True)
            _move(folder, to)
    return []


def _move(source: bytes, to: bytes) -> None:
    if not os.path.lexists(to):
        os.rename(source, to)
    elif not stat.S_ISDIR(os.lstat(source).st_mode):
        os.unlink(source)
    elif not stat.S_ISDIR(os.lstat(to).st_mode):
        raise NotADirectoryError(errno.ENOTDIR, "Not a directory", to)
    else:
        for name in os.listdir(source):
            _move(b"%s/%s" % (source, name), b"%s/%s" % (to, name))
        os.rmdir(source)


@twinned
def add_entries(jobs: tuple[NewEntry, ...]) -> list[None]:
    """Each takes the place of a file with its path. The list is empty."""
    for path, content, mode in jobs:
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with suppress(FileNotFoundError):
            os.unlink(path)
        if mode == SYMLINK:
            os.symlink(content, path)
        else:
            with _opened(path, _NEW, mode) as fd, open(fd, "wb", closefd=False) as file:
                file.write(content)
    return []


def _make_parents(to: bytes, path: bytes, made: set[bytes]) -> None:
    if (parent := path.rpartition(b"/")[0]) not in made:
        _make_parents(to, parent, made)
        try:
            os.mkdir(folder := b"%s/%s" % (to, parent))
        except FileExistsError:
            if not stat.S_ISDIR(os.lstat(folder).st_mode):
                raise NotADirectoryError(errno.ENOTDIR, "Not a directory", folder) from None
        made.add(parent)


def _linked(source: bytes, path: bytes) -> bool:
    try:
        os.link(source, path, follow_symlinks=False)
    except OSError as error:
        return error.errno == errno.EEXIST
    return True


def _copy(source: bytes, path: bytes, executable: bool) -> int:
    with _opened(source, _READ) as fd:
        status = os.fstat(fd)
        with _opened(path, _NEW, 0o777 if executable or status.st_mode & 0o111 else 0o666) as to:
            while os.sendfile(to, fd, None, _STEP):
                pass
        return os.fstat(fd).st_ctime_ns


@contextmanager
def _opened(path: bytes, flags: int, mode: int = 0) -> Iterator[int]:
    fd = os.open(path, flags, mode)
    try:
        yield fd
    finally:
        os.close(fd)
