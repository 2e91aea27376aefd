"""What reads the pipe to which a process writes."""

import os
import re
import signal
import stat
import time
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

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


def feeds_code(pid: int) -> bool:
    """Whether a program unpacks or runs that output."""
    with suppress(OSError):
        for _ in range(_TRIES if os.readlink(f"/proc/{pid}/fd/1").startswith("pipe:") else 0):
            if (is_taken := _is_taken(pid, _readers_by_pipe())) is not None:
                return is_taken
            time.sleep(_PAUSE)
    return False


def end_readers(writer: int) -> None:
    """For the gate: all below it that may have a part of that output. The last goes first, so that
    none of them sees its input end.
    """
    holders: dict[str, list[int]] = {}
    for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
        with suppress(OSError):
            for link in (
                Path(f"/proc/{pid}/fd").iterdir() if _filters(pid) > _filters("self") else ()
            ):
                with suppress(OSError):
                    if not link.lstat().st_mode & stat.S_IWUSR:
                        holders.setdefault(os.readlink(link), []).append(pid)
    found = [writer]
    for pid in found:
        with suppress(OSError):
            output = os.readlink(f"/proc/{pid}/fd/1")
            found += holders.pop(output, ()) if output.startswith("pipe:") else ()
    for pid in (it for it in reversed(found) if it != writer):
        with suppress(OSError):
            os.kill(pid, signal.SIGKILL)


def _filters(pid: int | str) -> int:
    status = Path(f"/proc/{pid}/status").read_bytes()
    return sum(map(int, status.partition(b"\nSeccomp_filters:")[2].split()[:1]))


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
