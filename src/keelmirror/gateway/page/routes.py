"""The page's files, and the JSON that it asks for."""

from collections.abc import Awaitable, Callable
from importlib.resources import files

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from keelmirror.agent.registry.remote import RemoteCaller
from keelmirror.agent.registry.requests import token_of, unauthorized
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness import installs
from keelmirror.client.freshness.link import Until
from keelmirror.client.freshness.refusals import is_too_young
from keelmirror.client.selection.jobs import Attempt
from keelmirror.dashboard.files import HEADERS, PageFiles
from keelmirror.dashboard.search import targets_in
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, Refusal, Refused, UsageError
from keelmirror.gateway.page.sign_in import SignInRelay
from keelmirror.gateway.page.text_reader import TextReader
from keelmirror.gateway.page.versions import ALLOWED, TOO_NEW, UPSTREAM, Versions
from keelmirror.gateway.tokens import Reader
from keelmirror.node.connections import connection_of
from keelmirror.toolchains.registry.problems import Problem
from keelmirror.verify.beats import Statement
from keelmirror.wire.searching import SEARCH, ProjectPage, ProjectQuery, ProjectRow
from keelmirror.wire.signin import LOGIN

PAGE = "/page"
SEARCH_SECONDS = 15
MAX_READINGS = 6  # of one text, each of which is a search

Admit = Callable[[str], Awaitable[tuple[Statement, Reader]]]
Answer = Callable[[web.Request, Reader], Awaitable[object]]


class Page:
    """`served_by` turns errors into answers, and `admit` judges a token as for a download."""

    def __init__(
        self,
        app: web.Application,
        service: Service,
        served_by: Callable[[Handler], Handler],
        admit: Admit,
    ) -> None:
        self._client, self._served_by, self._admit = service.client, served_by, admit
        self._texts = TextReader(service.client, service.home)
        self._files = PageFiles(files(__package__).joinpath("static"))
        app.router.add_get("/", served_by(self._shell))
        app.router.add_get(PAGE + "/static/{name}", self._files.serve)
        relay = SignInRelay(service.config, service.client)
        for method in ("GET", "POST", "DELETE"):
            app.router.add_route(method, LOGIN, relay.serve)
        routes = {"me": self._me, "projects": self._projects, "package": self._package}
        for name, answer in routes.items():
            app.router.add_get(f"{PAGE}/{name}", self._handler(answer))

    async def _shell(self, request: web.Request) -> web.StreamResponse:
        """It holds no data, so a browser needs no token for it."""
        if "text/html" not in request.headers.get("Accept", ""):
            await self._reader(request)
        return web.Response(text=self._files.shell, content_type="text/html", headers=HEADERS)

    async def _reader(self, request: web.Request) -> Reader:
        if not (token := token_of(request)):
            raise unauthorized("give your token, or open this page in a browser")
        _, reader = await self._admit(token)
        connection_of(request).serving()
        return reader

    def _handler(self, answer: Answer) -> Handler:
        async def admitted(request: web.Request) -> web.Response:
            moment, reader = installs.moment(), await self._reader(request)
            with installs.part_of(moment), connection_of(request).waiting():
                body = msgspec.json.encode(await answer(request, reader))
            return web.Response(body=body, content_type="application/json", headers=HEADERS)

        async def handler(request: web.Request) -> web.StreamResponse:
            response = await self._served_by(admitted)(request)
            response.headers.pop("WWW-Authenticate", None)  # or the browser asks for a password
            return response

        return handler

    async def _me(self, request: web.Request, reader: Reader) -> object:
        return {"name": reader.name, "ecosystems": sorted(ECOSYSTEMS)}

    async def _projects(self, request: web.Request, reader: Reader) -> object:
        """Mirrors are asked with the reader's own token."""
        try:
            query = msgspec.convert(dict(request.query), ProjectQuery, strict=False)
        except msgspec.ValidationError as error:
            raise Problem(400, f"that is no search: {error}") from None
        page = await self._search(reader, query)
        rows = [_row(it, Target(it.ecosystem, it.name)) for it in page.rows]
        if query.text and not (rows or query.after):
            rows = await self._meant(reader, query)
        access = await RemoteCaller(reader.token, reader.rights).access()
        return {"rows": rows, "next": page.next} | ({"limited": True} if access.is_limited else {})

    async def _meant(self, reader: Reader, query: ProjectQuery) -> list[dict[str, object]]:
        """The packages that a pin, a line of a manifest or a pasted refusal names."""
        meant = targets_in(query.text)
        for name in [*dict.fromkeys(it.project[:500] for it in meant)][:MAX_READINGS]:
            page = await self._search(reader, msgspec.structs.replace(query, text=name))
            listed = {(it.ecosystem, it.name.lower()): it for it in page.rows}
            pairs = ((listed.pop((it.ecosystem, it.project.lower()), None), it) for it in meant)
            if rows := [
                _row(row, Target(row.ecosystem, row.name, it.version)) for row, it in pairs if row
            ]:
                return rows
        return []

    async def _search(self, reader: Reader, query: ProjectQuery) -> ProjectPage:
        link, pages = self._client.link, list[ProjectPage]()
        caller = link.caller.showing(lambda _: reader.token)

        async def ask(attempt: Attempt) -> None:
            url = attempt.place.url
            pages.append(
                await caller.call(url, SEARCH, query, ProjectPage, patience=SEARCH_SECONDS)
            )

        await (race := link.race(Until(lambda: bool(pages), ask), lambda _: True)).run(rounds=1)
        if not pages:
            raise Problem(503, f"no mirror answers the search: {race.trouble()}")
        return pages[0]

    async def _package(self, request: web.Request, reader: Reader) -> object:
        try:
            if not (target := parse_target(request.query.get("target", ""))).project:
                raise UsageError("a digest names no package")
        except UsageError as error:
            raise Problem(400, str(error)) from None
        found: dict[str, object] = {"project": str(target.whole), "name": target.project}
        found["ecosystem"] = target.ecosystem
        client, caller = self._client, RemoteCaller(reader.token, reader.rights)
        texts = dict[str, object]()  # by version
        while True:
            head = await client.refresh()
            try:
                await caller.require([target.whole], client.link.rights)
                versions = await Versions.proved(client, target.whole, caller)
            except Refused as error:
                return found | {
                    "refusal": _shown(error.refusals[0]),
                    "lasts": client.fresh_for(head),
                }
            chosen = versions.chosen(target.version)
            version = chosen.version if chosen and chosen.state in (ALLOWED, UPSTREAM) else None
            if version is None or version in texts:
                break
            try:
                texts[version] = await self._texts.texts(versions.files(version))
            except KeelError as error:
                texts[version] = {"unread": str(error)}
            if (later := await client.refresh()).record == head.record:  # reading may take long
                head = later
                break
        found |= {"versions": versions.rows, "chosen": chosen, "lasts": client.fresh_for(head)}
        if version is not None:
            scheme = request.headers.get("X-Forwarded-Proto", request.scheme)
            found["command"] = versions.command(version, f"{scheme}://{request.host}")
            found["texts"] = texts[version]
        return found


def _row(project: ProjectRow, target: Target) -> dict[str, object]:
    row = {"target": str(target), **msgspec.structs.asdict(project)}
    return row | ({"version": target.version} if target.version else {})


def _shown(refusal: Refusal) -> dict[str, object]:
    if is_too_young(refusal):
        refusal = refusal._replace(state=TOO_NEW, next_step="wait until it has that age")
    return refusal._replace(
        state="restricted" if refusal.is_restricted else refusal.state
    )._asdict()
