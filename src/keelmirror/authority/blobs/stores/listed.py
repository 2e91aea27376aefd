"""What a store's listing showed, at 16 bytes an object. A listing gives many in one request."""

from array import array
from bisect import bisect_left

from keelmirror.authority.blobs.stores.answers import StoreError
from keelmirror.authority.blobs.stores.store import ObjectStore
from keelmirror.verify.leaves import Blob

MOST_FAILURES = 2  # in a row, of a store that is not known to be down


class Listed:
    def __init__(self) -> None:
        self._starts, self._sizes = array("Q"), array("q")  # of the digests, in rising order
        self._last, self._failures = b"", 0
        self.is_whole = False

    @property
    def has_failed(self) -> bool:
        """Though the store is up, as where it allows no listing."""
        return self._failures >= MOST_FAILURES

    def __contains__(self, blob: Blob) -> bool:
        at = bisect_left(self._starts, start := int.from_bytes(blob.digest[:8]))
        return at < len(self._starts) and (self._starts[at], self._sizes[at]) == (start, blob.size)

    async def read(self, store: ObjectStore) -> None:
        """Go on as far as it answers. What is not listed may be there all the same."""
        self._failures = 0
        while not (self.is_whole or self.has_failed or store.down):
            try:
                async for sizes in store.bucket.listing(self._last):
                    self._add(sizes)
                self.is_whole = True
            except StoreError:
                self._failures += 1

    def _add(self, sizes: dict[bytes, int | None]) -> None:
        for digest, size in sorted(sizes.items()):
            if size is not None and digest > self._last:
                self._starts.append(int.from_bytes(digest[:8]))
                self._sizes.append(size)
                self._last, self._failures = digest, 0
