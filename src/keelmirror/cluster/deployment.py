"""From a topology to everything that a cluster needs, in one folder.

deployment.json       the topology, tokens and public keys, from which the rest is written
applied.json          the nodes that the last file for `keel deploy --apply` named
root.json             the first TUF root
client.toml           for machines that install
public.toml           the same without a token, for jobs that have an identity
admin.toml            for the operator
nodes/NAME/           all that one machine gets: node.toml, keys/, tls.pem and a systemd unit
offline/              the root keys and the CA's key, unless they are kept elsewhere
"""

import ipaddress
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
import tomli_w

from keelmirror.cluster.keyfiles import new_key
from keelmirror.cluster.store_changes import NEW_STORES, check_change
from keelmirror.cluster.topology import Node, Topology
from keelmirror.cluster.units import STATE, unit
from keelmirror.config import (
    ClientConfig,
    IntakeConfig,
    Moves,
    NodeConfig,
    StoreConfig,
    load_node_config,
    read_toml,
)
from keelmirror.disk import locked, make_folders, replace_file
from keelmirror.errors import KeelError
from keelmirror.trust.policy import SIGN_IN_SETTING, SignInPolicy, read_policy
from keelmirror.trust.tokens import Grant, Scope, new_token, token_id
from keelmirror.webhooks.settings import Webhook
from keelmirror.wire.calls import is_loopback
from keelmirror.wire.writes import Set

Config = TypeVar("Config", ClientConfig, NodeConfig)

RECORD = "deployment.json"
ROOT_KEYS = 3  # any two of them sign, so one may be lost or stolen
CA_FILE = "ca.pem"
SCOPES: dict[str, tuple[Scope, ...]] = {
    "client": ("read",),
    "admin": ("read", "audit", "publish", "revoke", "admin"),
    "authority": ("read", "node", "replica"),
    "mirror": ("read", "node"),
    "intake": ("read", "node", "intake"),
    "signer": ("read", "node"),
}


class DeploymentRecord(msgspec.Struct, kw_only=True):
    format: Literal[1] = 1
    topology: Topology
    root: str  # the first
    targets: str
    newest_root: str
    ca: str = ""
    replica_keys: dict[str, str]  # each replica's public key in the newest root, in hex
    signer_keys: dict[str, str] = {}  # and each signer's
    tokens: dict[str, str] = {}  # by holder: `client`, `admin` or `node:NAME`
    grants: dict[str, Grant] = {}  # by token id
    next_keys: dict[str, str] = {}  # made for a node, and not yet in a root
    moves: Moves = {}
    webhooks: dict[str, Webhook] = {}
    first_intakes: dict[
        str, IntakeConfig
    ] = {}  # by node: what it starts with, if not the topology's
    file_stores: tuple[StoreConfig, ...] | None = None  # as the last topology file had them
    sent: list[Set] = []  # the settings that the authority has confirmed
    unsent: list[Set] = []  # the part of this record that the authority may still lack
    before: "DeploymentRecord | None" = None  # while there is such a part: the record without it

    def keys_of(self, role: str) -> dict[str, str]:
        return self.signer_keys if role == "signer" else self.replica_keys

    def policy(self) -> SignInPolicy:
        ops = (it for it in reversed(self.sent + self.unsent) if it.name == SIGN_IN_SETTING)
        return read_policy(next((it.value for it in ops), None))

    def replaced_tokens(self) -> dict[str, str]:
        """By id, the holders of tokens that are still in force though they have a new one."""
        return {
            identity: grant.name
            for identity, grant in self.grants.items()
            if grant.scopes
            and grant.name in self.tokens
            and identity != token_id(self.tokens[grant.name])
        }

    def issue(self, holder: str, kind: str) -> str:
        """Give a holder a new token, and return its id."""
        self.tokens[holder] = token = new_token()
        self.grants[token_id(token)] = Grant(holder, SCOPES[kind])
        return token_id(token)


def _read_record(stored: bytes) -> DeploymentRecord:
    """Releases up to 0.3.0 saved two settings of a topology that no longer exist."""
    record = earlier = msgspec.json.decode(stored)
    with suppress(LookupError, TypeError, AttributeError):  # the second decoding says what is wrong
        while earlier:
            for key in ("max-revoked", "max-revoked-admitted"):
                earlier["topology"]["intake"].pop(key, None)
            earlier = earlier["before"]
    return msgspec.json.decode(msgspec.json.encode(record), type=DeploymentRecord)


