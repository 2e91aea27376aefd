"""Under an expired beat, a mirror says nothing to a caller who would take its word."""

from collections.abc import Callable

from aiohttp import web

from keelmirror.node.server import GRANT, Handler
from keelmirror.node.serving import VERSION_SECONDS, version_in
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.wire.http import RELEASE_HEADER
from keelmirror.wire.incidents import MACHINE_HEADER


class Freshness:
    def __init__(self, catalog: SignedCatalog, resumed: Callable[[], bool]) -> None:
        self._catalog, self._resumed = catalog, resumed

    def require(self) -> None:
        """The wall clock counts only after a restart, when nothing else tells the beat's age."""
        catalog = self._catalog
        now = catalog.date() or (1000 * catalog.now() if self._resumed() else catalog.beat_time())
        if not catalog.beat or now >= catalog.beat.says.dated + catalog.beat.says.lifetime:
            raise web.HTTPServiceUnavailable(text="this mirror has no fresh metadata")

    async def require_version(self, request: web.Request) -> None:
        """And the version of the catalog that the caller has."""
        await self._catalog.briefly(VERSION_SECONDS, version=(version := version_in(request)))
        self.require()
        if self._catalog.view().version < version:
            raise web.HTTPServiceUnavailable(text="this mirror is behind")

    def guard(self, handler: Handler) -> Handler:
        """Nodes and keel's clients pass, since they verify beats. 0.4.0 sends only its machine."""

        async def guarded(request: web.Request) -> web.StreamResponse:
            is_keel = RELEASE_HEADER in request.headers or MACHINE_HEADER in request.headers
            if not (is_keel or "node" in request[GRANT].scopes):
                self.require()
            return await handler(request)

        return guarded
