"""Which packages' folders keel has seen filled from the locked archive, before any build.

No reading of a folder tells a build's files from another archive's, so only these keep a build.
"""

import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.npm.pnpm_graph import VIRTUAL_STORE
from keelmirror.install.trees.receipts import RECEIPTS_KEPT, lasting_path, stamp_of
from keelmirror.toolchains.records import fingerprint, load_record, save_record


class Origins:
    """A folder is known by itself, with its package.json or else all its archive's other files.

    One that is copied, restored or filled again is another. `locked` says which archive it had.
    """

    def __init__(self, request: InstallRequest, base: Path) -> None:
        self._base, self._path = base, lasting_path(request, base / VIRTUAL_STORE)
        self._seen = load_record(self._path, set[bytes]) or set()

    def has(self, folder: Path, locked: object, archived: Iterable[str]) -> bool:
        return any(
            files and all(_identity(folder, it, locked) in self._seen for it in files)
            for files in ({"package.json"}, {*archived} - {"package.json"})
        )

    def record(self, places: Iterable[tuple[str, object]]) -> None:
        """Of a tree that keel, or pnpm for keel, has just made. The places are patterns."""
        seen = {
            _identity(folder, file, locked)
            for place, locked in places
            for folder in self._base.glob(place)
            for file in _files_in(folder)
        }
        if seen != self._seen:
            save_record(self._path, seen, RECEIPTS_KEPT)
            self._seen = seen


def _files_in(folder: Path) -> Iterator[str]:
    for parent, _, names in os.walk(folder):
        yield from (f"{parent}/{it}"[len(str(folder)) + 1 :] for it in names)


def _identity(folder: Path, file: str, locked: object) -> bytes:
    return fingerprint([stamp_of([str(folder), f"{folder}/{file}"]), locked])
