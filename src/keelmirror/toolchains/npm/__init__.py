"""What a machine does with npm packages."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from keelmirror.toolchains.base import Support

if TYPE_CHECKING:
    from keelmirror.toolchains.installers.toolchain import Toolchain
    from keelmirror.toolchains.registry.interface import Route
    from keelmirror.toolchains.scan.finder import Finder


class NpmSupport(Support):
    def toolchain(self) -> "Toolchain":
        from keelmirror.toolchains.npm.installers.toolchain import NpmToolchain

        return NpmToolchain()

    def finder(self) -> "Finder":
        from keelmirror.toolchains.npm.scan.finder import NpmFinder

        return NpmFinder()

    def routes(self) -> "Sequence[Route]":
        from keelmirror.toolchains.npm.registry.routes import ROUTES

        return ROUTES


SUPPORT = NpmSupport()
