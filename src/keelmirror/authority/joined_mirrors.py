"""The leader admits mirrors that have a join token, lists them once they serve, and drops them.

It keeps in memory when each was last heard of, so a new leader gives all of them the whole time.
"""

import asyncio
import time
from collections.abc import Callable, Iterable
from contextlib import suppress

import msgspec
from aiohttp import web
from msgspec.structs import replace
from nacl.exceptions import CryptoError

from keelmirror.authority.join_rules import check_address, share_a_certificate
from keelmirror.authority.replication.epochs import is_merging
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.authority.rules import auditing
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Edit, Objection
from keelmirror.config import CLUSTER_SETTINGS, JOINED, MIRRORS_SETTING, NodeConfig, Peer
from keelmirror.errors import KeelError, Rejected
from keelmirror.node.health import read_status
from keelmirror.node.monitor import members
from keelmirror.node.server import GRANT, bearer_token, grant_of, read_message, reply
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.signing import SigningKey
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant, reading_token, token_id
from keelmirror.verify.leaves import AuditEvent, setting_key
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.joining import (
    ISSUER_SETTING,
    JOINED_SETTING,
    Admission,
    Join,
    JoinedMirror,
    JoinedMirrors,
    own_token,
    read_joined,
    relisted,
)
from keelmirror.wire.messages import STATUS

MOST_FOR_A_TOKEN = 250
LOOK_SECONDS = 0.5
PATIENCE = 5
# By a mirror's token id: what the leader saw of it, and what it is to be if that still holds.
Changes = dict[str, tuple[JoinedMirror | None, JoinedMirror | None]]


class Registrar:
    def __init__(
        self,
        catalog: SignedCatalog,
        leading: Callable[[], Sequencer | None],
        keys: Callable[[], Iterable[SigningKey]],
    ) -> None:
        self._catalog, self._leading, self._keys = catalog, leading, keys
        self._caller = Caller(reading_token(catalog.config.token), catalog.config.ca)
        self._heard: dict[str, float] = {}
        self._unreached: dict[str, tuple[float, str]] = {}  # starting ones: since when, and why

    def warnings(self) -> list[str]:
        overdue = time.monotonic() - self._catalog.config.max_age
        return [why for since, why in self._unreached.values() if since < overdue]

    def _joined(self) -> JoinedMirrors:
        return read_joined(self._catalog.view().setting(CLUSTER_SETTINGS, JOINED_SETTING))

    async def serve(self, request: web.Request) -> web.Response:
        asked, by = await read_message(request, Join), token_id(bearer_token(request))
        try:
            return reply(await self._admit(asked, request[GRANT], by))
        except (Deposed, Rejected) as error:
            return web.Response(status=503 if isinstance(error, Deposed) else 400, text=str(error))

    async def _admit(self, asked: Join, grant: Grant, by: str) -> Admission:
        self._sequencer()
        config, nodes, joined = self._catalog.config, members(self._catalog), self._joined()
        fixed = [it for each in nodes.values() for it in each if not it.name.startswith(JOINED)]
        check_address(asked.url, grant.hosts, config.url, [*fixed, *config.authorities])
        own = token_id(own_token(asked.secret))
        peer = Peer(asked.url, JOINED + own[:12], grant.region)
        if (old := joined.get(own)) and old.peer != peer:
            raise Rejected(f"its data folder is that of a mirror of {old.peer.region}: empty it")
        chain = self._certificates(peer, asked.key) if asked.key else b""
        new = JoinedMirror(peer, by, old.state if old and old.state != "left" else "starting")
        changes: Changes = {own: (old, new)}
        if asked.leaving:
            has_served = old and old.state != "starting"
            changes[own] = old, replace(new, state="left") if has_served else None
        for identity, other in () if old or asked.leaving else joined.items():
            if share_a_certificate(peer.url, other.peer.url):
                if other.state != "left" and not isinstance(await self._ask(other.peer), str):
                    raise Rejected(f"{asked.url} has the address of {other.peer.name}")
                changes[identity] = other, None
        self._heard[own] = time.monotonic()
        if any(before != after for before, after in changes.values()):
            await self._save(changes, grant.name)
        grants = {key: it for key, it in config.grants.items() if not self._is_withdrawn(key)}
        shared = NodeConfig(
            *(1, peer.name, peer.url, "", "", config.root, config.targets, grants),
            *(config.authorities, nodes["mirror"], nodes["intake"], nodes["signer"]),
            region=peer.region,
            max_age=config.max_age,
            ca=config.ca,
        )
        return Admission(shared, chain)

    def _is_withdrawn(self, identity: str) -> bool:
        saved = self._catalog.view().setting(TOKEN_SETTINGS, identity)
        return bool(saved and not msgspec.json.decode(saved, type=Grant).scopes)

    def _certificates(self, peer: Peer, key: bytes) -> bytes:
        from keelmirror.trust.certificates import exclusion, issue_for_joined  # slow to import

        setting = self._catalog.view().setting(CLUSTER_SETTINGS, ISSUER_SETTING)
        boxes = msgspec.json.decode(setting or b"{}", type=dict[str, bytes])
        for own in self._keys():
            with suppress(KeyError, CryptoError):
                issuer = own.open(boxes[own.public.hex()])
                if host := exclusion(issuer, peer.url):
                    raise Rejected(
                        f"no mirror can join at or below {host}, which a fixed node has or had"
                        "\nnext: if that node has been removed, run `keel admin join-token` again"
                        " with --offline"
                    )
                return issue_for_joined(issuer, peer.name, peer.url, key)
        raise Rejected("the leader has no intermediate CA: run `keel admin join-token` again")

    def _sequencer(self) -> Sequencer:
        if not (sequencer := self._leading()) or is_merging(self._catalog.view()):
            raise Deposed("this replica does not lead")
        return sequencer

    async def _save(self, changes: Changes, who: str) -> None:
        configured = self._catalog.config.mirrors
        job = WriteJob([Edit(lambda plan: _change(plan, changes, configured, who))], who=who)
        await self._sequencer().submit(job)
        if job.problem:
            raise Rejected(job.problem.message)

    async def _ask(self, peer: Peer) -> bool | str:
        """Whether it serves, or else why it is taken to be gone."""
        try:
            status = read_status(await self._caller.read(peer.url, STATUS, patience=PATIENCE))
        except (*NODE_FAILURES, KeelError) as error:
            # Until it has the catalog, it may not know this replica's token.
            return False if isinstance(error, HttpError) else describe(error)
        return status.serving if status.name == peer.name else "another node has its address"

    async def run(self) -> None:
        looks: dict[
            str, asyncio.Task[None]
        ] = {}  # one for each mirror, so that none delays another
        try:
            while True:
                await asyncio.sleep(LOOK_SECONDS)
                joined, now = self._joined() if self._leading() else {}, time.monotonic()
                self._heard = {it: self._heard.get(it, now) for it in joined}
                self._unreached = {it: why for it, why in self._unreached.items() if it in joined}
                with suppress(Deposed, Rejected):
                    for identity in [it for it, look in looks.items() if look.done()]:
                        looks.pop(identity).result()
                    valid = {by for by in {it.by for it in joined.values()} if self._is_valid(by)}
                    for identity, it in joined.items():
                        is_due = it.state == "starting" or self._is_overdue(identity)
                        if (is_due or it.by not in valid) and identity not in looks:
                            looks[identity] = asyncio.create_task(self._look_at(identity, it))
                    if self._leading() and self._list_differs():  # as after a merge
                        await self._save({}, f"node:{self._catalog.config.name}")
        finally:
            for look in looks.values():
                look.cancel()

    def _is_valid(self, join_token_id: str) -> bool:
        return grant_of(self._catalog, "", join_token_id) is not None

    def _is_overdue(self, identity: str) -> bool:
        now = time.monotonic()
        return now - self._heard.get(identity, now) > self._catalog.config.max_age

    def _list_differs(self) -> bool:
        listed = self._catalog.view().setting(CLUSTER_SETTINGS, MIRRORS_SETTING) or b"[]"
        joined = self._joined()
        return bool(joined or JOINED.encode() in listed) and relisted(listed, joined) != listed

    async def _look_at(self, identity: str, mirror: JoinedMirror) -> None:
        who = f"node:{self._catalog.config.name}"
        if mirror.state == "left" or not self._is_valid(mirror.by):
            return await self._save({identity: (mirror, None)}, who)
        answer = await self._ask(mirror.peer)
        since, _ = self._unreached.pop(identity, (time.monotonic(), ""))
        if not isinstance(answer, str):
            self._heard[identity] = time.monotonic()
            if answer and mirror.state == "starting":
                await self._save({identity: (mirror, replace(mirror, state="listed"))}, who)
        elif self._is_overdue(identity):
            await self._save({identity: (mirror, None)}, who)
        elif mirror.state == "starting":
            self._unreached[identity] = since, f"it cannot list {mirror.peer.url}: {answer}"
        return None


