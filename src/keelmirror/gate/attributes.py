"""Telling a file that was laid from one whose owner or modes were set, as by `chown -R`.

Both change its ctime, and a copy over an old file may change nothing else. So a ctime counts unless
it is from while a program was running that only sets attributes.
"""

from __future__ import annotations

import _thread
import ctypes
import os
import select
import struct
import time

from keelmirror.gate import telling
from keelmirror.gate.kernel import libc
from keelmirror.gate.outputs import FILE_CLOCK

Spans = list[list[int]]  # from when and until when each such program has run

SETTERS = {"chown", "chgrp", "chmod", "setfacl", "chcon", "restorecon", "touch"}
_STATX = {"x86_64": 332, "aarch64": 291}
_BIRTH, _BIRTH_AT, _WORKING_FOLDER = 0x800, 80, -100  # as in statx(2)
_MOST_SPANS, _RUNNING = 2000, 2**63 - 1


class Setters:
    def __init__(self) -> None:
        self.spans: Spans = []

    def follow(self, program: str, words: list[str], pid: int) -> None:
        """A program that is about to start. sudo takes its command out of the gate's sight."""
        names = [it.rpartition("/")[2] for it in (program, *words[:1])]
        is_setter = not SETTERS.isdisjoint([*names, *(words[1:3] if "sudo" in names else ())])
        if is_setter and (handle := telling.handle_of(pid)) >= 0:
            span = [time.clock_gettime_ns(FILE_CLOCK), _RUNNING]
            self.spans = [*self.spans[-_MOST_SPANS:], span]
            _thread.start_new_thread(_await_end, (handle, span))


setters = Setters()  # a process is one gate at most


def _await_end(handle: int, span: list[int]) -> None:
    (ended := select.poll()).register(handle, select.POLLIN)
    ended.poll()
    span[1] = time.time_ns()
    os.close(handle)


def package_laid_at(folder: str, spans: Spans) -> int:
    """A running program may write into a package's folder, and a link may date its description."""
    dates = (laid_at(it, spans) for it in (folder, description_of(folder)))
    return min(filter(None, dates), default=0)


def description_of(folder: str) -> str:
    return f"{folder}/METADATA" if folder.endswith(".dist-info") else f"{folder}/package.json"


def laid_at(path: str, spans: Spans) -> int:
    """0 if it is missing. In an image's layer, setting an attribute also gives it a new birth."""
    try:
        status = os.stat(path)
    except OSError:
        return 0

    def is_explained(date: int) -> bool:
        return any(began <= date <= ended for began, ended in reversed(spans))

    if not (is_explained(status.st_ctime_ns) and (born := _born_at(path))):
        return status.st_ctime_ns
    dates = born, min(status.st_mtime_ns, status.st_ctime_ns)
    return max([1, *(it for it in dates if not is_explained(it))])


def _born_at(path: str) -> int:
    """0 on a file system that does not say."""
    told = ctypes.create_string_buffer(256)
    call = _STATX[os.uname().machine], _WORKING_FOLDER, os.fsencode(path), 0, _BIRTH, told
    if libc.syscall(*call) or not struct.unpack_from("I", told)[0] & _BIRTH:
        return 0
    seconds, nanoseconds = struct.unpack_from("qI", told, _BIRTH_AT)
    return int(seconds * 10**9 + nanoseconds)
