"""What is asked of nodes during an incident: who fetched a file, who changed what, and why
something is stopped.
"""

import time
from collections.abc import Iterable, Mapping
from typing import Annotated, Literal

import msgspec

from keelmirror.verify.leaves import KEY_BYTES, Hold, HoldSource, Range, State
from keelmirror.wire.messages import Batch

WHO = "/v1/who"  # Who, to a mirror; Fetchers
LOG = "/v1/log"  # LogAsk; LogPage
STOPS = "/v1/stops"  # StopsAsk, to a replica; StopsPage
BUNDLERS = "/v1/bundlers"  # Who, to a replica; Bundlers
MEMBERS = "/v1/mirrors"  # GET; the mirrors that this node knows of, as a list of Peer
WHOAMI = "/v1/whoami"  # GET; the name of the token, as text
MACHINE_HEADER = "Keel-Machine"  # on the GET of a blob: Ask.machine, percent-encoded

MAX_FETCHES = 200_000
MAX_EVENTS = 1000
SPELLED_OUT = 5  # of a hold's versions and ranges
ACTIONS = (
    "publish",
    "admit",
    "login",
    "revoke",
    "hold",
    "release",
    "warn",
    "waive",
    "delete",
    "undelete",
    "claim",
    "tag",
    "deprecate",
    "set",
    "repair",
)
Action = Annotated[str, msgspec.Meta(pattern=r"\A[a-z]{1,20}\Z")]
Position = Annotated[bytes, msgspec.Meta(max_length=12)]


def utc(seconds: float) -> str:
    """A time that may come from a node, and so be absurd."""
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(min(max(seconds, 0), 1 << 37)))


class Who(msgspec.Struct, frozen=True):
    targets: Batch[str]
    since: int = 0  # like all times here, in seconds since 1970
    ago: int = 0  # the same as an age in seconds, if it was given as one


class Fetch(msgspec.Struct, array_like=True, gc=False):
    """All the times that one machine was sent one file."""

    machine: str  # its own word
    address: str
    token: str  # the name of the token that it showed
    digest: bytes
    first: int
    last: int
    times: int = 1


class Fetchers(msgspec.Struct):
    since: int  # where this mirror's access log begins
    fetches: list[Fetch] = []
    gaps: list[str] = []  # why fetches since then may be missing
    files: dict[bytes, str] = {}  # a package URL for each digest among the fetches
    unlisted: list[str] = []  # targets that this mirror's catalog does not have
    removed: dict[str, int] = {}  # mirrors that may have sent them, each with when it was removed


class Bundlers(msgspec.Struct):
    """The files that carry a copy of some targets inside them. `Who` asks for them."""

    found: dict[str, list[str]] = {}  # by target, as package URLs
    gaps: list[str] = []  # why there may be others


class LogAsk(msgspec.Struct, frozen=True):
    targets: Batch[str] = []
    actions: Annotated[list[Action], msgspec.Meta(max_length=20)] = []
    who: str = ""
    since: int = 0
    until: int = 0
    limit: int = MAX_EVENTS
    subjects: int | None = None  # the most to name for each event
    before: Position = b""  # the `rest` of the page before
    now: int = 0  # the asker's clock, if `since` or `until` was worked out from an age
    ages: tuple[bool, bool] = (False, False)  # which of the two were


class Event(msgspec.Struct):
    """What one write did in one version."""

    version: int
    time: int
    who: str  # the name of its token
    action: str
    detail: str
    count: int  # of its subjects
    subjects: list[str]  # package URLs, digests or settings


class LogPage(msgspec.Struct):
    version: int  # of the catalog that was read
    events: list[Event]  # newest first
    rest: bytes = b""  # where to go on, unless this is the end


class StopsAsk(msgspec.Struct, frozen=True):
    target: str = ""  # without one: all holds, and no revocations
    start: Annotated[bytes, msgspec.Meta(max_length=KEY_BYTES)] = b""  # the last page's `rest`


