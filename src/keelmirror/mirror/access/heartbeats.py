"""The gateways' last heartbeats. Each is a file, so that all of a mirror's processes have it."""

import time
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from msgspec.structs import replace

from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError
from keelmirror.wire.gateways import KEPT_AGES, MOST_GATEWAYS, HeardGateway
from keelmirror.wire.messages import decode, encode

FORMAT = 1
MOST_OF_ONE_TOKEN = 200


def _hashed(text: str) -> str:
    return sha256(text.encode(errors="replace")).hexdigest()[:16]


class HeartbeatFiles:
    def __init__(self, folder: Path, max_age: float) -> None:
        self._folder, self._kept_seconds = folder, KEPT_AGES * max_age

    def _ages(self) -> dict[Path, float]:
        """Deletes those that are too old."""
        ages = {}
        for path in self._folder.glob("*-*"):
            with suppress(FileNotFoundError):
                if (age := abs(time.time() - path.stat().st_mtime)) > self._kept_seconds:
                    path.unlink()
                else:
                    ages[path] = age
        return ages

    def note(self, token_name: str, heard: HeardGateway) -> None:
        """One token cannot overwrite another's gateways, nor fill the folder alone."""
        owner = _hashed(token_name)
        path = self._folder / f"{owner}-{_hashed(str(heard.key))}"
        with suppress(OSError):  # no download depends on it
            if not path.exists():
                self._folder.mkdir(exist_ok=True)
                known = self._ages()
                own = sum(it.name.startswith(owner) for it in known)
                if own >= MOST_OF_ONE_TOKEN or len(known) >= MOST_GATEWAYS:
                    return
            replace_file(path, seal(FORMAT, encode(heard)), sync=False)

    def read(self) -> list[HeardGateway]:
        found = []
        for path, age in self._ages().items():
            with suppress(OSError, KeelError):
                heard = decode(unseal(FORMAT, path.read_bytes(), path), HeardGateway)
                found.append(replace(heard, age=age))
        return found[:MOST_GATEWAYS]
