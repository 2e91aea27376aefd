"""The HTTP server of any node: tokens, health, metrics, TLS, and its life as a process."""

import asyncio
import faulthandler
import shutil
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import lmdb
import msgspec
from aiohttp import web
from yarl import URL

from keelmirror import __version__
from keelmirror.config import CLUSTER_SETTINGS, JOINED, MIRRORS_SETTING, NodeConfig, Peer
from keelmirror.disk import locked, make_folders
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import BadAnswer, Damaged, Forbidden, KeelError
from keelmirror.node import data_folder, exporter, metrics
from keelmirror.node.acceptor import Acceptor
from keelmirror.node.connections import ConnectionTable, connection_of
from keelmirror.node.identities import Identities, KeyMayBeNew
from keelmirror.node.long_answers import stream_from
from keelmirror.node.open_answers import JUDGE_SECONDS, OpenAnswers
from keelmirror.node.private_names import opened, secrets_of
from keelmirror.node.process import run_until_signal
from keelmirror.node.restrictions import access_of, redacted, require_prefix, with_rights
from keelmirror.node.signed_catalog import SignedCatalog, crash_file
from keelmirror.node.starvation import StretchingLoop
from keelmirror.node.tls import Loop
from keelmirror.node.watchdog import watch_loop
from keelmirror.trust.policy import SIGN_IN_SETTING, read_policy
from keelmirror.trust.tokens import (
    LOGIN_SETTINGS,
    NO_TOKEN,
    SIGNED_IN_HEADER,
    TOKEN_SETTINGS,
    Grant,
    Scope,
    auditing_token,
    id_in,
    is_identity,
    login_slot,
    narrowed,
    read_logins,
    token_id,
)
from keelmirror.verify import beats
from keelmirror.wire import incidents, messages
from keelmirror.wire.calls import is_loopback
from keelmirror.wire.deleting import PROJECTS, Below
from keelmirror.wire.hints import Hint
from keelmirror.wire.joining import JOINED_SETTING, read_joined
from keelmirror.wire.messages import Known, Status, decode, encode

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

GRANT = web.RequestKey("grant", Grant)
MAX_REQUEST_BYTES = 1 << 20
REQUEST_SECONDS = 30
FULL_BYTES = 1 << 20  # a disk with less to spare is full


def grant_of(signed_catalog: SignedCatalog, token: str, known_id: str = "") -> Grant | None:
    """What a token may do now, or None if it is unknown or withdrawn."""
    identity = signed_catalog.membership.sessions.get(shown := known_id or token_id(token), shown)
    setting = (view := signed_catalog.view()).setting(TOKEN_SETTINGS, identity)
    grant = msgspec.json.decode(setting, type=Grant) if setting else None
    grant = signed_catalog.membership.grant(view, identity) or grant
    grant = grant or signed_catalog.config.grants.get(identity)
    if not grant:
        grant = read_logins(view.setting(LOGIN_SETTINGS, login_slot(identity))).get(identity)
        grant = grant and opened(secrets_of(view), grant)
        if grant and "revoke" in grant.scopes and grant.stops is None:
            people = read_policy(view.setting(CLUSTER_SETTINGS, SIGN_IN_SETTING)).people
            grant = people.limited(grant) if people else None
    if not grant and (
        it := read_joined(view.setting(CLUSTER_SETTINGS, JOINED_SETTING)).get(identity)
    ):
        grant = Grant(f"node:{it.peer.name}", ("read", "node"))
    if not (grant and grant.scopes) or _has_expired(signed_catalog, grant):
        return None
    if "replica" in grant.scopes and identity == shown:
        token = auditing_token(token)  # a machine that was stolen under 0.4.0 has seen the whole
    return narrowed(with_rights(view, identity, grant), token)


def _has_expired(signed_catalog: SignedCatalog, grant: Grant) -> bool:
    return bool(grant.expires) and grant.expires <= signed_catalog.now()


