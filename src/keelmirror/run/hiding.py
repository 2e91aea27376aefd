"""Hiding the user's caches from a command under `--isolate`, without losing what it writes there.

It sees an empty folder of its own in each one's place, which lies inside the real one. What that
holds at its end is moved up, by a process that has stayed outside its namespaces. Where
that would replace a file, the command's whole top-level folder stays apart.
"""

import ctypes
import filecmp
import os
import shutil
import signal
import socket
import stat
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
        real = os.path.dirname(own)
        with suppress(OSError):
            for name in os.listdir(own):  # each is one tool's, whose files belong together
                with suppress(OSError):
                    if not _conflicts(f"{own}/{name}", f"{real}/{name}"):
                        _move_up(f"{own}/{name}", f"{real}/{name}")
            os.rmdir(own)
        if os.path.exists(own):
            said = f"keel: the command's files that conflict with yours in {real} are in {own}"
            print(said, file=sys.stderr)


def _is_folder(path: str) -> bool:
    return stat.S_ISDIR(os.lstat(path).st_mode)


def _conflicts(new: str, old: str) -> bool:
    """Whether moving it up would replace something, or lead through a link."""
    if not os.path.lexists(old):
        return False
    if _is_folder(new):
        if _is_folder(old):
            return any(_conflicts(f"{new}/{it}", f"{old}/{it}") for it in os.listdir(new))
        return not _is_bare(new)
    if os.path.islink(new) or os.path.islink(old):
        return not (os.path.islink(new) and os.path.islink(old)) or (
            os.readlink(new) != os.readlink(old)
        )
    return not filecmp.cmp(new, old, shallow=False)


def _is_bare(path: str) -> bool:
    """It holds only folders, such as the mount points of those that were spared."""
    return _is_folder(path) and all(_is_bare(f"{path}/{it}") for it in os.listdir(path))


def _move_up(new: str, old: str) -> None:
    """Another command may have come since, so each file is compared again."""
    if not os.path.lexists(old):
        os.rename(new, old)
    elif _is_folder(new) and _is_folder(old):
        for name in os.listdir(new):
            with suppress(OSError):
                _move_up(f"{new}/{name}", f"{old}/{name}")
        os.rmdir(new)
    elif not _conflicts(new, old):
        shutil.rmtree(new) if _is_folder(new) else os.unlink(new)
