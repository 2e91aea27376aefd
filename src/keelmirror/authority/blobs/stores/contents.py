"""What the catalog says should be in the stores, and what should not."""

from itertools import islice
from typing import NamedTuple

from keelmirror.catalog.view import View
from keelmirror.verify.leaves import Blob, Deletion, Entry, State

MOST_ENTRIES = 1000  # that are looked at; a million files may share one manifest


class Stored(NamedTuple):
    blob: Blob
    is_file: bool  # else it is an attachment, which replicas keep as well


def is_admitted(entry: Entry) -> bool:
    return entry.has_bytes


def stored_as(view: View, digest: bytes) -> Stored | None:
    """Admitted files and their attachments are stored. Upstreams can give the rest again."""
    for _, entry in islice(view.naming(digest), MOST_ENTRIES):
        for blob in (entry.blob, *entry.attachments) if is_admitted(entry) else ():
            if blob.digest == digest:
                return None if view.tombstone(digest) else Stored(blob, digest == entry.digest)
    return None


def is_offloadable(view: View, digest: bytes) -> bool:
    return (stored := stored_as(view, digest)) is not None and stored.is_file


def is_erasable(view: View, digest: bytes) -> bool:
    """A tombstone is for good. An attachment can be named again, but the replicas then have it."""
    if view.tombstone(digest):
        return True
    found = view.blob(digest)
    if found is None:
        return view.is_freed(digest)
    return found[0] is State.REVOKED and not view.entries_of(digest)


def freed_at(view: View, digest: bytes) -> int:
    """When these bytes were last freed, if ever."""
    entries = islice(view.naming(digest), MOST_ENTRIES)
    return max((it.gone.freed for _, it in entries if type(it.gone) is Deletion), default=0)
