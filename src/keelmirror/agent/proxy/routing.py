"""Finding the route for a request, at the agent's own address or in any registry's name.

So lockfiles and configuration keep their addresses. Uploads are passed on, and so is what no route
answers, unless an installer reads it.
"""

import asyncio
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import cache

from aiohttp import web

from keelmirror.agent.base.addresses import Witness, address_of, is_below
from keelmirror.agent.base.callers import CALLER
from keelmirror.agent.proxy.passing import ARCHIVES, pass_on
from keelmirror.agent.proxy.stray_uploads import is_stray_upload, stray_upload
from keelmirror.agent.registry.answers import status_of
from keelmirror.agent.registry.exchange import AgentExchange, can_pass_on, origin_of, url_of
from keelmirror.agent.registry.requests import REMOTE, SERVICE
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.errors import KeelError
from keelmirror.toolchains import SUPPORT
from keelmirror.toolchains.installers.installer import unsafe
from keelmirror.toolchains.registry.interface import (
    BY_ACCEPT,
    BY_ANY_NAME,
    READ,
    NoRoute,
    PassOn,
    Problem,
    Route,
)

MAX_PATH = 2000


async def answer(request: web.Request, *, own: bool = False) -> web.StreamResponse:
    """`own` says that it is addressed to the agent itself."""
    if len(request.path) > MAX_PATH:
        raise Problem(414, f"the path is over the limit of {MAX_PATH} characters")
    caller, uploads = CALLER.get(), request.method == "PUT" and not own
    if uploads and caller and await is_stray_upload(caller, *address_of(url_of(request))[0]):
        raise stray_upload(origin_of(request))
    with suppress(PassOn):
        return await _from_catalog(request, own)
    assert caller and caller.process
    if request.method not in READ:
        request[SERVICE].addresses.uploads.append((caller.process.pid, address_of(url_of(request))))
    return await pass_on(request, caller)


async def _from_catalog(request: web.Request, own: bool) -> web.StreamResponse:
    addresses, address = request[SERVICE].addresses, address_of(url_of(request))
    reads = request.method in READ and not own
    if (caller := CALLER.get()) and caller.only_as and not own:
        return await _if_known(request, caller.only_as)
    # A registry may keep a file under any path, which its listing or a lockfile has then given.
    known = addresses.file_at(address) if reads else None
    if not (known and addresses.file_at(address, Witness.HOST)):
        path = re.sub("//+", "/", request.path)  # tools join a registry and a name in any way
        named = await _guessed_registries(request) if reads and not known else None
        only_stops = named is not None and not any(is_below(address, it) for it in named)
        for route, exchange in _candidates(request, path, own):
            exchange.only_stops = only_stops
            # Almost any path has the shape of a listing's.
            if route.rank in (BY_ACCEPT, BY_ANY_NAME) and not await _is_at_registry(exchange):
                continue
            try:
                if known is None or known.ecosystem == exchange.ecosystem:
                    return await route.handler(exchange)
            except NoRoute:
                pass
            except KeelError as error:
                if (not known and named is None) or status_of(error) != 404:
                    raise
    if known:
        parts = {"metadata": ".metadata"} if request.path.endswith(".metadata") else {}
        return await AgentExchange(request, known.ecosystem, parts).serve_file([known])
    if own:
        raise Problem(404, f"the agent has nothing at {request.path}")
    if can_pass_on(request) and not (reads and await _must_be_in_catalog(request)):
        raise PassOn
    raise unsafe(
        f"{origin_of(request)}{request.path}",
        "it is not a file of the catalog, so nothing says whether it is revoked",
        "publish it with `keel publish` and depend on it by name, or download it and install that"
        " file under `keel run --allow-unknown-files`",
    )


async def _if_known(request: web.Request, ecosystem: str) -> web.StreamResponse:
    """At a host that may be anything, the catalog answers only for what it has heard of."""
    for route, exchange in _candidates(request, re.sub("//+", "/", request.path), own=False):
        try:
            if exchange.ecosystem == ecosystem:
                return await route.handler(exchange)
        except NoRoute:
            pass
        except KeelError as error:
            if status_of(error) != 404:
                raise
    raise PassOn


