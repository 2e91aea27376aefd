"""Reading out of a node's catalog why things are stopped, a page at a time."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from urllib.parse import unquote

from msgspec.structs import replace

from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import (
    MANIFEST,
    copies_digests,
    digest_in,
    file_by_digest,
    holds_for_copy,
    is_linked,
    is_tag,
    links_in,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.node.audit_log import subject
from keelmirror.node.coverage import Coverage, is_admitted
from keelmirror.node.series import and_builds, standing_for
from keelmirror.node.spellings import other_spellings
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import (
    RELEASE_BYTES,
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Release,
    State,
    Tombstone,
    own_key,
    tombstone_key,
)
from keelmirror.verify.verdict import ABOUT_PUBLIC, for_series, is_stopped
from keelmirror.wire.incidents import Finding, StopsPage, Summary, merged

PAGE_SECONDS = 1
PAGE_ITEMS = 10_000  # findings and the versions in them. One key's findings are never split
MAX_IMAGES = 20  # that are shown for one layer
_MILDEST_FIRST = State.ALLOWED, State.SEEN, State.DELETED, State.HELD, State.REVOKED, State.UNLISTED


async def read_stops(
    view: View, target: Target | None, start: bytes = b"", items: int = PAGE_ITEMS
) -> StopsPage:
    """What covers a target or lies within it. Without one, every hold."""
    reader, page = _Reader(view), StopsPage(view.version, [])
    parts = await and_builds(view, target) if target else []
    if target and not start:
        page.summary = await summarize_together(view, parts)
        page.summary.spellings = await states_of_spellings(view, target)
    if target and target.project and not start:
        page.findings += await reader.around(parts)
        shown = {it.hold.owner for it in page.findings if it.standing == "held"}
        holds = (it for it in _advisories_on_series(view, target) if it.owner not in shown)
        page.findings += [Finding(str(target.series), "held", it) for it in holds]
        for version in await _stops_of_series(view, target):
            page.findings += await reader.findings(version, Target.of(version))
    within = ((it, *row) for it in parts for row in _within(view, it, start))
    rows = within if target else ((None, *row) for row in view.held(start))
    end, last = time.monotonic() + PAGE_SECONDS, b""
    for part, key, leaf in rows:
        if last and key != last and (items <= 0 or time.monotonic() > end):
            page.rest = key
            break
        for finding in await (reader.about(leaf, part) if part else reader.findings(leaf)):
            page.findings.append(finding)
            items -= 1 + len(finding.hold.versions) + len(finding.versions) + len(finding.files)
        last = key
        if reader.pace.due():
            await reader.pace.rest()
    if target and target.digest and not start:
        for leaf in filter(target.concerns, view.at(target.prefix)):
            page.findings[:0] = await reader.findings(leaf, target)
    for image in await _went_with(view, target) if target and not start else ():
        page.findings += await reader.findings(image, Target.of(image))
    return page


async def states_of_spellings(view: View, target: Target) -> dict[str, str]:
    return {
        str(it): (await summarize_together(view, await and_builds(view, it))).text
        for it in other_spellings(view, target)
    }


async def summarize_together(view: View, parts: Sequence[Target]) -> Summary:
    """Of a target and its builds."""
    each = [await summarize(view, it) for it in parts]
    if any(map(is_tag, parts)):  # no hold on a tag makes its revoked image releasable
        each = [it for it in each if it.state is State.REVOKED] or each
    if len(parts) == 1:
        holds = _advisories_on_series(view, parts[0])
        if holds and each[0].state not in (State.REVOKED, State.HELD):
            each = [Summary(State.HELD, holds[0].reason, False)]
        for leaf in await _stops_of_series(view, parts[0]):
            ruling = Target.of(leaf).ruling([leaf])
            if ruling.stopped and (each[0].partly or each[0].state is not State.REVOKED):
                each = [Summary(ruling.state, ruling.reason, False)]
    known = [it for it in each if it.state is not State.UNLISTED] or each
    mildest = min(known, key=lambda it: _MILDEST_FIRST.index(it.state))
    stopped = {it.state in (State.REVOKED, State.HELD) for it in known}
    return replace(mildest, partly=len(stopped) > 1 or any(it.partly for it in known))


async def summarize(view: View, target: Target) -> Summary:
    files: dict[State, Entry] = {}  # one in each state decides as all of them would
    pace, stopped_within = TimeSlicer(), False
    is_file = target.filename or not target.project
    graph = () if is_file else ecosystem(target.ecosystem).graph_suffixes
    for _, leaf in _within(view, target):
        if type(leaf) is Entry:
            # A file that only the dependency graph needs outlives a stop, and so says nothing.
            if is_stopped(leaf) or not leaf.filename.endswith(graph):
                files.setdefault(leaf.standing, leaf)
        elif isinstance(leaf, Project | Release) and not stopped_within:
            active = any(hold.status is HoldStatus.ACTIVE for hold in leaf.holds)
            stopped_within = active or Target.of(leaf).ruling([leaf]).stopped
        if pace.due():
            await pace.rest()
    if State.HELD in files and all(map(is_stopped, files.values())):
        files.pop(State.REVOKED, None)  # "revoked" would say that none of it can be released
    own = [*view.at(own_key(target.prefix)), *_wider(view, target)]
    verdict = target.verdict([*files.values(), *own])
    if verdict.state is State.UNLISTED:  # upstream may have more, but these are all that is here
        verdict = target.verdict([*files.values()])
    if not (files or verdict.stopped) and (images := await _went_with(view, target)):
        reason = f"with its image {Target.of(images[0]).release}: {images[0].reason}"
        return Summary(State.REVOKED, reason, False)
    stopped = [is_stopped(file) for file in files.values()] or [verdict.stopped]
    partly = not all(stopped) and (any(stopped) or (stopped_within and not target.version))
    if target.project and not target.version and any(stopped) and not target.ruling(own).stopped:
        partly = True  # its next release would install
    return Summary(verdict.state, verdict.reason, partly)


async def _went_with(view: View, blob: Target) -> list[Entry]:
    """Some of the manifests that have a layer or a config, if all of them are revoked.

    The blob then has no entry and no stop of its own, since a fixed image may bring it again.
    """
    digest = digest_in(blob.version) if is_linked(blob) else blob.digest
    if not digest or any(type(it) is Entry for _, it in _within(view, blob)):
        return []
    found, pace = list[Entry](), TimeSlicer()
    for _, leaf in view.indexed(digest):
        has_it = type(leaf) is Release and leaf.links and digest in leaf.links.parts
        if has_it and type(leaf) is Release and (blob.digest or blob.whole.includes(leaf)):
            file = replace(Target.of(leaf), filename=MANIFEST)
            found += (it for it in view.at(file.prefix) if type(it) is Entry and file.names(it))
            if found and found[-1].state is not State.REVOKED:
                return []
        if pace.due():
            await pace.rest()
    return found[:MAX_IMAGES]


async def _stops_of_series(view: View, target: Target) -> list[Release]:
    """What people have decided on the versions that stand for a build.

    Not intake's holds: a review of the build would overrule them in vain.
    """
    return [
        replace(leaf, holds=tuple(it for it in leaf.holds if it.source is HoldSource.PERSON))
        for version in await standing_for(view, target)
        for leaf in view.at(own_key(version.prefix))
        if type(leaf) is Release and version.includes(leaf)
    ]


def _advisories_on_series(view: View, build: Target) -> list[Hold]:
    """Clients refuse a build for these, even where they are overruled for that build."""
    if not (series := build.series):
        return []
    leaves = [for_series(series.version or "", it) for it in _wider(view, series)]
    return [it for it in series.holds(leaves) if it.source is HoldSource.ADVISORY]


def _judging(view: View, target: Target) -> list[Leaf]:
    return target.advised_as_series(_wider(view, target), view.at)


def _wider(view: View, target: Target) -> list[Leaf]:
    return [leaf for key in target.wider_keys for leaf in view.at(key) if target.concerns(leaf)]


def _within(view: View, target: Target, start: bytes = b"") -> Iterator[tuple[bytes, Leaf]]:
    """In key order: the leaves of a name, or the files that have some bytes."""
    if target.digest:
        files = sorted(view.entries_of(target.digest), key=lambda row: row[0])
        return (row for row in files if row[0] >= start)
    rows = view.leaves(prefix := target.prefix, max(start, prefix))
    return (row for row in rows if target.includes(row[1]))


def is_published_here(view: View, target: Target) -> bool:
    """Whether it has files that advisories and removals spare, being about a public namesake."""
    leaves = view.at(own_key(target.whole.prefix)) if target.project else []
    own = any(type(it) is Project and target.concerns(it) and not it.upstream for it in leaves)
    return own and any(type(it) is Entry for _, it in _within(view, target))


def would_cover(leaf: Leaf, hold: Hold, asked: Target | None) -> bool:
    """Only a project's hold can be for other versions than the one that is asked about."""
    if type(leaf) is not Project or not asked or not asked.version:
        return True
    return bool(asked.holds([replace(leaf, holds=(replace(hold, status=HoldStatus.ACTIVE),))]))