class Deployment:
    """An existing folder. It holds every token, so it stays with the operator."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self.client_file = self.folder / "client.toml"
        self.public_file = self.folder / "public.toml"
        self.admin_file = self.folder / "admin.toml"
        if not self.exists(folder):
            raise KeelError(f"{folder} holds no cluster: make one with `keel up` or `keel deploy`")
        self.record = self._read()

    def _read(self) -> DeploymentRecord:
        try:
            return _read_record((self.folder / RECORD).read_bytes())
        except msgspec.DecodeError as error:
            raise KeelError(f"{self.folder / RECORD}: {error}") from None

    @contextmanager
    def changing(self) -> Iterator[None]:
        """Be the only one who changes the folder, starting from what it holds by then."""
        with locked(self.folder / "lock"):
            self.record = self._read()
            yield

    @staticmethod
    def exists(folder: Path) -> bool:
        return (folder / RECORD).exists()

    @classmethod
    def create(cls, folder: Path, topology: Topology, offline: Path | None = None) -> "Deployment":
        if cls.exists(folder):
            raise KeelError(f"{folder} already holds a cluster: to change it, add --apply")
        return cls.open_or_create(folder, lambda: topology, offline)

    @classmethod
    def open_or_create(
        cls, folder: Path, topology: Callable[[], Topology], offline: Path | None = None
    ) -> "Deployment":
        make_folders(folder)
        with locked(folder / "lock"):
            if not cls.exists(folder):
                _generate(folder, topology().checked(), offline or folder / "offline")
            deployment = cls(folder)
            deployment.write_configs(missing_only=True)
        return deployment

    @property
    def confirmed(self) -> DeploymentRecord:
        """The record without a change that the authority may lack. Files and nodes go by this."""
        return self.record.before or self.record

    @property
    def topology(self) -> Topology:
        return self.confirmed.topology

    @property
    def is_local(self) -> bool:
        """Whether `keel up` runs the nodes."""
        return (self.folder / "cluster.json").exists()

    @property
    def read_token(self) -> str:
        return self.confirmed.tokens["client"]

    def node_token(self, name: str) -> str:
        return self.confirmed.tokens[f"node:{name}"]

    def node_folder(self, name: str) -> Path:
        return self.folder / "nodes" / name

    def node_file(self, name: str) -> Path:
        return self.node_folder(name) / "node.toml"

    def node_config(self, name: str) -> NodeConfig:
        return load_node_config(self.node_file(name))

    def client_config(self, *, admin: bool = False) -> ClientConfig:
        return read_toml(self.admin_file if admin else self.client_file, ClientConfig)

    def store(self) -> None:
        _store(self.folder, self.record)

    def set_intake(self, name: str, intake: IntakeConfig) -> None:
        """Change what an intake node takes, for its next start."""
        with self.changing():
            self._set_topology(intake=intake)
            config = read_toml(path := self.node_file(name), NodeConfig)
            _write_toml(path, msgspec.structs.replace(config, intake=intake))
            self.write_configs(upstreams=True)

    def set_stores(self, stores: tuple[StoreConfig, ...], give_up_files: bool = False) -> list[str]:
        """Change the object stores. Returns the replicas that have to start again for it."""
        with self.changing():
            if (known := self.file_stores) is not None:
                self.note(file_stores=known)
            return self.store_stores(stores, give_up_files)

    @property
    def file_stores(self) -> tuple[StoreConfig, ...] | None:
        """None if 0.6.0 has added one, which did not note whether a topology file named it."""
        if self.record.file_stores is None and not (self.folder / NEW_STORES).exists():
            return self.topology.stores
        return self.record.file_stores

    def note(self, **fields: object) -> None:
        """Whether or not a change that is under way is dropped later."""
        for record in (self.record, self.confirmed):
            for name, value in fields.items():
                setattr(record, name, value)
        self.store()

    def store_stores(
        self, stores: tuple[StoreConfig, ...], give_up_files: bool = False
    ) -> list[str]:
        """The same, for one who is changing the folder already."""
        changed = []
        names = [node.name for node in self.topology.of("authority")]
        configs = {name: read_toml(self.node_file(name), NodeConfig) for name in names}
        written = tuple(store for it in configs.values() for store in it.stores)
        admin = self.client_config(admin=True)
        check_change(self.folder, admin, self.topology.stores, stores, written, give_up_files)
        for name, config in configs.items():
            if config.stores != stores:
                _write_toml(self.node_file(name), msgspec.structs.replace(config, stores=stores))
                changed.append(name)
        self._set_topology(
            stores=stores
        )  # last, so that after a crash the difference is found again
        return changed

    def reconfigure(self, wanted: Topology, intakes: dict[str, IntakeConfig]) -> None:
        """Change what only a node's own files say, for the nodes that stay.

        The record comes last, so that after a crash the difference is found again.
        """
        old, named = self.topology, {node.name: node for node in wanted.nodes}
        for node, new in ((it, named[it.name]) for it in old.nodes if it.name in named):
            before, after = map(msgspec.structs.asdict, map(self._node_config, (node, new)))
            fields = {name: value for name, value in after.items() if value != before[name]}
            fields |= {"intake": intakes[node.name]} if node.name in intakes else {}
            if fields:
                config = read_toml(path := self.node_file(node.name), NodeConfig)
                _write_toml(path, msgspec.structs.replace(config, **fields))
            self.renew_unit(node.name, old, wanted)
        nodes = tuple(named.get(it.name, it) for it in old.nodes)
        intake = old.intake and (wanted.intake or old.intake)
        if intake != old.intake:
            self.record.topology = msgspec.structs.replace(old, intake=intake)
            self.write_configs(upstreams=True)
        self._set_topology(nodes=nodes, program=wanted.program, intake=intake)

    def renew_unit(self, name: str, before: Topology, after: Topology) -> None:
        """One that was edited stays."""
        path = self.node_folder(name) / f"keel-{name}.service"
        old, new = (unit(it.node(name), it.program).encode() for it in (before, after))
        if old != new and path.exists() and path.read_bytes() == old:
            replace_file(path, new, mode=0o644)

    def _set_topology(self, **fields: object) -> None:
        """Whether or not a change that is under way is dropped later."""
        for record in (self.record, self.confirmed):
            record.topology = msgspec.structs.replace(record.topology, **fields)
        self.store()

    def write_configs(self, *, missing_only: bool = False, upstreams: bool = False) -> None:
        """Existing files keep their `upstreams`, unless intake's have been changed here."""
        record, topology = self.confirmed, self.topology
        if not (self.folder / "root.json").exists():
            replace_file(self.folder / "root.json", record.root.encode(), mode=0o644)
        client = ClientConfig(
            1,
            self.read_token,
            record.newest_root,
            topology.peers("mirror"),
            topology.max_age,
            ca=record.ca,
            upstreams=topology.intake.ecosystems if topology.intake else (),
            join_regions=tuple(
                sorted({it.region for it in record.grants.values() if "join" in it.scopes})
            ),
        )
        admin = msgspec.structs.replace(
            client,
            token=record.tokens["admin"],
            authorities=topology.peers("authority"),
            intakes=topology.peers("intake"),
            signers=topology.peers("signer"),
        )
        public = msgspec.structs.replace(
            client,
            token="",
            audiences=record.policy().read_audiences,
            authorities=admin.authorities if record.policy().people else (),  # for `keel login`
        )
        files = {self.client_file: client, self.admin_file: admin, self.public_file: public}
        for path, config in files.items():
            if not (missing_only and path.exists()):
                write_config(path, config, *["upstreams"] * upstreams)
        for node in topology.nodes:
            if not (missing_only and self.node_file(node.name).exists()):
                write_config(self.node_file(node.name), self._node_config(node))
            service = self.node_folder(node.name) / f"keel-{node.name}.service"
            if not node.dir.startswith("..") and not service.exists():
                replace_file(service, unit(node, topology.program).encode(), mode=0o644)

    def _node_config(self, node: Node) -> NodeConfig:
        record, topology = self.confirmed, self.topology
        intake = record.first_intakes.get(node.name, topology.intake)
        config = NodeConfig(
            format=1,
            name=node.name,
            url=node.url,
            dir=node.dir or f"{STATE}/{node.name}",
            token=self.node_token(node.name),
            root=record.root,
            targets=record.targets,
            grants={
                identity: grant  # the catalog has those that were issued since
                for identity, grant in record.grants.items()
                if grant.scopes and (grant.name in record.tokens or "join" in grant.scopes)
            },
            authorities=topology.peers("authority"),
            mirrors=topology.peers("mirror"),
            intakes=topology.peers("intake"),
            signers=topology.peers("signer"),
            region=node.region,
            max_age=topology.max_age,
            listen=node.listen or _default_listen(node),
            ca=record.ca,
            certificate="tls.pem" if node.tls else "",
            keys="keys" if node.role in ("authority", "signer") else "",
            workers=node.workers,
            intake=intake if node.role == "intake" else None,
            stores=topology.stores if node.role == "authority" else (),
        )
        return msgspec.structs.replace(config, cache_bytes=node.cache_bytes or config.cache_bytes)


