"""The interface between the agent and the routes of an ecosystem's registry protocol."""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, Protocol, TypeVar

import msgspec
from aiohttp import web

from keelmirror.ecosystems.listing import Listing, encode_json
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refusal
from keelmirror.toolchains.registry.problems import HostFailed as HostFailed
from keelmirror.toolchains.registry.problems import NoListing as NoListing
from keelmirror.toolchains.registry.problems import Problem as Problem
from keelmirror.verify.leaves import Entry
from keelmirror.wire.writes import AnyOp, Contents

if TYPE_CHECKING:
    from keelmirror.client.client import Client
    from keelmirror.ecosystems.archives import InspectedArchive
    from keelmirror.ecosystems.upstream import Remote
    from keelmirror.toolchains.installers.agent_services import AgentServices

T = TypeVar("T")

READ = ("GET", "HEAD")
REVALIDATE = {"Cache-Control": "max-age=0, must-revalidate", "Vary": "Accept"}


class NoRoute(KeelError):
    """A path fits a route's pattern, but is nothing of its ecosystem."""


class PassOn(KeelError):
    """The registry itself must answer this request, whose body is still unread."""


class Publisher(Protocol):
    """Writes with the token that a request brought. Each call gives the answer to send."""

    path: Path  # an empty file, for what is to be published

    async def publish(
        self, filename: str, stated: Target | None = None, tag: str = ""
    ) -> web.Response: ...

    async def publish_manifest(
        self,
        entry: Entry,
        contents: Contents,
        blobs: "Sequence[tuple[InspectedArchive, Path | None]]",
        tag: str,
    ) -> None:
        """An image's, in one write with its new blobs. One without a path is mounted."""

    async def write(self, ops: Sequence[AnyOp]) -> web.Response: ...

    async def preview(self, op: AnyOp) -> None:
        """Raise as `write` would, and save nothing."""


