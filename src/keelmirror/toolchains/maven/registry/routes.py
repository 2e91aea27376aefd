"""The paths of a Maven repository. Any request may be compared with them, so this loads no more."""

from collections.abc import Awaitable, Callable

from aiohttp import web

from keelmirror.toolchains.registry.interface import MARKED, READ, Exchange, NoRoute, Route, lazily

_CHECKSUM = r"(\.(?P<checksum>md5|sha1|sha256|sha512))?"
_METADATA = rf"(?P<path>.+)/maven-metadata\.xml{_CHECKSUM}"
_FILE = rf"(?P<path>.+/(?P<artifact>[^/]+)/[^/]+/(?P=artifact)-[^/]+?){_CHECKSUM}"
# Other ecosystems' files may lie in folders of the same shape.
_OWN_SUFFIXES = ".pom", ".jar", ".module", ".war", ".ear", ".aar"
_OWN_CLIENTS = "Apache-Maven", "Gradle/"


def _handler(name: str) -> Callable[[Exchange], Awaitable[web.StreamResponse]]:
    async def handle(exchange: Exchange) -> web.StreamResponse:
        if "artifact" in exchange.parts and not (
            exchange.sure
            or exchange.parts["path"].endswith(_OWN_SUFFIXES)
            or exchange.request.headers.get("User-Agent", "").startswith(_OWN_CLIENTS)
            or await exchange.is_at_upstream()
        ):
            raise NoRoute
        return await lazily("keelmirror.toolchains.maven.registry.handlers", name)(exchange)

    return handle


ROUTES = [
    Route(["PUT"], _METADATA, _handler("take_metadata"), MARKED),
    Route(["PUT"], _FILE, _handler("take_file")),
    Route(READ, _METADATA, _handler("serve_metadata"), MARKED),
    Route(READ, _FILE, _handler("serve_file"), MARKED),
]
