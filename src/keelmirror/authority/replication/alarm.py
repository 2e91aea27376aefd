"""The durable mark of a replica that must not sign, because history was lost."""

import logging
from pathlib import Path

from keelmirror.catalog.view import View
from keelmirror.config import NodeConfig
from keelmirror.disk import replace_file, seal, sync_folder, unseal
from keelmirror.errors import Damaged
from keelmirror.verify.beats import Beat
from keelmirror.verify.leaves import Packed
from keelmirror.wire.messages import decode, encode

log = logging.getLogger(__name__)

FORMAT = 1
REPAIRED = "authority", "repaired"  # the setting that holds the index of the last repair
# Not the words of 0.3, whose replicas passed such an alarm on to peers that had all their data.
RESTORING, REPAIRING = "its restore has not been finished", "its repair has not been finished"


class AlarmCause(Packed, frozen=True):
    index: int  # a repair above it settles the matter
    reason: str
    evidence: Beat | None = None

    @property
    def is_local(self) -> bool:
        """Whether it says only that this replica's data is half made, and nothing of history."""
        return self.reason in (RESTORING, REPAIRING)


def repaired_at(view: View) -> int:
    return int(view.setting(*REPAIRED) or 0)


class Alarm:
    def __init__(self, config: NodeConfig) -> None:
        self._path = Path(config.dir) / "alarm"
        self.cause: AlarmCause | None = None
        self._stored = True
        try:
            self.cause = decode(unseal(FORMAT, self._path.read_bytes(), self._path), AlarmCause)
        except FileNotFoundError:
            pass
        except Damaged as error:
            self.cause = AlarmCause(0, str(error))

    def warning(self) -> str | None:
        if not self.cause:
            return None
        command = "restore" if self.restoring else "repair"
        return f"ALARM: signing has stopped until `keel {command}` is run: {self.cause.reason}"

    @property
    def restoring(self) -> bool:
        return self.cause is not None and self.cause.reason == RESTORING

    def sound(self, cause: AlarmCause) -> None:
        if self.restoring:  # a repair would lack the backup
            return
        if not self.cause or cause.index > self.cause.index:
            self.cause, self._stored = cause, False
            log.critical("%s", self.warning())
        self.store()

    def store(self) -> None:
        """Call it again and again: on a full disk the alarm holds, but is not durable yet."""
        if self.cause and not self._stored:
            try:
                replace_file(self._path, seal(FORMAT, encode(self.cause)))
                self._stored = True
            except OSError as error:
                log.error("cannot write %s: %s", self._path, error.strerror)

    def guard(self, index: int, reason: str) -> None:
        """Keep the replica from starting on half-made data. Raises unless that is durable."""
        cause = AlarmCause(index, reason)
        replace_file(self._path, seal(FORMAT, encode(cause)))
        self.cause = cause

    def clear(self) -> None:
        self._path.unlink(missing_ok=True)
        sync_folder(self._path.parent)
        self.cause = None
