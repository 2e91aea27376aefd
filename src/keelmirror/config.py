"""Configuration files, for clients and for nodes, and the variables that override them."""

import os
import re
import sys
import time
from collections.abc import Mapping
from contextlib import suppress
from functools import cache, lru_cache
from hashlib import sha256
from ipaddress import ip_address
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar
from urllib.parse import urlsplit

import msgspec
import rtoml

from keelmirror.errors import KeelError, UsageError, inert
from keelmirror.home import home_of
from keelmirror.trust.tokens import IDENTITY_SOURCE, Grant, reading_token, token_id

# The lists that register them. Each has the folders `ecosystems/NAME` and `toolchains/NAME`.
UPSTREAM_ECOSYSTEMS = ("pypi", "npm", "maven", "golang", "cargo")
ECOSYSTEM_NAMES = (*UPSTREAM_ECOSYSTEMS, "generic", "oci")

MaxAge = Annotated[float, msgspec.Meta(ge=10, le=86400)]
Purpose = Literal["install", "inspect", "write"]
T = TypeVar("T")
# What follows the scheme: a login, a host with its port, and a path or a query.
_URL = re.compile(r"([^/?#\\\[\]]*@)?([\w.-]+|\[[\w:.%]+\])(:[0-9]*)?([/?][^#]*(#[^@]*)?)?")
_PLAIN_URL = re.compile(r"https?://[a-z0-9-]{1,63}(?:\.[a-z0-9-]{1,63})*(?::([0-9]{1,5}))?")

CACHE_BYTES = 20 << 30
SITE_PORTS = 8
LOCAL_FILE = Path(".keel/admin.toml")  # which `keel up` writes in the working folder

# Once a mirror has been added or removed, this setting in the catalog lists them all, as JSON.
CLUSTER_SETTINGS = "cluster"
MIRRORS_SETTING = "mirrors"
JOINED = "joined+"  # starts the name of a mirror that has joined by itself, as no other node's can
SIGNERS_SETTING = "signers"  # likewise
INTAKES_SETTING = "intakes"
# And this one has all the URLs of each replica that has moved, by name, with the present one last.
MOVES_SETTING = "moves"
Moves = dict[str, tuple[str, ...]]
DATE_SUFFIX = ".dated"  # after a setting's name: when it was decided, in milliseconds
KEEP_DELETED_SETTING = "keep-deleted"  # for how many seconds a deleted file's bytes stay
SECOND_PERSON_SETTING = "second-person"  # how much one token may revoke alone in a day, or null


class Section(
    msgspec.Struct, rename="kebab", forbid_unknown_fields=True, omit_defaults=True, frozen=True
):
    """A table of a TOML file."""


class Peer(Section, frozen=True):
    """Where a node is found."""

    url: str
    name: str = ""
    region: str = ""


