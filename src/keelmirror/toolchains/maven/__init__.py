"""What a machine does with Maven packages."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from keelmirror.toolchains.base import Support

if TYPE_CHECKING:
    from keelmirror.toolchains.installers.toolchain import Toolchain
    from keelmirror.toolchains.registry.interface import Route
    from keelmirror.toolchains.scan.finder import Finder


class MavenSupport(Support):
    def routes(self) -> "Sequence[Route]":
        from keelmirror.toolchains.maven.registry.routes import ROUTES

        return ROUTES

    def finder(self) -> "Finder":
        from keelmirror.toolchains.maven.scan.finder import MavenFinder

        return MavenFinder()

    def toolchain(self) -> "Toolchain":
        from keelmirror.toolchains.maven.installers.toolchain import MavenToolchain

        return MavenToolchain()


SUPPORT = MavenSupport()
