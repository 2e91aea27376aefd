"""A restored replica's note of the blobs that its backup lacked."""

from collections.abc import Iterable
from pathlib import Path

from keelmirror.config import NodeConfig
from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError

FORMAT = 1
MOST = 200_000  # digests; a replica remembers fewer missing ones
_DIGEST_BYTES = 32


def _path(config: NodeConfig) -> Path:
    return Path(config.dir) / "unrestored"


def write(config: NodeConfig, digests: Iterable[bytes]) -> None:
    replace_file(_path(config), seal(FORMAT, b"".join(digests)))


def read(config: NodeConfig) -> set[bytes]:
    try:
        joined = bytes(unseal(FORMAT, _path(config).read_bytes(), _path(config)))
    except (OSError, KeelError):
        return set()
    return {joined[at : at + _DIGEST_BYTES] for at in range(0, len(joined), _DIGEST_BYTES)}
