"""The digest of a layer's unpacked form, which all its compressions share."""

import bz2
import gzip
import lzma
import re
import time
import zlib
from collections.abc import Callable
from hashlib import file_digest, sha256
from typing import IO, Any

import pyzstd

from keelmirror.errors import Damaged

UNPACKING_SECONDS = 600
_PACKINGS: dict[bytes, Callable[..., Any]] = {
    rb"\x1f\x8b": gzip.open,
    rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18": pyzstd.open,  # or a skippable frame
    rb"BZh[1-9]1AY&SY": bz2.open,
    rb"\xfd7zXZ\x00": lzma.open,
}


def unpacked_digest(
    layer: IO[bytes], own: bytes, may_go_on: Callable[[], object] = lambda: True
) -> bytes:
    """From its bytes, since a configuration could state that of any other layer.

    That is its `own` digest if it is no valid compressed file. Raises Damaged if it has other
    bytes, and TimeoutError if it had to end early.
    """
    start = layer.read(16)
    layer.seek(0)
    if file_digest(layer, sha256).digest() != own:  # type: ignore[call-overload]  # it has readinto
        raise Damaged(f"the bytes of sha256:{own.hex()} have another digest")
    if not (unpack := next((it for at, it in _PACKINGS.items() if re.match(at, start)), None)):
        return own
    digest, deadline = sha256(), time.monotonic() + UNPACKING_SECONDS
    layer.seek(0)
    try:
        with unpack(layer) as file:
            while may_go_on() and time.monotonic() < deadline:
                if not (chunk := file.read(1 << 20)):
                    return digest.digest()
                digest.update(chunk)
    except (OSError, EOFError, zlib.error, lzma.LZMAError, pyzstd.ZstdError) as error:
        if getattr(error, "errno", None):  # the disk's, and not the format's
            raise
        return own
    raise TimeoutError(f"unpacking it takes over {UNPACKING_SECONDS} s")
