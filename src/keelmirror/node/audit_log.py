"""Reading the audit log out of a node's catalog, a page at a time."""

import heapq
import time
from collections import defaultdict
from collections.abc import Set
from itertools import groupby

from aiohttp import web
from msgspec.structs import replace

from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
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
    targets = _Targets()
    for each in read_targets(ask.targets):
        for it in (*await and_builds(view, each), *await standing_for(view, each)):
            targets.add(view, it)
        if pace.due():
            await pace.rest()
    runs = [view.acts(action, ask.before) for action in set(ask.actions) or {""}]
    for position, rows in groupby(heapq.merge(*runs, reverse=True), lambda row: row[0]):
        # One position has one event, unless `keel repair` has joined two histories.
        events: defaultdict[tuple[int, int, str, str, str], list[bytes | str]] = defaultdict(list)
        for event in (leaf for _, key in rows for leaf in view.at(key)):
            if isinstance(event, AuditEvent) and _matches(event, ask):
                head = event.version, event.time, event.who, event.action, event.detail
                if changed := changed_by(view, event, targets):
                    events[head] += changed
            if pace.due():
                await pace.rest()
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


def _names(target: Target) -> tuple[str, ...]:
    """Its project's, its version's and its file's, as far as it has them."""
    names = target.ecosystem, target.project
    if target.version is None:
        return names
    release = *names, ecosystem(target.ecosystem).release_id(target.version)
    return release if target.filename is None else (*release, target.filename)


class _Targets:
    """Indexed, so that a leaf is compared only with the few that may concern it."""

    def __init__(self) -> None:
        # Of the keys of their files, and of the versions and projects that hold them.
        self.prefixes: set[bytes] = set()
        self._own: dict[object, Target] = {}  # by digest, and by names
        self._within: dict[object, Target] = {}  # one for each version and project

    def add(self, view: View, target: Target) -> None:
        self.prefixes.add(prefix := target.prefix)
        if target.digest:
            self.prefixes.update(key for key, _ in view.entries_of(target.digest))
            self._own[target.digest, bool(target.project)] = target
        else:
            self.prefixes.update(own_key(prefix[:it]) for it in (PROJECT_BYTES, RELEASE_BYTES))
        if target.project:
            self._own[names := _names(target)] = target
            self._within[names[:2]] = self._within[names[:3]] = target

    def bear_on(self, leaf: Leaf) -> bool:
        digest = getattr(leaf, "digest", None)
        found = [self._own.get((digest, is_named)) for is_named in (False, True)]
        if isinstance(leaf, Entry | Release | Project):
            names = _names(Target.of(leaf))
            found += [self._within.get(names), *(self._own.get(names[:it]) for it in (2, 3, 4))]
        return any(it.concerns(leaf) or it.includes(leaf) for it in found if it)


def _keys(act: AuditEvent, prefixes: Set[bytes]) -> list[bytes]:
    if 0 < len(prefixes) <= FEW and not any(prefix in act.keys for prefix in prefixes):
        return []
    keys = [act.keys[at : at + KEY_BYTES] for at in range(0, len(act.keys), KEY_BYTES)]
    if not prefixes:
        return keys
    return [k for k in keys if not prefixes.isdisjoint((k, k[:PROJECT_BYTES], k[:RELEASE_BYTES]))]


def changed_by(view: View, event: AuditEvent, targets: _Targets | None = None) -> list[bytes | str]:
    """The keys and names of what an event changed, as far as it bears on some targets."""
    keys = _keys(event, targets.prefixes if targets else set())
    if not (targets and targets.prefixes):
        changed: list[bytes | str] = [*keys, *event.subjects]
        return [*filter(view.shows, changed)] if view.restrictions else changed
    named = [leaf for name in event.subjects for leaf in _leaves_named(view, name)]
    return [
        *(key for key in keys if any(map(targets.bear_on, view.at(key)[:1]))),
        *(subject(leaf) for leaf in named if targets.bear_on(leaf)),
    ]


def _leaves_named(view: View, name: str) -> list[Leaf]:
    key = own_key(parse_target(name).prefix) if name.startswith(("pkg:", "sha256:")) else b""
    return [leaf for leaf in view.at(key) if subject(leaf) == name] if key else []


def subject_at(view: View, key: bytes | str) -> str:
    """Leaves are never deleted or renamed, so a key says for good what an event was about."""
    return key if isinstance(key, str) else next(map(subject, view.at(key)), key.hex())


def subject(leaf: Leaf) -> str:
    if isinstance(leaf, Entry | Release | Project):
        return str(Target.of(leaf))
    if isinstance(leaf, Tombstone | HeldBytes):
        return str(Target(digest=leaf.digest))
    return f"{leaf.group}/{leaf.name[:20]}" if isinstance(leaf, Setting) else ""
