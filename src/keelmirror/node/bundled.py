"""What a catalogued file bundles, by its manifest on this disk, and whether that is stopped."""

from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import suppress
from hashlib import sha256

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.ecosystems import may_bundle
from keelmirror.ecosystems.linked import (
    MANIFEST,
    in_any_compression,
    is_linked,
    is_tag,
    layers_noted,
    links_in,
)
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.oci.manifests import read_config
from keelmirror.ecosystems.targets import Target, packages_inside
from keelmirror.errors import KeelError
from keelmirror.node.series import and_builds
from keelmirror.node.stops import summarize, summarize_together
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.trust.tokens import is_among
from keelmirror.verify.leaves import Entry, State, own_key, tombstone_key
from keelmirror.verify.verdict import is_stopped
from keelmirror.wire.incidents import Summary


def inside(store: BlobStore, entry: Entry) -> list[Target] | None:
    """None if its manifest is not here, or does not say."""
    with suppress(KeelError):
        content = entry.bundles and entry.manifest and store.read(entry.manifest.digest)
        if content and entry.manifest and sha256(content).digest() == entry.manifest.digest:
            return packages_inside(entry.ecosystem, decode_manifest(bytes(content)))
    return None


def _stopped_layers(view: View, store: BlobStore, file: Entry) -> Iterator[tuple[Target, Summary]]:
    """Those that an image has in another compression, if its configuration is on this disk."""
    if not (is_linked(file) and file.filename == MANIFEST):
        return
    parts = links_in(name := Target.of(file), view.at(own_key(name.release.prefix))).parts
    config = read_config(bytes(store.read(parts[0]) or b"")) if parts else None
    for layer in config.layers if config else ():
        key = in_any_compression(layer)
        noted, own = layers_noted(view.at(tombstone_key(key))), f"{file.ecosystem}/{file.project}"
        for digest in (key, *(it for it, names in noted if is_among(own, names))):
            if (ruling := Target(digest=digest).ruling(view.at(tombstone_key(digest)))).stopped:
                yield Target(digest=layer), Summary(ruling.state, ruling.reason, False)


async def as_installed(view: View, store: BlobStore, target: Target) -> Summary:
    """A target's summary. As for clients, a version or a file is stopped with what it bundles.

    Its project is then partly stopped, and so is a snapshot of which it is a build.
    """
    parts = await and_builds(view, target)
    summary = await summarize_together(view, parts)
    if summary.state not in (State.ALLOWED, State.SEEN):
        return summary
    async for file, copy, found in stopped_copies(view, store, parts):
        if is_stopped(file):
            continue
        reason = f"bundles {copy}: {found.reason}"
        is_image = is_tag(target) and any(it.names(file) for it in parts)
        if is_image or target.digest or (target.version and target.names(file)):
            return Summary(found.state, f"it {reason}", False, str(copy))
        return Summary(summary.state, f"version {file.version} {reason}", True, str(copy))
    return summary


async def stopped_copies(
    view: View, store: BlobStore, targets: Sequence[Target]
) -> AsyncIterator[tuple[Entry, Target, Summary]]:
    """Each file of the targets with each stopped package that it bundles."""
    pace, summaries = TimeSlicer(), dict[Target, Summary]()
    for target in targets:
        rows = view.entries_of(target.digest) if target.digest else view.leaves(target.prefix)
        for _, file in rows:
            if type(file) is Entry and (target.version or target.digest) and target.names(file):
                for layer, summary in _stopped_layers(view, store, file):
                    yield file, layer, summary
            if type(file) is Entry and may_bundle(file) and target.names(file):
                for copy in inside(store, file) or ():
                    if copy not in summaries:
                        summaries[copy] = await summarize(view, copy)
                    if summaries[copy].state in (State.REVOKED, State.HELD):
                        yield file, copy, summaries[copy]
                    if pace.due():
                        await pace.rest()
            if pace.due():
                await pace.rest()