class IntakeConfig(Section, frozen=True):
    """What an intake node takes, and from where."""

    upstreams: dict[str, str] = {}  # by ECOSYSTEM for the default one, or by ECOSYSTEM:NAME
    # By named upstream: the names that it has, each whole or ending in `*`. It is asked about no
    # others, and no other upstream is asked about these; not measured. Off since only the operator
    # knows them. Set it for every named upstream. See journal/which-names-an-upstream-has.md.
    upstream_names: dict[str, tuple[str, ...]] = {}
    # Holds known malware without a person; the gain was not measured. Off since only the operator
    # can say whose word may stop installs. Set it with any public upstream. See
    # journal/acting-on-others-word.md.
    feeds: tuple[str, ...] = ()  # of OSV advisories
    # Lets intake ask upstream for a private name that such a feed has made public, to stop its
    # namesake's copies; not measured. Off since the company's own feed looks the same. Set it for a
    # copy of a public feed. See journal/bugs/intake-open-feed-sends-private-name-upstream.md.
    public_feeds: tuple[str, ...] = ()  # further feeds. OSV's own count as public among `feeds` too
    # Keeps strangers' packages from the company's names before those are published; not measured.
    # Off since only the operator knows the prefixes. Set it with any public upstream. See
    # journal/one-source-for-each-project.md.
    reserved: tuple[str, ...] = ()  # `ECOSYSTEM/PREFIX`: never taken from upstream
    # Gives feeds time to name new malware; how much it catches was not measured. Off since it
    # delays fixes too, and refuses files with no date. Set it if releases can wait. It has no
    # journal entry.
    min_age: Annotated[float, msgspec.Meta(ge=0)] = 0  # seconds since a file's upload
    refresh: Annotated[float, msgspec.Meta(ge=0)] = 0  # seconds; 0 means max-age
    authorization: dict[str, str] = {}  # by an upstream's or a feed's URL: that header's value
    # Lets an upstream keep its files on another private host. Off so that a page cannot point
    # intake at the company's network. Set it for such a host. Nothing to measure, and no journal
    # entry.
    internal_hosts: tuple[str, ...] = ()  # that upstreams may link to, although not public
    changes: dict[str, str] = {}  # by upstream: its feed of changes, or "" for none
    # Sends only intake's outside calls through a proxy. Off since the environment's is usually
    # right. Set it where it is not. Nothing to measure, and no journal entry.
    proxy: str = ""  # for upstreams and feeds, instead of the environment's

    @property
    def ecosystems(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(name.partition(":")[0] for name in self.upstreams))

    def checked(self) -> "IntakeConfig":
        """This configuration in its normal form. Raises KeelError if it could not work."""
        sources = (f"{name}={url}" for name, url in self.upstreams.items())
        upstreams = dict(parse_upstream(source, "upstream") for source in sources)
        changes = {
            name.strip().lower(): url and base_url(url, "changes")
            for name, url in self.changes.items()
        }
        if unknown := changes.keys() - upstreams:
            raise KeelError(f"changes: there is no upstream {min(unknown)!r}")
        names = {key.strip().lower(): it for key, it in self.upstream_names.items() if it}
        if unknown := names.keys() - {it for it in upstreams if ":" in it}:
            raise KeelError(f"upstream-names: there is no named upstream {min(unknown)!r}")
        reserved = tuple(prefix.strip().lower() for prefix in self.reserved)
        for prefix in reserved:
            if not prefix.startswith(tuple(f"{name}/" for name in ECOSYSTEM_NAMES)):
                forms = _any_ecosystem("/PREFIX", ECOSYSTEM_NAMES)
                raise KeelError(f"reserved: {prefix!r} is not {forms}")
        public = tuple(base_url(url, "public-feeds") for url in self.public_feeds)
        return msgspec.structs.replace(
            self,
            upstreams=upstreams,
            upstream_names=names,
            feeds=tuple(dict.fromkeys((*(base_url(it, "feed") for it in self.feeds), *public))),
            public_feeds=public,
            reserved=reserved,
            changes=changes,
            proxy=self.proxy and base_url(self.proxy, "proxy"),
            authorization={base_url(u, "authorization"): v for u, v in self.authorization.items()},
        )


class StoreConfig(Section, frozen=True):
    """A bucket of an S3-compatible store."""

    name: str
    region: str  # in the nodes' terms: what it would be lost together with
    url: str
    bucket: str
    access_key: str
    secret_key: str
    signing_region: str = "us-east-1"  # in the store's own terms
    addressing: Literal["path", "virtual"] = "path"
    ca_file: str = ""  # PEM certificates on the replicas, instead of the public ones
    # Lets buckets at one address count as two regions. Off since they are usually on one server.
    # Set it where one address serves several, as Google's does.
    # See journal/bugs/store-two-buckets-one-server.md.
    many_regions: bool = False
    capacity: Annotated[int, msgspec.Meta(ge=0)] = 0  # in bytes, if it has a limit: for an alert

    @property
    def place(self) -> str:
        return f"{self.url}/{self.bucket}"

    @property
    def place_id(self) -> str:
        """For those who need not learn its address."""
        return sha256(self.place.encode()).hexdigest()[:16]

    def __repr__(self) -> str:
        return f"<the store {self.name}>"


