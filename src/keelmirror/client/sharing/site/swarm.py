"""One download from a site: chunks from its peers, and this machine's share from the mirrors."""

import asyncio
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.endpoints import in_order
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.sharing.site.connections import (
    PEER_FAILURES,
    dial,
    may_dial,
    read_word,
    send,
)
from keelmirror.client.sharing.site.picker import (
    FIRST_PARENTS,
    MOST_PARENTS,
    PARENTS,
    Parent,
    Picker,
    chunks_of,
    numbers,
)
from keelmirror.client.sharing.site.uploads import Offer
from keelmirror.client.transfer.large import Download
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.errors import BadAnswer
from keelmirror.wire.messages import encode
from keelmirror.wire.site import CONTENT, WORD, Announce, Contact, Hello, Introduction, ticket

TICK = 0.1
# Seconds between calls to the tracker: while it is stuck or short of peers, and otherwise.
FIRST_PAUSE, LONGEST_PAUSE, LONGEST_SILENCE = 1.0, 3.0, 20.0
VERDICT_SECONDS = 2.0  # between looks for a stop
LANES, MACHINE_LANES = 4, 8  # spans that it fetches at once, of one file and of all
FIRST_ROUNDS = 3  # of introductions, while they bring only peers that are gone
DIAL_SHARE, STALL_SHARE = 1 / 6, 1 / 3  # of the timeout
LEAST_CHUNKS = 3  # in the time of a stall, or it leaves the rest to the mirrors
BUSY_PACE = 0.25  # at which that time passes while the mirrors send this machine bytes

Announcer = Callable[[Announce], Awaitable[Introduction | None]]


class Uplink:
    """What a machine is getting from the mirrors, for all the files that it shares."""

    def __init__(self) -> None:
        self.lanes = asyncio.Semaphore(MACHINE_LANES)
        self.attempts: set[Attempt] = set()
        self._bytes, self._grew = 0, float("-inf")

    def is_busy(self) -> bool:
        total = sum(it.stream.total_bytes for it in self.attempts if it.stream)
        if total > self._bytes:
            self._grew = time.monotonic()
        self._bytes = total
        return time.monotonic() - self._grew < FIRST_PAUSE


class _Span(Job):
    is_large, step_bytes = True, CHUNK

    def __init__(self, download: Download, picker: Picker, span: int, uplink: Uplink) -> None:
        self._uplink = uplink
        self._download, self._picker, self._chunks = download, picker, chunks_of(span)

    def done(self) -> bool:
        return not self._picker.missing & self._chunks

    async def attempt(self, attempt: Attempt) -> None:
        if left := [*numbers(self._picker.missing & self._chunks)]:
            self._uplink.attempts.add(attempt)
            try:
                await self._download.receive(attempt, left[0] * CHUNK, (left[-1] + 1) * CHUNK)
            finally:
                self._uplink.attempts.remove(attempt)


