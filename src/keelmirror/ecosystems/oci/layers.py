"""The digest of a layer's unpacked form, which all its compressions share."""

import gzip
from collections.abc import Callable
from contextlib import nullcontext
from hashlib import sha256
from typing import IO, Any

import pyzstd

_PACKINGS: dict[bytes, Callable[..., Any]] = {
    b"\x1f\x8b": gzip.open,
    b"\x28\xb5": pyzstd.open,
}


def unpacked_digest(layer: IO[bytes], may_go_on: Callable[[], object]) -> bytes:
    """From its bytes, since a configuration could state that of any other layer.

    Empty if it had to end early.
    """
    digest, unpack = sha256(), _PACKINGS.get(layer.read(2), nullcontext)
    layer.seek(0)
    with unpack(layer) as file:
        while may_go_on():
            if not (chunk := file.read(1 << 20)):
                return digest.digest()
            digest.update(chunk)
    return b""
