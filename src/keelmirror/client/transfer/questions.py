"""The one answer that each install needs, so that nothing is released on this machine's clocks.

A virtual machine that is restored with its memory sees no time pass, and takes its old beat for
fresh. Only a signed time that was asked for afterwards can tell it otherwise. Any request for
proofs or bytes carries the nonce, so a question is sent only for an install that has made none.
With `trust-clock`, a mirror's or a third party's unsigned date will do.
"""

import asyncio
import math
import time
from collections.abc import Sequence

from keelmirror.client.freshness import installs
from keelmirror.client.freshness.link import BRIEFLY, HOPELESS, Link, Until, ends_by, stale
from keelmirror.client.selection.endpoints import Endpoint, in_order
from keelmirror.client.selection.jobs import Attempt
from keelmirror.client.selection.race import Race
from keelmirror.client.selection.survey import Survey
from keelmirror.client.transfer.sources import Sources
from keelmirror.errors import BadAnswer
from keelmirror.verify.beats import Statement
from keelmirror.wire.hints import Hint

UNANSWERED = (
    "this machine's clock is not known to be right, since no mirror has told the time"
    " after this install began"
)


class Questions:
    """One is under way at a time. Those who come meanwhile share the next."""

    def __init__(self, link: Link, sources: Sources, third_parties: Sequence[Endpoint]) -> None:
        self._link, self._sources, self._third_parties = link, sources, third_parties
        self._asking: asyncio.Task[bool] | None = None
        self._race: Race | None = None
        self._record_bytes = 0
        self._latest = installs.NO_INSTALL  # of the installs that wait

    async def close(self) -> None:
        if self._asking:
            self._asking.cancel()
            await asyncio.gather(self._asking, return_exceptions=True)

    async def fresh_head(
        self, began: int, since: int, deadline: float, record_bytes: int = 0
    ) -> Statement:
        """As `Link.fresh_head`, and only once the install that `began` then has its answer."""
        link = self._link
        link.reload()
        trusted, deadline = link.trusted, max(deadline, time.monotonic() + BRIEFLY)
        while True:
            if link.answered >= began or trusted.staleness(trusted.head):
                head = await link.fresh_head(since, deadline, record_bytes)
                if link.answered >= began:
                    return head
            self._record_bytes = max(self._record_bytes, record_bytes)
            # The time is of no use with a stale beat, and it is `Link` that looks for a new one.
            expiry = time.monotonic() + max(trusted.fresh_for(trusted.head), BRIEFLY)
            if await self.answered(began, until := min(deadline, expiry)):
                continue
            if until == deadline or time.monotonic() < until:  # or else every mirror has refused
                reason = trusted.staleness(trusted.head) or UNANSWERED
                trouble = self._race.trouble() if self._race else ""
                raise stale("; ".join(filter(None, (reason, trouble))))

    async def answered(self, began: int, deadline: float) -> bool:
        """Whether that install has its answer by a (monotonic) deadline."""
        self._latest = max(self._latest, began)
        while self._link.answered < began and time.monotonic() < deadline:
            if self._asking is None or self._asking.done():
                self._asking = asyncio.create_task(self._ask_anyone())
            if await ends_by(asking := self._asking, deadline) and not asking.result():
                break
        return self._link.answered >= began

    async def _ask_anyone(self) -> bool:
        """Says whether asking again may help."""
        link = self._link
        installs.begin(asked := self._latest)
        record_bytes, self._record_bytes = self._record_bytes, 0

        async def ask(attempt: Attempt) -> None:
            if attempt.place.ecosystem:
                await self._sources.ask_date(attempt)
            else:
                if not link.trusts_dates:  # a download's nonce may be on its way
                    await link.nonces.answer_of(attempt)
                if not job.done():
                    await link.ask_head(attempt, record_bytes=record_bytes)
                if not job.done():
                    await link.ask_time(attempt, nearby=True)
            if not job.done():
                raise BadAnswer("by its time, this machine's newest beat is not fresh")

        job, mirrors = Until(lambda: link.answered >= asked, ask), in_order(link.mirrors)

        def useful(hint: Hint) -> bool:
            return link.trusts_dates or hint.busy or link.tells_time(hint)

        survey = Survey(mirrors, useful, repeated=link.is_resting())
        places = in_order(mirrors, self._third_parties if link.trusts_dates else ())
        race = self._race = link.search(job, places, link.timeout, survey)
        hopeless = math.inf if link.trusts_dates else HOPELESS  # the next race has new hints
        return await link.run_in_full(race, hopeless) or not race.is_turned_away()