async def _guessed_registries(request: web.Request) -> list[str] | None:
    """What an option or a variable names, for a program that is no installer and a host that
    nothing surer has made a source. Otherwise None.
    """
    caller, service = CALLER.get(), request[SERVICE]
    if not (caller and caller.process and can_pass_on(request)) or caller.wants_only_packages:
        return None
    host = address_of(url_of(request))[0]
    if caller.process.installer or service.addresses.is_source(*host):
        return None
    urls, named = await asyncio.to_thread(lambda: ([*caller.configured], caller.indexes))
    urls += (url for _, url in service.config.sources)
    urls += (it.url for it in await service.client.upstream.proved_addresses())
    return None if any(address_of(it)[0] == host for it in urls) else named


async def _is_at_registry(exchange: AgentExchange) -> bool:
    if not (caller := CALLER.get()) or caller.wants_only_packages or caller.embeds_installer:
        return True
    service, address = exchange.request[SERVICE], address_of(url_of(exchange.request))
    urls, named = await asyncio.to_thread(lambda: ([*caller.configured], caller.indexes))
    urls += (url for _, url in service.config.sources)
    urls += (it.url for it in await service.client.upstream.addresses())
    if any(is_below(address, url) for url in urls):
        return True
    return any(is_below(address, url) for url in named) and await _names_a_project(exchange)


async def _names_a_project(exchange: AgentExchange) -> bool:
    """A variable or an option may name another kind of registry, such as one of schemas."""
    from keelmirror.agent.indexes.index_probe import IndexProbe, Unreachable

    index = (exchange.base + exchange.parts.get("index", "")).rstrip("/")
    with suppress(Problem):  # it is no name
        project = exchange.project(exchange.parts["name"])
        with suppress(Unreachable, Problem):
            async with IndexProbe(index, exchange.request.headers, CALLER.get()) as probe:
                if (page := await probe.page(project)) and (page.files or page.named):
                    return True
        return await exchange.is_published_here(project)
    return False


async def _must_be_in_catalog(request: web.Request) -> bool:
    """An upstream's archive may be one that intake keeps out, as for its age."""
    if not (caller := CALLER.get()) or not caller.process:
        return True
    if caller.wants_only_packages and caller.embeds_installer:  # pip asks so only for a file
        is_file = request.headers.get("Accept-Encoding") == "identity"
        return is_file or request.path.lower().endswith(ARCHIVES)
    if caller.wants_only_packages:
        installer = caller.process.installer
        lists = installer.lists(caller.process.call) if installer else ()
        is_list = address_of(url_of(request)) in (address_of(it) for it in lists if "://" in it)
        return not is_list or request.path.lower().endswith(ARCHIVES)
    if not request.path.lower().endswith(ARCHIVES):
        return False
    upstreams = await request[SERVICE].client.upstream.proved_addresses()
    hosts = {address_of(it.url)[0] for it in upstreams}
    is_pdm = request.headers.get("User-Agent", "").startswith("pdm/")  # which may need no listing
    return bool(caller.process.installer) or is_pdm or address_of(url_of(request))[0] in hosts


def _candidates(
    request: web.Request, path: str, own: bool
) -> Iterator[tuple[Route, AgentExchange]]:
    for name, kind in ECOSYSTEMS.items():
        base = kind.served_at if own else "/"
        if path.startswith(base) and (own or request.url.host in kind.public_hosts):
            for route in SUPPORT[kind.name].routes():
                found = re.fullmatch(route.pattern, path.removeprefix(base))
                if found and request.method in route.methods:
                    yield route, AgentExchange(request, name, found.groupdict(""), base, own, True)
            return
    if request.get(REMOTE):  # the other routes may call the host that a request names
        return
    is_yarns = request.headers.get("User-Agent", "").startswith("got ")  # which states no type
    accept = request.headers.get("Accept", "application/json" if is_yarns else "")
    for name, route, pattern in _by_rank():
        if (
            request.method in route.methods
            and re.search(route.accept, accept)
            and (found := pattern.fullmatch(path))
        ):
            yield route, AgentExchange(request, name, found.groupdict(""), found["base"], own)


@cache
def _by_rank() -> list[tuple[str, Route, re.Pattern[str]]]:
    """The routes for a registry of any ecosystem, under any path."""
    routes = [
        (name, route, re.compile(f"(?P<base>.*?/){route.pattern}"))
        for name, kind in ECOSYSTEMS.items()
        for route in SUPPORT[kind.name].routes()
        if route.rank is not None
    ]
    return sorted(routes, key=lambda each: each[1].rank or 0)
