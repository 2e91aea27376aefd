"""One term of leading: putting writes into entries, and an entry into every quiet period."""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field

from keelmirror.authority.replication.room import AMPLE, NO_ROOM, Headroom
from keelmirror.authority.rules import deferral, migration, privacy, restricting, staged_publishes
from keelmirror.authority.rules.auditing import AuditLog
from keelmirror.authority.rules.deferral import Deferral
from keelmirror.authority.rules.marking import SWEEPS
from keelmirror.authority.rules.overlay import Tally
from keelmirror.authority.rules.payload import Payload
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.progress import WriteProgress, read_progress, save_progress
from keelmirror.authority.rules.reservations import RESERVED, Reservation, Reservations
from keelmirror.authority.rules.second_person import SecondPersonRule
from keelmirror.authority.rules.steps import Objection, Step, StopStep, Sweep
from keelmirror.authority.rules.unfinished import UnfinishedMarks, unmark_projects
from keelmirror.consensus.driver import NotAppended, ReplicatedLog
from keelmirror.consensus.messages import Position
from keelmirror.errors import KeelError, UnknownFate
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify import beats
from keelmirror.verify.leaves import setting_key
from keelmirror.verify.records import encode_delta
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import ENTRY_FILES, Lead, OpProblem, Ticket

LOOK_SECONDS = 0.1  # how soon an idle leader notices that it no longer leads
# Work that a term inherits comes before any write. If its first part could stall a leader that is
# short of processor until it is deposed, it would do the same to each successor.
INHERITED_SECONDS = 0.25
KEPT_TICKETS = 50_000
STORING_GAP = 0.25  # between versions that store pending revocations, which nobody waits for


class Deposed(KeelError):
    """This replica does not lead, or has stopped leading."""


def _tell_nobody() -> None:
    pass


@dataclass(eq=False)
class WriteJob:
    """Steps on their way into the log. With none, it only waits for an entry to commit."""

    steps: Sequence[Step] = ()
    # Whether the bytes of its files are safe, if it goes into the entry with this index.
    backed: Callable[[int], bool] = lambda index: True
    advanced: Callable[[], None] = _tell_nobody
    who: str = ""  # the name of its token, for the audit log
    write: bytes = b""  # its ticket's id, if its progress is to be kept. Each op is then one step
    burst: object = None  # the same for revocations that came together, and share their audit lines
    deferral: Deferral | None = None  # its revocations that take no steps
    rule: SecondPersonRule | None = None
    whole: bool = False  # without a reservation, its steps are saved in one version or not at all
    reservation: Reservation | None = None
    marks: UnfinishedMarks | None = None
    needs_reservation: bool = False  # it is whole, and does not fit into one version
    left: Callable[[], None] = lambda: None  # called as it leaves the queue
    part_seconds: float = math.inf  # the longest that one version's part may take to plan
    taken: int = 0
    rest: list[Step] = field(default_factory=list)  # of steps that one version could not finish
    sweeps: set[bytes] = field(default_factory=set)  # their settings. Another job may end one
    tally: Tally = field(default_factory=Tally)
    problem: OpProblem | None = None
    version: int = 0  # the last that it changed
    index: int = 0  # of the last entry that it was part of

    @property
    def stepped(self) -> bool:
        return self.taken == len(self.steps) and not self.rest

    @property
    def finished(self) -> bool:
        return self.stepped and (self.deferral is None or self.deferral.finished)

    @property
    def may_be_rejected(self) -> bool:
        """For lack of room. The leader's own work waits, and so does a publish that has begun."""
        return bool(self.who) and self.advanced is not _tell_nobody and not self.reservation

    def can_go(self, room: Headroom | None) -> bool:
        """Whether the next entry may take a part of it, or show that there is no room."""
        if room is None or self.finished:
            return self.finished
        if (
            self.deferral and self.deferral.has_begun and self.stepped
        ):  # half a revocation helps nobody
            return room.fits(*self.deferral.next_size())
        return self.may_be_rejected or room.files > 0


