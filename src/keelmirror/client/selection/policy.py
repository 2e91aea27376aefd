"""Where a job is tried next, and when: events in, effects out, and no clock or socket.

A place that lies, fails or stalls costs a turn and nothing more. The first trouble starts a
`survey`. The place that is then expected to finish soonest is the rival, and gets an attempt once
it should beat all that are running, if the `budget` allows. Before a refusal, all are tried.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence

from msgspec import Struct

from keelmirror.client.selection import budget
from keelmirror.client.selection.budget import FIRST_PLACES
from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.estimates import (
    CROWD,
    CROWDED,
    GRACE,
    OPENING_GRACE,
    SETUP,
    Estimates,
)
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.selection.outcomes import SILENCE, Outcomes, retry_after
from keelmirror.client.selection.progress import PATIENCE, PROMPT, Progress
from keelmirror.client.selection.survey import BRIEF, AskHint, Survey

LOOK, TICK = 0.005, 0.25  # the shortest time between two looks, and the longest
STARVED = 0.1  # a look this late stops hedges for a second, and one half as late for a quarter
WAKING = 2.0  # after its first answer, for a mirror that was paused to get a new beat
SURVEY_SHARE = 0.3  # of the timeout without progress, after which all mirrors are asked for hints
UNSURE = 2.5  # seconds of silence before a redial, if nothing else points to a dead connection
TRICKLE = 2 << 10  # bytes a second, below which a stream is no reason to pass over others


class Received(Struct):
    """Since the look before, which was `late` by this process's own fault."""

    attempt: Attempt
    size: int
    late: float


class Answered(Struct):
    attempt: Attempt


class Probed(Struct):
    """The first mirror to pass a health check, if any."""

    place: Endpoint | None


class Ended(Struct):
    attempt: Attempt
    error: BaseException | None
    is_cancelled: bool
    is_done: bool  # the job


class Look(Struct):
    progress: int
    bytes_left: int
    late: float
    core_wait: float = 0  # since the look before


class Done(Struct):
    """The job is, perhaps by another's work."""


class Start(Struct):
    attempt: Attempt
    is_late: bool  # a mirror serves hedges, retries and other regions' machines last


class Cancel(Struct):
    attempt: Attempt


class Probe(Struct):
    places: list[Endpoint]


class Linger(Struct):
    """Let it read on after the job."""

    attempt: Attempt


class Wait(Struct):
    """Look again then, or when an attempt ends. A look that says no such thing gives the job up."""

    seconds: float


Event = Received | Answered | Probed | Ended | Look | Done
Effect = Start | Cancel | Probe | Linger | Wait | AskHint


class Limits(Struct):
    timeout: float
    rounds: float = math.inf  # of asking every place
    hopeless_after: float = math.inf  # seconds, once all places have had their say
    has_hope: Callable[[], bool] = bool  # while so, only the timeout ends it


