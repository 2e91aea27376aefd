"""A replica of the authority as a process: its endpoints and its background work."""

import asyncio
import logging
import time
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

import lmdb
import msgspec
from aiohttp import web

from keelmirror.authority.blobs.origin import RESERVE_BYTES, OriginStore
from keelmirror.authority.bundlers import serve_bundlers
from keelmirror.authority.joined_mirrors import Registrar
from keelmirror.authority.misdated import keep_noting_misdated
from keelmirror.authority.provider_keys import KeyFollower
from keelmirror.authority.recovery.lost_history import HistoryCheck
from keelmirror.authority.recovery.merging import Merger
from keelmirror.authority.relaying import Relay
from keelmirror.authority.replication import links
from keelmirror.authority.replication.dialback import CONFIRM, INTRODUCE, Dialback
from keelmirror.authority.replication.epochs import is_merging
from keelmirror.authority.replication.former import FORMER
from keelmirror.authority.replication.links import Links
from keelmirror.authority.replication.machine import CatalogTrouble
from keelmirror.authority.replication.member import Member, settings_of
from keelmirror.authority.replication.sequencer import Sequencer
from keelmirror.authority.review import serve_stops
from keelmirror.authority.roster import serve_permit, serve_roster
from keelmirror.authority.scraping import ScrapeRoutes
from keelmirror.authority.serving import receipts
from keelmirror.authority.serving.freeing import Eraser, Freer
from keelmirror.authority.serving.handover import Handover
from keelmirror.authority.serving.inventory import BlobInventory, GarbageCollector
from keelmirror.authority.serving.policy.keeper import PolicyKeeper
from keelmirror.authority.serving.receipts import Copier
from keelmirror.authority.serving.stores.main import Stores
from keelmirror.authority.serving.unpacking import Unpacker
from keelmirror.authority.serving.writing import serve_write
from keelmirror.catalog.failures import CATALOG_FAILURES, is_exhaustion, may_be_damage
from keelmirror.config import CLUSTER_SETTINGS, NodeConfig
from keelmirror.consensus.marker import Disk
from keelmirror.dashboard.routes import Dashboard
from keelmirror.errors import Damaged, KeelError
from keelmirror.node.audit_log import serve_log
from keelmirror.node.feed import serve_catalog, serve_feed
from keelmirror.node.long_answers import stream_from
from keelmirror.node.membership import MEMBERSHIP
from keelmirror.node.monitor import Monitor
from keelmirror.node.process import collect_by_the_clock
from keelmirror.node.replicas import serve_replicas
from keelmirror.node.restrictions import require_prefix, require_readable
from keelmirror.node.server import (
    GRANT,
    Handler,
    Server,
    mirrors_of,
    read_message,
    read_targets,
    reply,
    require_pruning,
)
from keelmirror.node.serving import BlobService, version_in
from keelmirror.node.signed_catalog import (
    AUDIT_FIRST_BYTES,
    CatalogWriter,
    catalog_folder,
    give_up_damaged,
    is_sound,
)
from keelmirror.node.time_slices import BackgroundPacer
from keelmirror.signin.routes import SignInRoutes
from keelmirror.trust import signing
from keelmirror.trust.clock import SYSTEM
from keelmirror.trust.policy import SIGN_IN_SETTING, read_policy
from keelmirror.trust.tokens import TOKEN_SETTINGS
from keelmirror.webhooks.notifier import Notifier
from keelmirror.wire import incidents, messages, writes
from keelmirror.wire.deleting import CHOICES, MAX_QUESTION, Choose
from keelmirror.wire.http import Caller
from keelmirror.wire.joining import JOIN
from keelmirror.wire.members import OPEN_ROSTER, ROSTER
from keelmirror.wire.messages import Pull, Status, Time, TimeAsk
from keelmirror.wire.offers import OFFER
from keelmirror.wire.policy import POLICY, PREVIEW
from keelmirror.wire.replicas import REPLICAS
from keelmirror.wire.routes import ROUTES, TUNNEL
from keelmirror.wire.wants import PERMIT

log = logging.getLogger(__name__)

APPLY_SECONDS = 1
AUDIT_AGES = 240  # the catalog is audited once in this many `max-age`: six hours


async def main(config: NodeConfig) -> None:
    """A large catalog is opened before it is audited, so the start itself may meet damage."""
    folder, expendable = catalog_folder(config), len(config.authorities) > 1
    while True:
        try:
            return await _serve(await CatalogWriter.open(config, expendable=expendable))
        except CATALOG_FAILURES as error:
            if not may_be_damage(error) or await is_sound(folder):
                raise
            give_up_damaged(folder, expendable=expendable)


