"""The stopped releases that this machine has met, for when it has no fresh metadata."""

import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec

from keelmirror.disk import locked, replace_file
from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refusal

_REMEMBERED = 10_000
_LOCK_SECONDS = 1


class KnownStops:
    """The agent, `keel install` and `keel check` share the file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._data, self._saved = b"", dict[Target, Refusal]()
        self._unsaved: dict[Target, Refusal | None] = {}  # None for one that is cleared

    def among(self, holdings: Iterable[Holding]) -> dict[Target, Refusal]:
        refusals = self._refusals()
        pins = (pin for it in holdings for pin in it.pins) if refusals else ()
        releases = (pin.release.release for pin in pins if pin.release)
        return {it: refusals[it] for it in releases if it in refusals}

    def update(self, stopped: Mapping[Target, Refusal], cleared: Iterable[Target] = ()) -> None:
        refusals = self._refusals()
        changes: dict[Target, Refusal | None] = {it.release: None for it in cleared if refusals}
        changes |= {key.release: it for key, it in stopped.items() if key.version}
        self._unsaved |= {key: it for key, it in changes.items() if refusals.get(key) != it}
        if self._unsaved:
            with suppress(OSError):  # a full disk must not hide the refusal
                self._save()

    def _save(self) -> None:
        for folder in (self._path.parents[1], self._path.parent):
            folder.mkdir(mode=0o700, exist_ok=True)
        with locked(self._path.with_suffix(".lock"), deadline=time.monotonic() + _LOCK_SECONDS):
            pairs = [*self._refusals().items()][-_REMEMBERED:]
            replace_file(self._path, msgspec.json.encode(pairs), sync=False)
        self._unsaved = {}

    def _refusals(self) -> dict[Target, Refusal]:
        with suppress(OSError, ValueError):
            if (data := self._path.read_bytes()) != self._data:
                self._saved = dict(msgspec.json.decode(data, type=list[tuple[Target, Refusal]]))
                self._data = data
        return {key: it for key, it in (self._saved | self._unsaved).items() if it}


@cache
def known_stops(home: Path) -> KnownStops:
    return KnownStops(home / "run/caches/stopped.json")
