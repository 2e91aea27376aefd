"""What a project offers to installers: upstream's own listing, less what the catalog stops."""

import json
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.manifest import Manifest, decode_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import PAGE_URL, is_contradicted, unpack_document
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project, Release, State
from keelmirror.verify.lost import LOST_MANIFEST

_NO_MANIFEST = Manifest()


class FileRecord(NamedTuple):
    """What an upstream says of one file."""

    key: str  # under which it does
    url: str
    hashes: Mapping[str, str]  # in hex
    fields: dict[str, Any]


class UpstreamListing(NamedTuple):
    url: str
    fields: dict[str, Any]
    records: dict[str, FileRecord]  # by the catalog's file name, in upstream's order

    def record_of(self, entry: Entry) -> FileRecord | None:
        """None, too, if upstream has changed the bytes since the catalog took them."""
        record = self.records.get(entry.filename)
        return None if not record or is_contradicted(entry, record.hashes) else record


class Offer(NamedTuple):
    """One file of a listing. Without upstream's record, its manifest and notice describe it."""

    entry: Entry
    manifest: Manifest
    notice: str | None  # why its version is yanked or deprecated
    record: FileRecord | None = None
    address: str = ""  # if it is not the registry's usual one

    @property
    def yanked(self) -> str | None:
        """The reason, if it is. An upstream may yank single files."""
        if not self.record:
            return self.notice
        yanked = self.record.fields.get("yanked")
        return (yanked if isinstance(yanked, str) else "") if yanked else None

    @property
    def is_lost(self) -> bool:
        """Whether a restore has lost all that describes it."""
        return not self.record and self.entry.manifest == LOST_MANIFEST


class Listing(NamedTuple):
    project: str
    offers: list[Offer]
    tags: dict[str, str]
    upstream: UpstreamListing | None = None
    unproved: frozenset[str] = frozenset()  # in another index's: files that may not be ours


class Page(NamedTuple):
    content_type: str
    body: bytes


def stored_listing(project: Target, packed: bytes, words: Sequence[str] = ()) -> UpstreamListing:
    """From the page that intake has stored. With `words`, only records that have one are sure."""
    document = unpack_document(packed, words)
    url = document.pop(PAGE_URL)
    return ecosystem(project.ecosystem).read_listing(project.project, url, document)


def encode_json(page: object) -> bytes:
    try:
        return msgspec.json.encode(page)
    except UnicodeEncodeError:  # upstream's text has half a surrogate pair, which only escapes keep
        return json.dumps(page).encode()


def offered(leaves: Iterable[Leaf]) -> list[Entry]:
    """The entries that a listing shows.

    Stopped files are left out rather than marked as yanked, since a pinned install takes those.
    """
    files = (leaf for leaf in leaves if isinstance(leaf, Entry) and not leaf.dropped)
    return [file for file in files if file.standing in (State.ALLOWED, State.SEEN)]


def listing_blobs(leaves: Sequence[Leaf]) -> set[Blob]:
    """What one project's listing is mostly made of, for fetching ahead."""
    pages = {it.document for it in leaves if type(it) is Project and it.document}
    return pages or {entry.manifest for entry in offered(leaves) if entry.manifest}


def gather(
    project: str,
    leaves: Sequence[Leaf],
    manifests: Mapping[bytes, bytes] | None,
    upstream: UpstreamListing | None = None,
) -> Listing:
    """`manifests` holds, by digest, those of the offered entries without a record, or is None."""
    notices, tags = {}, {}
    for leaf in leaves:
        if isinstance(leaf, Project):
            tags = leaf.tags
        elif isinstance(leaf, Release) and leaf.notice is not None:
            notices[_release_id(leaf)] = leaf.notice

    def offer(entry: Entry) -> Offer:
        record = upstream.record_of(entry) if upstream else None
        blob = None if record or entry.manifest == LOST_MANIFEST else entry.manifest
        manifest = (
            decode_manifest(manifests[blob.digest])
            if blob and manifests is not None
            else _NO_MANIFEST
        )
        return Offer(entry, manifest, notices.get(_release_id(entry)) if notices else None, record)

    offers = list(map(offer, offered(leaves)))
    if upstream:
        places = {filename: at for at, filename in enumerate(upstream.records)}
        offers.sort(key=lambda it: places.get(it.entry.filename, len(places)))
    return Listing(project, offers, tags, upstream)


def negotiate(accept: str, available: Sequence[str]) -> str:
    """The media type that an Accept header names with most weight, or else the first."""
    best, best_weight = available[0], 0.0
    for choice in accept.lower().split(","):
        name, *parameters = (part.strip() for part in choice.split(";"))
        try:
            weight = next((float(each[2:]) for each in parameters if each.startswith("q=")), 1.0)
        except ValueError:
            continue
        if name in available and weight > best_weight:
            best, best_weight = name, weight
    return best


def iso_time(seconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(seconds))


def _release_id(leaf: Entry | Release) -> str:
    return ecosystem(leaf.ecosystem).release_id(leaf.version)
