"""Telling that a download goes through a pipe to a program that unpacks or runs it.

Such bytes never lie in a file that the gate could judge, so the proxy has to.
"""

import os
import re
import time
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

from keelmirror.agent.base.callers import Process

_DOWNLOADERS = re.compile(r"curl|wget2?")
_UNPACKERS = re.compile(
    r"(bsd|g)?tar|cpio|f?unzip|(un)?(xz|zstd)|[gb]?(un)?zip2?|pigz|(b?|x)zcat|zstdcat"
    r"|busybox|sudo|env"  # which may start any
)
_INTERPRETERS = re.compile(r"(ba|da|z|k)?sh|python[\d.]*|node|perl|ruby|php[\d.]*")
_SUBSTITUTED = 63  # the descriptor of bash's `<(...)`
_FORKED = 0x40  # the kernel's flag of a process that has yet to start a program of its own
_TRIES, _PAUSE = 10, 0.01  # seconds
_FROM_INPUT = re.compile(rb"--?|-[a-z]*s[a-z]*|/dev/stdin")
_FILTERS = "tee", "cat", "pv"  # which pass it on
_OWN_TRUST = re.compile(r"-[a-zA-Z]*k[a-zA-Z]*|--(insecure|no-check-certificate|pinnedpubkey.*)")


def is_piped_code(process: Process) -> bool:
    """Not if it has its own way to trust the server, which the proxy could not follow: as with
    `-k`, or with any file in its arguments, which may be a certificate.
    """
    with suppress(OSError):
        call = process.call
        if not _DOWNLOADERS.fullmatch(call.name):
            return False
        for word in call.arguments:
            path = call.cwd / (word.partition("=")[2] or word).partition(":")[0]
            if _OWN_TRUST.fullmatch(word) or (os.path.isfile(path) and word != "/dev/stdout"):
                return False
        if not os.readlink(f"/proc/{process.pid}/fd/1").startswith("pipe:"):
            return False
        for _ in range(_TRIES):
            if (is_taken := _is_taken(process.pid, _readers_by_pipe())) is not None:
                return is_taken
            time.sleep(_PAUSE)
    return False


def _is_taken(writer: int, readers: dict[str, list[tuple[int, int]]]) -> bool | None:
    """None while a shell may yet start its reader."""
    found: list[bool | None] = []
    for pid, descriptor in readers.pop(os.readlink(f"/proc/{writer}/fd/1"), ()):
        with suppress(OSError):
            name = Path(f"/proc/{pid}/comm").read_text(errors="replace").strip()
            flags = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[6]
            if name in _FILTERS:
                found.append(_is_taken(pid, readers))
            elif not _INTERPRETERS.fullmatch(name):
                found.append(bool(_UNPACKERS.fullmatch(name)))
            elif descriptor == _SUBSTITUTED:
                return True
            else:
                found.append(None if int(flags) & _FORKED else _runs_its_input(pid))
    return any(found) or (None if None in found else False)


def _runs_its_input(pid: int) -> bool:
    """An interpreter that is given a program of its own reads data, which may never end."""
    words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:-1]
    options = [*takewhile(lambda it: it.startswith(b"-"), words)]
    is_told = any(_FROM_INPUT.fullmatch(it) for it in (*options, *words[len(options) :][:1]))
    return is_told or options == words


def _readers_by_pipe() -> dict[str, list[tuple[int, int]]]:
    found: dict[str, list[tuple[int, int]]] = {}
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        for descriptor in (0, _SUBSTITUTED):
            with suppress(OSError):
                if (source := os.readlink(f"/proc/{pid}/fd/{descriptor}")).startswith("pipe:"):
                    found.setdefault(source, []).append((int(pid), descriptor))
    return found
