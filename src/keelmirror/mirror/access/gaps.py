"""The times for which a mirror's access log cannot vouch.

A disk that was put back from a copy looks like one that was switched off. So only an orderly stop
leaves no gap, and only if a marker outside the data folder says that it was the last one.
A segment that is gone or has become shorter, and was not trimmed, is a gap too.
"""

import logging
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from keelmirror.config import NodeConfig
from keelmirror.disk import locked, replace_file, seal, unseal
from keelmirror.errors import KeelError
from keelmirror.mirror.access import segments
from keelmirror.verify.beats import Beat

log = logging.getLogger(__name__)

FORMAT = 1
SIZES_FORMAT = 1
DELETED = "its access log was deleted or cut short"
MAX_GAPS = 50  # older ones are joined


class Gap(msgspec.Struct, frozen=True, array_like=True):
    start: int
    end: int
    version: int  # of the catalog at its end. No file that came later was sent in it
    why: str


class _History(msgspec.Struct):
    gaps: list[Gap] = []
    whole_until: int = 0  # all that was sent before is on disk, or in a gap
    stop: str = ""  # the name of an orderly stop


class GapRecorder:
    """The main process's. Its methods block. A disk that fails only widens the next gap."""

    def __init__(self, config: NodeConfig, now: Callable[[], float]) -> None:
        self._now = now
        self._synced: dict[str, int] = {}
        self._path = segments.folder_of(config) / "gaps"
        whose = sha256(f"{os.geteuid()} {config.url} {config.root}".encode()).hexdigest()[:16]
        self._marker = Path(config.marker_dir, f"keel-{config.name}-{whose}")
        self._history: _History | None = None
        self._sizes_path = self._path.with_name("sizes")
        self._sizes: dict[str, int] = {}  # the largest that each segment has been seen to have
        self._busy = threading.RLock()  # a stop does not wait for the thread of a check

    def start(self, beat: Beat) -> list[Gap]:
        """Call it before serving, with a beat that is current. Returns all gaps so far."""
        history, why = _History(), "it is new, or lost its disk, or ran an older release"
        with suppress(OSError, KeelError, msgspec.DecodeError):
            content = unseal(FORMAT, self._path.read_bytes(), self._path)
            history = msgspec.msgpack.decode(content, type=_History)
            why = "it was stopped, and its disk may be older" if history.stop else "it crashed"
        if self._take_marker() != history.stop:
            history.gaps.append(Gap(history.whole_until, int(self._now()), beat.says.version, why))
        if len(history.gaps) > MAX_GAPS:
            first, second, *later = history.gaps
            history.gaps = [Gap(first.start, second.end, second.version, "restarts"), *later]
        self._history = history
        with suppress(OSError, KeelError, msgspec.DecodeError):
            content = unseal(SIZES_FORMAT, self._sizes_path.read_bytes(), self._sizes_path)
            self._sizes = msgspec.msgpack.decode(content, type=dict[str, int])
        self.check(lambda: beat)
        self.checkpoint()
        return history.gaps

    def check(self, newest_beat: Callable[[], Beat | None]) -> list[Gap] | None:
        """Returns all gaps if records have been deleted since the last call."""
        folder = self._path.parent
        with self._busy:
            if not (history := self._history) or not self._has_shrunk():
                return None
            with suppress(OSError):
                folder.mkdir(mode=0o700, exist_ok=True)
                with locked(folder / "lock"):
                    if not self._has_shrunk():  # it was being trimmed
                        return None
                    # Later records would refer to lists that the segment no longer has.
                    segments.begin(folder, [*self._sizes, *segments.sizes(folder)], self._now())
                    self._sizes = segments.sizes(folder)
            beat = newest_beat()
            assert beat  # the mirror has caught up
            gap = Gap(0, int(self._now()), beat.says.version, DELETED)
            history.gaps = [*(it for it in history.gaps if it.why != DELETED), gap]
            self.checkpoint()
            return history.gaps

    def _has_shrunk(self) -> bool:
        folder = self._path.parent
        try:
            sizes = segments.sizes(folder)
            oldest = min(sizes, default="") if segments.is_trimmed(folder) else ""
        except OSError:  # a search reports that
            return False
        if any(sizes.get(name, -1) < size for name, size in self._sizes.items() if name >= oldest):
            return True
        self._sizes = sizes
        return False

    def _take_marker(self) -> str | None:
        with suppress(OSError, UnicodeError):
            if self._marker.lstat().st_uid == os.geteuid():  # its folder may be everyone's
                stop = self._marker.read_text()
                self._marker.unlink()
                return stop or None
        return None

    def checkpoint(self, *, stopped: bool = False) -> None:
        """Make what has been written durable. If `stopped`, that is all that was ever sent."""
        if not (history := self._history):
            return
        now, stop = int(self._now()) - 1, os.urandom(16).hex() if stopped else ""
        try:
            with self._busy:
                self._has_shrunk()  # if so it keeps the earlier sizes, for the next check to find
                self._synced = segments.sync(self._path.parent, self._synced)
                history.whole_until, history.stop = now, stop
                replace_file(self._path, seal(FORMAT, msgspec.msgpack.encode(history)))
                sizes = msgspec.msgpack.encode(self._sizes)
                replace_file(self._sizes_path, seal(SIZES_FORMAT, sizes))
                if stop:
                    replace_file(self._marker, stop.encode(), sync=False)
        except OSError as error:
            log.warning("cannot record how far the access log is whole: %s", error)
