"""Adding to an advisory's hold without ending any part of it."""

from collections.abc import Sequence
from functools import reduce

from msgspec.structs import replace

from keelmirror.verify.leaves import EVERYTHING, Hold, Project
from keelmirror.wire.writes import Advise, AdviseFromRecords, DatedAdvise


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
    return reduce(joined, holds, op) if is_late or is_outdated(op, holds) else op


def is_outdated(op: Advise, holds: Sequence[Hold]) -> bool:
    """Whether some feed has given a newer record for these holds than it has for the op."""
    dates = dict(op.dates) if isinstance(op, AdviseFromRecords) else {}
    return any(dates.get(feed, at) < at for hold in holds for feed, at in hold.dates)


def latest_dates(op: Advise, holds: Sequence[Hold]) -> tuple[tuple[int, int], ...]:
    own = op.dates if isinstance(op, AdviseFromRecords) else ()
    return tuple(dict(sorted([*own, *(it for hold in holds for it in hold.dates)])).items())


def undated(project: Project) -> set[Hold]:
    return {replace(it, dates=()) for it in project.holds}