def bearer_token(request: web.Request) -> str:
    kind, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if kind.lower() == "bearer" else ""


def unauthorized(cause: str = NO_TOKEN) -> web.HTTPUnauthorized:
    challenge = {"WWW-Authenticate": "Bearer"}
    return web.HTTPUnauthorized(text=cause, headers=challenge)


def mirrors_of(signed_catalog: SignedCatalog) -> tuple[Peer, ...]:
    setting = signed_catalog.view().setting(CLUSTER_SETTINGS, MIRRORS_SETTING)
    return (
        msgspec.json.decode(setting, type=tuple[Peer, ...])
        if setting
        else signed_catalog.config.mirrors
    )


class Server:
    """Every route but health needs a token, and most need the node to have caught up."""

    def __init__(
        self, signed_catalog: SignedCatalog, role: str, serving: Callable[[], bool]
    ) -> None:
        self.signed_catalog, self.role, self.serving = signed_catalog, role, serving
        self.describe: Callable[[Status], None] = lambda status: None  # adds the role's own part
        self.hint: Callable[[], Hint | None] | None = None  # a mirror's, for callers without UDP
        self.occupied: Callable[[], bool] = lambda: False  # as Acceptor takes it
        self.acceptor: Acceptor | None = None
        self.connections = ConnectionTable()
        self._certificate_expires = 0
        self._granted_at: object = None  # the record of the version at which these were valid
        self._told: object = None  # and what other nodes had said of tokens by then
        self._grants: dict[str, Grant] = {}
        self._identities = Identities(signed_catalog)
        self._open = OpenAnswers[tuple[str, Grant]]()
        self._routes: set[tuple[str, str]] = set()
        self.app = web.Application(client_max_size=MAX_REQUEST_BYTES)
        self.app.router.add_get("/healthz", self._health)
        self.route("GET", "/metrics", "read", self._metrics, always=True)
        self.route("GET", messages.STATUS, "read", self._status, always=True)
        self.route("GET", incidents.MEMBERS, "read", self._mirrors)
        self.route("GET", incidents.WHOAMI, None, self._whoami)
        self.route("POST", PROJECTS, "read", self._projects)

    def _awaits_listing(self) -> bool:
        """`keel who` and `--wait` ask only listed mirrors, so no other may serve a machine."""
        if not (name := self.signed_catalog.config.name).startswith(JOINED):
            return False
        joined = read_joined(self.signed_catalog.view().setting(CLUSTER_SETTINGS, JOINED_SETTING))
        return any(it.state == "starting" and it.peer.name == name for it in joined.values())

    def route(
        self,
        method: str,
        path: str,
        scope: Scope | None,
        handler: Handler,
        *,
        always: bool = False,
        catch_up: Callable[[], Awaitable[None]] | None = None,
        first: Callable[[web.Request], Awaitable[None]] | None = None,
    ) -> None:
        """Add a route. With no scope any valid token gets in, and the handler looks at GRANT.

        `catch_up` runs before a token is called unknown, and raises if it may only be too new.
        `first` runs before any token is judged, and raises if this node cannot judge one.
        """

        async def guarded(request: web.Request) -> web.StreamResponse:
            if (token := bearer_token(request)) and first:
                await first(request)
            if token and not (always or self.serving()):  # it may not know the token yet
                raise web.HTTPServiceUnavailable(text=messages.CATCHING_UP)
            if (grant := self._grant(token)) is None and catch_up:
                await catch_up()
                grant = self._grant(token)
            if grant is None and path in messages.TELL_TIME and (identity := id_in(token)):
                grant = grant_of(self.signed_catalog, token, identity)
                grant = grant or self._identities.time_asker(identity)
            if grant is None and token and self.role == "mirror" and not self.serving():
                raise web.HTTPServiceUnavailable(text=messages.CATCHING_UP)
            if grant is None:
                raise unauthorized()
            connection_of(request).serving()
            if scope and scope not in grant.scopes:
                raise web.HTTPForbidden(text=f"this token lacks the scope {scope}")
            if scope == "read" and not always and self._awaits_listing():
                raise web.HTTPServiceUnavailable(text="the leader has not listed this mirror yet")
            if (person := request.headers.get(SIGNED_IN_HEADER)) and not is_identity(person):
                grant = grant.with_reads_of(self._grant(person))
            request[GRANT] = grant
            try:
                return await handler(request)
            except web.HTTPServiceUnavailable as busy:
                # Raised, it would leave a cycle to collect, when there is least time for that.
                return web.Response(status=busy.status, text=busy.text, headers=busy.headers)
            except web.HTTPException as refusal:
                # aiohttp keeps it as the response, and its frames would pin a view of the catalog.
                raise refusal.with_traceback(None) from None
            except ConnectionError:  # the caller has gone
                raise web.HTTPRequestTimeout from None

        async def counted(request: web.Request) -> web.StreamResponse:
            try:
                response = await guarded(request)
            except web.HTTPException as refusal:
                metrics.note_status(refusal.status)
                raise
            metrics.note_status(response.status)
            return response

        assert (method, path) not in self._routes  # aiohttp would silently take the first
        self._routes.add((method, path))
        self.app.router.add_route(method, path, guarded if scope == "node" else counted)

    def _grant(self, token: str) -> Grant | None:
        if is_identity(token):
            return self._job_grant(token)
        record, told = self.signed_catalog.view().record, self.signed_catalog.membership.told
        if record is not self._granted_at or told is not self._told:
            self._granted_at, self._told, self._grants = record, told, {}
        grant = self._grants.get(token) or grant_of(self.signed_catalog, token)
        if grant and not grant.expires:
            self._grants[token] = grant
        return grant

    def _job_grant(self, token: str) -> Grant:
        try:
            return self._identities.grant(token)
        except Forbidden as error:  # whose frames may pin a view of the catalog
            cause, may_pass = str(error), isinstance(error, KeyMayBeNew)
        if may_pass:
            raise web.HTTPServiceUnavailable(text=cause, headers={"Retry-After": "1"})
        raise unauthorized(cause)

    def present_grant(self, token: str) -> Grant | None:
        if not is_identity(token):
            return grant_of(self.signed_catalog, token)
        with suppress(Forbidden):
            return self._identities.grant(token)
        return None

    def while_allowed(self, handler: Handler) -> Handler:
        """For an answer that may take long: it is cut once its token's grant has changed."""

        async def watched(request: web.Request) -> web.StreamResponse:
            tokens = f"{bearer_token(request)}\n{request.headers.get(SIGNED_IN_HEADER, '')}"
            with self._open.answering((tokens, request[GRANT]), request):
                return await handler(request)

        return watched

    async def _follow_catalog(self) -> None:
        """Follow replicas that move, and cut the streams of withdrawn tokens."""
        while True:
            with suppress(Damaged, lmdb.Error, OSError):  # the node's other work reports those
                self.signed_catalog.membership.follow(self.signed_catalog.view())
                self._identities.follow()
                for tokens, grant in self._open.admitted():
                    token, _, person = tokens.partition("\n")
                    if (present := self.present_grant(token)) and person:
                        present = present.with_reads_of(grant_of(self.signed_catalog, person))
                    if not grant.is_kept_by(present):
                        self._open.cut((tokens, grant))
                        self._grants.pop(token, None)
            await asyncio.sleep(JUDGE_SECONDS)

    def status(self) -> Status:
        config, beat = self.signed_catalog.config, self.signed_catalog.beat
        index, dated = (beat.says.index, beat.says.dated) if beat else (0, 0)
        version, expires = self.signed_catalog.view().version, self.signed_catalog.root().expires_ms
        status = Status(
            config.name, self.role, config.region, self.serving(), version, index, dated, expires
        )
        status.software, status.old_watchers = __version__, metrics.OLD_WATCHERS.total()
        status.format = view.format if len(view := self.signed_catalog.view()) else 0
        status.certificate_expires = self._certificate_expires
        if shutil.disk_usage(config.dir).free < FULL_BYTES:
            status.warnings.append(f"its disk is full: make room in {config.dir}")
        self.describe(status)
        return status

    async def _projects(self, request: web.Request) -> web.StreamResponse:
        below, folder = await read_message(request, Below), self.signed_catalog.catalog.folder
        access = require_prefix(self.signed_catalog.view(), request[GRANT], below.prefix)
        return await stream_from(request, "keelmirror.node.usage", (below, access), folder)

    async def _unknown(self, request: web.Request) -> web.Response:
        raise web.HTTPNotFound

    async def _health(self, request: web.Request) -> web.Response:
        if not self.serving():
            raise web.HTTPServiceUnavailable(text="catching up\n")
        return web.Response(text="ok\n")

    async def _status(self, request: web.Request) -> web.Response:
        status, access = self.status(), access_of(self.signed_catalog.view(), request[GRANT])
        status.warnings = redacted(access, status.warnings)
        return web.Response(body=msgspec.json.encode(status), content_type="application/json")

    async def _mirrors(self, request: web.Request) -> web.Response:
        return web.Response(body=encode(mirrors_of(self.signed_catalog)))

    async def _whoami(self, request: web.Request) -> web.Response:
        return web.Response(text=request[GRANT].name)

    async def _metrics(self, request: web.Request) -> web.Response:
        body = exporter.figures(self.signed_catalog, self.status())
        return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4"})

    @asynccontextmanager
    async def listening(self, *, shared: bool = False) -> AsyncIterator[None]:
        """Accept connections. With `shared`, this node's other processes use the same port."""
        config = self.signed_catalog.config
        # Last, so that it shadows nothing. Without a token, even "not found" is not said.
        self.route("*", "/{unknown:.*}", None, self._unknown, always=True)
        async with listening(
            config,
            self.app,
            self.connections,
            shared=shared,
            hint=self.hint,
            occupied=self.occupied,
        ) as self.acceptor:
            self._certificate_expires = certificate_expiry(config)
            cutting = asyncio.create_task(self._follow_catalog())
            try:
                yield
            finally:
                cutting.cancel()


