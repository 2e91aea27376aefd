"""Which of the warnings of `keel status` have lasted long enough to be told."""

import logging
import re
import threading
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError

log = logging.getLogger(__name__)

FORMAT = 1
# What changes while the trouble stays the same: figures, and the way in which a node is silent.
# A warning starts with its node's name, which may be a figure too.
_VARYING = re.compile(r"(?<![\w.-])(?!\A)\d[\d.,]*|(?<= gives no status).*", re.DOTALL)


class Alarms:
    """One begins once a warning has stood for some time, and ends once it has been gone as long."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self.standing: dict[str, str] = {}  # the latest text of each, by what stays the same in it
        self._changing: dict[str, float] = {}  # since when each has been otherwise than it stands
        self.lasting: set[str] = set()  # those that this process has seen for long enough
        self._seen: dict[str, float] = {}  # since when

    def observe(self, warnings: Sequence[str], now: float) -> None:
        seen = {_VARYING.sub("", text): text for text in warnings}
        self._seen = {key: self._seen.get(key, now) for key in seen}
        self.lasting = {key for key, since in self._seen.items() if now - since >= self._seconds}
        differing = seen.keys() ^ self.standing.keys()
        self._changing = {key: self._changing.get(key, now) for key in differing}
        changed = {key for key, since in self._changing.items() if now - since >= self._seconds}
        self._changing = {key: it for key, it in self._changing.items() if key not in changed}
        self.standing = {
            key: text
            for key, text in (self.standing | seen).items()
            if (key in self.standing) != (key in changed)
        }

    def forget(self) -> None:
        self.standing, self._changing, self._seen, self.lasting = {}, {}, {}, set()


class RaisedAlarms:
    """The alarms that this replica has posted to each webhook, kept so that it can end them."""

    def __init__(self, path: Path) -> None:
        self._path, self._lock = path, threading.Lock()
        self._all: dict[str, dict[str, str]] = {}
        with suppress(OSError, KeelError, msgspec.DecodeError):  # then they may be raised again
            saved = unseal(FORMAT, path.read_bytes(), path)
            self._all = msgspec.json.decode(saved, type=dict[str, dict[str, str]])

    def of(self, webhook: str) -> dict[str, str]:
        return self._all.get(webhook, {})

    def keep(self, webhook: str, alarms: dict[str, str]) -> None:
        with self._lock:
            self._all[webhook] = alarms
            try:
                replace_file(self._path, seal(FORMAT, msgspec.json.encode(self._all)))
            except (OSError, KeelError) as error:  # a full disk is itself an alarm to be posted
                log.warning("cannot keep the alarms that were raised: %s", error)