class Sequencer:
    def __init__(
        self,
        signed_catalog: SignedCatalog,
        log: ReplicatedLog,
        term: int,
        is_majority_upgraded: Callable[[], bool] = lambda: True,
        headroom: Callable[[], Headroom | None] = lambda: AMPLE,
    ) -> None:
        self.is_majority_upgraded, self._headroom = is_majority_upgraded, headroom
        self.signed_catalog, self.log, self.term = signed_catalog, log, term
        self._urgent: dict[WriteJob, asyncio.Event] = {}
        self._others: dict[WriteJob, asyncio.Event] = {}
        self._arrived = asyncio.Event()
        self._over = self._urgent_alone = self._migrated = False
        self._upkeep = WriteJob()
        self._store_after = 0.0
        self._attempts: OrderedDict[bytes, int] = OrderedDict()  # the latest of each recent write
        self._later: dict[tuple[str, str], bytes] = {}  # settings, by group and name
        self._reservations = Reservations()
        self.freed_in = 0  # the last version of this term that frees bytes, saved or not

    def has_reservations(self) -> bool:
        """Such a publish may be finished on the strength of an earlier leader's receipts."""
        return bool(self._reservations)

    def is_idle(self) -> bool:
        return not (self._urgent or self._others)

    def is_stopping(self) -> bool:
        """Whether some parts of a large revocation, hold or release are saved, and some are not."""
        begun = (job for job in self._others if job.version)
        return any(all(type(step) is StopStep for step in job.steps[:1]) for job in begun)

    def set_later(self, group: str, name: str, value: bytes) -> None:
        """With the next entry that is made anyway, so that nothing waits for it. It may be lost."""
        self._later[group, name] = value

    def lead(self) -> Lead:
        return Lead(self.term, time.monotonic(), self.signed_catalog.view().version, True)

    def admits(self, ticket: Ticket) -> bool:
        """Not if its sender has given up or has sent it again, nor if it has come before."""
        if ticket.term != self.term or ticket.expires < time.monotonic():
            return False
        if ticket.attempt <= self._attempts.get(ticket.write, 0):
            return False
        self._attempts[ticket.write] = ticket.attempt
        if len(self._attempts) > KEPT_TICKETS:
            self._attempts.popitem(last=False)
        return True

    def plan(self) -> DeltaPlan:
        """Starts from every write saved so far, provided that a job returns afterwards."""
        return DeltaPlan(
            self.signed_catalog.view(), self.signed_catalog.root(1), SYSTEM.wall() // 1000
        )

    async def await_migration(self, advanced: Callable[[], None]) -> None:
        if not self._migrated and migration.blocks_writes(self.plan()):
            await self.submit(WriteJob(advanced=advanced))
        self._migrated = True

    async def submit(self, job: WriteJob) -> None:
        """Return once an entry has committed, and the job is done, has a problem or has to wait.

        It goes on if the caller is cancelled: half a revocation helps nobody.
        """
        await self._await_projects(job)
        if not self._over:
            small = len(job.steps) <= ENTRY_FILES and not job.deferral
            urgent = small and all(type(step) is StopStep for step in job.steps)
            (self._urgent if urgent else self._others)[job] = done = asyncio.Event()
            self._arrived.set()
            await done.wait()
        if self._over:
            raise Deposed("this replica has stopped leading")

    def _is_blocked(self, job: WriteJob) -> bool:
        return self._reservations.block(job.steps, job.taken, job.reservation)

    async def _await_projects(self, job: WriteJob) -> None:
        while not self._over and self._is_blocked(job):
            job.advanced()
            await asyncio.sleep(LOOK_SECONDS)

    @asynccontextmanager
    async def reserving(self, job: WriteJob, reservation: Reservation) -> AsyncIterator[None]:
        """Meanwhile `plan` has all that other writes add to these projects before the job ends."""

        def release() -> None:
            self._reservations.release(self.plan(), reservation.name)

        job.reservation = reservation
        await self._await_projects(job)
        self._reservations.take(reservation)
        try:
            await self.submit(WriteJob())  # an entry may be on its way
            yield
        finally:
            if job in self._others:
                job.left = release
            else:
                release()

    async def run(self) -> None:
        """Return when the term is over."""
        loop, period = asyncio.get_running_loop(), beats.period(self.signed_catalog.config.max_age)
        due = loop.time() + period
        finishing: asyncio.Task[None] | None = None
        try:
            self._reservations.inherit(self.plan())
            if steps := self.plan().left_over():
                self._others[self._upkeep] = asyncio.Event()
                self._upkeep.steps = steps
            for who, steps in deferral.interrupted(self.signed_catalog.view()):
                self._others[WriteJob(steps, who=who, part_seconds=INHERITED_SECONDS)] = (
                    asyncio.Event()
                )
            with suppress(NotAppended, UnknownFate):
                while (after := self.log.ready()) and after.term == self.term:
                    if finishing and finishing.done():
                        finishing = finishing.result()
                    if self._reservations.has_interrupted and not finishing:
                        left = self._reservations.take_abandoned(self.plan())
                        finishing = asyncio.create_task(self._finish(left)) if left else None
                    room = self._headroom()
                    if loop.time() >= due or self._has_work(room):
                        due = loop.time() + period
                        await self._append(after, room)
                        continue
                    self._arrived.clear()
                    with suppress(TimeoutError):
                        async with asyncio.timeout_at(min(due, loop.time() + LOOK_SECONDS)):
                            await self._arrived.wait()
        finally:
            self._over = True
            if finishing:
                finishing.cancel()
            for done in (*self._urgent.values(), *self._others.values()):
                done.set()

    async def _finish(self, reservation: Reservation) -> None:
        """A publish whose sender has gone. A majority had all its bytes before its first part."""
        who, write, steps = await staged_publishes.read(
            self.signed_catalog.view(), reservation.name
        )
        with suppress(Deposed):
            await self.submit(WriteJob(steps, who=who, write=write, reservation=reservation))
            self._reservations.release(self.plan(), reservation.name)

    def take_up_publishes(self) -> None:
        """Those that a merge has brought in half saved."""
        self._reservations.inherit(self.plan())

    def put_off_storing(self, seconds: float = STORING_GAP) -> None:
        self._store_after = max(self._store_after, time.monotonic() + seconds)

    def _has_work(self, room: Headroom | None) -> bool:
        if any(job.can_go(room) for queue in (self._urgent, self._others) for job in queue):
            return True
        view = self.signed_catalog.view()
        return bool(room and room.is_ample) and (self._may_store() or restricting.has_work(view))

    def _may_store(self) -> bool:
        return (
            time.monotonic() >= self._store_after
            and self.signed_catalog.view().has_pending
            and not any(job.deferral for job in self._others)
        )

    def _needs_secret(self, plan: DeltaPlan) -> bool:
        if plan.secrets or not len(plan.view):
            return False
        deferrals = (job.deferral for job in self._others if job.deferral)
        return privacy.has_names(plan) or any(it.has_entries for it in deferrals)

    async def _append(self, after: Position, room: Headroom | None = AMPLE) -> None:
        plan, index, is_ample = self.plan(), after.index + 1, bool(room and room.is_ample)
        included: list[tuple[WriteJob, dict[WriteJob, asyncio.Event], bool]] = []
        # Urgent jobs do not wait for others' work as well, but only every second entry is theirs.
        self._urgent_alone = bool(self._urgent) and not self._urgent_alone
        queues = [self._urgent] if self._urgent_alone else [self._urgent, self._others]
        if migration.blocks_writes(plan):
            if is_ample:
                _take_part(plan, self._upkeep)
            for job in (*self._urgent, *self._others):
                job.advanced()
            queues = []
        if storing := len(queues) > 1 and is_ample and self._may_store():
            deferral.store_pending(plan)
        if queues and self._needs_secret(plan):
            privacy.make_secret(plan)
        logs: dict[object, AuditLog] = {}
        self._reservations.expire(plan)
        while self._later and queues and is_ample:
            names, value = self._later.popitem()
            if plan.setting(*names) != value:
                plan.put_setting(*names, value)
        for queue in queues:
            full = plan.files + ENTRY_FILES
            for job in queue:
                # Where room is short, each job is judged by what the last one has left.
                if plan.files >= full or (not is_ample and plan.files):
                    break
                if not job.can_go(room):
                    continue
                ready = job.backed(index) and not self._is_blocked(job)
                if ready:
                    _take_part(plan, job, logs, room or AMPLE)
                done = not ready or job.needs_reservation or job.problem is not None or job.finished
                included.append((job, queue, done))
        for log in logs.values():
            log.save()
        restricting.complete(plan, urgent=self._urgent_alone or not is_ample)
        lifetime = beats.lifetime_ms(self.signed_catalog.config.max_age)
        delta = encode_delta(plan.changes) if plan.changes else b""
        payload = Payload(plan.format, lifetime, delta)
        await self.log.propose(encode(payload), after)
        if storing or any(job.deferral for job, _, _ in included):
            self.put_off_storing()
        for job, queue, done in included:
            job.index = index
            job.advanced()
            waiter = queue.pop(job)
            if done:
                waiter.set()
                job.left()
            else:
                self._others[job] = waiter


