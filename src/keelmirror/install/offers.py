"""What an index would offer an installer for a pinned release."""

import asyncio
import os
from collections.abc import Sequence

from keelmirror.client.client import Client
from keelmirror.ecosystems.listing import Offer, UpstreamListing, gather, offered, stored_listing
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project


async def offers_of(client: Client, releases: Sequence[Target]) -> list[list[Offer]]:
    """The files of each release and of its `+` builds that are not stopped. It is no verdict.

    Raises Refused if a release has none. A project's leaves can be thousands, so they are asked
    for only where its upstream's page does not show that the release's own are enough.
    """
    found = await client.lookup(releases)
    pages = await _pages(client, releases, found)
    if wider := [at for at, it in enumerate(found) if _may_have_more(it, pages[at])]:
        # Asking for the release instead would have intake download all its files.
        projects = [releases[at].whole for at in wider]
        listed = await client.lookup(projects)
        for at, leaves, page in zip(
            wider, listed, await _pages(client, projects, listed), strict=True
        ):
            found[at], pages[at] = leaves, page
    offers = [_offers(*each) for each in zip(releases, found, pages, strict=True)]
    if none := [at for at, files in enumerate(offers) if not files]:
        for at, files in zip(
            none, await client.allowed([releases[at] for at in none]), strict=True
        ):
            offers[at] = _offers(releases[at], files, None)
    return offers


def _may_have_more(leaves: Sequence[Leaf], page: UpstreamListing | None) -> bool:
    return not (page and offered(leaves)) or any("+" in name for name in page.records)


async def _pages(
    client: Client, targets: Sequence[Target], found: Sequence[Sequence[Leaf]]
) -> list[UpstreamListing | None]:
    blobs = list(map(page_blob, found))
    packed = await client.blobs_if_prompt(list(filter(None, blobs))) or {}

    def read() -> list[UpstreamListing | None]:
        return [
            stored_listing(target, packed[blob.digest], ["+", _common_start(leaves)])
            if blob and packed
            else None
            for target, blob, leaves in zip(targets, blobs, found, strict=True)
        ]

    return await asyncio.to_thread(read)


def _common_start(leaves: Sequence[Leaf]) -> str:
    return os.path.commonprefix([it.filename for it in offered(leaves)])  # noqa: RUF071


def page_blob(leaves: Sequence[Leaf]) -> Blob | None:
    return next((it.document for it in leaves if type(it) is Project and it.upstream), None)


def _offers(release: Target, leaves: Sequence[Leaf], page: UpstreamListing | None) -> list[Offer]:
    def is_build(entry: Entry) -> bool:
        public, label, _ = entry.version.partition("+")
        return (
            bool(label) and Target(entry.ecosystem, entry.project, public).prefix == release.prefix
        )

    own = [it for it in leaves if type(it) is Entry and release.names(it)]
    if own and not offered(own):  # a build does not stand in for a release that is stopped
        return []
    wanted = [it for it in leaves if type(it) is not Entry or is_build(it)]
    return gather(release.project, [*own, *wanted], None, page).offers