class Swarm:
    def __init__(
        self,
        link: Link,
        job: Download,
        offer: Offer,
        me: Announce,
        announce: Announcer,
        uplink: Uplink,
    ) -> None:
        self._link, self._job, self._offer = link, job, offer
        self._me, self._announce, self._uplink = me, announce, uplink
        self._count = -(-job.entry.size // CHUNK)
        self._picker = Picker(self._count)
        for number in offer.chunks:
            self._picker.got(number)
        self._writers: dict[Parent, asyncio.StreamWriter] = {}
        self._known: dict[bytes, None] = {}  # parents, those being dialled, and liars
        self._gone: list[bytes] = []  # of which the tracker has yet to hear
        self._dialling = self._lanes = self._unreached = 0
        self._has_fetched = False
        self._ticks = 0.0  # its clock for giving up, which stands still while this process does
        self._arrivals = deque([0.0] * LEAST_CHUNKS, LEAST_CHUNKS)
        self._tasks: set[asyncio.Task[None]] = set()
        self._ended = asyncio.Future[None]()
        self._dialled = asyncio.Event()

    async def run(self) -> None:
        """Until every chunk is here, or the site is of no more help. Raises Refused for a stop."""
        self._job.on_chunk, self._offer.on_reader = self._got, self._meet
        try:
            self._start(self._steer())
            self._start(self._watch_verdict())
            await self._ended
        finally:
            self._job.on_chunk, self._offer.on_reader = self._offer.add, None
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start(self, work: Coroutine[Any, Any, None]) -> None:
        def collect(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and (error := task.exception()) and not self._ended.done():
                self._ended.set_exception(error)

        if self._ended.done():
            return work.close()
        self._tasks.add(task := asyncio.create_task(work))
        return task.add_done_callback(collect)

    def _end(self) -> None:
        if not self._ended.done():
            self._ended.set_result(None)

    def _got(self, number: int) -> None:
        self._picker.got(number)
        self._offer.add(number)
        self._arrivals.append(self._ticks)
        if not self._picker.missing:
            self._end()

    async def _watch_verdict(self) -> None:
        while True:
            await asyncio.sleep(VERDICT_SECONDS)
            await self._offer.verdict.renew()

    # The tracker

    async def _ask(self, **fields: Any) -> Introduction | None:
        gone, self._gone = self._gone[:64], self._gone[64:]
        known = [*self._known][-64:] if fields.get("peers") else []
        answer = await self._announce(replace(self._me, known=known, gone=gone, **fields))
        if answer:
            if not self._has_fetched:
                self._picker.span_seconds = answer.usual
            for contact in answer.peers:
                self._meet(contact)
        return answer

    async def _join(self) -> bool:
        for turn in range(FIRST_ROUNDS):
            answer = await self._ask(
                peers=FIRST_PARENTS, machine=None if turn else self._link.machine
            )
            if not answer:
                return False
            with suppress(TimeoutError):
                async with asyncio.timeout(self._link.timeout * DIAL_SHARE / FIRST_ROUNDS):
                    while self._dialling and not self._writers:
                        self._dialled.clear()
                        await self._dialled.wait()
            if self._writers or not (answer.peers or self._dialling):
                break
        return True

    async def _steer(self) -> None:
        picker, stall = self._picker, self._link.timeout * STALL_SHARE / TICK
        is_helped = bool(picker.missing) and await self._join()
        asked, pause = time.monotonic(), FIRST_PAUSE
        if is_helped:
            self._open_lane(is_stuck=False)
        while is_helped and self._ticks - self._arrivals[0] < stall:
            await asyncio.sleep(TICK)
            # While the uplink is the limit, taking a copy of its own would only slow the site.
            self._ticks += BUSY_PACE if self._uplink.is_busy() else 1
            now = time.monotonic()
            for parent in self._writers:
                self._request(parent)
            has_gap = picker.has_gap(now)
            wanted = max(PARENTS - len(picker.brisk(now)) - self._dialling, 0)
            if self._unreached and not (self._writers or self._dialling or self._lanes):
                is_helped = await self._join() and bool(self._writers)
            elif now - asked >= (pause if has_gap or wanted else LONGEST_SILENCE):
                asked, pause = now, random.uniform(FIRST_PAUSE, LONGEST_PAUSE)
                self._open_lane(is_stuck=has_gap and picker.is_stuck(now), peers=wanted)
        self._end()

    # The mirrors

    def _open_lane(self, *, is_stuck: bool, peers: int | None = None) -> None:
        if self._lanes < LANES:
            self._lanes += 1
            self._start(self._lane(is_stuck, peers))

    async def _lane(self, is_stuck: bool, peers: int | None) -> None:
        """Fetch spans for as long as the tracker gives it any."""
        picker, link, fetched = self._picker, self._link, None
        while picker.lacks(time.monotonic(), 1) or (fetched, peers) != (None, None):
            if self._uplink.lanes.locked() and (fetched, peers) != (None, None):
                await self._ask(peers=peers or 0, fetched=fetched)
                fetched = peers = None
            async with self._uplink.lanes:
                lacks = picker.lacks(time.monotonic())
                answer = await self._ask(
                    peers=peers or 0, lacks=lacks, is_stuck=is_stuck, fetched=fetched
                )
                if not (answer or self._writers):
                    self._end()
                if not answer or (span := answer.span) is None or span not in lacks:
                    break
                picker.leased |= chunks_of(span)
                if fetched is None or len(self._writers) < FIRST_PARENTS:
                    self._open_lane(is_stuck=is_stuck)
                began, job = time.monotonic(), _Span(self._job, picker, span, self._uplink)
                if not await link.download(job, in_order(link.mirrors), link.timeout).run():
                    self._end()
            picker.leased &= ~chunks_of(span)
            picker.span_seconds, self._has_fetched = time.monotonic() - began, True
            fetched, peers, is_stuck = span, None, is_stuck and picker.is_idle(time.monotonic())
        self._lanes -= 1

    # The peers

    def _meet(self, contact: Contact) -> None:
        name, parents = contact.address.certificate, len(self._writers) + self._dialling
        if name not in self._known and parents < MOST_PARENTS:
            self._known[name] = None
            self._dialling += 1
            self._start(self._read_from(contact))

    def _hello(self, contact: Contact) -> bytes:
        """The other may read from this machine for as long as a mirror has vouched for it."""
        dated = contact.admitted
        back = Contact(self._me.address, dated, ticket(self._offer.key, dated)) if dated else None
        hello = encode(Hello(self._me.digest, contact.dated, contact.ticket, back))
        return WORD.pack(len(hello)) + hello

    async def _read_from(self, contact: Contact) -> None:
        address, parent, writer, is_liar = contact.address, Parent(), None, False
        try:
            try:
                if not may_dial(address.host, self._me.address.host):
                    raise BadAnswer("no peer has such an address")
                async with asyncio.timeout(self._link.timeout * DIAL_SHARE):
                    reader, writer = await dial(address)
                    send(writer, self._hello(contact))
                    count = min(await read_word(reader), self._count)
                    for (number,) in WORD.iter_unpack(await reader.readexactly(count * WORD.size)):
                        self._note(parent, number)
                self._writers[parent] = writer
                self._picker.parents.append(parent)
            finally:
                self._dialling -= 1
                self._dialled.set()
            await self._receive(parent, reader)
        except PEER_FAILURES as error:
            self._unreached, is_liar = self._unreached + 1, isinstance(error, BadAnswer)
            if not (writer or is_liar):
                self._gone.append(address.certificate)
        finally:
            if not is_liar:
                del self._known[address.certificate]
            if self._writers.pop(parent, None):
                self._picker.parents.remove(parent)
            if writer:
                writer.transport.abort()

    def _note(self, parent: Parent, number: int) -> None:
        if number >= self._count:
            raise BadAnswer("the file has no such chunk")
        parent.has |= 1 << number

    async def _receive(self, parent: Parent, reader: asyncio.StreamReader) -> None:
        while True:
            self._request(parent)
            if (number := await read_word(reader) - CONTENT) < 0:
                self._note(parent, number + CONTENT)
            elif parent.asked[:1] == [number]:
                chunk = await reader.readexactly(min(CHUNK, self._job.entry.size - number * CHUNK))
                await self._job.take(chunk, number)
                self._picker.delivered(parent, time.monotonic())
            else:
                raise BadAnswer("it sent a chunk that was not asked for")

    def _request(self, parent: Parent) -> None:
        while (number := self._picker.pick(parent, time.monotonic())) is not None:
            send(self._writers[parent], WORD.pack(number))
