"""What a gateway asks and tells a mirror about its own callers."""

from typing import Annotated

import msgspec

READER = "/v1/reader"  # GET, with a caller's token and ?version=; its name as text, if it may read
ACCESS = "/v1/access"  # GET, with ?version=; the token's ReadAccess. Clients ask it too
SERVED = "/v1/served"  # Report; no body
GATEWAYS = "/v1/gateways"  # GET; HeardGateways

MAX_CALLERS = 100
MOST_GATEWAYS = 1000
KEPT_AGES = 10  # for so many `max-age`, a mirror remembers a gateway's last heartbeat

Name = Annotated[str, msgspec.Meta(max_length=255)]


class GatewayCaller(msgspec.Struct, frozen=True, array_like=True):
    token: str  # its reading form, so that a gateway cannot put any name in the log
    name: Name  # of the token, which may have ended by the time of the report
    address: Name
    machine: Name  # its own word, if any


def heartbeat_period(max_age: float) -> float:
    return max_age / 9


Figure = Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]


class Heartbeat(msgspec.Struct, frozen=True):
    """A gateway's own account of itself, for `keel status`. Nothing is trusted on its strength."""

    port: Figure
    tls: bool
    software: Annotated[str, msgspec.Meta(max_length=40)]
    serving: bool
    version: Figure  # of its newest beat
    dated: Figure
    has_left: bool = False  # it was told to end


class HeardGateway(msgspec.Struct, frozen=True):
    name: Name
    address: Name  # that the mirror saw
    said: Heartbeat
    age: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 0  # seconds since then

    @property
    def key(self) -> tuple[str, int]:
        """Without the address, since each mirror may see another."""
        return self.name, self.said.port


HeardGateways = Annotated[list[HeardGateway], msgspec.Meta(max_length=MOST_GATEWAYS)]


class Report(msgspec.Struct):
    """Each caller, with the joined digests of the files that it was sent."""

    gateway: Name
    served: Annotated[list[tuple[GatewayCaller, bytes]], msgspec.Meta(max_length=MAX_CALLERS)]
    heartbeat: Heartbeat | None = None  # which a mirror of 0.5.0 ignores
