"""Comparing an index's page of a project with what the catalog has from its own source."""

import asyncio
import json
from typing import TYPE_CHECKING, NamedTuple

from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.upstream import (
    PAGE_URL,
    AddressedUpstream,
    IndexPage,
    Remote,
    integrity_hashes,
    unpack_document,
)
from keelmirror.verify.leaves import Entry, Leaf, Project

if TYPE_CHECKING:
    from keelmirror.agent.index_probe import IndexProbe


class Known(NamedTuple):
    """What the catalog's source is known to have."""

    hashes: dict[str, dict[str, str]]  # by file name; each is in hex, or the start of that
    releases: set[str]
    urls: list[str]

    def locked_by(self, pins: list[Pin]) -> frozenset[str]:
        """The files that have a hash of one of these."""
        locked = [("sha256", digest.hex()) for pin in pins for digest in pin.digests]
        locked += [pair for pin in pins for pair in integrity_hashes(pin.integrity).items()]
        return frozenset(
            filename
            for filename, ours in self.hashes.items()
            if any(name in ours and text.startswith(ours[name]) for name, text in locked)
        )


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
    return Known(hashes, releases, [it.url for it in page.files])


def _read_stored(leaf: Project, stored: bytes) -> IndexPage:
    url = (document := unpack_document(stored)).pop(PAGE_URL)
    protocol = ecosystem(leaf.ecosystem).upstream()
    if isinstance(protocol, AddressedUpstream):
        return IndexPage([], named=frozenset(document.get("versions", ())))
    return IndexPage(protocol.read_page(leaf.project, url, json.dumps(document).encode()).files)


async def difference(leaf: Project, known: Known, page: IndexPage, probe: "IndexProbe") -> str:
    """What shows that an index does more than pass on the catalog's source, if anything."""
    kind = ecosystem(leaf.ecosystem)
    for file in page.files:
        if kind.release_id(file.version) not in known.releases:
            return f"only that index has version {file.version}"
    if isinstance(kind.upstream(), AddressedUpstream):
        return ""  # its page has only versions, and each file is compared when it is asked for
    common, proved = [file for file in page.files if file.filename in known.hashes], False
    for file in common:
        ours = known.hashes[file.filename]
        for name in ours.keys() & file.hashes.keys():
            if not file.hashes[name].startswith(ours[name]):
                return f"their files {file.filename} differ"
            proved = True
    if proved:
        return ""
    if not common:
        return "they have no file in common"
    return await _compare_bytes(common, known, probe)


def only_named(
    leaf: Project, known: Known, page: IndexPage, versions: set[str]
) -> IndexPage | None:
    """The part of a page that these exact versions can give, if the source has all of it."""
    kind = ecosystem(leaf.ecosystem)
    if isinstance(kind.upstream(), AddressedUpstream):  # an exact version needs no page there
        return None
    wanted = set(map(kind.release_id, versions))
    files = [
        it  # Python's `==1.0` takes `1.0+local` too
        for it in page.files
        if not wanted.isdisjoint(map(kind.release_id, (it.version, it.version.partition("+")[0])))
    ]
    is_known = files and all(it.filename in known.hashes for it in files)
    return page._replace(files=files) if is_known else None


def listed_by(leaf: Project, leaves: list[Leaf], page: IndexPage) -> frozenset[str]:
    """The names of the files that a page offers."""
    kind = ecosystem(leaf.ecosystem)
    if not isinstance(kind.upstream(), AddressedUpstream):
        return frozenset(file.filename for file in page.files)
    releases = set(map(kind.release_id, page.named))
    return frozenset(
        it.filename
        for it in leaves
        if type(it) is Entry and kind.release_id(kind.series(it.version) or it.version) in releases
    )


async def _compare_bytes(common: list[Remote], known: Known, probe: "IndexProbe") -> str:
    """For an index that states no hash that the catalog has."""
    from keelmirror.agent.index_probe import Unreachable

    for file in reversed(common):
        for name, start in known.hashes[file.filename].items():
            if (digest := await probe.digest(file.url, name)) is None:
                raise Unreachable("it states no hash, and does not send its file")
            return "" if digest.startswith(start) else f"their files {file.filename} differ"
    return "neither states a hash by which they could be compared"