def _indexes(view: View, beside: Target, variant: bytes) -> Sequence[bytes]:
    releases = (it for _, it in view.indexed(variant) if type(it) is Release)
    own = (it for it in releases if beside.whole.includes(it))
    return [digest_in(it.version) or b"" for it in own if it.links and variant in it.links.variants]


class _Reader:
    def __init__(self, view: View) -> None:
        self._view, self.pace = view, TimeSlicer()
        self._followed = defaultdict[Target, set[tuple[bytes, bool]]](set)

    async def around(self, parts: Sequence[Target]) -> list[Finding]:
        """The stops that cover some targets from outside. No file is in two of them."""
        found, admitted = list[Finding](), Counter[tuple[str, Hold]]()
        for part in parts:
            for leaf in _wider(self._view, part):
                if not part.includes(leaf):
                    found += await self.findings(leaf, part)
        for it in found:
            admitted[it.target, it.hold] += it.admitted
        return [replace(it, admitted=admitted[it.target, it.hold]) for it in merged(found)]

    async def about(self, leaf: Leaf, asked: Target) -> list[Finding]:
        """The stops of a leaf within a target, and those that reach a file from elsewhere."""
        if type(leaf) is not Entry:
            return await self.findings(leaf, asked)
        file = Target.of(leaf)
        if asked.digest:
            leaves = [*_wider(self._view, file), leaf]
        else:
            stops = self._view.at(tombstone_key(leaf.digest)) if leaf.reason else []
            leaves = [leaf, *(it for it in stops if type(it) is HeldBytes)]
        found = [finding for each in leaves for finding in await self.findings(each, file)]
        is_image = is_linked(leaf) and leaf.filename == MANIFEST
        for each in self._around_image(file) if is_image and leaf.standing is State.HELD else ():
            if not asked.includes(each):
                found += await self.findings(each)
        return found

    def _around_image(self, file: Target) -> Iterator[Leaf]:
        """The leaves of what is within it, the indexes above it, and its held copies, once each."""
        view, own = self._view, digest_in(file.version) or b""
        waiting = [(own, True), (own, False)]
        for digest, is_within in waiting:
            release = file_by_digest(file, digest, MANIFEST).release
            leaves = [*filter(release.includes, view.at(own_key(release.prefix)))]
            if digest != own:
                yield from leaves
                yield from filter(Target(digest=digest).concerns, view.at(tombstone_key(digest)))
            others = (
                links_in(release, leaves).contents if is_within else _indexes(view, file, digest)
            )
            new = {(it, is_within) for it in others}
            for same in copies_digests(links_in(release, leaves).parts) if is_within else ():
                stops = (it for it in view.at(tombstone_key(same)) if type(it) is HeldBytes)
                held = (it.via for stop in stops for it in holds_for_copy(stop, release))
                new |= {(digest_in(unquote(it).rpartition("@")[2]) or b"", False) for it in held}
            waiting += (new := new - self._followed[file.whole])
            self._followed[file.whole] |= new

    async def findings(self, leaf: Leaf, asked: Target | None = None) -> list[Finding]:
        """The stops that one leaf has, as far as they bear on a target."""
        name = subject(leaf)
        if asked and asked.version and asked.is_series:
            leaf = for_series(asked.version, leaf)
        found = []
        if asked and (reason := self._revocation(leaf)) is not None:
            found.append(Finding(name, "revoked", Hold(HoldSource.PERSON, "", reason)))
        if not isinstance(leaf, Entry | Release | Project | HeldBytes) or not leaf.holds:
            return found
        held = []
        spared = asked and asked.version and is_published_here(self._view, asked)
        for hold in leaf.holds:
            if spared and hold.source in ABOUT_PUBLIC:
                continue
            if hold.proposer and isinstance(leaf, Entry | Release) and leaf.state is State.REVOKED:
                continue  # it no longer awaits a second person
            if hold.status is HoldStatus.ACTIVE:
                held.append(Finding(name, "held", hold))
            elif hold.status is HoldStatus.WARNING:
                found.append(Finding(name, "warning", hold))
            elif hold.source is not HoldSource.PERSON and would_cover(leaf, hold, asked):
                found.append(Finding(name, "overruled", hold))
        if not held:
            return found
        if isinstance(leaf, HeldBytes):
            return found + await self._on_bytes(leaf, held, asked)
        return found + await self._on_name(leaf, held, asked)

    def _revocation(self, leaf: Leaf) -> str | None:
        """Its reason. A file's is left out where its version's says it all."""
        if type(leaf) is Tombstone or (type(leaf) is Release and leaf.state is State.REVOKED):
            return leaf.reason
        if type(leaf) is not Entry or leaf.state is not State.REVOKED:
            return None
        file = Target.of(leaf)
        version = file.ruling(self._view.at(own_key(file.prefix[:RELEASE_BYTES])))
        return None if version[:2] == (State.REVOKED, leaf.reason) else leaf.reason

    async def _on_bytes(
        self, leaf: HeldBytes, held: list[Finding], asked: Target | None
    ) -> list[Finding]:
        """An advisory's hold on bytes says something new only of their other names."""
        files = [file for _, file in self._view.entries_of(leaf.digest)]
        for file in files:
            target = Target.of(file).with_digest(leaf.digest)
            name = str(Target.of(file))
            is_other = any(finding.hold.via != name for finding in held)
            if is_other and file.state is not State.REVOKED and (not asked or asked.names(file)):
                named = [file, *_judging(self._view, Target.of(file))]
                holds = target.holds([*named, leaf])
                by_name = {hold.owner for hold in target.holds(named) if hold.id}
                for finding in held:
                    if finding.hold in holds and finding.hold.owner not in by_name:
                        finding.admitted += is_admitted(file)
                        if finding.hold.via or finding.hold.source is HoldSource.ADVISORY:
                            finding.files[name] = is_admitted(file)
            if self.pace.due():
                await self.pace.rest()
        names = {str(Target.of(file)) for file in files}  # the file that it came by may have none
        is_shown = bool(asked or files)  # else the hold on that file's name says it all
        return [
            it
            for it in held
            if it.files or not it.hold.via or (is_shown and it.hold.via not in names)
        ]

    async def _on_name(
        self, leaf: Entry | Release | Project, held: list[Finding], asked: Target | None
    ) -> list[Finding]:
        scope = Target.of(leaf)
        if asked and not asked.includes(leaf):
            scope, own = asked, self._view.at(own_key(asked.prefix))
            covering = asked.holds([*own, *_judging(self._view, asked)])
            advisories = {it.owner for it in covering if it.source is HoldSource.ADVISORY}
            held = [it for it in held if it.hold in covering or it.hold.owner in advisories]
        await Coverage(leaf, held, scope, self.pace).measure(self._view)
        for it in held:
            it.source = leaf.source if type(leaf) is Project else ""
            if it.hold.versions and not (it.hold.ranges or it.versions or it.files or it.admitted):
                it.standing = "settled"
        return held
