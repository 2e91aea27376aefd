"""Runs a replica under asyncio, against its file, a transport and the application."""

import asyncio
import logging
import sqlite3
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import SystemRandom
from typing import NamedTuple, Protocol

from keelmirror.consensus.clocks import Now
from keelmirror.consensus.marker import Disk
from keelmirror.consensus.messages import LogEntry, Position, decode, encode
from keelmirror.consensus.recovery import Recovery
from keelmirror.consensus.replica import Committed, Replica, Role
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.consensus.state import ReplicaState
from keelmirror.consensus.store import ALONE, LogStore
from keelmirror.consensus.uptime import Uptime
from keelmirror.errors import Damaged, HistoryLost, KeelError, UnknownFate

TICK_SECONDS = 0.025
RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class Application(Protocol):
    """The catalog that the log drives. `apply` and `load_snapshot` never overlap."""

    def position(self) -> Position:
        """The last entry that durably changed the catalog; START if it is empty."""

    def opening(self) -> bytes:
        """The payload of a term's first entry. Earlier entries may be unapplied, so no writes."""

    async def apply(self, batch: Sequence[Committed]) -> None:
        """Apply entries in order. Any change is durable on return. An error ends `run`."""

    async def load_snapshot(self, at_least: int) -> None:
        """Take a peer's catalog whose position has this index or more, or raise a KeelError."""


class NotAppended(KeelError):
    """A proposal is certainly not in the log: the leader or the log changed after its planning."""


class LogStatus(NamedTuple):
    role: Role
    leader: int | None = None
    term: int = 0
    commit: int = 0
    applied: int = 0
    # The next two are None while recovering, when no time answer or receipt may be given.
    last_index: int | None = None
    incarnation: int | None = None
    vector: tuple[int, ...] = ()  # a receipt from replica r is void if below vector[r]
    disk_error: str | None = None
    clocks_apart: tuple[int, ...] = ()  # peers whose clocks disagree; only if it leads or tries to
    disk: Disk | None = None  # once it is open
    awaited: tuple[int, ...] = ()  # while recovering
    stored: int = 0  # where its log ends, also while recovering
    has_catalog: bool = False  # one that stands in for the compacted entries


