"""Who is signed in: the routes' guard, and what the replica shows other nodes on their behalf."""

from aiohttp import web

from keelmirror.config import ClientConfig
from keelmirror.node.monitor import client_config
from keelmirror.node.server import GRANT, bearer_token
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import Scope


def signed_in(request: web.Request) -> dict[str, object]:
    return {"name": request[GRANT].name, "scopes": request[GRANT].scopes}


def may(request: web.Request, *scopes: Scope) -> bool:
    """Whether the viewer has any of these."""
    return not set(scopes).isdisjoint(request[GRANT].scopes)


def require(request: web.Request, *scopes: Scope) -> None:
    if not may(request, *scopes):
        raise web.HTTPForbidden(text=f"this takes the scope {' or '.join(scopes)}")


def require_own_page(request: web.Request) -> None:
    """For writes. Another site cannot add the token's header, but a proxy in front might."""
    site = request.headers.get("Sec-Fetch-Site", "same-origin")
    if site != "same-origin" or request.content_type != "application/json":
        raise web.HTTPForbidden(text="only the page itself may send this")


def config_of(request: web.Request, signed_catalog: SignedCatalog) -> ClientConfig:
    """As the viewer's own commands would have it, so that other nodes check the same token."""
    return client_config(signed_catalog, bearer_token(request))
