"""Learning from a majority of the replicas who the nodes are now.

A replica that was replaced may have been stolen. It still has its certificate and can claim
anything, so one replica's word never decides where a token that can write is sent.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from functools import cached_property
from itertools import cycle
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from keelmirror.config import CLUSTER_SETTINGS, MOVES_SETTING, ClientConfig, Moves, Peer
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.trust.tokens import reading_token
from keelmirror.verify.leaves import setting_key
from keelmirror.verify.roots import Root, is_signed
from keelmirror.verify.stamps import NONCE_BYTES
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.identity import is_missing
from keelmirror.wire.members import OPEN_ROSTER, ROSTER, Roster, RosterAsk, SignedRoster

RETRY_SECONDS = 0.1
REFRESH_SECONDS = 1
BRIEF_SECONDS = 2
MIRROR_SECONDS = 2
MIRRORS_AWAITED = 3
ANSWER_BYTES = 16 << 20
NO_MAJORITY = "no majority of the replicas answers"


class Poll:
    """The replicas' answers so far. `caller` shows a token that can only read."""

    def __init__(self, config: ClientConfig, caller: Caller, patience: float) -> None:
        self._config, self._caller, self._patience = config, caller, patience
        self._answers: dict[str, SignedRoster] = {}  # by URL
        self._failed: set[str] = set()
        self._changed = asyncio.Event()
        self._hinted: Roster | None = None  # by a mirror. It only says whom to ask
        self._mirrors_left = min(MIRRORS_AWAITED, len(config.mirrors))

    @cached_property
    def _root(self) -> Root:
        return Root(self._config.root.encode())

    def present(self) -> list[Peer | None]:
        """Each configured replica, at the address on which a majority agrees."""
        configured = {peer.url for peer in self._config.authorities}

        def is_agreed(replica: Peer, url: str) -> bool:
            says = {
                at: it for at, it in self._answers.items() if it.roster.address_of(replica) == url
            }
            # A replica at an address that the configuration lacks counts by its key.
            keys = {it.key for it in says.values()} - {b""}
            return len(says.keys() & configured) > len(configured) // 2 or (
                bool(keys) and self._root.is_majority(keys)
            )

        def placed(replica: Peer) -> Peer | None:
            url = next((it for it in self._addresses(replica) if is_agreed(replica, it)), None)
            return replace(replica, url=url) if url else None

        return [placed(it) for it in self._config.authorities]

    def is_replica(self, url: str) -> bool:
        return any(peer and peer.url == url for peer in self.present())

    def disputed(self) -> set[str]:
        denied = (it.url for it in self._config.authorities if self._addresses(it) != [it.url])
        return {url for url in denied if not self.is_replica(url)}

    def amended(self) -> ClientConfig:
        """The configuration, with whatever is known to have changed."""
        config, present = self._config, self.present()
        rosters = (self._answers[it.url].roster for it in present if it and it.url in self._answers)
        roster = max(rosters, key=lambda it: it.version, default=Roster())

        def of(role: str, configured: tuple[Peer, ...]) -> tuple[Peer, ...]:
            if configured and role not in roster.changed:
                return configured
            # A node without a name is the user's own addition, such as a proxy.
            nodes = *(it for it in configured if not it.name), *roster.nodes.get(role, ())
            return tuple({it.url: it for it in nodes}.values())

        return replace(
            config,
            authorities=tuple(
                new or old for new, old in zip(present, config.authorities, strict=True)
            ),
            mirrors=of("mirror", config.mirrors) if config.learn_mirrors else config.mirrors,
            intakes=of("intake", config.intakes),
            signers=of("signer", config.signers),
        )

    async def until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            await self._changed.wait()

    def is_over(self) -> bool:
        """Whether waiting would only be for replicas that have failed."""
        waits = self._mirrors_left or not self._has_heard_all()
        return all(self.present()) or not waits

    def _has_heard_all(self) -> bool:
        return self._urls() <= self._answers.keys() | self._failed

    @asynccontextmanager
    async def running(
        self, beside: Callable[[str], Coroutine[Any, Any, None]] | None = None
    ) -> AsyncIterator[None]:
        """Keep asking every address that a replica is said to have, and run `beside` for each."""
        tasks: list[asyncio.Task[None]] = []
        asked: set[str] = set()

        def ask_new() -> None:
            for url in self._urls() - asked:
                asked.add(url)
                tasks.append(asyncio.create_task(keep_asking(url)))
                if beside:
                    tasks.append(asyncio.create_task(beside(url)))

        async def keep_asking(url: str) -> None:
            while True:
                pause: float = REFRESH_SECONDS
                try:
                    self._answers[url] = await self._ask(url)
                    ask_new()
                except (*NODE_FAILURES, KeelError):
                    self._failed.add(url)
                    pause = RETRY_SECONDS
                self._wake()
                await asyncio.sleep(pause)

        async def ask_mirrors() -> None:
            """For replicas that have moved, if those that are left cannot confirm that."""
            await self.until(lambda: bool(self._failed))
            for mirror in cycle(self._config.mirrors):
                await self.until(lambda: not all(self.present()))
                pause = RETRY_SECONDS if self._mirrors_left else REFRESH_SECONDS
                with suppress(*NODE_FAILURES, KeelError, msgspec.DecodeError):
                    await self._ask_mirror(mirror.url)
                    ask_new()
                    self._mirrors_left = 0
                self._mirrors_left = max(self._mirrors_left - 1, 0)
                self._wake()
                await asyncio.sleep(pause)

        try:
            ask_new()
            tasks.append(asyncio.create_task(ask_mirrors()))
            yield
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def _wake(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    def _addresses(self, replica: Peer) -> list[str]:
        rosters = *(it.roster for it in self._answers.values()), self._hinted
        said = (it.address_of(replica) for it in rosters if it)
        return list(dict.fromkeys([*said, replica.url]))

    def _urls(self) -> set[str]:
        return {url for it in self._config.authorities for url in self._addresses(it)}

    async def _ask(self, url: str) -> SignedRoster:
        ask = RosterAsk(os.urandom(NONCE_BYTES), self._root.version)
        said = await self._caller.call(
            url,
            ROSTER if self._config.token else OPEN_ROSTER,
            ask,
            SignedRoster,
            patience=self._patience,
            limit=ANSWER_BYTES,
        )
        with suppress(BadAnswer):  # as after a restore that lacks a root
            self._root = self._root.follow(said.roots)
        signed = is_signed(said.key, said.roster.subject(ask.nonce), said.signature)
        return said if signed else replace(said, key=b"")

    async def _ask_mirror(self, url: str) -> None:
        from keelmirror.node.proved_settings import proved_settings  # seldom needed

        key = setting_key(CLUSTER_SETTINGS, MOVES_SETTING)
        async with asyncio.timeout(MIRROR_SECONDS):
            says, found = await proved_settings(
                self._root, self._caller, url, [key], MIRROR_SECONDS
            )
        moves = msgspec.json.decode(found[0].value if found else b"{}", type=Moves)
        if not self._hinted or says.version > self._hinted.version:
            self._hinted = Roster(says.version, moves)


class Current(NamedTuple):
    config: ClientConfig
    replicas: tuple[Peer, ...]  # those that may be shown a token that can write
    disputed: set[str]  # configured addresses that some replica denies, and no majority confirms
    doubt: str  # why the cluster may have other nodes, or empty


async def current(config: ClientConfig, timeout: float = BRIEF_SECONDS) -> Current:
    """A configuration as the replicas amend it. Failing that, it is left as it is."""
    if not config.authorities:
        return Current(config, (), set(), "this configuration names no replica to list them")
    caller = Caller(config.token and reading_token(config.token), config.ca)
    poll = Poll(config, caller, timeout)
    try:
        with suppress(TimeoutError):
            async with poll.running(), asyncio.timeout(timeout):
                await poll.until(poll.is_over)
    finally:
        await caller.close()
    replicas = tuple(filter(None, poll.present()))
    return Current(poll.amended(), replicas, poll.disputed(), "" if replicas else NO_MAJORITY)


async def confirmed(
    config: ClientConfig, replicas: tuple[Peer, ...], timeout: float
) -> tuple[Peer, ...]:
    """Where these replicas are now, and may be shown a whole token. It needs no token itself."""
    token = "" if is_missing(config.token) else config.token
    config = replace(config, token=token, authorities=replicas)
    deadline = time.monotonic() + timeout
    while not (known := await current(config, timeout)).replicas:
        if time.monotonic() > deadline:
            raise KeelError(f"{known.doubt}: look at `keel status`")
        await asyncio.sleep(RETRY_SECONDS)
    return known.replicas
