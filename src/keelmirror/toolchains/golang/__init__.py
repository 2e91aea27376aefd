"""What a machine does with Go packages."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from keelmirror.toolchains.base import Support

if TYPE_CHECKING:
    from keelmirror.toolchains.installers.toolchain import Toolchain
    from keelmirror.toolchains.registry.interface import Route
    from keelmirror.toolchains.scan.finder import Finder


class GoSupport(Support):
    def routes(self) -> "Sequence[Route]":
        from keelmirror.toolchains.golang.registry.routes import ROUTES

        return ROUTES

    def finder(self) -> "Finder":
        from keelmirror.toolchains.golang.scan.finder import GoFinder

        return GoFinder()

    def toolchain(self) -> "Toolchain":
        from keelmirror.toolchains.golang.installers.toolchain import GoToolchain

        return GoToolchain()


SUPPORT = GoSupport()
