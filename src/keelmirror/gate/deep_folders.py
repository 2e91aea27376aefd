"""Calls about files whose whole path is too long for the kernel to name, and so for a judge.

Such a call goes on only if no folder on the way to it can hold a package.
"""

from __future__ import annotations

import errno
import os
import stat
from contextlib import ExitStack

from keelmirror.gate import marks
from keelmirror.gate.magics import is_archive
from keelmirror.gate.plain_loop import path_of, reach_or_folder

_PLACE = os.O_PATH | os.O_DIRECTORY


def may_make(name: bytes) -> bool:
    """A folder. Whatever is put into it is judged when it is read."""
    return not marks.may_lead_to_packages([os.fsdecode(name).rstrip("/").rpartition("/")[2]])


def named_folder_above(pid: int, folder: int, name: bytes) -> str | None:
    """The nearest that has a path. None for an archive, a link, or what may be in a package."""
    with ExitStack() as stack:

        def opened(name: bytes, flags: int) -> int:
            stack.callback(os.close, new := os.open(name, flags, dir_fd=at))
            return new

        at, rest = reach_or_folder(pid, folder, name, True)
        last = rest or b"."
        stack.callback(os.close, at)
        try:
            mode = os.lstat(last, dir_fd=at).st_mode
        except FileNotFoundError:
            mode = 0
        if stat.S_ISLNK(mode) or (
            stat.S_ISREG(mode) and is_archive(opened(last, os.O_RDONLY | os.O_NONBLOCK))
        ):
            return None
        at = opened(last if stat.S_ISDIR(mode) else b".", _PLACE)
        while True:
            listed = os.open(b".", os.O_DIRECTORY, dir_fd=at)
            try:
                if marks.may_lead_to_packages(os.listdir(listed)):
                    return None
                try:
                    return os.fsdecode(path_of(pid, at, os.fstat(at), b""))
                except OSError as error:
                    if error.errno != errno.EOVERFLOW:
                        raise
                os.dup2(above := os.open(b"..", _PLACE, dir_fd=at), at, inheritable=False)
                os.close(above)
            finally:
                os.close(listed)