class ClientConfig(Section, frozen=True):
    format: Literal[1]
    token: str  # a file may leave it out, and a job's identity is then shown
    root: str  # the text of a TUF root
    mirrors: tuple[Peer, ...]
    max_age: MaxAge = 90
    authorities: tuple[Peer, ...] = ()  # for writes only
    signed_in: str = ""  # from `keel login`, and in no file: a token whose rights to read count too
    # Installs go on while no mirror has the bytes; not measured. Off since a third party learns
    # what is installed, and listings then fall back on manifests, which lack what pnpm's trust
    # policy reads. Set it, or KEEL_SOURCES, where installs matter more. See
    # journal/passing-on-what-upstream-said.md.
    sources: tuple[tuple[str, str], ...] = ()  # an ecosystem and a third party's URL, for bytes
    # Spares a fresh machine its call for the signed time; not measured by itself. Off since a slow
    # clock then installs revoked files. Set it only where the clock is kept right by other means.
    # See journal/clocks.md.
    trust_clock: bool = False
    # Spares the round trip that finds the nearest region. Off since one file serves every machine.
    # Set it, or KEEL_REGION, behind a proxy that makes all regions seem equally near. See
    # journal/spreading-over-mirrors.md.
    region: str = ""  # whose mirrors to prefer, instead of the nearest
    # Gives a fixed choice of mirror. Off since all machines would take the first: 16 machines used
    # one mirror of four. Set it, or KEEL_MIRRORS, for a machine with a mirror of its own. See
    # journal/spreading-over-mirrors.md.
    keep_order: bool = False  # ask the mirrors as listed, instead of spreading over a region
    learn_mirrors: bool = True  # follow the catalog's additions and removals
    ca: str = ""  # PEM certificates to trust for nodes, instead of the system's
    cache_bytes: Annotated[int, msgspec.Meta(ge=0)] = CACHE_BYTES  # for all of KEEL_HOME
    # A host's users and containers download each file once. Off since whoever can enter the folder
    # can read the packages in it. Set it, or KEEL_SHARED_CACHE, on a host with several homes. See
    # journal/a-cache-for-the-host.md.
    shared_cache: str = ""
    shared_cache_bytes: Annotated[int, msgspec.Meta(ge=0)] = 0  # 0 means `cache_bytes`
    # Machines with the same name take large files from each other, so about one copy leaves the
    # mirrors. Off since it opens a port. Set it, or KEEL_SITE, where many machines share an
    # uplink. See journal/a-swarm-for-each-site.md.
    site: str = ""
    site_address: str = ""  # [HOST][:PORT]; by default its address towards the mirrors, and any
    site_upload_bytes: Annotated[int, msgspec.Meta(ge=1 << 20)] = 250_000_000  # a second
    # Lets builds that run as other users share one agent; not measured. Off since they then read
    # with this user's token. Set it where a build changes user. It has no journal entry.
    agent_users: tuple[int, ...] = ()  # ids of users that the agent serves, besides its own
    # Forbids `keel run --no-gate`. Off since a machine that cannot have the gate could then install
    # only by `keel install`. Set it where every machine can. See journal/the-gates-loop.md.
    require_gate: bool = False
    # Where the kernel gives no gate, as in gVisor and RHEL 8, commands run as under `--no-gate`.
    # Off since stopped code that is already there can then run. Set it for such machines. See
    # journal/bugs/run-needs-a-gate.md.
    optional_gate: bool = False
    # By the address of an index or a page of links, all the names that it has. While it is down,
    # other projects install. See journal/bugs/run-dead-extra-index-refuses-install.md.
    index_names: dict[str, tuple[str, ...]] = {}
    upstreams: tuple[str, ...] = ()  # the ecosystems in which an intake node brings what is missing
    intakes: tuple[Peer, ...] = ()  # for `keel status` and `keel review` only
    signers: tuple[Peer, ...] = ()  # for `keel status` only
    audiences: tuple[str, ...] = ()  # of the identity tokens that mirrors may be shown
    join_regions: tuple[str, ...] = ()  # in which to ask for a mirror that has joined


