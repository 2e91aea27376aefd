"""Where the replicas and the region's mirrors are now, by any node's proof."""

import asyncio
from contextlib import suppress
from itertools import count

import msgspec

from keelmirror.config import (
    CLUSTER_SETTINGS,
    MIRRORS_SETTING,
    MOVES_SETTING,
    Moves,
    NodeConfig,
    Peer,
)
from keelmirror.errors import KeelError
from keelmirror.node.proved_settings import proved_settings
from keelmirror.node.stamps import PATIENCE
from keelmirror.verify.leaves import setting_key
from keelmirror.verify.roots import Root
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.members import Roster

_KEYS = [setting_key(CLUSTER_SETTINGS, name) for name in (MOVES_SETTING, MIRRORS_SETTING)]
_TRIES = 3


class Members:
    def __init__(self, config: NodeConfig, caller: Caller) -> None:
        self._config, self._caller = config, caller
        self.replicas = [peer.url for peer in config.authorities]
        self._mirrors = config.mirrors
        self._proved = 0, 0  # the versions of the root and the catalog
        self._mirror_turns, self._turns = count(), count()

    def _near(self) -> list[str]:
        near = [peer for peer in self._mirrors if peer.region == self._config.region]
        return [peer.url for peer in near or self._mirrors]

    def next_mirror(self) -> str:
        return (near := self._near())[next(self._mirror_turns) % len(near)]

    async def learn(self, root: Root) -> None:
        """From the next node that answers. They take turns, so none can keep a change back."""
        for _ in range(_TRIES):
            url = (urls := [*self._near(), *self.replicas])[next(self._turns) % len(urls)]
            with suppress(*NODE_FAILURES, KeelError, msgspec.DecodeError):
                async with asyncio.timeout(PATIENCE):
                    says, found = await proved_settings(root, self._caller, url, _KEYS, PATIENCE)
                if (says.keys, says.version) > self._proved:
                    self._take({it.name: it.value for it in found if it.group == CLUSTER_SETTINGS})
                    self._proved = says.keys, says.version
                return

    def _take(self, settings: dict[str, bytes]) -> None:
        roster = Roster(moves=msgspec.json.decode(settings.get(MOVES_SETTING, b"{}"), type=Moves))
        self.replicas = [roster.address_of(peer) for peer in self._config.authorities]
        listed = msgspec.json.decode(settings.get(MIRRORS_SETTING, b"[]"), type=list[Peer])
        own = {it.name: it for it in self._config.mirrors}  # whose addresses may be proxies'
        self._mirrors = tuple(own.get(it.name, it) for it in listed) or self._config.mirrors
