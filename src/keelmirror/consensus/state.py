"""What a replica knows in every role, and the rule that it stores before it speaks."""

from collections.abc import Sequence

from keelmirror.consensus.log import Header, Log, Save, weight
from keelmirror.consensus.messages import START, Body, LogEntry, Position, RaftMessage, Stretch
from keelmirror.consensus.missed_time import MissedTime
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.errors import Damaged

Outgoing = tuple[int, RaftMessage]


class ReplicaState:
    def __init__(
        self,
        settings: ReplicaSettings,
        header: Header,
        entries: Sequence[LogEntry],
        catalog: Position,
        current: bool = False,
        promised: Position = START,
    ) -> None:
        """`current` says that a marker shows this to be the log that the replica last wrote.

        If the log falls short of the marker, `promised` is what the replica had applied.
        """
        self.settings, self.promised = settings, promised
        if header.base.index < settings.epoch:  # the empty log of an epoch needs its first catalog
            start = Position(settings.epoch, settings.epoch)
            header, entries, current = Header(start.term, (), start, start), (), False
        self.term = header.term
        self.vector = header.vector or (0,) * settings.replicas
        self.log = Log(header, entries)
        self.commit = self.applied = header.base.index
        self.catalog = catalog
        self.wanted = 0  # the index that a peer's log needs our catalog to reach
        self.missed_time = MissedTime(settings)
        self.outbox: list[Outgoing] = []
        self._taken = header
        self._behind_next_save: list[Outgoing] = []
        self._behind_this_save: list[Outgoing] | None = None
        self.catalog_loaded(catalog)
        # Whether the disk is known to lack no promise, without anyone's word for it.
        self.intact = self._taken_intact = current and not self.catalog_needed

    # Storing and sending

    @property
    def synced(self) -> bool:
        return self._behind_this_save is None and not self._changed()

    def send(self, peer: int, body: Body) -> None:
        """Send something that promises nothing about our disk."""
        self.outbox.append(self._address(peer, body))

    def promise(self, peer: int, body: Body) -> None:
        """Send once everything that we know now is durable."""
        if self._changed():
            self._behind_next_save.append(self._address(peer, body))
        elif self._behind_this_save is not None:
            self._behind_this_save.append(self._address(peer, body))
        else:
            self.send(peer, body)

    def take_save(self) -> Save | None:
        """The next write, if there is one and the last has been reported with `saved`."""
        if self._behind_this_save is not None or not self._changed():
            return None
        self._behind_this_save, self._behind_next_save = self._behind_next_save, []
        self._taken, self._taken_intact = self._header(), self.intact
        return Save(self._taken, *self.log.take_changes(), self.log.last, self.intact)

    def saved(self) -> None:
        self.outbox += self._behind_this_save or []
        self._behind_this_save = None

    def _address(self, peer: int, body: Body) -> Outgoing:
        return peer, RaftMessage(
            self.settings.me, self.term, self.vector, body, self.settings.epoch
        )

    def _header(self) -> Header:
        return Header(self.term, self.vector, self.log.base, self.log.catalog)

    def _changed(self) -> bool:
        return (
            self.log.changed
            or self.term != self._taken.term
            or self.vector != self._taken.vector
            or self.intact != self._taken_intact
        )

    # The log and the catalog

    @property
    def catalog_needed(self) -> int:
        """The index that a snapshot must reach, or 0 if none is needed."""
        needed = max(self.wanted, self.log.floor)
        return needed if needed > self.catalog.index else 0

    def accept(self, stretch: Stretch) -> bool:
        """Copy a stretch of a better log, if it connects to ours."""
        if not self.log.has(stretch.after):
            if stretch.floor is None:
                return False
            if stretch.floor > self.catalog.index:
                # Our entries may be part of some write's majority, so they stay until the
                # catalog that replaces them is here.
                self.wanted = stretch.floor
                return False
            self._skip_to(stretch.after)
        for entry in stretch.entries:
            if entry.index <= self.commit and not self.log.has(entry.position):
                raise Damaged(f"history was lost: a peer has another entry at {entry.index}")
            self.log.put(entry)
        return True

    def retry_from(self, stretch: Stretch) -> int:
        """Where to try next, after a stretch that did not connect."""
        return min(self.log.last.index, stretch.after.index - 1)

    def catalog_loaded(self, catalog: Position) -> None:
        """Take the catalog as it is after a start, or after an attempt to load a snapshot."""
        self.catalog, self.wanted = catalog, 0
        if not self.log.has(catalog):
            self._skip_to(catalog)
        self.commit = max(self.commit, catalog.index)
        self.applied = max(self.log.base.index, catalog.index)

    def entry_applied(self, index: int, catalog: Position) -> None:
        self.catalog, self.applied = catalog, max(self.applied, index)
        settings, log = self.settings, self.log
        if len(log.entries) <= settings.keep_entries and log.size <= settings.keep_bytes:
            return
        # Going a quarter below the limits makes compaction rare.
        base, size = log.base.index, log.size
        while base < self.applied and (
            log.last.index - base > settings.keep_entries * 3 // 4
            or size > settings.keep_bytes * 3 // 4
        ):
            base += 1
            size -= weight(log.entry(base))
        log.rebase(log.position(base), catalog)

    def _skip_to(self, committed: Position) -> None:
        self.log.rebase(committed, self.catalog)
        self.term = max(self.term, committed.term)
        self.commit = self.applied = committed.index
