"""The interface of what a machine does with one ecosystem."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from keelmirror.toolchains.installers.toolchain import Toolchain
    from keelmirror.toolchains.registry.interface import Route
    from keelmirror.toolchains.scan.finder import Finder


class Support(ABC):
    """Importing it is cheap: each part loads on first use."""

    @abstractmethod
    def routes(self) -> "Sequence[Route]":
        """Of its registry protocol, in the order in which they are tried."""

    @abstractmethod
    def finder(self) -> "Finder":
        """What reads its lockfiles, environments and local archives."""

    @abstractmethod
    def toolchain(self) -> "Toolchain":
        """Its installers, under `keel run`."""
