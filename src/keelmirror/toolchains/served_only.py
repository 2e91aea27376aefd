"""The machine's side of a format without installers, which has only the agent's routes."""

from abc import ABC
from typing import TYPE_CHECKING

from keelmirror.toolchains.base import Support

if TYPE_CHECKING:
    from keelmirror.toolchains.installers.toolchain import Toolchain
    from keelmirror.toolchains.scan.finder import Finder


class ServedOnly(Support, ABC):
    def finder(self) -> "Finder":
        from keelmirror.toolchains.no_installers import NoFinder

        return NoFinder()

    def toolchain(self) -> "Toolchain":
        from keelmirror.toolchains.no_installers import NoToolchain

        return NoToolchain()
