"""Getting a publish's bytes onto a majority of replicas, and knowing that they are still there."""

import asyncio
import logging
import time
from collections.abc import Callable, Collection, Sequence

from aiohttp import web

from keelmirror.authority.blobs.origin import LOOKUP, NoRoom, OriginStore
from keelmirror.authority.replication.sequencer import Deposed, Sequencer
from keelmirror.authority.rules.deleting import FREED_IN
from keelmirror.authority.serving.stores.regional import RegionalCopy
from keelmirror.consensus.driver import LogStatus
from keelmirror.consensus.replica import Role
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.node.server import read_message, reply
from keelmirror.verify.leaves import Blob, Packed
from keelmirror.wire import frames, uploads, writes
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.uploads import Watchdog

log = logging.getLogger(__name__)

RECEIPT = "/v1/receipt"  # Wanted; Receipt
KEPT_ENTRIES = 2000  # for how long a receipt promises to keep bytes that no entry names
PATIENCE = 30
RETRY_SECONDS = 0.25
ERASING_SECONDS = 10


class WantedBlobs(Packed, frozen=True):
    blobs: list[Blob]
    freed_in: int = 0  # the last version that may have freed some of them


class Receipt(Packed, frozen=True):
    """With nothing lacking: the blobs are durable, and stay until the log has passed `until`."""

    incarnation: int
    until: int
    lacking: list[Blob]


class Backing:
    """The receipts of one write, by replica."""

    def __init__(self, status: Callable[[], LogStatus], majority: int) -> None:
        self._status, self._majority = status, majority
        self.receipts: dict[int, list[Receipt]] = {}
        self.full: dict[int, str] = {}  # what those said whose disks have refused the bytes
        self.apart: Callable[[Collection[int]], bool] = lambda replicas: True

    def holds(self, index: int) -> bool:
        given = self.receipts.items()
        return self.suffices([peer for peer, its in given if self.are_valid(peer, its, index)])

    def are_valid(self, replica: int, receipts: list[Receipt], index: int) -> bool:
        """A replica that has restarted since its receipt may have done so with another disk."""
        vector = self._status().vector
        return bool(vector) and all(
            it.incarnation >= vector[replica] and it.until >= index for it in receipts
        )

    def suffices(self, replicas: Collection[int]) -> bool:
        return len(replicas) >= self._majority and self.apart(replicas)


