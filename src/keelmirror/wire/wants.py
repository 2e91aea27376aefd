"""What is said to an intake node: by clients through a mirror, and by its operator."""

from typing import Annotated, Literal

import msgspec

from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import Packed
from keelmirror.wire import frames
from keelmirror.wire.messages import Batch
from keelmirror.wire.writes import OUTCOME, WORKING

WANT = "/v1/want"  # Want; frames: WORKING... while it makes progress, OUTCOME with Brought, END
REVIEW = "/v1/review"  # GET; Review. A POST dismisses the alerts as well

ANSWER_FRAMES = {WORKING: 0, OUTCOME: 4 << 20, frames.END: 0}
Why = Annotated[str, msgspec.Meta(max_length=1000)]


class Want(Packed, frozen=True):
    """Package URLs. A project is to be listed; a release or a file is to be admitted."""

    targets: Batch[str]


class Miss(Packed, frozen=True):
    position: Count
    kind: Literal["absent", "failed"]  # absent: not upstream, or not to be taken from there
    why: Why


class Brought(Packed, frozen=True):
    """Only a hint of when to look again. What came is proved like anything else."""

    index: Count
    misses: Batch[Miss]


class Review(Packed, frozen=True):
    alerts: list[str]
