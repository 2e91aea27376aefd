"""Telling a mirror what came from the shared cache, so that `keel who` names this machine."""

import asyncio
from collections.abc import Sequence

from keelmirror import __version__
from keelmirror.client.freshness.link import Link, Until
from keelmirror.client.selection.endpoints import in_order
from keelmirror.client.selection.jobs import Attempt
from keelmirror.wire import frames, messages
from keelmirror.wire.messages import MAX_BATCH, Ask


class Reports:
    """One request is under way at a time. Those who come meanwhile share the next."""

    def __init__(self, link: Link) -> None:
        self._link, self._sending = link, asyncio.Lock()
        self._unsent: dict[bytes, None] = {}

    async def send(self, digests: Sequence[bytes]) -> None:
        """Returns once a mirror has them, or none will: only freshness may refuse an install."""
        self._unsent.update(dict.fromkeys(digests))
        async with self._sending:
            if self._unsent.keys().isdisjoint(digests):
                return
            unsent = [*self._unsent]
            for first in range(0, len(unsent), MAX_BATCH):
                if not await self._tell(unsent[first : first + MAX_BATCH]):
                    break
            for digest in unsent:  # only now, in case this call is cancelled
                del self._unsent[digest]

    async def _tell(self, digests: list[bytes]) -> bool:
        link, is_told = self._link, False

        async def ask(attempt: Attempt) -> None:
            nonlocal is_told
            said = Ask(
                link.known(), [], [], [], machine=link.machine, software=__version__, taken=digests
            )
            await link.caller.read(
                attempt.place.url,
                messages.FETCH,
                said,
                patience=attempt.patience,
                limit=2 * frames.LIMITS[frames.HEAD],
            )
            is_told = True

        job = Until(lambda: is_told, ask)
        return await link.download(job, in_order(link.mirrors), link.timeout / 3).run(rounds=2)
