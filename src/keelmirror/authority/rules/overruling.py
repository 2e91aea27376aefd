"""Telling what a person has overruled of an advisory from what its record has come to name."""

from collections.abc import Callable
from functools import cache
from typing import Any

from keelmirror.verify.leaves import EVERYTHING, Hold, Range

Order = Callable[[str], Any | None]  # None for what cannot be compared
Scope = tuple[tuple[str, ...], tuple[Range, ...]]  # versions and ranges
MAX_COMPARISONS = 100_000  # beyond which only what is unchanged stays overruled


def split(
    ended: Hold, versions: tuple[str, ...], ranges: tuple[Range, ...], order: Order
) -> tuple[Scope, Scope]:
    """What an ended hold had of these, and the rest. Whatever is in doubt belongs to the rest.

    So does a newly listed version: a range around it may have got its end after the decision.
    """
    shown = {*ended.versions, *ended.ranges}
    if not shown and EVERYTHING in ranges:  # format 2 did not keep the versions
        return (versions, ranges), ((), ())
    old_ranges = [it for it in ranges if it in shown]
    new_ranges = [it for it in ranges if it not in shown]
    new_versions = [it for it in versions if it not in shown]
    order, cost = cache(order), len(ended.ranges) * len(new_ranges)
    for span in ended.ranges if cost <= MAX_COMPARISONS else ():
        parts = [_cut(it, span, order) for it in new_ranges]
        old_ranges += [inside for inside, _ in parts if inside]
        new_ranges = [it for _, outside in parts for it in outside]
    old = tuple(it for it in versions if it in shown), tuple(dict.fromkeys(old_ranges))
    return old, (tuple(new_versions), tuple(new_ranges))


def _cut(new: Range, old: Range, order: Order) -> tuple[Range | None, list[Range]]:
    """The part of a range that lies within another, and the parts outside it.

    No range starts just after a version, so one that ends the old range is in both.
    """
    bounds = filter(None, (new.start, new.end, old.start, old.end))
    if new == EVERYTHING or any(order(it) is None for it in bounds):
        return None, [new]

    def start(span: Range) -> tuple[Any, ...]:
        return (1, order(span.start), False) if span.start else (0,)

    def end(span: Range) -> tuple[Any, ...]:
        return (1, order(span.end), span.inclusive) if span.end else (2,)

    later, earlier = max(new, old, key=start), min(new, old, key=end)
    if start(later) >= end(earlier):
        return None, [new]
    before = [Range(new.start, old.start)] if later is not new else []
    after = [Range(old.end, new.end, new.inclusive)] if earlier is not new else []
    return Range(later.start, earlier.end, earlier.inclusive), before + after
