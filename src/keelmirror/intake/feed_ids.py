"""The ids that a feed has given and their dates, kept for a start at which it fails or lags."""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from keelmirror.disk import make_folders, replace_file, seal, unseal
from keelmirror.errors import KeelError
from keelmirror.intake.signs import setting_name

log = logging.getLogger(__name__)

FORMAT = 1

T = TypeVar("T")


class FeedIds:
    """Without its file, a feed may have named any id."""

    def __init__(self, folder: Path, url: str) -> None:
        self._path = folder / "feeds" / setting_name(url)
        self._ids = _read(self._path, set[str])

    @property
    def is_known(self) -> bool:
        return self._ids is not None

    def may_have(self, name: str) -> bool:
        return self._ids is None or name in self._ids

    def add(self, ids: Iterable[str], *, whole: bool) -> None:
        """Call it before their holds are saved. `whole` if they are all that the feed has."""
        known, ids = self._ids, set(ids)
        if (known is None and not whole) or (known is not None and ids <= known):
            return
        self._ids = ids | (known or set())
        if not _write(self._path, self._ids):
            with suppress(OSError):
                self._path.unlink()


class FeedDates:
    """By id, when the newest record that a feed has given was modified."""

    def __init__(self, folder: Path, url: str) -> None:
        self._path = folder / "feeds" / f"{setting_name(url)}.dates"
        self.at_start = self._saved = _read(self._path, dict[str, int]) or {}

    def add(self, dates: dict[str, int]) -> None:
        """Call it before their holds are saved."""
        if not dates.items() <= self._saved.items() and _write(self._path, self._saved | dates):
            self._saved = self._saved | dates


def _read(path: Path, shape: type[T]) -> T | None:
    with suppress(OSError, KeelError, msgspec.DecodeError):
        return msgspec.msgpack.decode(unseal(FORMAT, path.read_bytes(), path), type=shape)
    return None


def _write(path: Path, content: object) -> bool:
    try:
        make_folders(path.parent)
        replace_file(path, seal(FORMAT, msgspec.msgpack.encode(content)))
    except OSError as error:
        log.error("cannot write %s: %s", path, error.strerror)
        return False
    return True
