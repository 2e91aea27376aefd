"""Small sealed files in KEEL_HOME, in which keel notes what it has done or read."""

import hashlib
import os
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError

FORMAT = 2
R = TypeVar("R")


def fingerprint(description: object) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(description)).digest()[:16]


def load_record(path: Path, kind: type[R]) -> R | None:
    with suppress(OSError, KeelError, msgspec.DecodeError):
        return msgspec.msgpack.decode(unseal(FORMAT, path.read_bytes(), path), type=kind)
    return None


def save_record(path: Path, record: object, most: int, *, sync: bool = False) -> None:
    """The oldest in its folder makes room. Without it, the next install only takes longer."""
    with suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(path, seal(FORMAT, msgspec.msgpack.encode(record)), sync=sync)
        if len(others := list(os.scandir(path.parent))) > most:
            for old in sorted(others, key=lambda it: it.stat().st_mtime)[:-most]:
                os.unlink(old)
