"""The intake node: it follows the replicas' catalog, and answers what mirrors relay."""

import asyncio
import logging
import shutil
from collections.abc import Collection
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace
from prometheus_client import Counter, Gauge

from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig, IntakeConfig, NodeConfig
from keelmirror.ecosystems.linked import is_linked
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.ecosystems.upstream import AddressedUpstream
from keelmirror.errors import Damaged, KeelError, UsageError
from keelmirror.intake.activity import Activity
from keelmirror.intake.addressed import AddressedRegistry
from keelmirror.intake.admission import Admitter, Request
from keelmirror.intake.advisories import Adviser
from keelmirror.intake.backfill import BundleBackfill
from keelmirror.intake.changes import follow_changes
from keelmirror.intake.digests import DigestLearner
from keelmirror.intake.feeds import Feed
from keelmirror.intake.foreign_files import ForeignFiles
from keelmirror.intake.image_registry import ImageRegistry
from keelmirror.intake.images import ImageAdmitter
from keelmirror.intake.index import CatalogIndex
from keelmirror.intake.memory import STALE, Memory
from keelmirror.intake.notary import Notary
from keelmirror.intake.polling import FeedPoller
from keelmirror.intake.queries import QueryServer
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.refetch import Refetcher
from keelmirror.intake.refresh import Refresher
from keelmirror.intake.registry import Registry
from keelmirror.intake.saving import Saver
from keelmirror.intake.stated_hashes import StatedHashes
from keelmirror.intake.unlisted import UnlistedLearner
from keelmirror.intake.upstreams import Registries
from keelmirror.intake.web import Absent, Web
from keelmirror.intake.work import ProcessPool
from keelmirror.mirror.owners import Owners
from keelmirror.mirror.sync.following import Follower, outlast_damage
from keelmirror.node.feed import serve_catalog
from keelmirror.node.restrictions import access_of, redacted
from keelmirror.node.server import (
    GRANT,
    Server,
    bearer_token,
    read_message,
    read_targets,
    reply,
    start_stream,
)
from keelmirror.node.signed_catalog import CatalogWriter, catalog_folder, is_sound
from keelmirror.trust.tokens import auditing_token, token_id
from keelmirror.verify.beats import Beat
from keelmirror.verify.leaves import Entry
from keelmirror.verify.roots import is_signed
from keelmirror.wire.frames import END, frame
from keelmirror.wire.messages import CATALOG, Status, encode
from keelmirror.wire.queries import QUERY
from keelmirror.wire.wants import (
    DIGESTS,
    IF_PUBLIC,
    REVIEW,
    WANT,
    Brought,
    Condition,
    Miss,
    Permit,
    Review,
    Want,
    subject_of,
)
from keelmirror.wire.writes import OUTCOME, WORKING

log = logging.getLogger(__name__)

MAX_WANTS = 20_000
REPORT_SECONDS = 0.5
CATCH_UP_SECONDS = 20.0
SHOWN_ALERTS = 10

ALERTS = Gauge("keel_intake_alerts", "Alerts that nobody has dismissed")
IN_REVIEW = Gauge(
    "keel_intake_versions_in_review", "Versions and ranges that feeds hold, unreviewed"
)
TROUBLES = Gauge("keel_intake_troubles", "Upstreams and feeds that cannot be followed")
MISSES = Counter("keel_intake_misses", "Requests that brought nothing", ["kind"])


async def main(config: NodeConfig) -> None:
    await outlast_damage(config, lambda catalog_writer: Intake(catalog_writer).run())


def _require_reviewer(request: web.Request) -> None:
    if not request[GRANT].may_review:
        raise web.HTTPForbidden(text="this token lacks the scope revoke")


