"""What a machine does with plain files."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from keelmirror.toolchains.served_only import ServedOnly

if TYPE_CHECKING:
    from keelmirror.toolchains.registry.interface import Route


class GenericSupport(ServedOnly):
    def routes(self) -> "Sequence[Route]":
        from keelmirror.toolchains.generic.registry import ROUTES

        return ROUTES


SUPPORT = GenericSupport()
