"""The last decision before bytes leave a client: one beat allows the files and what they bundle."""

import asyncio
from collections.abc import Awaitable, Callable

from keelmirror.client.bundles import refuse_carriers
from keelmirror.client.freshness.link import Link
from keelmirror.client.lookup import Decision, Lookup
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.beats import Statement
from keelmirror.verify.evidence import Evidence
from keelmirror.verify.leaves import Entry


class FinalCheck:
    """Its caller must not wait for anything between this and sending."""

    def __init__(
        self,
        link: Link,
        evidence: Evidence,
        release: Callable[[], Awaitable[Decision]],
        bundles: Callable[[], Awaitable[tuple[dict[Target, Entry], Lookup]]],
        decide: Callable[[Lookup], Awaitable[Decision]],
    ) -> None:
        self._link, self._evidence, self._release = link, evidence, release
        self._find_bundles, self._decide = bundles, decide
        self.carriers: dict[Target, Entry] = {}  # by bundled package, once it has run
        self._bundled: Lookup | None = None
        self.allowed_by: Statement | None = None  # the beat of the last decision on all of it

    async def run(self, *before: Awaitable[object]) -> Statement:
        """The beat that allows them once other work has ended. Raises Refused."""
        work = asyncio.gather(*before)
        try:
            if not self._bundled:
                self.carriers, self._bundled = await self._find_bundles()
                await self._bundled.prove()
            await work
        finally:
            work.cancel()
        while True:
            self._evidence.require_head()
            head = (await self._release()).head
            if self.carriers:
                self._bundled.evidence.require_head()
                head, _, refusals = await self._decide(self._bundled)
                refuse_carriers(self.carriers, refusals)
            if self._evidence.permits_release(head):
                self.allowed_by = head
                return head

    async def confirm(self) -> None:
        """As `run`, but free while the catalog is unchanged and the last one's beat is fresh."""
        self._link.reload()
        last, head = self.allowed_by, self._link.trusted.head
        if not (
            last and head and last.record == head.record and self._evidence.permits_release(last)
        ):
            await self.run()
