"""Having the leader merge what only this node has, before a restored catalog replaces it."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from keelmirror.catalog.comparing import left_out
from keelmirror.catalog.view import View
from keelmirror.mirror.sync.replacing import (
    RevokesLess,
    is_signed_by_retired_keys,
    require_restated,
    require_revocations,
)
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Head
from keelmirror.wire.offers import OFFER, OfferState

PATIENCE = 5
ASK_SECONDS = 1
WAITING = "it keeps its old catalog until the leader has merged the writes that a restore lacks"


class Offer:
    """Of the catalog that this node has now."""

    def __init__(self, catalog: SignedCatalog, caller: Caller) -> None:
        self._catalog, self._caller = catalog, caller
        self._record = b""  # of the catalog that another was found to lack something of
        self._state, self._ask_at = OfferState(), 0.0

    def compare(self, old: View, new: View) -> None:
        """Raises RevokesLess to keep the old catalog."""
        if any(not new.at(key) for _, key in old.acts()):
            if self._record != old.record.hash:
                self._record, self._state = old.record.hash, OfferState()
            if not (self._state.refused or 0 < self._state.merged <= new.version):
                raise RevokesLess(WAITING)
        is_offered = self._record == old.record.hash
        was_left_out = is_offered and self._catalog.config.name in left_out(new)
        require_revocations(old, new, was_left_out and not 0 < self._state.merged <= new.version)
        # Of a catalog with such keys, the leader takes only the revocations.
        if is_offered and (self._state.refused or is_signed_by_retired_keys(old, new)):
            require_restated(old, new, was_left_out)

    async def settle(self, replicas: Sequence[str]) -> bool:
        """Raises RevokesLess while a merge is awaited. True if the leader's answer is news.

        One that has refused is asked again: it may since have learned of this node or its keys.
        """
        before = self._state
        if self._record != self._catalog.view().record.hash or before.merged:
            return False
        await self._ask(replicas)
        if self._state == OfferState():
            raise RevokesLess(WAITING)
        return self._state != before

    async def _ask(self, replicas: Sequence[str]) -> None:
        """One replica after another, until the leader answers."""
        catalog, now = self._catalog, asyncio.get_running_loop().time()
        if now < self._ask_at:
            return
        self._ask_at = now + ASK_SECONDS
        if not (beat := catalog.beat_of(catalog.view())):
            self._state = OfferState(refused=True)
            return
        head = Head(beat, catalog.roots_after(1, beat.says.keys), [])
        for url in replicas:
            with suppress(*NODE_FAILURES):
                self._state = await self._caller.call(
                    url, OFFER, head, OfferState, patience=PATIENCE
                )
                return
