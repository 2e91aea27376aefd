"""The HTTP face of one of a mirror's processes."""

import asyncio
import ctypes
import gc
import logging
import time
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

from aiohttp import web

from keelmirror.blobs.store import DiskTrouble
from keelmirror.catalog.failures import CATALOG_FAILURES, is_exhaustion
from keelmirror.mirror.access.census import CensusTaker
from keelmirror.mirror.access.gateways import add_gateway_routes
from keelmirror.mirror.access.log import AccessLog
from keelmirror.mirror.access.machine_names import MachineNamer
from keelmirror.mirror.access.who import WhoHandler
from keelmirror.mirror.fill.repair import serve_holdings
from keelmirror.mirror.fill.supply import FillRequests, MirrorSupply
from keelmirror.mirror.installs.query import InstallQueryHandler
from keelmirror.mirror.installs.recorder import InstallRecorder
from keelmirror.mirror.installs.served import ServedHandler
from keelmirror.mirror.owners import Owners
from keelmirror.mirror.serve.admission import Admission
from keelmirror.mirror.serve.announcing import serve_announce
from keelmirror.mirror.serve.answering import Answerer
from keelmirror.mirror.serve.freshness import Freshness
from keelmirror.mirror.serve.pushing import Heads, Pusher
from keelmirror.mirror.serve.relay import Relay
from keelmirror.mirror.serve.searching import add_search_route
from keelmirror.node.audit_log import serve_log
from keelmirror.node.chores import outlast_exhaustion
from keelmirror.node.connections import reset
from keelmirror.node.feed import serve_catalog, serve_feed
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.monitor import listed
from keelmirror.node.replicas import serve_replicas
from keelmirror.node.server import GRANT, Handler, Server, read_message, reply
from keelmirror.node.serving import BlobService
from keelmirror.node.tuf_routes import add_tuf_routes
from keelmirror.verify.beats import Beat
from keelmirror.wire import incidents, messages
from keelmirror.wire.census import CENSUS, MACHINE_NAMES, TOKEN_CENSUS, Census, TokenCensus
from keelmirror.wire.deleting import SERVED
from keelmirror.wire.hints import Hint
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Popular, Time, TimeAsk
from keelmirror.wire.queries import QUERY
from keelmirror.wire.replicas import REPLICAS
from keelmirror.wire.site import ANNOUNCE
from keelmirror.wire.wants import WANT

log = logging.getLogger(__name__)

QUEUE_SECONDS = 0.05
TOUCH_SECONDS = 2
TOUCH_BATCH = 5000
COLLECT_SECONDS = 2
FULL_COLLECTION = 150  # every so many, since one goes through all the cached views
TRIM = 5


async def collect_garbage() -> None:
    """A cycle could pin a view of the catalog, an evicted pack or a connection's buffers.

    Python looks at older objects only after a burst of new ones, which may never come.
    glibc keeps freed pages that lie between used ones, unless it is asked for them.
    """
    trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
    for turn in count(1):
        await asyncio.sleep(COLLECT_SECONDS)
        gc.collect(0 if turn % FULL_COLLECTION else 2)
        if trim and not turn % TRIM:
            trim(0)


