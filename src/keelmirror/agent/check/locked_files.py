"""Tying the files that are locked without a SHA-256 to one, for `keel check`.

A stop of some bytes is by their SHA-256. So a locked file is cleared only if its hash shows it to
be a file of the catalog, or if its bytes are at hand. Any other leaves the check incomplete, with a
hash or without one.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from urllib.parse import unquote

from keelmirror.agent.base.control import DEFAULT_PORT, asked_port
from keelmirror.client.client import Client
from keelmirror.client.upstream import admitting_only
from keelmirror.config import placeholder_origins
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import is_tag
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.pins import Holding, Pin, Skipped, Uncompared, Unread
from keelmirror.ecosystems.pypi.filenames import wheel_tags
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import integrity_hashes, is_contradicted, usable_hashes
from keelmirror.errors import Cause, Refused
from keelmirror.install.conditions import of_pins
from keelmirror.toolchains import SUPPORT
from keelmirror.toolchains.scan.installed_files import InstalledPackage
from keelmirror.toolchains.search import SearchResult
from keelmirror.verify.leaves import Entry
from keelmirror.verify.verdict import is_stopped
from keelmirror.wire.wants import ONLY_HASH

_UNFETCHED = "intake could not fetch {}"
_TOO_YOUNG = "the minimum age keeps intake from fetching {}"
_OTHER_HASH = "its hash for {} is not that of the catalog's file, so those bytes were not checked"
_BY_NAME = "{:,} of its packages, such as {}, are no known files, and were judged by name alone"


class LockedFiles:
    """Each method adds to a survey what it learns, and what it could not."""

    def __init__(self, client: Client, survey: SearchResult) -> None:
        self._client, self._survey = client, survey
        self._registries: list[tuple[str, str]] | None = None  # ecosystems and places

    async def resolve(self) -> None:
        """Finds the files of the installed and required releases that state no hash."""
        unhashed = [
            it._replace(pins=pins)
            for it in self._survey.holdings
            if (pins := tuple(filter(_is_unresolved, it.pins)))
        ]
        releases = {pin: pin.release for it in unhashed for pin in it.pins if pin.release}
        public = {pin for it in await self._public_part() for pin in it.pins}
        causes = await self._list_projects({pin: releases[pin] for pin in public})
        lacking = await self._fetch(releases)
        files = await self._files_of(releases)
        upstreams = {name for name, _ in self._registries or ()}
        for holding in unhashed:
            unknown = []
            for pin in holding.pins:
                release = releases[pin]
                cause = causes.get(release, _UNFETCHED)
                if pin.required and cause == _TOO_YOUNG:  # so no install can take it either
                    continue
                if pin in lacking or (release in causes and not files[pin]):
                    cause = f"{cause.format(release)}, so its SHA-256 was not checked"
                    self._unread(holding.path, cause)
                elif not files[pin] and release.ecosystem not in upstreams:
                    unknown += [release] * pin.required
                elif not files[pin]:
                    is_compared = pin.installed and release.ecosystem == "pypi"  # by its files
                    unknown += [release] * (
                        not is_compared and (pin.installed or pin not in public)
                    )
            if unknown:
                cause = _BY_NAME.format(len(set(unknown)), unknown[0])
                self._survey.skipped.append(Uncompared(holding.path, cause))

    def note_unknown(self, packages: Iterable[InstalledPackage]) -> None:
        """Installed ones that have neither the digest nor the files of one of the catalog's."""
        unknown = defaultdict[Path, list[Target | None]](list)
        for package in packages:
            unknown[package.place.parent].append(package.pin.release)
        for folder, releases in unknown.items():
            cause = _BY_NAME.format(len(set(releases)), releases[0])
            self._survey.skipped.append(Uncompared(folder, cause))

    async def add_needed_files(self) -> None:
        """Adds each stopped file that a requirement needs on some platform."""
        holdings = self._survey.holdings
        pins = (pin for it in holdings for pin in it.pins if pin.required)
        files = await self._files_of(
            {it: it.release for it in pins if it.release and it.release.version}
        )
        for at, holding in enumerate(holdings):
            more = (it for pin in holding.pins for it in _needed(pin, files.get(pin, [])))
            holdings[at] = holding._replace(pins=(*holding.pins, *more))

    async def add_tagged_images(self) -> None:
        """Adds the images that the tags in a list point to."""
        for at, holding in enumerate(holdings := self._survey.holdings):
            for tag in {it.release for it in holding.pins if it.release and is_tag(it.release)}:
                try:
                    image = Pin(await self._client.tagged(tag, from_upstream=False))
                    holdings[at] = holdings[at]._replace(pins=(*holdings[at].pins, image))
                except Refused as error:
                    if error.cause not in (Cause.UNLISTED, Cause.REVOKED):
                        raise

    async def _public_part(self) -> list[Holding]:
        """Those of them that come from an upstream, by their installers' settings."""
        found, private = [], set[Path]()
        for holding in self._survey.holdings:
            pins = [it for it in holding.pins if (it.installed or it.required) and not it.digests]
            names = {it.release.ecosystem for it in pins if it.release}
            is_list = holding.path.suffix in (".txt", ".in") or any(it.required for it in pins)
            for name in names | ({"pypi"} if is_list else set()):
                await self._learn_registries()
                urls = self._sources(name, holding.path)
                if urls and self._is_public(name, urls):
                    own = (it for it in pins if it.release and it.release.ecosystem == name)
                    exact = tuple(
                        it for it in own if _is_unresolved(it) and self._is_public(name, it.urls)
                    )
                    found.append(holding._replace(pins=exact))
                elif is_list:
                    private.add(holding.path.resolve().parent)
        # One list may name the index for another, which it includes or is installed with.
        around = private.union(*(it.parents for it in private))
        has_required = any(pin.required for it in found for pin in it.pins)
        chained = self._chained_to_other_indexes() if has_required else set()
        return [
            it
            for it in found
            if not any(pin.required for pin in it.pins)
            or (
                (path := it.path.resolve()).parent not in around
                and private.isdisjoint(path.parents)
                and path not in chained
            )
        ]

    def _sources(self, kind: str, path: Path) -> Sequence[str]:
        return SUPPORT[kind].finder().sources(path, os.environ, self._survey.folders)

    def _chained_to_other_indexes(self) -> set[Path]:
        """An index holds for a whole chain of includes, whichever of its files names it."""
        neighbors = defaultdict[Path, set[Path]](set)
        for including, included in self._survey.includes:
            neighbors[including].add(included)
            neighbors[included].add(including)
        pending = [it for it in neighbors if not self._is_public("pypi", self._sources("pypi", it))]
        reached = set(pending)
        while pending:
            more = neighbors[pending.pop()] - reached
            reached |= more
            pending += more
        return reached

    async def _files_of(self, pins: Mapping[Pin, Target]) -> dict[Pin, list[Entry]]:
        """Those of each release, or else of the versions that differ from it by a local label."""
        own = await self._entries(pins.values())
        others = await self._entries(it.whole for it in own if not own[it])
        return {
            pin: own[release]
            or [
                it
                for it in others[release.whole]
                if SUPPORT[it.ecosystem].finder().may_become(it.version, release.version or "")
                and (pin.installed or "+" in it.version)
            ]
            for pin, release in pins.items()
        }

    async def tie(self) -> None:
        holdings = self._survey.holdings
        pins = {
            pin: pin.release
            for it in holdings
            for pin in it.pins
            if (pin.integrity or pin.unhashed) and pin.release and pin.release.version
        }
        if not pins:
            return
        await self._learn_registries()
        causes = await self._list_projects(pins)
        same = await self._compared(pins)
        loose = {pin: it for pin, it in pins.items() if pin.integrity and not same.get(pin)}
        siblings = await self._siblings(loose)
        named = {pin: it for pin, it in pins.items() if same.get(pin) is not False}
        lacking = await self._fetch(
            named | {it: it.release for it in siblings.values() if it.release}
        )
        # A file that has just been fetched has more kinds of hash.
        same |= await self._compared(
            {pin: pins[pin] for pin, it in same.items() if it is None and pin.integrity}
        )
        for at, holding in enumerate(holdings):
            more, by_name = list[Pin](), dict[type[Skipped], list[Target]]()
            for pin in filter(pins.__contains__, holding.pins):
                release, sibling = pins[pin], siblings.get(pin)
                is_public = self._is_public(release.ecosystem, pin.urls)
                is_listed_one = same.get(pin) if pin.integrity else is_public or pin.installed
                is_tied = sibling or (pin in same and is_listed_one)
                more += filter(None, [sibling])
                if is_tied and (sibling or pin) not in lacking:
                    continue
                if copy := SUPPORT[release.ecosystem].finder().cached_copy(holding.path, pin):
                    more += copy
                elif (sibling or pin) in lacking or (is_public and release in causes):
                    cause = causes.get(release, _UNFETCHED).format(release)
                    self._unread(holding.path, f"{cause}, so its SHA-256 was not checked")
                elif is_public and same.get(pin) is False:
                    self._unread(holding.path, _OTHER_HASH.format(release))
                else:
                    is_upstreams = is_public and release.ecosystem in dict(self._registries or ())
                    has_bytes = pin.integrity or not pin.installed or is_upstreams
                    by_name.setdefault(Uncompared if has_bytes else Skipped, []).append(release)
            holdings[at] = holding._replace(pins=(*holding.pins, *more))
            for kind, releases in by_name.items():
                cause = _BY_NAME.format(len(set(releases)), releases[0])
                self._survey.skipped.append(kind(holding.path, cause))

    def _unread(self, path: Path, cause: str) -> None:
        self._survey.unread.append(Unread(path, cause))

    async def _learn_registries(self) -> None:
        if self._registries is None:
            upstreams = await self._client.upstream.proved_addresses()
            self._registries = [(it.ecosystem, _place(it.url)) for it in upstreams]

    def _is_public(self, kind: str, urls: Iterable[str]) -> bool:
        """A name from any other registry may be private, and is not sent upstream.

        One host may have several. Cargo's notes may name no more than the host.
        """
        ports = {DEFAULT_PORT, asked_port() or DEFAULT_PORT}  # the agent is no other registry
        agents = (f"{name}:{port}" for name in ("127.0.0.1", "localhost") for port in ports)
        public = [f"{it}/" for it in ("", *agents, *ecosystem(kind).public_hosts)]
        public += (place for name, place in self._registries or () if name == kind)
        public += map(_place, placeholder_origins(os.environ))  # for which the catalog stands in
        return all(
            any(place.startswith(it) or place == it[: it.index("/") + 1] for it in public)
            for place in map(_place, urls)
        )

    async def _list_projects(self, pins: Mapping[Pin, Target]) -> dict[Target, str]:
        """Has intake list the projects of unlisted releases. Says why, where it could not."""
        releases = list({it for pin, it in pins.items() if self._is_public(it.ecosystem, pin.urls)})
        refusals = await self._client.verdicts(releases) if releases else []
        asked = {releases[it.position] for it in refusals if it.cause is Cause.UNLISTED}
        # pip notes no index, and may have been given one in a command or in another layer.
        stated = {it.whole for pin, it in pins.items() if not pin.installed}
        unstated = {it.whole for it in asked if it.ecosystem == "pypi"} - stated
        private = await self._not_public(unstated)
        asked = {it for it in asked if it.whole not in private}
        if not (wholes := list({it.whole for it in asked})):
            return {}
        listings = [await self._client.list_upstream(wholes, again=wholes)]
        entries = await self._entries(it for it in asked if it.whole in listings[0].upstream)
        if left := [release for release, found in entries.items() if not found]:
            listings.append(await self._client.list_upstream(left, again=()))  # which says why
        causes = {it: _UNFETCHED for each in listings for it in each.troubles}
        causes |= {it: _TOO_YOUNG for each in listings for it in each.too_young}
        return {it: cause for it in asked if (cause := causes.get(it) or causes.get(it.whole))}

    async def _not_public(self, projects: set[Target]) -> set[Target]:
        """Those that upstream's own list of names lacks, if it has one."""
        without_list = await self._client.upstream.list_if_public([*projects]) if projects else []
        listed = await self._entries(projects.difference(without_list))
        return {it for it, files in listed.items() if not files}

    async def _entries(self, targets: Iterable[Target]) -> dict[Target, list[Entry]]:
        asked = list(set(targets))
        found = await self._client.lookup(asked, from_upstream=False) if asked else []
        return {
            target: [
                it for it in leaves if type(it) is Entry and target.names(it) and not it.dropped
            ]
            for target, leaves in zip(asked, found, strict=True)
        }

    async def _compared(self, pins: Mapping[Pin, Target]) -> dict[Pin, bool | None]:
        """Whether each listed one has the locked hash. None if they have no kind in common."""
        entries = await self._entries(pins.values())
        files = {pin: entries[it][0] for pin, it in pins.items() if entries[it]}
        same = {pin: _has(entry, pin) for pin, entry in files.items()}
        blobs = {
            pin: it.manifest
            for pin, it in files.items()
            if same[pin] is None and pin.integrity and it.manifest
            if not (it.manifest_stopped or is_stopped(it))
        }
        contents = await self._client.blobs_if_prompt(list(set(blobs.values()))) or {}
        for pin, blob in blobs.items() if contents else ():
            manifest = decode_manifest(contents[blob.digest])
            known = usable_hashes(integrity_hashes(manifest.integrity) | {"sha1": manifest.shasum})
            locked = usable_hashes(integrity_hashes(pin.integrity))
            if common := known.keys() & locked.keys():
                same[pin] = all(known[it] == locked[it] for it in common)
        return same

    async def _siblings(self, pins: Mapping[Pin, Target]) -> dict[Pin, Pin]:
        """The other versions whose hashes they have, as after an edit by hand."""
        entries = await self._entries(it.whole for it in pins.values())
        return {
            pin: pin._replace(release=Target.of(entry).release)
            for pin, release in pins.items()
            for entry in entries[release.whole]
            if _has(entry, pin)
        }

    async def _fetch(self, pins: Mapping[Pin, Target]) -> set[Pin]:
        """Has intake fetch the files whose SHA-256 the catalog lacks. Gives those still unknown.

        What is installed is only hashed here, and admitted if its files then prove the same.
        """
        if unknown := await self._without_digest(pins):
            conditions = {
                release: of_pins([pin], release) or (ONLY_HASH if pin.installed else None)
                for pin, release in unknown.items()
            }
            with admitting_only(conditions.get):
                await self._client.list_upstream([*conditions], again=())
        return set(await self._without_digest(unknown))

    async def _without_digest(self, pins: Mapping[Pin, Target]) -> dict[Pin, Target]:
        entries = await self._entries(pins.values())
        return {
            pin: release
            for pin, release in pins.items()
            if any(not (it.digest or is_stopped(it)) for it in entries[release])
        }


