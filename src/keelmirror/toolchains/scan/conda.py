"""A package that conda or mamba has unpacked into its cache. It counts by its archive's digest."""

import json
from collections.abc import Iterator
from pathlib import Path

from keelmirror.ecosystems.pins import Holding, Pin, read_bytes
from keelmirror.toolchains.scan.unpacked import Unpacked


def unpacked_in(folder: Path, since: int) -> Iterator[Unpacked]:
    record = json.loads(read_bytes(folder / "info/repodata_record.json"))
    if len(digest := bytes.fromhex(record["sha256"])) == 32:
        yield Unpacked(Holding(folder, (Pin(None, (digest,)),), "use another version"))
