"""A deletion's way through the leader."""

from collections.abc import Callable

from msgspec.structs import replace

from keelmirror.authority.replication.sequencer import Sequencer, WriteJob
from keelmirror.authority.rules import deleting
from keelmirror.authority.rules.progress import FORGOTTEN, is_forgotten
from keelmirror.authority.rules.second_person import DeletionRule, limit_of
from keelmirror.authority.rules.steps import DeleteStep, Objection, step_of
from keelmirror.authority.serving.freeing import PART_SECONDS
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import FORMAT
from keelmirror.wire.writes import MAX_LISTED, Delete, OpProblem, Outcome, Write


async def save_deletions(
    sequencer: Sequencer,
    write: Write,
    grant: Grant,
    advanced: Callable[[], None],
    is_granted: Callable[[], bool],
) -> Outcome:
    """`overtaken` has the ops whose files were spared, and `awaiting` those that were proposed."""
    await sequencer.await_migration(advanced)
    pace, name = TimeSlicer(advanced), write.ticket.write if write.ticket else b""
    steps, problems = await _check(write, grant, pace)
    if sequencer.plan().format < FORMAT:
        problems = [OpProblem(0, "rejected", Delete.too_early())]
    elif type(write.sent_at) is int and is_forgotten(sequencer.plan(), name, write.sent_at):
        problems = [OpProblem(0, "unknown", FORGOTTEN)]
    limit = None if problems else limit_of(sequencer.plan())
    rule = None if limit is None else DeletionRule(grant.name, limit, grant.account)
    if rule:
        await rule.survey(sequencer.plan(), steps, pace)
    if not (problems or is_granted()):
        problems = [OpProblem(0, "forbidden", f"the token of {grant.name} has ended")]
    saves = not (problems or write.preview)
    job = WriteJob(steps, advanced=advanced, who=grant.name, write=name, rule=rule)
    job.part_seconds = PART_SECONDS
    job = job if saves else WriteJob()  # a deposed leader's answer would rest on an old catalog
    while not job.index or not (job.finished or job.problem):
        await sequencer.submit(job)
    outcome = Outcome(
        job.version or sequencer.signed_catalog.view().version,
        job.index,
        job.tally.changed,
        problems=[job.problem] if job.problem else problems,
        keeping_seconds=deleting.keeping_seconds(sequencer.plan()),
    )
    if not saves:
        return replace(outcome, awaiting=rule.awaiting(write.ops) if rule else [])
    # From the catalog, since an earlier attempt may have taken some of the steps.
    plan = sequencer.plan()
    for at, step in enumerate(steps):
        if files := deleting.meant(plan, step):
            is_proposed = rule and plan.setting(deleting.PROPOSED, str(step.target))
            awaits = is_proposed and not (step.op.undo or deleting.is_spared(plan, step, files))
            (outcome.awaiting if awaits else outcome.overtaken).append(at)
        elif step.op.undo and deleting.is_beyond_undoing(plan, step):
            outcome.overtaken.append(at)
        if pace.due():
            await pace.rest()
            plan = sequencer.plan()
    return outcome


async def _check(
    write: Write, grant: Grant, pace: TimeSlicer
) -> tuple[list[DeleteStep], list[OpProblem]]:
    steps, problems = list[DeleteStep](), list[OpProblem]()
    for position, op in enumerate(write.ops):
        try:
            if type(op) is not Delete:
                raise Objection("usage", "a write that deletes can do nothing else")
            step = step_of(op, grant, write.ops)
            assert type(step) is DeleteStep
            steps.append(step)
        except Objection as objection:
            problems.append(OpProblem(position, objection.kind, str(objection)))
            if len(problems) == MAX_LISTED:
                break
        if pace.due():
            await pace.rest()
    return steps, problems