def system_clocks() -> Now:
    return Now(time.monotonic_ns() // 1_000_000, time.time_ns() // 1_000_000)


class ReplicatedLog:
    """`send(peer, data)` must not block or raise, and may lose, repeat or reorder messages."""

    def __init__(
        self,
        settings: ReplicaSettings,
        path: Path,
        application: Application,
        send: Callable[[int, bytes], None],
        clocks: Callable[[], Now] = system_clocks,
        marker: Path | None = None,
        lasting_marker: Path | None = None,
    ) -> None:
        self._settings = settings
        self._path = path
        self._store = LogStore(path, marker, settings.epoch, lasting_marker)
        self._application = application
        self._send = send
        self._clocks = clocks
        self._uptime: Uptime | None = None
        self._replica: Replica | None = None
        self._recovery: Recovery | None = None  # the latest, also once it has ended
        self._disk_error: str | None = None
        self._history_lost: Damaged | None = None
        self._changed = asyncio.Event()
        self._catalog_at_rest = asyncio.Lock()

    async def run(self) -> None:
        """Run until cancelled. Raises what an operator or the application has to repair."""
        store = self._store
        # A thread of its own, so that a sync never queues behind the application's work.
        thread = ThreadPoolExecutor(1, "log")
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._keep_storing(store, thread))
                tasks.create_task(self._keep_applying())
                tasks.create_task(self._keep_ticking())
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            self._replica = None
            self._flush()
            thread.submit(store.close)
            thread.submit(self._stop_watching)
            thread.shutdown()

    def _watch_machine(self) -> None:
        if self._settings.peers and not self._uptime:
            self._uptime = Uptime(self._settings.missed_ms)

    def _stop_watching(self) -> None:
        if self._uptime:
            self._uptime.close()
        self._uptime = None

    def _now(self) -> Now:
        """A stall of this process alone is no missed time."""
        now = self._clocks()
        if self._replica and self._uptime and (time := self._replica.state.missed_time).is_gap(now):
            try:
                unbroken = self._uptime.unbroken_ms()
            except OSError as error:
                logger.warning("cannot tell whether this machine was paused: %s", error)
                self._stop_watching()
            else:
                if (
                    now := self._clocks()
                ).steady - unbroken <= time.awake + self._settings.missed_ms:
                    time.awake = now.steady
        return now

    def receive(self, data: bytes) -> None:
        """Take a message from an authenticated peer. Raises BadAnswer if it is malformed."""
        message = decode(data, self._settings.replicas)
        if self._replica:
            try:
                self._replica.receive(message, self._now())
            except Damaged as error:
                self._replica, self._history_lost = None, error
            self._flush()

    def status(self) -> LogStatus:
        if not (replica := self._replica):
            return LogStatus(Role.RECOVERING, disk_error=self._disk_error)
        state, recovery = replica.state, replica.recovery
        operational, disk = recovery is None, self._store.disk
        if not recovery or recovery.vouched:
            disk = Disk.CURRENT
        elif replica.has_missed_time:
            disk = Disk.UNPROVEN
        elif disk is Disk.CURRENT:  # its catalog is not, or it has run elsewhere since
            disk = Disk.OLD
        elif disk is Disk.EMPTY and state.catalog.index == self._settings.epoch > 0:
            disk = Disk.UNPROVEN  # a restore leaves a catalog and no log
        return LogStatus(
            replica.role,
            replica.leader,
            state.term,
            state.commit,
            state.applied,
            state.log.last.index if operational else None,
            state.vector[self._settings.me] if operational else None,
            state.vector,
            self._disk_error,
            replica.witnesses.dissenters(self._now()),
            disk,
            recovery.awaited if recovery else (),
            state.log.last.index,
            state.catalog.index >= state.log.floor,
        )

    def warning(self) -> str | None:
        return self._store.warning or self._store.lasting_warning

    def spare_bytes(self) -> int:
        """For entries, on a full disk."""
        return self._store.spare

    def dates(self) -> list[int]:
        """Of the committed entries that the log still has, in its order."""
        if not self._replica:
            return []
        state = self._replica.state
        return [it.dated_ms for it in state.log.entries if it.index <= state.commit]

    def ready(self) -> Position | None:
        """The end of the log, if this is the leader and has applied all of it."""
        return self._replica.state.log.last if self._replica and self._replica.ready else None

    async def wait_ready(self) -> Position:
        while (last := self.ready()) is None:
            await self._changed.wait()
        return last

    async def propose(self, payload: bytes, after: Position) -> LogEntry:
        """Append a payload planned at `after`, and return once it is committed and applied here.

        It also waits for a majority to have applied nearly as much, or writes would outrun beats.
        Raises NotAppended, or UnknownFate if leadership is lost first.
        """
        while self._replica and self._replica.awaits_support(now := self._now()):
            await self._changed.wait()
        replica = self._replica
        position = replica.propose(payload, after, now) if replica else None
        if not replica or not position:
            raise NotAppended("this replica is not the leader, or its log has moved on")
        state = replica.state
        entry = state.log.entry(position.index)
        self._flush()
        while self._replica is replica and state.term == position.term:
            if state.applied >= position.index:
                while self._replica is replica and replica.too_far_ahead:
                    await self._changed.wait()
                return entry
            if state.commit < position.index and replica.role is not Role.LEADER:
                break
            await self._changed.wait()
        raise UnknownFate("the leader was replaced or failed before it could confirm the write")

    def hand_over(self, peer: int) -> bool:
        done = bool(self._replica and self._replica.hand_over(peer, self._now()))
        self._flush()
        return done

    def vouch(self) -> None:
        """Take the operator's word that this disk lost nothing. It holds for this start only."""
        if not self._replica:
            raise KeelError(f"this replica's log is not open: {self._disk_error or 'starting'}")
        began_old = self._store.promised.index > self._settings.epoch > 0
        if self.status().disk is Disk.OLD or (began_old and not self._replica.has_missed_time):
            raise KeelError("this replica's disk is an older copy, so it cannot be vouched for")
        self._replica.vouch(self._now())
        self._flush()

    def _check_recovery(self, replica: Replica) -> None:
        """Stop if every replica has answered, and none has what a marker shows.

        Each judges by all markers: those that ended first would pass for a trusted majority.
        """
        self._recovery = recovery = replica.recovery or self._recovery
        if recovery and (best := recovery.unproven) is not None and best < recovery.promised:
            promised = recovery.promised
            lost = f"entry {promised.index} was applied, and the best log left ends at {best.index}"
            self._replica = None
            self._history_lost = HistoryLost(promised.index, f"it is on an older disk: {lost}")

    def _flush(self) -> None:
        if self._replica:
            self._check_recovery(self._replica)
        if self._replica:
            for peer, message in self._replica.take_messages(self._now()):
                self._send(peer, encode(message))
        self._changed.set()
        self._changed = asyncio.Event()

    async def _keep_ticking(self) -> None:
        before = LogStatus(Role.RECOVERING)
        while not self._history_lost:
            if self._replica:
                self._replica.tick(self._now())
                self._flush()
            status = self.status()
            if status.role is not before.role:
                if status.role is Role.RECOVERING and status.disk is Disk.UNPROVEN:
                    logger.warning("this machine has missed some time, so the replica recovers")
                logger.info("now %s, in term %d", status.role, status.term)
            for peer in set(status.clocks_apart) - set(before.clocks_apart):
                logger.warning("this machine's clock and that of replica %d disagree", peer)
            before = status
            await asyncio.sleep(TICK_SECONDS)
        raise self._history_lost

    async def _keep_storing(self, store: LogStore, thread: ThreadPoolExecutor) -> None:
        loop = asyncio.get_running_loop()
        while True:
            try:
                await loop.run_in_executor(thread, self._watch_machine)
                header, entries = await loop.run_in_executor(
                    thread, store.load, self._settings.replicas
                )
                await loop.run_in_executor(thread, store.keep_free_pages)
                async with self._catalog_at_rest:
                    catalog = self._application.position()
                    current = store.disk is Disk.CURRENT
                    replica = self._start(
                        ReplicaState(
                            self._settings, header, entries, catalog, current, store.promised
                        )
                    )
                while True:
                    if self._settings.peers and not self._uptime:
                        await loop.run_in_executor(thread, self._watch_machine)
                    if save := replica.state.take_save():
                        await loop.run_in_executor(thread, store.write, save)
                        thread.submit(store.keep_free_pages)  # which no promise waits for
                        self._disk_error = None
                        replica.saved(self._now())
                        self._flush()
                    else:
                        await self._changed.wait()
            except (sqlite3.Error, OSError) as error:
                # What reached the disk is unknown, so this counts as a crash: whatever waited
                # for the write is never sent, and the replica starts again.
                self._replica, self._disk_error = None, f"cannot write {self._path}: {error}"
                logger.error("%s", self._disk_error)
                self._flush()
                await asyncio.sleep(RETRY_SECONDS)

    def _start(self, state: ReplicaState) -> Replica:
        if not self._settings.peers and (state.catalog_needed or state.log.changed):
            raise Damaged(
                f"{self._path} and the catalog do not fit together: one of them is old or lost."
                f" {ALONE}"
            )
        self._replica = Replica(state, self._application.opening, SystemRandom(), self._now())
        self._recovery = self._replica.recovery
        return self._replica

    async def _keep_applying(self) -> None:
        application = self._application
        while True:
            replica = self._replica
            if replica and (batch := replica.next_to_apply()):
                last = batch[-1].entry
                async with self._catalog_at_rest:
                    self._store.note_applying(last.position)
                    await application.apply(batch)
                    replica.state.entry_applied(last.index, application.position())
                self._flush()
                await asyncio.sleep(0)
            elif replica and (needed := replica.state.catalog_needed):
                await self._load_snapshot(replica.state, needed)
            else:
                await self._changed.wait()

    async def _load_snapshot(self, state: ReplicaState, needed: int) -> None:
        async with self._catalog_at_rest:
            try:
                await self._application.load_snapshot(needed)
            except HistoryLost:
                raise
            except KeelError as error:
                logger.warning("no catalog that reaches index %d yet: %s", needed, error)
            # It now counts among those that have applied these entries, which confirms them.
            self._store.note_applying(loaded := self._application.position())
            state.catalog_loaded(loaded)
        self._flush()
        if state.catalog.index < needed:
            await asyncio.sleep(RETRY_SECONDS)
