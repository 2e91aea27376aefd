"""What intake keeps outside the catalog: what it has to tell people. No answer depends on it."""

import asyncio
import logging
from collections.abc import Collection
from pathlib import Path

import msgspec

from keelmirror.disk import format_of, replace_file, seal, unseal
from keelmirror.errors import KeelError

log = logging.getLogger(__name__)

FORMAT = 2
MAX_ALERTS = 20_000
LARGE_BATCH = 100  # projects
STALE = "catalog"  # the subject of a trouble that keeps this node from following the catalog
Spans = dict[str, dict[str, list[tuple[str, str, bool]]]]  # by project, by advisory


class Kept(msgspec.Struct, omit_defaults=True):
    alerts: dict[str, str] = {}  # by subject; "" once dismissed
    unreviewed: set[str] | None = None  # projects that feeds have held since; None is all of them
    spans: Spans | None = None  # format 1's closed ranges, until the catalog has them


class Memory:
    def __init__(self, path: Path) -> None:
        self.folder, self._path, self._changed = path.parent, path, True
        try:
            sealed = path.read_bytes()
            self.kept = msgspec.msgpack.decode(unseal(FORMAT, sealed, path), type=Kept)
            if format_of(sealed) < FORMAT:
                self.kept.spans = self.kept.spans or {}
        except (OSError, KeelError, msgspec.DecodeError) as error:
            if path.exists():
                log.error("starting without the earlier alerts: %s", error)
            self.kept = Kept()
        self.troubles: dict[str, str] = {}  # by subject; each ends by itself

    async def run(self) -> None:
        while True:
            self.save()
            await asyncio.sleep(1)

    def save(self) -> None:
        if self._changed and self.kept.spans is None:
            try:
                replace_file(self._path, seal(FORMAT, msgspec.msgpack.encode(self.kept)))
                self._changed = False
            except OSError as error:
                log.error("cannot write %s: %s", self._path, error.strerror)

    def upgraded(self) -> None:
        """Call it once the catalog has format 1's ranges."""
        self.kept.spans, self._changed = None, True
        self.save()

    def alert(self, subject: str, text: str) -> None:
        """Tell a person, once for each subject."""
        alerts = self.kept.alerts
        if subject not in alerts:
            log.warning("%r", text)
            alerts[subject], self._changed = text[:1000], True
            if len(alerts) > MAX_ALERTS:
                del alerts[next(iter(alerts))]

    def ask_for_review(self, listed: Collection[str], count: int) -> None:
        """Note a batch of holds on `count` projects, of which the catalog lists some.

        A public feed names new projects all day, so a few that nobody here uses ask for nothing.
        """
        if count > LARGE_BATCH:
            self.kept.unreviewed, self._changed = None, True
        elif listed and self.kept.unreviewed is not None:
            self.kept.unreviewed.update(listed)
            self._changed = True
        self.save()

    def trouble(self, subject: str, text: str) -> None:
        """Say what is wrong with something, or with "" that nothing is."""
        if text and subject not in self.troubles:
            log.warning("%r", text)
        self.troubles.pop(subject, None)
        if text:
            self.troubles[subject] = text[:1000]

    @property
    def alerts(self) -> list[str]:
        return [text for text in reversed(self.kept.alerts.values()) if text]

    def dismiss(self) -> None:
        self.kept.alerts = dict.fromkeys(self.kept.alerts, "")
        self.kept.unreviewed, self._changed = set(), True
        self.save()