class Exchange(Protocol):
    """One request, and what the agent can do to answer it. Whatever is stopped raises Refused."""

    request: web.Request
    parts: dict[str, str]  # the named groups of the route's pattern
    base: str  # the registry's address as the installer knows it, ending in a slash
    sure: bool  # the address leaves no doubt of the ecosystem
    guessed: bool  # nothing says where the registry's address ends, and the name begins

    @property
    def client(self) -> "Client": ...

    @property
    def home(self) -> Path: ...

    @property
    def can_pass_on(self) -> bool:
        """Whether a route may raise PassOn."""

    @property
    def is_from_installer(self) -> bool:
        """Whether the caller is one of this ecosystem's, in a command that reads only packages."""

    def has_uploaded_here(self) -> bool:
        """Whether the caller has uploaded anything below the folder of this request."""

    async def is_at_upstream(self) -> bool:
        """Whether the request is below the address of one of this ecosystem's upstreams."""

    def project(self, name: str) -> Target:
        """Raises a 404 for what is no name."""

    async def listing(self, project: Target, release: Target | None = None) -> Listing: ...

    async def serve_listing(self, project: Target, *, whole: bool = False) -> web.Response:
        """If `whole`, a caller that may compare provenance is refused where it would lack that."""

    async def serve_file(self, likely: Sequence[Target]) -> web.StreamResponse:
        """The file at the request's address, or its metadata if the route has such a part.

        `likely` is what the path suggests: files, and projects in whose listings to look. A file
        has a digest if the installer took that from a listing.
        """

    async def serve_exactly(self, file: Target, headers: dict[str, str]) -> web.StreamResponse:
        """Where the address leaves no doubt of the file."""

    async def hosts_page(self, *, needed: bool, may_be_source: bool) -> tuple[str, bytes]:
        """The HTML page that the host itself has at this address, with the address that it ends at.

        Raises the host's own failure. If the page is `needed` and the agent cannot tell what the
        installer would have got, an installer that would pass over a refusal is ended. While one
        that `may_be_source` of any project is unread, the command gets no upstream's project.
        """

    async def note_links(self, files: "Sequence[Remote]") -> None:
        """The page at this address offers these, so no index may offer the caller a namesake."""

    async def stopped_entries(self, files: Sequence[Target]) -> list[Entry]:
        """Those that the catalog has, and stops. They are noted as left out of a listing."""

    async def require_login(self) -> None:
        """Raise a 401 if the request has no login, and the index that it was meant for wants one.

        The request is for a document in the index's own folder.
        """

    async def builds(self, series: Target) -> list[Target]:
        """Those that the catalog has, stopped or not."""

    async def content(self, file: Target) -> bytes:
        """Of a small file."""

    async def checksum(self, file: Target, algorithm: str) -> str:
        """In hex, from its verified bytes."""

    async def sources(self) -> list[str]:
        """The addresses of this ecosystem's upstreams, and of all that the caller names."""

    async def verdicts(self, targets: Sequence[Target]) -> list[Refusal]:
        """Of those that are stopped or unlisted. No upstream hears of them."""

    def in_background(self, work: "Callable[[AgentServices], Awaitable[object]]") -> None:
        """For fetching ahead. Its failure is ignored."""

    async def require_readable(self, *targets: Target) -> None:
        """Raises Refused unless a gateway's caller may read them. Only `client` does not ask."""

    async def require(self, target: Target) -> list[Entry]:
        """The files of a release. Raises its refusal, if there is one."""

    async def is_published_here(self, project: Target) -> bool:
        """No upstream hears of it."""

    async def metadata(self, file: Target) -> bytes: ...

    async def stops(self, targets: Sequence[Target]) -> list[Refusal]:
        """Of those that are revoked or held."""

    async def ask_upstream(
        self, kind: str, subjects: Sequence[Target] = (), *, optional: bool = False
    ) -> bytes | None:
        """One of the ecosystem's `queries`, put by intake. None if there is no such document.

        It is `optional` if an install waits for it and can do without.
        """

    def watch_image(
        self, repository: Target, manifest: bytes, blobs: Sequence[bytes], config: bytes = b""
    ) -> None:
        """A runtime of this machine may have stored it, so its stop is to be kept on disk."""

    async def ping(self) -> None: ...

    async def whoami(self) -> str: ...

    async def check_password(self) -> None:
        """If the request has one. A gateway has done so already."""

    async def is_restricted(self, project: Target) -> bool:
        """Whether the caller may not read it."""

    async def require_publisher(self, file: Entry) -> None:
        """Raise unless the request's token may publish files like this one."""

    def publisher(self) -> AbstractAsyncContextManager[Publisher]:
        """Refused in another registry's name, since the request's token is then that one's."""


class Route(NamedTuple):
    methods: Sequence[str]
    pattern: str  # of the unescaped path after the registry's own address
    handler: Callable[[Exchange], Awaitable[web.StreamResponse]]
    # Where the address does not tell the ecosystem, routes are tried by rank, the lowest first.
    # Those without one are not tried there.
    rank: int | None = None
    accept: str = ""  # and there the Accept header must have this pattern too


MARKED, BY_ACCEPT, BY_SHAPE, BY_ANY_NAME, BY_ANY_PATH = range(5)


def lazily(module: str, name: str) -> Callable[[Exchange], Awaitable[web.StreamResponse]]:
    """A handler that loads on first use, since any request may be compared with its route."""
    return lambda exchange: getattr(import_module(module), name)(exchange)


def json_answer(message: object, status: int = 200) -> web.Response:
    """Bytes are taken for JSON already."""
    return web.Response(
        status=status,
        body=message if isinstance(message, bytes) else encode_json(message),
        headers={"Content-Type": "application/json", "Cache-Control": "no-store"},
    )


async def read_json(request: web.Request, shape: type[T], limit: int = 8 << 20) -> T:
    try:
        return msgspec.json.decode(await request.clone(client_max_size=limit).read(), type=shape)
    except web.HTTPRequestEntityTooLarge:
        raise Problem(413, f"the request is over the limit of {limit >> 20} MiB") from None
    except (ValueError, RecursionError, web.RequestPayloadError) as error:
        raise Problem(400, f"the request cannot be read: {error}") from None
