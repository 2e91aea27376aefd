"""Reading an admitted file from a replica, since upstream may have lost it or changed it."""

import random
from contextlib import aclosing
from hashlib import sha256
from pathlib import Path

from keelmirror.errors import KeelError
from keelmirror.node.pulling import read_large
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.leaves import Blob
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.http import Caller

PATIENCE = 20.0


async def download(catalog: SignedCatalog, caller: Caller, blob: Blob, path: Path) -> None:
    if not blob.size:  # no range of it can be asked for
        path.write_bytes(b"")
        return
    replicas, why = (catalog.config.authorities, "its bytes do not match their digest")
    query = f"?version={catalog.view().version}"
    for replica in random.sample(replicas, len(replicas)):
        digest, chunks = (sha256(), read_large(caller, replica.url, blob, 0, PATIENCE, query))
        try:
            async with aclosing(chunks):
                with path.open("wb") as file:
                    async for chunk in chunks:
                        digest.update(chunk)
                        file.write(chunk)
        except NODE_FAILURES as error:
            why = describe(error)
        else:
            if digest.digest() == blob.digest:
                return
    raise KeelError(f"no replica sends it: {why}")
