"""A crate's file in an index: one line of JSON for each version."""

import re
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Any

import msgspec

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.cargo.names import filename_of, release_of, whole_filename
from keelmirror.ecosystems.documents import Table
from keelmirror.ecosystems.listing import (
    FileRecord,
    Listing,
    Offer,
    Page,
    UpstreamListing,
    encode_json,
)
from keelmirror.ecosystems.upstream import MALFORMED

LINES = "lines"  # the key under which a stored page has upstream's text


class IndexLine(msgspec.Struct):
    """What keel needs of one."""

    name: str
    vers: str
    cksum: str
    yanked: bool | None = None
    pubtime: Any = None


_SHA256 = re.compile("[0-9a-fA-F]{64}")
_decode = msgspec.json.Decoder(IndexLine).decode


def usable_lines(project: str, lines: Iterable[str]) -> Iterator[tuple[str, IndexLine, str]]:
    """Each with the name of its file. Like Cargo, it passes over the others."""
    versions, names = set[str](), set[str]()
    for text in lines:
        with suppress(*MALFORMED):
            line = _decode(text)
            release = release_of(line.name, line.vers)
            is_usable = release and release.project == project and hashes_of(line)
            if release and is_usable and line.vers not in versions:
                usual = filename_of(release)
                yield whole_filename(release) if usual in names else usual, line, text
                versions.add(line.vers)
                names.add(usual)


def hashes_of(line: IndexLine) -> dict[str, str]:
    return {"sha256": line.cksum.lower()} if _SHA256.fullmatch(line.cksum) else {}


def read_listing(project: str, url: str, document: Table) -> UpstreamListing:
    records = {
        name: FileRecord(line.vers, "", hashes_of(line), {"text": text})
        for name, line, text in usable_lines(project, document[LINES])
    }
    return UpstreamListing(url, {}, records)


def index_file(listing: Listing) -> Page:
    offers = [it for it in listing.offers if it.record or it.manifest.document]
    if not listing.upstream:
        offers.sort(key=lambda it: semver.order(it.entry.version))
    return Page("text/plain", b"".join(_line(it) + b"\n" for it in offers))


def _line(offer: Offer) -> bytes:
    if offer.record:
        return str(offer.record.fields["text"]).encode()
    line = offer.manifest.document | {
        "cksum": offer.entry.digest.hex(),
        "yanked": offer.notice is not None,
    }
    if offer.entry.published:
        line["pubtime"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(offer.entry.published))
    return encode_json(line)
