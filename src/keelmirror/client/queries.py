"""Asking upstream through a mirror and intake, whose signature the answer must have."""

import asyncio
import time
from contextlib import suppress

from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.endpoints import in_order
from keelmirror.client.upstream import OPTIONAL_SECONDS, REST_SECONDS, Upstream
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.messages import decode
from keelmirror.wire.queries import MAX_ENCODED, QUERY, QUERY_SECONDS, UpstreamQuery, UpstreamReply

MAX_MIRRORS = 3
HEDGE_SECONDS = 3.0
PATIENCE = QUERY_SECONDS + 2


class UpstreamQueries:
    def __init__(self, link: Link, upstream: Upstream) -> None:
        self._link, self._upstream = link, upstream
        self._resting_until = 0.0

    async def ask(self, query: UpstreamQuery, *, optional: bool = False) -> bytes | None:
        """None if there is no such document. Raises Refused unless intake's word arrives.

        What is `optional` waits briefly, and not at all just after such a wait in vain.
        """
        if not optional:
            await self._upstream.learn([query.ecosystem])
        if query.ecosystem not in self._upstream.ecosystems:
            return None
        reply = UpstreamReply(None, "no answer in time")
        if not optional or time.monotonic() > self._resting_until:
            with suppress(TimeoutError):
                async with asyncio.timeout(OPTIONAL_SECONDS if optional else PATIENCE) as limit:
                    reply = await self._hedged(query)
            if limit.expired():
                self._resting_until = time.monotonic() + REST_SECONDS
        if reply.trouble:
            why, step = f"upstream cannot be asked: {reply.trouble}", "check `keel status`"
            raise Refused([Refusal(query.kind, Cause.UNAVAILABLE, "unavailable", why, step)])
        return reply.body

    async def _hedged(self, query: UpstreamQuery) -> UpstreamReply:
        urls = [mirror.url for mirror in in_order(self._link.mirrors)[:MAX_MIRRORS]]
        running: set[asyncio.Task[UpstreamReply]] = set()
        reply = UpstreamReply(None, "there is no mirror")
        try:
            while urls or running:
                if urls:
                    running.add(asyncio.create_task(self._through(urls.pop(0), query)))
                ended, running = await asyncio.wait(
                    running, timeout=HEDGE_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for task in ended:
                    if (reply := task.result()).seal:
                        return reply
            return reply
        finally:
            for task in running:
                task.cancel()

    async def _through(self, url: str, query: UpstreamQuery) -> UpstreamReply:
        """With a seal only if that is true, and else with the trouble."""
        caller, asked_at = self._link.caller, self._link.trusted.head
        try:
            said = await caller.read(url, QUERY, query, patience=PATIENCE, limit=MAX_ENCODED)
            reply = decode(said, UpstreamReply)
        except NODE_FAILURES as error:
            return UpstreamReply(None, describe(error))
        if await self._upstream.is_sealed(reply.seal, reply.subject(query), asked_at):
            return reply
        return UpstreamReply(None, "a mirror's answer lacks intake's signature")
