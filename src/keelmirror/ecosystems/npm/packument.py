"""Packuments: the npm registry's page for a package, in full and abbreviated."""

import base64
import re
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any
from urllib.parse import quote, unquote, urlsplit

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.listing import (
    FileRecord,
    Listing,
    Offer,
    Page,
    UpstreamListing,
    encode_json,
    iso_time,
    negotiate,
)
from keelmirror.ecosystems.npm import tarball_name
from keelmirror.ecosystems.npm.document import FOR_PEOPLE, install_scripts, text_map
from keelmirror.ecosystems.upstream import integrity_hashes, usable_hashes

FULL = "application/json"
ABBREVIATED = "application/vnd.npm.install-v1+json"
# Those of npm's own registry, and what other registries add and lockfiles then hold.
_ABBREVIATED = frozenset(
    [
        *("name", "version", "dist", "deprecated", "bin", "directories", "funding", "license"),
        *("dependencies", "optionalDependencies", "devDependencies", "acceptDependencies"),
        *("peerDependencies", "peerDependenciesMeta", "dependenciesMeta"),
        *("bundleDependencies", "bundledDependencies", "_hasShrinkwrap", "hasInstallScript"),
        *("engines", "os", "cpu", "libc"),
    ]
)


def packument_page(listing: Listing, base_url: str, accept: str) -> Page:
    media_type = negotiate(accept, (FULL, ABBREVIATED))
    document = packument(listing, base_url, full=media_type == FULL)
    return Page(media_type, encode_json(document))


def read_listing(project: str, url: str, document: dict[str, Any]) -> UpstreamListing:
    records: dict[str, FileRecord] = {}
    for key, fields in (document.get("versions") or {}).items():
        dist = fields.get("dist") if isinstance(fields, dict) else None
        if isinstance(dist, dict) and (version := semver.clean(key)):
            filename = tarball_name(project, version)
            if key == version or filename not in records:
                records[filename] = FileRecord(
                    key, str(dist.get("tarball")), stated_hashes(dist), fields
                )
    return UpstreamListing(url, document, records)


def stated_hashes(dist: Mapping[str, Any]) -> dict[str, str]:
    """In hex, by algorithm."""
    integrity = integrity_hashes(str(dist.get("integrity") or ""))
    return usable_hashes({"sha1": dist.get("shasum")} | integrity)


def addresses(base_url: str, locked: Sequence[str]) -> Callable[[Offer], str]:
    """pnpm rejects a lockfile whose address differs from the listing's."""
    here = [url for url in reversed(locked) if urlsplit(url).netloc == urlsplit(base_url).netloc]

    def address(offer: Offer) -> str:
        name, version = map(re.escape, (offer.entry.project, offer.entry.version))
        own = rf"/{name}/(-/(.*[-/])?)?{version}(/[^/]+|\.tgz)$"
        return next((url for url in here if re.search(own, unquote(url))), "")

    return address if here else lambda _: ""


def packument(listing: Listing, base_url: str, *, full: bool = True) -> dict[str, Any]:
    upstream = listing.upstream.fields if listing.upstream else {}
    # Installers would keep a made-up description of a lost one, in their lockfiles and caches.
    ordered = [it for it in listing.offers if not it.is_lost]
    if not upstream:
        ordered = sorted(
            ordered, key=lambda it: (semver.order(it.entry.version), it.entry.published)
        )
    # A version has one tarball. Where it was given several, the first published stays.
    offers: dict[str, Offer] = {}
    for offer in ordered:
        offers.setdefault(offer.entry.version, offer)  # npm finds 3.0.0beta1 only as 3.0.0-beta1
    versions = {key: _version(offer, base_url, full) for key, offer in offers.items()}
    stated = text_map(upstream.get("dist-tags")) if upstream else listing.tags
    tags = dist_tags({tag: semver.clean(it) or it for tag, it in stated.items()}, versions)
    times = _times(listing, offers)
    page = {"name": listing.project, "dist-tags": tags, "versions": versions}
    if not full:
        return page | ({"modified": times["modified"]} if times else {})
    if upstream:
        return upstream | page | ({"time": times} if times or "time" in upstream else {})
    latest = versions.get(tags.get("latest", ""), {})
    about = {key: latest[key] for key in (*FOR_PEOPLE, "license") if key in latest}
    return page | about | {"_id": listing.project, "time": times}


def _times(listing: Listing, offers: Mapping[str, Offer]) -> dict[str, str]:
    stated = text_map(listing.upstream.fields.get("time")) if listing.upstream else {}
    times = {
        key: stated[offer.record.key] if offer.record else iso_time(offer.entry.published)
        for key, offer in offers.items()
        if not offer.record or offer.record.key in stated
    }
    if not times and listing.upstream:
        return {}
    dates = sorted(times.values()) or [iso_time(0)]
    modified = max(dates[-1], stated.get("modified", ""))
    return {"created": stated.get("created", dates[0]), "modified": modified} | times


def dist_tags(stated: Mapping[str, str], versions: Collection[str]) -> dict[str, str]:
    """The stated tags whose versions are on offer, and always a `latest` that is."""
    tags = {tag: version for tag, version in stated.items() if version in versions}
    if "latest" in tags or not versions:
        return tags
    ahead = set()
    if "latest" in stated:
        # It names a stopped version. Its stand-in is not one that was kept from being the latest.
        stopped = semver.order(stated["latest"])
        ahead = {version for version in tags.values() if semver.order(version) > stopped}

    def preference(version: str) -> tuple[bool, bool, semver.Order]:
        return semver.is_stable(version), version not in ahead, semver.order(version)

    return {"latest": max(versions, key=preference)} | tags


def _version(offer: Offer, base_url: str, full: bool) -> dict[str, Any]:
    entry = offer.entry
    version = offer.record.fields if offer.record else _from_catalog(offer)
    address = offer.address or f"{base_url}{entry.project}/-/{quote(entry.filename)}"
    version = version | {"dist": version["dist"] | {"tarball": address}}
    if full:
        return version
    short = {key: value for key, value in version.items() if key in _ABBREVIATED}
    if scripts := install_scripts(version):
        short |= {"scripts": scripts, "hasInstallScript": True}
    return short


def _from_catalog(offer: Offer) -> dict[str, Any]:
    entry, manifest, dist = offer.entry, offer.manifest, {"tarball": ""}
    if manifest.integrity:
        dist["integrity"] = manifest.integrity
    elif entry.digest and not manifest.shasum:
        dist["integrity"] = "sha256-" + base64.b64encode(entry.digest).decode()
    if manifest.shasum:
        dist["shasum"] = manifest.shasum
    # The catalog's word comes last, so that nothing a package says of itself can replace it.
    version = manifest.document | {"name": entry.project, "version": entry.version, "dist": dist}
    if offer.notice is not None:
        version["deprecated"] = offer.notice or "deprecated"
    return version | {"_id": f"{entry.project}@{entry.version}"}
