"""The stops that this machine has met, by release and by digest, for when it has no fresh metadata.

The agent, `keel install` and `keel check` write them. The gate and the container hook read them.
"""

import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import cache
from hashlib import sha256
from pathlib import Path

import msgspec

from keelmirror.client.freshness.refusals import is_policys
from keelmirror.disk import make_folders, replace_file, sync_folder
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Cause, KeelError, Refusal, inert
from keelmirror.install.stop_files import DAMAGED, FOLDER, read_stop

_FORMER = "run/caches/stopped.json"  # where earlier releases kept the stops of packages
_SYNCED_FILES = 16  # of one batch. The folder's sync saves the others' names, which are enough


class _Saved(msgspec.Struct):
    state: str
    message: str  # all that the hook reads
    refusal: Refusal | None = None


def message(refusal: Refusal) -> str:
    """In one line, since runtimes quote it."""
    return inert(str(refusal).replace("\nnext: ", "; next: "))


class KnownStops:
    """A target stands for its release if it has a version, and for its bytes if it has a digest."""

    def __init__(self, home: Path) -> None:
        self._home = home
        self._unsaved: dict[str, Refusal | None] = {}  # None for one that has ended
        with suppress(OSError, ValueError):
            former = (home / _FORMER).read_bytes()
            if self.update(dict(msgspec.json.decode(former, type=list[tuple[Target, Refusal]]))):
                (home / _FORMER).unlink()

    def get(self, target: Target) -> Refusal | None:
        return next(filter(None, map(self._read, _keys(target))), None)

    def on(self, pins: Iterable[Pin]) -> dict[Pin, Refusal]:
        """Those whose release is stopped, or all the files that they may be."""
        found = {}
        for pin in pins if self._has_any() else ():
            files = [self._read(Target(digest=it)) for it in pin.digests]
            by_name = self.get(pin.release) if pin.release else None
            if refusal := by_name or (files[0] if files and all(files) else None):
                found[pin] = refusal
        return found

    def among(self, holdings: Iterable[Holding]) -> dict[Target, Refusal]:
        """The stopped releases."""
        pins = (pin for it in holdings for pin in it.pins) if self._has_any() else ()
        releases = {pin.release.release for pin in pins if pin.release}
        return {it: refusal for it in releases if (refusal := self.get(it))}

    def holds(self) -> list[Target]:
        """The held releases of packages, and files of those. A hold may end unnoticed."""
        names, found = {*self._unsaved}, []
        with suppress(OSError):
            names.update(os.listdir(self._home / FOLDER))
        for name in names:
            with suppress(ValueError, KeelError):  # it is damaged, or of bytes alone
                data = read_stop(str(self._home), name) or b""
                refusal = self._unsaved.get(name) or msgspec.json.decode(data, type=_Saved).refusal
                if not refusal or refusal.state != "held":
                    continue
                if (
                    release := parse_target(refusal.package)
                ).version and release.ecosystem != "oci":
                    is_own = name == _name(release.release)
                    found.append(release if is_own else release.with_digest(bytes.fromhex(name)))
        return found

    def note(self, pins: Iterable[Pin], refusals: Mapping[Pin, Refusal]) -> bool:
        """As `update`, of a fresh verdict. Bytes say nothing of a release whose name they state."""
        stopped, cleared = dict[Target, Refusal](), list[Target]()
        for pin in pins:
            keys = [Target(digest=it) for it in pin.digests] or [*filter(None, [pin.release])]
            if pin not in refusals or is_policys(refusals[pin]):
                cleared += keys
            elif len(keys) == 1:  # of several files, it is not said which is stopped
                stopped[keys[0]] = refusals[pin]
        return self.update(stopped, cleared)

    def update(self, stopped: Mapping[Target, Refusal], cleared: Iterable[Target] = ()) -> bool:
        """Returns whether all is on disk. A full disk must not hide a refusal, so what is not stays
        in memory, and each later call tries again. The revocation of a digest is never cleared.
        """
        # Without a mirror, these deny what is installed, which the policy never does.
        stopped = {each: it for each, it in stopped.items() if not is_policys(it)}
        new = {key: it._replace(position=-1) for each, it in stopped.items() for key in _keys(each)}
        ended = (key for it in cleared for key in _keys(it)) if self._has_any() else ()
        for key, refusal in (dict.fromkeys(ended) | new).items():
            old = self._read(key)
            if old and refusal and refusal.is_restricted:  # which says nothing of a stop's end
                continue
            if old != refusal and not (old and old.state == "revoked" and key.digest):
                self._unsaved[_name(key)] = refusal
        if self._unsaved:
            with suppress(OSError):
                self._save()
        return not self._unsaved

    def _save(self) -> None:
        changes = [*self._unsaved.items()]
        for each in (self._home, (folder := self._home / FOLDER).parent, folder):
            make_folders(each)
        for at, (name, refusal) in enumerate(changes):
            if refusal:
                data = msgspec.json.encode(_Saved(refusal.state, message(refusal), refusal))
                replace_file(folder / name, data, sync=at < _SYNCED_FILES)
            else:
                (folder / name).unlink(missing_ok=True)
        sync_folder(folder)
        self._unsaved = dict(self._unsaved.items() - changes)

    def _has_any(self) -> bool:
        return bool(self._unsaved) or os.path.lexists(self._home / FOLDER)

    def _read(self, key: Target) -> Refusal | None:
        if (name := _name(key)) in self._unsaved:
            return self._unsaved[name]
        if (data := read_stop(str(self._home), name)) is None:
            return None
        try:
            saved = msgspec.json.decode(data, type=_Saved)
        except ValueError:
            saved = _Saved("held", DAMAGED)  # so that the next verdict replaces it
        step = "try again once a mirror answers"
        return saved.refusal or Refusal(str(key), Cause.REVOKED, saved.state, saved.message, step)


def _keys(target: Target) -> list[Target]:
    keys = [target.release] if target.version else []
    return [*keys, Target(digest=target.digest)] if target.digest else keys


def _name(key: Target) -> str:
    if key.digest:
        return key.digest.hex()
    release = ecosystem(key.ecosystem).release_id(key.version or "")
    return f"{sha256(msgspec.json.encode([key.ecosystem, key.project, release])).hexdigest()}.name"


@cache
def known_stops(home: Path) -> KnownStops:
    return KnownStops(home)
