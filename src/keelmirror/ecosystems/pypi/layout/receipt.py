"""Which of an environment's packages are just as keel left them."""

import os
from collections.abc import Collection, Mapping

import msgspec

from keelmirror.ecosystems.layout import InstallRequest
from keelmirror.ecosystems.pypi.layout.environments import Distribution, VirtualEnvironment
from keelmirror.ecosystems.receipts import load_receipt, save_receipt, stamp_of


class Origin(msgspec.Struct, frozen=True):
    """The archive that a package came from, and how it was installed."""

    filename: str
    hashes: dict[str, bytes]
    requested: bool
    compiled: bool


_Packages = dict[str, tuple[Origin, bytes]]  # each with its stamp, by name


class Receipt:
    def __init__(self, request: InstallRequest, environment: VirtualEnvironment) -> None:
        self._request, self._environment = request, environment
        self._packages: _Packages = {}
        known, installed = load_receipt(request, environment.root, _Packages), environment.installed
        for name, (origin, stamp) in (known or {}).items():
            if name in installed and stamp == self._stamp(installed[name]):
                self._packages[name] = origin, stamp

    def origin(self, name: str) -> Origin | None:
        """None unless the package is installed, and none of its files has changed."""
        return self._packages[name][0] if name in self._packages else None

    def save(self, added: Mapping[str, Origin], overwritten: Collection[str] = ()) -> None:
        """Packages in place that share a file with one that was added are `overwritten`."""
        origins = {name: self._packages[name][0] for name in overwritten} | dict(added)
        if origins:
            found = {it.name: it for it in self._environment.distributions()}
            for name in origins.keys() & found.keys():
                self._packages[name] = origins[name], self._stamp(found[name])
            save_receipt(self._request, self._environment.root, self._packages)

    def _stamp(self, package: Distribution) -> bytes:
        """Its RECORD is among the files, so the list of them cannot change unnoticed either."""
        root, files = str(self._environment.root), package.files(self._environment.site)
        return stamp_of(
            [f"{package.folder}/RECORD", *(os.path.join(root, it) for it in sorted(files))]
        )