def _default_listen(node: Node) -> str:
    try:
        ipaddress.ip_address(node.host)
    except ValueError:
        # On the machine itself, its name often resolves to a loopback address.
        return "" if is_loopback(node.host) else f"0.0.0.0:{node.port}"
    return ""


# What follows from the record. Anything else in a file is its owner's, and is kept.
_MANAGED = (
    "token",
    "audiences",
    "join_regions",
    "root",
    "grants",
    "authorities",
    "mirrors",
    "intakes",
    "signers",
    "url",
    "certificate",
)


def write_config(path: Path, config: Config, *also: str) -> None:
    if path.exists():
        names = (name for name in (*_MANAGED, *also) if hasattr(config, name))
        managed = {name: getattr(config, name) for name in names}
        existing = read_toml(path, type(config), token="")
        if isinstance(existing, NodeConfig) and existing.url != managed["url"]:
            managed |= {name: getattr(config, name) for name in ("listen", "region")}
        config = msgspec.structs.replace(existing, **managed)
    _write_toml(path, config)


def _write_toml(path: Path, config: ClientConfig | NodeConfig) -> None:
    fields = msgspec.to_builtins(config) | {"max-age": _plain(config.max_age)}
    make_folders(path.parent)
    if not config.token:
        del fields["token"]
    replace_file(path, tomli_w.dumps(fields).encode(), mode=0o600 if config.token else 0o644)


