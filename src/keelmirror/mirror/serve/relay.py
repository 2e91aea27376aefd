"""Passing a client's request for upstream to an intake node, and the answer back."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from aiohttp import web
from msgspec.structs import replace

from keelmirror.catalog.view import View
from keelmirror.config import Peer
from keelmirror.ecosystems.linked import is_tag
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import UsageError
from keelmirror.node.restrictions import require_readable
from keelmirror.node.server import GRANT, read_message, read_targets, start_stream
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.frames import END, frame, read_frames
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.queries import (
    MAX_ENCODED,
    MAX_QUERY,
    QUERY,
    QUERY_SECONDS,
    UpstreamQuery,
    UpstreamReply,
)
from keelmirror.wire.wants import ANSWER_FRAMES, UNDECIDED, WANT, Brought, Want
from keelmirror.wire.writes import OUTCOME

MAX_RELAYS = 2000
MAX_QUERIES = 64
HEADER_SECONDS = 3
HEDGE_SECONDS = 5
LISTING_HEDGE_SECONDS, LISTING_SECONDS = 1.25, 3  # a client waits 4 s for a listed project's look
SILENT_SECONDS = 120


class Relay:
    def __init__(
        self, intakes: Callable[[], Sequence[Peer]], caller: Caller, view: Callable[[], View]
    ) -> None:
        self._intakes, self._caller, self._view = intakes, caller, view
        self._running, self._queries = 0, asyncio.Semaphore(MAX_QUERIES)

    async def serve(self, request: web.Request) -> web.StreamResponse:
        want = await read_message(request, Want)
        if self._running >= MAX_RELAYS:
            raise web.HTTPTooManyRequests(text="too many requests wait for intake")
        self._running += 1
        try:
            return await _Passage(self._caller, request, want).relay(self._intakes())
        finally:
            self._running -= 1

    async def serve_query(self, request: web.Request) -> web.Response:
        if self._queries.locked():
            raise web.HTTPTooManyRequests(text="too many queries wait for intake")
        async with self._queries:
            query = await read_message(request, UpstreamQuery, MAX_QUERY)
            if self._view().restrictions:
                require_readable(self._view(), request[GRANT], read_targets(query.subjects))
            trouble, said = "this cluster has no intake node", b""
            for peer in self._intakes():
                try:
                    said = await self._caller.read(
                        peer.url, QUERY, query, patience=QUERY_SECONDS + 1, limit=MAX_ENCODED
                    )
                    if not decode(said, UpstreamReply).trouble:
                        break
                except NODE_FAILURES as error:
                    trouble = f"{peer.name} does not answer: {describe(error)}"
            if not said:
                raise web.HTTPBadGateway(text=trouble)
            return web.Response(body=said)


class _Passage:
    """One request. The nodes are asked in one order, so that as a rule one does all the work.

    The next is asked too once one fails, for itself or for a target, or makes no progress.
    """

    def __init__(self, caller: Caller, request: web.Request, want: Want) -> None:
        self._caller, self._request, self._want = caller, request, want
        self._response: web.StreamResponse | None = None
        self._writing, self._has_moved = asyncio.Lock(), False
        self._trouble = "this cluster has no intake node"
        self._outcomes: list[Brought] = []
        self._is_for_listings = all(map(_is_listing, want.targets))

    async def relay(self, intakes: Sequence[Peer]) -> web.StreamResponse:
        waiting, running = list(intakes), set[asyncio.Task[None]]()
        hedge = LISTING_HEDGE_SECONDS if self._is_for_listings else HEDGE_SECONDS
        try:
            async with asyncio.timeout(None) as limit:
                began = asyncio.get_running_loop().time()
                while (waiting or running) and all(
                    it.unrefreshed or _failures(it) for it in self._outcomes
                ):
                    if not all(
                        map(_failures, self._outcomes)
                    ):  # the listings are of use as they are
                        limit.reschedule(began + LISTING_SECONDS)
                    if waiting and not (running and self._has_moved):
                        running.add(asyncio.create_task(self._ask(waiting.pop(0))))
                    elif self._outcomes and not self._has_moved:
                        break
                    self._has_moved = False
                    ended, running = await asyncio.wait(
                        running,
                        timeout=hedge if waiting else HEDGE_SECONDS,
                        return_when=asyncio.FIRST_COMPLETED,
                    )
                    for task in ended:
                        task.result()
                    self._has_moved |= bool(ended and not waiting)  # the others get a whole turn
        except TimeoutError:
            pass
        finally:
            for task in running:
                task.cancel()
            await asyncio.gather(*running, return_exceptions=True)
        if self._response is None:
            raise web.HTTPBadGateway(text=self._trouble)
        if self._outcomes:  # or else it stops short, which the client notices
            index = max(it.index for it in self._outcomes)  # which intake does not sign
            best = replace(min(self._outcomes, key=_failures), index=index)
            with suppress(*NODE_FAILURES):  # the client has gone
                await self._response.write_eof(frame(OUTCOME, encode(best)) + frame(END))
        return self._response

    async def _ask(self, peer: Peer) -> None:
        try:
            async with self._caller.open(
                peer.url, WANT, self._want, patience=HEADER_SECONDS
            ) as answer:
                async with self._writing:
                    if self._response is None:
                        self._response = await start_stream(self._request)
                async for arrived in read_frames(answer.content, SILENT_SECONDS, ANSWER_FRAMES):
                    for kind, content in arrived:
                        if kind == OUTCOME:
                            self._outcomes.append(decode(bytes(content), Brought))
                            continue
                        self._has_moved = True
                        async with self._writing:
                            await self._response.write(frame(kind, bytes(content)))
        except NODE_FAILURES as error:
            self._trouble = f"{peer.name} does not answer: {describe(error)}"


def _is_listing(text: str) -> bool:
    with suppress(UsageError):
        return not (target := parse_target(text)).version or is_tag(target)
    return False


def _failures(outcome: Brought) -> int:
    """An undecided name is an answer, which no other node is asked to better."""
    return sum(it.kind == "failed" and not it.why.startswith(UNDECIDED) for it in outcome.misses)
