"""A topology: which nodes a cluster has, and where they are reached."""

import re
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec

from keelmirror.config import IntakeConfig, MaxAge, Peer, Section, StoreConfig, base_url, read_toml
from keelmirror.ecosystems.reserving import check_reserved, upstream_names
from keelmirror.errors import KeelError
from keelmirror.wire.calls import is_loopback

ROLES = ("authority", "mirror", "intake", "signer")
MAX_SIGNERS = 16  # in a region: an answer about the time holds no more stamps
# A name becomes a folder, a systemd unit and part of a certificate.
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")
# A path that means the same inside quotes in a systemd unit.
PlainPath = Annotated[str, msgspec.Meta(pattern=r'\A[^\x00-\x1f"%$\\]*\Z')]


class Node(Section, frozen=True):
    role: str
    name: str
    url: str  # https means TLS, with a certificate from the cluster's private CA
    region: str = ""
    listen: str = ""  # HOST:PORT, if not those of `url`
    dir: PlainPath = ""  # for its data; by default /var/lib/keel/NAME
    workers: Annotated[int, msgspec.Meta(ge=0, le=256)] = 0  # a mirror's; 0 is one for each core
    cache_bytes: Annotated[int, msgspec.Meta(ge=1 << 20)] | None = None  # a mirror's

    @property
    def host(self) -> str:
        return urlsplit(self.url).hostname or ""

    @property
    def tls(self) -> bool:
        return self.url.startswith("https:")

    @property
    def port(self) -> int:
        return urlsplit(self.url).port or (443 if self.tls else 80)

    def checked(self) -> "Node":
        """This node in its normal form. Raises KeelError if it could not work."""
        name, role = self.name.strip(), self.role.strip().lower()
        if not _NAME.fullmatch(name):
            raise KeelError(f"{name!r} cannot name a node: use letters, digits, '.', '_' and '-'")
        if role not in ROLES:
            raise KeelError(f"{name}: the role {self.role!r} is none of {', '.join(ROLES)}")
        url, region = base_url(self.url, name).lower(), self.region.strip().lower()
        node = msgspec.structs.replace(self, name=name, role=role, url=url, region=region)
        if not re.fullmatch(r"https?://([a-z0-9._-]+|\[[0-9a-f:]+\])(:\d+)?", url):
            raise KeelError(f"{name}: {url!r} must have a host, perhaps a port, and nothing more")
        try:
            if urlsplit(url).port == 0 or (self.listen and not urlsplit(f"//{self.listen}").port):
                raise ValueError("a port is needed")
        except ValueError as error:
            raise KeelError(f"{name}: cannot use its address: {error}") from None
        if self.listen.startswith(":"):
            node = msgspec.structs.replace(node, listen=f"0.0.0.0{self.listen}")
        if not node.tls and not is_loopback(node.host):
            raise KeelError(f"{name}: {url} is not on loopback, so it must use https")
        return node


