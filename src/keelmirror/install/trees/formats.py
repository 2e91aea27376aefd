"""The lockfiles that `keel install` knows, for each ecosystem."""

from typing import TYPE_CHECKING

from keelmirror.config import ECOSYSTEM_NAMES
from keelmirror.install.trees.base import Lockfiles
from keelmirror.install.trees.npm import NpmLockfiles
from keelmirror.install.trees.pypi import PyPILockfiles

if TYPE_CHECKING:
    from keelmirror.install.trees.layout import InstallRequest


class CargoLockfiles(Lockfiles):
    other_lockfiles = ("Cargo.lock",)

    def own_install(self, request: "InstallRequest", lockfile: str) -> list[str]:
        return ["cargo", "fetch", "--locked"]


class GoLockfiles(Lockfiles):
    other_lockfiles = ("go.sum",)

    def own_install(self, request: "InstallRequest", lockfile: str) -> list[str]:
        return ["go", "mod", "download"]


LOCKFILES = dict.fromkeys(ECOSYSTEM_NAMES, Lockfiles()) | {
    "pypi": PyPILockfiles(),
    "npm": NpmLockfiles(),
    "cargo": CargoLockfiles(),
    "golang": GoLockfiles(),
}
