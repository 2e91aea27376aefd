"""Hiding the user's caches from a command under `--isolate`, without losing what it writes there.

It sees an empty folder of its own in each one's place, which lies inside the real one. What that
holds at its end is moved up, by a process that has stayed outside its namespaces.
"""

import ctypes
import filecmp
import os
import signal
import socket
import sys
import tempfile
from contextlib import suppress

from keelmirror.run import launcher

_BIND_RECURSIVELY = 0x5000
_PREFIX = "keel-isolated-"
_libc = ctypes.CDLL(None, use_errno=True)


class Hider:
    def __init__(self) -> None:
        """Before any namespace is left. Its helper does its work also if this process is killed."""
        self._line, theirs = socket.socketpair()
        if not (child := os.fork()):
            try:
                if not os.fork():  # so that it is no child that a launcher would wait for
                    self._line.close()
                    _await_end(theirs)
            finally:
                os._exit(0)
        theirs.close()
        os.waitpid(child, 0)

    def hide(self, folder: str, spared: list[str]) -> None:
        """But for the folders in it that a variable names, as KEEL_HOME or a browser's cache."""
        named = {it for name, it in os.environ.items() if not name.endswith(launcher.KEPT)}
        named |= {os.getcwd(), *spared}
        for path in (it for it in spared if it.startswith(f"{folder}/")):
            with suppress(OSError):  # so that commands which run at once share it
                os.makedirs(path, exist_ok=True)
        inside = sorted(it for it in named if it.startswith(f"{folder}/") and os.path.isdir(it))
        kept = {path: os.open(path, os.O_PATH) for path in inside}
        try:
            own = tempfile.mkdtemp(prefix=_PREFIX, dir=folder)
        except OSError:  # then the command could not write there either
            _mount("keel", folder, b"tmpfs", 0, b"mode=700")
        else:
            self._line.sendall(os.fsencode(own) + b"\0")
            _mount(own, folder, None, _BIND_RECURSIVELY, None)
        for path, opened in kept.items():
            os.makedirs(path, exist_ok=True)
            _mount(f"/proc/self/fd/{opened}", path, None, _BIND_RECURSIVELY, None)
            os.close(opened)

    def close(self) -> None:
        """It returns once all is in its place."""
        self._line.shutdown(socket.SHUT_WR)
        self._line.recv(1)


def _mount(source: str, target: str, kind: bytes | None, flags: int, options: bytes | None) -> None:
    if _libc.mount(os.fsencode(source), os.fsencode(target), kind, ctypes.c_ulong(flags), options):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _await_end(line: socket.socket) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    os.setsid()
    for own in map(os.fsdecode, line.makefile("rb").read().split(b"\0")[:-1]):
        _move_up(own, os.path.dirname(own))
        if os.path.exists(own):
            print(f"keel: the files that the command has replaced are in {own}", file=sys.stderr)


def _move_up(own: str, real: str) -> None:
    """The command could not see a file that it replaces, so that takes the new one's place."""
    with suppress(OSError):
        for name in os.listdir(own):
            new, old = f"{own}/{name}", f"{real}/{name}"
            with suppress(OSError):
                if not os.path.lexists(old):
                    os.rename(new, old)
                elif os.path.isdir(old) and os.path.isdir(new) and not os.path.islink(new):
                    _move_up(new, old)
                elif filecmp.cmp(new, old, shallow=False):
                    os.unlink(new)
                else:
                    os.rename(old, aside := tempfile.mktemp(dir=own))
                    os.rename(new, old)
                    os.rename(aside, new)
        os.rmdir(own)
