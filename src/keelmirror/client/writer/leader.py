"""Finding the replica that leads. All the writes of one writer share each search."""

import asyncio
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from keelmirror.client.writer.roster import Poll
from keelmirror.config import ClientConfig
from keelmirror.errors import TOO_OLD, BadAnswer, Rejected
from keelmirror.trust.tokens import reading_token
from keelmirror.wire import writes
from keelmirror.wire.calls import NODE_FAILURES, HttpError
from keelmirror.wire.http import Caller

ASK_SECONDS = 0.05
CONFIRM_SECONDS = 1  # then it is asked again whether it leads
FINAL = (400, 401, 403, 413)  # statuses that no further try will change
DENIALS = 5  # in a row, from each of a majority, before a token counts as unknown


class Leader(NamedTuple):
    term: int
    url: str
    ahead: float  # its clock is at least so far ahead of the event loop's
    version: int = 0  # of its catalog, when it was found


async def cancel(tasks: Sequence[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


class LeaderFinder:
    """It shows only a token that reads, and finds only a replica that a majority still names.

    `failed` hears of each replica that fails, and whether a majority refuses the token. It may
    raise to end the search.
    """

    def __init__(
        self,
        caller: Caller,
        config: ClientConfig,
        patience: float,
        failed: Callable[[str, BaseException, bool], None],
        moved: Mapping[str, str] = {},
    ) -> None:
        self._caller, self._config = caller.showing(reading_token), config
        self._patience, self._failed, self._moved = patience, failed, moved
        self._searches: dict[int, asyncio.Task[Leader]] = {}
        self._waiting: Counter[int] = Counter()
        self.config = config  # as the last search has amended it

    async def find(self, above: int = 0, after: float = 0) -> Leader:
        """Wait `after` seconds, and then until a replica leads in a term above this one."""
        await asyncio.sleep(after)
        if above not in self._searches or self._searches[above].done():
            self._searches[above] = asyncio.create_task(self._search(above))
        self._waiting[above] += 1
        try:
            return await asyncio.shield(self._searches[above])
        finally:
            self._waiting[above] -= 1
            if not self._waiting[above]:
                await cancel([self._searches.pop(above)])

    async def _search(self, above: int) -> Leader:
        # Only here: an address that the poll gives may be another replica's former one.
        peers = (
            replace(it, url=self._moved.get(it.url, it.url)) for it in self._config.authorities
        )
        config = replace(self._config, authorities=tuple(peers))
        loop, poll = asyncio.get_running_loop(), Poll(config, self._caller, self._patience)
        found: asyncio.Future[Leader] = loop.create_future()
        denials = dict.fromkeys((peer.url for peer in config.authorities), 0)

        def failed(url: str, error: BaseException) -> None:
            # A replica that is behind may not know a new token yet, and an address may be a
            # stranger's by now.
            denied = isinstance(error, HttpError) and error.status in FINAL
            if url in denials:
                denials[url] = denials[url] + 1 if denied else 0
            sure = sum(count >= DENIALS for count in denials.values()) > len(denials) / 2
            if not above:
                self._failed(url, error, sure and denied)

        async def lead_of(url: str) -> Leader | None:
            lead = await self._caller.call(
                url, writes.LEADER, None, writes.Lead, patience=self._patience
            )
            if lead.term <= above:
                return None
            if not lead.takes_sent_at:
                await asyncio.sleep(CONFIRM_SECONDS)  # it may have been replaced
                raise Rejected(f"the authority's leader, at {url}, {TOO_OLD}")
            leader = Leader(lead.term, url, lead.clock - loop.time(), lead.version)
            try:
                async with asyncio.timeout(CONFIRM_SECONDS):
                    await poll.until(lambda: poll.is_replica(url))
            except TimeoutError:
                raise BadAnswer("it says that it leads, but no majority confirms it") from None
            return leader

        async def ask(url: str) -> None:
            try:
                while not found.done():
                    try:
                        if (leader := await lead_of(url)) and not found.done():
                            found.set_result(leader)
                    except NODE_FAILURES as error:
                        failed(url, error)
                    # Where a leader is known, this only guards against its having been replaced.
                    await asyncio.sleep(5 * ASK_SECONDS if above else ASK_SECONDS)
            except Exception as error:
                # An address that only some replica has named cannot end the search.
                if url in denials and not found.done():
                    found.set_exception(error)

        async with poll.running(ask):
            leader = await found
        self.config = poll.amended()
        return leader
