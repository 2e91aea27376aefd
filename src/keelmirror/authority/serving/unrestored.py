"""The note of the blobs that its backup lacked, on a replica that 0.4.0 has restored."""

from pathlib import Path

from keelmirror.config import NodeConfig
from keelmirror.disk import unseal
from keelmirror.errors import KeelError

FORMAT = 1
_DIGEST_BYTES = 32


def read(config: NodeConfig) -> set[bytes]:
    path = Path(config.dir) / "unrestored"
    try:
        joined = bytes(unseal(FORMAT, path.read_bytes(), path))
    except (OSError, KeelError):
        return set()
    return {joined[at : at + _DIGEST_BYTES] for at in range(0, len(joined), _DIGEST_BYTES)}
