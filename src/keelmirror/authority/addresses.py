"""Making sure that an address is still a peer's, before it is shown this replica's whole token."""

import asyncio
import math
import os
import time
from collections import defaultdict
from collections.abc import Coroutine, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, TypeVar

from aiohttp import web

from keelmirror.authority.roster import OwnKey
from keelmirror.config import Peer
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.node.server import read_message, reply
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import reading_token
from keelmirror.verify.stamps import NONCE_BYTES
from keelmirror.wire.calls import NODE_FAILURES, HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.members import ROSTER, Roster, RosterAsk, SignedRoster

RELAY = ROSTER + "/"  # POST, with the number of the replica to ask; as ROSTER
RELAY_SECONDS = 0.25  # for direct answers, before the peer is asked to fetch them
FRESH_SECONDS = 1
PATIENCE = 3
ANSWER_BYTES = 16 << 20
UNCONFIRMED = "too few other replicas confirm its address"

T = TypeVar("T")


@contextmanager
def _running(work: Iterable[Coroutine[Any, Any, T]]) -> Iterator[list[asyncio.Task[T]]]:
    tasks = [asyncio.create_task(it) for it in work]
    try:
        yield tasks
    finally:
        for task in tasks:
            task.cancel()


class AddressCheck:
    """A replica is replaced only while a majority of the others serve. So any majority that holds
    this replica and the old address has a third member that knows, unless two are a majority.

    No replica can work without a majority, so waiting for one stops no work of the log. A follower
    may reach only the leader, and then the leader fetches the others' signed answers.
    """

    def __init__(self, signed_catalog: SignedCatalog, settings: ReplicaSettings) -> None:
        self._catalog, config = signed_catalog, signed_catalog.config
        self._caller = Caller(reading_token(config.token), config.ca)
        self.close = self._caller.close
        self._peers = [config.authorities[peer] for peer in settings.peers]
        self._numbers = list(settings.peers)
        self.own_key: OwnKey = lambda: None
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
                peer = self._peer_at(url)
                with _running([self._poll(peer), self._poll_through(peer)]) as polls:
                    for poll in asyncio.as_completed(polls):
                        if await poll:
                            break
                    else:
                        raise BadAnswer(UNCONFIRMED)
                self._peer_at(url)  # this replica may have learnt of a move meanwhile
                self._confirmed[url] = asked

    async def serve_relay(self, request: web.Request) -> web.Response:
        ask = await read_message(request, RosterAsk)
        peers = dict(zip(self._numbers, self._present(), strict=True))
        if not (peer := peers.get(int(request.match_info["replica"]))):
            raise web.HTTPNotFound(text="there is no such other replica")
        try:
            return reply(await self._call(peer.url, ROSTER, ask))
        except NODE_FAILURES:
            raise web.HTTPServiceUnavailable(text=f"{peer.name} gives no answer") from None

    def _present(self) -> list[Peer]:
        (membership := self._catalog.membership).follow(self._catalog.view())
        return [Peer(membership.moved[it.url], it.name) for it in self._peers]

    def _peer_at(self, url: str) -> Peer:
        if not (peer := next((it for it in self._present() if it.url == url), None)):
            raise BadAnswer("it has been replaced")
        return peer

    async def _poll(self, subject: Peer) -> bool:
        """Whether enough other peers answer, and know of no later address."""
        peers, agreeing = self._present(), set[str]()
        tasks = {asyncio.create_task(self._ask(it)): it for it in peers}
        try:
            waiting = set(tasks)
            while len(agreeing - {subject.name}) < self._needed:
                if not waiting:
                    return False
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
            return True
        finally:
            for task in tasks:
                task.cancel()

    async def _poll_through(self, subject: Peer) -> bool:
        """The same, by answers that the subject passes on. It could answer for all of them, or ask
        this replica, so only keys count: those of one root, which with this one are a majority.
        """
        await asyncio.sleep(RELAY_SECONDS)
        peers = zip(self._numbers, self._present(), strict=True)
        paths = [ROSTER if it == subject else f"{RELAY}{number}" for number, it in peers]
        keys: defaultdict[int, set[bytes]] = defaultdict(set)  # by the version of their root
        with _running(self._witness(subject, path) for path in paths) as asks:
            for ask in asyncio.as_completed(asks):
                if witness := await ask:
                    version, key = witness
                    keys[version].add(key)
                    if len(keys[version]) > self._needed:
                        return True
        return False

    async def _witness(self, subject: Peer, path: str) -> tuple[int, bytes] | None:
        """A root's version, and another replica's key in it, if that has confirmed the address."""
        root = self._catalog.root()
        ask, own = RosterAsk(os.urandom(NONCE_BYTES), root.version), self.own_key()
        with suppress(*NODE_FAILURES, KeelError, ValueError):
            said = await self._call(subject.url, path, ask)
            root = root.follow(said.roots)
            if (
                root.signed(said.key, said.roster.subject(ask.nonce), said.signature)
                and all(said.key != it.public for it in (own, self.own_key()) if it)
                and self._news(said.roster).address_of(subject) == subject.url
            ):
                return root.version, said.key
        return None

    async def _call(self, url: str, path: str, ask: RosterAsk) -> SignedRoster:
        return await self._caller.call(
            url, path, ask, SignedRoster, patience=PATIENCE, limit=ANSWER_BYTES
        )

    def _news(self, roster: Roster) -> Roster:
        known = max(self._catalog.view().version, self._catalog.membership.told.version)
        return roster if roster.version > known else Roster()

    async def _ask(self, peer: Peer, *, new: bool = False) -> Roster | None:
        """The moves that a peer knows of, if it is ahead. None if it gives no answer that counts.

        A `new` address may have been named by a stolen machine, so it needs a later root's key.
        """
        root = self._catalog.root()
        ask = RosterAsk(os.urandom(NONCE_BYTES), root.version)
        with suppress(*NODE_FAILURES, KeelError, ValueError):  # a named URL may be anything
            try:
                said = await self._call(peer.url, ROSTER, ask)
            except HttpError:  # it is empty, behind or of 0.3.0, and may need this replica
                return None if new else Roster()
            signed = said.key, said.roster.subject(ask.nonce), said.signature
            if new and (said.key in root.key_ids or not root.follow(said.roots).signed(*signed)):
                return None
            return self._news(said.roster)
        return None
