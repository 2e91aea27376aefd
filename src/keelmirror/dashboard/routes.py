"""The page's files, and the JSON that it asks for.

Only replicas serve it: its script sees the token that is typed in, and mirrors are not trusted.
"""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable, Coroutine, Hashable
from functools import partial
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.dashboard import holds, packages, recent, session
from keelmirror.dashboard.files import HEADERS, PageFiles
from keelmirror.dashboard.packages import Fields
from keelmirror.dashboard.search import search
from keelmirror.dashboard.shared_reads import SharedReads
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Damaged, Forbidden, KeelError, UsageError
from keelmirror.incident.installed import find_installs
from keelmirror.incident.review import read_alerts
from keelmirror.incident.who import find_fetchers
from keelmirror.node.bundled import as_installed, stopped_copies
from keelmirror.node.health import LATE_PERIODS
from keelmirror.node.monitor import SILENT_SECONDS, Monitor
from keelmirror.node.restrictions import access_of, redacted, view_for
from keelmirror.node.series import and_builds
from keelmirror.node.server import GRANT, Server
from keelmirror.node.stop_log import newest_stop
from keelmirror.trust.tokens import Scope
from keelmirror.verify.beats import lifetime_ms, period
from keelmirror.verify.leaves import State

PAGE = "/ui"
WHO_SECONDS = 20
REVIEW_SECONDS = 600  # how long the counts of admitted files may lag, while no stop changes
MAX_QUERY = 500

T = TypeVar("T")
Answer = Callable[[web.Request], Awaitable[object]]


