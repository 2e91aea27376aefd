"""Making sure that an address is still a peer's, before it is shown this replica's whole token."""

import asyncio
import math
import os
import time
from collections import defaultdict
from contextlib import suppress

from keelmirror.config import Peer
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import reading_token
from keelmirror.verify.stamps import NONCE_BYTES
from keelmirror.wire.calls import NODE_FAILURES, HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.members import ROSTER, Roster, RosterAsk, SignedRoster

FRESH_SECONDS = 1
PATIENCE = 3
ANSWER_BYTES = 16 << 20
UNCONFIRMED = "too few other replicas confirm its address"


class AddressCheck:
    """A replica is replaced only while a majority of the others serve. So any majority that holds
    this replica and the old address has a third member that knows, unless two are a majority.

    No replica can work without a majority, so waiting for one stops no work of the log.
    """

    def __init__(self, signed_catalog: SignedCatalog, settings: ReplicaSettings) -> None:
        self._catalog, config = signed_catalog, signed_catalog.config
        self._caller = Caller(reading_token(config.token), config.ca)
        self.close = self._caller.close
        self._peers = [config.authorities[peer] for peer in settings.peers]
        self._needed = settings.majority - 2
        self._confirmed: dict[str, float] = {}  # when the question was put, by URL
        self._asking: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def confirm(self, url: str) -> None:
        if self._needed <= 0:
            return
        since = time.monotonic() - FRESH_SECONDS
        async with self._asking[url]:
            if self._confirmed.get(url, -math.inf) < since:
                asked = time.monotonic()
                await self._poll(self._peer_at(url))
                self._peer_at(url)  # this replica may have learnt of a move meanwhile
                self._confirmed[url] = asked

    def _present(self) -> list[Peer]:
        (membership := self._catalog.membership).follow(self._catalog.view())
        return [Peer(membership.moved[it.url], it.name) for it in self._peers]

    def _peer_at(self, url: str) -> Peer:
        if not (peer := next((it for it in self._present() if it.url == url), None)):
            raise BadAnswer("it has been replaced")
        return peer

    async def _poll(self, subject: Peer) -> None:
        """Raises unless enough other peers answer, and know of no later address."""
        peers, agreeing = self._present(), set[str]()
        tasks = {asyncio.create_task(self._ask(it)): it for it in peers}
        try:
            waiting = set(tasks)
            while len(agreeing - {subject.name}) < self._needed:
                if not waiting:
                    raise BadAnswer(UNCONFIRMED)
                done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    if (roster := task.result()) is None:
                        continue
                    if roster.address_of(subject) == subject.url:
                        agreeing.add(tasks[task].name)
                    # The majority may need a new replica, of which this one has not heard yet.
                    for named in (Peer(roster.address_of(it), it.name) for it in peers):
                        if named not in tasks.values() and tasks[task] in peers:
                            tasks[more := asyncio.create_task(self._ask(named, new=True))] = named
                            waiting.add(more)
        finally:
            for task in tasks:
                task.cancel()

    async def _ask(self, peer: Peer, *, new: bool = False) -> Roster | None:
        """The moves that a peer knows of, if it is ahead. None if it gives no answer that counts.

        A `new` address may have been named by a stolen machine, so it needs a later root's key.
        """
        root = self._catalog.root()
        ask = RosterAsk(os.urandom(NONCE_BYTES), root.version)
        with suppress(*NODE_FAILURES, KeelError, ValueError):  # a named URL may be anything
            try:
                said = await self._caller.call(
                    peer.url, ROSTER, ask, SignedRoster, patience=PATIENCE, limit=ANSWER_BYTES
                )
            except HttpError:  # it is empty, behind or of 0.3.0, and may need this replica
                return None if new else Roster()
            signed = said.key, said.roster.subject(ask.nonce), said.signature
            if new and (said.key in root.key_ids or not root.follow(said.roots).signed(*signed)):
                return None
            known = max(self._catalog.view().version, self._catalog.membership.told.version)
            return said.roster if said.roster.version > known else Roster()
        return None
