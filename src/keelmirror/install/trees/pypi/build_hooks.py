"""What runs in a build's own Python, 3.8 or later: the hooks of PEP 517 and PEP 660.

It loads the backend once, and forks, so that each hook has a process in which no other has run.
"""

from __future__ import annotations

import fcntl
import gc
import marshal
import os
import struct
import sys
import time

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

JOB, REQUIRED, BUILT = "job", "required", "built"  # files in the folder that it is given
# What it does. The first builds only if the backend needs no more than it has.
ASK_THEN_BUILD, ASK_BESIDE_BUILD, ASK, BUILD = range(4)
_F_OFD_GETLK, _F_OFD_SETLK = 36, 37  # Python 3.8 has no names for them
_FLOCK = struct.Struct("hhqqi4x")
_BUILDS_BYTE = 1 << 55  # between those that install/locks.py has for trees and for marks


def _tell(folder: str, name: str, value: list[str] | str) -> None:
    with open(f"{folder}/{name}", "wb") as file:
        marshal.dump(value, file, 2)


def _hear(folder: str, name: str) -> Any:
    with open(f"{folder}/{name}", "rb") as file:
        return marshal.load(file)


def _take_turn(uvs_lock: str) -> None:
    """At the source folder, until this process ends. Backends keep their work there."""
    for take, path in ((_lock_folder, "."), (_lock_file, uvs_lock)):
        try:  # noqa: SIM105 (contextlib is slow to import)
            take(path)
        except OSError:  # uv, too, goes on without it
            pass


def _lock_file(path: str) -> None:
    fcntl.flock(os.open(path, os.O_RDONLY | os.O_CREAT, 0o666), fcntl.LOCK_EX)


def _lock_folder(path: str) -> None:
    """With a record lock, since the user may hold an flock on the folder around the install.

    A folder takes only read locks, so the turn is that of a process whose lock is the only one.
    """
    folder = os.open(path, os.O_RDONLY)

    def call(command: int, kind: int) -> int:
        said = fcntl.fcntl(folder, command, _FLOCK.pack(kind, 0, _BUILDS_BYTE, 1, 0))
        return int(_FLOCK.unpack(said)[0])

    while True:
        call(_F_OFD_SETLK, fcntl.F_RDLCK)
        if call(_F_OFD_GETLK, fcntl.F_WRLCK) == fcntl.F_UNLCK:
            return
        call(_F_OFD_SETLK, fcntl.F_UNLCK)
        time.sleep(0.02 + os.urandom(1)[0] / 2000)


def _main(folder: str) -> int:
    name, paths, kind, has, step, uvs_lock = _hear(folder, JOB)
    if uvs_lock and step != ASK:  # which runs beside this install's own build
        _take_turn(uvs_lock)
    sys.path[:] = [*paths, *filter(None, sys.path)]
    module, _, attributes = name.partition(":")
    gc.disable()  # imports make no garbage
    __import__(module)
    gc.freeze()
    gc.enable()
    backend = sys.modules[module]
    for attribute in filter(None, attributes.split(".")):
        backend = getattr(backend, attribute)
    child = 0
    if step == ASK or (step != BUILD and not (child := os.fork())):
        ask: Any = getattr(backend, f"get_requires_for_build_{kind}", lambda _: [])
        _tell(folder, REQUIRED, [*map(str, ask({}))])
        return 0
    if step == ASK_THEN_BUILD:
        if os.waitpid(child, 0)[1]:
            return 1
        if not {*has}.issuperset(_hear(folder, REQUIRED)):
            return 0
    _tell(folder, BUILT, str(getattr(backend, f"build_{kind}")(folder, {}, None)))
    return bool(step == ASK_BESIDE_BUILD and os.waitpid(child, 0)[1])


if __name__ == "__main__":
    sys.exit(_main(sys.argv.pop()))
