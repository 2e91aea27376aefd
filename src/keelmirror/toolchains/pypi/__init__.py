"""What a machine does with PyPI packages."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from keelmirror.toolchains.base import Support

if TYPE_CHECKING:
    from keelmirror.toolchains.installers.toolchain import Toolchain
    from keelmirror.toolchains.registry.interface import Route
    from keelmirror.toolchains.scan.finder import Finder


class PyPISupport(Support):
    def toolchain(self) -> "Toolchain":
        from keelmirror.toolchains.pypi.installers.toolchain import PyPIToolchain

        return PyPIToolchain()

    def finder(self) -> "Finder":
        from keelmirror.toolchains.pypi.scan.finder import PyPIFinder

        return PyPIFinder()

    def routes(self) -> "Sequence[Route]":
        from keelmirror.toolchains.pypi.registry.routes import ROUTES

        return ROUTES


SUPPORT = PyPISupport()