@asynccontextmanager
async def listening(
    config: NodeConfig,
    app: web.Application,
    connections: ConnectionTable,
    *,
    shared: bool = False,
    hint: Callable[[], Hint | None] | None = None,
    occupied: Callable[[], bool] = lambda: False,
) -> AsyncIterator[Acceptor]:
    address = URL(f"//{config.listen}" if config.listen else config.url)
    host, tls = address.host or "", None
    if config.certificate:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.num_tickets = 0  # no client resumes a session, and making them slows a handshake
        try:
            tls.load_cert_chain(config.certificate)
        except OSError as error:
            raise KeelError(f"cannot use {config.certificate}: {error.strerror}") from None
    elif not is_loopback(host):
        raise KeelError(f"{config.name} would listen on {host}: off loopback it needs TLS")
    runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.1)
    await runner.setup()
    assert runner.server
    acceptor = Acceptor(runner.server, connections, tls, hint, occupied)
    renewing = asyncio.create_task(_take_renewals(config, tls))
    try:
        try:
            acceptor.listen(host, address.port or (443 if tls else 80), shared=shared)
        except OSError as error:
            raise KeelError(f"{config.name} cannot listen: {error.strerror}") from None
        yield acceptor
    finally:
        renewing.cancel()
        acceptor.close()
        await runner.cleanup()


