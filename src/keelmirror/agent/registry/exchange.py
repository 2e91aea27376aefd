"""What the agent does for an ecosystem's route, in answer to one request."""

import asyncio
import hashlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from pathlib import Path
from urllib.parse import urljoin

from aiohttp import web

from keelmirror.agent.base.addresses import Witness, address_of, is_below
from keelmirror.agent.base.callers import CALLER, Process, ProxyCaller
from keelmirror.agent.indexes.indexes import Offered
from keelmirror.agent.indexes.listings import page_of, unlisted
from keelmirror.agent.indexes.work_ahead import limit_admissions
from keelmirror.agent.registry.files import read_metadata, serve_file, serve_metadata
from keelmirror.agent.registry.requests import REMOTE, REMOTE_CALLER, SERVICE, token_of
from keelmirror.client.client import Client
from keelmirror.client.lost import is_lost
from keelmirror.config import placeholder_origins
from keelmirror.containers.known import remember_served
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.listing import Listing
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.run.installers import PUBLIC_REGISTRIES
from keelmirror.run.sources import ecosystem_sources
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import unsafe
from keelmirror.toolchains.registry.interface import REVALIDATE, PassOn, Problem, Publisher
from keelmirror.verify.leaves import Entry, Project
from keelmirror.verify.verdict import is_stopped
from keelmirror.wire.queries import MAX_SUBJECTS, UpstreamQuery


def origin_of(request: web.Request) -> str:
    # Of an absolute URL, aiohttp's own `scheme` and `host` give neither the scheme nor the port.
    scheme = "https" if request.raw_path.startswith("https:") else request.scheme
    callers = request.headers.get("X-Forwarded-Proto", "").partition(",")[0]  # each proxy adds one
    if request.get(REMOTE) and callers.strip().lower() == "https":
        scheme = "https"  # a proxy before the gateway has ended the TLS
    host = request.headers.get("Host", request.host).replace(".:", ":").removesuffix(".")
    return f"{scheme}://{host}"


def url_of(request: web.Request) -> str:
    """For a file's metadata, that of the file."""
    return origin_of(request) + request.rel_url.raw_path.removesuffix(".metadata")


def can_pass_on(request: web.Request) -> bool:
    """Only for a command under keel, or the agent would be an open proxy."""
    caller = CALLER.get()
    return bool(request.url.host not in PUBLIC_REGISTRIES and caller and caller.env)