def _take_part(
    plan: DeltaPlan,
    job: WriteJob,
    logs: dict[object, AuditLog] | None = None,
    room: Headroom = AMPLE,
) -> None:
    """Add a job's next steps to a plan: all that fit, or none if one of them has a problem.

    What it does in a burst is left in `logs`, for the caller to save.
    """
    if (earlier := read_progress(plan, job.write)).taken > job.taken:  # by another attempt
        job.taken, job.tally.changed, job.version = earlier.taken, earlier.changed, earlier.version
        job.rest = plan.left_over()
    if job.deferral and (steps := job.deferral.overtaken(plan)):
        job.steps = [*job.steps, *steps]
    is_waiting = job.deferral and job.deferral.waiting and not job.deferral.has_begun
    if job.deferral and is_waiting and not room.fits(*job.deferral.size()):
        job.problem = OpProblem(0, "rejected", NO_ROOM)
        return
    start, changed, leaves = job.taken, job.tally.changed, job.tally.leaves
    is_divided = not job.may_be_rejected or job.part_seconds < math.inf  # as deleting is
    full = plan.files + (max(room.files, 1) if is_divided and not room.is_ample else ENTRY_FILES)
    is_tried = job.may_be_rejected and not (room.is_ample or (job.deferral and job.stepped))
    deadline = time.monotonic() + job.part_seconds
    plan.begin(job.tally)
    log = AuditLog(plan, job.who)
    if job.deferral and job.stepped:
        job.steps = [*job.steps, *job.deferral.advance(plan, log, job.who)]
        plan.files += ENTRY_FILES  # other steps would not see what it has done
    try:
        while not job.stepped and plan.files < full:
            step = job.rest[-1] if job.rest else job.steps[job.taken]
            step = job.rule.permitted(plan, step) if job.rule else step
            following = plan.take(step)
            log.note(step)
            if type(step) is Sweep:
                job.sweeps.add(setting_key(SWEEPS, str(step.target)))
            if finishing := bool(job.rest):
                job.rest.pop()
            else:
                job.taken += 1
            job.rest += following
            if following:
                break  # they read what this version saves
            if finishing and not job.rest:
                break  # or the next step's objection would undo it, and leave a stop half saved
            if time.monotonic() >= deadline:
                break
        size = len(encode_delta(plan.changes)) if is_tried else 0
        if is_tried and not room.fits(len(plan.changes), size, is_whole=job.stepped and not start):
            job.problem = OpProblem(min(start, len(job.steps) - 1), "rejected", NO_ROOM)
    except Objection as objection:
        job.problem = OpProblem(job.taken, objection.kind, str(objection))
    if job.whole and not (job.problem or job.reservation) and job.taken < len(job.steps):
        job.needs_reservation, job.taken, job.rest = True, start, []
    if failed := job.problem or job.needs_reservation:
        plan.undo()
        job.tally = Tally(changed, leaves)
    if job.reservation:
        value = b"" if job.problem or job.taken == len(job.steps) else job.reservation.value
        if value or plan.setting(RESERVED, job.reservation.name):
            plan.put_setting(RESERVED, job.reservation.name, value)
        if not value:
            staged_publishes.clear(plan, job.reservation.name)
        if job.problem:
            unmark_projects(plan, job.reservation.projects if start else ())
        else:
            job.marks = job.marks or UnfinishedMarks(job.reservation.name, job.steps)
            job.marks.update(plan, start, job.taken)
    if failed:
        return
    if logs is None or job.burst is None:
        log.save()
    elif (shared := logs.setdefault(job.burst, log)) is not log:
        shared.absorb(log)
    if job.tally.leaves > leaves or not plan.changes.keys().isdisjoint(job.tally.settled):
        job.version = plan.version
    if job.write and job.tally.leaves:
        save_progress(plan, WriteProgress(job.write, job.taken, job.tally.changed, job.version))
