"""The install policy, its waivers, and what the leader is asked about them."""

from functools import lru_cache
from typing import Annotated, Literal

import msgspec

from keelmirror.verify.leaves import KEY_BYTES

POLICY = "/v1/policy"  # GET, of the leader; PolicyState
PREVIEW = "/v1/policy/preview"  # PreviewAsk, to the leader; PreviewPage
APPLIED_SETTING = "policy", "rules"
# The ids of its holds. That of a severity goes on with a space and the advisory's.
AGE, SEVERITY, LICENSE, UNREAD = "min-age", "deny-severity", "deny-licenses", "unread"
MAX_SECONDS = 100 * 365 * 86400

Severity = Literal["low", "medium", "high", "critical"]
Seconds = Annotated[int, msgspec.Meta(ge=0, le=MAX_SECONDS)]
SpdxId = Annotated[str, msgspec.Meta(max_length=200)]


class Policy(msgspec.Struct, frozen=True, rename="kebab", forbid_unknown_fields=True):
    min_age: Seconds = 0
    deny_severity: Severity | None = None
    deny_licenses: Annotated[tuple[SpdxId, ...], msgspec.Meta(max_length=2000)] = ()
    grace: Seconds = 7 * 86400

    @property
    def has_rules(self) -> bool:
        return bool(self.min_age or self.deny_severity or self.deny_licenses)


class Applied(msgspec.Struct, frozen=True):
    policy: Policy = Policy()
    version: int = 0  # of the catalog, in which its `deny-severity` last changed
    licenses_version: int = 0  # and its `deny-licenses`


@lru_cache(4)
def decode_applied(setting: bytes | None) -> Applied:
    return msgspec.json.decode(setting or b"{}", type=Applied)


class Waiver(msgspec.Struct, frozen=True):
    target: str
    reason: str
    until: int  # seconds since 1970
    version: int  # of the catalog. It covers no objection that has come later
    given: int = 0  # when, in seconds since 1970


class PolicyState(msgspec.Struct, frozen=True):
    policy: Policy
    waivers: list[Waiver]
    judged: float  # the share of the catalog that has been judged by this policy
    unread: int  # files that are held until their licence can be read
    version: int
    index: int  # a beat at or above this has all that
    has_read_feed: bool = True  # whether intake ever has


class PreviewAsk(msgspec.Struct, frozen=True):
    policy: Policy
    start: Annotated[bytes, msgspec.Meta(max_length=KEY_BYTES + 1)] = b""


class PreviewPage(msgspec.Struct):
    stopped: dict[str, str] = {}  # admitted or published versions, each with why
    listed: int = 0  # further files that it stops, which were never admitted
    freed: int = 0  # files that only the present policy stops
    unlicensed: int = 0  # files that pass `deny-licenses` since they state none that is known
    rest: bytes = b""  # the start of the next page, if there is one