class Login(Section, frozen=True):
    """What `keel login` saves. It names the nodes that may be shown its token."""

    format: Literal[1]
    token: str
    expires: int  # by this machine's clock
    authorities: tuple[Peer, ...]
    intakes: tuple[Peer, ...]


class NodeConfig(Section, frozen=True):
    format: Literal[1]
    name: str
    url: str  # at which others reach it
    dir: str  # its data, and nothing else
    token: str  # that it shows to other nodes
    root: str  # the text of the first TUF root
    targets: str  # and of the first targets
    grants: dict[str, Grant]  # by token id
    authorities: tuple[Peer, ...]  # the same order on every node
    mirrors: tuple[Peer, ...] = ()
    intakes: tuple[Peer, ...] = ()
    # Without signers, a fresh machine's cold install took 114 ms against a warm one's 9 ms, and is
    # refused while the replicas are down. A topology has none until it names their machines. Add
    # them to each region of a fleet. See journal/time-from-nearby.md.
    signers: tuple[Peer, ...] = ()
    region: str = ""
    max_age: MaxAge = 90
    listen: str = ""  # HOST:PORT, if not those of `url`
    ca: str = ""
    certificate: str = ""  # a PEM file with this node's TLS certificate and key
    # A replica's, and the first a signer's too:
    keys: str = ""  # a folder of signing keys, each a *.key file with the seed in hex
    # On a lasting disk it spares `keel vouch` after a power cut; not measured. It is in memory by
    # default, since a marker that goes back with a snapshot lets an old disk vote. Move it only to
    # a disk that is never restored. See journal/recovery-without-a-person.md.
    marker_dir: str = "/dev/shm"  # of the evidence that `dir` is current; never restore it
    # At 30 TB, spares five replicas a disk of 40 TB each. Off since it needs buckets in two
    # regions. Set it, or `keel up --stores`, when the files outgrow a replica's disk. See
    # journal/object-stores.md.
    stores: tuple[StoreConfig, ...] = ()  # without any, every replica keeps every file
    # A mirror's:
    workers: int = 0  # 0 means one for each core
    cache_bytes: int = 100 << 30
    trail_bytes: Annotated[int, msgspec.Meta(ge=1 << 16)] = 2 << 30  # of who fetched what
    # An intake node's:
    intake: IntakeConfig | None = None


@lru_cache(1)  # a command reads its configuration for its early connection, and again later
def _parse_toml(text: str) -> dict[str, Any]:
    """With 120 mirrors, Python's own parser was a fifth of a cold install's CPU."""
    try:
        return rtoml.loads(text)
    except rtoml.TomlParsingError:  # whose text would quote the line, which may hold a token
        import tomllib

        return tomllib.loads(text)


def read_toml(path: Path, shape: type[T], **defaults: object) -> T:
    try:
        return msgspec.convert(defaults | _parse_toml(path.read_text("utf-8-sig")), shape)
    except OSError as error:
        raise KeelError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise KeelError(f"{path}: it is not UTF-8 text") from None
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise KeelError(f"{path}: {error}") from None


def user_home(env: Mapping[str, str]) -> Path:
    """In a container, a user may have neither HOME nor an account. The folder is then missing."""
    found = os.path.expanduser("~")
    return Path(env.get("HOME") or ("/nonexistent" if found == "~" else found))


def user_folder(env: Mapping[str, str], variable: str, default: str) -> Path:
    """One of the XDG base folders."""
    return Path(env.get(variable) or user_home(env) / default)


def _own_file(env: Mapping[str, str]) -> Path:
    folder = user_folder(env, "XDG_CONFIG_HOME", ".config")
    if not folder.is_absolute():  # it would be the working folder's
        folder = user_home(env) / ".config"
    return folder / "keel/client.toml"


def config_path(env: Mapping[str, str] = os.environ, cwd: Path = Path()) -> Path:
    """The file that says whom to trust. A working folder's counts only if the machine has none."""
    if named := env.get("KEEL_CONFIG"):
        return (cwd / named).absolute()
    own = _own_file(env)
    try:
        own.lstat()  # one that cannot be read is an error, and no reason to trust another
    except (FileNotFoundError, NotADirectoryError):
        if os.path.exists(local := cwd / LOCAL_FILE):  # a deleted folder has no absolute path
            return local.absolute()
    return own


