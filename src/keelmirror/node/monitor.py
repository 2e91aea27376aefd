"""A replica's view of every node: asked for on demand, over connections that it keeps."""

import asyncio
import math
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from keelmirror.config import (
    CLUSTER_SETTINGS,
    INTAKES_SETTING,
    MIRRORS_SETTING,
    SIGNERS_SETTING,
    ClientConfig,
    Peer,
)
from keelmirror.errors import KeelError
from keelmirror.node.health import Health, add_gateways, assess, read_status
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import reading_token
from keelmirror.verify.beats import period
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.gateways import GATEWAYS, HeardGateway, HeardGateways
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import STATUS, Status, decode

REUSE_SECONDS = 0.9  # of an answer, however many are watching
BEHIND_SECONDS = 0.2  # of that of a node which lacks this replica's version
BRIEF_SECONDS = 0.2  # how long to wait for a node that has answered lately
SILENT_SECONDS = 1.2  # then a node counts as giving no status, until it does
PATIENCE_SECONDS = 10
NO_ANSWER = describe(TimeoutError())
LISTS = {"intake": INTAKES_SETTING, "mirror": MIRRORS_SETTING, "signer": SIGNERS_SETTING}


def listed(signed_catalog: SignedCatalog, role: str) -> tuple[Peer, ...]:
    """For a role of LISTS: by the catalog, once its list has changed."""
    if setting := signed_catalog.view().setting(CLUSTER_SETTINGS, LISTS[role]):
        return msgspec.json.decode(setting, type=tuple[Peer, ...])
    config = signed_catalog.config
    return {"intake": config.intakes, "mirror": config.mirrors, "signer": config.signers}[role]


def members(signed_catalog: SignedCatalog) -> dict[str, tuple[Peer, ...]]:
    """The nodes of each role, at their present addresses."""
    config, moved = signed_catalog.config, signed_catalog.membership.moved
    replicas = tuple(replace(it, url=moved.get(it.url, it.url)) for it in config.authorities)
    return {"authority": replicas} | {role: listed(signed_catalog, role) for role in LISTS}


def client_config(signed_catalog: SignedCatalog, token: str) -> ClientConfig:
    """For a replica that calls the others as the holder of a token would."""
    node, nodes = signed_catalog.config, members(signed_catalog)
    return ClientConfig(
        1,
        token,
        node.root,
        nodes["mirror"],
        node.max_age,
        nodes["authority"],
        ca=node.ca,
        intakes=nodes["intake"],
    )


@dataclass
class _Probe:
    task: asyncio.Task[None] | None = None  # while it is being asked
    asked: float = -math.inf
    answered: float = -math.inf
    answer: Status | str = NO_ANSWER
    version: int = 0  # that it last reported
    gateways: Sequence[HeardGateway] = ()  # a mirror's
    listed: float = -math.inf  # when it gave those


class Monitor:
    """Create it inside the event loop."""

    def __init__(self, signed_catalog: SignedCatalog) -> None:
        self._signed_catalog, config = signed_catalog, signed_catalog.config
        self._caller = Caller(reading_token(config.token), config.ca)
        self._reuse = min(REUSE_SECONDS, period(config.max_age) / 2)
        self._probes: dict[str, _Probe] = {}

    async def health(self, *roles: str) -> Health:
        """Of the nodes in these roles, or in all. No node delays it by over SILENT_SECONDS."""
        everyone = members(self._signed_catalog)
        peers = [(role, peer) for role in roles or everyone for peer in everyone[role]]
        probes = [self._probes.setdefault(peer.url, _Probe()) for _, peer in peers]
        version, now = self._signed_catalog.view().version, time.monotonic()
        awaited: dict[asyncio.Task[None], float] = {}
        for (role, peer), probe in zip(peers, probes, strict=True):
            behind = role == "mirror" and probe.version < version and type(probe.answer) is Status
            if not probe.task and now > probe.asked + (BEHIND_SECONDS if behind else self._reuse):
                probe.task, probe.asked = asyncio.create_task(self._ask(peer.url, probe)), now
            if probe.task:
                lately = now < probe.answered + 2 * REUSE_SECONDS
                awaited[probe.task] = probe.asked + (BRIEF_SECONDS if lately else SILENT_SECONDS)
        for task, deadline in awaited.items():
            if not task.done() and (left := deadline - time.monotonic()) > 0:
                await asyncio.wait([task], timeout=left)
        overdue = time.monotonic() - SILENT_SECONDS
        answers = [NO_ANSWER if it.task and it.asked <= overdue else it.answer for it in probes]
        health = assess(peers, answers, max_age := self._signed_catalog.config.max_age, time.time())
        if not roles:
            mirrors = (it for it, node in zip(probes, health.nodes, strict=True) if not node.error)
            heard = [
                replace(it, age=it.age + now - each.listed)
                for each in mirrors
                for it in each.gateways
            ]
            add_gateways(health, heard, max_age)
        return health

    def versions(self) -> dict[str, int]:
        """What each URL last reported. A node that has fallen silent still has that much."""
        return {url: probe.version for url, probe in self._probes.items()}

    async def _ask(self, url: str, probe: _Probe) -> None:
        try:
            raw = await self._caller.read(url, STATUS, patience=PATIENCE_SECONDS)
            probe.answer = status = read_status(raw)
            probe.version = status.version
            if status.role == "mirror" and time.monotonic() > probe.listed + REUSE_SECONDS:
                with suppress(*NODE_FAILURES):
                    raw = await self._caller.read(url, GATEWAYS, patience=SILENT_SECONDS)
                    probe.gateways, probe.listed = decode(raw, HeardGateways), time.monotonic()
        except (*NODE_FAILURES, KeelError) as error:
            probe.answer = describe(error)
        finally:
            probe.task, probe.answered = None, time.monotonic()
