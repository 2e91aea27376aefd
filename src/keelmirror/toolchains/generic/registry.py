"""Plain files at `NAME/VERSION/FILE`: downloading, and publishing with PUT."""

from aiohttp import web

from keelmirror.ecosystems.generic import GENERIC
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.toolchains.registry.interface import READ, Exchange, Problem, Route
from keelmirror.toolchains.registry.uploads import receive
from keelmirror.wire.writes import MAX_FILE_BYTES

_FILE = "(?P<name>.+)/(?P<version>[^/]+)/(?P<file>[^/]+)"


def _file(exchange: Exchange, status_if_invalid: int) -> Target:
    name, version, filename = (exchange.parts[it] for it in ("name", "version", "file"))
    try:
        GENERIC.check_version(version)
        GENERIC.check_filename(filename)
        return Target(GENERIC.name, GENERIC.normalize(name), version, filename)
    except KeelError as error:
        raise Problem(status_if_invalid, str(error)) from None


async def _download(exchange: Exchange) -> web.StreamResponse:
    return await exchange.serve_file([_file(exchange, 404)])


async def _publish(exchange: Exchange) -> web.StreamResponse:
    file = _file(exchange, 400)
    async with exchange.publisher() as publisher:
        await receive(exchange.request, publisher.path, MAX_FILE_BYTES)
        return await publisher.publish(exchange.parts["file"], file)


ROUTES = [Route(READ, _FILE, _download), Route(("PUT",), _FILE, _publish)]
