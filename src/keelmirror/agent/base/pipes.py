"""Telling that a download goes through a pipe to a program that unpacks or runs it.

Such bytes never lie in a file that the gate could judge, so the proxy has to.
"""

import os
import re
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.base.callers import Process

_DOWNLOADERS = re.compile(r"curl|wget2?")
_TAKERS = re.compile(
    r"(bsd|g)?tar|cpio|f?unzip|(un)?(xz|zstd)|[gb]?(un)?zip2?|pigz|(b?|x)zcat|zstdcat|busybox|env"
    r"|(ba|da|z|k)?sh|python[\d.]*|node|perl|ruby|php[\d.]*"
)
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
        is_piped = os.readlink(f"/proc/{process.pid}/fd/1").startswith("pipe:")
        return is_piped and _is_taken(process.pid, _readers_by_pipe())
    return False


def _is_taken(writer: int, readers: dict[str, list[int]]) -> bool:
    for pid in readers.pop(os.readlink(f"/proc/{writer}/fd/1"), ()):
        with suppress(OSError):
            name = Path(f"/proc/{pid}/comm").read_text(errors="replace").strip()
            if _TAKERS.fullmatch(name):
                return True
            if name in _FILTERS and _is_taken(pid, readers):
                return True
    return False


def _readers_by_pipe() -> dict[str, list[int]]:
    found: dict[str, list[int]] = {}
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        with suppress(OSError):
            if (source := os.readlink(f"/proc/{pid}/fd/0")).startswith("pipe:"):
                found.setdefault(source, []).append(int(pid))
    return found
