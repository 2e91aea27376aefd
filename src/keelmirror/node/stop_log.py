"""The audit log's revocations, holds and releases, with the parts of a large one joined."""

import heapq
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from itertools import groupby

from keelmirror.catalog.tables import Row
from keelmirror.catalog.view import View
from keelmirror.node.audit_log import changed_by, subject_at, widest
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import AuditEvent
from keelmirror.wire.writes import ENTRY_FILES

STOP_ACTIONS = "revoke", "hold", "release", "warn"
# A write goes on in the next version once it has filled one. The log does not link the two, so a
# part that is this large is taken to be continued by the next with the same author and reason.
LARGE_PART = ENTRY_FILES // 4
PART_SECONDS = 120


@dataclass
class StopEvent:
    first: bytes  # the position in the log of its first part
    last: bytes
    version: int  # the first that has all of it
    time: int
    who: str
    action: str
    reason: str
    changed: list[bytes | str]  # keys, or names

    async def subjects(self, view: View, limit: int | None = None) -> tuple[list[str], int]:
        """The names of what it was of, and their number. A version stands for its files."""
        names, pace = [], TimeSlicer()
        for each in (found := await widest(self.changed))[:limit]:
            names.append(subject_at(view, each))
            if pace.due():
                await pace.rest()
        return names, len(found)


def newest_stop(view: View) -> bytes:
    """The position of the newest of these events, or nothing."""
    return max(next(view.acts(action), (b"",))[0] for action in STOP_ACTIONS)


def stops_before(view: View, before: bytes = b"") -> AsyncIterator[StopEvent]:
    """Newest first."""
    runs = (view.acts(action, before) for action in STOP_ACTIONS)
    return _joined(_parts(view, heapq.merge(*runs, reverse=True)))


def stops_from(view: View, start: bytes) -> AsyncIterator[StopEvent]:
    """Oldest first."""
    runs = (view.acts_from(action, start) for action in STOP_ACTIONS)
    return _joined(_parts(view, heapq.merge(*runs)))


def _parts(view: View, rows: Iterator[Row]) -> Iterator[StopEvent]:
    for at, same in groupby(rows, lambda row: row[0]):
        # One position has one event, unless `keel repair` has joined two histories.
        parts: dict[tuple[int, int, str, str, str], StopEvent] = {}
        for it in (leaf for _, key in same for leaf in view.at(key)):
            if isinstance(it, AuditEvent):
                head = it.version, it.time, it.who, it.action, it.detail
                parts.setdefault(head, StopEvent(at, at, *head, [])).changed += changed_by(view, it)
        yield from (it for it in parts.values() if it.changed or not view.restrictions)


async def _joined(parts: Iterator[StopEvent]) -> AsyncIterator[StopEvent]:
    pace, run = TimeSlicer(), list[StopEvent]()
    for part in parts:
        if run and not _continues(*sorted((run[-1], part), key=lambda it: it.first)):
            yield _whole(run)
            run = []
        run.append(part)
        if pace.due():
            await pace.rest()
    if run:
        yield _whole(run)


def _continues(older: StopEvent, newer: StopEvent) -> bool:
    same = (older.who, older.action, older.reason) == (newer.who, newer.action, newer.reason)
    return same and is_continued(len(older.changed), newer.time - older.time)


def is_continued(changed: int, seconds: int) -> bool:
    """Whether a part of this size goes on in one with its author and reason, so much later."""
    return changed >= LARGE_PART and seconds <= PART_SECONDS


def _whole(run: list[StopEvent]) -> StopEvent:
    first, *others = sorted(run, key=lambda it: it.first)
    for part in others:
        first.last, first.version = part.last, part.version
        first.changed += part.changed
    return first
