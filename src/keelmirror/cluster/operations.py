"""Changing a running cluster: its keys, its tokens and its members.

A change is stored in the deployment's record before it is sent to the authority, and reaches the
configuration files only once it is saved there. So whatever interrupts it, it can be finished.
"""

import asyncio
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from itertools import product
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from keelmirror.authority.rules.deleting import WEEK
from keelmirror.client.writer import Writer
from keelmirror.cluster.deployment import (
    CA_FILE,
    ROOT_KEYS,
    Deployment,
    DeploymentRecord,
    by_region,
    write_certificate,
    write_config,
)
from keelmirror.cluster.keyfiles import delete_keys, new_key, read_keys
from keelmirror.cluster.merging import is_list, merge_lists
from keelmirror.cluster.resending import dated, due, overtaken
from keelmirror.cluster.tokens import in_force, name_taken, name_unknown, noted_as_withdrawn, send
from keelmirror.cluster.topology import Node
from keelmirror.cluster.turnover import replaced_replicas, retire_nodes, start_nodes
from keelmirror.config import (
    CLUSTER_SETTINGS,
    DATE_SUFFIX,
    INTAKES_SETTING,
    KEEP_DELETED_SETTING,
    MIRRORS_SETTING,
    MOVES_SETTING,
    SECOND_PERSON_SETTING,
    SIGNERS_SETTING,
    IntakeConfig,
    Peer,
)
from keelmirror.errors import Forbidden, KeelError, Rejected
from keelmirror.node.health import ask_all
from keelmirror.node.monitor import LISTS
from keelmirror.trust import certificates
from keelmirror.trust.policy import (
    KEYS_SETTING,
    LOGIN_KINDS,
    SIGN_IN_SETTING,
    SignInPolicy,
    read_provider_keys,
)
from keelmirror.trust.restrictions import RESTRICTED_SETTING
from keelmirror.trust.signing import SigningKey, seal_for
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant, new_token, token_id
from keelmirror.trust.tuf_files import ROOT_LIFETIME, make_root, offline_keys
from keelmirror.verify.roots import TUF_SETTINGS, Root
from keelmirror.webhooks.settings import WEBHOOKS_SETTING, Webhook, seal
from keelmirror.wire.calls import is_loopback
from keelmirror.wire.census import OLDEST_CLIENT_SETTING
from keelmirror.wire.joining import ISSUER_SETTING, relisted
from keelmirror.wire.messages import Status
from keelmirror.wire.offers import STORES_SETTING
from keelmirror.wire.writes import ENTRY_FILES, SETTINGS, TOKENS, Outcome, Set, SignOut

STOCK_POLLS = 10
_REPLACED_WHOLE = (
    KEEP_DELETED_SETTING,
    OLDEST_CLIENT_SETTING,
    SIGN_IN_SETTING,
    SECOND_PERSON_SETTING,
    SIGNERS_SETTING,
    MOVES_SETTING,
)


