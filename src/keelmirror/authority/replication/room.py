"""How much a majority of the replicas can still store, so that nothing larger is proposed.

A committed entry that no replica can apply would stop all beats, and so all installs.
journal/room-for-an-entry.md has the measurements behind the estimates.
"""

import shutil
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from keelmirror.catalog.store import Catalog
from keelmirror.wire.writes import ENTRY_FILES

COMMIT_BYTES = 256 << 10  # the pages that LMDB may copy for any commit
REWRITTEN_BYTES = 40 << 10  # and to change one leaf
MOST_REWRITTEN = 256 << 20  # for one entry, whose changes share pages once they are many
GROWTH = 8  # of the catalog, for each byte of a delta
LARGEST_DELTA = 2 << 20
FILE_CHANGES, FILE_BYTES = 4, 1000  # of a delta, for a write's step
CATALOG_FLOOR, LOG_FLOOR = 1 << 20, 256 << 10  # left for beats and small revocations
NO_ROOM = (
    "the replicas' disks have no room for this write\n"
    "next: make room where `keel status` says, and run it again. Small revocations still fit"
)


class Room(msgspec.Struct, frozen=True, array_like=True):
    """One replica's, in bytes: what its disk has free, and what each file has set aside."""

    version: int
    catalog: int
    log: int
    rewritable: int  # the size of the catalog's tables, of which no entry copies more


def measure(catalog: Catalog, spare_in_log: int) -> Room:
    free, (spare, rewritable) = shutil.disk_usage(catalog.folder).free, catalog.room()
    return Room(catalog.view().version, free + spare, free + spare_in_log, rewritable)


class Headroom(NamedTuple):
    """What a majority has."""

    catalog: int
    log: int
    rewritable: int

    def fits(self, changes: int, size: int, *, is_whole: bool = False) -> bool:
        """A delta of so many leaves and bytes. A whole write may take most of what is left of the
        floor, which the parts of a larger one would use up.
        """
        catalog, log = self.catalog - CATALOG_FLOOR, self.log - LOG_FLOOR
        if is_whole:
            catalog, log = max(catalog, self.catalog * 3 // 4), max(log, self.log * 3 // 4)
        return _cost(changes, size, self.rewritable) <= catalog and size <= log

    @property
    def is_ample(self) -> bool:
        """For any entry."""
        return self.fits(MOST_REWRITTEN, LARGEST_DELTA)

    @property
    def files(self) -> int:
        """How many steps a part may take, of work that has to go on however slowly."""
        sizes = (ENTRY_FILES, 200, 20, 2)
        return next((it for it in sizes if self.fits(it * FILE_CHANGES, it * FILE_BYTES)), 0)


AMPLE = Headroom(1 << 60, 1 << 60, 0)


def _cost(changes: int, size: int, rewritable: int) -> int:
    copied = COMMIT_BYTES + changes * REWRITTEN_BYTES
    return min(copied, rewritable, MOST_REWRITTEN) + GROWTH * size


def of_majority(own: Room, others: Sequence[Room], majority: int) -> Headroom | None:
    """None while that is not known: it is short, and too few have said so since the last write."""
    rooms = [own, *others]
    if len(rooms) < majority:
        return None
    most = _cost(MOST_REWRITTEN, LARGEST_DELTA, own.rewritable)
    behind = [(it, max(own.version - it.version, 0)) for it in rooms]
    catalogs = sorted(it.catalog - versions * most for it, versions in behind)
    logs = sorted(it.log - versions * LARGEST_DELTA for it, versions in behind)
    headroom = Headroom(catalogs[-majority], logs[-majority], own.rewritable)
    is_current = sum(not versions for _, versions in behind) >= majority
    return headroom if is_current or headroom.is_ample else None
