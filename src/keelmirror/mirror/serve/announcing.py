"""The route at which the machines of a site meet. Only one who may read a file is introduced."""

from aiohttp import web

from keelmirror.ecosystems.targets import Target
from keelmirror.mirror.access.log import AccessLog
from keelmirror.mirror.fill.supply import FillRequests
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.restrictions import require_readable
from keelmirror.node.server import GRANT, read_message, reply
from keelmirror.node.serving import VERSION_SECONDS, version_in
from keelmirror.wire.site import Announce

MOST_BYTES = 8 << 10


async def serve_announce(
    guarded: GuardedBlobStore, fills: FillRequests, access_log: AccessLog, request: web.Request
) -> web.Response:
    said, catalog = await read_message(request, Announce, MOST_BYTES), guarded.signed_catalog
    if (version := version_in(request)) > catalog.view().version and not catalog.view().blob(
        said.digest
    ):
        await catalog.briefly(VERSION_SECONDS, version=version)
    require_readable(catalog.view(), request[GRANT], [Target(digest=said.digest)])
    if guarded.size(catalog.view(), said.digest) is None:
        raise web.HTTPGone(text="the catalog does not allow these bytes")
    if said.machine is not None:
        access_log.note(request, said.machine, [said.digest])
    if answer := await fills.announce(said):
        return reply(answer)
    raise web.HTTPServiceUnavailable(text="catching up")
