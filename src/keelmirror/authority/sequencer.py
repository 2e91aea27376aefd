"""One term of leading: putting writes into entries, and an entry into every quiet period."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace

from keelmirror.authority.acts import Acts
from keelmirror.authority.payload import Payload
from keelmirror.authority.plan import Plan, Tally
from keelmirror.authority.steps import Objection, Step, Stop
from keelmirror.authority.upstream import UpstreamPlan
from keelmirror.consensus.driver import NotAppended, ReplicatedLog
from keelmirror.consensus.messages import Position
from keelmirror.errors import KeelError, UnknownFate
from keelmirror.node.ledger import Ledger
from keelmirror.trust.clock import SYSTEM
from keelmirror.verify import beats
from keelmirror.verify.records import encode_delta
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import ENTRY_FILES, Problem

LOOK_SECONDS = 0.1  # how soon an idle leader notices that it no longer leads


class Deposed(KeelError):
    """This replica does not lead, or has stopped leading."""


@dataclass(eq=False)
class Job:
    """Steps on their way into the log. With none, it only waits for an entry to commit."""

    steps: Sequence[Step] = ()
    # Whether the bytes of its files are safe, if it goes into the entry with this index.
    backed: Callable[[int], bool] = lambda index: True
    advanced: Callable[[], None] = lambda: None
    who: str = ""  # the name of its token, for the audit log
    taken: int = 0
    tally: Tally = field(default_factory=Tally)
    problem: Problem | None = None
    version: int = 0  # the last that it changed
    index: int = 0  # of the last entry that it was part of


class Sequencer:
    def __init__(self, ledger: Ledger, log: ReplicatedLog, term: int) -> None:
        self.ledger, self.log, self.term = ledger, log, term
        self._urgent: dict[Job, asyncio.Event] = {}
        self._others: dict[Job, asyncio.Event] = {}
        self._arrived = asyncio.Event()
        self._over = self._urgent_alone = False

    def plan(self) -> Plan:
        """Starts from every write saved so far, provided that a job returns afterwards."""
        return UpstreamPlan(self.ledger.view(), self.ledger.root(1), SYSTEM.wall() // 1000)

    async def submit(self, job: Job) -> None:
        """Return once an entry has committed, and the job is done, has a problem or is not backed.

        It goes on if the caller is cancelled: half a revocation helps nobody.
        """
        if not self._over:
            small = len(job.steps) <= ENTRY_FILES
            urgent = small and all(type(step) is Stop for step in job.steps)
            (self._urgent if urgent else self._others)[job] = done = asyncio.Event()
            self._arrived.set()
            await done.wait()
        if self._over:
            raise Deposed("this replica has stopped leading")

    async def run(self) -> None:
        """Return when the term is over."""
        loop, period = asyncio.get_running_loop(), beats.period(self.ledger.config.max_age)
        due = loop.time() + period
        try:
            with suppress(NotAppended, UnknownFate):
                while (after := self.log.ready()) and after.term == self.term:
                    if self._urgent or self._others or loop.time() >= due:
                        due = loop.time() + period
                        await self._append(after)
                        continue
                    self._arrived.clear()
                    with suppress(TimeoutError):
                        async with asyncio.timeout_at(min(due, loop.time() + LOOK_SECONDS)):
                            await self._arrived.wait()
        finally:
            self._over = True
            for done in (*self._urgent.values(), *self._others.values()):
                done.set()

    async def _append(self, after: Position) -> None:
        plan, index = self.plan(), after.index + 1
        included: list[tuple[Job, dict[Job, asyncio.Event], bool]] = []
        # Urgent jobs do not wait for others' work as well, but only every second entry is theirs.
        self._urgent_alone = bool(self._urgent) and not self._urgent_alone
        for queue in (self._urgent,) if self._urgent_alone else (self._urgent, self._others):
            full = plan.files + ENTRY_FILES
            for job in queue:
                if plan.files >= full:
                    break
                backed = job.backed(index)
                if backed:
                    _take_part(plan, job)
                done = not backed or job.problem is not None or job.taken == len(job.steps)
                included.append((job, queue, done))
        lifetime = beats.lifetime_ms(self.ledger.config.max_age)
        delta = encode_delta(plan.changes) if plan.changes else b""
        await self.log.propose(encode(Payload(1, lifetime, delta)), after)
        for job, queue, done in included:
            job.index = index
            job.advanced()
            waiter = queue.pop(job)
            if done:
                waiter.set()
            else:
                self._others[job] = waiter


def _take_part(plan: Plan, job: Job) -> None:
    """Add a job's next steps to a plan: all that fit, or none if one of them has a problem."""
    changes, before = dict(plan.changes), replace(job.tally)
    plan.tally, full = job.tally, plan.files + ENTRY_FILES
    acts = Acts(plan, job.who)
    try:
        while job.taken < len(job.steps) and plan.files < full:
            plan.take(step := job.steps[job.taken])
            acts.note(step)
            job.taken += 1
    except Objection as objection:
        job.problem = Problem(job.taken, objection.kind, str(objection))
        plan.changes, job.tally = changes, before
        return
    acts.save()
    if job.tally.leaves > before.leaves or not changes.keys().isdisjoint(job.tally.settled):
        job.version = plan.view.version + 1
