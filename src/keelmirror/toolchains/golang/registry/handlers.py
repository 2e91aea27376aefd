"""The answers of a module proxy. Only a 404 sends the go command on to another source."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from aiohttp import web

from keelmirror.ecosystems.golang import GOLANG
from keelmirror.ecosystems.golang.archive import info_of, version_in
from keelmirror.ecosystems.golang.paths import (
    escape,
    file_named,
    file_of,
    matches,
    module_at,
    pseudo_time,
    release_of,
    unescape,
)
from keelmirror.ecosystems.golang.upstream import PUBLIC_DATABASE
from keelmirror.ecosystems.golang.versions import ascending, version_list
from keelmirror.ecosystems.pins import digest_of
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refused
from keelmirror.toolchains.golang.proxies import Routing, folders_among
from keelmirror.toolchains.golang.registry.lookups import is_folder, without_retracted
from keelmirror.toolchains.golang.scan.projects import UPGRADE
from keelmirror.toolchains.registry.interface import Exchange, PassOn, Problem, json_answer
from keelmirror.toolchains.registry.locating import subject_of
from keelmirror.verify.leaves import Entry

_NO_STORE = {"Cache-Control": "no-store"}


def _covers(patterns: str, module: Target) -> bool:
    """Also the start of a path that they cover, for which the go command asks too."""
    around = any(it.startswith(f"{module.project}/") for it in patterns.split(","))
    return around or matches(patterns, module.project)


async def _module(exchange: Exchange, name: str, version: str | None = None) -> Target:
    """The module of a request for the file `name`, unless the answer is another source's to give.

    A private one is served only if it is published here. No upstream hears of it, and the go
    command gets it from its repository or from the user's own proxy, unless it is stopped.
    """
    stated, own = (
        Routing.decoded(exchange.parts["private"]),
        Routing.among(await exchange.sources()),
    )
    module = await subject_of(exchange, module_at)
    release = Target("golang", module.project, version)
    # The go command asks for each start of a package's path, and fails on a refusal of any.
    is_closed = not name.endswith((".zip", ".mod")) and await exchange.is_restricted(module)
    if is_closed and await is_folder(exchange, module, version):
        raise Problem(404, f"{module.project} is a folder of another module")
    if first := folders_among(own.first.split(",")):
        await _leave_to_folders(exchange, first, release, name)
    is_direct = _covers(f"{stated.direct},{own.direct}", module)
    is_private = is_direct or _covers(f"{stated.secret},{own.secret}", module)
    if is_private and not await exchange.is_published_here(module):
        await _require_clear(exchange, release)
        if exchange.can_pass_on and not is_direct:
            raise PassOn
        await _leave_to_folders(exchange, folders_among(await exchange.sources()), release, name)
        raise Problem(404, f"{module.project} is private, and is not published here")
    if stated.closed and not is_private:
        await _leave_to_folders(exchange, folders_among(await exchange.sources()), release, name)
        status = 403 if name.endswith((".zip", ".mod")) else 404
        raise Problem(status, f"no proxy in GOPROXY has {name} of {module.project}")
    return module


async def _leave_to_folders(
    exchange: Exchange, folders: list[Path], release: Target, name: str
) -> None:
    """Raises a 404 if a `file:` proxy has the file, which the go command then reads unseen."""
    for path in (it / escape(f"{release.project}/{name}") for it in folders):
        if path.is_file():
            await _require_clear(exchange, release)
            await _require_clear(exchange, Target(digest=await asyncio.to_thread(digest_of, path)))
            raise Problem(404, f"it is to come from {path}")


async def _require_clear(exchange: Exchange, target: Target) -> None:
    if stops := await exchange.stops([target]):
        raise Refused(stops)


@asynccontextmanager
async def _unless_folder(
    exchange: Exchange, module: Target, version: str | None = None
) -> AsyncIterator[None]:
    """The go command asks for each start of a package's path, and fails on an outage."""
    try:
        yield
    except Refused as error:
        is_unknown = error.cause is Cause.UNAVAILABLE and any(
            it.cause is Cause.UNLISTED for it in await exchange.verdicts([module])
        )
        if is_unknown and await is_folder(exchange, module, version):
            raise Problem(404, f"{module.project} is a folder of another module") from None
        raise


async def serve_list(exchange: Exchange) -> web.StreamResponse:
    module = await _module(exchange, "@v/list")
    try:
        async with _unless_folder(exchange, module):
            page = version_list(await without_retracted(exchange, await exchange.listing(module)))
        return web.Response(body=page.body, content_type=page.content_type, headers=_NO_STORE)
    except Refused as error:
        # Upstream may have a module that has no tags.
        if error.cause is not Cause.UNLISTED or not await exchange.ask_upstream(
            "resolve", [module]
        ):
            raise
    return web.Response(text="", headers=_NO_STORE)


async def serve_latest(exchange: Exchange) -> web.StreamResponse:
    """Upstream's choice, unless that is stopped or the catalog's others are all there is."""
    module, trouble = await _module(exchange, "@latest"), None
    await _require_clear(exchange, module)
    try:
        if answer := await _resolved(exchange, module):
            return answer
    except Refused as error:
        trouble = error
    with suppress(*[Refused] if trouble else []):
        listing = await without_retracted(exchange, await exchange.listing(module))
        if files := ascending(it.entry for it in listing.offers):
            return _made_info(files[-1])
    raise trouble or Problem(404, f"{module} has no version")


