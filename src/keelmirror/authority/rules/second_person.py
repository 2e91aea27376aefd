"""Making revocations and deletions beyond a token's daily limit wait until another token asks too.

A revocation is a hold meanwhile.
"""

from collections.abc import Sequence
from hashlib import sha256

import msgspec
from msgspec.structs import replace

from keelmirror.authority.rules import deleting
from keelmirror.authority.rules.marking import active
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.sparing import is_reached
from keelmirror.authority.rules.steps import DeleteStep, Step, StopStep
from keelmirror.authority.rules.stopping import own_leaf, was_rejected
from keelmirror.config import CLUSTER_SETTINGS, SECOND_PERSON_SETTING
from keelmirror.ecosystems.linked import MANIFEST, variants_below
from keelmirror.ecosystems.targets import Target
from keelmirror.node.private_names import pseudonyms
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry, Release, State, Tombstone
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.writes import MAX_REASON, AnyOp

REVOKED_ALONE = "revoked-alone"  # settings, by name or account: its last revocation and its count
DELETED_ALONE = "deleted-alone"  # likewise
PROPOSERS = "proposers"  # settings, by token name: the accounts that have proposed under it
DAY = 86400
AWAITING = " (a revocation that awaits a second person)"


def limit_of(plan: DeltaPlan) -> int | None:
    """How many versions, files and digests one token may revoke alone in a day."""
    setting = plan.setting(CLUSTER_SETTINGS, SECOND_PERSON_SETTING)
    limit: int | None = msgspec.json.decode(setting or b"null")
    return limit


class SecondPersonRule:
    """For one write. It counts as it plans, so that many small writes get no further than one."""

    _counted = REVOKED_ALONE

    def __init__(self, who: str, limit: int, account: str = "") -> None:
        self._digests, self._limit = (sha256(who.encode()).hexdigest()[:32], account), limit
        self._use([])
        self._too_large = False
        self._held: set[int] = set()  # the identities of ops

    def _use(self, secrets: list[bytes]) -> None:
        """The first secret may be made while the write is under way."""
        self._secrets, (who, account) = secrets, self._digests
        self._names = pseudonyms(secrets, who)
        self._accounts = pseudonyms(secrets, account) if account else []

    async def survey(self, plan: DeltaPlan, steps: Sequence[Step], pace: TimeSlicer) -> None:
        """A write that would pass the limit waits whole."""
        alone = []
        self._use(plan.secrets)
        for step in steps:
            if isinstance(step, StopStep | DeleteStep) and self._is_alone(plan, step):
                alone.append(id(step.op))
            plan.forget()
            if pace.due():
                await pace.rest()
        self._too_large = self._used(plan)[1] + len(alone) > self._limit
        self._held = set(alone if self._too_large else ())

    def permitted(self, plan: DeltaPlan, step: Step) -> Step:
        if plan.secrets != self._secrets:
            self._use(plan.secrets)
        if not (isinstance(step, StopStep | DeleteStep) and self._is_alone(plan, step)):
            return step
        used, is_rejected = self._used(plan)[1], type(step) is StopStep and _is_rejected(plan, step)
        if not self._too_large and used < self._limit and not is_rejected:
            # Dated by the last one, so that no 24 hours have more than the limit.
            for counter in (self._names[0], *self._accounts[:1]):
                plan.put_setting(self._counted, counter, encode((plan.now, used + 1)))
            return step
        self._held.add(id(step.op))
        who = self._names[0]
        if self._accounts:
            accounts = {*_accounts(plan, who), self._accounts[0]}
            plan.put_setting(PROPOSERS, who, encode(sorted(accounts)))
        if isinstance(step, DeleteStep):
            return step._replace(proposer=who)
        step = _as_named(plan, step)
        reason = step.op.reason[: MAX_REASON - len(AWAITING)] + AWAITING
        return step._replace(op=replace(step.op, action="hold", reason=reason, proposer=who))

    def awaiting(self, ops: Sequence[AnyOp]) -> list[int]:
        return [at for at, op in enumerate(ops) if id(op) in self._held]

    def _used(self, plan: DeltaPlan) -> tuple[int, int]:
        counters = *self._names, *self._accounts
        saved = filter(None, (plan.setting(self._counted, it) for it in counters))
        since, used = max((decode(it, tuple[int, int]) for it in saved), default=(0, 0))
        return (since, used) if plan.now < since + DAY else (plan.now, 0)

    def _is_alone(self, plan: DeltaPlan, step: StopStep | DeleteStep) -> bool:
        """Whether it would revoke or delete something new, which nobody else has asked to."""
        if isinstance(step, DeleteStep):
            if step.op.undo or not (files := deleting.meant(plan, step)):
                return False
            saved = plan.setting(deleting.PROPOSED, str(step.target))
            proposer, when = decode(saved, tuple[str, int]) if saved else ("", 0)
            asked = [proposer] * (plan.now < when + deleting.WEEK)
            return self._is_only(plan, asked) and not deleting.is_spared(plan, step, files)
        op, target, *_ = step
        if op.action != "revoke":
            return False
        files = plan.files_of(target) if target.filename else []
        if target.filename and not files:
            return False
        if not (own := own_leaf(plan, target, files)):
            # An index that one platform took along. Its others are still to be revoked.
            return (named := _as_named(plan, step)) != step and self._is_alone(plan, named)
        is_revoked = isinstance(leaf := own[1], Entry | Release) and leaf.state is State.REVOKED
        if is_revoked and not any(is_reached(plan, op, it) for _, it in plan.files_of(target)):
            return False
        return self._is_only(plan, [hold.proposer for hold in active(leaf.holds)])

    def _is_only(self, plan: DeltaPlan, proposers: list[str]) -> bool:
        others = {*proposers} - {"", *self._names}
        return all({*self._accounts} & {*_accounts(plan, proposer)} for proposer in others)


class DeletionRule(SecondPersonRule):
    """It counts apart, or cleaning up could use up what an urgent revocation needs."""

    _counted = DELETED_ALONE


def _as_named(plan: DeltaPlan, step: StopStep) -> StopStep:
    """A tombstone has no holds, so a revoked index has its platforms' proposal on its name."""
    if (digest := step.target.digest) and type(plan.stop_of(digest)) is Tombstone:
        variants = variants_below(plan, step.target).digests
        if any(type(plan.stop_of(it)) is not Tombstone for it in variants):
            index = next(it for _, it in plan.entries_of(digest) if it.filename == MANIFEST)
            return step._replace(target=(named := Target.of(index).release), prefix=named.prefix)
    return step


def _is_rejected(plan: DeltaPlan, step: StopStep) -> bool:
    """Such a one becomes a hold, which changes no later decision."""
    own = own_leaf(plan, step.target, plan.files_of(step.target) if step.target.filename else [])
    return bool(own and was_rejected(own[1], step.op))


def _accounts(plan: DeltaPlan, proposer: str) -> list[str]:
    saved = plan.setting(PROPOSERS, proposer)
    return decode(saved, list[str]) if saved else []
