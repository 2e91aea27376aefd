"""What the gate needs of an ecosystem: the releases whose files lie in a folder.

An ecosystem whose packages are unpacked has a function `unpacked_in` in `scan/unpacked.py`.
"""

import os
from collections.abc import Callable, Collection, Iterable, Iterator
from importlib import import_module
from pathlib import Path
from typing import NamedTuple

from keelmirror.ecosystems.pins import READ_ERRORS, Holding

# The kinds of folders that are not named after an ecosystem.
_READERS = {
    "modules": ("npm.scan.unpacked", "unpacked_below"),
    "conda": ("scan.conda", "unpacked_in"),
}


class Unpacked(NamedTuple):
    """One package. Its holding's path stands for it, with all that is below."""

    holding: Holding
    # Its other files, given all that is stopped beside it. Asked only if it is stopped.
    files: Callable[[Collection[Path]], Iterable[str]] = lambda _: ()
    installed: bool = False  # into a project or an environment, and not into a cache
    folders: tuple[str, ...] = ()  # in which those other files lie, for a build's package


class Unsettled(NamedTuple):
    """An installer is still writing this, and has yet to say where the package is from."""

    path: str
    changed: int  # its ctime
    # What its name makes it. That counts for all but installers, since nothing may ever say more.
    by_name: Unpacked | None = None


class Unreadable(NamedTuple):
    """It may be any package, so none of its files can be used."""

    path: str
    cause: str


Content = Unpacked | Unsettled | Unreadable


def unpacked_in(kind: str, folder: str, since: int) -> list[Content]:
    """`since` is when the command began, as files are dated."""
    module, function = _READERS.get(kind, (f"{kind}.scan.unpacked", "unpacked_in"))
    read = getattr(import_module(f"keelmirror.toolchains.{module}"), function)
    return list(readable(Path(folder), read(Path(folder), since)))


def readable(path: Path, reading: Iterable[Content]) -> Iterator[Content]:
    """A package is read, absent or unreadable, and only the first two can be clean."""
    try:
        yield from reading
    except (FileNotFoundError, NotADirectoryError, ProcessLookupError):
        return
    except OSError as error:
        yield Unreadable(str(path), f"{error.filename or path}: {error.strerror}")
    except READ_ERRORS:  # a garbled description names no release, and its installer cannot use it
        return


def real_path(path: str) -> str:
    """The link in /proc that leads to another mount namespace stays."""
    return path if path.startswith("/proc/") else os.path.realpath(path)
