"""Adding to an advisory's hold without ending any part of it."""

from collections.abc import Sequence
from functools import reduce

from msgspec.structs import replace

from keelmirror.verify.leaves import EVERYTHING, Hold
from keelmirror.wire.writes import Advise, DatedAdvise


def joined(op: Advise, earlier: Advise | Hold) -> Advise:
    """An op that holds what an earlier one or a hold does as well, and keeps its reason."""
    ranges = earlier.ranges or (
        () if earlier.versions or isinstance(earlier, Advise) else (EVERYTHING,)
    )
    return replace(
        op,
        reason=earlier.reason,
        versions=tuple(dict.fromkeys((*earlier.versions, *op.versions))),
        ranges=tuple(dict.fromkeys((*ranges, *op.ranges))),
    )


def sparing_later(op: Advise, holds: Sequence[Hold]) -> Advise:
    """Holds that have changed since the op's feeds were read may come from a newer record."""
    is_late = isinstance(op, DatedAdvise) and any(it.since > op.seen for it in holds)
    return reduce(joined, holds, op) if is_late else op
