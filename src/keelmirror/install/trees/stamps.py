"""The states of a tree's files, which every install reads. The loops have C twins.

A state changes with its file: no write, chmod or chown leaves a ctime as it was. A folder's stamp
is a sum with one term for each entry in it: a keyed hash of its state, its name and the inode of
its folder. So threads can add it up in any order, also as they write the files. Only who has the
key can find changes that cancel out. Lists of paths have a zero byte after each.
"""

import os
import stat
import struct
from collections.abc import Iterable
from hashlib import sha256

from keelmirror.native import twinned

KEY_BYTES, STATE_BYTES = 16, 40
_STATE, _NUMBER, _KNOWN = struct.Struct("5Q"), struct.Struct("Q"), struct.Struct("2Q")
_MOST_THREADS = 8


def path_list(paths: Iterable[str]) -> bytes:
    return os.fsencode("\0".join([*paths, ""]))


def known_list(sums: Iterable[tuple[int, int]]) -> bytes:
    """Of pairs: a folder's inode, and the sum of the terms of all that it holds."""
    return b"".join([_KNOWN.pack(*it) for it in sorted(sums)])


def threads() -> int:
    return min(len(os.sched_getaffinity(0)), _MOST_THREADS)


def _state(it: os.stat_result) -> bytes:
    if stat.S_ISDIR(it.st_mode):  # whose times change with a passing file
        return _STATE.pack(it.st_ino, it.st_mode, it.st_uid, it.st_gid, 0)
    return _STATE.pack(
        it.st_ino, it.st_mode, it.st_size, it.st_mtime_ns % (1 << 64), it.st_ctime_ns
    )


def state_of(path: bytes | str) -> bytes:
    """Zeros if it cannot be read."""
    try:
        return _state(os.lstat(path))
    except (OSError, ValueError):
        return bytes(STATE_BYTES)


@twinned
def states_of(folder: bytes, rows: bytes, threads: int) -> bytes:
    """Of the path that each line starts with, up to any comma. Raises OSError for no folder."""
    os.stat(folder + b"/")
    paths = (it.partition(b",")[0].partition(b"\0")[0] for it in rows.split(b"\n")[:-1])
    return b"".join([state_of(it and os.path.join(folder, it)) for it in paths])


@twinned
def stamp_folders(
    key: bytes, folders: bytes, without: bytes, known: bytes, threads: int
) -> list[tuple[bytes, bool]]:
    """Each one's stamp, and whether a folder right inside it may have a hidden entry.

    The stamp is empty for a link, and if anything cannot be read. Paths in `without` start with
    `./`. It does not look into the folders whose inodes are `known`.
    """
    skipped, sums = without.split(b"\0"), dict(_KNOWN.iter_unpack(known))

    def stamp(folder: bytes) -> tuple[bytes, bool]:
        total, has_hidden, pending = 0, False, [(0, b"", b".")]
        for parent, name, path in pending:
            status = os.lstat(folder + path[1:])
            term = sha256(key + _NUMBER.pack(parent) + _state(status) + name).digest()
            total += _NUMBER.unpack_from(term)[0]
            has_hidden |= name.startswith(b".") and path.count(b"/") == 2
            if not stat.S_ISDIR(status.st_mode):
                if not name:
                    raise NotADirectoryError(folder)
            elif status.st_ino in sums:
                total += sums[status.st_ino]
            else:
                inside = ((it, path + b"/" + it) for it in os.listdir(folder + path[1:]))
                pending += [(status.st_ino, *it) for it in inside if it[1] not in skipped]
        return _NUMBER.pack(total % (1 << 64)), has_hidden

    found = []
    for folder in folders.split(b"\0")[:-1]:
        try:
            found.append(stamp(folder))
        except OSError:
            found.append((b"", True))
    return found
