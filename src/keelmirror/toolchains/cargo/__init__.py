"""What a machine does with Cargo packages."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from keelmirror.toolchains.base import Support

if TYPE_CHECKING:
    from keelmirror.toolchains.installers.toolchain import Toolchain
    from keelmirror.toolchains.registry.interface import Route
    from keelmirror.toolchains.scan.finder import Finder


class CargoSupport(Support):
    def routes(self) -> "Sequence[Route]":
        from keelmirror.toolchains.cargo.registry.routes import ROUTES

        return ROUTES

    def finder(self) -> "Finder":
        from keelmirror.toolchains.cargo.scan.finder import CargoFinder

        return CargoFinder()

    def toolchain(self) -> "Toolchain":
        from keelmirror.toolchains.cargo.installers.toolchain import CargoToolchain

        return CargoToolchain()


SUPPORT = CargoSupport()
