"""The simple repository API, in HTML and JSON (PEPs 503, 592, 658, 691, 700 and 714)."""

import re
from collections.abc import Callable, Iterable
from html import escape
from typing import Any
from urllib.parse import quote

import msgspec

from keelmirror.ecosystems.listing import Listing, Offer, Page, iso_time, negotiate
from keelmirror.verify.leaves import Entry

JSON = "application/vnd.pypi.simple.v1+json"
HTML = "application/vnd.pypi.simple.v1+html"
_MEDIA_TYPES = ("text/html", HTML, JSON)
_NUMBERS = re.compile(r"([0-9]+)")


def relative_url(entry: Entry) -> str:
    return f"../../{file_path(entry)}"


def project_page(
    listing: Listing, accept: str, url_of: Callable[[Entry], str] = relative_url
) -> Page:
    offers = sorted(listing.offers, key=_natural_order)
    # Version 1.1 promises every size, and an upstream may not have told us them.
    api = "1.1" if all(_size_is_known(offer.entry) for offer in offers) else "1.0"
    media_type = _media_type(accept)
    if media_type != JSON:
        links = (_link(offer, url_of(offer.entry)) for offer in offers)
        return _html(media_type, api, f"Links for {listing.project}", links)
    page = {
        "meta": {"api-version": api},
        "name": listing.project,
        "versions": list(dict.fromkeys(offer.entry.version for offer in offers)),
        "files": [_file(offer, url_of(offer.entry)) for offer in offers],
    }
    return Page(JSON, msgspec.json.encode(page))


def root_page(accept: str) -> Page:
    """The list of all projects, left empty: it cannot be proved, and no installer reads it."""
    media_type = _media_type(accept)
    if media_type != JSON:
        return _html(media_type, "1.1", "Simple index", [])
    return Page(JSON, msgspec.json.encode({"meta": {"api-version": "1.1"}, "projects": []}))


def file_path(entry: Entry) -> str:
    """Where a file is served, from the ecosystem's base URL. The path alone gives its key."""
    return f"files/{entry.project}/{quote(entry.version, safe='')}/{quote(entry.filename)}"


def _media_type(accept: str) -> str:
    return negotiate(accept.replace("simple.latest+", "simple.v1+"), _MEDIA_TYPES)


def _natural_order(offer: Offer) -> tuple[list[str], str]:
    # Only people mind the order, and a legacy version may be one that nothing can parse.
    parts = _NUMBERS.split(offer.entry.version)
    return [part.zfill(20) for part in parts], offer.entry.filename


def _size_is_known(entry: Entry) -> bool:
    return entry.size > 0


def _file(offer: Offer, url: str) -> dict[str, Any]:
    entry, manifest, notice = offer
    file: dict[str, Any] = {
        "filename": entry.filename,
        "url": url,
        "hashes": {"sha256": entry.digest.hex()} if entry.digest else {},
    }
    if _size_is_known(entry):
        file["size"] = entry.size
    if entry.published:
        file["upload-time"] = iso_time(entry.published)
    if manifest.requires_python:
        file["requires-python"] = manifest.requires_python
    if entry.metadata:
        # Not under its older name too: pip 22.3 to 23.1 crashes on that (PEP 714).
        file["core-metadata"] = {"sha256": entry.metadata.digest.hex()}
    if notice is not None:
        file["yanked"] = notice or True
    return file


def _link(offer: Offer, url: str) -> str:
    entry, manifest, notice = offer
    fragment = f"#sha256={entry.digest.hex()}" if entry.digest else ""
    metadata = f"sha256={entry.metadata.digest.hex()}" if entry.metadata else None
    attributes = {
        "href": url + fragment,
        "data-requires-python": manifest.requires_python,
        "data-core-metadata": metadata,
        "data-dist-info-metadata": metadata,
        "data-yanked": notice,
    }
    text = "".join(f' {key}="{escape(it)}"' for key, it in attributes.items() if it is not None)
    return f"<a{text}>{escape(entry.filename)}</a><br>\n"


def _html(media_type: str, api: str, title: str, links: Iterable[str]) -> Page:
    page = (
        '<!DOCTYPE html>\n<html>\n<head>\n<meta charset="utf-8">\n'
        f'<meta name="pypi:repository-version" content="{api}">\n'
        f"<title>{escape(title)}</title>\n</head>\n<body>\n{''.join(links)}</body>\n</html>\n"
    )
    return Page(f"{media_type}; charset=utf-8", page.encode())
