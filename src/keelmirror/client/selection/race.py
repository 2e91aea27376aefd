"""Getting a job done by whichever place will do it: the `policy`, run in asyncio."""

import asyncio
import math
import random
import time
import weakref
from collections.abc import Callable, Sequence
from contextvars import copy_context
from functools import partial
from typing import Protocol

from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.estimates import Estimates
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.selection.outcomes import Outcomes
from keelmirror.client.selection.patience import Patience
from keelmirror.client.selection.policy import (
    Answered,
    Cancel,
    Done,
    Ended,
    Event,
    Limits,
    Linger,
    Look,
    Policy,
    Probe,
    Probed,
    Received,
    Start,
    Wait,
)
from keelmirror.client.selection.probes import HealthProbes
from keelmirror.client.selection.progress import Progress
from keelmirror.client.selection.survey import AskHint, Survey
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.pool import IS_LATE


class Hints(Protocol):
    def ask(self, places: Sequence[Endpoint]) -> None: ...
    def ask_over_tcp(self, place: Endpoint) -> None: ...
    def read(self) -> None: ...


def _note_answer(race: "weakref.ref[Race]", attempt: Attempt) -> None:
    if running := race():
        running._step(Answered(attempt))


class Race(Outcomes):
    def __init__(
        self,
        job: Job,
        places: Sequence[Endpoint],
        timeout: float,
        estimates: Estimates,
        survey: Survey,
        hints: Hints,
        adopt: Callable[[asyncio.Task[None]], object] = asyncio.Task.cancel,
        distrust: Callable[[str], object] = id,
        probes: HealthProbes | None = None,
        core_wait: Callable[[], float] = float,
    ) -> None:
        """`adopt` takes over an attempt that lingers. `distrust` has a URL dialled anew."""
        super().__init__(places, survey)
        self._job, self._timeout, self._estimates = job, timeout, estimates
        self._hints, self._adopt, self._distrust = hints, adopt, distrust
        self._probes, self._core_wait = probes, core_wait
        self.has_hope: Callable[[], bool] = bool  # while so, only the timeout ends it
        self._policy: Policy | None = None
        self._tasks: dict[Attempt, asyncio.Task[None]] = {}

    async def run(
        self,
        *,
        rounds: float = math.inf,
        hopeless_after: float = math.inf,
        wasted: float = 0,
        call: Patience | None = None,
        troubled: bool = False,
    ) -> bool:
        """Until the job is done, or has made no progress for the timeout. Returns whether done.

        It ends earlier once every place has been asked `rounds` times, or, once all of them
        have had their say, after `hopeless_after` seconds. The caller has already waited
        `wasted` seconds in vain, which count until there is progress. If it is `troubled`, it
        expects the first place to be of no use.
        """
        job, call, now, late = self._job, call or Patience(self._timeout), time.monotonic(), 0.0
        limits = Limits(self._timeout, rounds, hopeless_after, self.has_hope)
        progress = Progress(self._timeout, call, job.progress, wasted, now)
        policy = self._policy = Policy(
            job,
            self._places,
            limits,
            self._estimates,
            self._survey,
            progress,
            self,
            random.random,
            now,
        )
        policy.is_troubled = troubled
        waited = waited_before = self._core_wait()
        try:
            while not job.done():
                if policy.is_troubled:
                    self._hints.read()
                look = Look(job.progress, job.bytes_left(), late, waited - waited_before)
                if (pause := self._step(look)) is None:
                    return False
                due, tasks = time.monotonic() + pause, self._tasks.values()
                if tasks:
                    await asyncio.wait(tasks, timeout=pause, return_when="FIRST_COMPLETED")
                else:
                    await asyncio.sleep(pause)
                waited_before, waited = waited, self._core_wait()
                late = max(waited - waited_before, time.monotonic() - due)
                for attempt in self._tasks:
                    if size := attempt.received():
                        self._step(Received(attempt, size, late))
                for attempt in [it for it, task in self._tasks.items() if task.done()]:
                    self._collect(attempt)
            call.progressed = time.monotonic()
            self._step(Done())
            return True
        finally:
            self._policy = None  # a cycle would keep the job's buffers
            for task in self._tasks.values():
                task.cancel()
            await asyncio.gather(*self._tasks.values(), return_exceptions=True)

    def _collect(self, attempt: Attempt) -> None:
        task = self._tasks.pop(attempt)
        error = TimeoutError() if task.cancelled() else task.exception()
        if error and not isinstance(error, NODE_FAILURES):
            raise error
        self._step(Ended(attempt, error, task.cancelled(), self._job.done()))

    def _note_probe(self, search: asyncio.Task[Endpoint | None]) -> None:
        self._step(Probed(None if search.cancelled() else search.result()))

    def _step(self, event: Event) -> float | None:
        """Gives the seconds to wait, if the policy says so."""
        for effect in self._policy.step(event, time.monotonic()) if self._policy else ():
            match effect:
                case Start(attempt, is_late):
                    if attempt.is_redial:
                        self._distrust(attempt.place.url)
                    (context := copy_context()).run(IS_LATE.set, IS_LATE.get() or is_late)
                    attempt.on_answer = partial(_note_answer, weakref.ref(self))
                    work = self._job.attempt(attempt)
                    self._tasks[attempt] = asyncio.create_task(work, context=context)
                case Cancel(attempt) if attempt in self._tasks:
                    self._tasks[attempt].cancel()
                case Probe(places) if self._probes:
                    self._probes.send(places).add_done_callback(self._note_probe)
                case Probe():
                    self._step(Probed(None))
                case Linger(attempt):
                    self._adopt(self._tasks.pop(attempt))
                case AskHint(place, over_tcp=True):
                    self._hints.ask_over_tcp(place)
                case AskHint(place):
                    self._hints.ask([place])
                case Wait(seconds):
                    return seconds
        return None
