"""What a machine does with container images."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from keelmirror.toolchains.served_only import ServedOnly

if TYPE_CHECKING:
    from keelmirror.toolchains.registry.interface import Route


class OciSupport(ServedOnly):
    def routes(self) -> "Sequence[Route]":
        from keelmirror.toolchains.oci.routes import ROUTES

        return ROUTES


SUPPORT = OciSupport()
