"""The ids that a feed has given, kept for a start at which it cannot be read."""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from keelmirror.disk import make_folders, replace_file, seal, unseal
from keelmirror.errors import KeelError
from keelmirror.intake.signs import setting_name

log = logging.getLogger(__name__)

FORMAT = 1


class FeedIds:
    """Without its file, a feed may have named any id."""

    def __init__(self, folder: Path, url: str) -> None:
        self._path = folder / "feeds" / setting_name(url)
        self._ids: set[str] | None = None
        with suppress(OSError, KeelError, msgspec.DecodeError):
            sealed = self._path.read_bytes()
            self._ids = msgspec.msgpack.decode(unseal(FORMAT, sealed, self._path), type=set[str])

    def may_have(self, name: str) -> bool:
        return self._ids is None or name in self._ids

    def add(self, ids: Iterable[str], *, whole: bool) -> None:
        """Call it before their holds are saved. `whole` if they are all that the feed has."""
        known, ids = self._ids, set(ids)
        if (known is None and not whole) or (known is not None and ids <= known):
            return
        self._ids = ids | (known or set())
        try:
            make_folders(self._path.parent)
            replace_file(self._path, seal(FORMAT, msgspec.msgpack.encode(self._ids)))
        except OSError as error:
            log.error("cannot write %s: %s", self._path, error.strerror)
            with suppress(OSError):
                self._path.unlink()
