"""The routes by which a replica speaks for the cluster's members, under its own key."""

from collections.abc import Callable

from aiohttp import web

from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.node.monitor import LISTS, members
from keelmirror.node.server import GRANT, bearer_token, read_message, reply
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.signing import SigningKey
from keelmirror.trust.tokens import token_id
from keelmirror.wire.members import Roster, RosterAsk, SignedRoster
from keelmirror.wire.wants import Permit

OwnKey = Callable[[], SigningKey | None]


async def serve_roster(
    signed_catalog: SignedCatalog, own_key: OwnKey, request: web.Request
) -> web.Response:
    ask, view = await read_message(request, RosterAsk), signed_catalog.view()
    nodes = members(signed_catalog) if GRANT in request else {}
    changed = tuple(role for role, name in LISTS.items() if view.setting(CLUSTER_SETTINGS, name))
    moves = signed_catalog.membership.moves(view)
    roster = Roster(view.version, moves, nodes, changed if nodes else ())
    roots = signed_catalog.roots_after(ask.keys)
    if key := own_key():
        return reply(SignedRoster(roster, roots, key.public, key.sign(roster.subject(ask.nonce))))
    return reply(SignedRoster(roster, roots))


async def serve_permit(own_key: OwnKey, request: web.Request) -> web.Response:
    if not request[GRANT].stops_any:
        raise web.HTTPForbidden(text="this token has prefixes, and alerts are about all names")
    if not (key := own_key()):
        raise web.HTTPServiceUnavailable(text="this replica has no key")
    return reply(Permit(key.public, key.sign(Permit.subject(token_id(bearer_token(request))))))
