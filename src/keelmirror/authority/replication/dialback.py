"""How replicas prove to each other who they are, without showing a token that can write.

A caller makes a random session token for each peer, and introduces it by its id. The peer asks
at the caller's own address whether that is so, as in XMPP's server dialback. Each shows the
other only its reading token, so both have then seen a token that is valid and an address that
belongs to it. The session token is good at that one process, while the caller's own is valid.
"""

import asyncio
import secrets
from collections import defaultdict
from dataclasses import dataclass

from aiohttp import web

from keelmirror.errors import TOO_OLD, BadAnswer
from keelmirror.node.server import GRANT, bearer_token, read_message
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import auditing_token, reading_token, token_id
from keelmirror.verify.leaves import Packed
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.tunnels import RoutedPool

INTRODUCE = "/v1/dialback"  # POST; Session
CONFIRM = "/v1/dialback/confirm"  # POST; Session
PATIENCE = 3
UNKNOWN_THERE = "it refuses this replica's token: is a node.toml out of date?"
UNKNOWN_HERE = "it runs, but has not called with a valid token: is a node.toml out of date?"


class Session(Packed, frozen=True):
    token_id: str


@dataclass
class _Introduction:
    url: str
    confirmed: bool = False


class Dialback:
    """The `Credentials` of a replica's calls, and the routes that check those of its peers."""

    def __init__(self, signed_catalog: SignedCatalog) -> None:
        self._catalog, self._config = signed_catalog, signed_catalog.config
        config = self._config
        caller = Caller(config.token, config.ca, to_replicas=True)
        peers = [at for at, it in enumerate(config.authorities) if it.name != config.name]
        self.pool = RoutedPool(config.ca, caller.showing(reading_token), self._addresses, peers)
        self.caller = caller.through(self.pool).using(self)  # for present addresses
        self._caller = self.caller.showing(reading_token, to_replicas=True)
        self._sessions: dict[str, str] = {}  # by the peer's URL
        self._detours: dict[str, list[str] | None] = {}  # with the replicas who may have relayed
        self._introducing: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._open: dict[str, _Introduction] = {}  # by the id of the session token

    def _addresses(self) -> list[str]:
        """The replicas' present ones, by their numbers."""
        moved = self._catalog.membership.moved
        return [moved.get(it.url, it.url) for it in self._config.authorities]

    async def token_for(self, url: str) -> str:
        if url not in (addresses := self._addresses()):
            return auditing_token(self._config.token)
        async with self._introducing[url]:
            # A relay can read it on loopback, which has no TLS. So it ends with the detour.
            detour = addresses if self.pool.is_relayed(addresses.index(url)) else None
            if self._detours.get(url) not in (None, detour):
                self._sessions.pop(url, None)
            self._detours[url] = detour
            if url not in self._sessions:
                self._sessions[url] = await self._introduce(url)
            return self._sessions[url]

    def refused(self, url: str, token: str) -> None:
        if self._sessions.get(url) == token:  # the peer has restarted
            del self._sessions[url]

    async def _introduce(self, url: str) -> str:
        session = Session(token_id(token := "keels_" + secrets.token_urlsafe(32)))
        introduction = self._open[session.token_id] = _Introduction(url)
        try:
            await self._caller.read(url, INTRODUCE, session, patience=2 * PATIENCE)
        except HttpError as error:
            why = {401: UNKNOWN_THERE, 403: UNKNOWN_HERE, 404: f"it {TOO_OLD}"}.get(error.status)
            raise BadAnswer(why or str(error)) from None
        finally:
            del self._open[session.token_id]
        if not introduction.confirmed:
            raise BadAnswer(UNKNOWN_HERE)
        return token

    def _address_of_caller(self, request: web.Request) -> str:
        self._catalog.membership.follow(self._catalog.view())
        for peer, url in zip(self._config.authorities, self._addresses(), strict=True):
            if request[GRANT].name == f"node:{peer.name}":
                return url
        raise web.HTTPForbidden(text="this token is no replica's")

    async def serve_introduction(self, request: web.Request) -> web.Response:
        session = await read_message(request, Session)
        try:
            url = self._address_of_caller(request)
            await self._caller.read(url, CONFIRM, session, patience=PATIENCE)
        except NODE_FAILURES as error:
            if isinstance(error, HttpError) and error.status in (401, 403):
                raise web.HTTPForbidden(text="the caller's address does not confirm it") from None
            raise web.HTTPBadGateway(text=f"it cannot call back: {describe(error)}") from None
        self._catalog.membership.admit(session.token_id, token_id(bearer_token(request)))
        return web.Response()

    async def serve_confirmation(self, request: web.Request) -> web.Response:
        """An old address may have passed the introduction on, so only its addressee may ask."""
        introduction = self._open.get((await read_message(request, Session)).token_id)
        if not introduction or introduction.url != self._address_of_caller(request):
            raise web.HTTPForbidden(text="this replica has made no such introduction")
        introduction.confirmed = True
        return web.Response()