class Front:
    def __init__(
        self, guarded: GuardedBlobStore, fills: FillRequests, ranks: Owners, caller: Caller
    ) -> None:
        self.serving, self.relaying, self.receiving = False, True, False
        self.resumed = False  # from its marker, and no majority has been in reach since
        self.warnings: list[str] = []
        self._guarded, self._fills, signed_catalog = guarded, fills, guarded.signed_catalog
        self._signed_catalog = signed_catalog
        guarded.used, guarded.on_doubt = set(), fills.audit
        heads, admission = Heads(signed_catalog), Admission()
        self._admission = admission
        service = BlobService(guarded, MirrorSupply(fills, guarded.store, ranks, caller))
        service.on_get = self._note_get
        census = self._census = CensusTaker(Path(signed_catalog.config.dir, "census"), Census)
        tokens = self._tokens = CensusTaker(
            Path(signed_catalog.config.dir, "token-census"), TokenCensus
        )
        access_log = AccessLog(signed_catalog.config, signed_catalog.now, tokens.note)
        self.access_log = access_log
        self._answerer = Answerer(
            guarded,
            service,
            heads,
            admission,
            access_log,
            census,
            tokens,
            self._hint,
            self._tell_time,
        )
        self._pusher = Pusher(signed_catalog, heads)

        server = self.server = Server(signed_catalog, "mirror", lambda: self.serving)
        server.describe = lambda status: status.warnings.extend(self.warnings)
        server.occupied = lambda: bool(service.runnable or admission.queue)
        server.app.middlewares.append(web.middleware(partial(self._noticing_damage)))
        server.route("POST", messages.FETCH, "read", server.while_allowed(self._answerer.fetch))
        server.route("POST", messages.WATCH, "read", server.while_allowed(self._pusher.watch))
        server.route("POST", messages.TIME, "read", self._time)
        server.route("POST", messages.FEED, "node", server.while_allowed(self._feed))
        server.route("GET", messages.RELAYING, "node", self._relaying)
        server.route("GET", REPLICAS, "read", partial(serve_replicas, signed_catalog, lambda: None))
        relay = Relay(lambda: listed(signed_catalog, "intake"), caller, signed_catalog.view)
        server.route("POST", WANT, "read", relay.serve)
        server.route("POST", QUERY, "read", relay.serve_query)
        server.route("POST", ANNOUNCE, "read", partial(serve_announce, guarded, fills, access_log))
        # Always: an authority that has lost its disks is rebuilt from mirrors that cannot catch up.
        catalog = server.while_allowed(partial(serve_catalog, signed_catalog))
        server.route("POST", messages.CATALOG, "node", catalog, always=True)
        server.route("POST", messages.POPULAR, "node", self._popular)
        server.route("POST", messages.HOLDINGS, "node", partial(serve_holdings, guarded.store))
        server.route(
            "POST",
            incidents.WHO,
            "audit",
            WhoHandler(signed_catalog, access_log).serve,
            always=True,
        )
        server.route("POST", incidents.LOG, "audit", partial(serve_log, signed_catalog))
        freshness = Freshness(signed_catalog, lambda: self.resumed)
        service.add_routes(server, "read", guard=lambda it: admission.guard(freshness.guard(it)))
        server.route("GET", CENSUS, "read", census.serve, always=True)
        server.route("GET", TOKEN_CENSUS, "audit", tokens.serve, always=True)
        namer = MachineNamer(access_log.folder)
        server.route("POST", MACHINE_NAMES, "audit", namer.serve, always=True)
        add_gateway_routes(server, access_log, freshness.require_version)
        add_tuf_routes(server)
        add_search_route(server)
        self.installs = InstallRecorder(server, caller, self.has_queue)
        InstallQueryHandler(server, access_log, census, self.installs.database.path)
        served = ServedHandler(signed_catalog, access_log, self.installs.database.path)
        server.route("POST", SERVED, None, served.serve)

    async def flush(self) -> bool:
        """Returns whether all downloads and reports so far are written, or counted as lost."""
        return all([await self.access_log.flush(), await self.installs.flush()])

    def announce(self, beat: Beat) -> None:
        """Pass on a beat, once nothing that it stops is still on its way out."""
        self._guarded.cut()
        self._signed_catalog.announce(beat)

    def has_queue(self) -> bool:
        """Whether a new caller would have to wait for others."""
        now, doors = time.monotonic(), (self._admission, self.server.acceptor)
        return any(it and it.queue.longest_wait(now) > QUEUE_SECONDS for it in doors)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for chore in (
                self._pusher.run,
                self._tend_cache,
                collect_garbage,
                self.access_log.run,
                self.installs.run,
                self._census.run,
                self._tokens.run,
            ):
                group.create_task(outlast_exhaustion(chore))

    async def _tend_cache(self) -> None:
        while True:
            await asyncio.sleep(TOUCH_SECONDS)
            self._answerer.drop_stale_views()
            demanded, self._answerer.demanded = self._answerer.demanded, []
            for first in range(0, len(demanded), TOUCH_BATCH):
                self._fills.note_demand(demanded[first : first + TOUCH_BATCH])
                await asyncio.sleep(0)
            used, self._guarded.used = list(self._guarded.used or ()), set()
            with suppress(DiskTrouble):
                for first in range(0, len(used), TOUCH_BATCH):
                    batch = used[first : first + TOUCH_BATCH]
                    await asyncio.to_thread(self._guarded.store.touch, batch)

    def _note_get(self, request: web.Request, digest: bytes) -> None:
        self.access_log.note_get(request, digest)
        from_start = request.headers.get("Range", "bytes=0-").startswith("bytes=0-")
        if from_start and "node" not in request[GRANT].scopes:
            self._answerer.demanded.append(digest)

    async def _popular(self, request: web.Request) -> web.Response:
        last = await read_message(request, Popular)
        return reply(await self._fills.popular(last.run, last.position))

    async def _feed(self, request: web.Request) -> web.StreamResponse:
        if self.resumed:  # mirrors that are started for a restore must not change under it
            raise web.HTTPServiceUnavailable(text="catching up")
        return await serve_feed(self._signed_catalog, request)

    async def _relaying(self, request: web.Request) -> web.Response:
        if self.receiving:
            return web.Response(body=messages.RECEIVING)
        return web.Response(status=200 if self.relaying else 502)

    def _hint(self) -> Hint | None:
        return self.server.hint() if self.server.hint else None

    async def _time(self, request: web.Request) -> web.Response:
        if found := await self._tell_time(await read_message(request, TimeAsk)):
            return reply(found)
        raise web.HTTPBadGateway(text="no majority of the replicas is in reach")

    async def _tell_time(self, ask: TimeAsk) -> Time | None:
        if not (found := await self._fills.time(ask.nonce, ask.relayed, ask.nearby)):
            return None
        roots = dict(self._signed_catalog.roots_after(ask.keys))
        roots.update(root for root in found.roots if root[0] > ask.keys)
        return Time(found.path, found.stamps, messages.first_roots(sorted(roots.items())))

    async def _noticing_damage(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await handler(request)
        except (*CATALOG_FAILURES, OSError, MemoryError) as error:
            if is_exhaustion(error):
                text = f"out of resources: {error}"
            elif isinstance(error, OSError):
                raise
            else:
                text = "checking the catalog for damage"
                log.error("the catalog may be damaged: %s", error)
                self._fills.audit()
            if request.writer.output_size and request.transport:
                reset(request.transport)
            return web.Response(status=503, text=text)