def _plain(number: float) -> float:
    return int(number) if number == int(number) else number


def _store(folder: Path, record: DeploymentRecord) -> None:
    replace_file(folder / RECORD, msgspec.json.format(msgspec.json.encode(record)) + b"\n")


def write_certificate(node_folder: Path, node: Node, ca: bytes) -> None:
    from keelmirror.trust import certificates

    make_folders(node_folder)
    replace_file(node_folder / "tls.pem", certificates.issue(ca, node.name, node.host))


def by_region(topology: Topology, signer_keys: dict[str, str]) -> list[list[bytes]]:
    """The signers' keys, as a root lists them."""
    regions: dict[str, list[bytes]] = {}
    for node in topology.of("signer"):
        regions.setdefault(node.region, []).append(bytes.fromhex(signer_keys[node.name]))
    return list(regions.values())


def _generate(folder: Path, topology: Topology, offline: Path) -> None:
    """Make every secret. The record is stored last, so after a crash this starts again."""
    from keelmirror.trust import certificates
    from keelmirror.trust.tuf_files import make_root

    for name in ("root.json", "client.toml", "admin.toml", "cluster.json", "data"):
        if (folder / name).exists():
            raise KeelError(f"{folder} has {name} but no {RECORD}: choose an empty folder")
    if (offline / CA_FILE).exists() and offline != folder / "offline":
        raise KeelError(f"{offline} holds another cluster's keys: choose an empty folder")
    if not any(path.name != "lock" for path in folder.iterdir()):
        (folder / ".gitignore").write_text("*\n")  # the folder is full of secrets
    make_folders(folder / "nodes")

    root_keys = [new_key(offline) for _ in range(ROOT_KEYS)]
    replace_file(offline / CA_FILE, ca := certificates.new_ca())
    replicas, signers = (
        {it.name: new_key(folder / "nodes" / it.name / "keys").public.hex() for it in nodes}
        for nodes in (topology.of("authority"), topology.of("signer"))
    )
    publics = [bytes.fromhex(public) for public in replicas.values()]
    root, targets = make_root(None, root_keys, publics, signers=by_region(topology, signers))
    record = DeploymentRecord(
        topology=topology,
        root=root.decode(),
        targets=targets.decode(),
        newest_root=root.decode(),
        ca=certificates.public_part(ca) if topology.tls else "",
        replica_keys=replicas,
        signer_keys=signers,
        file_stores=topology.stores,
    )
    record.issue("client", "client")
    record.issue("admin", "admin")
    for node in topology.nodes:
        record.issue(f"node:{node.name}", node.role)
        if node.tls:
            write_certificate(folder / "nodes" / node.name, node, ca)
    _store(folder, record)
