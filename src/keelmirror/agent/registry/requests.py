"""What a handler learns from its HTTP request."""

import base64
from contextlib import suppress

from aiohttp import web

from keelmirror.agent.registry.remote import RemoteCaller
from keelmirror.agent.state.service import Service
from keelmirror.client.final_check import FinalCheck
from keelmirror.toolchains.registry.interface import Problem

SERVICE = web.RequestKey("service", Service)
PROXIED = web.RequestKey("proxied", bool)  # as the requests of installers under `keel run` are
REMOTE = web.RequestKey("remote", bool)  # set by a gateway, whose callers are other machines
REMOTE_CALLER = web.RequestKey("remote_caller", RemoteCaller)  # once its token is admitted
FINAL_CHECK = web.RequestKey("final_check", FinalCheck)  # of the file that is being streamed


def token_of(request: web.Request) -> str:
    """The caller's own, or nothing."""
    kind, _, token = request.headers.get("Authorization", "").partition(" ")
    if not token and kind.lower() not in ("basic", "bearer"):  # it stands alone
        kind, token = "bearer", kind
    if kind.lower() == "basic":
        with suppress(ValueError):
            kind, token = "bearer", base64.b64decode(token).decode().partition(":")[2]
    token = token.strip()
    return token if kind.lower() == "bearer" and token.isascii() and token.isprintable() else ""


def unauthorized(detail: str) -> Problem:
    return Problem(401, detail, {"WWW-Authenticate": 'Basic realm="keel"'})
