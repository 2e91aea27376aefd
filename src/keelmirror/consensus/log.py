"""A replica's log in memory, and the changes to it that are still to be stored."""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from keelmirror.consensus.messages import START, LogEntry, Position, Stretch

ENTRY_OVERHEAD = 32


class Header(NamedTuple):
    """All that a replica stores besides entries.

    There is no vote in it: after a start, a replica never votes in a term that it has seen.
    """

    term: int = 0
    vector: tuple[int, ...] = ()
    base: Position = START  # entries up to here are compacted away
    catalog: Position = START  # the catalog's last change, when that was done


class Save(NamedTuple):
    """One atomic write: keep the entries above the base and below `cut`, then add `entries`."""

    header: Header
    cut: int
    entries: Sequence[LogEntry]
    last: Position = START  # where the log ends then
    intact: bool = False  # whether it lacks nothing that its replica has promised


def weight(entry: LogEntry) -> int:
    return len(entry.payload) + ENTRY_OVERHEAD


class Log:
    def __init__(self, header: Header, entries: Sequence[LogEntry]) -> None:
        self.base = header.base
        self.catalog = header.catalog
        self.entries = list(entries)
        self.size = sum(map(weight, entries))
        self._cut: int | None = None

    @property
    def last(self) -> Position:
        return self.entries[-1].position if self.entries else self.base

    @property
    def floor(self) -> int:
        """The index that a catalog must have reached to stand in for the compacted entries.

        It is often below the base, as entries without writes leave no mark in a catalog.
        """
        return min(self.base.index, self.catalog.index)

    @property
    def surely_committed(self) -> int:
        """After the first entry of its term, a leader appends only to a log that is committed."""
        pairs = pairwise(reversed(self.entries))
        return next((it.index for later, it in pairs if it.term == later.term), self.base.index)

    @property
    def changed(self) -> bool:
        return self._cut is not None

    def entry(self, index: int) -> LogEntry:
        assert index > self.base.index
        return self.entries[index - self.base.index - 1]

    def position(self, index: int) -> Position:
        return self.base if index == self.base.index else self.entry(index).position

    def has(self, position: Position) -> bool:
        """Whether the log reaches this position. What is compacted was committed, so it matches."""
        if position.index < self.base.index:
            return True
        return position.index <= self.last.index and self.position(position.index) == position

    def stretch(self, after: int, max_bytes: int) -> Stretch:
        """The entries after an index, or after the nearest one that the log has."""
        after = max(self.base.index, min(after, self.last.index))
        entries = []
        for index in range(after + 1, self.last.index + 1):
            if max_bytes <= 0:
                break
            entries.append(self.entry(index))
            max_bytes -= weight(entries[-1])
        return Stretch(
            self.position(after), entries, self.floor if after == self.base.index else None
        )

    def put(self, entry: LogEntry) -> None:
        """Add an entry whose predecessor is here, dropping any that conflict with it."""
        if self.has(entry.position):
            return
        self._drop(slice(entry.index - self.base.index - 1, None))
        self.entries.append(entry)
        self.size += weight(entry)
        self._touch(entry.index)

    def rebase(self, base: Position, catalog: Position) -> None:
        """Begin at a committed position, keeping the entries that follow from it."""
        if self.has(base):
            self._touch(self.last.index + 1)
            self._drop(slice(base.index - self.base.index))
        else:
            self._drop(slice(None))
            self._touch(base.index + 1)
        self.base, self.catalog = base, catalog

    def take_changes(self) -> tuple[int, list[LogEntry]]:
        """The first index that differs from what was last taken, and the entries from there."""
        cut = self.last.index + 1 if self._cut is None else max(self._cut, self.base.index + 1)
        self._cut = None
        return cut, self.entries[cut - self.base.index - 1 :]

    def _drop(self, which: slice) -> None:
        self.size -= sum(map(weight, self.entries[which]))
        del self.entries[which]

    def _touch(self, index: int) -> None:
        self._cut = index if self._cut is None else min(self._cut, index)
