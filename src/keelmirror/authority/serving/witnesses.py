"""The nodes that may know of writes which this catalog lacks, such as the undoing of a deletion."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from keelmirror.authority.replication.epochs import epoch_of
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.authority.rules.steps import Edit
from keelmirror.catalog.comparing import LEFT_OUT, left_out
from keelmirror.node.health import ask_all
from keelmirror.node.monitor import client_config, listed, members
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.clock import SYSTEM
from keelmirror.wire.messages import Status

LOOK_SECONDS = 1
PATIENCE = 5
STORE_SECONDS = 3600  # the longest that erasing in the stores waits for a mirror


class Witnesses:
    """Those that a restore has left out. And after a start, every mirror: all the replicas may
    have come back from snapshots, which only a mirror's beat would show.
    """

    def __init__(self, catalog: SignedCatalog, sequencer: Callable[[], Sequencer | None]) -> None:
        self._catalog, self._sequencer = catalog, sequencer
        self._started = SYSTEM.wall() // 1000
        self._following = set[str]()  # the mirrors that have taken a beat since then

    def awaited(self, since: int) -> list[str]:
        """The names of those to wait for, before erasing what was given up at that time."""
        mirrors = listed(self._catalog, "mirror") if since < self._started else ()
        unheard = (it.name for it in mirrors if it.url not in self._following)
        return sorted({*left_out(self._catalog.view()), *unheard})

    def may_erase(self, freed: int) -> bool:
        """For bytes that were freed at that time, and may have been published again since."""
        is_late = SYSTEM.wall() // 1000 > self._started + STORE_SECONDS
        return not self.awaited(self._started if is_late else freed)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            if sequencer := self._sequencer():
                with suppress(Deposed):
                    await self._ask(sequencer)

    async def _ask(self, sequencer: Sequencer) -> None:
        catalog, names = self._catalog, left_out(self._catalog.view())
        has_deletions = any(catalog.view().acts("delete"))
        asked = {*(self.awaited(0) if has_deletions else names)}
        peers = [it for some in members(catalog).values() for it in some if it.name in asked]
        config, epoch = client_config(catalog, catalog.config.token), epoch_of(catalog.view())
        answers = await ask_all(config, [it.url for it in peers], PATIENCE) if peers else []
        absent = []
        for peer, said in zip(peers, answers, strict=True):
            if not isinstance(said, Status) or said.version < epoch or said.awaits_merge:
                absent += [peer.name] * (peer.name in names)
            elif said.serving and said.dated >= 1000 * (self._started + 1):
                self._following.add(peer.url)
        if len(absent) < len(names):
            rest = " ".join(absent).encode()
            await sequencer.submit(WriteJob([Edit(lambda it: it.put_setting(*LEFT_OUT, rest))]))