def _is_unresolved(pin: Pin) -> bool:
    is_exact = pin.release and pin.release.version and (pin.installed or pin.required)
    return bool(is_exact) and not (pin.digests or pin.unhashed)


def _needed(pin: Pin, files: list[Entry]) -> list[Pin]:
    """The first of a requirement's stopped files for which no allowed one can stand in.

    An sdist stands in for no wheel, since its build may fail or be forbidden.
    """
    files = [it for it in files if not pin.digests or it.digest in pin.digests]
    allowed = [wheel_tags(it.filename) for it in files if not is_stopped(it)]
    if any("py3-none-any" in tags for tags in allowed):
        return []
    for entry in filter(is_stopped, files):
        is_judged = (pin.digests or not allowed) and pin.release and pin.release.names(entry)
        if not is_judged and wheel_tags(entry.filename) not in allowed:
            digests = (entry.digest,) if entry.digest else ()
            return [
                Pin(Target.of(entry).release, digests, (entry.filename,), required=bool(allowed))
            ]
    return []


def _has(entry: Entry, pin: Pin) -> bool | None:
    hashes = usable_hashes(integrity_hashes(pin.integrity))
    if entry.origin.partition(":")[0] in hashes or (entry.digest and "sha256" in hashes):
        return not is_contradicted(entry, hashes)
    return None


def _place(url: str) -> str:
    """Its host, any port and its path, and a slash. A relative address has only the slash."""
    host, _, path = url.partition("://")[2].partition("/")
    return "/".join([host.rpartition("@")[2].lower(), *filter(None, unquote(path).split("/")), ""])
