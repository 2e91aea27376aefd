"""Which mirrors are worth a connection in one race, by their hints."""

import math
from collections.abc import Callable, Iterator, Sequence

from msgspec import Struct

from keelmirror.client.selection.endpoints import NEAR, NEIGHBOURS, Endpoint
from keelmirror.wire.hints import Hint

FIRST_WAVE = 8  # the first mirrors in line, which stand in every region
NEAR_AGAIN, AGAIN = 0.25, 2.0  # seconds, at least, before a near one is asked again, and any other
ALL_BUSY_AGAIN = 1.0  # for a download, since every question adds to the work that it waits for
FIRST, LOST = 0.15, 0.35  # seconds of waiting for the first answer, and for the next
BRIEF = 0.07  # and for all, where the caller can do without
RECALL = 0.025  # seconds for which one question serves all downloads, and neighbours come first


class AskHint(Struct):
    place: Endpoint
    over_tcp: bool = False


class Survey:
    """What mirrors say, from now on, about one search. `useful` tells which hints promise help.

    A mirror that answers no datagram is asked over plain TCP. If that fails too it is still tried,
    unless the search is `optional` and several others have answered, or is `repeated` after one
    that tried them all.
    """

    def __init__(
        self,
        places: Sequence[Endpoint],
        useful: Callable[[Hint], bool],
        *,
        optional: bool = False,
        repeated: bool = False,
        hasty: bool = False,
    ) -> None:
        """If it is `hasty` too, one region's answers will do: that may be cut off from the rest."""
        self._hasty, self._nearby_for = hasty, 0.0
        self._recall = 0.0  # for how long what other races have asked counts here too
        self._places, self._useful = places, useful
        self.optional, self._repeated = optional, repeated
        self.began, self._widened = math.inf, 0.0
        self._asked: dict[Endpoint, float] = {}
        self._first_asked: dict[Endpoint, float] = {}
        self._streamed: dict[Endpoint, float] = {}
        self.answers, self._answered = 0, 0.0
        self.promising: set[Endpoint] = set()
        self.futile: set[Endpoint] = set()
        self.busy: set[Endpoint] = set()  # of possible use, but overloaded
        self.silent: dict[Endpoint, float] = {}  # each with when it was first asked
        self.pending = False  # whether answers are still worth waiting for

    def update(self, now: float, *, widely: bool) -> list[AskHint]:
        """Gives the questions that are due. `widely` is all mirrors, and not the first wave."""
        self.began = min(self.began, now)
        if widely:
            self._widened = min(self._widened, now)
        due = self._due(now)
        self._sort(now)
        return due

    def _due(self, now: float) -> list[AskHint]:
        """The longer no new mirror has answered, the more rarely each is asked."""
        age, quiet, due = now - self.began, now - max(self.began, self._answered), []
        all_busy = len(self.busy) == len(self._asked) > 1
        for rank, place in enumerate(self._places[: None if now >= self._widened else FIRST_WAVE]):
            if place.is_far and age < self._nearby_for:
                continue
            is_near = rank < NEAR and not (self._recall and place.is_far)
            again = NEAR_AGAIN if is_near else AGAIN if self._heard(place) else AGAIN / 2
            again = max(again, ALL_BUSY_AGAIN) if all_busy and self._recall else again
            if now - self._asked.get(place, -math.inf) >= max(again, quiet / 3):
                self._asked[place] = now
                self._first_asked.setdefault(place, now)
                if now - place.questioned >= self._recall:
                    due.append(AskHint(place))
        return [*due, *self._due_over_tcp(now, age, quiet)]

    def _due_over_tcp(self, now: float, age: float, quiet: float) -> Iterator[AskHint]:
        """Once for each mirror, and beyond the first wave only if hints are known to get through.
        The near ones that answer so are asked again.
        """
        widely = self.answers and not (self.optional or self._repeated)
        for rank, (place, asked) in enumerate(self._asked.items()):
            if place.answers_udp:
                continue
            if place in self._streamed:
                rested = now - self._streamed[place] >= max(2 * NEAR_AGAIN, quiet / 2)
                due = rank < NEAR and self._heard(place) and rested
            else:
                due = (
                    age >= FIRST if rank < FIRST_WAVE else bool(widely) and now - asked >= 2 * FIRST
                )
            if due:
                self._streamed[place] = now
                if now - place.streamed >= self._recall:
                    yield AskHint(place, over_tcp=True)

    def _heard(self, place: Endpoint) -> Hint | None:
        return place.hint if place.hinted >= self.began - self._recall else None

    def _sort(self, now: float) -> None:
        self.promising, self.futile, self.busy = set(), set(), set()
        silent = self.silent = {}
        for place, asked in self._first_asked.items():
            if not (hint := self._heard(place)):
                silent[place] = asked
            elif not self._useful(hint):
                self.futile.add(place)
            else:
                (self.busy if hint.busy else self.promising).add(place)
        if (answers := len(self._asked) - len(silent)) > self.answers:
            self.answers, self._answered = answers, now
        if enough := self.optional and answers >= NEAR:
            until = self.began + BRIEF
        elif enough := self._hasty and answers > 0 and all(place.is_far for place in silent):
            until = self.began + FIRST
        elif answers:  # on a busy machine they trickle in
            until = min(self._answered + LOST, self.began + AGAIN)
        else:
            until = self.began + FIRST + BRIEF
        self.pending = bool(silent) and now < until
        if enough and not self.pending:
            self.futile.update(silent)
        elif self._repeated and not self.pending:
            self.futile.update({*silent} - {*self._places[:NEAR]})


class LoadSurvey(Survey):
    """For proofs and bytes, which any mirror may have: it only finds out who is overloaded.

    While most of the first wave is, the others are taken to be so too, until they are asked.
    """

    def __init__(self, places: Sequence[Endpoint], now: float) -> None:
        mirrors = [it for it in places if not it.ecosystem]
        near = [it for it in mirrors if not it.is_far][:NEIGHBOURS]  # also those at the line's end
        super().__init__([*dict.fromkeys([*mirrors[:1], *near, *mirrors])], lambda _: True)
        self._widened, self._recall = math.inf, RECALL
        owed = min((it.mute_for(now) for it in near), default=0)  # a hint, since before this job
        self._nearby_for = RECALL - owed if sum(not it.is_far for it in self._places) > 1 else 0

    def _sort(self, now: float) -> None:
        super()._sort(now)
        others = self._places[FIRST_WAVE:]
        self.promising.difference_update(others)  # they keep their place in line
        self.pending &= now < self.began + BRIEF
        if len(self.busy) >= NEAR and now < self._widened + AGAIN:
            self.busy.update(place for place in others if not self._heard(place))
