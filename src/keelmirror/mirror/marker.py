"""The newest beat that a mirror has passed on, kept outside its data folder.

A disk that has that beat's version lacks no revocation that the mirror has seen (P4).
"""

import logging
import os
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from keelmirror.config import NodeConfig
from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify.beats import Beat
from keelmirror.verify.bounds import Bound

log = logging.getLogger(__name__)

FORMAT = 2  # which added the bound


class Noted(msgspec.Struct):
    beat: Beat
    boot: str  # it is not synced, so one from an earlier boot may not be the last
    since_boot: int
    bound: Bound | None = None


class BeatMarker:
    def __init__(self, config: NodeConfig) -> None:
        whose = sha256(f"{os.geteuid()} {config.url} {config.root}".encode()).hexdigest()[:16]
        self.path = Path(config.marker_dir, f"keel-{config.name}-{whose}-beat")
        self._failing = False

    def read(self) -> Noted | None:
        """Only while it is fresh: the mirror may have run on another machine since."""
        with suppress(OSError, KeelError, msgspec.DecodeError):
            if self.path.lstat().st_uid == os.geteuid():  # its folder may be everyone's
                content = unseal(FORMAT, self.path.read_bytes(), self.path)
                noted = msgspec.msgpack.decode(content, type=Noted)
                age = SYSTEM.since_boot() - noted.since_boot
                if noted.boot == SYSTEM.boot() and age < noted.beat.says.lifetime:
                    return noted
        return None

    def write(self, beat: Beat, bound: Bound | None) -> None:
        """Call it before the beat is passed on."""
        noted = msgspec.msgpack.encode(Noted(beat, SYSTEM.boot(), SYSTEM.since_boot(), bound))
        try:
            replace_file(self.path, seal(FORMAT, noted), sync=False)
            self._failing = False
        except OSError as error:
            with suppress(OSError):
                self.path.unlink()
            if not self._failing:
                log.warning("without its marker, a restart will wait for the replicas: %s", error)
            self._failing = True
