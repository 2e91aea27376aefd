"""What is said to an intake node: by clients through a mirror, and by its operator."""

from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import Packed
from keelmirror.verify.seals import Seal
from keelmirror.wire import frames
from keelmirror.wire.messages import Batch, encode
from keelmirror.wire.writes import OUTCOME, WORKING

WANT = "/v1/want"  # Want; frames: WORKING... while it makes progress, OUTCOME with Brought, END
DIGESTS = "/v1/digests"  # Want of listed files, to intake; nothing, once it has hashed them
REVIEW = "/v1/review"  # GET; Review. A POST of a Permit dismisses the alerts as well
PERMIT = "/v1/permit"  # GET, of a replica; Permit

AT_DEFAULT = "-"  # a Want's source, for the default upstream or its public registry
IF_PUBLIC = "if-public:"  # before a project: list it only if the default upstream's list has it
UNDECIDED = "two upstreams differ: "  # begins the `why` of a miss that the operator has to settle
NOT_COMPARED = "two upstreams are not compared: "  # begins one for a comparison that has failed
COMPARING = f"{NOT_COMPARED}the default upstream has not answered yet"  # so ask again
UNFINISHED = f"{NOT_COMPARED}intake has not finished comparing them"  # as the catalog says
NEXT_STEP = "; next: "  # within any `why`
MAYBE_ELSEWHERE = "check the name; if only"  # begins a next step that installers' users are shown
NO_NAME_LIST = "upstream has no list of its names"  # the `why` of a miss, for IF_PUBLIC
OTHER_BYTES = "upstream has other bytes under that name"  # the `why` of a miss, for a condition
MIN_AGE = "minimum age"  # in the `why` of a miss, for a file that upstream has and this keeps out
START_BYTES = 8  # of a hash in a condition, which only decides on an admission

ANSWER_FRAMES = {WORKING: 0, OUTCOME: 4 << 20, frames.END: 0}
Why = Annotated[str, msgspec.Meta(max_length=1000)]


class Condition(Packed, frozen=True):
    """What a file must be like to be admitted. An admission ties its name to that upstream."""

    hashes: tuple[
        tuple[str, bytes], ...
    ] = ()  # hashlib's names, and starts of digests. One will do
    # The starts of the SHA-256 of files that it has inside. One that comes with a path may be
    # missing, if that path is.
    members: tuple[tuple[bytes, str], ...] = ()

    @staticmethod
    def locked(hashes: Iterable[tuple[str, bytes]]) -> "Condition | None":
        starts = sorted({(name, digest[:START_BYTES]) for name, digest in hashes})
        return Condition(tuple(starts)) if starts else None


ONLY_HASH = Condition((("none", b""),))  # which no file meets, so that only its digest is listed


class Want(Packed, frozen=True):
    """Package URLs. A project is to be listed or looked at again; a release or a file, admitted."""

    targets: Batch[str]
    source: str = ""  # the upstream at which an installer has asked for projects that are listed
    version: Count = 0  # of the catalog that lacks them. Intake judges by none that is older
    only_if: Annotated[bytes, msgspec.Meta(max_length=32)] = b""  # admit no other SHA-256
    conditions: dict[int, Condition] = {}  # by position. A node of 0.6.0 passes over them


class Permit(Packed, frozen=True):
    """A replica's word that it was shown a whole token that may revoke.

    Intake is shown only the auditing form, which mirrors see too.
    """

    key: bytes
    signature: bytes

    @staticmethod
    def subject(token_id: str) -> bytes:
        return b"keel-permit-1" + token_id.encode()


class Miss(Packed, frozen=True):
    position: Count
    kind: Literal["absent", "failed"]  # absent: not upstream, or not to be taken from there
    why: Why


class Brought(Packed, frozen=True):
    """What came is proved like anything else, so only the misses need intake's signature."""

    index: Count  # of a beat at which to look again
    misses: Batch[Miss]
    seal: Seal | None = None
    unrefreshed: Count = 0  # listed projects at which it could not look, so another node may


def subject_of(want: Want, misses: list[Miss]) -> bytes:
    return b"misses" + encode((want.targets, misses))


class Review(Packed, frozen=True):
    alerts: list[str]
    min_ages: dict[str, float] = {}  # in seconds, by ecosystem, where intake has one
