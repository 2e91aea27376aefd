"""The last guard: a beat that this authority signed, and no longer knows, proves lost history."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from aiohttp import web

from keelmirror.authority.replication.alarm import AlarmCause, repaired_at
from keelmirror.authority.replication.member import Member
from keelmirror.authority.replication.sequencer import Deposed, WriteJob
from keelmirror.consensus.epochs import Standing
from keelmirror.errors import BadAnswer
from keelmirror.node.server import read_message
from keelmirror.verify import beats
from keelmirror.verify.leaves import Packed
from keelmirror.wire.messages import Head, decode, encode

LOOK_SECONDS = 0.25


class HistoryNotice(Packed, frozen=True):
    """What guards tell each other."""

    ahead: Head | None = None  # a beat beyond the sender's log, for the leader to judge
    alarm: AlarmCause | None = None
    unused: int = 0  # by all but 0.4.0
    standing: Standing | None = None


class HistoryCheck:
    def __init__(self, member: Member, broadcast: Callable[[bytes], None]) -> None:
        self._member, self._catalog_writer, self._broadcast = (
            member,
            member.catalog_writer,
            broadcast,
        )
        self._unjudged: Head | None = None  # the newest that could not be judged on arrival

    async def serve(self, request: web.Request) -> web.Response:
        """The answer is this replica's root, so that a mirror need send only later ones."""
        self._show(await read_message(request, Head))
        return web.Response(body=encode(self._catalog_writer.root().version))

    def receive(self, data: bytes) -> None:
        notice = decode(data, HistoryNotice)
        if notice.standing:
            self._member.epochs.hear(notice.standing)
        if notice.alarm and not self._settled(notice.alarm.index):
            self._member.sound_alarm(notice.alarm)
        if notice.ahead:
            self._show(notice.ahead)

    def _settled(self, index: int) -> bool:
        epoch = self._member.epochs.settings.epoch
        return index < max(epoch, repaired_at(self._catalog_writer.view()))

    def _counts(self, head: Head) -> bool:
        """Keys that have been replaced prove nothing: they may have been stolen."""
        try:
            newest = self._catalog_writer.root().follow(head.roots)
        except BadAnswer:
            return False
        return beats.still_counts(head.beat, newest) and not self._settled(head.beat.says.index)

    def _show(self, head: Head) -> None:
        if not self._counts(head) or self._judged(head):
            return
        if not self._unjudged or head.beat.says.index > self._unjudged.beat.says.index:
            self._keep(head)

    def _keep(self, head: Head | None) -> None:
        self._unjudged = head
        self._member.signer.shown = head.beat.says.index if head else 0

    def _judged(self, head: Head) -> bool:
        """Compare a beat with the history here. False if it is too early to tell.

        Only as much counts as a majority has signed, so one damaged catalog raises no alarm.
        """
        if not (ours := self._catalog_writer.beat and self._catalog_writer.beat.says):
            return False
        says = head.beat.says
        passed = ours.index >= says.index
        if says.version <= ours.version:
            record = self._catalog_writer.view().record_of(says.version)
            lost = record is not None and record.hash != says.record
        else:
            lost = passed
        if lost:
            reason = f"beat {says.index} names a version {says.version} that is not in the catalog"
            self._member.sound_alarm(AlarmCause(says.index, reason, head.beat))
        return passed or lost

    async def keep_telling(self) -> None:
        """This replica's standing, unless its log has yet to be read."""
        member = self._member
        while True:
            if (status := member.status()).disk or member.alarm.cause or member.is_entering:
                self._broadcast(encode(HistoryNotice(standing=member.epochs.standing(status))))
            await asyncio.sleep(LOOK_SECONDS)

    async def run(self) -> None:
        member = self._member
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            head = self._unjudged
            if member.alarm.cause:
                member.alarm.store()
                if not member.alarm.cause.is_local:
                    self._broadcast(encode(HistoryNotice(alarm=member.alarm.cause)))
            elif head and (not self._counts(head) or self._judged(head)):
                self._keep(None)
            elif head and member.sequencer:
                # Only an entry that commits after a beat has arrived shows how far the log goes.
                with suppress(Deposed):
                    await member.sequencer.submit(job := WriteJob())
                    if (index := head.beat.says.index) >= job.index:
                        reason = f"beat {index} was signed, but the log ends at {job.index}"
                        member.sound_alarm(AlarmCause(index, reason, head.beat))
            elif head:
                self._broadcast(encode(HistoryNotice(ahead=head)))
