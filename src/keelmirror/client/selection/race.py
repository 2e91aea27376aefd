"""Getting a job done by whichever place will do it: fallback, hedging and deadlines."""

import asyncio
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextvars import copy_context

from keelmirror.client.selection import ration
from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.hedging import PACE_SECONDS, TICK, TRIAL_SECONDS, Hedging
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.selection.patience import Patience
from keelmirror.client.selection.probes import HealthProbes
from keelmirror.client.selection.ration import FIRST_PLACES
from keelmirror.client.selection.survey import BRIEF, Survey
from keelmirror.errors import KeelError, inert
from keelmirror.trust.tokens import NO_TOKEN
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.frames import PROGRESS_BYTES
from keelmirror.wire.messages import CATCHING_UP
from keelmirror.wire.pool import IS_LATE

LOOK = 0.01  # how often it looks at its attempts, at first
STARVED = 0.1  # by how much a look may be late
PATIENCE = 5.0  # an attempt gets this long without progress, or half the timeout if that is more
# An answer this soon shows that its mirror is not overloaded. One that is behind waits a second.
PROMPT = 1.5
WAKING = 2.0  # after its first answer, for a mirror that was paused to get a new beat
TRIES_OF_A_STEP = 4  # whose bytes put the timeout off
SURVEY_SHARE = 0.3  # of the timeout without progress, after which all mirrors are asked for hints
TRICKLE = 2 << 10  # bytes a second, below which a stream is no reason to pass over others
SILENCE = (TimeoutError, ConnectionError)


def _retry_after(error: BaseException | None) -> float:
    return error.retry_after if isinstance(error, HttpError) else 0


