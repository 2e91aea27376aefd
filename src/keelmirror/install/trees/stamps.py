"""The states of a tree's files, which every install reads. `_stamps.c` is the same in C.

A state changes with its file: no write, chmod or chown leaves a ctime as it was. Each is followed
by its path. Lists of paths have a zero byte after each.
"""

import os
import stat
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from importlib import import_module
from typing import TypeVar

T = TypeVar("T")
_STATE = struct.Struct("5Q")
_MOST_THREADS = 8
_AT_ONCE = 24  # folders


def path_list(paths: Iterable[str]) -> bytes:
    return os.fsencode("\0".join([*paths, ""]))


def stamps_of(stamp: Callable[[T], bytes], packages: Sequence[T]) -> dict[T, bytes]:
    """On all cores."""
    count, queue = min(len(os.sched_getaffinity(0)), _MOST_THREADS), iter(packages)
    with ThreadPoolExecutor(count) as threads:
        parts = threads.map(lambda _: {it: stamp(it) for it in queue}, packages[:count])
        return {key: it for part in parts for key, it in part.items()}


def states_below_all(folders: Sequence[str]) -> Iterator[bytes]:
    """On all cores, in their order."""
    parts = (path_list(folders[at : at + _AT_ONCE]) for at in range(0, len(folders), _AT_ONCE))
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MOST_THREADS)) as threads:
        for part in threads.map(states_below_each, parts):
            yield from part


def _state(path: bytes) -> tuple[int, ...]:
    try:
        it = os.lstat(path)
    except OSError:
        return 0, 0, 0, 0, 0
    if stat.S_ISDIR(it.st_mode):  # whose times change with a passing file
        return it.st_ino, it.st_mode, it.st_uid, it.st_gid, 0
    return it.st_ino, it.st_mode, it.st_size, it.st_mtime_ns % (1 << 64), it.st_ctime_ns


def plain_states_of(folder: bytes, paths: bytes) -> bytes:
    os.stat(folder + b"/")
    each = paths.split(b"\0")[:-1]
    return b"".join(
        _STATE.pack(*_state(it and os.path.join(folder, it))) + it + b"\0" for it in each
    )


def plain_states_below(folder: bytes, without: bytes) -> bytes:
    """Of a folder that is no link, and all in it. Their paths start with `.`. Raises OSError."""
    if not stat.S_ISDIR(os.lstat(folder).st_mode):
        raise NotADirectoryError(folder)
    found, pending, skipped = [], [b"."], without.split(b"\0")
    while pending:
        if (path := pending.pop()) not in skipped:
            found.append(_STATE.pack(*(state := _state(folder + path[1:]))) + path + b"\0")
            if not any(state):
                raise FileNotFoundError(path)
            if stat.S_ISDIR(state[1]):
                names = sorted(os.listdir(folder + path[1:]), reverse=True)
                pending += (path + b"/" + it for it in names)
    return b"".join(found)


def plain_states_below_each(folders: bytes) -> list[bytes]:
    """Empty for one that cannot be read."""
    found = []
    for folder in folders.split(b"\0")[:-1]:
        try:
            found.append(plain_states_below(folder, b""))
        except OSError:
            found.append(b"")
    return found


states_below_each = plain_states_below_each
states_of, states_below = plain_states_of, plain_states_below
with suppress(ImportError):
    _built = import_module(f"{__package__}._stamps")
    states_of, states_below = _built.states_of, _built.states_below
    states_below_each = _built.states_below_each
