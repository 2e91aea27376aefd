"""Listing and searching the catalog's projects, for the gateway's page."""

import asyncio
import time
from collections.abc import Iterable
from itertools import dropwhile, islice

from aiohttp import web

from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.node.restrictions import view_for
from keelmirror.node.server import GRANT, Server, read_message, reply
from keelmirror.node.stops import is_published_here
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry
from keelmirror.wire.searching import PAGE_ROWS, SEARCH, ProjectPage, ProjectQuery, ProjectRow

PAGE_SECONDS = 3  # a page that takes longer is cut short, and the next goes on from there
MOST_WAITING = 16
STRIDE = 2000  # names that are searched as one string
_ALIKE = str.maketrans("_.: ", "--/-")


def add_search_route(server: Server) -> None:
    """One search runs at a time, in slices, so that installs hardly wait for it."""
    turn, waiting = asyncio.Lock(), 0

    async def projects(request: web.Request) -> web.Response:
        nonlocal waiting
        query = await read_message(request, ProjectQuery)
        if waiting >= MOST_WAITING:
            raise web.HTTPServiceUnavailable(text="too many searches are under way")
        waiting += 1
        try:
            async with turn:
                view = view_for(server.signed_catalog.view(), request[GRANT])
                return reply(await find_projects(view, query))
        finally:
            waiting -= 1

    server.route("POST", SEARCH, "read", projects)


async def find_projects(view: View, query: ProjectQuery) -> ProjectPage:
    pace, end = TimeSlicer(), time.monotonic() + PAGE_SECONDS
    start = query.ecosystem and f"{query.ecosystem}/"
    names: Iterable[str]
    if query.text:
        names = await _matches(view.projects(start), query.text, pace)
        if query.after:
            names = islice(dropwhile(query.after.__ne__, names), 1, None)
    else:
        names = view.projects(start, after=query.after)
    rows, last = list[ProjectRow](), ""
    for name in names:
        if last and (len(rows) == PAGE_ROWS or time.monotonic() > end):
            return ProjectPage(rows, last)
        kind, _, project = (last := name).partition("/")
        is_own = is_published_here(view, target := Target(kind, project))
        # A name that only an advisory has brought is worth finding, but not worth listing.
        if is_own or (not query.own and (query.text or _has_files(view, target))):
            rows.append(ProjectRow(kind, project, is_own))
        if pace.due():
            await pace.rest()
    return ProjectPage(rows)


async def _matches(names: Iterable[str], text: str, pace: TimeSlicer) -> list[str]:
    """The very name first, then those that start with it, then those that contain it."""
    part, rest = text.lower().translate(_ALIKE), iter(names)
    exact, starting, containing = list[str](), list[str](), list[str]()
    while some := list(islice(rest, STRIDE)):
        if part in (plain := "\n".join(some).lower().translate(_ALIKE)):
            for name, spelled in zip(some, plain.split("\n"), strict=True):
                if part in (own := spelled.partition("/")[2]):
                    ranked = starting if own.startswith(part) else containing
                    (exact if own == part else ranked).append(name)
        if pace.due():
            await pace.rest()
    return [*exact, *starting, *containing]


def _has_files(view: View, project: Target) -> bool:
    return any(type(it) is Entry and not it.dropped for _, it in view.leaves(project.prefix))
