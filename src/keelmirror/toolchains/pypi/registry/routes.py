"""The routes of a Python package index."""

import re
from contextlib import suppress
from typing import Any

import msgspec
from aiohttp import web

from keelmirror.ecosystems.pypi.filenames import file_target
from keelmirror.ecosystems.pypi.simple import root_page
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refused
from keelmirror.toolchains.pypi.registry import legacy_json, links, publishing
from keelmirror.toolchains.registry.interface import (
    BY_ANY_NAME,
    BY_ANY_PATH,
    BY_SHAPE,
    MARKED,
    READ,
    Exchange,
    NoListing,
    NoRoute,
    Problem,
    Route,
    json_answer,
)

_NAME = "(?P<name>[^/]+)"
_FILE = rf"{_NAME}/(?P<version>[^/]+)/(?P<file>[^/]+?)"
_METADATA = r"(?P<metadata>\.metadata)?"
_ARCHIVE = r"(?P<file>[^/]+\.(?i:whl|zip|t[gbxl]z|tar(\.(gz|bz2|xz|lz|lzma))?))"
_MOST_DASHES = 4


async def _index(exchange: Exchange) -> web.StreamResponse:
    page = root_page(exchange.request.headers.get("Accept", ""))
    return web.Response(body=page.body, headers={"Content-Type": page.content_type})


async def _add_slash(exchange: Exchange) -> web.StreamResponse:
    # A listing's links are relative, and so need the slash.
    name = exchange.project(exchange.parts["name"]).project
    raise web.HTTPMovedPermanently(exchange.request.rel_url.parent / name / "")


async def _listing(exchange: Exchange) -> web.StreamResponse:
    """Only what the host has at an address shows whether it is a listing or a page of links."""
    may_be_links = links.may_be_asked(exchange)
    if may_be_links and await links.is_named(exchange):
        return await links.serve(exchange)
    try:
        project = exchange.project(exchange.parts["name"])
    except Problem:
        if may_be_links:
            raise NoRoute from None
        raise
    # No host is asked for the listing of what is published here.
    if (
        may_be_links
        and not await links.is_below_index(exchange)
        and await exchange.is_published_here(project)
        and (page := await links.unless_listing_of(exchange, project))
    ):
        return page
    try:
        return await exchange.serve_listing(project)
    except NoListing:
        if may_be_links:
            raise NoRoute from None
        raise
    except Refused:
        if may_be_links and (page := await links.unless_listing_of(exchange, project)):
            return page
        raise


def _named_file(exchange: Exchange) -> Target:
    parts = exchange.parts
    return Target("pypi", exchange.project(parts["name"]).project, parts["version"], parts["file"])


async def _own_file(exchange: Exchange) -> web.StreamResponse:
    """At the address that the agent gives, whose path is the file's key."""
    filename, name = exchange.parts["file"], exchange.parts["name"]
    if exchange.sure:
        return await exchange.serve_file([_named_file(exchange)])
    # Any host may have folders of such names.
    if not re.sub(r"[-_. ]+", "-", filename).lower().startswith(f"{name}-"):
        raise NoRoute
    return await _if_listed(exchange, [_named_file(exchange)])


async def _any_file(exchange: Exchange) -> web.StreamResponse:
    filename = exchange.parts["file"]
    likely = [file] if (file := file_target(filename)) else []
    if not filename.endswith(".whl"):
        # Old sdists have dashes in the name and the version alike, so each may be the divide.
        for dash in list(re.finditer(r"-(?=[vr]?\d)", filename))[:_MOST_DASHES]:
            with suppress(Problem):
                likely.append(exchange.project(filename[: dash.start()]))
    elif file:
        likely.append(file.whole)
    return await _if_listed(exchange, likely)


async def _if_listed(exchange: Exchange, likely: list[Target]) -> web.StreamResponse:
    try:
        return await exchange.serve_file(likely)
    except Refused as error:
        if error.cause is Cause.UNLISTED:
            raise NoRoute from None
        raise


async def _provenance(exchange: Exchange) -> web.StreamResponse:
    if stops := await exchange.stops([file := _named_file(exchange)]):
        raise Refused(stops)
    if (provenance := await exchange.ask_upstream("provenance", [file])) is None:
        raise Problem(404, f"{file.filename} has no provenance")
    return json_answer(provenance)


async def _release(exchange: Exchange) -> web.StreamResponse:
    """PyPI's own JSON API, in which Poetry reads dependencies and pip-audit vulnerabilities."""
    project = exchange.project(exchange.parts["name"])
    release = Target("pypi", project.project, exchange.parts["version"])
    if not (listing := await exchange.listing(project, release)).offers:
        await exchange.require(release)  # says why, or has it admitted
        listing = await exchange.listing(project, release)
    if not listing.offers:
        raise Problem(404, f"{release} has no files")
    trouble, said = "", None
    wheels = [it.entry for it in listing.offers if it.entry.filename.endswith(".whl")]
    if listing.upstream:
        trouble = "its upstream has no such API"
        try:
            said = await exchange.ask_upstream("release", [release], optional=True)
        except Refused as error:
            wheels.sort(key=lambda it: it.state)  # no other can be admitted now
            trouble = error.refusals[0].reason
    if said:
        page = msgspec.json.decode(said, type=dict[str, Any])
        return json_answer(legacy_json.passed_on(page, listing, exchange.base))
    metadata = None
    if wheels:
        with suppress(Problem):
            metadata = await exchange.metadata(Target.of(wheels[0]))
    return json_answer(legacy_json.release_page(listing, metadata, exchange.base, trouble))


ROUTES = [
    Route(["POST"], "legacy/?", publishing.upload),
    Route(READ, f"(.*/)?integrity/{_FILE}/provenance", _provenance, MARKED),
    Route(READ, f"pypi/{_NAME}/(?P<version>[^/]+)/json/?", _release, MARKED),
    Route(READ, f"(.*/)?files/{_FILE}{_METADATA}", _own_file, BY_SHAPE),
    Route(READ, "simple/?", _index),
    Route(READ, f"simple/{_NAME}", _add_slash),
    Route(READ, rf"(?P<index>.*/)?{_NAME}/(index\.html)?", _listing, BY_ANY_NAME),
    Route(READ, f"(.*/)?{_ARCHIVE}{_METADATA}", _any_file, BY_SHAPE),
    Route(["GET"], ".*", links.serve, BY_ANY_PATH, "text/html"),
]
