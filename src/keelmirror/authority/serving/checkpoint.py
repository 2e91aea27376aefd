"""A replica's durable note of how far its blobs have been checked against its catalog.

It lies in the blob index, so an index that is lost, rebuilt or old never has too new a mark.
"""

import time
from collections.abc import Collection
from contextlib import suppress

from keelmirror.authority.blobs.origin import LOOKUP, OriginStore
from keelmirror.blobs.store import DiskTrouble
from keelmirror.disk import seal, unseal
from keelmirror.errors import KeelError
from keelmirror.verify import beats
from keelmirror.verify.leaves import Blob, Packed
from keelmirror.wire.messages import decode, encode

FORMAT = 1


class Checked(Packed, frozen=True):
    """Every blob that a version names is here or in a store, but for these."""

    version: int
    record: bytes  # its hash: after a repair, the number alone could mean another history
    missing: list[Blob]
    stores: list[str] = []


class Mark:
    def __init__(self, origin: OriginStore) -> None:
        self._origin, self._signed_catalog, self._store = (
            origin,
            origin.signed_catalog,
            origin.store,
        )
        self._note = b""
        self._next = 0.0
        self._stores = sorted(store.config.place for store in origin.stores)

    async def read(self) -> Checked | None:
        """None unless it fits both the catalog and the files."""
        self._note = await self._origin.in_thread(self._store.note)
        try:
            found = decode(unseal(FORMAT, self._note, "the mark"), Checked)
        except KeelError:
            return None
        record = self._signed_catalog.view().record_of(found.version)
        if not record or record.hash != found.record or not {*found.stores} <= {*self._stores}:
            return None
        return found if await self._origin.in_thread(self._store.looks_complete) else None

    async def write(self, version: int, missing: Collection[Blob]) -> bool:
        """Now and then. False if the last one has gone, and so other rows may have too."""
        if time.monotonic() < self._next:
            return True
        self._next = time.monotonic() + beats.period(self._signed_catalog.config.max_age)
        record, note = self._signed_catalog.view().record_of(version), b""
        if record and len(missing) <= LOOKUP:
            checked = Checked(version, record.hash, sorted(missing, key=encode), self._stores)
            note = seal(FORMAT, encode(checked))
        with suppress(DiskTrouble):  # an older mark only costs time
            if (found := await self._origin.in_thread(self._store.note)) != self._note:
                self._note = found
                return False
            if note != self._note:
                await self._origin.in_thread(self._store.set_note, note)
                self._note = note
        return True