async def _resolved(exchange: Exchange, query: Target) -> web.Response | None:
    if not (said := await exchange.ask_upstream("resolve", [query])):
        return None
    await _require_clear(exchange, Target("golang", query.project, version_in(said)))
    return json_answer(said)


def _made_info(file: Entry) -> web.Response:
    return json_answer(info_of(Target.of(file), file.published))


async def serve_info(exchange: Exchange) -> web.StreamResponse:
    query = unescape(exchange.parts["file"]).removesuffix(".info")
    module = await _module(exchange, f"@v/{query}.info", query)
    if not (release := release_of(module.project, query)):
        return await _revision(exchange, Target("golang", module.project, query))
    info = file_of(release, ".info")
    if not await exchange.verdicts([release]):
        files = await exchange.require(release)
        if not any(map(info.names, files)):  # its zip was published alone
            return _made_info(files[0])
    if stops := await exchange.stops([release]):
        # Go reads it of each version in the graph, as it does the go.mod, which outlives a stop.
        with suppress(Refused):
            return _made_info((await exchange.require(file_of(release, ".mod")))[0])
        raise Refused(stops)
    async with _unless_folder(exchange, module, query):
        return await exchange.serve_file([info])


async def _revision(exchange: Exchange, query: Target) -> web.Response:
    """A branch, a commit, or a tag that lacks +incompatible."""
    try:
        GOLANG.check_version(wanted := query.version or "")
    except KeelError as error:
        raise Problem(404, str(error)) from None
    if not await exchange.is_published_here(query.whole):
        if answer := await _resolved(exchange, query):
            return answer
    else:
        await _require_clear(exchange, query)
        for file in ascending(it.entry for it in (await exchange.listing(query.whole)).offers):
            commit = pseudo_time(file.version) and file.version.rpartition("-")[2][:12]
            is_commit = commit and len(wanted) >= 7 and commit.startswith(wanted[:12])
            if is_commit or file.version == f"{wanted}+incompatible":
                return _made_info(file)
    raise Problem(404, f"{query.project} has no revision {wanted}")


async def serve_file(exchange: Exchange) -> web.StreamResponse:
    name = unescape(exchange.parts["file"])
    # What is private, and stopped, still has its go.mod in its repository.
    module = await _module(exchange, f"@v/{name}", name.removesuffix(".zip"))
    if not (file := file_named(module.project, name)):
        raise Problem(404, f"{module.project} cannot have {name}")
    try:
        return await exchange.serve_file([file])
    except (Refused, Problem) as error:
        if isinstance(error, Refused) and all(
            it.state in ("revoked", "held") for it in error.refusals
        ):
            step = UPGRADE.replace("{name}", module.project)
            raise Refused(it._replace(next_step=step) for it in error.refusals) from None
        if error.status != 404 if isinstance(error, Problem) else error.cause is not Cause.UNLISTED:
            raise
        release = Target("golang", module.project, name.removesuffix(".zip"))
        folders = folders_among(await exchange.sources())
        await _leave_to_folders(exchange, folders, release, f"@v/{name}")
        direct = Routing.decoded(exchange.parts["private"]).direct
        if direct and not _covers(direct, module):  # which is where a 404 would send it
            raise Problem(403, str(error)) from None
        raise


async def serve_database(exchange: Exchange) -> web.StreamResponse:
    """It is passed on as it is, for the go command to verify."""
    name, path = exchange.parts["database"], exchange.parts["rest"]
    if (name, path) == (PUBLIC_DATABASE, "supported"):  # or it would be asked for private names
        return web.Response(headers=_NO_STORE)
    if not (said := await exchange.ask_upstream("sumdb", [exchange.project(f"{name}/{path}")])):
        if name == PUBLIC_DATABASE:
            return _to_database(path)
        raise Problem(404, f"no upstream has {name}/{path}")
    return web.Response(body=said, headers=_NO_STORE)


def _to_database(path: str) -> web.Response:
    """No upstream passes it on, so the go command asks it, as it would without keel."""
    place = {"Location": f"https://{PUBLIC_DATABASE}/{path}"}
    return web.Response(status=302, headers=_NO_STORE | place)


async def serve_lookup(exchange: Exchange) -> web.StreamResponse:
    name, path = exchange.parts["database"], unescape(exchange.parts["path"])
    release = release_of(path, unescape(exchange.parts["version"]))
    subjects = [exchange.project(f"{name}/lookup"), release] if release else None
    if not (said := subjects and await exchange.ask_upstream("sumdb", subjects)):
        if release and name == PUBLIC_DATABASE and await exchange.ask_upstream("public", [release]):
            return _to_database(escape(f"lookup/{path}@{release.version}"))
        step = "if it is private or published here, add it to GONOSUMDB"
        raise Problem(404, f"no upstream has a record of {path} from {name}; {step}")
    return web.Response(body=said, headers=_NO_STORE)
