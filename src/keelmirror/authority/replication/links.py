"""Messages between replicas: each listens to an endless stream from every other.

Large ones come over a second connection, so that on a slow link no heartbeat waits behind them.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from functools import partial
from itertools import cycle, islice

from aiohttp import web

from keelmirror.authority.replication.dialback import UNKNOWN_HERE, UNKNOWN_THERE
from keelmirror.authority.replication.replacements import proved_replacements
from keelmirror.authority.replication.room import Room
from keelmirror.config import Peer
from keelmirror.consensus.messages import decode, subject
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.errors import TOO_OLD, BadAnswer
from keelmirror.node.membership import MEMBERSHIP, Replacements
from keelmirror.node.server import GRANT, reply, start_stream
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.leaves import FORMAT, PREVIOUS_FORMAT
from keelmirror.wire import messages
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.frames import END, frame, read_frames
from keelmirror.wire.http import Caller
from keelmirror.wire.tunnels import RoutedPool

log = logging.getLogger(__name__)

LINK = "/v1/link/"  # GET, with the listener's number; frames without end
LARGE = "/v1/large/"  # GET, likewise; frames: ALIVE..., one LOG, END
READS = "reads"  # in the query of LINK: the latest format of the catalog that the listener knows
WANTS_ROOM = "room"  # likewise: the listener reads ROOM, which release 0.6.0 would refuse
LOG, SIGNED, GUARD, ALIVE, ROOM = b"LSGKR"
LIMITS = {LOG: 80 << 20, SIGNED: 1 << 10, GUARD: 2 << 20, ALIVE: 0, ROOM: 1 << 10, END: 0}

QUEUED_FRAMES = 256
QUEUED_BYTES = 16 << 20
LARGE_BYTES = 32 << 10
ANSWER_SECONDS = 1  # for which a large message that has arrived is not sent again
ALIVE_SECONDS = 0.5
PATIENCE = 3
RETRY_SECONDS = 0.1
LEARN_SECONDS = 1
START_SECONDS = 1  # for mirrors, which a majority must be able to do without

Handlers = Mapping[int, Callable[[bytes], None]]  # by the kind of frame


class _Outbox:
    """Drops the oldest frames when a peer does not take them. Whatever matters is sent again."""

    def __init__(self) -> None:
        self.frames: deque[bytes] = deque()
        self.size = 0
        self.filled = asyncio.Event()
        self.listener: object = None
        self.heard = asyncio.Event()  # set while the peer listens, with a valid token
        self.reads = 0  # the latest format of the catalog that the peer has said it knows
        self.too_old = False

    def add(self, data: bytes) -> None:
        while self.frames and (self.size > QUEUED_BYTES or len(self.frames) >= QUEUED_FRAMES):
            self.size -= len(self.frames.popleft())
        self.frames.append(data)
        self.size += len(data)
        self.filled.set()

    def take(self) -> bytes:
        data = b"".join(self.frames)
        self.frames.clear()
        self.size = 0
        self.filled.clear()
        return data


class _LargeOutbox:
    """Keeps the newest message of each kind, and drops repeats of one that is on its way.

    The peer asks for one at a time, so its next request shows that the last has arrived or is lost.
    """

    def __init__(self) -> None:
        self.filled = asyncio.Event()
        self.listener: object = None
        self._waiting: dict[object, tuple[object, bytes]] = {}
        self._taken: object = None
        self._repeat_at = 0.0

    def add(self, kind: object, about: object, data: bytes) -> None:
        if (kind, about) != self._taken or time.monotonic() >= self._repeat_at:
            self._waiting[kind] = about, data
            self.filled.set()

    def asked_by(self, listener: object) -> None:
        self.listener = listener
        self._repeat_at = min(self._repeat_at, time.monotonic() + ANSWER_SECONDS)

    def take(self) -> bytes | None:
        if not self._waiting:
            self.filled.clear()
            return None
        about, data = self._waiting.pop(kind := next(iter(self._waiting)))
        self._taken, self._repeat_at = (kind, about), math.inf
        return data


def _ignore(content: bytes) -> None:
    pass


async def _wait_briefly(filled: asyncio.Event) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(ALIVE_SECONDS):
            await filled.wait()


class Links:
    def __init__(
        self,
        signed_catalog: SignedCatalog,
        settings: ReplicaSettings,
        caller: Caller,
        pool: RoutedPool,
    ) -> None:
        self._pool, pool.may_relay = pool, lambda peer: self._outboxes[peer].heard.is_set()
        self._config, self._me, self._caller = signed_catalog.config, settings.me, caller
        self._signed_catalog, self._membership = signed_catalog, signed_catalog.membership
        self._outboxes = {peer: _Outbox() for peer in settings.peers}
        self._large = {peer: _LargeOutbox() for peer in settings.peers}
        self._troubles: dict[int, str] = {}
        self._has_asked = asyncio.Event()
        self.own_room: Callable[[], Room | None] = lambda: None
        self._rooms: dict[int, Room] = {}

    def send(self, peer: int, kind: int, content: bytes) -> None:
        self._outboxes[peer].add(frame(kind, content))

    def send_log(self, peer: int, message: bytes) -> None:
        if len(message) > LARGE_BYTES:
            kind, about = subject(decode(message, len(self._config.authorities)))
            self._large[peer].add(kind, about, message)
        else:
            self.send(peer, LOG, message)

    def describe(self, peer: int) -> str:
        """A peer's name, and why it is not heard."""
        name, trouble = self._config.authorities[peer].name, self._troubles.get(peer)
        trouble = (
            f"it {TOO_OLD}" if peer in self._outboxes and self._outboxes[peer].too_old else trouble
        )
        return f"{name} ({trouble})" if trouble else name

    def warning(self) -> str | None:
        names = [it.name for it in self._config.authorities]
        detours = self._pool.table.detours(time.monotonic())
        ways = [f"{names[hops[-1]]} only through {names[hops[0]]}" for hops in detours]
        return f"it reaches {', and '.join(ways)}" if ways else None

    def count_readers(self, format: int) -> int:
        """Of the peers that are in touch."""
        return sum(it.heard.is_set() and it.reads >= format for it in self._outboxes.values())

    def rooms(self, own: Room) -> list[Room]:
        """Of the peers that are in touch. One that does not say is taken to have as much."""
        return [self._rooms.get(peer, own) for peer, it in self._troubles.items() if not it]

    def broadcast(self, kind: int, content: bytes) -> None:
        for peer in self._outboxes:
            self.send(peer, kind, content)

    def _asker(self, request: web.Request) -> int:
        if (peer := int(request.match_info["replica"])) not in self._outboxes:
            raise web.HTTPNotFound(text="there is no such other replica")
        if request[GRANT].name != f"node:{self._config.authorities[peer].name}":
            raise web.HTTPForbidden(text="this token is another replica's")
        return peer

    async def serve(self, request: web.Request) -> web.StreamResponse:
        outbox = self._outboxes[self._asker(request)]
        reads = request.query.get(READS, "")[:5]
        if not reads.isdecimal() or int(reads) < PREVIOUS_FORMAT:
            outbox.too_old = True
            raise web.HTTPUpgradeRequired(text=f"the caller {TOO_OLD}")
        outbox.reads, outbox.too_old = int(reads), False
        outbox.listener = request
        outbox.heard.set()
        try:
            response = await start_stream(request)
            told = None
            while outbox.listener is request:
                data = outbox.take() or frame(ALIVE)
                if WANTS_ROOM in request.query and told != (told := self.own_room()) and told:
                    data = frame(ROOM, messages.encode(told)) + data
                await response.write(data)
                await _wait_briefly(outbox.filled)
        finally:
            if outbox.listener is request:
                outbox.heard.clear()
        return response

    async def serve_large(self, request: web.Request) -> web.StreamResponse:
        outbox = self._large[self._asker(request)]
        outbox.asked_by(request)
        response = await start_stream(request)
        while outbox.listener is request:
            if message := outbox.take():
                await response.write_eof(frame(LOG, message) + frame(END))
                break
            await response.write(frame(ALIVE))
            await _wait_briefly(outbox.filled)
        return response

    async def serve_membership(self, _: web.Request) -> web.Response:
        return reply(self._membership.replacements(self._signed_catalog.view()))

    async def learn_membership(self, is_following: Callable[[], bool]) -> None:
        """To catch up, a replica may need peers that only the catalog which it lacks knows of.

        So may one that was only cut off, and still has a beat: the leader may be such a peer.
        """
        mirrors, beat = cycle(self._config.mirrors), None
        if self._outboxes:
            await self._learn_at_start([*islice(mirrors, min(len(self._config.mirrors), 3))])
        while True:
            await asyncio.sleep(LEARN_SECONDS)
            earlier, beat = beat, self._signed_catalog.beat
            if is_following():
                # A higher version may be that of a restore which the log has set aside.
                if beat is not earlier:
                    self._membership.told = Replacements()
                continue
            heard = [peer for peer, outbox in self._outboxes.items() if outbox.heard.is_set()]
            for url in (self._config.authorities[peer].url for peer in heard):
                await self._learn(
                    self._caller.call(url, MEMBERSHIP, None, Replacements, patience=PATIENCE)
                )
            # The peers that it hears may have missed as much.
            if self._outboxes and (mirror := next(mirrors, None)):
                await self._learn(
                    proved_replacements(self._signed_catalog, self._caller, mirror.url, PATIENCE)
                )

    async def _learn_at_start(self, mirrors: list[Peer]) -> None:
        """Before a peer is listened to, since it may have been replaced meanwhile."""
        catalog = self._signed_catalog
        asks = (proved_replacements(catalog, self._caller, it.url, PATIENCE) for it in mirrors)
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(START_SECONDS):
                    await asyncio.gather(*map(self._learn, asks))
            self._membership.follow(catalog.view())
        finally:
            self._has_asked.set()

    async def _learn(self, answer: Awaitable[Replacements]) -> None:
        with suppress(*NODE_FAILURES):
            if (told := await answer).version > self._membership.told.version:
                self._membership.told = told

    async def _wait_for_call(self, peer: int) -> None:
        try:
            async with asyncio.timeout(PATIENCE):
                await self._outboxes[peer].heard.wait()
        except TimeoutError:
            raise BadAnswer(UNKNOWN_HERE) from None

    async def _receive(self, peer: int, path: str, handlers: Handlers) -> None:
        await self._has_asked.wait()
        configured = self._config.authorities[peer].url
        url = self._membership.moved.get(configured, configured)
        async with self._caller.open(configured, path, patience=PATIENCE) as response:
            async for arrived in read_frames(response.content, PATIENCE, LIMITS):
                # An address is not enough: a replica whose token is withdrawn has no say.
                if not self._outboxes[peer].heard.is_set():
                    await self._wait_for_call(peer)
                if url != self._membership.moved.get(configured, configured):
                    raise BadAnswer("it has been replaced")
                for kind, content in arrived:
                    handlers.get(kind, _ignore)(bytes(content))

    async def probe(self, peer: int) -> None:
        await self._has_asked.wait()
        await self._pool.keep_probing(peer)

    async def listen(self, peer: int, handlers: Handlers) -> None:
        def heard(handler: Callable[[bytes], None], content: bytes) -> None:
            self._troubles[peer] = ""
            handler(content)

        def note_room(content: bytes) -> None:
            self._rooms[peer] = messages.decode(content, Room)

        every = {**handlers, ALIVE: _ignore, ROOM: note_room}
        noting = {kind: partial(heard, it) for kind, it in every.items()}
        path = f"{LINK}{self._me}?{READS}={FORMAT}&{WANTS_ROOM}=1"
        while True:
            self._rooms.pop(peer, None)
            try:
                async with self._pool.on_route(peer):
                    await self._receive(peer, path, noting)
            except NODE_FAILURES as error:
                if self._troubles.get(peer) == "":
                    name = self._config.authorities[peer].name
                    log.warning("lost the link from %s: %s", name, describe(error))
                self._troubles[peer] = describe(error)
                if isinstance(error, HttpError) and error.status == 401:
                    self._troubles[peer] = UNKNOWN_THERE
            await asyncio.sleep(RETRY_SECONDS)

    async def listen_for_large(self, peer: int, handler: Callable[[bytes], None]) -> None:
        while True:
            try:
                await self._receive(peer, f"{LARGE}{self._me}", {LOG: handler})
            except NODE_FAILURES as error:  # `listen` reports them
                log.debug("no large messages from replica %d: %s", peer, describe(error))
                await asyncio.sleep(ALIVE_SECONDS)
