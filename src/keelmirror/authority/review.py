"""The route from which `keel review` reads holds and revocations."""

from aiohttp import web

from keelmirror.authority.rules import migration
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.node.bundled import as_installed
from keelmirror.node.guarded_blobs import GuardedBlobStore
from keelmirror.node.restrictions import view_for
from keelmirror.node.series import project_leaves
from keelmirror.node.server import GRANT, read_message, read_targets, reply
from keelmirror.node.stops import read_stops
from keelmirror.verify.leaves import State
from keelmirror.wire.incidents import StopsAsk


async def serve_stops(guarded: GuardedBlobStore, request: web.Request) -> web.Response:
    if not (request[GRANT].may_review or "audit" in request[GRANT].scopes):
        raise web.HTTPForbidden(text="this token lacks both the scopes revoke and audit")
    ask = await read_message(request, StopsAsk)
    target = read_targets([ask.target])[0] if ask.target else None
    if migration.blocks_writes(Overlay(view := guarded.signed_catalog.view())):
        raise web.HTTPServiceUnavailable(text="the catalog's holds are still being migrated")
    view = view_for(view, request[GRANT], filter(None, [target]))
    page = await read_stops(view, target, ask.start)
    if target and page.summary and page.summary.state is State.ALLOWED:
        page.summary = await as_installed(view, guarded.store, target)
    if target and page.summary and target.is_series:
        builds = target.with_builds(await project_leaves(view, target), stopping=True)
        page.summary.builds = list(map(str, builds))
    return reply(page)
