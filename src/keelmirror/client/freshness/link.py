"""A client's line to the mirrors: every beat comes in here, and freshness is judged here."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from keelmirror.client.freshness import installs
from keelmirror.client.freshness.misdated import ask_misdated
from keelmirror.client.freshness.nonces import Nonce, Nonces
from keelmirror.client.freshness.rights import Rights
from keelmirror.client.freshness.trusted import StoredFacts, Trusted
from keelmirror.client.selection.endpoints import (
    Endpoint,
    in_order,
    machine_name,
    remember_region,
    remembered_region,
)
from keelmirror.client.selection.hints import HintSocket
from keelmirror.client.selection.jobs import Attempt, Job
from keelmirror.client.selection.members import Members
from keelmirror.client.selection.probes import HealthProbes
from keelmirror.client.selection.race import Race
from keelmirror.client.selection.selector import Selector
from keelmirror.client.selection.survey import FIRST_WAVE, Survey
from keelmirror.config import ClientConfig
from keelmirror.errors import BadAnswer, Cause, KeelError, Refusal, Refused
from keelmirror.trust.clock import Clock
from keelmirror.trust.tokens import reading_token
from keelmirror.verify import beats
from keelmirror.verify.beats import Statement
from keelmirror.wire import frames, hints, messages
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.core_wait import core_wait
from keelmirror.wire.frames import read_frames
from keelmirror.wire.hints import Hint
from keelmirror.wire.http import Caller, DoubtfulCertificate
from keelmirror.wire.messages import Ask, Head, Known, Time, TimeAsk, decode
from keelmirror.wire.mirror_pool import MirrorPool
from keelmirror.wire.pushes import Push
from keelmirror.wire.replies import Reply

BRIEFLY = 1.0  # seconds spent looking for a newer beat when the one at hand is usable
CATCH_UP = 2.0  # and for the current index, before calling a file unlisted or held
HOPELESS = 3.0  # and for a usable beat, when mirrors answer but have none
RECENT_MS = 1000  # a client that is not listening asks again if its last answer is older
HEAD_ONLY = {frames.HEAD: frames.LIMITS[frames.HEAD], frames.END: 0}
HEAD_AND_TIME = HEAD_ONLY | {frames.TIME: frames.LIMITS[frames.TIME]}


class Link(Selector):
    def __init__(self, config: ClientConfig, home: Path, timeout: float, clock: Clock) -> None:
        self.timeout, self.clock, self.trusts_dates = timeout, clock, config.trust_clock
        self.trusted = Trusted(config, home, clock)
        self.facts = StoredFacts(self.trusted)
        pool = MirrorPool(config.ca, self.is_busy)
        signed_time = self.trusted.time_for_certificates
        caller = Caller(reading_token(config.token), config.ca, signed_time=signed_time)
        self.caller = caller.through(pool)
        self.caller.signed_in = signed_in = config.signed_in
        self.rights = self.rights_of(reading_token(config.token), self.trusted.folder, signed_in)
        self.machine, self._home = machine_name(), home
        members = Members(
            config,
            self.trusted.folder / "mirrors",
            f"{self.machine} {home}",
            remembered_region(home, config.mirrors),
        )
        self.nonces, self.probes = Nonces(), HealthProbes(self.caller)
        super().__init__(members, pool, HintSocket(), self.nonces.adopt, core_wait)
        self.listeners: list[Callable[[Statement], None]] = []
        self.metadata_bytes = 0
        self.heard = -1  # since boot: when the newest request that brought a beat was sent
        self.answered = installs.NO_INSTALL  # installs that began by this moment have their answer
        # The last head that could not be shown to be current, and when (monotonic).
        self.unconfirmed: tuple[float, Statement] | None = None
        self._in_vain: Statement | None = None  # the head after the last try, if that failed
        self._in_vain_for = installs.NO_INSTALL  # the installs that had begun before that try
        self._in_vain_used = 0.0  # when (monotonic) it last stood in for another
        self._booted = 0  # when this machine did, by the lowest of the mirrors' unsigned dates
        self._late = 0  # new beats in a row that seemed old when they came
        self.period = beats.period(config.max_age)
        self._looked = -(1 << 60)  # since boot: when it last looked around for a newer beat
        self.listening: set[Endpoint] = set()
        self._announced: Statement | None = None
        self._timing: asyncio.Task[bool] | None = None
        self._timed = -1  # since boot: when that began
        self._checking: asyncio.Task[None] | None = None  # the bound, against a new nonce
        self._checked = self._told = -(1 << 60)  # since boot: the last check, and answered nonce
        self._told_installs = installs.NO_INSTALL  # those that began by this moment have had one
        self._is_check_due = False
        self._resting_until = 0.0
        self._searching: asyncio.Task[str] | None = None
        self._latest: Race | None = None  # of those two, which can say what is going wrong
        self._looking = asyncio.Lock()
        self.reload()

    async def close(self) -> None:
        started = self._timing, self._checking, self._searching
        tasks = [task for task in started if task]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self.nonces.close()
        if self.probes:
            await self.probes.close()
        await self.hints.close()
        await self.caller.close()
        if self.local_region:
            remember_region(self._home, self.local_region)

    def rights_of(self, token: str, folder: Path | None = None, signed_in: str = "") -> Rights:
        def race(done: Callable[[], bool], ask: Callable[[Attempt], Awaitable[None]]) -> Race:
            return self.race(Until(done, ask), lambda _: True)

        return Rights(self.trusted, self.caller, race, token, folder, signed_in)

    # Taking beats in.

    def known(self, record_bytes: int = messages.PUSHED_RECORD_BYTES) -> Known:
        if (suspicion := self.trusted.open_suspicion()) and (head := suspicion.head):
            # As many records as a mirror will send, since they settle it.
            return Known.of(self.trusted.root.version, head.version, frames.LIMITS[frames.HEAD])
        return Known.of(self.trusted.root.version, self.facts.version, record_bytes)

    def take(self, content: memoryview, *, pushed: bool = False) -> Statement:
        """Verify a Head. What it says may be older than this client's head."""
        self.metadata_bytes += len(content)
        head = decode(content, Push).head(self.trusted.root) if pushed else decode(content, Head)
        says = self.trusted.take_beat(head.beat, head.roots, head.records)
        self._advanced(says, head)
        return says

    def take_answer(self, content: memoryview, reply: Reply, nonce: Nonce) -> Statement:
        """Verify the Head that answers a request of `with_nonce`."""
        place = nonce.attempt.place
        if hint := hints.from_header(reply.headers.get(messages.HINT_HEADER.lower(), "")):
            place.hint, place.hinted = hint, time.monotonic()
        else:  # a mirror of 0.4.0, which tells the time only if it is asked apart
            self.nonces.settle(place)
        place.heard = time.monotonic()
        says, text = self.take(content), reply.headers.get(messages.DATE_HEADER.lower(), "")
        date = int(text[:20]) if text.isdecimal() else 0
        if 0 < date < messages.NO_DATE:
            self._booted = min(booted := date - self.clock.since_boot(), self._booted or booted)
        self.note_date(nonce.asked, max(says.dated, date))
        self.heard = max(self.heard, nonce.sent.since_boot)
        return says

    def note_date(self, asked: int, date: int) -> None:
        """An unsigned date is an install's answer only with `trust-clock`, and if it agrees."""
        if self.trusts_dates and (head := self.trusted.head) and date < self.trusted.end_of(head):
            self.answered = max(self.answered, asked)

    def reload(self) -> None:
        self.trusted.reload()
        if self.trusted.head and self.trusted.head is not self._announced:
            self._advanced(self.trusted.head, None)

    def _advanced(self, says: Statement, message: Head | None) -> None:
        head = self.trusted.head or says
        self.facts.advance(head, says, message.records if message else [])
        if head is not self._announced:
            self._announced = head
            self._late = 0 if self._recent() or not self.trusted.now() else self._late + 1
            for listener in self.listeners:
                listener(head)

    async def ask_head(self, attempt: Attempt, index: int = 0, record_bytes: int = 0) -> None:
        """And the time, if that is due."""
        await self.despite_doubt(attempt, partial(self._ask_head, attempt, index, record_bytes))

    async def despite_doubt(self, attempt: Attempt, request: Callable[[], Awaitable[None]]) -> None:
        """Try once more after a doubt that a fast clock may have caused, having asked about that.

        It can make a certificate seem to have expired, and a beat seem to be of a second history.
        """
        try:
            await request()
        except DoubtfulCertificate:
            self.start_timing()
            has_just_asked = self.clock.since_boot() - self.trusted.asked_time < RECENT_MS
            if has_just_asked or self.trusted.now() is None:
                raise
            with suppress(*NODE_FAILURES):
                await self.ask_time(attempt)
            await request()
        except BadAnswer:
            if not ((suspicion := self.trusted.open_suspicion()) and suspicion.is_overtaken):
                raise
            if not attempt.place.ecosystem:
                with suppress(*NODE_FAILURES):
                    await ask_misdated(self.caller, self.trusted, attempt)
            if self.trusted.open_suspicion():
                raise
            await request()

    async def _ask_head(self, attempt: Attempt, index: int, record_bytes: int) -> None:
        place, known = attempt.place, self.known(max(record_bytes, messages.PUSHED_RECORD_BYTES))
        with self.nonces.beside(attempt) as nonce:
            ask = partial(self.with_nonce, Ask(known, [], [], [], index=index), nonce)
            patience, taken = attempt.patience, False
            async with self.caller.open(place.url, messages.FETCH, ask, patience=patience) as reply:
                async for arrived in read_frames(reply.content, patience, HEAD_AND_TIME):
                    for kind, content in arrived:
                        if kind == frames.TIME:
                            self.take_time_frame(content, nonce)
                        elif taken:
                            raise BadAnswer("an answer has two beats")
                        else:
                            self.take_answer(content, reply, nonce)
                            taken = attempt.has_won = True  # so that it may stay for the time

    def with_nonce(self, ask: Ask, nonce: Nonce) -> Ask:
        """Call it as a request is sent, which may be long after its connection was dialled.

        If the time is due, the request asks for it too.
        """
        nonce.note_sending(self.clock)
        is_unanswered = self.answered < nonce.install and not self.trusts_dates
        if not (is_unanswered or self._is_check_due or self._wants_time()):
            return ask
        if not self.nonces.send(nonce, self.clock, nearby=self._signers_will_do()):
            return ask
        return replace(ask, nonce=nonce.value, nearby=nonce.nearby)

    def take_time_frame(self, content: memoryview, nonce: Nonce) -> None:
        """A wrong time spoils no file that comes with it."""
        if not nonce.value:
            raise BadAnswer("an answer tells a time that was not asked for")
        if content:
            with suppress(BadAnswer):
                self._take_time(content, nonce)
        self.nonces.end(nonce)

    def _take_time(self, content: bytes | memoryview, nonce: Nonce) -> bool:
        self.metadata_bytes += len(content)
        said, sent = decode(content, Time), nonce.sent
        if taken := self.trusted.take_time(
            nonce.value, sent, said.path, said.stamps, said.roots, nearby=nonce.nearby
        ):
            self._late, self._told = 0, max(self._told, sent.since_boot)
            self._is_check_due &= self._told < self._checked
            if self.trusted.agrees_with_last_time():
                self.answered = max(self.answered, nonce.asked)
            self._told_installs = max(self._told_installs, nonce.asked)
        return taken

    async def ask_time(self, attempt: Attempt, *, nearby: bool = False) -> None:
        """And the current index, unless signers `nearby` will do."""
        (nonce := Nonce(attempt)).draw(self.clock, nearby=nearby)
        ask = TimeAsk(nonce.value, self.trusted.root.version, nearby=nearby)
        answer = await self.caller.read(
            attempt.place.url, messages.TIME, ask, patience=attempt.patience
        )
        # Else these signers have been paused, or earlier ones were ahead.
        if not self._take_time(answer, nonce):
            await self.ask_time(attempt)

    def _timing_job(self, done: Callable[[], bool]) -> Job:
        """It waits for a nonce that is under way, and gets a beat too if none has come lately."""

        async def ask(attempt: Attempt) -> None:
            await self.nonces.answer_of(attempt)
            lacks_beat = self.heard < self.clock.since_boot() - RECENT_MS and not self.listening
            if lacks_beat and not done():
                with suppress(DoubtfulCertificate):
                    await self.ask_head(attempt)
            if not done():
                await self.ask_time(attempt, nearby=self._signers_will_do())

        return Until(done, ask)

    def race(
        self,
        job: Job,
        useful: Callable[[Hint], bool],
        timeout: float | None = None,
        *,
        optional: bool = False,
        hasty: bool = False,
    ) -> Race:
        """A search for a beat or the time. `useful` tells which hints promise help.

        No refusal rests on a `hasty` one, which every install makes in an outage. It asks few.
        """
        places, repeated = in_order(self.mirrors), self.is_resting()
        if hasty and len(places) > 2 * FIRST_WAVE:
            places[FIRST_WAVE:] = random.sample(places[FIRST_WAVE:], FIRST_WAVE)
        timeout = min(timeout or self.timeout, self.timeout)
        survey = Survey(places, useful, optional=optional or hasty, repeated=repeated, hasty=hasty)
        return self.search(job, places, timeout, survey)

    def is_newer(self, hint: Hint) -> bool:
        head = self.trusted.head
        return head is None or (hint.keys, hint.beat) > (head.keys, head.index)

    def is_resting(self) -> bool:
        return time.monotonic() < self._resting_until

    async def run_in_full(self, race: Race, hopeless_after: float = math.inf) -> bool:
        """After one has asked everyone in vain, the next few keep to hints and near mirrors."""
        self._latest, resting = race, self.is_resting()
        done = await race.run(hopeless_after=hopeless_after)
        if not (done or resting) and race.asked_all():
            self._resting_until = time.monotonic() + self.period * random.uniform(0.5, 1.5)
        return done

    # Freshness.

    def start_timing(self) -> None:
        """Send a nonce beside whatever else is going on, if the bound on the time needs it."""
        if (self._timing is None or self._timing.done()) and self._wants_time():
            job = self._timing_job(lambda: not self._wants_time())
            race: Race = self.race(
                job, lambda it: self.tells_time(it) or (it.busy and race.has_hope())
            )
            race.has_hope = self._lacks_only_time
            self._latest, self._timed = race, self.clock.since_boot()
            self._timing = asyncio.create_task(self.run_in_full(race, HOPELESS))

    def _lacks_only_time(self) -> bool:
        """By a mirror's date, or else the wall clock. That decides only how long to keep asking."""
        if (head := self.trusted.head) is None or self.trusted.now() is not None:
            return False
        likely = self._booted + self.clock.since_boot() if self._booted else self.clock.wall()
        return likely < self.trusted.end_of(head)

    def check_time(self) -> None:
        """Send a nonce with this call: a mirror that replays old answers may still relay it."""
        now = self.clock.since_boot()
        lately = now - max(self._checked, self._told) < RECENT_MS
        lately |= self._told_installs >= installs.began() and now - self._told < 1000 * self.period
        if self.trusted.has_bound() and not (lately or self.listening or self._is_check_due):
            self._is_check_due, self._checked = True, now

    async def _finish_check(self, deadline: float) -> None:
        """It is brief, and the bound stands without an answer: installs go on in an outage."""
        is_running = self._checking and not self._checking.done()
        if self._is_check_due and not is_running and self.trusted.now() is not None:
            self._checking = asyncio.create_task(self._check())
        if self._checking and not self._checking.done():
            await ends_by(self._checking, deadline)

    async def _check(self) -> None:
        job, hint = self._timing_job(lambda: not self._is_check_due), in_order(self.mirrors)[0].hint
        try:
            race = self.race(job, self.tells_time, BRIEFLY, hasty=True)
            await race.run(rounds=1, troubled=bool(hint and not self.tells_time(hint)))
        finally:
            self._is_check_due = False

    def _wants_time(self) -> bool:
        """Beats that keep coming, and all seem old, show that the bound is too high."""
        return self.trusted.wants_time() or self._late > 2

    def _signers_will_do(self) -> bool:
        """A bound that seems too high may have come from them."""
        return not (self.trusted.wants_index() or self._late > 2)

    def tells_time(self, hint: Hint) -> bool:
        return hint.has_time or (hint.has_signers and self._signers_will_do())

    def _recent(self) -> bool:
        return self.trusted.head is not None and self.trusted.is_recent(self.trusted.head.dated)

    def up_to_date(self, since: int) -> bool:
        """Whether the newest beat was asked for since a moment, or would have been pushed."""
        if self.listening and self._recent():
            return True
        now = self.clock.since_boot()
        if self.listening and now - self._looked < self.period * 1000:
            return True
        return max(self.heard, self._looked) >= max(since, now - RECENT_MS)

    async def fresh_head(self, since: int, deadline: float, record_bytes: int = 0) -> Statement:
        """The head, once it is as new as can briefly be had. Raises Refused unless it is usable.

        Past the call's (monotonic) deadline it still looks briefly, lest "stale" hide the cause.
        """
        deadline = max(deadline, time.monotonic() + BRIEFLY)
        self.reload()
        root = self.trusted.root
        await self._finish_check(deadline)
        self.start_timing()
        await self._await_time(deadline)
        if not (self.trusted.staleness(self.trusted.head) or self._settled(since)):
            async with self._looking:
                if not self._settled(since):
                    await self.look_around(since, record_bytes)
        if self.trusted.root is not root:  # one that retires a key takes the time with it
            await self._await_time(deadline)
        while self.trusted.staleness(self.trusted.head):
            # Without the time no beat is of use, and this call has just looked for it.
            timeless = self.trusted.now() is None and self._timed >= since and not self._got_time()
            trouble = self._why_stale(self._latest) if timeless else ""
            if trouble := trouble or await self._search_until(deadline):
                # These must outlast this process, however it ends.
                if self.trusted.fork or self.trusted.open_suspicion():
                    with suppress(KeelError):
                        await self.trusted.sync()
                raise stale(trouble)
        assert self.trusted.head
        return self.trusted.head

    def _got_time(self) -> bool:
        return bool(self._timing and self._timing.done() and self._timing.result())

    async def _await_time(self, deadline: float) -> None:
        if self.trusted.now() is None:
            self.start_timing()
            if self._timing:
                await ends_by(self._timing, deadline)
            self.trusted.go_on_after_step()

    async def _search_until(self, deadline: float) -> str:
        """Join the search that all calls share. Says why there is no usable beat, if so."""
        if time.monotonic() < deadline:
            if self._searching is None or self._searching.done():
                self._searching = asyncio.create_task(self._search())
            if await ends_by(search := self._searching, deadline):
                return search.result()
        return self._why_stale(self._latest)

    def _why_stale(self, race: Race | None) -> str:
        reason = self.trusted.staleness(self.trusted.head)
        return "; ".join(filter(None, (reason, race.trouble() if race else ""))) if reason else ""

    def _settled(self, since: int) -> bool:
        looked = self.clock.since_boot() - self._looked < min(RECENT_MS, self.period * 1000)
        return self.up_to_date(since) and (self._recent() or looked or bool(self.listening))

    def _overdue(self, since: int) -> bool:
        """Whether the usual mirror is known to have no recent beat."""
        return not self._recent() and (bool(self.listening) or self.heard >= since)

    async def look_around(self, since: int, record_bytes: int) -> None:
        since = max(since, self.clock.since_boot() - RECENT_MS)
        job = Until(
            lambda: self.heard >= since and self._recent(),
            lambda attempt: self.ask_head(attempt, record_bytes=record_bytes),
        )
        race = self.race(job, self.is_newer, BRIEFLY, hasty=True)
        await race.run(rounds=1, troubled=self._overdue(since))
        if not job.done():
            self._looked = self.clock.since_boot()

    async def _search(self) -> str:
        """Look everywhere for a usable beat, renewing the bound on the time too. Says why not."""

        async def ask(attempt: Attempt) -> None:
            await self.ask_head(attempt, self.trusted.current_index)
            if self.trusted.staleness(self.trusted.head):
                await self.ask_time(attempt, nearby=timeless())

        def timeless() -> bool:
            return self.trusted.now() is None and self._signers_will_do()

        def useful(hint: Hint) -> bool:
            from_replicas = hint.has_time and self.trusted.asked_time < began
            return self.is_newer(hint) or from_replicas or (hint.has_signers and timeless())

        began = self.clock.since_boot()
        race = self.race(Until(lambda: not self.trusted.staleness(self.trusted.head), ask), useful)
        # Without a bound on the time, the search for one has just had its turn.
        await self.run_in_full(race, HOPELESS if self.trusted.now() else 0)
        return self._why_stale(race)

    async def reach(self, index: int) -> None:
        """Try briefly for a beat at or above an index."""
        job = Until(
            lambda: bool(self.trusted.head and self.trusted.head.index >= index),
            lambda attempt: self.ask_head(attempt, index),
        )
        await self.race(job, lambda hint: hint.has_time or hint.beat >= index, 3 * CATCH_UP).run()

    def has_just_failed(self) -> bool:
        """Whether catching up has failed during this install, which then does not wait again.

        That holds until a newer beat comes or the callers pause, since a link may have healed.
        """
        now, head = time.monotonic(), self.trusted.head
        if not head or head != self._in_vain or now - self._in_vain_used > 2 * CATCH_UP:
            return False
        if installs.began() > self._in_vain_for:
            return False
        self._in_vain_used = now
        return True

    async def catch_up(
        self, since: int, seconds: float = CATCH_UP, *, insist: bool = False, again: bool = True
    ) -> bool:
        """Try for a beat that holds every write saved before a moment. Says if the head is one.

        To `insist` is to wait for every mirror's hint. Without `again`, it does not try if it
        `has_just_failed`.
        """
        trusted, short = self.trusted, False

        async def ask(attempt: Attempt) -> None:
            nonlocal short
            if (hint := attempt.place.hint) and self.is_newer(hint) and self._overdue(since):
                await self.ask_head(attempt)  # which is of use even without the time
            if trusted.asked_time < since or short:  # an index that no beat reaches may be wrong
                await self.ask_time(attempt)
            if not job.done():
                await self.ask_head(attempt, trusted.current_index)
                short = True

        def useful(hint: Hint) -> bool:
            """An index that has just come shows a healed link sooner than a hint does."""
            return hint.has_time or self.is_newer(hint) or trusted.asked_time >= since

        job, began = Until(lambda: trusted.is_current(since), ask), installs.moment()
        if seconds > 0 and (again or not self.has_just_failed()):
            race = self.race(job, useful, seconds, optional=not insist)
            await race.run(rounds=2, troubled=self._overdue(since))
            self._in_vain = None if job.done() else trusted.head
            self._in_vain_for, self._in_vain_used = began, time.monotonic()
        if not job.done() and trusted.head:
            self.unconfirmed = time.monotonic(), trusted.head
        return job.done()


def stale(reason: str) -> Refused:
    step = "check `keel status`: installs resume once a mirror has a new beat"
    return Refused([Refusal("all packages", Cause.STALE, "stale", reason, step)])


async def ends_by(task: asyncio.Task[object], deadline: float) -> bool:
    """Wait for a task that other calls share, and so leave it running. Raises what it raised.

    Waits for a core put the deadline off, as they do a search's, which must not be cut short.
    """
    left, deadline = deadline - time.monotonic(), deadline - core_wait()
    while not (await asyncio.wait([task], timeout=left))[0]:
        if (left := deadline + core_wait() - time.monotonic()) <= 0:
            break
    if task.done():
        task.result()
    return task.done()


class Until(Job):
    def __init__(self, done: Callable[[], bool], ask: Callable[[Attempt], Awaitable[None]]) -> None:
        self._done, self._ask = done, ask

    def done(self) -> bool:
        return self._done()

    async def attempt(self, attempt: Attempt) -> None:
        await self._ask(attempt)