class Operator:
    """Get one from `operating`. `offline` is the folder with the root keys and the CA's key."""

    def __init__(self, deployment: Deployment, offline: Path, timeout: float) -> None:
        self.deployment, self.record = deployment, deployment.record
        self._offline, self._timeout = offline, timeout
        self.unrestored = False  # a replica that it has replaced may have what the others lack
        self.started: list[str] = []  # local nodes, by ending an interrupted change

    @property
    def root(self) -> Root:
        return Root(self.record.newest_root.encode())

    # Keys

    def renew_root(self, lifetime: timedelta = ROOT_LIFETIME) -> None:
        self._commit(self._next_root(lifetime))

    def rotate_root(self, lifetime: timedelta = ROOT_LIFETIME) -> None:
        """Replace the offline keys."""
        self._root_keys()
        self._commit(self._next_root(lifetime, [new_key(self._offline) for _ in range(ROOT_KEYS)]))

    def rotate_key(self, name: str) -> bool:
        """Give a replica or a signer a new key. False, with nothing changed, until it has that."""
        topology = self.record.topology
        node = topology.node(name, "signer" if name in self.record.signer_keys else "authority")
        self._root_keys()
        if name not in self.record.next_keys:
            self.record.next_keys[name] = new_key(self._keys_folder(name)).public.hex()
            self.deployment.store()
        (status,) = self.statuses([node])
        if isinstance(status, str):
            raise KeelError(f"{name} must be running for this, and gives no status: {status}")
        if self.record.next_keys[name] not in status.keys:
            return False
        self.record.keys_of(node.role)[name] = self.record.next_keys.pop(name)
        self._commit(self._next_root())
        return True

    def renew_certificates(self, names: Sequence[str]) -> list[Node]:
        topology = self.record.topology
        nodes = [topology.node(name) for name in names] or topology.nodes
        if not (secured := [node for node in nodes if node.tls]):
            raise KeelError("none of these nodes uses TLS")
        for node in secured:
            write_certificate(self.deployment.node_folder(node.name), node, self._ca())
        return secured

    # Members

    def change_members(
        self, added: Sequence[Node], removed: Sequence[Node], intake: IntakeConfig | None
    ) -> None:
        """Mirrors, signers and intake nodes, in one write. `intake` is for the result."""
        require_unused_addresses(self.record, added)
        record, staying = (
            self.record,
            [it for it in self.record.topology.nodes if it not in removed],
        )
        record.topology = replace(
            record.topology, nodes=(*staying, *added), intake=intake
        ).checked()
        self.require_keys_for(added, removed)
        ops = []
        for node in removed:
            del record.tokens[f"node:{node.name}"]
            record.signer_keys.pop(node.name, None)
            record.next_keys.pop(node.name, None)
            ops += self._withdraw(f"node:{node.name}")
        for node in added:
            if node.tls:
                write_certificate(self.deployment.node_folder(node.name), node, self._ca())
            if node.role == "signer":
                record.signer_keys[node.name] = new_key(self._keys_folder(node.name)).public.hex()
            ops.append(self._issue(f"node:{node.name}", node.role))
        roles = {node.role for node in (*added, *removed)}
        lists = [self._listed(role, setting) for role, setting in LISTS.items() if role in roles]
        self._commit([*(self._next_root() if "signer" in roles else ()), *ops, *lists])
        for node in removed:
            self._withdraw_remaining(f"node:{node.name}")

    def require_keys_for(self, added: Sequence[Node], removed: Sequence[Node]) -> None:
        if any(node.role == "signer" for node in (*added, *removed)):
            self._root_keys()
        if any(node.tls for node in added):
            self._ca()

    def add_nodes(self, nodes: Sequence[Node], intake: IntakeConfig | None = None) -> list[Node]:
        added = [node.checked() for node in nodes]
        self.change_members(added, (), intake or self.record.topology.intake)
        return added

    def remove_node(self, name: str, role: str) -> None:
        topology = self.record.topology
        self.change_members((), [topology.node(name, role)], topology.intake)

    def allow_joining(self) -> None:
        """Only the first time does this take the CA's key. Later, that frees removed hosts."""
        settings = asyncio.run(self._settings())
        # An older copy of the folder would make one that ends with its older root.
        present = Set(CLUSTER_SETTINGS, ISSUER_SETTING, settings.get(ISSUER_SETTING, b""))
        may_renew = present in self.record.sent and (self._offline / CA_FILE).exists()
        if self.record.ca and (may_renew or self._lacks_issuer(settings)):
            self._require_present_keys(settings)
            self._commit([self._sealed_issuer(settings)])

    def _lacks_issuer(self, settings: dict[str, bytes]) -> bool:
        sealed_for = msgspec.json.decode(settings.get(ISSUER_SETTING, b"{}"))
        return not set(self.record.replica_keys.values()).issubset(sealed_for)

    def _require_present_keys(self, settings: dict[str, bytes]) -> None:
        if ISSUER_SETTING in settings and self._lacks_issuer(settings) and self._has_other_keys():
            raise Rejected("the replicas have other keys: use the newest copy of the folder")

    def _renew_issuer(self) -> None:
        """Add that to a change of the root or the hosts, if a later folder has allowed joining."""
        before, after = self.deployment.confirmed, self.record
        is_new_root = before.newest_root != after.newest_root
        is_due = after.ca and _outdates_issuer(before, after)
        if not is_due or any(op.name == ISSUER_SETTING for op in after.unsent):
            return
        settings = asyncio.run(self._settings())
        if ISSUER_SETTING in settings:
            if not is_new_root:  # which the authority takes only from a folder with the newest keys
                self._require_present_keys(settings)
            after.unsent += dated([self._sealed_issuer(settings)], after.sent)
            self.deployment.store()

    def _has_other_keys(self) -> bool:
        """An older copy of the folder would seal a secret for a key that has been replaced."""
        statuses = self.statuses(self.record.topology.of("authority"))
        held = {key for it in statuses if isinstance(it, Status) for key in it.keys}
        return not held.issuperset(self.record.replica_keys.values())

    def replace_replica(self, name: str, url: str | None = None) -> Node:
        """Shut a replica's machine out, and prepare a new one to take its place."""
        topology = self.record.topology
        old = topology.node(name, "authority")
        self._check_expendable(old)
        self._root_keys()
        node = replace(old, url=url, listen="").checked() if url else old
        nodes = tuple(node if each == old else each for each in topology.nodes)
        self.record.topology = replace(topology, nodes=nodes).checked()
        if node.tls:
            write_certificate(self.deployment.node_folder(name), node, self._ca())
        self.record.replica_keys[name] = new_key(self._keys_folder(name)).public.hex()
        self.record.next_keys.pop(name, None)
        tokens = [*self._withdraw(f"node:{name}"), self._issue(f"node:{name}", node.role)]
        self._commit([*self._next_root(), *tokens, *self._move(old, node)])
        return node

    def _check_expendable(self, node: Node) -> None:
        replicas = self.record.topology.of("authority")
        if len(replicas) == 1:
            raise KeelError("the only replica cannot be replaced: use `keel restore`")
        others, version = [each for each in replicas if each != node], 0
        for _ in range(STOCK_POLLS):  # a replica checks a version's files just after applying it
            # A machine that has been shut out may still run, with a key that is void.
            known = [
                status
                for other, status in zip(others, self.statuses(others), strict=True)
                if isinstance(status, Status)
                and self.record.replica_keys[other.name] in status.keys
            ]
            version = version or max((each.version for each in known), default=0)
            whole = sum(each.whole >= version for each in known)
            whole += self._lacking_only_unrestored(node, known, version)
            if whole > len(replicas) // 2 or len(known) <= len(replicas) // 2:
                break
            time.sleep(0.2)
        if whole <= len(replicas) // 2:
            raise Rejected(
                f"replacing {node.name} gives up its disk, so {len(replicas) // 2 + 1} other "
                f"replicas must be serving with all their data, and {whole} are: see `keel status`"
                "\nnext: files that it goes on naming as missing must be published again or revoked"
            )

    def _lacking_only_unrestored(self, node: Node, known: list[Status], version: int) -> int:
        """How many lack only what a restore lost, unless `node` runs and may still have that."""
        short = [it.shortfall for it in known if it.shortfall and it.shortfall.version >= version]
        if not (lost := {it.checksum for it in short if it.unrestored}):
            return 0
        if isinstance(own := self.statuses([node])[0], Status):
            lost &= {own.shortfall.checksum} if own.shortfall else set()
        self.unrestored = not isinstance(own, Status)
        return sum(it.checksum in lost for it in short)

    # Tokens

    def issue_token(self, grant: Grant, out: Path) -> None:
        """The holder's file comes first, so that no token is in force that nobody has."""
        named = {it: known for it, known in self.record.grants.items() if known.name == grant.name}
        if in_force(named.values()):
            saved = self.saved_grants()  # it may have been withdrawn without the folder
            if in_force(saved.get(it, known) for it, known in named.items()):
                raise name_taken(grant.name)
        token, config = new_token(), self.deployment.client_config(admin=len(grant.scopes) > 1)
        write_config(out, replace(config, token=token))
        try:
            self._commit([*self._withdraw(grant.name), self._grant(token_id(token), grant)])
        except Rejected:
            out.unlink()
            raise

    def withdraw_token(self, name: str) -> None:
        """Those of client.toml, admin.toml and intake are replaced, as the folder needs them."""
        replicas, intakes = map(self.record.topology.of, ("authority", "intake"))
        # The only replica cannot be replaced, and has no peer that needs its token.
        roles = {f"node:{it.name}": it.role for it in (*intakes, *replicas * (len(replicas) == 1))}
        if name.startswith("node:") and name not in roles:
            raise KeelError("a node's token goes with it: remove or replace the node")
        if name.startswith(LOGIN_KINDS):
            self._send([SignOut(name=name)])
            return
        if name in self.record.tokens:
            # `finish` withdraws the old one afterwards, so that a token can always write.
            self._commit([self._issue(name, roles.get(name, name))])
        elif ops := self._withdraw(name):
            self._commit(ops)
        self._withdraw_remaining(name)
        if name not in {grant.name for grant in self.record.grants.values()}:
            raise name_unknown(name)

    def saved_grants(self) -> dict[str, Grant]:
        """The catalog's, by token id."""
        saved = asyncio.run(self._settings(TOKENS))
        return {it: msgspec.json.decode(text, type=Grant) for it, text in saved.items()}

    def _withdraw_remaining(self, name: str) -> None:
        """Those that a later copy of the folder has issued, or that a restore has revived."""
        grants = self.saved_grants()
        live = {it for it, grant in grants.items() if grant.name == name and grant.scopes}
        if name in self.record.tokens:
            live.discard(token_id(self.record.tokens[name]))
        if live:
            self._commit([self._grant(it, Grant(name, ())) for it in sorted(live)])

    def set_sign_in(self, policy: SignInPolicy) -> None:
        self._commit([Set(CLUSTER_SETTINGS, SIGN_IN_SETTING, msgspec.json.encode(policy))])

    def await_provider_keys(self, issuers: set[str]) -> set[str]:
        """Wait until mirrors have their keys. Returns the issuers whose keys have not come."""
        deadline = time.monotonic() + self._timeout
        while issuers and time.monotonic() < deadline:
            time.sleep(0.1)
            saved = asyncio.run(self._settings()).get(KEYS_SETTING)
            issuers = issuers - read_provider_keys(saved).keys()
        self._send([])
        return issuers

    def set_oldest_client(self, release: str | None) -> None:
        self._commit([Set(CLUSTER_SETTINGS, OLDEST_CLIENT_SETTING, msgspec.json.encode(release))])

    def take_over_stores(self) -> None:
        """The folder does not record it, or `resend` would repeat it in a trial."""
        self._send([Set(CLUSTER_SETTINGS, STORES_SETTING, b"%d" % self._send([]).version)])

    def set_keep_deleted(self, seconds: int) -> None:
        """It is never kept for later, when it would free what was deleted in good faith since."""
        before = int(asyncio.run(self._settings()).get(KEEP_DELETED_SETTING, WEEK))
        ops = dated(
            [Set(CLUSTER_SETTINGS, KEEP_DELETED_SETTING, b"%d" % seconds)], self.record.sent
        )
        version = self._send(ops).version
        self.note_sent(ops)
        if seconds <= before:
            self._await_freeing(version)

    def _await_freeing(self, version: int) -> None:
        """For as long as the leader goes on saving."""
        reached, deadline, why = 0, time.monotonic() + self._timeout, list[str]()
        while time.monotonic() < deadline:
            known = self.statuses(self.record.topology.of("authority"))
            for leader in (it for it in known if isinstance(it, Status) and it.state == "leader"):
                if leader.freed_for is None or leader.freed_for >= version:
                    return
                if leader.version > reached and not leader.warnings:
                    deadline = time.monotonic() + self._timeout
                reached, why = leader.version, leader.warnings
            time.sleep(0.2)
        said = "; ".join(why) or "the leader has not come to them"
        raise KeelError(
            f"it is set, but not all bytes that are due have been freed yet: {said}"
            "\nnext: run this again, before you set a longer time"
        )

    def set_second_person(self, limit: int | None) -> None:
        self._commit([Set(CLUSTER_SETTINGS, SECOND_PERSON_SETTING, msgspec.json.encode(limit))])

    def note_sent(self, ops: Sequence[Set]) -> None:
        """For `keel admin resend`, if a restore loses them."""
        settings = {(op.group, op.name): op for op in (*self.record.sent, *ops)}
        self.record.sent, self.record.unsent = list(settings.values()), []
        self.deployment.store()

    # Webhooks

    def new_webhook(self, name: str, url: str, secret: str) -> Webhook:
        if name in self.record.webhooks:
            raise KeelError(f"a webhook is already named {name}: remove it, or pick another")
        return Webhook(url, secret, since=self._send([]).version)

    def set_webhooks(self, webhooks: dict[str, Webhook]) -> None:
        self.record.webhooks = webhooks
        self._commit([self._sealed_webhooks()])

    # Talking to the authority

    def statuses(self, nodes: Sequence[Node]) -> list[Status | str]:
        config = self.deployment.client_config(admin=True)
        return asyncio.run(ask_all(config, [node.url for node in nodes], self._timeout))

    def finish(self, *, first_try: bool = False) -> None:
        """End the change that the record holds, if any: in the catalog, the files and the nodes."""
        if self.record.unsent:
            self._end_change(first_try)
        if replaced := self.record.replaced_tokens():
            self._commit([self._grant(it, Grant(name, ())) for it, name in replaced.items()])

    def _end_change(self, first_try: bool) -> None:
        try:
            whole = {op.name for op in self.record.unsent}.intersection(_REPLACED_WHOLE)
            if whole and not first_try:
                theirs = asyncio.run(self._settings())
                if names := whole.intersection(overtaken(self.record.unsent, theirs)):
                    raise Rejected(f"the authority has a later {', '.join(names)} than this folder")
            if not first_try:
                self._check_replacements()
            self._renew_issuer()
            if any(map(is_list, self.record.unsent)):
                merge_lists(self.deployment, asyncio.run(self._settings()), first_try)
            self._send(self.record.unsent)
        except Rejected as error:
            # A token that has since been refused says nothing about the fate of an earlier try.
            if isinstance(error, Forbidden) and not first_try:
                raise
            self.record = self.deployment.record = self.record.before or self.record
            self.deployment.store()
            if first_try:
                raise
            raise Rejected(f"{error}\nthe interrupted change is dropped: start it again") from None
        before, self.record.before = self.deployment.confirmed, None
        self.deployment.write_configs(
            upstreams=before.topology.intake != self.record.topology.intake
        )
        self._delete_replaced_keys()
        arrived = retire_nodes(self.deployment, before)
        if not first_try:  # otherwise the command that made the change starts them
            self.started += start_nodes(self.deployment, arrived)
        self.note_sent(self.record.unsent)

    def _check_replacements(self) -> None:
        """Another replica may have failed since the change was interrupted."""
        for node in replaced_replicas(self.deployment, self.deployment.confirmed):
            new = token_id(self.record.tokens[f"node:{node.name}"])
            if new not in asyncio.run(self._settings(TOKENS)):
                self._check_expendable(node)

    def resend(self) -> list[str]:
        """Give the authority the settings again, as one that was restored may lack the newest.

        Returns the names of those that it keeps, since its own may be later than this folder's.
        """
        roots = [op for op in self.record.sent if op.group == TUF_SETTINGS]
        if roots:  # together, since the replicas' keys of all but the last may be gone
            self._send(roots)
        self._take_up_withdrawals()
        tokens = [op for op in self.record.sent if op.group == TOKEN_SETTINGS]
        others = [op for op in self.record.sent if op.group == CLUSTER_SETTINGS]
        ops, kept = due(others, asyncio.run(self._settings()))
        # In parts, since a backup from before `keel admin finish-upgrade` takes only some.
        scopes = {op.name: msgspec.json.decode(op.value, type=Grant).scopes for op in tokens}
        ended, live = ([op for op in tokens if bool(scopes[op.name]) is it] for it in (False, True))
        restricting = [op for op in ops if op.name.startswith(RESTRICTED_SETTING)]
        # A restore may have revived sign-ins, also under rules that this folder does not know.
        rest: list[Set | SignOut] = [*(op for op in ops if op not in restricting), SignOut()]
        parts: list[Sequence[Set | SignOut]] = [live, ended, rest, restricting]
        rejections = []
        for part in parts:
            for start in range(0, len(part), ENTRY_FILES):  # the leader keeps any withdrawal
                try:
                    self._send(part[start : start + ENTRY_FILES])
                except Forbidden:
                    raise
                except Rejected as error:
                    rejections.append(error)
        if rejections:
            raise Rejected(f"{rejections[0]}\nthen run `keel admin resend` again")
        return kept

    def _take_up_withdrawals(self) -> None:
        """Those that were made without the folder, lest it issue their tokens again."""
        noted, grants = noted_as_withdrawn(self.deployment.folder), self.record.grants
        known = grants | self.saved_grants() if noted else {}
        ended = {it: known[it].name for it in noted & known.keys()}
        self.note_sent([self._grant(it, Grant(name, ())) for it, name in ended.items()])

    async def _settings(self, path: str = SETTINGS) -> dict[str, bytes]:
        async with Writer(self.deployment.client_config(admin=True), self._timeout) as writer:
            settings = await writer.ask_leader(path, dict[str, bytes])
        if MIRRORS_SETTING in settings:  # those that have joined are the leader's to list
            settings[MIRRORS_SETTING] = relisted(settings[MIRRORS_SETTING], {})
        return settings

    def _commit(self, ops: Sequence[Set]) -> None:
        before, after = Deployment(self.deployment.folder).record, self.record
        if _outdates_issuer(before, after) and any(op.name == ISSUER_SETTING for op in after.sent):
            ops = [*ops, self._sealed_issuer({})]  # now, so that resuming takes no offline key
        self.record.before = before
        self.record.unsent = dated(ops, self.record.sent)
        self.deployment.store()
        try:
            self.finish(first_try=True)
        except Rejected:
            raise
        except KeelError as error:
            raise KeelError(f"{error}\nthe change is kept: `keel admin resume` ends it") from None

    def _send(self, ops: Sequence[Set | SignOut]) -> Outcome:
        return send(self.deployment.client_config(admin=True), ops, self._timeout)

    # The parts of a change. Each also puts its result in the record.

    def _next_root(
        self, lifetime: timedelta = ROOT_LIFETIME, incoming: Sequence[SigningKey] = ()
    ) -> list[Set]:
        previous, keys = self.root, self._root_keys()
        absent = set(offline_keys(previous)) - {key.public for key in keys}
        root, targets = make_root(
            previous,
            incoming or keys,
            [bytes.fromhex(public) for public in self.record.replica_keys.values()],
            signers=by_region(self.record.topology, self.record.signer_keys),
            outgoing=keys if incoming else (),
            absent=() if incoming else list(absent),
            lifetime=lifetime,
        )
        version = previous.next(root).version
        self.record.newest_root = root.decode()
        return [
            Set(TUF_SETTINGS, f"{version}.root.json", root),
            Set(TUF_SETTINGS, f"{version}.targets.json", targets),
            self._sealed_webhooks(),  # a key may be new, and the catalog may have later ones
        ]

    def _sealed_webhooks(self) -> Set:
        sealed = seal(self.record.webhooks, self.record.replica_keys.values())
        return Set(CLUSTER_SETTINGS, WEBHOOKS_SETTING, sealed)

    def _sealed_issuer(self, settings: dict[str, bytes]) -> Set:
        """An intermediate CA for the present replicas, which lasts as long as the root."""
        lifetime = timedelta(days=1, seconds=self.root.expires_ms / 1000 - time.time())
        hosts = _hosts(self.record) | _listed_hosts(settings)
        issuer = certificates.new_intermediate(self._ca(), sorted(hosts), lifetime)
        keys = self.record.replica_keys.values()
        boxes = {it: seal_for(bytes.fromhex(it), issuer) for it in keys}
        return Set(CLUSTER_SETTINGS, ISSUER_SETTING, msgspec.json.encode(boxes))

    def _listed(self, role: str, setting: str) -> Set:
        return Set(CLUSTER_SETTINGS, setting, msgspec.json.encode(self.record.topology.peers(role)))

    def _move(self, old: Node, new: Node) -> list[Set]:
        if old.url == new.url:
            return []
        moves = self.record.moves
        moves[new.name] = (*moves.get(new.name, [old.url]), new.url)
        return [Set(CLUSTER_SETTINGS, MOVES_SETTING, msgspec.json.encode(moves))]

    def _issue(self, holder: str, kind: str) -> Set:
        identity = self.record.issue(holder, kind)
        return self._grant(identity, self.record.grants[identity])

    def _withdraw(
        self,
        name: str,
    ) -> list[Set]:
        return [
            self._grant(identity, Grant(name, ()))
            for identity, grant in list(self.record.grants.items())
            if grant.name == name and grant.scopes
        ]

    def _grant(self, identity: str, grant: Grant) -> Set:
        self.record.grants[identity] = grant
        return Set(TOKEN_SETTINGS, identity, msgspec.json.encode(grant))

    # Secrets

    def _keys_folder(self, name: str) -> Path:
        return self.deployment.node_folder(name) / "keys"

    def _delete_replaced_keys(self) -> None:
        earlier = [op.value for op in self.record.sent if op.name.endswith(".root.json")]
        roots = [Root(raw) for raw in (self.record.root.encode(), *earlier)]
        replaced = set().union(*map(_keys_in, roots)) - _keys_in(self.root)
        holders = (*self.record.replica_keys, *self.record.signer_keys)
        for folder in (self._offline, *map(self._keys_folder, holders)):
            delete_keys(folder, replaced)

    def _root_keys(self) -> list[SigningKey]:
        listed = offline_keys(self.root)
        keys = [key for public, key in read_keys(self._offline).items() if public in listed]
        if len(keys) <= len(listed) // 2:
            raise KeelError(
                f"this takes {len(listed) // 2 + 1} of the {len(listed)} root keys, and "
                f"{self._offline} has {len(keys)}: name their folder with --offline"
            )
        return keys

    def _ca(self) -> bytes:
        path = self._offline / CA_FILE
        if not self.record.ca:
            raise KeelError("this cluster was made without TLS, so its nodes trust no certificate")
        if not path.exists() or certificates.public_part(path.read_bytes()) != self.record.ca:
            raise KeelError(f"this takes the cluster's {CA_FILE}: name its folder with --offline")
        return path.read_bytes()


