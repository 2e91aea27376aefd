"""What runs in a build's own Python, 3.8 or later: the hooks of PEP 517 and PEP 660.

It loads the backend once, and forks, so that each hook has a process in which no other has run.
"""

from __future__ import annotations

import fcntl
import gc
import marshal
import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

JOB, REQUIRED, BUILT = "job", "required", "built"  # files in the folder that it is given
# What it does. The first builds only if the backend needs no more than it has.
ASK_THEN_BUILD, ASK_BESIDE_BUILD, ASK, BUILD = range(4)


def _tell(folder: str, name: str, value: list[str] | str) -> None:
    with open(f"{folder}/{name}", "wb") as file:
        marshal.dump(value, file, 2)


def _hear(folder: str, name: str) -> Any:
    with open(f"{folder}/{name}", "rb") as file:
        return marshal.load(file)


def _take_turn(uvs_lock: str) -> None:
    """At the source folder, until this process ends. Backends keep their work there."""
    for path, flags in ((".", os.O_RDONLY), (uvs_lock, os.O_RDONLY | os.O_CREAT)):
        try:  # noqa: SIM105 (contextlib is slow to import)
            fcntl.flock(os.open(path, flags, 0o666), fcntl.LOCK_EX)
        except OSError:  # uv, too, goes on without it
            pass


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
