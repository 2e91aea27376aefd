"""Reading the audit log out of a node's catalog, a page at a time."""

import heapq
import time
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby

from aiohttp import web

from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.node.ledger import Ledger
from keelmirror.node.pace import Pace
from keelmirror.node.server import read_message, read_targets, reply
from keelmirror.verify.leaves import (
    KEY_BYTES,
    PROJECT_BYTES,
    RELEASE_BYTES,
    Act,
    Entry,
    Project,
    Release,
    Setting,
    Tombstone,
    own_key,
)
from keelmirror.wire.inquiries import MAX_EVENTS, Event, LogAsk, LogPage

PAGE_SECONDS = 1  # a search that takes longer goes on in the next page
FEW = 8


async def serve_log(ledger: Ledger, request: web.Request) -> web.Response:
    ask = await read_message(request, LogAsk)
    return reply(await read_log(ledger.view(), ask))


async def read_log(view: View, ask: LogAsk) -> LogPage:
    page, pace, end = LogPage(view.version, []), Pace(), time.monotonic() + PAGE_SECONDS
    prefixes = _prefixes(view, read_targets(ask.targets))
    runs = [view.acts(action, ask.before) for action in set(ask.actions) or {""}]
    for position, rows in groupby(heapq.merge(*runs, reverse=True), lambda row: row[0]):
        # One position has one event, unless `keel repair` has joined two histories.
        events: defaultdict[tuple[int, int, str, str, str], list[bytes]] = defaultdict(list)
        for _, key in rows:
            act = view.get(key)
            if isinstance(act, Act) and _matches(act, ask) and (keys := _keys(act, prefixes)):
                events[act.version, act.time, act.who, act.action, act.detail] += keys
        for head, keys in events.items():
            subjects = sorted(_subject(view, key) for key in keys[: ask.subjects])
            page.events.append(Event(*head, len(keys), subjects))
        if len(page.events) >= min(ask.limit, MAX_EVENTS) or time.monotonic() > end:
            page.rest = position
            break
        if pace.due():
            await pace.rest()
    return page


def _matches(act: Act, ask: LogAsk) -> bool:
    if ask.who and ask.who.casefold() != act.who.casefold():
        return False
    return ask.since <= act.time <= (ask.until or act.time)


def _prefixes(view: View, targets: Iterable[Target]) -> set[bytes]:
    """Of the keys of these targets' files, and of the versions and projects that hold them."""
    prefixes: set[bytes] = set()
    for target in targets:
        prefixes.add(prefix := target.prefix)
        if target.digest:
            prefixes.update(key for key, _ in view.entries_of(target.digest))
        else:
            prefixes.update(own_key(prefix[:length]) for length in (PROJECT_BYTES, RELEASE_BYTES))
    return prefixes


def _keys(act: Act, prefixes: set[bytes]) -> list[bytes]:
    if 0 < len(prefixes) <= FEW and not any(prefix in act.keys for prefix in prefixes):
        return []
    keys = [act.keys[at : at + KEY_BYTES] for at in range(0, len(act.keys), KEY_BYTES)]
    if not prefixes:
        return keys
    return [k for k in keys if not prefixes.isdisjoint((k, k[:PROJECT_BYTES], k[:RELEASE_BYTES]))]


def _subject(view: View, key: bytes) -> str:
    """Leaves are never deleted or renamed, so a key says for good what an act was about."""
    leaf = view.get(key)
    if isinstance(leaf, Entry):
        return str(Target.of(leaf))
    if isinstance(leaf, Release):
        return str(Target(leaf.ecosystem, leaf.project, leaf.version))
    if isinstance(leaf, Project):
        return str(Target(leaf.ecosystem, leaf.project))
    if isinstance(leaf, Tombstone):
        return str(Target(digest=leaf.digest))
    return f"{leaf.group}/{leaf.name[:20]}" if isinstance(leaf, Setting) else key.hex()
