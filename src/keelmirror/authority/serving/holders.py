"""Asking the other replicas which files they still keep on their disks."""

import time

from keelmirror.authority.blobs.origin import LOOKUP
from keelmirror.authority.serving.receipts import RECEIPT, Receipt, WantedBlobs
from keelmirror.verify.leaves import Blob
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller

PATIENCE = 5
SKIP_SECONDS = 30  # for a peer that has not answered, while enough others do


class Holders:
    def __init__(self, caller: Caller, peers: list[str]) -> None:
        self._caller = caller
        self._skipped_until = dict.fromkeys(peers, 0.0)

    async def kept(self, blobs: list[Blob]) -> list[Blob]:
        """Those that a peer has. All, unless the peers that answer make a majority with us."""
        found = list[Blob]()
        for at in range(0, len(blobs), LOOKUP):
            part = blobs[at : at + LOOKUP]
            nowhere = set(await self._nowhere(part))
            found += [blob for blob in part if blob not in nowhere]
        return found

    async def _nowhere(self, blobs: list[Blob]) -> list[Blob]:
        needed = (len(self._skipped_until) + 1) // 2
        for url, until in sorted(self._skipped_until.items(), key=lambda item: item[1]):
            if not blobs or (needed <= 0 and time.monotonic() < until):
                break
            try:
                wanted = WantedBlobs(blobs)
                receipt = await self._caller.call(url, RECEIPT, wanted, Receipt, patience=PATIENCE)
            except NODE_FAILURES:
                self._skipped_until[url] = time.monotonic() + SKIP_SECONDS
            else:
                blobs, needed, self._skipped_until[url] = receipt.lacking, needed - 1, 0
        return blobs if needed <= 0 else []