class Dashboard:
    def __init__(self, server: Server, monitor: Monitor, store: BlobStore) -> None:
        self._server, self._signed_catalog, self._monitor = server, server.signed_catalog, monitor
        self._store, self._reads = store, SharedReads()
        self._files = PageFiles()
        for path in ("/", PAGE + "{slash:/?}"):
            server.app.router.add_get(path, self._shell)
        server.app.router.add_get(PAGE + "/static/{name}", self._files.serve)
        self._route("GET", "nodes", "read", self._nodes, always=True)
        self._route("GET", "stops", "read", self._stops)
        self._route("GET", "stop", "read", self._stop)
        self._route("GET", "search", "read", self._search)
        self._route("GET", "project", "read", self._project)
        self._route("GET", "history", "read", self._history)
        self._route("GET", "who", "audit", self._who)
        self._route("GET", "installed", "audit", self._installed)
        self._route("GET", "review", "read", self._review)
        self._route("GET", "alerts", "revoke", self._alerts)
        self._route("POST", "hold", "revoke", self._hold)

    def _route(
        self, method: str, name: str, scope: Scope, answer: Answer, *, always: bool = False
    ) -> None:
        async def handler(request: web.Request) -> web.Response:
            try:
                body = msgspec.json.encode(await answer(request))
            except Damaged:  # the replica has to hear of it
                raise
            except KeelError as error:
                status = {UsageError: 400, Forbidden: 403}.get(type(error), 502)
                return web.Response(status=status, text=str(error), headers=HEADERS)
            return web.Response(body=body, content_type="application/json", headers=HEADERS)

        self._server.route(method, f"{PAGE}/{name}", scope, handler, always=always)

    async def _shell(self, request: web.Request) -> web.Response:
        """It holds no data, and asks for a token: so it is the body of a 401."""
        headers, html = HEADERS | {"WWW-Authenticate": "Bearer"}, self._files.shell
        return web.Response(status=401, text=html, content_type="text/html", headers=headers)

    async def _nodes(self, request: web.Request) -> Fields:
        health = await self._monitor.health()
        config, view = self._signed_catalog.config, self._signed_catalog.view()
        warnings = redacted(access_of(view, request[GRANT]), health.warnings)
        return {
            "replica": config.name,
            "now": time.time(),
            "usable": lifetime_ms(config.max_age) / 1000,
            "max_age": config.max_age,
            "late": LATE_PERIODS * period(config.max_age),
            "version": view.version,
            "newest_stop": newest_stop(view).hex(),
            "health": msgspec.structs.replace(health, warnings=warnings),
            "versions": self._monitor.versions(),
            "viewer": session.signed_in(request),
        }

    def _view(self, request: web.Request, *targets: Target) -> View:
        """Without what the viewer may not read."""
        return view_for(self._signed_catalog.view(), request[GRANT], targets)

    def _for_viewer(self, request: web.Request, key: Hashable) -> Hashable:
        """Answers are shared only between viewers who may read the same."""
        return key, access_of(self._signed_catalog.view(), request[GRANT])

    async def _events(
        self,
        request: web.Request,
        read: Callable[[View, Any], Coroutine[Any, Any, Fields]],
        asked: tuple[Target, ...] | bytes,
    ) -> Fields:
        """A reading of the audit log. Who acted is only for those who may audit."""
        view = self._view(request)
        answer: Any = await self._reads.get(
            self._for_viewer(request, (read, asked)), newest_stop(view), lambda: read(view, asked)
        )
        hidden = {} if session.may(request, "audit") else {"who": ""}
        return {**answer, "events": [event | hidden for event in answer["events"]]}

    async def _stops(self, request: web.Request) -> Fields:
        return await self._events(request, recent.recent_stops, _position(request, "before"))

    async def _stop(self, request: web.Request) -> Fields:
        return await self._events(request, recent.whole_stop, _position(request, "id"))

    async def _history(self, request: web.Request) -> Fields:
        """Also of the stopped packages that it bundles, which a mirror needs to refuse it."""
        view = self._view(request, target := _target(request))
        parts = await and_builds(view, target)
        copies = [copy async for _, copy, _ in stopped_copies(view, self._store, parts)]
        return await self._events(request, recent.history, tuple(dict.fromkeys(parts + copies)))

    async def _search(self, request: web.Request) -> Fields:
        text = request.query.get("q", "")[:MAX_QUERY]
        access = access_of(view := self._signed_catalog.view(), request[GRANT])
        return await search(view, self._store, text, access)

    async def _project(self, request: web.Request) -> Fields:
        view = self._view(request, target := _target(request))
        return await self._reads.get(
            self._for_viewer(request, target),
            view.record,
            lambda: packages.describe_package(view, self._store, target),
        )

    async def _who(self, request: web.Request) -> Fields:
        report, silent = await self._ask_mirrors(request, find_fetchers)
        view, stopped = self._signed_catalog.view(), (State.REVOKED, State.HELD)
        bundlers = [
            it
            for each in report.bundlers.found.values()
            for it in each
            if (await as_installed(view, self._store, parse_target(it))).state in stopped
        ]
        return report.fields() | {
            "stopped_bundlers": bundlers,
            "doubt": report.doubt,
            "now": time.time(),
            "skipped": list(silent),
        }

    async def _installed(self, request: web.Request) -> Fields:
        finding = partial(find_installs, after_stop=bool(request.query.get("after_stop")))
        answer, silent = await self._ask_mirrors(request, finding)
        return answer.fields() | {"now": time.time(), "skipped": list(silent)}

    async def _ask_mirrors(
        self, request: web.Request, find: Callable[..., Coroutine[Any, Any, T]]
    ) -> tuple[T, dict[str, str]]:
        """Unless told to wait, it leaves out the mirrors that give no status, also from midway."""
        config, target = session.config_of(request, self._signed_catalog), _target(request)
        patient = bool(request.query.get("wait"))

        async def silent() -> dict[str, str]:
            nodes = () if patient else (await self._monitor.health("mirror")).nodes
            return {node.url: node.error for node in nodes if node.error}

        parts, left_out = await and_builds(self._view(request, target), target), await silent()
        while True:
            asking = asyncio.create_task(find(config, parts, 0, WHO_SECONDS, left_out))
            try:
                while not (await asyncio.wait([asking], timeout=SILENT_SECONDS))[0]:
                    if (now := await silent()).keys() - left_out.keys():
                        left_out = left_out | now
                        break
                else:
                    return asking.result(), left_out
            finally:
                asking.cancel()

    async def _review(self, request: web.Request) -> Fields:
        session.require(request, "revoke", "audit")
        view = self._view(request)
        stamp = newest_stop(view), time.monotonic() // REVIEW_SECONDS
        return await self._reads.get(
            self._for_viewer(request, "review"), stamp, lambda: packages.awaiting_review(view)
        )

    async def _alerts(self, request: web.Request) -> Fields:
        config = session.config_of(request, self._signed_catalog)
        return (await read_alerts(config, False, WHO_SECONDS))._asdict()

    async def _hold(self, request: web.Request) -> Fields:
        session.require_own_page(request)
        asked = holds.read_request(await request.read())
        config = session.config_of(request, self._signed_catalog)
        return await holds.save_hold(config, self._signed_catalog, asked)


def _target(request: web.Request) -> Target:
    return parse_target(request.query.get("target", ""))


def _position(request: web.Request, name: str) -> bytes:
    if not re.fullmatch("([0-9a-f]{24})?", text := request.query.get(name, "")):
        raise UsageError("this address names no place in the log")
    return bytes.fromhex(text)