async def _take_renewals(config: NodeConfig, tls: ssl.SSLContext | None) -> None:
    """A joined mirror's main process replaces the file every hour."""
    while tls and config.name.startswith(JOINED):
        await asyncio.sleep(min(config.max_age, 90))
        # By descriptor, so that the certificate and the key are read from one version of the file.
        with suppress(OSError), open(config.certificate, "rb") as file:
            tls.load_cert_chain(f"/proc/self/fd/{file.fileno()}")


def certificate_expiry(config: NodeConfig) -> int:
    """In milliseconds since 1970, or 0 without TLS, and for a node that renews it by itself."""
    if not config.certificate or config.name.startswith(JOINED):
        return 0
    from cryptography import x509  # slow to import, and only needed with TLS

    end = x509.load_pem_x509_certificate(Path(config.certificate).read_bytes()).not_valid_after_utc
    return int(end.timestamp() * 1000)


async def read_body(request: web.Request, limit: int | None = None) -> bytes:
    try:
        async with asyncio.timeout(REQUEST_SECONDS):
            with connection_of(request).waiting():
                return await (request.clone(client_max_size=limit) if limit else request).read()
    except TimeoutError:
        raise web.HTTPRequestTimeout from None


async def _read_steadily(request: web.Request, limit: int) -> bytes:
    body = bytearray()
    try:
        async with asyncio.timeout(REQUEST_SECONDS) as timeout:
            with connection_of(request).waiting():
                while part := await request.content.readany():
                    body += part
                    if len(body) > limit:
                        raise web.HTTPRequestEntityTooLarge(limit, len(body))
                    timeout.reschedule(asyncio.get_running_loop().time() + REQUEST_SECONDS)
    except TimeoutError:
        raise web.HTTPRequestTimeout from None
    return bytes(body)


