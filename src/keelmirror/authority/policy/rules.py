"""What the policy says of one file. Each rule that it breaks is a hold in the file's own entry.

`marking.mark` asks here whenever it stores a file, so none is ever saved before it is judged.
"""

from collections.abc import Iterator
from datetime import datetime
from functools import lru_cache
from hashlib import sha256
from typing import get_args

from msgspec.structs import replace

from keelmirror.authority.overlay import Overlay
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.ecosystems import WITH_INSTALLERS
from keelmirror.ecosystems.spdx import UNKNOWN, is_usable, spdx
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    KEY_BYTES,
    PROJECT_BYTES,
    RELEASE_BYTES,
    Entry,
    Hold,
    HoldSource,
    HoldStatus,
    Setting,
    State,
    settings_prefix,
)
from keelmirror.verify.verdict import BY_POLICY
from keelmirror.wire.incidents import utc
from keelmirror.wire.messages import decode
from keelmirror.wire.policy import AGE, LICENSE, POLICY_SETTING, SEVERITY, Policy, decode_policy
from keelmirror.wire.writes import Assess, Severity

FLAWS = "flaws:"  # with a project's hash, a group of settings: an Assess for each advisory
WAIVERS = "waivers"  # settings, by `waiver_name`: a Waiver, or nothing once it has ended
UNREAD = "its licence cannot be read yet"
_UNTIL = "it is below the minimum age until "
_SEVERITIES = get_args(Severity)
_LATEST = 2**35  # seconds: an upstream can state any date
_NAMED = 3  # advisories in one reason


def policy_of(plan: Overlay) -> Policy:
    if plan.policy is None:
        plan.policy = decode_policy(plan.setting(CLUSTER_SETTINGS, POLICY_SETTING))
    return plan.policy


def is_subject(entry: Entry) -> bool:
    """Not an image or a plain file, which have none of these facts, nor a file of the graph."""
    kind = WITH_INSTALLERS.get(entry.ecosystem)
    is_gone = entry.dropped or entry.state is State.REVOKED
    return bool(kind and not (is_gone or entry.filename.endswith(kind.graph_suffixes)))


def holds_in(entry: Entry) -> list[Hold]:
    return [it for it in entry.holds if it.source is HoldSource.POLICY]


def judged(plan: Overlay, key: bytes, entry: Entry) -> Entry:
    """With the policy's holds as they should be. A waived one is kept as ended."""
    if not ((policy := policy_of(plan)).has_rules or entry.holds):
        return entry
    old = holds_in(entry)
    new = list(_broken(plan, policy, key, entry)) if policy.has_rules and is_subject(entry) else []
    if new and _is_waived(plan, key, entry):
        new = [replace(it, status=HoldStatus.ENDED) for it in new]
    if new == old:
        return entry
    return replace(entry, holds=(*(it for it in entry.holds if it not in old), *new))


def _broken(plan: Overlay, policy: Policy, key: bytes, entry: Entry) -> Iterator[Hold]:
    project = plan.project(entry, key)[1]
    if (is_upstreams := bool(project and project.upstream)) and policy.uses_advisories:
        file, flaws = Target.of(entry), _flaws_of(plan, Target(entry.ecosystem, entry.project))
        ripe = entry.published + policy.min_age
        is_young = ripe > plan.now if plan.now else any(it.id == AGE for it in holds_in(entry))
        if policy.min_age and is_young and not (policy.exempt_fixes and _is_fix(file, flaws)):
            yield _hold(AGE, f"{_UNTIL}{utc(min(ripe, _LATEST))}")
        if denied := [it for it in flaws if _denies(policy, it) and file.is_reached_by(scope(it))]:
            yield _hold(SEVERITY, _named(denied))
    if entry.state is State.SEEN or not policy.license_rule:
        return
    if (key, entry.digest) not in plan.licenses:
        kept = (it for it in holds_in(entry) if it.id == LICENSE)
        yield from (replace(it, status=HoldStatus.ACTIVE) for it in kept)
    elif why := _against_license(policy, plan.licenses[key, entry.digest], is_upstreams):
        yield _hold(LICENSE, why)


def _hold(rule: str, why: str) -> Hold:
    return Hold(HoldSource.POLICY, rule, f"{BY_POLICY}{rule}: {why[:250]}, see `keel waive`")


def end_of(hold: Hold) -> float:
    """Of a hold for a file's age, as its reason gives it."""
    return datetime.fromisoformat(hold.reason.partition(_UNTIL)[2].partition(",")[0]).timestamp()


def _is_fix(file: Target, flaws: list[Assess]) -> bool:
    fixes = (Hold(HoldSource.POLICY, versions=it.fixes) for it in flaws if it.fixes)
    return any(map(file.is_covered_by, fixes))


def _rank(severity: Severity | None) -> int:
    return _SEVERITIES.index(severity) if severity else -1


def _denies(policy: Policy, flaw: Assess) -> bool:
    if not (flaw.versions or flaw.ranges):
        return False
    if not flaw.severity:
        return policy.unknown_severity == "deny"
    return bool(policy.deny_severity) and _rank(flaw.severity) >= _rank(policy.deny_severity)


def scope(flaw: Assess) -> Hold:
    return Hold(HoldSource.POLICY, versions=flaw.versions, ranges=flaw.ranges)


def _named(flaws: list[Assess]) -> str:
    worst = sorted(flaws, key=lambda it: (-_rank(it.severity), it.id))[:_NAMED]
    names = (
        f"{it.id} is {it.severity or 'of unknown severity'}"
        + f" (fixed in {', '.join(it.fixes[-_NAMED:])})" * bool(it.fixes)
        for it in worst
    )
    return ", ".join(names) + f" and {len(flaws) - _NAMED:,} more" * (len(flaws) > _NAMED)


def _against_license(policy: Policy, stated: str | None, is_upstreams: bool) -> str:
    """A team's own packages seldom state one, and need none."""
    if stated is None:
        return UNREAD
    expression, denied = spdx(stated), policy.deny_licenses
    if not is_usable(expression, denied):
        return f"its licence is {expression.replace('LicenseRef-', '')}"
    is_strict = is_upstreams and policy.unknown_license == "deny"
    if is_strict and not is_usable(expression, (*denied, UNKNOWN)):
        return "its licence is unknown, which unknown-license denies"
    return ""


@lru_cache(1024)
def flaws_group(project: Target) -> str:
    return FLAWS + sha256(f"{project.ecosystem}/{project.project}".encode()).hexdigest()


def _flaws_of(plan: Overlay, project: Target) -> list[Assess]:
    if (flaws := plan.flaws.get(project)) is None:
        rows = plan.under(settings_prefix(group := flaws_group(project)))
        values = (it.value for _, it in rows if type(it) is Setting and it.group == group)
        flaws = plan.flaws[project] = [decode(it, Assess) for it in values]
    plan.files += len(flaws) // 16
    return flaws


def waiver_name(target: Target | Entry, prefix: bytes) -> str:
    return sha256(f"{target.ecosystem}/{target.project}:".encode() + prefix).hexdigest()


def _is_waived(plan: Overlay, key: bytes, entry: Entry) -> bool:
    names = (waiver_name(entry, key[:it]) for it in (PROJECT_BYTES, RELEASE_BYTES, KEY_BYTES))
    return any(plan.setting(WAIVERS, name) for name in names)