def passed_over(env: Mapping[str, str] = os.environ, cwd: Path = Path()) -> str:
    """A line for the user, if the machine's configuration hides another cluster's in `cwd`."""
    local, path = cwd / LOCAL_FILE, config_path(env, cwd)
    if path != _own_file(env) or not os.path.exists(local):
        return ""
    if _operator_config(path, local.absolute()):
        return ""
    return inert(f"keel: using {path}, not {LOCAL_FILE}; KEEL_CONFIG={LOCAL_FILE} chooses that")


def _operator_config(own_file: Path, local: Path) -> ClientConfig | None:
    """The machine's configuration with the local file's right to write, if it is of the cluster
    that `keel up` runs in that folder.

    Any checkout can copy a cluster's root, so the evidence is the machine's secret token.
    """
    from keelmirror.wire.calls import address, is_loopback  # slow to import

    files = own_file, local.with_name("client.toml"), local
    if any(map(os.path.islink, files[1:])):  # which may lead to the machine's own file
        return None
    try:
        own, client, admin = (read_toml(path, ClientConfig) for path in files)
        hosts = [address(peer.url).hostname or "" for peer in admin.authorities + admin.intakes]
    except KeelError:
        return None
    if own.token not in (client.token, admin.token) or not all(map(is_loopback, hosts)):
        return None
    return msgspec.structs.replace(
        own, token=admin.token, authorities=admin.authorities, intakes=admin.intakes
    )


def login_path(config: ClientConfig, env: Mapping[str, str] = os.environ) -> Path:
    """Not in KEEL_HOME, which is often saved as a cache."""
    cluster = config.root if config.token.startswith(IDENTITY_SOURCE) else config.token
    return _own_file(env).with_name("logins") / f"{token_id(cluster)[:32]}.toml"


def earlier_login_path(latest: Path, identity: str) -> Path:
    """Where a sign-in goes, by its token's id, once another is the user's latest."""
    return latest.with_suffix(f".{identity[:32]}.earlier")


def own_login_path(latest: Path, env: Mapping[str, str] = os.environ) -> Path:
    """It has the token's id of the last sign-in that was made with this KEEL_HOME."""
    home = token_id(ascii(os.path.realpath(home_of(env))))[:32]
    return login_homes(latest.parent) / f"{latest.stem}.{home}"


def login_homes(logins: Path) -> Path:
    return logins.with_name("login-homes")


def _chosen_login(latest: Path, env: Mapping[str, str]) -> Login:
    """Jobs that share a user are told apart by their KEEL_HOME."""
    login = read_toml(latest, Login)  # first, since it is kept as an earlier one before it goes
    with suppress(FileNotFoundError, ValueError):
        identity = own_login_path(latest, env).read_text()
        own = earlier_login_path(latest, identity)
        if identity != token_id(login.token) and os.path.exists(own):
            return read_toml(own, Login)
    return login


def _signed_in(config: ClientConfig, env: Mapping[str, str]) -> ClientConfig | None:
    if not os.path.exists(path := login_path(config, env)):
        return None
    if (login := _chosen_login(path, env)).expires <= time.time():
        _tell_once("keel: your sign-in has ended: run `keel login` again, or `keel logout`")
        return None
    return msgspec.structs.replace(
        config, token=login.token, authorities=login.authorities, intakes=login.intakes
    )


def _with_rights_of_login(config: ClientConfig, env: Mapping[str, str]) -> ClientConfig:
    """The machine's token stays, since it may have rights that the person lacks."""
    if not config.token.startswith(IDENTITY_SOURCE) and os.path.exists(
        at := login_path(config, env)
    ):
        with suppress(KeelError):  # installs do not depend on it
            if (login := _chosen_login(at, env)).expires > time.time():
                return msgspec.structs.replace(config, signed_in=reading_token(login.token))
    return config


def home_path() -> Path:
    return Path(os.environ.get("KEEL_HOME") or home_of(os.environ)).absolute()


