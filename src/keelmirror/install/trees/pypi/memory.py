"""Small values that are slow to make, kept between runs in a fixed number of files."""

import marshal
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import TypeVar, cast

from keelmirror import __version__

T = TypeVar("T")

SLOTS = 512


def remembered(
    home: Path, key: object, make: Callable[[], T], keep: Callable[[T], bool] = bool
) -> T:
    """A file's checksum covers its key, so one that is torn or is another key's is made again."""
    name = sha256(repr((__version__, sys.version, key)).encode()).digest()
    path = f"{home}/python/{int.from_bytes(name) % SLOTS}"
    with suppress(OSError), open(path, "rb") as file:
        checksum, content = file.read(32), file.read()
        if sha256(name + content).digest() == checksum:
            return cast(T, marshal.loads(content))
    if keep(value := make()):
        content = marshal.dumps(value)  # type: ignore[arg-type]
        with suppress(OSError):
            os.makedirs(f"{home}/python", 0o700, exist_ok=True)
            Path(path).write_bytes(sha256(name + content).digest() + content)
    return value


def file_identity(path: str) -> tuple[str, int, int]:
    status = os.stat(path)
    return path, status.st_ino, status.st_ctime_ns