# settled: an advisory that only names versions, each of which has been revoked or overruled.
Standing = Literal["revoked", "held", "warning", "settled", "overruled"]


class Finding(msgspec.Struct, array_like=True, gc=False):
    """A revocation or a hold, and what it stops of the target that was asked about."""

    target: str  # what it is on
    standing: Standing
    hold: Hold  # a revocation has only its reason
    admitted: int = 0  # files that it holds, and that would install otherwise
    # What an advisory holds that is not revoked, each with whether it has admitted files:
    versions: dict[str, bool] = {}
    files: dict[str, bool] = {}  # as package URLs, where that is not all of their version
    source: str = ""  # the named upstream of its project, which may only share a public name

    @property
    def scope(self) -> str:
        if self.target.startswith("sha256:"):
            return "bytes"
        if "?" in self.target:
            return "file"
        if self.hold.whole:
            return "version" if "@" in self.target else "project"
        return "range" if self.hold.ranges else "version"

    @property
    def extent(self) -> str:
        """Its scope in words."""
        hold = self.hold
        total = len(hold.ranges) + len(hold.versions)
        if hold.whole:
            return f"the bytes of {hold.via}" if hold.via else _WHOLE[self.scope]
        parts = [*map(_range, hold.ranges[:SPELLED_OUT]), *hold.versions[:SPELLED_OUT]]
        rest = f" and {total - SPELLED_OUT:,} more" * (total > SPELLED_OUT)
        noun = "versions" if hold.ranges or total > 1 else "version"
        return f"{noun} {', '.join(parts[:SPELLED_OUT])}{rest}"

    @property
    def owner(self) -> str:
        """Its source in words."""
        others = {HoldSource.PERSON: "a person", HoldSource.REMOVAL: "removal from upstream"}
        others[HoldSource.POLICY] = "the policy"
        return others.get(self.hold.source) or f"advisory {self.hold.id}"


_WHOLE = {
    "project": "whole project",
    "version": "whole version",
    "file": "one file",
    "bytes": "bytes",
}


def _range(span: Range) -> str:
    end = span.end and f"{'<=' if span.inclusive else '<'}{span.end}"
    return f"{span.start and '>=' + span.start} {end}".strip() or "all"


def counts_by_source(counts: Mapping[HoldSource, int]) -> dict[str, int]:
    """The policy's is there only while it holds something."""
    shown = (it for it in HoldSource if counts[it] or it is not HoldSource.POLICY)
    return {it.name.lower(): counts[it] for it in shown}


def merged(findings: Iterable[Finding]) -> list[Finding]:
    """Each stop once. It is found again for each target or file that it covers."""
    found: dict[tuple[str, bool, Hold], Finding] = {}
    for it in findings:
        if old := found.get(key := (it.target, it.standing == "revoked", it.hold)):
            versions, files = old.versions | it.versions, old.files | it.files
            admitted = max(old.admitted, it.admitted, sum(versions.values()), sum(files.values()))
            standing = old.standing if it.standing == "settled" else it.standing
            found[key] = Finding(it.target, standing, it.hold, admitted, versions, files, it.source)
        else:
            found[key] = it
    return list(found.values())


class Summary(msgspec.Struct):
    """The verdict on a target."""

    state: State
    reason: str
    partly: bool  # some of it is stopped, and some is not
    bundled: str = ""  # the stopped package in it, if that alone stops it
    spellings: dict[str, str] = {}  # what else it may have meant, and the state of each
    builds: list[str] = []  # the targets that a stop of a snapshot stands for

    @property
    def text(self) -> str:
        if self.bundled and not self.partly:
            return "refused"
        words = {State.SEEN: "not admitted yet", State.UNLISTED: "not in the catalog"}
        return "partly stopped" if self.partly else words.get(self.state, self.state.name.lower())


class StopsPage(msgspec.Struct):
    version: int  # of the catalog that was read
    findings: list[Finding]
    rest: bytes = b""  # where to go on, unless this is the end
    summary: Summary | None = None  # of the target, in its first page