@lru_cache(1024)
def base_url(text: str, where: str) -> str:
    scheme, _, rest = text.strip().partition("://")
    if scheme.lower() not in ("http", "https") or not rest.strip("/"):
        raise KeelError(f"{where}: {_without_login(text)!r} is not an http or https URL")
    url = f"{scheme.lower()}://{rest.rstrip('/')}"
    if not _URL.fullmatch(rest) or not _has_host(url):
        advice = (
            ": write /, ?, #, [, ], \\ and % in a password as %2F, %3F, %23, %5B, %5D, %5C and %25"
        )
        raise KeelError(
            f"{where}: cannot use its address: {_without_login(url)!r} has no valid host and port"
            + advice * ("@" in rest)
        )
    return url


def _has_host(url: str) -> bool:
    if plain := _PLAIN_URL.fullmatch(url):  # a fleet's 120 would otherwise take 1.5 ms
        return 0 < int(plain[1] or 1) <= 65535
    try:
        parts = urlsplit(url)
        return bool(parts.hostname and parts.hostname.encode("idna") and parts.port != 0)
    except ValueError:
        return False


def _without_login(url: str) -> str:
    return re.sub(r"(://|^(?!.*://)).*@", r"\1...@", url.strip(), count=1, flags=re.S)


def _any_ecosystem(rest: str, names: tuple[str, ...] = UPSTREAM_ECOSYSTEMS) -> str:
    return " or ".join(name + rest for name in names)


def parse_source(text: str, where: str) -> tuple[str, str]:
    """The two parts of `ECOSYSTEM=URL`."""
    name, _, url = text.partition("=")
    if (name := name.strip().lower()) not in UPSTREAM_ECOSYSTEMS:
        raise KeelError(f"{where}: {_without_login(text)!r} is not {_any_ecosystem('=URL')}")
    return name, base_url(url, where)


def parse_upstream(text: str, where: str) -> tuple[str, str]:
    """As `parse_source`, where the ecosystem may have `:NAME` after it."""
    key, _, url = text.partition("=")
    kind, colon, name = key.strip().lower().partition(":")
    if kind == "oci":
        if not (url and re.fullmatch(r"[a-z0-9]+((\.|-+)[a-z0-9]+)*(:[0-9]{1,5})?", name)):
            raise KeelError(f"{where}: name a registry of images as oci:HOST=URL")
        return f"{kind}:{name}", base_url(url, where)
    if not re.fullmatch(r"(:[a-z0-9][a-z0-9._-]{0,63})?", colon + name):
        raise KeelError(f"{where}: {name!r} is no name of letters, digits, dots and dashes")
    kind, url = parse_source(f"{kind}={url}" if url else text, where)
    return kind + colon + name, url


def site_address(text: str) -> tuple[str, range]:
    """The host, if any, and the ports to try: each process of a machine needs its own."""
    try:
        parts = urlsplit(f"//{text}")
        host, port = parts.hostname or "", parts.port
        if parts.netloc != text or "@" in text or (host and ip_address(host).is_unspecified):
            raise ValueError
        if port is None or 1024 <= port <= 65536 - SITE_PORTS:
            return host, range(port, port + SITE_PORTS) if port else range(1)
    except ValueError:
        pass
    raise UsageError(
        f"KEEL_SITE_ADDRESS is {text!r}, which is not IP, :PORT or IP:PORT, with an address of"
        f" this machine and a port from 1024 to {65536 - SITE_PORTS}"
    )


def placeholder_origins(env: Mapping[str, str]) -> list[str]:
    urls = [base_url(it, "KEEL_PLACEHOLDERS") for it in _listed(env, "KEEL_PLACEHOLDERS")]
    if any(urlsplit(it).path for it in urls):  # which would seem to spare the host's other indexes
        raise UsageError("KEEL_PLACEHOLDERS takes whole origins, as in https://empty.example")
    return urls


def _listed(env: Mapping[str, str], variable: str) -> list[str]:
    return [item for item in env.get(variable, "").split(",") if item.strip()]


