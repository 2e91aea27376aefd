"""Marking in the catalog the bytes that a restore could not bring back, until they turn up."""

from collections.abc import Collection, Iterable, Iterator
from functools import partial

from keelmirror.authority.rules.deleting import bare
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Edit
from keelmirror.catalog.view import View
from keelmirror.verify.leaves import Blob
from keelmirror.verify.lost import ANY_LOST, LOST, LOST_SETTINGS

MOST = 200_000  # digests that are marked at once. The leader marks the rest as it counts them
PART = 250  # lost blobs that a replica looks for in one turn
MARKS_DUE = (
    "authority",
    "marks-due",
)  # set until a leader has marked all that a restore or a merge lacks


def summand(digest: bytes) -> int:
    return int.from_bytes(digest[:8])


class LostBlobs(Collection[Blob]):
    """The marked ones that a replica lacks, which it looks for a part at a time."""

    def __init__(self) -> None:
        self._blobs: set[Blob] = set()
        self._due: list[Blob] = []
        self.checksum = self.passes = 0

    def __len__(self) -> int:
        return len(self._blobs)

    def __iter__(self) -> Iterator[Blob]:
        return iter(self._blobs)

    def __contains__(self, blob: object) -> bool:
        return blob in self._blobs

    def add(self, blob: Blob) -> None:
        self.checksum += summand(blob.digest) * (blob not in self._blobs)
        self._blobs.add(blob)

    def discard(self, blob: Blob) -> None:
        self.checksum -= summand(blob.digest) * (blob in self._blobs)
        self._blobs.discard(blob)

    def next_part(self) -> list[Blob]:
        if not self._due:
            self._due, self.passes = list(self._blobs), self.passes + 1
        part, self._due[-PART:] = self._due[-PART:], []
        return [it for it in part if it in self._blobs]


def is_lost(view: View, digest: bytes) -> bool:
    return bool(view.setting(LOST_SETTINGS, digest.hex()))


def all_lost(view: View) -> set[bytes]:
    return {bytes.fromhex(name) for name, mark in view.settings(LOST_SETTINGS).items() if mark}


def marking(digests: Iterable[bytes]) -> Iterator[Edit]:
    def mark(digest: bytes, plan: Overlay) -> None:
        plan.put_setting(*ANY_LOST, LOST)
        plan.put_setting(LOST_SETTINGS, digest.hex(), LOST)
        for key, entry in plan.naming(digest, 0) if any(plan.view.acts("delete")) else ():
            if entry.is_freed:
                plan.put(key, bare(entry))

    return (Edit(partial(mark, digest)) for digest in digests)


def unmarking(found: Iterable[bytes], *, last: bool) -> Iterator[Edit]:
    names = [(LOST_SETTINGS, digest.hex()) for digest in found] + [ANY_LOST] * last

    def clear(group: str, name: str, plan: Overlay) -> None:
        plan.put_setting(group, name, b"")

    return (Edit(partial(clear, *it)) for it in names)
