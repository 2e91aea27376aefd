"""The steps that change what the policy goes by, and the files that each makes it judge again."""

import msgspec

from keelmirror.authority.rules import policy as rules
from keelmirror.authority.rules.marking import mark, sweep
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.policy import Flaw
from keelmirror.authority.rules.steps import JudgeStep, Objection, PolicyStep, WaiveStep
from keelmirror.authority.rules.upstream import covered
from keelmirror.catalog.comparing import left_out
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry, Hold, HoldSource, Setting, setting_key
from keelmirror.verify.verdict import BY_POLICY
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.policy import APPLIED_SETTING, LICENSE, UNREAD, Applied, Policy, Waiver
from keelmirror.wire.writes import ApplyPolicy, Assess

PASS = "policy", "pass"
RULES = 1  # it rises when a release judges files differently, so that all are judged again


class Pass(msgspec.Struct, frozen=True):
    """One walk through the catalog, which the next leader takes up where it stands."""

    began: int = 0  # the version
    start: bytes | None = None  # the key to go on from, until it has ended
    licenses: bool = False  # whether it has to read them
    repaired: int = 0  # the last repair that it knows of, which may have merged other files in
    rules: int = 0  # the RULES that it goes by

    @property
    def is_reading(self) -> bool:
        is_outdated = bool(self.began) and self.rules < RULES
        return is_outdated or (self.licenses and self.start is not None)


def pass_of(plan: Overlay) -> Pass:
    saved = plan.setting(*PASS)
    return decode(saved, Pass) if saved else Pass()


def take(plan: Overlay, step: PolicyStep) -> None:
    if isinstance(step, ApplyPolicy):
        _apply(plan, step.policy)
    elif isinstance(step, Assess):
        _assess(plan, step)
    elif isinstance(step, WaiveStep):
        _waive(plan, step)
    else:
        _judge(plan, step)


def applying(plan: Overlay, new: Policy) -> Applied:
    old = rules.applied(plan)
    is_alike = old.policy.deny_severity == new.deny_severity
    has_same_licenses = {*old.policy.deny_licenses} == {*new.deny_licenses}
    return Applied(
        new,
        old.version if is_alike else plan.version,
        old.licenses_version if has_same_licenses else plan.version,
    )


def _apply(plan: Overlay, new: Policy) -> None:
    if new != rules.applied(plan).policy:
        replace_policy(plan, applying(plan, new))
        setting = Setting(*APPLIED_SETTING, msgspec.json.encode(plan.policy))
        plan.amend(setting_key(*APPLIED_SETTING), setting)
    elif left_out(plan.view) and (saved := plan.setting(*APPLIED_SETTING)):
        # Its line keeps a late merge from loosening it.
        plan.restate(setting_key(*APPLIED_SETTING), Setting(*APPLIED_SETTING, saved))


def replace_policy(plan: Overlay, new: Applied) -> None:
    """Its setting is the caller's to save."""
    old = rules.applied(plan).policy
    start_pass(plan, licenses={*new.policy.deny_licenses} != {*old.deny_licenses})
    plan.policy = new


def start_pass(plan: Overlay, *, licenses: bool) -> None:
    last = pass_of(plan)
    plan.put_setting(
        *PASS, encode(Pass(plan.version, b"", licenses or last.is_reading, last.repaired, RULES))
    )


def licenses_read(plan: Overlay) -> frozenset[str]:
    """Those for which every stored file has been looked at."""
    return frozenset(() if pass_of(plan).is_reading else rules.applied(plan).policy.deny_licenses)


def held_unless_read(plan: Overlay, entry: Entry, read: frozenset[str]) -> Entry:
    """For another history's file, which has been looked at for the licences in `read`."""
    is_read = read.issuperset(rules.applied(plan).policy.deny_licenses)
    is_held = any(it.id in (LICENSE, UNREAD) for it in rules.holds_in(entry))
    if is_read or is_held or not (entry.has_bytes and rules.is_subject(entry)):
        return entry
    hold = Hold(HoldSource.POLICY, UNREAD, BY_POLICY + rules.NOT_READ, since=plan.version)
    return msgspec.structs.replace(entry, holds=(*entry.holds, hold))


def still_held(plan: Overlay, entry: Entry, ours: Entry, read: frozenset[str]) -> Entry:
    """Another history's release counts only if it has looked for all that is denied here."""
    if read.issuperset(rules.applied(plan).policy.deny_licenses):
        return entry
    own = [it for it in rules.holds_in(ours) if it.id in (LICENSE, UNREAD)]
    theirs = [it for it in rules.holds_in(entry) if it.id in (LICENSE, UNREAD)] if own else []
    holds = *(it for it in entry.holds if it not in theirs), *own
    return msgspec.structs.replace(entry, holds=holds)


def _judge(plan: Overlay, step: JudgeStep) -> None:
    if entry := plan.find(step.key, step.entry):
        plan.licenses.update(step.license)
        mark(plan, step.key, entry)


def _assess(plan: Overlay, op: Assess) -> None:
    group = rules.flaws_group(project := Target(op.ecosystem, op.project))
    old = [decode(saved, Flaw).said] if (saved := plan.setting(group, op.id)) else []
    if op in old or (old and op.is_older_than(old[0])):
        return
    plan.put_setting(group, op.id, encode(Flaw(op, plan.version)))
    plan.flaws.pop(project, None)
    if rules.applied(plan).policy.deny_severity:
        holds = [rules.scope(it) for it in (op, *old) if it.versions or it.ranges]
        sweep(plan, project, covered(plan, project, holds))


def _waive(plan: Overlay, step: WaiveStep) -> None:
    op, target, expired = step
    named = [Target.of(it) for _, it in plan.files_of(target)] if target.digest else [target]
    if not (expired or (named and any(plan.some_files(target)))):
        raise Objection("unlisted", str(target))
    for each in named:
        old = plan.setting(rules.WAIVERS, name := rules.waiver_name(each, each.prefix))
        if expired and old and decode(old, Waiver).until > plan.now:
            continue  # it has been renewed meanwhile
        if not (op.seconds or expired):  # also for one that only a node which is away knows
            plan.put_setting(rules.WAIVERS_ENDED, name, b"%d" % plan.version)
            plan.put_setting(rules.WAIVERS, name, b"")
        if op.seconds or old:
            # An objection that shares its version was not known to whoever gave it.
            waiver = Waiver(str(each), op.reason, step.until(plan.now), plan.version - 1, plan.now)
            plan.put_setting(rules.WAIVERS, name, encode(waiver) if op.seconds else b"")
            plan.tally.leaves += 1
            sweep(plan, each)
