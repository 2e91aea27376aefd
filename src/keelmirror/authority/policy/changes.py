"""The steps that change what the policy goes by, and the files that each makes it judge again."""

import msgspec

from keelmirror.authority.marking import mark, sweep
from keelmirror.authority.overlay import Overlay
from keelmirror.authority.policy import rules
from keelmirror.authority.steps import JudgeStep, Objection, WaiveStep
from keelmirror.authority.upstream import covered
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Hold, HoldSource
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.policy import Waiver, decode_policy
from keelmirror.wire.writes import Assess

PASS = "policy", "pass"


class Pass(msgspec.Struct, frozen=True):
    """One walk through the catalog, which the next leader takes up where it stands."""

    began: int = 0  # the version
    start: bytes | None = None  # the key to go on from, until it has ended
    licenses: bool = False  # whether it has to read them
    repaired: int = 0  # the last repair that it knows of, which may have merged other files in


def pass_of(plan: Overlay) -> Pass:
    saved = plan.setting(*PASS)
    return decode(saved, Pass) if saved else Pass()


def begin_pass(plan: Overlay, setting: bytes) -> None:
    """Call it before the policy's setting is replaced."""
    old, new, last = rules.policy_of(plan), decode_policy(setting), pass_of(plan)
    if new != old:
        licenses = new.license_rule != old.license_rule or (
            last.licenses and last.start is not None
        )
        plan.put_setting(*PASS, encode(Pass(plan.version, b"", licenses, last.repaired)))
        plan.policy = new


def judge(plan: Overlay, step: JudgeStep) -> None:
    if entry := plan.find(step.key, step.entry):
        plan.licenses.update(step.license)
        mark(plan, step.key, entry)


def assess(plan: Overlay, op: Assess) -> None:
    group = rules.flaws_group(project := Target(op.ecosystem, op.project))
    old = [decode(saved, Assess)] if (saved := plan.setting(group, op.id)) else []
    if op in old or (old and op.is_older_than(old[0], plan.now)):
        return
    plan.put_setting(group, op.id, encode(op))
    plan.flaws.pop(project, None)
    if rules.policy_of(plan).uses_advisories:
        named = (it for it in (op, *old) if it.versions or it.ranges or it.fixes)
        holds = [
            Hold(HoldSource.POLICY, versions=it.versions + it.fixes, ranges=it.ranges)
            for it in named
        ]
        sweep(plan, project, covered(plan, project, holds))


def waive(plan: Overlay, step: WaiveStep) -> None:
    op, target, expired = step
    named = [Target.of(it) for _, it in plan.files_of(target)] if target.digest else [target]
    if not named:
        raise Objection("unlisted", str(target))
    for each in named:
        old = plan.setting(rules.WAIVERS, name := rules.waiver_name(each, each.prefix))
        if expired and old and decode(old, Waiver).until > plan.now:
            continue  # it has been renewed meanwhile
        if op.seconds or old:
            waiver = Waiver(str(each), op.reason, step.until(plan.now))
            plan.put_setting(rules.WAIVERS, name, encode(waiver) if op.seconds else b"")
            plan.tally.leaves += 1
            plan.waived.append(str(each))
            sweep(plan, each)
