"""Hidden entries beside a package in pnpm's tree, such as Prisma's client, and who made them.

A script that runs again may expect to find nothing that it has made. But what it has not made, or
has been changed since, may be the only copy.
"""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from hashlib import file_digest
from pathlib import Path

from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.receipts import RECEIPTS_KEPT, lasting_path, stamp_of, stamp_of_folder
from keelmirror.install.trees.renames import clear_away
from keelmirror.toolchains.records import load_record, save_record

_SAVED = ".keel-saved"  # after the name of an entry while it is set aside


def is_hidden(entry: os.DirEntry[str]) -> bool:
    """Such as another tool's cache."""
    return entry.name.startswith(".") and entry.name != ".bin"


def hidden_in(folder: str) -> list[str]:
    with suppress(OSError), os.scandir(folder) as entries:
        return [it.path for it in entries if is_hidden(it)]
    return []


class ScriptOutput:
    """Of the units whose install scripts are about to run. Paths are absolute.

    `kinds` are those of the dependencies that are installed.
    """

    def __init__(
        self, request: InstallRequest, base: Path, units: Iterable[str], kinds: Iterable[str]
    ) -> None:
        self._kinds = set(kinds)
        self._folders = [f"{base}/{it}/node_modules" for it in units]
        self._path = lasting_path(request, base / "node_modules")
        self._stamps = load_record(self._path, dict[bytes, tuple[bytes, set[str]]]) or {}
        for entry in () if request.is_repeated else self._entries():
            if entry.endswith(_SAVED):  # left by a kill
                _put_back(entry.removesuffix(_SAVED), is_scripts=False)
        found = self._entries()
        self.own = set(filter(self._can_be_made_again, found))
        self.others = found - self.own

    def _can_be_made_again(self, path: str) -> bool:
        """The scripts have made it, it is unchanged, and no tool that they had is omitted."""
        stamp, kinds = self._stamps.get(os.fsencode(path), (b"", set()))
        return bool(stamp) and kinds <= self._kinds and stamp == _stamp(path)

    def _entries(self) -> set[str]:
        return {path for folder in self._folders for path in hidden_in(folder)}

    def record(self) -> None:
        """Once the scripts have ended, also if they have failed."""
        stamps = {path: it for path, it in self._stamps.items() if os.path.lexists(path)}
        stamps |= {
            os.fsencode(it): (_stamp(it), self._kinds) for it in self._entries() - self.others
        }
        if stamps != self._stamps:
            save_record(self._path, stamps, RECEIPTS_KEPT, sync=True)


@contextmanager
def set_aside(paths: Sequence[str]) -> Iterator[None]:
    """For a script that fails if its output exists. They are back afterwards, as pnpm, which would
    not have run it again, would leave them.
    """
    try:
        for path in filter(os.path.lexists, paths):
            os.rename(path, path + _SAVED)
        yield
    finally:
        for path in paths:
            _put_back(path, is_scripts=True)


def _put_back(path: str, *, is_scripts: bool) -> None:
    """Unless the same has been made again. What is in its place goes only if it is a script's."""
    if not os.path.lexists(saved := path + _SAVED):
        return
    if os.path.lexists(path):
        if _content(path) == _content(saved):
            clear_away(Path(saved))
            return
        if not is_scripts:
            os.rename(path, f"{path}.{os.urandom(4).hex()}")
        clear_away(Path(path))
    os.rename(saved, path)


def snapshot(path: str) -> object:
    """Equal to a later one only if the entry is known to hold the same."""
    try:
        return _content(path)
    except OSError:
        return object()


def _content(path: str) -> object:
    if os.path.islink(path):
        return os.readlink(path)
    if os.path.isdir(path):
        return {name: _content(f"{path}/{name}") for name in os.listdir(path)}
    if not (os.path.isfile(path) and os.access(path, os.R_OK)):
        return object()
    with open(path, "rb") as file:
        return os.fstat(file.fileno()).st_mode, file_digest(file, "sha256").digest()


def _stamp(path: str) -> bytes:
    is_folder = os.path.isdir(path) and not os.path.islink(path)
    return stamp_of_folder(path) if is_folder else stamp_of([path])