class Intake:
    def __init__(self, catalog_writer: CatalogWriter) -> None:
        self._catalog_writer, node = catalog_writer, catalog_writer.config
        config = (node.intake or IntakeConfig()).checked()
        self._period = config.refresh or node.max_age
        spool = Path(node.dir) / "spool"
        shutil.rmtree(spool, ignore_errors=True)
        spool.mkdir()
        self._memory = Memory(Path(node.dir) / "memory")
        self._reconciler = Reconciler(catalog_writer, config, self._memory)
        self._workers, self._caller = ProcessPool(), catalog_writer.caller().showing(auditing_token)
        self._web = Web(
            [*config.upstreams.values(), *config.feeds, *filter(None, config.changes.values())],
            config.authorization,
            config.internal_hosts,
            [peer.url for peer in (*node.authorities, *node.mirrors, *node.intakes)],
            proxy=config.proxy,
        )
        registries, image_registries = [], []
        for name, base in config.upstreams.items():
            kind, _, host = name.partition(":")
            if kind == ImageRegistry.ecosystem:
                image_registries.append(ImageRegistry(host, base, self._web))
            else:
                registries.append(self._registry(name, base, spool))
        self._writer = Writer(
            ClientConfig(1, node.token, node.root, (), authorities=node.authorities, ca=node.ca),
            moved=catalog_writer.membership.moved,
        )
        self._saver = Saver(self._writer)
        self._registries = Registries(self._reconciler, registries, self._saver)
        self._index = CatalogIndex(self._reconciler, self._registries)
        self._notary = Notary(catalog_writer, [*registries, *image_registries], self._saver)
        self._foreign = ForeignFiles(self._reconciler, self._registries, self._saver)
        self._refreshers = {
            it.registry.name: Refresher(
                self._reconciler, it, self._saver, self._foreign, self._period
            )
            for it in self._registries
        }
        self._adviser = Adviser(
            self._reconciler, self._index, self._registries, self._saver, self._latest_index
        )
        self._images = ImageAdmitter(
            self._reconciler, image_registries, self._saver, self._caller, spool, self._adviser
        )
        feeds = [Feed(url, self._web, self._workers, spool) for url in dict.fromkeys(config.feeds)]
        self._poller = FeedPoller(feeds, self._adviser, self._reconciler, self._saver, self._period)
        self._stated = StatedHashes(self._reconciler, self._saver)
        self._admitter = Admitter(
            self._reconciler,
            self._registries,
            self._refreshers,
            self._foreign,
            self._saver,
            self._poller.screened,
            self._adviser,
            self._stated,
        )
        self._backfill = BundleBackfill(
            self._reconciler, self._saver, self._caller, self._workers, spool
        )
        self._learner = DigestLearner(
            self._reconciler, self._index, self._registries, self._saver, self._stated
        )
        self._suspicious = asyncio.Event()
        self._serving = False

        server = self._server = Server(catalog_writer, "intake", lambda: self._serving)
        server.describe = self._describe
        server.route("POST", WANT, "node", self._want)
        queries = QueryServer(self._reconciler, self._registries, self._images, self._notary)
        server.route("POST", QUERY, "node", queries.serve)
        catalog = server.while_allowed(partial(serve_catalog, catalog_writer))
        server.route("POST", CATALOG, "node", catalog, always=True)
        server.route("POST", DIGESTS, None, self._digests)
        server.route("GET", REVIEW, None, self._review)
        server.route("POST", REVIEW, None, self._review)

    def _registry(self, name: str, base: str, spool: Path) -> Registry:
        def known(project: Target) -> Collection[Entry]:
            leaf, _, entries = self._reconciler.known(project)
            ours = leaf and leaf.upstream and leaf.source == registry.source
            return entries.values() if ours else ()

        registry = Registry(name, base, self._web, self._workers, spool)
        if isinstance(registry.protocol, AddressedUpstream):
            return AddressedRegistry(name, base, self._web, self._workers, spool, known)
        return registry

    async def run(self) -> None:
        catalog_writer = self._catalog_writer
        # A mirror that saw this node's token could admit files, and sign in its name.
        ranks = Owners(replace(catalog_writer.config, mirrors=()))
        follower = Follower(
            catalog_writer,
            ranks,
            self._caller,
            self._on_beat,
            self._suspicious.set,
            partial(self._memory.trouble, STALE),
        )
        async with AsyncExitStack() as stack:
            stack.callback(self._memory.save)
            stack.callback(self._workers.close)
            for each in (self._caller, self._web, self._writer):
                stack.push_async_callback(each.close)
            await stack.enter_async_context(self._server.listening())
            group = await stack.enter_async_context(asyncio.TaskGroup())
            for job in (follower.run(), self._saver.run(), self._audit()):
                group.create_task(job)
            catching_up = group.create_task(self._catch_up())
            while not (catching_up.done() or self._is_stale()):
                await asyncio.wait([catching_up], timeout=1)
            group.create_task(self._poller.run())
            await catching_up
            reconciler, index = self._reconciler, self._index
            for job in (index.run(), self._memory.run(), self._notary.run(), self._admitter.run()):
                group.create_task(job)
            await index.update()
            group.create_task(self._backfill.run())
            refetcher = Refetcher(
                reconciler, self._registries, self._images, self._saver, self._writer, self._caller
            )
            group.create_task(refetcher.run())
            group.create_task(self._images.run())
            group.create_task(self._learner.run())
            group.create_task(self._stated.run())
            unlisted = UnlistedLearner(
                reconciler,
                index,
                self._registries,
                self._writer,
                self._adviser.publicity,
                self._stated,
            )
            group.create_task(unlisted.run())
            for upstream in self._registries:
                registry = upstream.registry
                group.create_task(self._refreshers[registry.name].run())
                group.create_task(upstream.signs.run())
                if registry.source and reconciler.config.feeds:
                    group.create_task(self._adviser.watch(upstream, self._period))
                if feed := reconciler.config.changes.get(registry.name, registry.changes):
                    sparing = not reconciler.config.refresh
                    group.create_task(
                        follow_changes(
                            upstream,
                            feed,
                            self._memory,
                            self._period,
                            unlisted.changed,
                            sparing=sparing,
                        )
                    )

    def _on_beat(self, beat: Beat) -> None:
        self._catalog_writer.announce(beat)
        self._memory.trouble(STALE, "")

    def _is_stale(self) -> bool:
        """Feeds can still add holds then, unless format 1's ranges have to be saved first."""
        return STALE in self._memory.troubles and self._memory.kept.spans is None

    async def _latest_index(self) -> int:
        return (await self._writer.write([], preview=True)).index

    async def _catch_up(self) -> None:
        """Reach every write saved so far, since the catalog holds all earlier decisions."""
        while not self._serving:
            try:
                await self._catalog_writer.beat_at(await self._latest_index())
                if self._memory.kept.spans is not None:
                    await self._adviser.adopt(self._memory.kept.spans)
                    await self._poller.adopt()
                    self._memory.upgraded()
                await self._notary.announce()
                await self._foreign.hold_all(self._index)
                self._serving = True
            except KeelError as error:
                log.info("cannot catch up: %s", error)
                await asyncio.sleep(1)

    async def _audit(self) -> None:
        while await self._suspicious.wait():
            self._suspicious.clear()
            if not await is_sound(catalog_folder(self._catalog_writer.config)):
                raise Damaged("the catalog failed its audit")
            await asyncio.sleep(10)

    def _describe(self, status: Status) -> None:
        alerts, troubles = self._memory.alerts, list(self._memory.troubles.values())
        unreviewed = self._index.unreviewed()
        ALERTS.set(len(alerts))
        TROUBLES.set(len(troubles))
        IN_REVIEW.set(unreviewed)
        status.warnings += self._poller.warnings()
        is_saved = self._adviser.has_assessed and not self._poller.is_awaited
        status.severities = "saved" if is_saved else "reading"
        status.severities = status.severities if self._reconciler.config.feeds else "no feed"
        status.unrated = len(self._adviser.unrated)
        if unreviewed:
            status.warnings.append(
                f"{unreviewed:,} versions or ranges named by a feed are held:"
                " look at them with `keel review`, and clear this with `keel review --dismiss`"
            )
        status.warnings += troubles + alerts[:SHOWN_ALERTS]
        if len(alerts) > SHOWN_ALERTS:
            status.warnings.append(f"{len(alerts) - SHOWN_ALERTS} more alerts: see `keel review`")

    async def _review(self, request: web.Request) -> web.Response:
        _require_reviewer(request)
        grant = request[GRANT]
        if request.method == "POST" and not ("revoke" in grant.scopes and grant.stops_any):
            permit, root = await read_message(request, Permit), self._catalog_writer.root()
            subject = Permit.subject(token_id(bearer_token(request)))
            signed = permit.key in root.key_ids and is_signed(permit.key, subject, permit.signature)
            if not signed:
                raise web.HTTPForbidden(text="no replica has permitted this")
        config = self._reconciler.config
        min_ages = {it: config.min_age for it in config.ecosystems if config.min_age}
        access = access_of(self._catalog_writer.view(), grant)
        review = Review(redacted(access, self._memory.alerts), min_ages)
        if request.method == "POST":
            self._memory.dismiss()
        return reply(review)

    async def _digests(self, request: web.Request) -> web.Response:
        _require_reviewer(request)
        await self._catalog_writer.beat_at(await self._latest_index())
        await self._learner.learn(set(read_targets((await read_message(request, Want)).targets)))
        return web.Response()

    async def _want(self, request: web.Request) -> web.StreamResponse:
        texts = (want := await read_message(request, Want)).targets
        if len(self._admitter.wants) + len(self._images) + len(texts) > MAX_WANTS:
            raise web.HTTPTooManyRequests(text="intake is busy", headers={"Retry-After": "1"})
        misses: list[Miss] = []
        asked = Request(
            want.source, Condition.locked([("sha256", want.only_if)] * bool(want.only_if)), set()
        )
        unfinished = {position: Activity() for position in range(len(texts))}

        async def bring(position: int, text: str) -> int:
            try:
                if self._catalog_writer.view().version < want.version:
                    raise KeelError("intake's catalog is behind this machine's")
                if is_linked(target := parse_target(text.removeprefix(IF_PUBLIC))):
                    own = partial(self._images.bring, target, want.source)
                elif text.startswith(IF_PUBLIC):
                    own = partial(self._admitter.bring_if_public, target.whole, asked)
                else:
                    only_if = want.conditions.get(position, asked.only_if)
                    own = partial(self._admitter.bring, target, asked._replace(only_if=only_if))
                return await unfinished[position].run(own)
            except Exception as error:  # one strange file must not cost its batch
                if not isinstance(error, KeelError | OSError):
                    log.exception("cannot bring %r", text)
                absent = isinstance(error, Absent | UsageError)
                misses.append(Miss(position, "absent" if absent else "failed", str(error)[:1000]))
                MISSES.labels(misses[-1].kind).inc()
                return 0
            finally:
                del unfinished[position]

        async def bring_all() -> list[int]:
            await self._catalog_writer.briefly(CATCH_UP_SECONDS, version=want.version)
            return await asyncio.gather(*(bring(*pair) for pair in enumerate(texts)))

        response = await start_stream(request)
        work = asyncio.create_task(bring_all())
        try:
            progress, marks = self._progress(), [it.mark for it in unfinished.values()]
            while not (await asyncio.wait([work], timeout=REPORT_SECONDS))[0]:
                moved = progress != (progress := self._progress()) or self._poller.is_working
                is_own = marks != (marks := [it.mark for it in unfinished.values()])
                # Others' progress counts only for a target that waits for this node's own work.
                if moved and (is_own or not all(it.is_asking for it in unfinished.values())):
                    await response.write(frame(WORKING))
            index = max([(await self._catalog_writer.beat_at()).says.index, *work.result()])
        finally:
            work.cancel()
        seal = self._notary.sign(subject_of(want, misses)) if misses else None
        brought = Brought(index, misses, seal, len(asked.unrefreshed))
        await response.write_eof(frame(OUTCOME, encode(brought)) + frame(END))
        return response

    def _progress(self) -> tuple[int, int]:
        if self._poller.is_awaited:  # whatever else goes on brings no admission nearer
            return self._poller.received, 0
        return self._web.received.total(), self._saver.batches
