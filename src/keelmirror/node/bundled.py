"""What a catalogued file bundles, by its manifest on this disk, and whether that is stopped."""

from contextlib import suppress
from hashlib import sha256

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.ecosystems import may_bundle
from keelmirror.ecosystems.manifest import decode_manifest
from keelmirror.ecosystems.targets import Target, packages_inside
from keelmirror.errors import KeelError
from keelmirror.node.stops import summarize
from keelmirror.verify.leaves import Entry, State
from keelmirror.wire.incidents import Summary


def inside(store: BlobStore, entry: Entry) -> list[Target] | None:
    """None if its manifest is not here, or does not say."""
    with suppress(KeelError):
        content = entry.bundles and entry.manifest and store.read(entry.manifest.digest)
        if content and entry.manifest and sha256(content).digest() == entry.manifest.digest:
            return packages_inside(entry.ecosystem, decode_manifest(bytes(content)))
    return None


async def as_installed(view: View, store: BlobStore, target: Target) -> Summary:
    """A target's summary. As for clients, a version or a file is stopped with what it bundles."""
    summary = await summarize(view, target)
    if summary.state is not State.ALLOWED or not (target.version or target.digest):
        return summary
    leaves = view.entries_of(target.digest) if target.digest else view.leaves(target.prefix)
    files = [it for _, it in leaves if type(it) is Entry and target.names(it) and may_bundle(it)]
    for copy in (it for file in files for it in inside(store, file) or ()):
        if (found := await summarize(view, copy)).state in (State.REVOKED, State.HELD):
            return Summary(found.state, f"it bundles {copy}: {found.reason}", False, str(copy))
    return summary