def _change(plan: DeltaPlan, changes: Changes, configured: Iterable[Peer], who: str) -> None:
    joined = dict(read_joined(plan.setting(CLUSTER_SETTINGS, JOINED_SETTING)))
    changes = {it: change for it, change in changes.items() if joined.get(it) == change[0]}
    joined = {it: mirror for it, mirror in joined.items() if it not in changes or changes[it][1]}
    for identity, (old, new) in changes.items():
        if new:
            _check_room(new, [it for other, it in joined.items() if other != identity])
            joined[identity] = new
        if detail := _described(old, new):
            plan.events += 1
            key = setting_key(CLUSTER_SETTINGS, JOINED_SETTING)
            event = AuditEvent(plan.version, plan.events, plan.now, who, "set", detail, key)
            auditing.record(plan, event)
    listed = plan.setting(CLUSTER_SETTINGS, MIRRORS_SETTING) or msgspec.json.encode(configured)
    plan.put_setting(CLUSTER_SETTINGS, JOINED_SETTING, msgspec.json.encode(joined))
    plan.put_setting(CLUSTER_SETTINGS, MIRRORS_SETTING, relisted(listed, joined))


def _check_room(new: JoinedMirror, others: list[JoinedMirror]) -> None:
    if sum(it.by == new.by for it in others) >= MOST_FOR_A_TOKEN:
        raise Objection("rejected", f"a join token is for {MOST_FOR_A_TOKEN} mirrors at a time")
    for other in (it.peer for it in others):
        if other.name == new.peer.name or share_a_certificate(new.peer.url, other.url):
            raise Objection("rejected", f"{new.peer.url} has the address or name of {other.name}")


def _described(old: JoinedMirror | None, new: JoinedMirror | None) -> str:
    """`keel who` reads from these lines which mirrors have taken their access logs away."""
    if not new:
        assert old
        return f"mirror {old.peer.name} " + ("never served" if old.state == "starting" else "gone")
    if old and old.state == new.state:
        return ""
    return f"mirror {new.peer.name} {new.state}" + f" at {new.peer.url}" * (new.state != "left")