def _read_client_config(path: Path, env: Mapping[str, str]) -> ClientConfig:
    if not path.exists():
        raise KeelError(
            f"no configuration at {path}: set KEEL_CONFIG, or start a cluster with `keel up`"
        )
    if (config := read_toml(path, ClientConfig, token="")).token:
        return config
    from keelmirror.wire.identity import Identity

    login = login_path(msgspec.structs.replace(config, token=IDENTITY_SOURCE), env).absolute()
    identity = Identity.of(config.audiences, env, str(login))
    return msgspec.structs.replace(config, token=identity.as_token())


@cache
def _tell_once(line: str) -> None:
    print(line, file=sys.stderr)


def _choose(env: Mapping[str, str], purpose: Purpose) -> ClientConfig:
    path, named = config_path(env), env.get("KEEL_CONFIG")
    if line := passed_over(env):
        if purpose == "write" and not named:
            raise UsageError(
                f"nothing was done: {LOCAL_FILE} and this machine's configuration may be of "
                f"different clusters\nset KEEL_CONFIG to the one you mean: {LOCAL_FILE} or {path}"
            )
        _tell_once(line)
    config = _read_client_config(path, env)
    if purpose == "install":
        return config
    operator = None if line or named else _operator_config(path, LOCAL_FILE)
    return _signed_in(config, env) or operator or config


def load_client_config(
    path: Path | None = None, env: Mapping[str, str] = os.environ, *, to: Purpose = "install"
) -> ClientConfig:
    """The client's configuration, with KEEL_MIRRORS, KEEL_REGION and KEEL_SOURCES applied.

    Where the working folder has another cluster than the machine, and nothing says which is meant,
    a write is refused. Other commands use the machine's, and say so on stderr.
    """
    config = _read_client_config(path, env) if path else _choose(env, to)
    config = _with_rights_of_login(config, env) if to == "install" else config
    path = path or config_path(env)
    known = {
        (url := base_url(peer.url, str(path))): Peer(url, peer.name, peer.region)
        for peer in config.mirrors
    }
    urls = [base_url(item, "KEEL_MIRRORS") for item in _listed(env, "KEEL_MIRRORS")] or known
    sources = tuple(parse_source(item, "KEEL_SOURCES") for item in _listed(env, "KEEL_SOURCES"))
    placeholder_origins(env)  # the agent reads it from each command
    mirrors = tuple(known.get(url, Peer(url)) for url in dict.fromkeys(urls))
    if not mirrors:
        raise KeelError(f"{path} names no mirror")
    listed = bool(_listed(env, "KEEL_MIRRORS"))
    region = env.get("KEEL_REGION", "").strip() or config.region
    regions = sorted({peer.region.casefold() for peer in known.values()})
    if region and region.casefold() not in regions:
        _tell_once(inert(f"keel: no mirror is in {region}, only in: {', '.join(regions)}"))
        region = ""
    site = (env.get("KEEL_SITE", "").strip() or config.site.strip()).casefold()
    if len(site) > 255 or not site.isprintable():
        raise UsageError("KEEL_SITE must be a name of at most 255 printable characters")
    site_address(address := env.get("KEEL_SITE_ADDRESS", "").strip() or config.site_address)
    shared = env.get("KEEL_SHARED_CACHE") or (
        config.shared_cache and path.parent / config.shared_cache
    )
    return msgspec.structs.replace(
        config,
        mirrors=mirrors,
        sources=sources or config.sources,
        region=region,
        site=site,
        site_address=address,
        shared_cache=os.path.abspath(shared) if shared else "",
        keep_order=config.keep_order or listed,
        learn_mirrors=config.learn_mirrors and not listed,
    )


def load_node_config(path: Path) -> NodeConfig:
    """A node's configuration. Relative paths in it start from its own folder."""
    config = read_toml(path, NodeConfig)
    paths = {
        name: os.path.normpath(path.resolve().parent / value)
        for name in ("dir", "certificate", "keys", "marker_dir")
        if (value := getattr(config, name)) and not os.path.isabs(value)
    }
    return msgspec.structs.replace(config, **paths)
