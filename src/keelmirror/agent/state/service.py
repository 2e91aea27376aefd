"""What the agent's handlers work with: one configuration, and the client made from it."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from keelmirror.agent.base.addresses import Addresses
from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.caches.caches import Caches
from keelmirror.agent.caches.restores import Restores
from keelmirror.agent.check.judging import Judge
from keelmirror.agent.images import StoredImages
from keelmirror.agent.indexes.attachments import attachments
from keelmirror.agent.indexes.handover import Handover
from keelmirror.agent.indexes.indexes import Indexes
from keelmirror.agent.indexes.listings import Listings
from keelmirror.agent.indexes.stated_names import StatedNames
from keelmirror.client.client import Client
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refusal, Refused
from keelmirror.toolchains.installers.agent_services import Fill
from keelmirror.verify.leaves import Entry


class Service:
    """Implements `machine.toolchain.AgentServices`."""

    def __init__(
        self,
        config: ClientConfig,
        client: Client,
        home: Path,
        withheld: Withheld,
        caches: Caches,
    ):
        self.config, self.client, self.home, self.withheld = config, client, home, withheld
        self.caches, self.judge, self.addresses = caches, Judge(client), Addresses()
        self.restores = Restores(caches, client, self.judge)
        self.listings = Listings(client, withheld, self.addresses)
        self.indexes = Indexes(
            client, self.listings, withheld, home, StatedNames(config.index_names)
        )
        self.images = StoredImages(client, home)
        self.handovers: deque[Handover] = deque(maxlen=4)
        self._requests, self.is_closed = 0, False
        self._background: set[asyncio.Task[None]] = set()
        self.idle = asyncio.Event()
        self.idle.set()

    @contextmanager
    def in_use(self) -> Iterator[None]:
        self._requests += 1
        self.idle.clear()
        try:
            yield
        finally:
            self._requests -= 1
            if not self._requests:
                self.idle.set()

    def in_background(self, work: Awaitable[object]) -> asyncio.Task[None]:
        """For what installers need not wait for. If it fails, their own request will say why."""

        async def run() -> None:
            with self.in_use(), suppress(KeelError, OSError):
                await work

        self._background.add(task := asyncio.create_task(run()))
        task.add_done_callback(self._background.discard)
        return task

    async def check_caches(self, gated: bool, ecosystem: str | None = None) -> None:
        """Before a command that may install. A cache with a restored package starts anew."""
        for name in [ecosystem] if ecosystem else self.caches:
            await self.restores.check(name, gated)

    def revalidate_ahead(self, projects: Sequence[Target]) -> None:
        self.indexes.revalidate_ahead(projects)

    async def as_listed(self, holdings: Sequence[Holding]) -> list[Holding]:
        """With the listed versions that installed packages may be. The others stay the same."""
        # An install must neither wait for an upstream, nor tell it the names of private packages.
        listed = await self.judge.with_listed_versions(holdings, from_upstream=False)
        return [old if old == new else new for old, new in zip(holdings, listed, strict=True)]

    async def stopped(self, holdings: Sequence[Holding]) -> dict[Pin, Refusal]:
        return {it.pin: it.located for it in await self.judge.stopped(holdings, every_digest=False)}

    async def require_clear(self, holdings: Sequence[Holding]) -> None:
        if found := await self.judge.stopped(holdings, every_digest=False):
            raise Refused([it.located for it in found])

    async def hand_over(self, files: Sequence[Target]) -> None:
        """Prefetch the large ones for an installer that keeps them."""
        self.handovers.appendleft(handover := Handover())
        await handover.bring(self.client, files)

    async def use_contents(self, entries: Sequence[Entry], use: Fill) -> None:
        delivery = await self.client.fetch([Target.of(entry) for entry in entries])
        await asyncio.to_thread(use, [delivery.content(entry) for entry in entries])

    async def metadata(self, entries: Sequence[Entry]) -> list[bytes]:
        return list((await attachments(self.client, entries, metadata=True)).values())
