"""A page of links, as `--find-links` names one: its host's own, less the stopped files."""

import asyncio
import re
from contextlib import suppress
from typing import Any
from urllib.parse import urljoin

from aiohttp import web

from keelmirror.ecosystems.pypi.filenames import file_target, release_of
from keelmirror.ecosystems.pypi.simple import links_page
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import Remote, is_contradicted, plain_address
from keelmirror.errors import KeelError
from keelmirror.toolchains.registry.interface import REVALIDATE, Exchange, NoRoute

_SDIST = re.compile(r"\.(zip|t[gbxl]z|tar(\.\w+)?)$", re.I)
_Links = list[tuple[dict[str, Any], Target | None]]  # each with the file that its name gives


def may_be_asked(exchange: Exchange) -> bool:
    wants_html = "text/html" in exchange.request.headers.get("Accept", "")
    return wants_html and not exchange.sure and exchange.can_pass_on and exchange.is_from_installer


async def is_named(exchange: Exchange) -> bool:
    """Whether the caller names this very address as a source, and not only an index above it."""
    own = _plain(exchange.base, exchange.request.rel_url.raw_path)
    is_named = own in (_plain(it, "") for it in await exchange.sources())
    return is_named and not await exchange.is_at_upstream()


async def is_below_index(exchange: Exchange) -> bool:
    """Whether the caller's settings or the upstreams have an index in which this is a project."""
    own = _plain(exchange.base, exchange.request.rel_url.raw_path).removesuffix("/index.html")
    return own.rpartition("/")[0] in (_plain(it, "") for it in await exchange.sources())


async def serve(exchange: Exchange) -> web.StreamResponse:
    if not may_be_asked(exchange):
        raise NoRoute
    return await _answer(exchange, await _links(exchange, needed=True, may_be_source=True))


async def unless_listing_of(exchange: Exchange, project: Target) -> web.StreamResponse | None:
    """For an address whose last folder has the name of a project that is refused, or is
    published here.
    """
    if await exchange.is_at_upstream():
        return None
    links: _Links = []
    with suppress(KeelError):
        may_be_source = not await is_below_index(exchange)
        links = await _links(exchange, needed=False, may_be_source=may_be_source)
    is_other = any(file and file.project != project.project for _, file in links)
    return await _answer(exchange, links) if is_other else None


def _plain(page: str, link: str) -> str:
    with suppress(ValueError):
        return plain_address(page, link).rstrip("/")
    return ""


async def _links(exchange: Exchange, *, needed: bool, may_be_source: bool) -> _Links:
    from keelmirror.ecosystems.pypi.upstream import read_links

    def read(url: str, body: bytes) -> _Links:
        # A relative link takes the login in the page's address with it.
        has_moved = url != urljoin(exchange.base, exchange.request.rel_url.raw_path_qs)
        links = read_links(body)
        for link in links if has_moved else ():
            link["url"] = urljoin(url, link["url"])
        return [(it, file_target(it["filename"])) for it in links]

    url, body = await exchange.hosts_page(needed=needed, may_be_source=may_be_source)
    return await asyncio.to_thread(read, url, body)


def _remotes(page: str, link: dict[str, Any], file: Target | None) -> list[Remote]:
    """An odd name counts for each project that pip could take it for."""
    releases, name = [file] if file else [], link["filename"]
    if stem := link.get("_egg") or (_SDIST.search(name) and name):
        for end in re.finditer(r"-(?=v?\d+[.!-])|-\d+$|$", stem[:256]):
            with suppress(KeelError):
                release = release_of(stem[: end.start()], "")
                releases += [] if file and file.project == release.project else [release]
    rest = link["filename"], urljoin(page, link["url"]), link["hashes"], 0, 0, b"", None
    return [Remote(it.ecosystem, it.project, it.version or "", *rest) for it in releases]


async def _answer(exchange: Exchange, links: _Links) -> web.StreamResponse:
    """A file that only has the name of a stopped one stays, lest a namesake be taken instead."""
    url = urljoin(exchange.base, exchange.request.rel_url.raw_path)
    files = await asyncio.to_thread(lambda: [it for link in links for it in _remotes(url, *link)])
    await exchange.note_links(files)
    entries = await exchange.stopped_entries([file for _, file in links if file])
    stopped = {it.filename: it for it in entries}
    kept = [
        link
        for link, _ in links
        if not (entry := stopped.get(link["filename"])) or is_contradicted(entry, link["hashes"])
    ]
    page = await asyncio.to_thread(links_page, kept)
    return web.Response(body=page.body, headers=REVALIDATE | {"Content-Type": page.content_type})
