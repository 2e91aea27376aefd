"""What a project offers to installers, gathered from its leaves and manifests."""

import time
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.manifest import Manifest, decode_manifest
from keelmirror.verify.leaves import Entry, Leaf, Project, Release
from keelmirror.verify.verdict import is_stopped

_NO_MANIFEST = Manifest()


class Offer(NamedTuple):
    """One file of a listing."""

    entry: Entry
    manifest: Manifest
    notice: str | None  # why its version is yanked or deprecated


class Listing(NamedTuple):
    project: str
    offers: list[Offer]
    tags: dict[str, str]


class Page(NamedTuple):
    content_type: str
    body: bytes


def offered(leaves: Iterable[Leaf]) -> list[Entry]:
    """The entries that a listing shows.

    Stopped files are left out rather than marked as yanked, since a pinned install takes those.
    """
    files = (leaf for leaf in leaves if isinstance(leaf, Entry) and not leaf.dropped)
    return [file for file in files if not is_stopped(file)]


def gather(project: str, leaves: Sequence[Leaf], manifests: Mapping[bytes, bytes]) -> Listing:
    """`manifests` holds, by digest, the manifest of each offered entry that has one."""
    notices, tags = {}, {}
    for leaf in leaves:
        if isinstance(leaf, Project):
            tags = leaf.tags
        elif isinstance(leaf, Release) and leaf.notice is not None:
            notices[_release_id(leaf)] = leaf.notice
    offers = [
        Offer(
            entry,
            decode_manifest(manifests[entry.manifest.digest]) if entry.manifest else _NO_MANIFEST,
            notices.get(_release_id(entry)) if notices else None,
        )
        for entry in offered(leaves)
    ]
    return Listing(project, offers, tags)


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