async def _serve(catalog_writer: CatalogWriter) -> None:
    dialback = Dialback(catalog_writer)
    caller = catalog_writer.caller().using(dialback).through(dialback.pool)
    try:
        await Authority(catalog_writer, caller, dialback).run()
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None
    finally:
        await caller.close()


class Authority:
    def __init__(self, catalog_writer: CatalogWriter, caller: Caller, dialback: Dialback) -> None:
        config, settings = catalog_writer.config, settings_of(catalog_writer.config)
        self.catalog_writer, self.config = catalog_writer, config
        self.links = Links(catalog_writer, settings, caller, dialback.pool)
        self.member = member = Member(catalog_writer, self.links, caller)
        self.dialback = dialback
        self.guard = HistoryCheck(member, partial(self.links.broadcast, links.GUARD))
        self.origin = OriginStore(catalog_writer, Path(config.dir), config.stores)
        self.origin.store.reserve = RESERVE_BYTES
        self.copier = Copier(self.origin, caller, settings, member.status)
        peers = [config.authorities[peer].url for peer in settings.peers]
        self.inventory = BlobInventory(
            self.origin, caller, peers, lambda: [it.url for it in mirrors_of(catalog_writer)]
        )
        self.freer = Freer(self.origin, lambda: member.sequencer, self._awaits_merge)
        may_erase = self.freer.witnesses.may_erase
        self.stores = Stores(self.origin, self.inventory, self._leads, may_erase)
        self.keeper = PolicyKeeper(self.origin, lambda: member.sequencer)
        self.unpacker = Unpacker(self.origin, lambda: member.sequencer)
        self.merger = Merger(member, caller, self.origin, self.inventory)
        self.origin.on_trouble = member.give_way
        self.origin.guarded.on_damage = self.inventory.lost
        member.on_reset = self.inventory.start_over
        self.relay = Relay(config, dialback.pool, self._may_lead)
        self.handover = Handover(member, dialback.pool)
        self.registrar = Registrar(
            catalog_writer, lambda: member.sequencer, member.signer.stored_keys
        )
        self.server = Server(catalog_writer, "authority", member.serving)
        self.server.describe = self._describe
        self._add_routes()
        monitor = Monitor(catalog_writer)
        SignInRoutes(
            self.server, monitor, lambda: member.status().leader is not None, dialback.caller
        )
        ScrapeRoutes(self.server, lambda: member.status().leader)
        Dashboard(self.server, monitor, self.origin.guarded.store)
        self.provider_keys = KeyFollower(catalog_writer, lambda: member.sequencer)
        self.notifier = Notifier(
            catalog_writer, monitor, member.signer.stored_keys, lambda: member.sequencer
        )

    def _add_routes(self) -> None:
        route, catalog_writer = self.server.route, self.catalog_writer
        self.server.app.middlewares.append(self._noticing_damage)
        for path, serve in ((links.LINK, self.links.serve), (links.LARGE, self.links.serve_large)):
            link = path + "{replica:[0-9]{1,3}}"
            route("GET", link, "replica", self.server.while_allowed(serve), always=True)
        route("GET", MEMBERSHIP, "replica", self.links.serve_membership, always=True)
        route("POST", receipts.RECEIPT, "replica", self.copier.serve_receipt, always=True)
        route(
            "POST",
            messages.FEED,
            "node",
            self.server.while_allowed(partial(serve_feed, catalog_writer)),
        )
        route(
            "POST", messages.CATALOG, "node", self.server.while_allowed(self._catalog), always=True
        )
        for method in ("GET", "POST"):
            route(
                method, FORMER + "{name}", "replica", self.member.epochs.former.serve, always=True
            )
        route("POST", JOIN, "join", self.registrar.serve)
        route("POST", OFFER, "node", self.merger.serve_offer)
        route("POST", messages.STAMP, "node", self._stamp, always=True)
        route("POST", messages.WITNESS, "node", self.guard.serve, always=True)
        route("POST", incidents.LOG, "audit", partial(serve_log, catalog_writer))
        route("POST", incidents.BUNDLERS, None, partial(serve_bundlers, self.origin.guarded))
        route("POST", incidents.STOPS, None, partial(serve_stops, self.origin.guarded))
        route("POST", CHOICES, None, self._choices)
        route("GET", POLICY, None, self.keeper.serve_state)
        route("POST", PREVIEW, "admin", self.keeper.serve_preview)
        route("POST", writes.VOUCH, "admin", self._vouch, always=True)
        replicas = partial(serve_replicas, catalog_writer, self._key)
        route("GET", REPLICAS, "read", replicas, always=True)
        route("POST", ROSTER, None, self._roster, always=True)
        self.server.app.router.add_post(OPEN_ROSTER, self._open_roster)
        route("POST", INTRODUCE, None, self.dialback.serve_introduction, always=True)
        route("POST", CONFIRM, None, self.dialback.serve_confirmation, always=True)
        route("GET", PERMIT, "revoke", partial(serve_permit, self._key))
        route("GET", writes.MISSING, "node", self.inventory.serve_missing)
        route("GET", writes.LEADER, None, self._leader, always=True, catch_up=self._apply_stored)
        for path, group in ((writes.SETTINGS, CLUSTER_SETTINGS), (writes.TOKENS, TOKEN_SETTINGS)):
            route("GET", path, "admin", partial(self._settings, group), always=True)
        write, upload = map(self.handover.waiting_for, (self._write, self._upload))
        route("POST", writes.WRITE, None, write, always=True)
        route("POST", writes.UPLOAD, None, upload, always=True)
        route("PUT", writes.UPLOAD + "/{digest:[0-9a-f]{64}}", None, upload, always=True)
        route("GET", ROUTES, None, self.relay.serve_routes, always=True)
        hops = TUNNEL + "{hops:[0-9]{1,3}(?:,[0-9]{1,3})*}"
        route("POST", hops, None, self.server.while_allowed(self.relay.serve_tunnel), always=True)
        blobs = BlobService(self.origin.guarded, self.inventory)
        blobs.add_routes(self.server, "node", always=True, guard=self._denying_nothing_early)

    async def run(self) -> None:
        member, guarded = self.member, self.origin.guarded
        handlers = {
            links.LOG: member.receive,
            links.SIGNED: member.signer.receive,
            links.GUARD: self.guard.receive,
        }
        chores: list[Callable[[], Coroutine[Any, Any, None]]] = [
            member.signer.keep_repeating,
            member.signer.keep_storing,
            self.guard.run,
            self.guard.keep_telling,
            member.keep_choosing,
            partial(keep_noting_misdated, member),
            member.epochs.former.run,
            self.merger.run,
            partial(self.links.learn_membership, self._is_following),
            guarded.enforce,
            self.origin.watch_for_stalls,
            partial(guarded.scrub, self.inventory.lost),
            partial(self.inventory.run, member.serving),
            GarbageCollector(self.origin, member.status, self._awaits_merge).run,
            self.freer.run,
            self.freer.witnesses.run,
            Eraser(self.origin, self._awaits_merge, self.inventory.lost).run,
            *self.stores.chores(),
            self._keep_auditing,
            self.notifier.run,
            self.keeper.keep_passing,
            self.keeper.keep_time,
            self.unpacker.run,
            self.registrar.run,
            self.provider_keys.run,
            collect_by_the_clock,
            self.handover.run,
            *(partial(self.links.probe, peer) for peer in member.settings.peers),
            *(partial(self.links.listen, peer, handlers) for peer in member.settings.peers),
            *(
                partial(self.links.listen_for_large, peer, member.receive)
                for peer in member.settings.peers
            ),
        ]
        async with self.stores.opened(), self.server.listening(), asyncio.TaskGroup() as tasks:
            tasks.create_task(member.run())
            for chore in chores:
                tasks.create_task(self._outlasting_damage(chore))

    # Damage, wherever it is met, leads to an audit.

    async def _outlasting_damage(self, chore: Callable[[], Coroutine[Any, Any, None]]) -> None:
        while True:
            try:
                await chore()
            except (Damaged, lmdb.Error) as error:
                self._suspect(error)
                await asyncio.sleep(1)

    def _suspect(self, error: Exception) -> None:
        if not is_exhaustion(error):
            self.member.interrupt(CatalogTrouble(error))

    @web.middleware
    async def _noticing_damage(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await handler(request)
        except (Damaged, lmdb.Error) as error:
            self._suspect(error)
            if request.transport:  # an answer may have begun
                request.transport.abort()
            raise web.HTTPServiceUnavailable from None

    async def _keep_auditing(self) -> None:
        data = self.catalog_writer.catalog.folder / "current" / "data.mdb"
        audited = data.stat().st_size <= AUDIT_FIRST_BYTES  # as it was opened
        while True:
            await asyncio.sleep(self.config.max_age * AUDIT_AGES if audited else 0)
            audited = True
            try:
                if not await is_sound(self.catalog_writer.catalog.folder):
                    self.member.interrupt(CatalogTrouble("it has failed an audit"))
            except KeelError as error:
                log.error("%s", error)

    # Endpoints

    async def _roster(self, request: web.Request) -> web.Response:
        """A disk that lacks a move would confirm the address of the machine that was replaced."""
        if self.member.status().disk not in (Disk.CURRENT, Disk.UNPROVEN):
            raise web.HTTPServiceUnavailable(text="catching up")
        return await serve_roster(self.catalog_writer, self._key, request)

    async def _open_roster(self, request: web.Request) -> web.Response:
        rules = self.catalog_writer.view().setting(CLUSTER_SETTINGS, SIGN_IN_SETTING)
        if not read_policy(rules).people:
            return web.Response(status=404, text="people cannot sign in to this cluster")
        return await self._roster(request)

    def _denying_nothing_early(self, handler: Handler) -> Handler:
        """A recovering replica gives bytes, which their digest proves, but never says "no".

        A disk that is known to be an older copy gives none: it may have been told to erase them.
        Nor does one give any to an asker whose version is later, and may have revoked them.
        """

        async def guarded(request: web.Request) -> web.StreamResponse:
            try:
                behind = not self.member.serving() and await self._is_behind(request)
                if not behind and self.member.status().disk in (Disk.CURRENT, Disk.UNPROVEN):
                    return await handler(request)
            except (web.HTTPNotFound, web.HTTPGone):
                if self.member.serving():
                    raise
            raise web.HTTPServiceUnavailable(text="catching up")

        return guarded

    async def _is_behind(self, request: web.Request) -> bool:
        is_batch = request.method == "POST"
        asked = (await read_message(request, Pull)).version if is_batch else version_in(request)
        return asked > self.catalog_writer.view().version

    async def _catalog(self, request: web.Request) -> web.StreamResponse:
        # Replicas that are all recovering may need each other's catalogs to finish.
        replicas = {f"node:{peer.name}" for peer in self.config.authorities}
        if not self.member.serving() and request[GRANT].name not in replicas:
            raise web.HTTPServiceUnavailable(text="catching up")
        return await serve_catalog(self.catalog_writer, request, BackgroundPacer().rest)

    async def _stamp(self, request: web.Request) -> web.Response:
        ask = await read_message(request, TimeAsk)
        index, key = self.member.last_index(), self._key()
        if index is None or key is None:
            raise web.HTTPServiceUnavailable(text="this replica is recovering, or has no key")
        stamp = signing.sign_stamp(ask.nonce, SYSTEM.wall(), index, key)
        roots = messages.first_roots(self.catalog_writer.roots_after(ask.keys))
        return reply(Time([], [stamp], roots))

    def _key(self) -> signing.SigningKey | None:
        return self.member.signer.key(self.catalog_writer.root())

    def _awaits_merge(self) -> bool:
        """Which may name any blob here, or undo a deletion."""
        return bool(self.member.epochs.former.names()) or is_merging(self.catalog_writer.view())

    def _is_following(self) -> bool:
        return self.member.serving() and self.member.status().leader is not None

    def _leads(self) -> bool:
        return self.member.sequencer is not None

    def _may_lead(self) -> bool:
        member = self.member
        is_well = not (member.trouble or self.origin.warning() or self.inventory.warning())
        return is_well and member.serving() and self._key() is not None

    def _sequencer(self) -> Sequencer:
        if sequencer := self.member.sequencer:
            if is_merging(self.catalog_writer.view()):
                raise web.HTTPServiceUnavailable(text="the replicas' catalogs are being merged")
            return sequencer
        if alarm := self.member.alarm.warning():
            raise web.HTTPServiceUnavailable(text=alarm)
        status = self.member.status()
        state = f"{status.role}, and knows no leader" if status.leader is None else status.role
        if trouble := self.member.trouble or status.disk_error:
            state += f": {trouble}"
        raise web.HTTPServiceUnavailable(text=f"{self.config.name} is {state}")

    async def _vouch(self, request: web.Request) -> web.Response:
        try:
            self.member.vouch()
        except KeelError as error:
            raise web.HTTPConflict(text=str(error)) from None
        log.warning("%s has vouched for this replica's disk", request[GRANT].name)
        return web.Response()

    async def _choices(self, request: web.Request) -> web.StreamResponse:
        require_pruning(request)
        ask, folder = (
            await read_message(request, Choose, MAX_QUESTION),
            self.catalog_writer.catalog.folder,
        )
        view, grant = self.catalog_writer.view(), request[GRANT]
        require_readable(view, grant, read_targets(ask.targets) if view.restrictions else ())
        question = ask, require_prefix(view, grant, ask.prefix)
        del view  # a slow reader must not keep a version of the catalog open
        module, blobs = "keelmirror.authority.serving.choosing", self.origin.store.folder
        return await stream_from(request, module, question, folder, blobs)

    async def _leader(self, request: web.Request) -> web.Response:
        return reply(self._sequencer().lead())

    async def _apply_stored(self) -> None:
        """A saved token is in the logs of a majority, but not yet in their catalogs."""
        stored, until = self.member.last_index(), time.monotonic() + APPLY_SECONDS
        while stored is None or self.member.status().applied < stored:
            if stored is None or time.monotonic() > until:
                raise web.HTTPServiceUnavailable(text="it may not know this token yet")
            await asyncio.sleep(APPLY_SECONDS / 50)

    async def _settings(self, group: str, request: web.Request) -> web.Response:
        settings = self._sequencer().plan().view.settings(group)
        if group == TOKEN_SETTINGS and "all" in request.query:
            first = self.catalog_writer.config.grants
            settings = {it: msgspec.json.encode(grant) for it, grant in first.items()} | settings
        return web.Response(body=messages.encode(settings))

    async def _write(self, request: web.Request) -> web.StreamResponse:
        return await serve_write(
            self._sequencer(), self.copier, self.keeper, self.unpacker, request
        )

    async def _upload(self, request: web.Request) -> web.Response:
        if not self.member.serving():  # it may not know all the tombstones yet
            raise web.HTTPServiceUnavailable(text="catching up")
        return await self.origin.serve_upload(request)

    def _waiting(self) -> str | None:
        state = self.member.status()
        epochs = self.member.epochs
        if epochs.proposes:
            heard = {it.sender for it in self.member.standings()}
            silent = [self.links.describe(it) for it in epochs.settings.peers if it not in heard]
            return f"its restore is waiting to hear from {', '.join(silent)}" if silent else None
        if self.member.sequencer and is_merging(self.catalog_writer.view()):
            names = ", ".join(map(self.links.describe, epochs.unmerged(state)))
            return f"nothing is signed until it has merged what {names or 'the others'} had"
        proposers = {it.sender for it in self.member.standings() if it.proposes}
        peers = [self.links.describe(peer) for peer in state.awaited if peer not in proposers]
        return f"it is waiting to hear from {', '.join(peers)}" if peers else None

    def _describe(self, status: Status) -> None:
        member, state = self.member, self.member.status()
        if status.serving and state.applied >= state.commit:
            member.trouble = ""
        status.state, status.recent = state.role.value, member.recent_versions()
        status.leader = None if state.leader is None else self.config.authorities[state.leader].name
        status.keys = [key.public.hex() for key in member.signer.stored_keys()]
        status.stocked = self.inventory.stocked()
        status.disk = state.disk.value if state.disk else ""
        status.awaits_restore = bool(member.beginning())
        status.whole = self.inventory.whole() if status.serving else 0
        status.shortfall = self.inventory.shortfall() if status.serving else None
        status.freed_for, status.awaits_merge = self.freer.freed_for, self._awaits_merge()
        keyless = not self._key()
        apart = ", ".join(self.config.authorities[peer].name for peer in state.clocks_apart)
        warnings = (
            member.alarm.warning(),
            member.trouble,
            state.disk_error,
            member.log.warning(),
            self._waiting(),
            self.links.warning(),
            member.epochs.former.warning(),
            *self.merger.warnings(),
            apart and f"its clock disagrees with that of {apart}",
            self.origin.warning(),
            self.inventory.warning(),
            self.freer.warning(),
            *self.notifier.warnings(),
            *self.registrar.warnings(),
            *self.provider_keys.warnings(),
            keyless and f"it cannot sign: the root lists none of the keys in {self.config.keys}",
        )
        status.warnings += [warning for warning in warnings if warning]
        self.stores.describe(status)
