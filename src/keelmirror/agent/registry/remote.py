"""A gateway's caller, who may read less than the gateway does."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from keelmirror.client.freshness.refusals import restricted
from keelmirror.client.freshness.rights import Rights
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refusal, Refused
from keelmirror.toolchains.registry.interface import Problem
from keelmirror.trust.restrictions import ReadAccess, name_of

_GATEWAY_LACKS = "restricted: the gateway's own token may not read it"


@dataclass(eq=False)
class RemoteCaller:
    """During one request."""

    token: str
    rights: Rights
    names: set[str] = field(default_factory=set)  # that it has been let read

    async def access(self, names: Sequence[str] = ()) -> ReadAccess:
        if (found := await self.rights.access(names)) is None:
            raise Problem(503, f"no mirror says what that token may read: {self.rights.trouble}")
        return found

    async def refusals(self, targets: Sequence[Target]) -> list[Refusal]:
        access = await self.access(names := [name_of(it) for it in targets])
        self.names.update(filter(access.may_read, names))
        return [
            restricted(it, at) for at, it in enumerate(targets) if not access.may_read(names[at])
        ]

    async def require(self, targets: Sequence[Target], gateway: Rights) -> None:
        if refusals := await self.refusals(targets):
            raise Refused(refusals)
        if refusals := await RemoteCaller("", gateway).refusals(targets):
            raise Refused(it._replace(reason=_GATEWAY_LACKS) for it in refusals)

    async def has_lost_right(self) -> bool:
        access = await self.rights.access(names := [*self.names])
        return access is not None and not all(map(access.may_read, names))