class Topology(Section, frozen=True):
    nodes: tuple[Node, ...] = msgspec.field(name="node")
    max_age: MaxAge = 90
    program: PlainPath = "/opt/keel/bin/keel"  # where the machines have the command
    format: Literal[1] = 1
    intake: IntakeConfig | None = None  # for the intake nodes
    stores: tuple[StoreConfig, ...] = msgspec.field(name="store", default=())  # for the replicas

    @property
    def tls(self) -> bool:
        return any(node.tls for node in self.nodes)

    @property
    def is_relative(self) -> bool:
        """Whether the nodes' data is in the cluster's folder, as `keel up` makes it."""
        return any(node.dir.startswith("..") for node in self.nodes)

    def of(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def peers(self, role: str) -> tuple[Peer, ...]:
        return tuple(Peer(node.url, node.name, node.region) for node in self.of(role))

    def regions_short_of_signers(self) -> list[str]:
        """Those whose mirrors have to ask the replicas for the time."""
        signers = Counter(node.region for node in self.of("signer"))
        regions = dict.fromkeys(node.region for node in self.of("mirror"))
        return [each for each in regions if signers[each] <= len(self.of("authority")) // 2]

    def critical_region(self) -> str | None:
        """One that has a majority of the replicas, although the cluster has others."""
        replicas = Counter(node.region for node in self.of("authority"))
        region, most = replicas.most_common(1)[0]
        spread = len({node.region for node in self.nodes}) > 1
        return region if spread and most > replicas.total() // 2 else None

    def node(self, name: str, role: str | None = None) -> Node:
        among = self.of(role) if role else self.nodes
        for node in among:
            if node.name == name:
                return node
        known = ", ".join(node.name for node in among[:20])
        raise KeelError(f"there is no {role or 'node'} named {name!r}; there are {known}")

    def checked(self) -> "Topology":
        """This topology in its normal form. Raises KeelError if it could not work."""
        nodes = tuple(node.checked() for node in self.nodes)
        stores = checked_stores(self.stores)
        try:  # a topology that came from options has not met the fields' limits yet
            plain = msgspec.to_builtins(msgspec.structs.replace(self, nodes=nodes, stores=stores))
            topology = msgspec.convert(plain, Topology)
        except msgspec.ValidationError as error:
            raise KeelError(str(error)) from None
        for what, values in (
            ("name", [node.name.lower() for node in nodes]),
            ("address", [f"{node.host}:{node.port}" for node in nodes]),
        ):
            if repeated := [value for value, times in Counter(values).items() if times > 1]:
                raise KeelError(f"two nodes have the {what} {repeated[0]}")
        if (replicas := len(topology.of("authority"))) not in (1, 3, 5):
            raise KeelError(f"a cluster needs 1, 3 or 5 authority nodes, not {replicas}")
        if not topology.of("mirror"):
            raise KeelError("a cluster needs at least one mirror")
        signers = Counter(node.region for node in topology.of("signer"))
        if max(signers.values(), default=0) > MAX_SIGNERS:
            raise KeelError(f"a region can have at most {MAX_SIGNERS} signers")
        if bool(topology.of("intake")) != bool(topology.intake):
            raise KeelError("an intake node and an [intake] table need each other")
        if topology.intake:
            return msgspec.structs.replace(topology, intake=topology.intake.checked())
        return topology


class _StoresFile(Section, frozen=True):
    store: tuple[StoreConfig, ...]


def _checked_store(store: StoreConfig) -> StoreConfig:
    """No error quotes a value but the name: a key could be in the wrong place."""
    fields = msgspec.structs.asdict(store).items()
    texts = {name: value.strip() for name, value in fields if isinstance(value, str)}
    if not _NAME.fullmatch(name := texts["name"]):
        raise KeelError("a store's name takes letters, digits, '.', '_' and '-'")
    for field, pattern in (
        ("url", r"https?://([a-z0-9.-]+|\[[0-9a-f:]+\])(:\d{1,5})?/?"),
        ("region", ".+"),
        ("bucket", r"[\w.-]+"),
        ("access_key", "[!-~]+"),
        ("secret_key", ".+"),
        ("signing_region", "[a-z0-9]+(-[a-z0-9]+)*"),
        ("ca_file", "(/.+)?"),
    ):
        if not re.fullmatch(pattern, texts[field], re.IGNORECASE | re.ASCII):
            forms = {"url": "an http or https URL with a host alone", "ca_file": "an absolute path"}
            problem = f"must be {forms[field]}" if field in forms else "is empty or malformed"
            raise KeelError(f"the store {name}: {field.replace('_', '-')} {problem}")
    url = texts["url"].lower().rstrip("/")
    if url.startswith("http:") and not is_loopback(urlsplit(url).hostname or ""):
        raise KeelError(f"the store {name}: {url} is not on loopback, so it must use https")
    return msgspec.structs.replace(store, **texts | {"url": url, "region": texts["region"].lower()})


def checked_stores(given: Sequence[StoreConfig]) -> tuple[StoreConfig, ...]:
    """In their normal form. Raises KeelError if they could not work."""
    stores = tuple(map(_checked_store, given))
    for what, values in (
        ("name", {store.name.lower() for store in stores}),
        ("bucket", {store.place for store in stores}),
    ):
        if len(values) < len(stores):
            raise KeelError(f"two stores have the same {what}")
    if len({store.region for store in stores}) == 1:
        raise KeelError("the stores must be in at least two regions, so that one may be lost")
    return stores


def read_stores(path: Path) -> tuple[StoreConfig, ...]:
    stores = read_toml(path, _StoresFile).store
    try:
        return checked_stores(stores)
    except KeelError as error:
        raise KeelError(f"{path}: {error}") from None


def signers_for(replicas: int) -> int:
    """In each region: as many as a majority of the replicas, and a spare where they have one."""
    return min(replicas, replicas // 2 + 2)


def read_topology(path: Path) -> Topology:
    topology = read_toml(path, Topology)
    try:
        for node in topology.nodes:
            if node.dir and not node.dir.startswith("/"):
                raise KeelError(f"{node.name}: dir must be an absolute path")
        checked = topology.checked()
        if checked.intake:
            check_reserved(checked.intake.reserved)
            upstream_names(checked.intake)
        return checked
    except KeelError as error:
        raise KeelError(f"{path}: {error}") from None
