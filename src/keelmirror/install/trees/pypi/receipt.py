"""Which of an environment's packages are just as keel left them."""

import os
import time
import zlib
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from hashlib import sha256

import msgspec

from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.pypi.environments import Distribution, VirtualEnvironment
from keelmirror.install.trees.receipts import (
    RECEIPTS_KEPT,
    lasting_path,
    load_receipt,
    save_receipt,
    stamp_of,
)
from keelmirror.install.trees.stamps import STATE_BYTES, state_of, states_of, threads
from keelmirror.toolchains.pypi.scan.record_file import RecordFile
from keelmirror.toolchains.records import load_record, save_record


class Origin(msgspec.Struct, frozen=True):
    """The archive that a package came from, and how it was installed."""

    filename: str
    hashes: dict[str, bytes]
    requested: bool
    compiled: bool


_Packages = dict[str, tuple[Origin, bytes]]  # each with its stamp, by name
_NO_FILE = FileNotFoundError, IsADirectoryError


class _Lasting(msgspec.Struct):
    records: dict[str, bytes] = {}  # each RECORD that keel has laid, compressed, by its folder
    built: _Packages = {}  # those that only the installer could put back. Their files are synced


class Receipt:
    def __init__(self, request: InstallRequest, environment: VirtualEnvironment) -> None:
        self._request, self._environment = request, environment
        self._packages: _Packages = {}
        self._saved_ns = 0
        self._path = lasting_path(request, environment.root)
        self._lasting = load_record(self._path, _Lasting) or _Lasting()
        known, installed = load_receipt(request, environment.root, _Packages), environment.installed
        built = {} if request.afresh and not request.ignore_scripts else self._lasting.built
        stamps = _stamps([*installed.values()] if known or built else [])
        for name, (origin, stamp) in built.items():
            if name in installed and stamp == self._lasting_stamp(installed[name]):
                self._packages[name] = origin, stamps[installed[name]]
        for name, (origin, stamp) in (known or {}).items():
            if name in installed and stamp == stamps[installed[name]]:
                self._packages[name] = origin, stamp

    def origin(self, name: str) -> Origin | None:
        """None unless the package is installed, and none of its files has changed."""
        return self._packages[name][0] if name in self._packages else None

    def files(self, package: Distribution) -> set[str]:
        """Those of its RECORD, as that was laid if a power cut has left only a part, or zeros."""
        text, site = package.read("RECORD"), self._environment.site
        if saved := self._lasting.records.get(os.path.basename(package.folder)):
            laid = zlib.decompress(saved).decode(errors="surrogateescape")
            text = laid if "\0" in text or laid.startswith(text) else text
        return package.files(site, text)

    def keep_records(self, records: Mapping[str, bytes]) -> None:
        """Compressed, before they are laid. A tree is not synced, and only they list its files."""
        if records:
            there = {os.path.basename(it.folder) for it in self._environment.installed.values()}
            kept = {name: it for name, it in self._lasting.records.items() if name in there}
            self._lasting.records = kept | dict(records)
            save_record(self._path, self._lasting, RECEIPTS_KEPT, sync=True)

    def save(self, added: Mapping[str, Origin], overwritten: Collection[str] = ()) -> None:
        """Packages in place that share a file with one that was added are `overwritten`."""
        origins = {
            name: self._packages[name][0] for name in {*overwritten} & {*self._packages}
        } | dict(added)
        if origins:
            found = {it.name: it for it in self._environment.distributions()}
            stamps = _stamps([found[it] for it in origins.keys() & found.keys()])
            self._packages |= {it.name: (origins[it.name], stamps[it]) for it in stamps}
            save_receipt(self._request, self._environment.root, self._packages)
        self._saved_ns = time.time_ns()

    def restoring(self, going: Collection[str]) -> Callable[[], None]:
        """Before the commit: what to do if these are put back, which changes their stamps."""
        origins = {name: it for name in going if (it := self.origin(name))}
        return partial(self._restore, origins, origins.keys() & self._lasting.built.keys())

    def _restore(self, origins: Mapping[str, Origin], built: Collection[str]) -> None:
        self.save(origins)
        self.keep_built([it for it in built if not origins[it].filename.endswith(".whl")])

    def _overwritten_by(self, built: Collection[str]) -> list[str]:
        """Those of which no file has changed since, but for what the installer's packages have."""
        site, root = self._environment.site, self._environment.root
        files = {it.name: it.files(site) for it in self._environment.distributions()}
        ours = files.keys() & self._packages.keys() - {*built}
        theirs = {path for name in files.keys() - ours for path in files[name]}
        found = []
        for name in ours:
            if not theirs.isdisjoint(files[name]):
                own = (root / it for it in files[name] - theirs)
                there = (it for it in own if it.suffix != ".pyc" or it.exists())
                with suppress(OSError):
                    if all(it.lstat().st_ctime_ns <= self._saved_ns for it in there):
                        found.append(name)
        return found

    def save_built(self, added: Mapping[str, Origin]) -> None:
        self.save(added, self._overwritten_by(added))
        self.keep_built(added)

    def keep_built(self, added: Collection[str]) -> None:
        """Those of the saved ones that only a build could put back."""
        if built := [it for it in self._environment.distributions() if it.name in added]:
            for package in built:
                for path in package.files(self._environment.site):
                    with suppress(*_NO_FILE), open(self._environment.root / path) as file:
                        os.fsync(file.fileno())
                origin, _ = self._packages[package.name]
                self._lasting.built[package.name] = origin, self._lasting_stamp(package)
            save_record(self._path, self._lasting, RECEIPTS_KEPT, sync=True)

    def _lasting_stamp(self, package: Distribution) -> bytes:
        """The same, in the form that is stored for good."""
        root, files = str(self._environment.root), package.files(self._environment.site)
        return stamp_of(
            [f"{package.folder}/RECORD", *(os.path.join(root, it) for it in sorted(files))]
        )


def _stamps(packages: Sequence[Distribution]) -> dict[Distribution, bytes]:
    """A RECORD is among its package's files, so the list of them cannot change unnoticed either."""
    stamps = {}
    for site in {os.path.dirname(it.folder) for it in packages}:
        records = {it: _rows(it, site) for it in packages if os.path.dirname(it.folder) == site}
        joined = b"".join([rows for rows, _ in records.values()])
        states, end = memoryview(states_of(os.fsencode(site), joined, threads())), 0
        for package, (rows, others) in records.items():
            start, end = end, end + STATE_BYTES * rows.count(b"\n")
            (stamp := sha256(states[start:end])).update(b"".join(map(state_of, others)))
            stamps[package] = stamp.digest()[:16]
    return stamps


def _rows(package: Distribution, site: str) -> tuple[bytes, list[str]]:
    """The rows of its RECORD that can go unread, as nearly all can, and the paths of the others."""
    rows = b""
    with suppress(FileNotFoundError), open(f"{package.folder}/RECORD", "rb", buffering=0) as file:
        rows = file.read()
    if b'"' in rows or not rows.endswith(b"\n"):
        rows, paths = b"", [*RecordFile(rows.decode(errors="surrogateescape")).rows]
    else:  # these lead out of site-packages, perhaps from a folder that is a link
        outside = (b"\n" + rows).split(b"\n../")[1:]
        paths = [os.fsdecode(b"../" + it[: it.find(b",")]) for it in outside]
    others = (os.path.normpath(os.path.join(site, it)) for it in paths)
    return rows, [f"{package.folder}/RECORD", *others]