def require_unused_addresses(record: DeploymentRecord, added: Sequence[Node]) -> None:
    for node, (replica, urls) in product(added, record.moves.items()):
        if node.url in urls[:-1]:
            raise KeelError(
                f"{node.url} was the address of {replica}, so machines with earlier settings would"
                f" send the calls for {node.name} to that replica\nnext: use another port"
            )


def _hosts(record: DeploymentRecord) -> set[str]:
    return {it.host.rstrip(".") for it in record.topology.nodes if not is_loopback(it.host)}


def _listed_hosts(settings: dict[str, bytes]) -> set[str]:
    """A later copy of the folder may have added some."""
    lists = (settings.get(it, b"[]") for it in (MIRRORS_SETTING, INTAKES_SETTING, SIGNERS_SETTING))
    peers = (it for listed in lists for it in msgspec.json.decode(listed, type=list[Peer]))
    hosts = (urlsplit(it.url).hostname for it in peers)
    return {it.rstrip(".") for it in hosts if it and not is_loopback(it)}


def _outdates_issuer(before: DeploymentRecord, after: DeploymentRecord) -> bool:
    return before.newest_root != after.newest_root or not _hosts(after) <= _hosts(before)


def _keys_in(root: Root) -> set[bytes]:
    return set(offline_keys(root)).union(root.key_ids, *root.signers)


@contextmanager
def operating(folder: Path, offline: Path | None, timeout: float) -> Iterator[Operator]:
    """Be the only one who changes a deployment, after finishing an interrupted change."""
    with (deployment := Deployment(folder)).changing():
        operator = Operator(deployment, offline or folder / "offline", timeout)
        ops = (it for it in operator.record.unsent if not it.name.endswith(DATE_SUFFIX))
        if names := sorted({it.name if it.group == CLUSTER_SETTINGS else it.group for it in ops}):
            print(f"keel: finishing an interrupted change of: {', '.join(names)}", file=sys.stderr)
        operator.finish()
        yield operator
