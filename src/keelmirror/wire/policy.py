"""The install policy, its waivers, and what the leader is asked about them."""

from functools import lru_cache
from typing import Annotated, Literal

import msgspec

from keelmirror.verify.leaves import KEY_BYTES
from keelmirror.wire.writes import MAX_SECONDS, Severity

POLICY = "/v1/policy"  # GET, of the leader; PolicyState
PREVIEW = "/v1/policy/preview"  # PreviewAsk, to the leader; PreviewPage
POLICY_SETTING = "policy"  # in the group `cluster`
AGE, SEVERITY, LICENSE = "min-age", "deny-severity", "deny-licenses"  # the ids of its holds


class Policy(msgspec.Struct, frozen=True, rename="kebab", forbid_unknown_fields=True):
    min_age: Annotated[int, msgspec.Meta(ge=0, le=MAX_SECONDS)] = 0
    exempt_fixes: bool = True  # from the minimum age
    deny_severity: Severity | None = None
    unknown_severity: Literal["allow", "deny"] = "allow"
    deny_licenses: Annotated[tuple[str, ...], msgspec.Meta(max_length=2000)] = ()
    unknown_license: Literal["allow", "deny"] = "allow"

    @property
    def license_rule(self) -> tuple[frozenset[str], str] | None:
        has_one = self.deny_licenses or self.unknown_license == "deny"
        return (frozenset(self.deny_licenses), self.unknown_license) if has_one else None

    @property
    def uses_advisories(self) -> bool:
        return bool(self.deny_severity or self.unknown_severity == "deny" or self.min_age)

    @property
    def has_rules(self) -> bool:
        return self.uses_advisories or bool(self.deny_licenses) or self.unknown_license == "deny"


@lru_cache(4)
def decode_policy(setting: bytes | None) -> Policy:
    return msgspec.json.decode(setting or b"{}", type=Policy)


class Waiver(msgspec.Struct, frozen=True):
    target: str
    reason: str
    until: int  # seconds since 1970


class PolicyState(msgspec.Struct, frozen=True):
    policy: Policy
    waivers: list[Waiver]
    judged: float  # the share of the catalog that has been judged by this policy
    unread: int  # files that are held until their licence can be read
    version: int
    index: int  # a beat at or above this has all that


class PreviewAsk(msgspec.Struct, frozen=True):
    policy: Policy
    start: Annotated[bytes, msgspec.Meta(max_length=KEY_BYTES + 1)] = b""


class PreviewPage(msgspec.Struct):
    stopped: dict[str, str] = {}  # admitted or published versions, each with why
    listed: int = 0  # further files that it stops, which were never admitted
    freed: int = 0  # files that only the present policy stops
    rest: bytes = b""  # the start of the next page, if there is one
