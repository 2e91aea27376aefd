"""The HTTP face of one of a mirror's processes."""

import asyncio
import gc
import logging
from contextlib import suppress
from functools import partial

from aiohttp import web

from keelmirror.blobs.store import DiskTrouble
from keelmirror.mirror.admission import Admission
from keelmirror.mirror.answering import Answerer
from keelmirror.mirror.following import CATALOG_FAILURES
from keelmirror.mirror.pushing import Heads, Pusher
from keelmirror.mirror.ranks import Ranks
from keelmirror.mirror.relay import Relay
from keelmirror.mirror.repair import serve_holdings
from keelmirror.mirror.supply import Errands, MirrorSupply
from keelmirror.mirror.tracing import Tracer
from keelmirror.mirror.trail import Trail
from keelmirror.node.custody import Custody, reset
from keelmirror.node.feed import serve_catalog, serve_feed
from keelmirror.node.history import serve_log
from keelmirror.node.server import Handler, Server, read_message, reply
from keelmirror.node.serving import BlobService
from keelmirror.node.tuf_routes import add_tuf_routes
from keelmirror.verify.beats import Beat
from keelmirror.wire import inquiries, messages
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Time, TimeAsk
from keelmirror.wire.wants import WANT

log = logging.getLogger(__name__)

TOUCH_SECONDS = 2
TOUCH_BATCH = 5000


class Front:
    def __init__(self, custody: Custody, errands: Errands, ranks: Ranks, caller: Caller) -> None:
        self.serving = False
        self.warnings: list[str] = []
        self._custody, self._errands, ledger = custody, errands, custody.ledger
        self._ledger = ledger
        custody.used, custody.on_doubt = set(), errands.audit
        heads, admission = Heads(ledger), Admission()
        service = BlobService(custody, MirrorSupply(errands, custody.store, ranks, caller))
        trail = self._trail = Trail(ledger.config)
        service.on_get = trail.note_get
        self._answerer = Answerer(custody, service, heads, admission, trail)
        self._pusher = Pusher(ledger, heads)

        server = self.server = Server(ledger, "mirror", lambda: self.serving)
        server.crowded = admission.crowded
        server.describe = lambda status: status.warnings.extend(self.warnings)
        server.app.middlewares.append(web.middleware(partial(self._noticing_damage)))
        server.route("POST", messages.FETCH, "read", self._answerer.fetch)
        server.route("POST", messages.WATCH, "read", server.while_allowed(self._pusher.watch))
        server.route("POST", messages.TIME, "read", self._time)
        server.route(
            "POST", messages.FEED, "node", server.while_allowed(partial(serve_feed, ledger))
        )
        server.route("POST", WANT, "read", Relay(ledger.config.intakes, caller).serve)
        # Always: an authority that has lost its disks is rebuilt from mirrors that cannot catch up.
        server.route("POST", messages.CATALOG, "node", partial(serve_catalog, ledger), always=True)
        server.route("POST", messages.HOLDINGS, "node", partial(serve_holdings, custody.store))
        server.route("POST", inquiries.WHO, "audit", Tracer(ledger, trail).serve, always=True)
        server.route("POST", inquiries.LOG, "audit", partial(serve_log, ledger))
        service.add_routes(server, "read", guard=admission.guard)
        add_tuf_routes(server)

    def announce(self, beat: Beat) -> None:
        """Pass on a beat, once nothing that it stops is still on its way out."""
        self._custody.cut()
        self._ledger.announce(beat)

    async def run(self) -> None:
        await asyncio.gather(self._pusher.run(), self._tend_cache(), self._trail.run())

    async def _tend_cache(self) -> None:
        while True:
            await asyncio.sleep(TOUCH_SECONDS)
            self._answerer.drop_stale_views()
            gc.collect(0)  # a cycle could pin a view of the catalog, or an evicted pack
            used, self._custody.used = list(self._custody.used or ()), set()
            with suppress(DiskTrouble):
                for first in range(0, len(used), TOUCH_BATCH):
                    batch = used[first : first + TOUCH_BATCH]
                    await asyncio.to_thread(self._custody.store.touch, batch)

    async def _time(self, request: web.Request) -> web.Response:
        ask = await read_message(request, TimeAsk)
        found = await self._errands.time(ask.nonce, ask.relayed)
        if found is None:
            raise web.HTTPBadGateway(text="no majority of the replicas is in reach")
        roots = dict(self._ledger.roots_after(ask.keys))
        roots.update(root for root in found.roots if root[0] > ask.keys)
        return reply(Time(found.path, found.stamps, sorted(roots.items())))

    async def _noticing_damage(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await handler(request)
        except CATALOG_FAILURES as error:
            log.error("the catalog may be damaged: %s", error)
            self._errands.audit()
            if request.writer.output_size and request.transport:
                reset(request.transport)
            raise web.HTTPServiceUnavailable(text="checking the catalog for damage") from None