@dataclass
class AgentExchange:
    """Implements `machine.registry.Exchange`."""

    request: web.Request
    ecosystem: str
    parts: dict[str, str]
    base: str = "/"
    own: bool = False  # it is addressed to the agent itself
    sure: bool = False
    guessed: bool = False
    only_stops: bool = False  # its host is no registry, and has the last word on any other file

    def __post_init__(self) -> None:
        self.base = origin_of(self.request) + self.base
        self._service = self.request[SERVICE]
        self._login = self.request.headers.get("Authorization", "")

    @property
    def client(self) -> Client:
        return self._service.client

    @property
    def home(self) -> Path:
        return self._service.home

    @property
    def can_pass_on(self) -> bool:
        return not self.own and can_pass_on(self.request)

    @property
    def is_from_installer(self) -> bool:
        if (caller := CALLER.get()) and caller.embeds_installer:
            return self.ecosystem == "pypi"
        if not (caller and caller.wants_only_packages and caller.process):
            return False
        return bool((it := caller.process.installer) and it.ecosystem == self.ecosystem)

    def has_uploaded_here(self) -> bool:
        pid = caller.process.pid if (caller := CALLER.get()) and caller.process else 0
        folder = url_of(self.request).rpartition("/")[0]
        return any(by == pid and is_below(it, folder) for by, it in self._service.addresses.uploads)

    async def is_at_upstream(self) -> bool:
        upstreams = await self._service.client.upstream.addresses()
        address = address_of(url_of(self.request))
        return any(it.ecosystem == self.ecosystem and is_below(address, it.url) for it in upstreams)

    def project(self, name: str) -> Target:
        try:
            return Target(self.ecosystem, ecosystem(self.ecosystem).normalize(name))
        except KeelError as error:
            raise Problem(404, str(error)) from None

    async def require_readable(self, *targets: Target) -> None:
        if caller := self.request.get(REMOTE_CALLER):
            await caller.require(targets, self.client.link.rights)

    async def is_restricted(self, project: Target) -> bool:
        if not self.client.link.rights.rules:
            return False
        return any(it.is_restricted for it in await self.verdicts([project]))

    async def _offered(self, project: Target) -> Offered:
        """The part `index` is the rest of the index's address, after `base`."""
        await self.require_readable(project)
        index = "" if self.own else self.base + self.parts.get("index", "")
        return await self._service.indexes.offered(project, index, self.request.headers)

    async def listing(self, project: Target, release: Target | None = None) -> Listing:
        if isinstance(only := await self._offered(project), Listing):
            offers = [it for it in only.offers if not release or release.names(it.entry)]
            return only._replace(offers=offers)
        return await self._service.listings.listing(
            project, self.base, release, own=self.own, only=only
        )

    async def serve_listing(self, project: Target, *, whole: bool = False) -> web.Response:
        accept = self.request.headers.get("Accept", "")
        listings, only = self._service.listings, await self._offered(project)
        # A Python index has its files beside it.
        base = (
            urljoin(f"{self.base}{index}", "..")
            if (index := self.parts.get("index"))
            else self.base
        )
        if isinstance(only, Listing):
            page, etag = await asyncio.to_thread(page_of, project, only, base, accept)
        else:
            if whole and (caller := CALLER.get()):
                whole = await asyncio.to_thread(lambda: caller.may_compare_provenance)
            render = partial(listings.page, project, base, accept, own=self.own, whole=whole)
            try:
                page, etag = await render(only=only)
            except Refused as error:
                is_for_loss = all(map(is_lost, error.refusals))
                if not (is_for_loss and (only := await self._service.indexes.all_needed(project))):
                    raise
                page, etag = await render(only=only)
        headers = REVALIDATE | {"ETag": f'"{etag}"'}
        if any(it.value == etag for it in self.request.if_none_match or ()):
            return web.Response(status=304, headers=headers)
        return web.Response(body=page.body, headers=headers | {"Content-Type": page.content_type})

    async def serve_file(self, likely: Sequence[Target]) -> web.StreamResponse:
        if self.only_stops:
            if stops := await self.stops([it for it in likely if it.version]):
                raise Refused(stops)
            raise PassOn
        address, service = address_of(url := url_of(self.request)), self._service
        serve = serve_metadata if self.parts.get("metadata") else serve_file
        claimed = service.addresses.file_at(address)
        missing = unlisted(likely[0] if likely else Target(self.ecosystem, address[1]))
        for at, target in enumerate(dict.fromkeys([*likely, *filter(None, [claimed])])):
            try:
                await self.require_readable(target)
                file = target if target.filename else await service.listings.find(target, address)
                if not file and target.version and await self._is_named_upstreams(target.whole):
                    await self.require(target)  # its absence from the listing may be undecided
                    file = await service.listings.find(target, address)
                if file:
                    await service.indexes.check(file, url)
                    listed = file.digest or service.addresses.file_at(address, Witness.LISTING)
                    if not (self.own or listed):
                        query = self.request.rel_url.raw_query_string  # which may be a signature
                        await service.indexes.check_unlisted(
                            file,
                            f"{url}?{query}" if query else url,
                            self.request.headers,
                            guessed=self.guessed,
                        )
                    with service.indexes.as_locked():
                        return await serve(self, service, file)
            except Refused as error:
                if error.cause is not Cause.UNLISTED:
                    raise
                missing = missing if at else error
        raise missing

    async def _is_named_upstreams(self, project: Target) -> bool:
        leaves = await self._service.listings.leaves(project)
        return any(type(it) is Project and it.source for it in leaves)

    async def serve_exactly(self, file: Target, headers: dict[str, str]) -> web.StreamResponse:
        await self.require_readable(file)
        return await serve_file(self, self._service, file, headers)

    async def hosts_page(self, *, needed: bool, may_be_source: bool) -> tuple[str, bytes]:
        url = origin_of(self.request) + self.request.rel_url.raw_path_qs
        return await self._service.indexes.page_at(
            self.ecosystem, url, self.request.headers, needed=needed, may_be_source=may_be_source
        )

    async def note_links(self, files: Sequence[Remote]) -> None:
        await self._service.indexes.note_links(url_of(self.request), files, self.request.headers)

    async def stopped_entries(self, files: Sequence[Target]) -> list[Entry]:
        stopped = [files[it.position] for it in await self.stops(files)]
        await self.require_readable(*stopped)
        found = await self._service.client.lookup(stopped) if stopped else []
        entries = [it for leaves in found for it in leaves if type(it) is Entry and is_stopped(it)]
        for project, own in groupby(entries, lambda it: Target.of(it).whole):
            self._service.withheld.left_out(project, list(own))
        return entries

    async def require_login(self) -> None:
        if not (self.sure or self._login):
            await self._service.indexes.require_login(self.ecosystem, url_of(self.request))

    async def builds(self, series: Target) -> list[Target]:
        await self.require_readable(series)
        return series.builds((await self._service.listings.lookup([series.whole]))[0])

    async def content(self, file: Target) -> bytes:
        return b"".join([chunk async for chunk in self._chunks(file)])

    async def checksum(self, file: Target, algorithm: str) -> str:
        digest = hashlib.new(algorithm, usedforsecurity=False)
        async for chunk in self._chunks(file):
            digest.update(chunk)
        return digest.hexdigest()

    async def _chunks(self, file: Target) -> AsyncIterator[bytes]:
        client = self._service.client
        (entry,) = await self.require(file)
        async for chunk in client.stream(entry):
            yield chunk

    async def sources(self) -> list[str]:
        upstreams = await self._service.client.upstream.proved_addresses()
        urls = [it.url for it in upstreams if it.ecosystem == self.ecosystem]
        if caller := CALLER.get():
            is_read = "indexes" in vars(caller)
            urls += caller.indexes if is_read else await asyncio.to_thread(lambda: caller.indexes)
        return urls

    async def verdicts(self, targets: Sequence[Target]) -> list[Refusal]:
        found = await self._service.client.verdicts(targets) if targets else []
        closed = (
            await caller.refusals(targets) if (caller := self.request.get(REMOTE_CALLER)) else []
        )
        return [*{it.position: it for it in (*found, *closed)}.values()] if closed else found

    def in_background(self, work: Callable[[AgentServices], Awaitable[object]]) -> None:
        async def limited() -> None:
            if (caller := CALLER.get()) and (process := caller.process):
                sources = partial(asyncio.to_thread, _sources_of, process, caller, self.ecosystem)
                limit_admissions(self._service.client, sources, placeholder_origins(caller.env))
            with self._service.indexes.as_locked():
                await work(self._service)

        self._service.in_background(limited())

    async def require(self, target: Target) -> list[Entry]:
        await self.require_readable(target)
        return (await self._service.client.allowed([target]))[0]

    async def is_published_here(self, project: Target) -> bool:
        await self.require_readable(project)
        (leaves,) = await self._service.client.lookup([project], from_upstream=False)
        return any(type(it) is Project and not it.upstream for it in leaves)

    async def metadata(self, file: Target) -> bytes:
        await self.require_readable(file)
        return await read_metadata(self, self._service, file)

    async def stops(self, targets: Sequence[Target]) -> list[Refusal]:
        return [it for it in await self.verdicts(targets) if it.cause is Cause.REVOKED]

    async def ask_upstream(
        self, kind: str, subjects: Sequence[Target] = (), *, optional: bool = False
    ) -> bytes | None:
        if len(subjects) > MAX_SUBJECTS:
            raise Problem(413, f"the request is over the limit of {MAX_SUBJECTS:,} packages")
        await self.require_readable(*subjects)
        await self.ping()  # intake's signature is dated by the beat
        query = UpstreamQuery(self.ecosystem, kind, list(map(str, subjects)))
        return await self._service.client.queries.ask(query, optional=optional)

    def watch_image(
        self, repository: Target, manifest: bytes, blobs: Sequence[bytes], config: bytes = b""
    ) -> None:
        if not self.request.get(REMOTE):
            remember_served(self.home, repository.project, manifest, blobs, config)

    async def ping(self) -> None:
        await self._service.client.refresh()

    async def whoami(self) -> str:
        from keelmirror.agent.registry.publishing import whoami

        self._require_own()
        return await whoami(self.request)

    async def check_password(self) -> None:
        if token_of(self.request) and not self.request.get(REMOTE):
            await self.whoami()

    def publisher(self) -> AbstractAsyncContextManager[Publisher]:
        from keelmirror.agent.registry.publishing import publisher  # few agents need the writer

        self._require_own()
        return publisher(self.request, self.ecosystem)

    async def require_publisher(self, file: Entry) -> None:
        from keelmirror.agent.registry.publishing import require_publisher

        self._require_own()
        await require_publisher(self.request, file)

    def _require_own(self) -> None:
        if not self.own:
            why = "its token is another registry's, for which the agent only reads"
            raise unsafe(url_of(self.request), why, "run that command without `keel run`")


def _sources_of(process: Process, caller: ProxyCaller, kind: str) -> set[str]:
    return ecosystem_sources(kind, process.call._replace(env=caller.env | dict(process.call.env)))
