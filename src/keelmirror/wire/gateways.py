"""What a gateway asks and tells a mirror about its own callers."""

from typing import Annotated

import msgspec

READER = "/v1/reader"  # GET, with a caller's token and ?version=; its name as text, if it may read
SERVED = "/v1/served"  # Report; no body

MAX_CALLERS = 100

Name = Annotated[str, msgspec.Meta(max_length=255)]


class GatewayCaller(msgspec.Struct, frozen=True, array_like=True):
    token: str  # its reading form, so that a gateway cannot put any name in the log
    name: Name  # of the token, which may have ended by the time of the report
    address: Name
    machine: Name  # its own word, if any


class Report(msgspec.Struct):
    """Each caller, with the joined digests of the files that it was sent."""

    gateway: Name
    served: Annotated[list[tuple[GatewayCaller, bytes]], msgspec.Meta(max_length=MAX_CALLERS)]