class Copier:
    def __init__(
        self,
        origin: OriginStore,
        caller: Caller,
        settings: ReplicaSettings,
        status: Callable[[], LogStatus],
    ) -> None:
        self.origin, self._caller, self._settings, self._status = origin, caller, settings, status

    async def receipt(self, blobs: Sequence[Blob], freed_in: int = 0) -> Receipt:
        deadline = time.monotonic() + ERASING_SECONDS
        while self.origin.erased_until < freed_in:
            if time.monotonic() > deadline:
                raise Deposed("this replica has yet to erase what was freed")
            await asyncio.sleep(0.02)
        status = self._status()
        if status.incarnation is None:
            raise Deposed("this replica is recovering")
        until = status.commit + KEPT_ENTRIES
        return Receipt(status.incarnation, until, await self.origin.claim(blobs))

    async def serve_receipt(self, request: web.Request) -> web.Response:
        try:
            wanted = await read_message(request, WantedBlobs)
            return reply(await self.receipt(wanted.blobs, wanted.freed_in))
        except KeelError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None

    async def back(
        self,
        sequencer: Sequencer,
        blobs: list[Blob],
        advanced: Callable[[], None],
        admitted: Collection[Blob] = (),
    ) -> Backing | None:
        """Copy blobs until a majority has them. None if this replica turns out to lack some.

        Where there are stores, those of `admitted` must also be in two regions.
        """
        freed_in = max(sequencer.freed_in, int(sequencer.plan().setting(*FREED_IN) or 0))
        own = await self.receipt(blobs, freed_in)
        if own.lacking:
            if await self.origin.lacking(own.lacking):
                return None
            blobs = list(set(blobs).difference(own.lacking))  # two regions' stores have them
        backing = Backing(self._status, self._settings.majority)
        backing.receipts[self._settings.me] = [own]
        copy = RegionalCopy(self.origin, [blob for blob in blobs if blob in admitted], advanced)
        backing.apart, copying = copy.is_apart, False
        copies = {
            asyncio.create_task(self._copy(peer, WantedBlobs(blobs, freed_in), backing, advanced))
            for peer in self._settings.peers
        }
        try:
            while not backing.suffices(backing.receipts):
                status = sequencer.log.status()
                if status.role is not Role.LEADER or status.term != sequencer.term:
                    raise Deposed("this replica has stopped leading")
                if len(backing.full) > self._settings.replicas - self._settings.majority:
                    raise NoRoom("\n".join(backing.full.values()))
                if len(backing.receipts) >= self._settings.majority and not copying:
                    copies.add(asyncio.create_task(copy.make(backing.receipts)))
                    copying = True
                done, copies = await asyncio.wait(
                    copies, timeout=RETRY_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                if not all(task.result() for task in done):
                    return None
        finally:
            for task in copies:  # a replica that is left out fetches for itself
                task.cancel()
        return backing

    async def _copy(
        self, peer: int, wanted: WantedBlobs, backing: Backing, advanced: Callable[[], None]
    ) -> bool:
        """Try until a peer has given its receipts. False if the fault lies with our own copy."""
        url = self.origin.signed_catalog.config.authorities[peer].url
        starts = range(0, len(wanted.blobs), LOOKUP)
        parts = [WantedBlobs(wanted.blobs[at : at + LOOKUP], wanted.freed_in) for at in starts]
        watchdog = Watchdog(PATIENCE, advanced)
        while True:
            try:
                # A replica dates receipts by its own log, which may be far behind.
                needed = self._status().commit + KEPT_ENTRIES // 2
                async with watchdog:
                    receipts = [await self._fill(url, part, watchdog) for part in parts]
                if not backing.are_valid(peer, receipts, needed):
                    raise BadAnswer("its receipt would run out too soon, or is of an earlier start")
                backing.receipts[peer] = receipts
                backing.full.pop(peer, None)
                return True
            except NODE_FAILURES as error:
                log.debug("no receipt from %s: %s", url, describe(error))
                if isinstance(error, HttpError) and error.status == writes.NO_ROOM:
                    backing.full[peer] = error.detail
                watchdog.restart()
                await asyncio.sleep(RETRY_SECONDS)
            except KeelError:
                return False

    async def _fill(self, url: str, wanted: WantedBlobs, watchdog: Watchdog) -> Receipt:
        caller, store = self._caller, self.origin.store
        sent: list[Blob] = []
        while True:
            receipt = await caller.call(url, RECEIPT, wanted, Receipt, patience=PATIENCE)
            if not receipt.lacking:
                return receipt
            if sent:
                # The peer hashes what it gets, so it may be this copy that has gone bad.
                await self.origin.guarded.drop_damaged([b.digest for b in receipt.lacking])
                watchdog.restart()
                await asyncio.sleep(RETRY_SECONDS)
            sent = receipt.lacking
            for group in uploads.groups(sent):
                digests = [blob.digest for blob in group]
                if group[0].size <= frames.INLINE_LIMIT:
                    found = await self.origin.in_thread(store.frames, digests)
                    framed = [each for each in found if each is not None]
                    if len(framed) < len(group):
                        raise KeelError("a blob has gone")
                    await uploads.send_framed(caller, url, framed, watchdog.feed)
                    continue
                if not (path := store.path(digests[0])):
                    raise KeelError("a blob has gone")
                try:
                    await uploads.send_large(caller, url, group[0], path, watchdog.feed)
                except HttpError as error:
                    if error.status != 400:
                        raise
