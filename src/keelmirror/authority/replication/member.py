"""One replica's part in the log, and starting it again after trouble with its disk."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import lmdb

from keelmirror.authority.replication import room
from keelmirror.authority.replication.alarm import Alarm, AlarmCause
from keelmirror.authority.replication.epochs import Epochs, is_merging
from keelmirror.authority.replication.links import SIGNED, Links
from keelmirror.authority.replication.log_tail import log_path
from keelmirror.authority.replication.machine import CatalogTrouble, Machine, catalog_trouble
from keelmirror.authority.replication.sequencer import Sequencer
from keelmirror.authority.replication.signer import Signer
from keelmirror.catalog import store
from keelmirror.catalog.failures import is_exhaustion
from keelmirror.config import NodeConfig
from keelmirror.consensus.clocks import Now
from keelmirror.consensus.driver import LogStatus, ReplicatedLog
from keelmirror.consensus.epochs import Standing
from keelmirror.consensus.marker import Disk
from keelmirror.consensus.replica import Role
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.errors import Damaged, HistoryLost, KeelError
from keelmirror.node.signed_catalog import CatalogWriter, is_sound
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify import beats
from keelmirror.verify.beats import Beat, Statement
from keelmirror.verify.leaves import FORMAT
from keelmirror.verify.roots import Root
from keelmirror.wire.http import Caller

log = logging.getLogger(__name__)

RETRY_SECONDS = 2
LOOK_SECONDS = 0.1


def settings_of(config: NodeConfig) -> ReplicaSettings:
    names = [peer.name for peer in config.authorities]
    if config.name not in names:
        raise KeelError(f"{config.name} is not among the authorities of its configuration")
    # Half, since the replicas that accept a date may themselves be a little ahead.
    allowance = beats.allowance_ms(config.max_age) // 2
    # A failover must fit well within a beat's lifetime.
    slack = min(ReplicaSettings.most_slack_ms, beats.lifetime_ms(config.max_age) // 4)
    return ReplicaSettings(names.index(config.name), len(names), allowance, most_slack_ms=slack)


def marker_path(config: NodeConfig) -> Path:
    whose = f"{Root(config.root.encode()).cluster} {config.dir}".encode()
    return Path(config.marker_dir, f"keel-{config.name}-{sha256(whose).hexdigest()[:16]}")


def lasting_marker_path(config: NodeConfig) -> Path:
    """For a single replica, which after a reboot has no other to compare its disk with."""
    folder = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(folder, "keel", marker_path(config).name)


def _clocks() -> Now:
    return Now(time.monotonic_ns() // 1_000_000, SYSTEM.wall())


class _Halt(Exception):
    """The alarm has been raised, or the replica has to enter another epoch."""


class _Diverged(CatalogTrouble):
    """The same entries have led to another record here than on a majority."""


class Member:
    def __init__(self, catalog_writer: CatalogWriter, links: Links, caller: Caller) -> None:
        self.catalog_writer, self.settings, self._links = (
            catalog_writer,
            settings_of(catalog_writer.config),
            links,
        )
        self.signer = Signer(
            catalog_writer, lambda data: links.broadcast(SIGNED, data), self._outvoted
        )
        self.sequencer: Sequencer | None = None  # while this replica leads
        self.trouble = ""
        self.alarm = Alarm(catalog_writer.config)
        self.epochs = Epochs(catalog_writer, self.settings, self.alarm)
        self._entering: int | None = None
        self._passes_word = False  # an operator's, to the log of the epoch that is beginning
        self._stay_until = 0.0
        self._leaving: Sequencer | None = None
        self.on_reset: Callable[[], None] = lambda: None
        self._machine = Machine(catalog_writer, self.signer, caller, self.epochs, self.status)
        self.recent_versions = self._machine.recent_versions
        self.log = self._new_log()
        self._interruption: asyncio.Future[None] | None = None  # until it first takes part
        self._room: tuple[float, room.Room] | None = None  # and when it was measured
        links.own_room = self._own_room

    def _own_room(self) -> room.Room | None:
        catalog, now = self.catalog_writer.catalog, time.monotonic()
        with suppress(Damaged, lmdb.Error, OSError):  # which applying an entry meets too
            when, known = self._room or (0, None)
            if not known or known.version != catalog.view().version or now > when + LOOK_SECONDS:
                self._room = now, room.measure(catalog, self.log.spare_bytes())
        return self._room[1] if self._room else None

    def _headroom(self) -> room.Headroom | None:
        own = self._own_room()
        majority = self.settings.majority
        return room.of_majority(own, self._links.rooms(own), majority) if own else None

    def status(self) -> LogStatus:
        if self.epochs.proposes:
            return LogStatus(Role.RECOVERING, disk=Disk.UNPROVEN)
        return self.log.status()

    @property
    def is_entering(self) -> bool:
        return self._entering is not None

    def standings(self) -> list[Standing]:
        return self.epochs.standings(self.status())

    def beginning(self) -> int:
        """The epoch that a restore has proposed or founded, until that can sign. Or 0."""
        if self.sequencer and is_merging(self.catalog_writer.view()):
            return self.epochs.settings.epoch
        status = self.status()  # until its log is read, it cannot tell whether its epoch has begun
        return self.epochs.beginning(status) if status.disk or self.alarm.cause else 0

    def vouch(self) -> None:
        """After a restore, the word is that the cluster goes on from it without the silent ones."""
        if epoch := self.beginning():
            self.epochs.vouch(epoch)
            self._passes_word = True
        elif alarm := self.alarm.warning():
            raise KeelError(alarm)
        elif self.status().disk is Disk.EMPTY:
            raise KeelError("this replica's disk is empty, so it cannot be vouched for")
        else:
            self.log.vouch()

    async def keep_choosing(self) -> None:
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            epochs, status = self.epochs, self.status()
            if self._entering is None and (chosen := epochs.chosen(status)) is not None:
                self._entering = chosen
                self.interrupt(_Halt())
            elif self._passes_word and epochs.vouched == epochs.settings.epoch:
                with suppress(KeelError):  # its log is not open yet
                    self.log.vouch()
                    self._passes_word = False

    def serving(self) -> bool:
        return self.catalog_writer.beat is not None and self.last_index() is not None

    def last_index(self) -> int | None:
        """None unless this replica is operational."""
        return None if self.alarm.cause else self.status().last_index

    def receive(self, data: bytes) -> None:
        self.log.receive(data)

    def give_way(self) -> None:
        """Let a replica lead that may have room for uploads. Rarely, in case none has.

        This one falls silent until it is deposed. Starting it again could cost the quorum.
        """
        if self.sequencer and self.settings.peers and time.monotonic() >= self._stay_until:
            self._stay_until = time.monotonic() + self.catalog_writer.config.max_age
            self._leaving = self.sequencer

    def interrupt(self, cause: Exception) -> None:
        if self._interruption and not self._interruption.done():
            self._interruption.set_exception(cause)

    def _outvoted(self, beat: Beat, own: Statement) -> None:
        why = f"a majority signed another beat {own.index}"
        if beat.says.dated == own.dated:  # the same entry, so the fault lies in this catalog
            self.interrupt(_Diverged(why))
        else:
            self.sound_alarm(AlarmCause(own.index, why, beat))

    def sound_alarm(self, cause: AlarmCause) -> None:
        self.alarm.sound(cause)
        self.signer.forget()
        self.interrupt(_Halt())

    def _new_log(self) -> ReplicatedLog:
        def send(peer: int, data: bytes) -> None:
            if not self._leaving:
                self._links.send_log(peer, data)

        config = self.catalog_writer.config
        return ReplicatedLog(
            self.epochs.settings,
            log_path(config),
            self._machine,
            send,
            _clocks,
            marker_path(config),
            None if self.settings.peers else lasting_marker_path(config),
        )

    async def run(self) -> None:
        while True:
            if self.alarm.cause:  # no disk is current then: all must hear of the repaired one
                with suppress(OSError):
                    marker_path(self.catalog_writer.config).unlink()
            try:
                if self._entering is not None:
                    await self._enter(self._entering)
                elif self.alarm.cause or self.epochs.proposes:
                    await asyncio.sleep(LOOK_SECONDS)
                else:
                    await self._take_part()
            except _Halt:
                pass
            except HistoryLost as error:
                self.alarm.sound(AlarmCause(error.index, str(error)))
            except Damaged as error:  # the log's own finding
                if not self.settings.peers:
                    raise
                index = max(self._machine.applied, self._machine.position().index)
                self.alarm.sound(AlarmCause(index, str(error)))
            except CatalogTrouble as trouble:
                folder = self.catalog_writer.catalog.folder
                self.trouble = f"bad disk: its catalog failed ({trouble}) in {folder}"
                log.error("%s", self.trouble)
                with suppress(lmdb.Error, OSError):
                    await self._heal(trouble)
                await asyncio.sleep(RETRY_SECONDS)

    async def _enter(self, epoch: int) -> None:
        try:
            with catalog_trouble():
                await self.epochs.enter(epoch)
        finally:
            self._entering = None
            self.on_reset()

    async def _take_part(self) -> None:
        self._interruption, self.log = asyncio.Future(), self._new_log()
        tasks = [asyncio.create_task(each) for each in (self.log.run(), self._lead())]
        try:
            waited = [*tasks, self._interruption]
            done, _ = await asyncio.wait(waited, return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            self.signer.forget()
            self.catalog_writer.beat = None  # so that it catches up before it serves again

    async def _lead(self) -> None:
        while True:
            after = await self.log.wait_ready()
            self.sequencer = Sequencer(
                self.catalog_writer,
                self.log,
                after.term,
                self._is_majority_upgraded,
                self._headroom,
            )
            try:
                with catalog_trouble():
                    await self.sequencer.run()
            finally:
                self.sequencer = self._leaving = None
            await asyncio.sleep(0)

    def _is_majority_upgraded(self) -> bool:
        """An older replica stops at the first entry in a format that it does not know."""
        return 1 + self._links.count_readers(FORMAT) >= self.settings.majority

    async def _heal(self, trouble: CatalogTrouble) -> None:
        """Set a damaged catalog aside, so that the log fills it from the other replicas."""
        catalog_writer = self.catalog_writer
        async with catalog_writer.writing:
            await catalog_writer.in_thread(lambda: None)
            folder = catalog_writer.catalog.folder
            if trouble.__cause__ and is_exhaustion(trouble.__cause__):
                return
            # Damage that has since been overwritten lives on in the chain of records.
            if await is_sound(folder) and not isinstance(trouble, _Diverged):
                return
            if not self.settings.peers:
                raise Damaged(f"the catalog in {folder} is damaged: run `keel repair`")
            await catalog_writer.in_thread(lambda: store.set_aside(folder))
            self.on_reset()
