"""Another index's page of a project, beside what the catalog has from its own source."""

import asyncio
import json
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.listing import Listing, Offer, stored_listing
from keelmirror.ecosystems.manifest import Manifest
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import (
    PAGE_URL,
    AddressedUpstream,
    IndexPage,
    Remote,
    integrity_hashes,
    unpack_document,
)
from keelmirror.verify.leaves import Entry, Leaf, Project
from keelmirror.verify.verdict import is_stopped

MOST_DOWNLOADED = 50  # of one project's files, for want of a hash to compare


class Known(NamedTuple):
    """What the catalog's source is known to have."""

    hashes: dict[str, dict[str, str]]  # by file name; each is in hex, or the start of that
    releases: set[str]
    urls: list[str]
    young: list[Target]  # releases with files that intake keeps out

    def may_be(self, file: Remote) -> bool:
        """Whether it has a file of that name, and no hash says that the bytes differ."""
        ours = self.hashes.get(file.filename)
        return ours is not None and all(
            text.startswith(ours.get(name, "")) for name, text in file.hashes.items()
        )

    def surely_is(self, file: Remote) -> bool:
        return self.may_be(file) and not self.hashes[file.filename].keys().isdisjoint(file.hashes)

    def locked_by(self, pins: list[Pin]) -> frozenset[str]:
        """The files that have a hash of one of these."""
        locked = _hashes_of(pins)
        return frozenset(
            filename
            for filename, ours in self.hashes.items()
            if any(name in ours and text.startswith(ours[name]) for name, text in locked)
        )

    def rules_out(self, filename: str, pins: list[Pin]) -> bool:
        """Whether a file has a kind of hash that each of these has, and the value of none."""
        ours = self.hashes.get(filename, {})
        is_comparable = all(any(name in ours for name, _ in _hashes_of([it])) for it in pins)
        return is_comparable and filename not in self.locked_by(pins)


def _hashes_of(pins: list[Pin]) -> list[tuple[str, str]]:
    locked = [("sha256", digest.hex()) for pin in pins for digest in pin.digests]
    return locked + [pair for pin in pins for pair in integrity_hashes(pin.integrity).items()]


async def known_of(client: Client, leaf: Project, leaves: list[Leaf]) -> Known:
    page = IndexPage([])
    if blob := leaf.document:
        stored = (await client.blobs([blob]))[blob.digest]
        page = await asyncio.to_thread(_read_stored, leaf, stored)
    entries = [it for it in leaves if type(it) is Entry and not it.dropped]
    hashes = {file.filename: file.hashes for file in page.files}
    for entry in entries:
        name, _, start = entry.origin.partition(":")
        own = {key: it for key, it in ((name, start), ("sha256", entry.digest.hex())) if it}
        hashes[entry.filename] = hashes.get(entry.filename, {}) | own
    versions = [*page.named, *(it.version for it in page.files), *(it.version for it in entries)]
    releases = set(map(ecosystem(leaf.ecosystem).release_id, versions))
    listed = {it.filename for it in entries}
    young = (Target.of(it.seen).release for it in page.files if it.filename not in listed)
    return Known(hashes, releases, [it.url for it in page.files], list(dict.fromkeys(young)))


def _read_stored(leaf: Project, stored: bytes) -> IndexPage:
    url = (document := unpack_document(stored)).pop(PAGE_URL)
    protocol = ecosystem(leaf.ecosystem).upstream()
    if isinstance(protocol, AddressedUpstream):
        return IndexPage([], named=frozenset(document.get("versions", ())))
    return IndexPage(protocol.read_page(leaf.project, url, json.dumps(document).encode()).files)


def passed_on(project: Target, leaves: list[Leaf], known: Known, page: IndexPage) -> Listing:
    """The index's own listing, less what is stopped and what intake keeps out, as for its age."""
    theirs = stored_listing(project, page.document)
    entries = {it.filename: it for it in leaves if type(it) is Entry and not it.dropped}
    wider = [it for it in leaves if type(it) is not Entry]
    offers, unproved = [], set()
    for file in page.files:
        if entry := entries.get(file.filename):
            is_left_out = is_stopped(entry)
        else:
            is_left_out = known.may_be(file) or Target.of(file.seen).verdict(wider).stopped
        if is_left_out or not (record := theirs.records.get(file.filename)):
            continue
        if not (entry and known.surely_is(file)):
            entry = file.seen
            unproved.add(file.filename)
        offers.append(Offer(entry, Manifest(), file.notice, record, file.url))
    return Listing(project.project, offers, page.tags, theirs, frozenset(unproved))


def difference(project: Target, known: Known, page: IndexPage, *, exact: bool) -> str:
    """What shows that an index has a project of its own, if anything. Unless it must be an `exact`
    copy of part of the catalog's, one file that may be in common is enough: the installer gets that
    index's own listing, and `own_file` decides whether it may have another's as well.
    """
    kind = ecosystem(project.ecosystem)
    if not exact:
        return "" if any(map(known.may_be, page.files)) else "they have no file in common"
    for file in page.files:
        if kind.release_id(file.version) not in known.releases:
            return f"only that index has version {file.version}"
    if isinstance(kind.upstream(), AddressedUpstream):
        return ""  # its page has only versions, and each file is compared when it is asked for
    for file in page.files:
        if not known.surely_is(file):
            return f"no hash shows that its {file.filename} is the same"
    return ""


async def own_file(
    known: Known, files: Sequence[Remote], digest: Callable[[str, str], Awaitable[str | None]]
) -> str:
    """Why the source's other files may be a stranger's to an index with these, if they may.

    Only equal bytes make a file a copy. `digest` downloads an address, and hashes it as told.
    """
    if other := next((it for it in files if not known.may_be(it)), None):
        if not known.hashes.keys() <= {it.filename for it in files if known.may_be(it)}:
            return f"its {other.filename} is not the upstream's"
        files = [it for it in files if known.may_be(it)]  # so the source may have nothing more
    unproved = [it for it in files if not known.surely_is(it)]
    if len(unproved) > MOST_DOWNLOADED:
        return f"no hash shows that {len(unproved):,} of its files are the upstream's"
    for file in unproved:
        algorithm, start = next(iter(known.hashes[file.filename].items()), ("", ""))
        if not algorithm:
            return f"no hash shows that its {file.filename} is the upstream's"
        if not (await digest(file.url, algorithm) or "").startswith(start):
            return f"its {file.filename} is not the upstream's"
    return ""


def listed_by(project: Target, leaves: list[Leaf], page: IndexPage) -> frozenset[str]:
    """The names of the catalog's files that a page offers."""
    kind = ecosystem(project.ecosystem)
    if not isinstance(kind.upstream(), AddressedUpstream):
        return frozenset(file.filename for file in page.files)
    releases = set(map(kind.release_id, page.named))
    return frozenset(
        it.filename
        for it in leaves
        if type(it) is Entry and kind.release_id(kind.series(it.version) or it.version) in releases
    )