class Policy:
    """One job's. It reads only the job's constants, and notes what it learns in the places."""

    def __init__(
        self,
        job: Job,
        places: Sequence[Endpoint],
        limits: Limits,
        estimates: Estimates,
        survey: Survey,
        progress: Progress,
        outcomes: Outcomes,
        draw: Callable[[], float],
        now: float,
    ) -> None:
        self._job, self._places, self._limits, self._draw = job, places, limits, draw
        self._estimates, self._survey, self._progress = estimates, survey, progress
        self._outcomes, self._running = outcomes, outcomes.running
        self.is_troubled = self._has_winner = False
        self._effects: list[Effect] = []
        self._pending = False  # no attempt starts, since a better place may soon be known
        self._has_probed = self._is_probing = False
        self._found: Endpoint | None = None
        self._given_up: list[Attempt] = []  # once, in a crowd. Their places count as untried
        self._again: dict[Endpoint, float] = {}  # from when each may be asked again
        self._tries: Counter[Endpoint] = Counter()
        self._prompt: set[Endpoint] = set()  # whose last answer came at once, and was not "busy"
        self._repeats = self._left = 0
        self._most_answers, self._newly_answered = 0, -math.inf
        self._now = self._started = self._launched = self._ticked = self._looked = now
        self._age = self._age_at_launch = 0.0  # less this process's waits for a core

    def step(self, event: Event, now: float) -> list[Effect]:
        self._now, self._effects = now, []
        match event:
            case Received(attempt, size, late):
                self._receive(attempt, size, late)
            case Answered(attempt):  # one answer from a place is enough
                self._effects += map(Cancel, self._unanswered(attempt.place))
            case Probed(place):
                self._is_probing, self._found = False, place
            case Ended(attempt, error, is_cancelled, is_done):
                self._end(attempt, error, is_cancelled, is_done)
            case Look(progress, left, late, core_wait):
                self._look(progress, left, late, core_wait)
            case Done():
                self._finish()
        return self._effects

    def _receive(self, attempt: Attempt, size: int, late: float) -> None:
        attempt.place.note_bytes(size, attempt.started, late, now := self._now)
        attempt.heard, attempt.recent = now, attempt.recent + size
        if now - attempt.started > PROMPT:  # or a liar's quick answers would add up
            self._progress.note_bytes(size, self._job.step_bytes, now)

    def _look(self, progress: int, left: int, late: float, core_wait: float) -> None:
        now, self._left = self._now, left if self._job.resumes else self._job.step_bytes
        self._age += now - self._looked - core_wait
        self._looked, seconds = now, self._progress.seconds_left(progress, late, core_wait, now)
        if late > SETUP:
            starved = now + min(late / STARVED, 1) ** 2
            self._estimates.starved_until = max(self._estimates.starved_until, starved)
        for attempt in self._running:
            self._watch(attempt, late, core_wait)
        if self.is_troubled and self._tries:
            self._follow_hints()
        if seconds <= 0 or self._is_spent() or self._is_hopeless():
            return
        if now - self._ticked >= TICK:
            self._keep_fastest()
        if not self._pending:
            self._launch()
        since = max(self._launched, self._survey.began if self._pending else 0)
        self._effects.append(Wait(min(max(LOOK, (now - since) / 8), TICK, seconds)))

    def _watch(self, attempt: Attempt, late: float, core_wait: float) -> None:
        now, estimates = self._now, self._estimates
        is_own = now - attempt.started < PATIENCE and late > (SETUP if attempt.stream else LOOK)
        attempt.heard = min(now, attempt.heard + (late if is_own else core_wait))
        is_slow = estimates.is_slow(self._job, self._left, attempt, None, now)
        self.is_troubled |= is_slow or estimates.is_quiet(attempt, now)
        grace = estimates.grace(attempt, now)
        if is_slow or (now - attempt.heard >= grace and attempt.place.mute_for(now) < grace / 2):
            since = attempt.started if is_slow or attempt.is_opening else attempt.heard
            estimates.note_lost(attempt.place, now - since, now)

    def _keep_fastest(self) -> None:
        """A later attempt has to be twice as fast. One that waits takes nothing from the link."""
        now, running = self._now, self._running
        seconds, self._ticked = now - self._ticked, now
        self._progress.is_flowing = any(it.recent >= TRICKLE * seconds for it in running)
        if self._progress.is_flowing and len(running) > 1:
            speeds = [it.recent / max(1, it.left(self._job, self._left)) for it in running]
            best = running[max(range(len(running)), key=lambda at: speeds[at] / (1 + bool(at)))]
            if best is running[-1] or now >= self._estimates.opened(running[-1]) + TICK:
                losers = (it for it in running if it.recent or now - it.started >= PATIENCE)
                for loser in (it for it in losers if it is not best):
                    self._estimates.note_lost(loser.place, now - loser.started, now)
                    self._effects.append(Cancel(loser))
        for attempt in running:
            attempt.recent = 0

    def _share_in_vain(self) -> float:
        """Of the timeout, in which nothing has come."""
        waited = self._progress.waited(self._now)
        is_brief = waited < PATIENCE and self._outcomes.answers() >= FIRST_PLACES
        if self._survey.optional or self._progress.is_flowing or is_brief:
            return 0
        return waited / self._limits.timeout

    # Choosing.

    def _follow_hints(self) -> None:
        survey, now, outcomes = self._survey, self._now, self._outcomes
        is_late = self._progress.waited(now) >= SURVEY_SHARE * self._limits.timeout
        self._effects += survey.update(now, widely=is_late or len(self._tries) >= FIRST_PLACES)
        untried = [it for it in self._places if it not in self._tries]
        if spared := survey.busy | survey.futile:
            allowed = budget.busy_places(self._share_in_vain(), len(survey.busy))
            allowed -= len(survey.busy & outcomes.queued_at())
            busy = [it for it in untried if it in survey.busy][: max(0, allowed)]
            untried = [*(it for it in untried if it not in spared), *busy]
        # Another of this client's jobs may have found a good one meanwhile.
        known = [it for it in untried if it.hinted or it.delivered > self._started]
        ready = [it for it in known if self._is_ready(it) or it.delivered > self._started]
        awaited = [it for it, asked in survey.silent.items() if now - asked < GRACE]
        host = None
        if any(it.place.load() >= CROWDED for it in self._running):
            # Each machine of a crowd takes the first other region in its own line, since all
            # would find the same one best. So more of them leave, the longer the wait here.
            host = next((it for it in untried if it.is_far and it in (*ready, *awaited)), None)
            ready = [it for it in ready if it is host or not it.is_far]
            awaited = [it for it in awaited if it is host or not it.is_far]
        best = min(ready, key=self._rank, default=None)
        outcomes.untried = [best, *(it for it in untried if it is not best)] if best else untried
        self._pending = survey.pending or (best is None and host in awaited)
        if best and self._is_ready(best):
            cost = self._rank(best)[1] - SETUP
            self._pending = any(self._at_best(it) < cost for it in awaited if it not in self._tries)

    def _is_ready(self, place: Endpoint) -> bool:
        """By its hint. A neighbour that is busy for a moment is quicker than another region."""
        if place in self._survey.busy and not place.is_far and place.load() < CROWD:
            return not any(it.place.is_busy(self._now) for it in self._running)
        return place in self._survey.promising

    def _at_best(self, place: Endpoint) -> float:
        """One that has yet to answer is at least as far away as its silence is long."""
        setup = self._estimates.setup(self._left, self._now - self._survey.silent[place])
        return setup + self._left / self._pace() + self._estimates.risk(place, self._now)

    def _pace(self) -> float:
        first = self._running[0].place if self._running else self._places[0]
        return self._estimates.idle_pace(first)

    def _rank(self, place: Endpoint) -> tuple[bool, float]:
        estimates, risk = self._estimates, self._estimates.risk(place, self._now)
        is_proven = place.delivered > self._started and not risk
        if not (estimates.eager or place.is_far):
            return not is_proven, risk
        return not is_proven, estimates.fresh(self._job, self._left, place, self._pace()) + risk

    def _launch(self) -> None:
        now, untried = self._now, self._outcomes.untried
        if not self._tries and untried:
            self._start(self._estimates.first(self._job, untried, now))
            return
        if (share := self._share_in_vain()) >= budget.LATE_SHARE:
            for place in list(untried):
                if place in self._survey.busy or len(self._tries) < budget.last_resort(share):
                    self._start(place)
            self._leave_queues()
        # One at a time at first, since each place that does deliver sends everything.
        is_receiving = any(it.counted and now - it.heard < TICK for it in self._running)
        while len(self._prompt) >= FIRST_PLACES and not is_receiving and self._may_widen():
            self._start(untried[0])
        rival = untried[0] if self._may_widen() else self._to_repeat()
        if rival and self._is_worth_trying(rival) and (rival := self._probed(rival, is_receiving)):
            if rival in self._survey.promising and not self._given_up:
                crowd = max(CROWDED, 2 * rival.load())  # in which two attempts would delay others
                job, left = self._job, self._left
                early = (it for it in self._running if 2 * it.left(job, left) >= left)
                self._given_up = [it for it in early if it.place.load() >= crowd]
                self._effects += map(Cancel, self._given_up)
            self._start(rival)

    def _probed(self, rival: Endpoint, is_receiving: bool) -> Endpoint | None:
        """Where no hint has ever got through, one round of health checks picks the next mirror."""
        outcomes = self._outcomes
        is_blind = len(outcomes.untried) > 2 and not any(it.hint for it in self._places)
        has_failed = self._running or len(outcomes.results) > 1  # perhaps the whole region has
        if is_blind and has_failed and not (self._has_probed or outcomes.answers() or is_receiving):
            self._has_probed = self._is_probing = True
            self._effects.append(Probe(outcomes.untried))
        if self._is_probing:
            return None
        return self._found if self._found in outcomes.untried else rival

    def _is_worth_trying(self, rival: Endpoint) -> bool:
        job, left, now, estimates = self._job, self._left, self._now, self._estimates
        is_starved = now < estimates.starved_until and self._age < self._age_at_launch + PATIENCE
        if self._running and is_starved:
            return False
        is_redial = any(it.place is rival for it in self._running)
        is_ready = self._is_ready(rival) and not is_redial
        longest = max((now - it.heard for it in self._running), default=0)
        is_home = not (rival.is_far or rival.load() >= CROWD or estimates.risk(rival, now))

        def is_overtaken(attempt: Attempt) -> bool:
            cost = estimates.switch(job, left, attempt.place, rival)
            can_return = is_ready and is_home and attempt.place.is_far
            if can_return and estimates.opening(left, attempt, now) > 2 * cost:
                return True
            stall = estimates.stall(attempt, rival if is_ready else None, longest, now)
            return stall > cost or (is_ready and attempt.place in self._survey.futile)

        moving = [it for it in self._running if not is_overtaken(it)]
        if not moving:
            return not is_redial or estimates.redials.spend(now)
        is_doubtful = rival.is_busy(now) or (rival in self._survey.silent and self._survey.answers)
        if is_redial or (is_doubtful and not is_ready):
            return False
        if not all(estimates.is_slow(job, left, it, rival, now) for it in moving):
            return False
        is_faster = rival.pace > 2 * max(it.place.pace for it in moving) or not rival.pace
        is_proven = rival.delivered > self._started or (rival.pace and now - rival.heard < TICK)
        return bool(is_faster and is_proven) or estimates.trials.spend(now)

    def _may_widen(self) -> bool:
        waited = self._now - self._progress.since
        allowed = budget.places(self._age, waited, len(self._prompt), self._outcomes.refused())
        return bool(self._outcomes.untried) and len(self._tries) < allowed

    def _to_repeat(self) -> Endpoint | None:
        """Where few addresses are known, a second connection to one is another source."""
        now, survey = self._now, self._survey
        if self._repeats >= budget.repeats(self._age):
            return None
        place = next((it for it in self._again if it not in survey.futile), None)
        if place and self._again[place] <= now:
            return place
        if self._outcomes.untried or len(self._tries) > FIRST_PLACES or not self._running:
            return None
        place = min((it.place for it in self._running), key=self._tries.__getitem__)
        # A miss or a full link explains a pause, but not that an idle mirror sends no beat.
        answered = [it.heard for it in self._running if it.stream]
        is_due = all(it.is_opening or not it.stream for it in self._running)
        silence = now - max(answered, default=self._running[0].heard)
        if not (
            silence >= UNSURE
            or (is_due and now - place.heard >= GRACE and place in survey.promising)
        ):
            return None
        is_spared = place.ecosystem or place in survey.busy or place in survey.futile
        return None if is_spared or place.is_busy(now) else place

    def _leave_queues(self) -> None:
        """It keeps its place in the first, and visits the others in turn."""
        queued = [it for it in self._running if it.place in self._survey.busy and not it.stream]
        order = {place: rank for rank, place in enumerate(self._tries)}
        queued.sort(key=lambda it: order[it.place])
        self._effects += map(Cancel, queued[1 : 1 + max(0, len(queued) - budget.BUSY_AT_ONCE)])

    def _unanswered(self, place: Endpoint) -> list[Attempt]:
        return [it for it in self._running if it.place is place and not it.stream]

    def _start(self, place: Endpoint) -> None:
        now, unanswered = self._now, self._unanswered(place)
        if place in self._tries:
            self._again.pop(place, None)
            self._repeats += 1
        else:
            self._outcomes.untried.remove(place)
        self._tries[place] += 1
        attempt = Attempt(place, max(PATIENCE, self._limits.timeout / 2), now)
        attempt.is_redial, self._launched = any(it.place is place for it in self._running), now
        # A search of all mirrors must stay cheap. And beside an attempt that delivers, several
        # connections would win only by taking more of the same link.
        is_trial = any(it.counted and now - it.heard < OPENING_GRACE for it in self._running)
        attempt.may_widen = self._tries.total() <= FIRST_PLACES and not is_trial
        self._age_at_launch = self._age
        self._running.append(attempt)
        is_late = now - self._progress.since >= TICK or (place.is_far and self._estimates.eager)
        self._effects += (
            *map(Cancel, unanswered[1:]),
            Start(attempt, is_late),
        )

    # Ending.

    def _end(
        self, attempt: Attempt, error: BaseException | None, is_cancelled: bool, is_done: bool
    ) -> None:
        now, place, pause = self._now, attempt.place, retry_after(error)
        self._running.remove(attempt)
        if is_cancelled and attempt in self._given_up:
            if not any(it.place is place for it in self._running):
                del self._tries[place]
            return
        self._outcomes.results[place], self.is_troubled = error, True
        if isinstance(error, SILENCE) or pause or now - attempt.started > PROMPT:
            self._prompt.discard(place)
        else:
            self._prompt.add(place)
        if error:
            place.suspect(now)
        elif is_done:
            self._credit(attempt)
        is_running = any(it.place is place for it in self._running)
        if is_done or is_running or self._tries[place] >= self._limits.rounds:
            return
        if place in self._survey.busy and isinstance(error, TimeoutError) and not attempt.stream:
            if not is_cancelled:  # at once, which keeps its place in the queue
                self._start(place)
        else:
            pause = max(0.025 * 2 ** min(self._tries[place], 5), min(pause, 2))
            self._again[place] = now + pause * (1 + self._draw()) / 2

    def _finish(self) -> None:
        now = self._now
        last = max(self._running, key=lambda it: (it.has_won, it.heard), default=None)
        if last and (last.counted or last.has_won) and not self._has_winner:  # it has yet to end
            self._credit(last)
            self._effects += [Linger(last)] * last.lingers
        for attempt in self._running:
            has_lost = now - attempt.started > TICK or attempt.started < self._launched
            if has_lost and attempt.place.delivered < self._started:
                attempt.place.suspect(now)

    def _credit(self, attempt: Attempt) -> None:
        now, place, estimates = self._now, attempt.place, self._estimates
        place.delivered = place.heard = now
        place.suspect_until, self._has_winner = 0, True
        estimates.note_won(place)
        if attempt.is_redial and now - attempt.started < TICK:
            estimates.redials.refund()
        for passed in self._places[: self._places.index(place)]:
            if passed.mute_for(now) and place.hint:  # or the next job would begin with those
                passed.suspect(now)

    def _is_spent(self) -> bool:
        if self._limits.rounds == math.inf or self._pending or self._outcomes.untried:
            return False
        futile, now = self._survey.futile, self._now
        running = any(it.place not in futile or now - it.started < BRIEF for it in self._running)
        return not (running or self._again.keys() - futile)

    def _is_hopeless(self) -> bool:
        now, after = self._now, self._limits.hopeless_after
        outcomes, survey = self._outcomes, self._survey
        if outcomes.is_turned_away() and self._all_heard(PATIENCE):
            return True
        if (answers := outcomes.answers() + survey.answers) > self._most_answers:
            self._most_answers, self._newly_answered = answers, now
        if self._age < after or survey.busy or self._limits.has_hope():
            return False
        is_awaited = any(it.place in survey.promising for it in self._running)
        if is_awaited or now - self._newly_answered < min(after, WAKING):
            return False
        answered = not all(isinstance(it, TimeoutError) for it in outcomes.results.values())
        return (answered or bool(survey.answers)) and self._all_heard(after + PATIENCE)

    def _all_heard(self, seconds: float) -> bool:
        """Whether every place has answered, or has had this long to."""
        heard = self._outcomes.results.keys() | self._survey.futile
        ages = (self._now - it.started for it in self._running if it.place not in heard)
        return not self._outcomes.untried and all(age >= seconds for age in ages)