class Race:
    """One job's attempts. A place that lies, fails or stalls costs a turn and nothing more.

    The first trouble starts a `survey`, which tells who is next. `hedging` tells when that one is
    worth an attempt, and `ration` whether the fleet can afford it.
    """

    def __init__(
        self,
        job: Job,
        places: Sequence[Endpoint],
        timeout: float,
        hedging: Hedging,
        survey: Survey,
        adopt: Callable[[asyncio.Task[None]], object] = asyncio.Task.cancel,
        probes: HealthProbes | None = None,
    ) -> None:
        """`adopt` takes over an attempt that lingers."""
        self._job, self._places, self._timeout = job, places, timeout
        self._hedging, self._survey, self._adopt = hedging, survey, adopt
        self._probes = probes
        self.has_hope: Callable[[], bool] = lambda: False  # while so, only the timeout ends it
        self._probing: asyncio.Task[Endpoint | None] | None = None
        self._troubled = self._has_winner = False
        self._running: dict[asyncio.Task[None], Attempt] = {}
        self._untried = list(places)
        self._spared: list[Endpoint] = []  # untried, since they are futile or busy
        self._pending = False  # no attempt starts, since a better place may soon be known
        self._again: dict[Endpoint, float] = {}  # from when each may be asked again
        self._tries: Counter[Endpoint] = Counter()
        self._results: dict[Endpoint, BaseException | None] = {}
        self._prompt: set[Endpoint] = set()  # whose last answer came at once, and was not "busy"
        self._repeats = 0
        self._most_answers, self._newly_answered = 0, float("-inf")
        self._stalled = 0.0  # seconds in long silences that some progress has ended
        self._unproved = 0  # bytes that have arrived since the last progress
        self._flowed = 0.0  # when they last grew
        self._pace = 0.0  # of the fastest attempt, over the last tick
        self._started = self._progressed = self._launched = time.monotonic()

    async def run(
        self,
        *,
        rounds: int | None = None,
        hopeless_after: float | None = None,
        wasted: float = 0,
        call: Patience | None = None,
        troubled: bool = False,
    ) -> bool:
        """Until the job is done, or has made no progress for the timeout. Returns whether done.

        It ends earlier once every place has been asked `rounds` times, or, once all of them
        have had their say, after `hopeless_after` seconds. The caller has already waited
        `wasted` seconds in vain, which count until there is progress. If it is `troubled`, it
        expects the first place to be of no use. Bytes that are still arriving count as progress,
        and so does the progress of other parts of the same `call`.
        """
        self._troubled, call = troubled, call or Patience(self._timeout)
        shared = call.progressed  # from before this began
        self._progressed -= wasted
        job, progress, ticked = self._job, self._job.progress, self._started
        latest = self._progressed  # from when the timeout counts
        excused = 0.0  # the longest that this process has stood still since the last progress
        try:
            while not job.done():
                self._take_bytes(now := time.monotonic())
                if job.progress != progress:
                    if now - self._progressed >= PATIENCE and self._pace < TRICKLE:
                        self._stalled += now - self._progressed
                    progress, self._progressed = job.progress, now
                    self._unproved, self._flowed, excused = 0, now, 0.0
                call.progressed = max(call.progressed, self._flowed)
                if call.progressed > shared:
                    latest = max(latest, call.progressed)
                left = latest + self._timeout - now
                self._troubled = self._troubled or self._is_in_trouble(now)
                if self._troubled and self._tries:
                    self._follow_hints(now)
                spent = rounds is not None and self._spent(now)
                if left <= 0 or spent or self._hopeless(now, hopeless_after):
                    return False
                if now - ticked >= TICK:
                    self._keep_fastest(now, now - ticked)
                    ticked = now
                if not self._pending:
                    self._launch(now)
                pause = min(max(LOOK, (now - self._launched) / 8), TICK, left)
                if self._running:
                    await asyncio.wait(self._running, timeout=pause, return_when="FIRST_COMPLETED")
                else:
                    await asyncio.sleep(pause)
                if (late := time.monotonic() - now - pause) > PACE_SECONDS / 2:
                    self._hedging.lagged = time.monotonic()
                if late > STARVED:
                    self._hedging.starved = time.monotonic()
                # A suspension is no place's fault. Only the longest is excused: every turn of an
                # overloaded process is late, and only the timeout takes work away from it.
                if late > max(PROMPT, excused):
                    more, excused = late - excused, late
                    latest, self._progressed = latest + more, self._progressed + more
                for task in [task for task in self._running if task.done()]:
                    self._collect(task, rounds)
            call.progressed = time.monotonic()
            return True
        finally:
            await self._end_attempts()

    async def _end_attempts(self) -> None:
        self._take_bytes(now := time.monotonic())
        ending = dict(self._running)
        if self._job.done():
            last = max(ending, key=lambda it: (ending[it].has_won, ending[it].heard), default=None)
            if last and ending[last].counted and not self._has_winner:  # its answer has yet to end
                self._credit((attempt := ending[last]).place, now)
                if attempt.lingers:
                    self._adopt(last)
                    del ending[last]
            for attempt in ending.values():
                has_lost = now - attempt.started > TICK or attempt.started < self._launched
                if has_lost and attempt.place.delivered < self._started:
                    attempt.place.suspect()
        for task in ending:
            task.cancel()
        await asyncio.gather(*ending, return_exceptions=True)

    def _credit(self, place: Endpoint, now: float) -> None:
        place.delivered = place.heard = now
        place.suspect_until, self._has_winner = 0, True
        for passed in self._places[: self._places.index(place)]:
            if passed.mute_for(now) and place.hint:  # or the next job would begin with those
                passed.suspect()

    # Watching.

    def _take_bytes(self, now: float) -> None:
        for attempt in self._running.values():
            if received := attempt.received():
                attempt.place.note_bytes(received, attempt.heard, now, PACE_SECONDS)
                attempt.heard, attempt.recent = now, attempt.recent + received
                if now - attempt.started > PROMPT:  # or a liar's quick answers would add up
                    self._count(received, now)

    def _count(self, received: int, now: float) -> None:
        """Only as many bytes as the job can need, or a liar could hold the call for ever."""
        before, self._unproved = self._unproved, self._unproved + received
        needed = before < TRIES_OF_A_STEP * self._job.step_bytes
        if needed and self._unproved // PROGRESS_BYTES > before // PROGRESS_BYTES:
            self._flowed = now

    def _keep_fastest(self, now: float, seconds: float) -> None:
        paces = {task: attempt.recent / seconds for task, attempt in self._running.items()}
        for attempt in self._running.values():
            attempt.recent = 0
        self._pace = max(paces.values(), default=0)
        if self._pace >= TRICKLE and now - self._launched >= TRIAL_SECONDS:
            for task in paces.keys() - {max(paces, key=paces.__getitem__)}:
                # One that is still waiting, as for a miss, takes nothing from the link.
                if paces[task] or now - self._running[task].started >= PATIENCE:
                    task.cancel()

    def _is_in_trouble(self, now: float) -> bool:
        hedging, attempts = self._hedging, self._running.values()
        return any(
            hedging.is_quiet(it, now) or hedging.is_slow(self._job, it, now) for it in attempts
        )

    def _waited(self, now: float) -> float:
        """A mirror that is cut off gives the little it has after a long wait, so those add up."""
        waited = now - self._progressed
        return waited + self._stalled if waited > PROMPT else waited

    def _share_in_vain(self, now: float) -> float:
        """Of the timeout, in which nothing has come."""
        waited = self._waited(now)
        is_brief = waited < PATIENCE and self._answers() >= FIRST_PLACES
        if self._survey.optional or self._pace >= TRICKLE or is_brief:
            return 0
        return waited / self._timeout

    def _answers(self) -> int:
        return sum(not isinstance(error, SILENCE) for error in self._results.values())

    # Choosing.

    def _follow_hints(self, now: float) -> None:
        survey = self._survey
        if len(self._tries) >= FIRST_PLACES or self._waited(now) >= SURVEY_SHARE * self._timeout:
            survey.widen(now)
        survey.ask(now)
        survey.sort(now)

        def rank(place: Endpoint) -> tuple[bool, bool, bool, float]:
            # Another of this client's races may have found a good one meanwhile.
            is_ready, is_proven = place in survey.promising, place.delivered > self._started
            distance = place.round_trip if is_ready and place.is_far else 0
            return not is_proven, not is_ready, place in survey.busy, distance

        untried = sorted((it for it in self._places if it not in self._tries), key=rank)
        busy = [place for place in untried if place in survey.busy]
        allowed = ration.busy_places(self._share_in_vain(now), len(survey.busy))
        waiting = {attempt.place for attempt in self._running.values()}
        waiting.update(
            place
            for place, error in self._results.items()
            if _retry_after(error) or isinstance(error, TimeoutError)
        )
        spared = survey.futile.union(busy[max(0, allowed - len(survey.busy & waiting)) :])
        self._untried = [place for place in untried if place not in spared]
        self._spared = [place for place in untried if place in spared]
        known = bool(self._untried) and self._untried[0] in survey.promising
        self._pending = survey.pending and not known

    def _launch(self, now: float) -> None:
        if (share := self._share_in_vain(now)) >= ration.LATE_SHARE:
            for place in list(self._untried):
                if place in self._survey.busy or len(self._tries) < ration.last_resort(share):
                    self._start(place, now)
            self._leave_queues()
        # One at a time at first, since each place that does deliver sends everything.
        if len(self._prompt) >= FIRST_PLACES and not self._receiving(now):
            while self._may_widen(now):
                self._start(self._untried[0], now)
        rival = self._untried[0] if self._may_widen(now) else self._to_repeat(now)
        if rival and self._is_worth_trying(rival, now) and (rival := self._probed(rival, now)):
            self._start(rival, now)

    def _probed(self, rival: Endpoint, now: float) -> Endpoint | None:
        """Where no hint has ever got through, one round of health checks picks the next mirror."""
        if not self._probing:
            is_blind = len(self._untried) > 2 and not any(place.hint for place in self._places)
            is_silent = not (self._answers() or self._receiving(now))
            has_failed = self._running or len(self._results) > 1  # perhaps the whole region has
            if not (self._probes and is_blind and is_silent and has_failed):
                return rival
            self._probing, self._probes = self._probes.send(self._untried), None
        if not (probing := self._probing).done():
            return None
        self._probing, found = None, None if probing.cancelled() else probing.result()
        return found if found in self._untried else rival

    def _leave_queues(self) -> None:
        """It keeps its place in the first, and visits the others in turn."""
        busy = self._survey.busy
        queued = [task for task, it in self._running.items() if it.place in busy and not it.stream]
        order = {place: rank for rank, place in enumerate(self._tries)}
        queued.sort(key=lambda task: order[self._running[task].place])
        for task in queued[1 : 1 + max(0, len(queued) - ration.BUSY_AT_ONCE)]:
            task.cancel()

    def _is_worth_trying(self, rival: Endpoint, now: float) -> bool:
        job, hedging, survey = self._job, self._hedging, self._survey
        ready, hedges = rival in survey.promising, len(self._running) - 1
        moving = [
            attempt
            for attempt in self._running.values()
            if not (ready and attempt.place in survey.futile)
            and not hedging.has_stalled(job, attempt, rival, now, ready=ready, hedges=hedges)
        ]
        if not moving:
            return True
        best = max((attempt.place for attempt in moving), key=lambda place: place.pace)
        is_slow = all(hedging.is_slow(job, attempt, now) for attempt in moving)
        return is_slow and hedging.wins_trial(job, best, rival, now)

    def _receiving(self, now: float) -> bool:
        return any(it.counted and now - it.heard < TICK for it in self._running.values())

    def _may_widen(self, now: float) -> bool:
        refused = sum(isinstance(error, ConnectionError) for error in self._results.values())
        age, waited = now - self._started, now - self._progressed
        allowed = ration.places(age, waited, len(self._prompt), refused)
        return bool(self._untried) and len(self._tries) < allowed

    def _to_repeat(self, now: float) -> Endpoint | None:
        place = next((it for it in self._again if it not in self._survey.futile), None)
        allowed = self._repeats < ration.repeats(now - self._started)
        return place if place and allowed and self._again[place] <= now else None

    def _start(self, place: Endpoint, now: float) -> None:
        if place in self._tries:
            self._again.pop(place, None)
            self._repeats += 1
        else:
            self._untried.remove(place)
        self._tries[place] += 1
        attempt = Attempt(place, max(PATIENCE, self._timeout / 2), now, heard=now)
        (context := copy_context()).run(
            IS_LATE.set, IS_LATE.get() or now - self._progressed >= TICK
        )
        self._running[asyncio.create_task(self._job.attempt(attempt), context=context)] = attempt
        self._launched = now

    def _collect(self, task: asyncio.Task[None], rounds: int | None) -> None:
        self._take_bytes(now := time.monotonic())
        place = (attempt := self._running.pop(task)).place
        error = TimeoutError() if task.cancelled() else task.exception()
        if error and not isinstance(error, NODE_FAILURES):
            raise error
        self._results[place], self._troubled = error, True
        retry_after = _retry_after(error)
        if isinstance(error, SILENCE) or retry_after or now - attempt.started > PROMPT:
            self._prompt.discard(place)
        else:
            self._prompt.add(place)
        if error:
            place.suspect()
        elif self._job.done():
            self._credit(place, now)
        if self._tries[place] == rounds or self._job.done():
            return
        if place in self._survey.busy and isinstance(error, TimeoutError) and not attempt.stream:
            if not task.cancelled():  # at once, which keeps its place in the queue
                self._start(place, now)
        else:
            pause = max(0.025 * 2 ** min(self._tries[place], 5), min(retry_after, 2))
            self._again[place] = now + pause * random.uniform(0.5, 1)

    # Giving up.

    def _spent(self, now: float) -> bool:
        futile, attempts = self._survey.futile, self._running.values()
        running = any(it.place not in futile or now - it.started < BRIEF for it in attempts)
        return not (self._pending or self._untried or running or self._again.keys() - futile)

    def _hopeless(self, now: float, after: float | None) -> bool:
        if self.is_turned_away() and self._all_heard(now, PATIENCE):
            return True
        if (answers := self._answers() + self._survey.answers) > self._most_answers:
            self._most_answers, self._newly_answered = answers, now
        if after is None or now - self._started < after or self._survey.busy:
            return False
        is_awaited = any(it.place in self._survey.promising for it in self._running.values())
        if is_awaited or self.has_hope():
            return False
        if now - self._newly_answered < min(after, WAKING):
            return False
        answered = not all(isinstance(error, TimeoutError) for error in self._results.values())
        answered |= bool(self._survey.answers)
        return answered and self._all_heard(now, after + PATIENCE)

    def asked_all(self) -> bool:
        return not self._untried and not self._survey.busy

    def _all_heard(self, now: float, seconds: float) -> bool:
        """Whether every place has answered, or has had this long to."""
        heard = self._results.keys() | self._survey.futile
        silent = (each for each in self._running.values() if each.place not in heard)
        return not self._untried and all(now - each.started >= seconds for each in silent)

    def is_turned_away(self) -> bool:
        """For its token or its release, so that asking again is of no use."""
        return self._rejected(401) or self._rejected(426)

    def is_catching_up(self) -> bool:
        """Whether that is what all the mirrors in reach have said."""
        results = (it for place, it in self._results.items() if not place.ecosystem)
        said = {getattr(it, "detail", "") for it in results if not isinstance(it, SILENCE)}
        return said == {CATCHING_UP}

    def token_rejected(self) -> bool:
        return self._rejected(401)

    def _rejected(self, status: int) -> bool:
        """By most mirrors, and by all that answer."""
        if self._untried:
            return False
        mirrors = [place for place in self._places if not place.ecosystem]
        results = (self._results[place] for place in mirrors if place in self._results)
        statuses = [getattr(each, "status", 0) for each in results if not isinstance(each, SILENCE)]
        return set(statuses) == {status} and 2 * len(statuses) > len(mirrors)

    def trouble(self) -> str:
        """What went wrong, for a refusal. Raises instead where the token is at fault."""
        if self.token_rejected():
            causes = Counter(getattr(it, "detail", "") for it in self._results.values())
            cause = max(causes, key=lambda it: bool(it) * causes[it])
            if cause in ("", NO_TOKEN):
                cause = "it is wrong, has expired, or was withdrawn"
                raise KeelError(f"no mirror accepts the configured token: {cause}")
            raise KeelError(inert(f"cannot read from any mirror: {cause}"))
        errors = {place: error for place, error in self._results.items() if error}
        errors |= {a.place: TimeoutError() for a in self._running.values() if a.place not in errors}
        lines = [f"{place}: {describe(error)[:200]}" for place, error in errors.items()]
        for some, why in (
            (self._survey.futile, "have nothing newer"),
            (self._survey.busy, "are busy"),
        ):
            if count := len(some.intersection(self._spared)):
                lines.insert(1, f"{count} other mirrors {why}")
        text = "; ".join(lines[:3]) + (f"; and {len(lines) - 3} more" if len(lines) > 3 else "")
        return "".join(letter if letter.isprintable() else " " for letter in text)
