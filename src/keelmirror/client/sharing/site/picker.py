"""Which chunk to ask which peer for. No I/O. A set of chunks is an integer, with a bit for each."""

import random
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice

from keelmirror.wire.site import MOST_LACKS, SPAN_CHUNKS

FIRST_PARENTS = 4  # that it asks for at once. Those who come later add about as many
PARENTS, MOST_PARENTS = 8, 16  # that it goes on looking for, and that it takes if they offer
REQUESTS = 4  # under way in all, if it has fewer parents than that
WINDOW = 32  # of the earliest chunks, among which it takes the rarest: readers want them in order
# A chunk is late after all of these: seconds, spans from the mirrors, and chunks from other peers.
SLOW_SECONDS, SLOW_SPANS, SLOW_TIMES = 0.25, 2, 3
# For the same span to come in sight: with nothing else to do, and in any case.
STUCK_SECONDS, GAP_SECONDS = 1.0, 4.0
IN_ORDER_SECONDS = 1.0  # for which the first missing chunk may be passed over, while readers wait


def numbers(chunks: int) -> Iterator[int]:
    while chunks:
        yield (lowest := chunks & -chunks).bit_length() - 1
        chunks ^= lowest


def chunks_of(span: int) -> int:
    return ((1 << SPAN_CHUNKS) - 1) << span * SPAN_CHUNKS


@dataclass(eq=False, slots=True)
class Parent:
    """A peer that this machine reads from."""

    has: int = 0
    asked: list[int] = field(default_factory=list)  # in order
    since: float = 0  # from when the first of those counts
    took: float = 0  # seconds, for its last chunk


class Picker:
    def __init__(self, count: int, draw: random.Random | None = None) -> None:
        self.missing = (1 << count) - 1
        self.leased = 0  # on their way from a mirror
        self.parents: list[Parent] = []
        self.span_seconds = 0.0  # that the mirrors take, if that is known
        self._usual = 0.0  # seconds that a chunk has lately taken
        self._awaited, self._awaited_since = list[int](), 0.0
        self._delivered = float("-inf")
        self._first, self._first_since = 0, 0.0  # of those that are missing
        self._draw = draw or random.Random()

    def _limit(self) -> float:
        """Where many parents are all slow, the cause is more likely this machine."""
        among_others = SLOW_TIMES * self._usual if len(self.parents) >= FIRST_PARENTS else 0
        return max(SLOW_SECONDS, SLOW_SPANS * (self.span_seconds or 1), among_others)

    def brisk(self, now: float) -> list[Parent]:
        """The parents that it counts on. What the others owe is asked for elsewhere too."""
        limit = self._limit()
        return [
            it
            for it in self.parents
            if it.took < limit and not (it.asked and now - it.since >= limit)
        ]

    def pick(self, parent: Parent, now: float) -> int | None:
        """The next chunk to ask a parent for, if any."""
        if (first := self.missing & -self.missing) != self._first:
            self._first, self._first_since = first, now
        useful = parent.has & self.missing & ~self.leased
        if not useful or len(parent.asked) >= max(1, REQUESTS // len(self.parents)):
            return None
        brisk = self.brisk(now)
        for each in brisk if parent in brisk else self.parents:
            for number in each.asked:
                useful &= ~(1 << number)
        if not useful:
            return None

        def rarity(number: int) -> float:
            return sum(it.has >> number & 1 for it in brisk) + self._draw.random()

        earliest = [*islice(numbers(useful), WINDOW)]
        is_left_behind = earliest[-1] - earliest[0] > 4 * WINDOW
        is_awaited = useful & first and now - self._first_since >= IN_ORDER_SECONDS
        number = earliest[0] if is_left_behind or is_awaited else min(earliest, key=rarity)
        parent.since = parent.since if parent.asked else now
        parent.asked.append(number)
        return number

    def delivered(self, parent: Parent, now: float) -> None:
        """The first that it was asked for."""
        self.got(parent.asked.pop(0))
        parent.took, parent.since = now - parent.since, now
        self._delivered = now
        self._usual += (parent.took - self._usual) / 8

    def got(self, number: int) -> None:
        self.missing &= ~(1 << number)

    def is_idle(self, now: float) -> bool:
        return not any(parent.asked for parent in self.brisk(now))

    def is_stuck(self, now: float) -> bool:
        """Whether its peers have stopped bringing anything."""
        return self.is_idle(now) and now - self._delivered >= STUCK_SECONDS

    def has_gap(self, now: float) -> bool:
        """Whether the first span that it lacks may be lost to the site. Call it often."""
        if (first := self.lacks(now, 1)) != self._awaited:
            self._awaited, self._awaited_since = first, now
        patience = STUCK_SECONDS if self.is_idle(now) else GAP_SECONDS
        return bool(first) and (now - self._awaited_since >= patience or not self.parents)

    def lacks(self, now: float, most: int = MOST_LACKS) -> list[int]:
        """The first spans with a chunk that is nowhere in sight."""
        unseen, spans = self.missing & ~self.leased, list[int]()
        for parent in self.brisk(now):
            unseen &= ~parent.has
        while unseen and len(spans) < most:
            spans.append(span := next(numbers(unseen)) // SPAN_CHUNKS)
            unseen &= ~chunks_of(span)
        return spans