async def read_message(
    request: web.Request, shape: type[T], limit: int | None = None, *, steady: bool = False
) -> T:
    """A `steady` one may take any time, as long as it keeps coming."""
    try:
        body = _read_steadily(request, limit) if steady and limit else read_body(request, limit)
        return decode(await body, shape)
    except BadAnswer as error:
        raise web.HTTPBadRequest(text=str(error)) from None


def require_format(signed_catalog: SignedCatalog, known: Known) -> None:
    """Tell a client or a follower that is too old so. It could not verify the beat anyway."""
    if signed_catalog.beat and known.reads < signed_catalog.beat.says.format:
        raise web.HTTPUpgradeRequired(
            text=beats.too_old(known.reads, signed_catalog.beat.says.format)
        )


def require_pruning(request: web.Request) -> None:
    if {"prune", "delete", "admin"}.isdisjoint((grant := request[GRANT]).scopes):
        raise web.HTTPForbidden(text=f"the token of {grant.name} lacks the scope delete")


def read_targets(texts: list[str]) -> list[Target]:
    try:
        return [parse_target(text) for text in texts]
    except KeelError as error:
        raise web.HTTPBadRequest(text=str(error)) from None


def reply(message: msgspec.Struct) -> web.Response:
    return web.Response(body=encode(message), content_type="application/msgpack")


async def start_stream(request: web.Request) -> web.StreamResponse:
    response = web.StreamResponse()
    await response.prepare(request)
    return response


@contextmanager
def sole_use(config: NodeConfig, refusal: str) -> Iterator[None]:
    """Hold a node's data folder, or fail with `refusal` if another process does.

    It also fails on another cluster's.
    """
    make_folders(Path(config.dir))
    with ExitStack() as stack:
        try:
            stack.enter_context(locked(Path(config.dir) / "lock", wait=False))
        except BlockingIOError:
            raise KeelError(refusal) from None
        data_folder.is_labelled(config)
        yield


def run_node(
    config: NodeConfig, role: str, main: Callable[[NodeConfig], Coroutine[Any, Any, None]]
) -> None:
    """Run a node until SIGTERM or SIGINT, as the only user of its data folder."""

    async def watched() -> None:
        watch_loop()
        await main(config)

    refusal = f"{config.name} is already running on {config.dir}"
    with sole_use(config, refusal), ExitStack() as stack:
        faulthandler.enable(stack.enter_context(crash_file(config).open("a")), all_threads=False)
        stack.callback(faulthandler.disable)
        loop = StretchingLoop if role in ("mirror", "signer") else Loop
        run_until_signal(watched(), lambda: loop(config.ca))
