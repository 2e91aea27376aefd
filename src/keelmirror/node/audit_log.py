"""Reading the audit log out of a node's catalog, a page at a time."""

import heapq
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence, Set
from itertools import groupby

from aiohttp import web
from msgspec.structs import replace

from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.node.restrictions import view_for
from keelmirror.node.series import and_builds, standing_for
from keelmirror.node.server import GRANT, read_message, read_targets, reply
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import (
    KEY_BYTES,
    PROJECT_BYTES,
    RELEASE_BYTES,
    AuditEvent,
    Entry,
    HeldBytes,
    Leaf,
    Project,
    Release,
    Setting,
    Tombstone,
    own_key,
)
from keelmirror.wire.incidents import MAX_EVENTS, Event, LogAsk, LogPage

PAGE_SECONDS = 1  # a search that takes longer goes on in the next page
FEW = 8
CLOCK_SECONDS = 2  # a smaller difference may be the request's own time


async def serve_log(signed_catalog: SignedCatalog, request: web.Request) -> web.Response:
    ask = await read_message(request, LogAsk)
    if ask.now:  # the asker's clock may be wrong
        ahead = ask.now - int(signed_catalog.now())
        ahead = ahead if abs(ahead) > CLOCK_SECONDS else 0
        times = zip((ask.since, ask.until), ask.ages, strict=True)
        since, until = (max(it - ahead, 1) if is_age else it for it, is_age in times)
        ask = replace(ask, since=since, until=until)
    view = view_for(signed_catalog.view(), request[GRANT], read_targets(ask.targets))
    return reply(await read_log(view, ask))


async def read_log(view: View, ask: LogAsk) -> LogPage:
    page, pace, end = LogPage(view.version, []), TimeSlicer(), time.monotonic() + PAGE_SECONDS
    targets = [
        it
        for each in read_targets(ask.targets)
        for it in (*await and_builds(view, each), *await standing_for(view, each))
    ]
    prefixes = _prefixes(view, targets)
    runs = [view.acts(action, ask.before) for action in set(ask.actions) or {""}]
    for position, rows in groupby(heapq.merge(*runs, reverse=True), lambda row: row[0]):
        # One position has one event, unless `keel repair` has joined two histories.
        events: defaultdict[tuple[int, int, str, str, str], list[bytes | str]] = defaultdict(list)
        for event in (leaf for _, key in rows for leaf in view.at(key)):
            if isinstance(event, AuditEvent) and _matches(event, ask):
                head = event.version, event.time, event.who, event.action, event.detail
                if changed := changed_by(view, event, targets, prefixes):
                    events[head] += changed
        for head, changed in events.items():
            subjects = sorted(subject_at(view, it) for it in changed[: ask.subjects])
            page.events.append(Event(*head, len(changed), subjects))
        if len(page.events) >= min(ask.limit, MAX_EVENTS) or time.monotonic() > end:
            page.rest = position
            break
        if pace.due():
            await pace.rest()
    return page


async def widest(changed: list[bytes | str]) -> list[bytes | str]:
    """Each once, and without what lies within a project or a version that is among them."""
    keys, kept, pace = dict.fromkeys(changed), [], TimeSlicer()
    for it in keys:
        starts = () if isinstance(it, str) else (it[:PROJECT_BYTES], it[:RELEASE_BYTES])
        if not any(each != it and each in keys for each in map(own_key, starts)):
            kept.append(it)
        if pace.due():
            await pace.rest()
    return kept


def _matches(act: AuditEvent, ask: LogAsk) -> bool:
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


def _keys(act: AuditEvent, prefixes: Set[bytes]) -> list[bytes]:
    if 0 < len(prefixes) <= FEW and not any(prefix in act.keys for prefix in prefixes):
        return []
    keys = [act.keys[at : at + KEY_BYTES] for at in range(0, len(act.keys), KEY_BYTES)]
    if not prefixes:
        return keys
    return [k for k in keys if not prefixes.isdisjoint((k, k[:PROJECT_BYTES], k[:RELEASE_BYTES]))]


def changed_by(
    view: View,
    event: AuditEvent,
    targets: Sequence[Target] = (),
    prefixes: Set[bytes] = frozenset(),
) -> list[bytes | str]:
    """The keys and names of what an event changed, as far as it bears on some targets."""
    keys = _keys(event, prefixes)
    if not targets:
        changed: list[bytes | str] = [*keys, *event.subjects]
        return [*filter(view.shows, changed)] if view.restrictions else changed
    named = [leaf for name in event.subjects for leaf in _leaves_named(view, name)]
    return [
        *(key for key in keys if any(_bears_on(leaf, targets) for leaf in view.at(key)[:1])),
        *(subject(leaf) for leaf in named if _bears_on(leaf, targets)),
    ]


def _leaves_named(view: View, name: str) -> list[Leaf]:
    key = own_key(parse_target(name).prefix) if name.startswith(("pkg:", "sha256:")) else b""
    return [leaf for leaf in view.at(key) if subject(leaf) == name] if key else []


def _bears_on(leaf: Leaf, targets: Sequence[Target]) -> bool:
    return any(target.concerns(leaf) or target.includes(leaf) for target in targets)


def subject_at(view: View, key: bytes | str) -> str:
    """Leaves are never deleted or renamed, so a key says for good what an event was about."""
    return key if isinstance(key, str) else next(map(subject, view.at(key)), key.hex())


def subject(leaf: Leaf) -> str:
    if isinstance(leaf, Entry | Release | Project):
        return str(Target.of(leaf))
    if isinstance(leaf, Tombstone | HeldBytes):
        return str(Target(digest=leaf.digest))
    return f"{leaf.group}/{leaf.name[:20]}" if isinstance(leaf, Setting) else ""
