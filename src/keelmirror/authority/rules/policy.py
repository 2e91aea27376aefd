"""What the policy says of one file. Each of its objections is a hold in the file's own entry.

`marking.mark` asks here whenever it stores a file, so none is ever saved before it is judged. A
hold keeps the version in which the objection was first made to any file of its release, and the
time at which its grace began, if it has one.
"""

from collections.abc import Iterator
from functools import lru_cache
from hashlib import sha256
from typing import get_args

import msgspec
from msgspec.structs import replace

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.ecosystems import WITH_INSTALLERS
from keelmirror.ecosystems.spdx import is_usable, spdx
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
from keelmirror.verify.verdict import BY_POLICY, warnings_of
from keelmirror.wire.incidents import utc
from keelmirror.wire.messages import decode
from keelmirror.wire.policy import (
    AGE,
    APPLIED_SETTING,
    LICENSE,
    SEVERITY,
    UNREAD,
    Applied,
    Policy,
    Severity,
    Waiver,
    decode_applied,
)
from keelmirror.wire.writes import Assess

FLAWS = "flaws:"  # with a project's hash, a group of settings: a Flaw for each advisory
WAIVERS = "waivers"  # settings, by `waiver_name`: a Waiver, or nothing once it has ended
NOT_READ = f"{LICENSE}: its licence cannot be read yet"
WAIVERS_ENDED = "waivers-ended"  # by the same names: the version in which a person last ended it
_SEVERITIES = get_args(Severity)


class Flaw(msgspec.Struct, frozen=True):
    said: Assess
    version: int  # of the catalog, in which it last came to say more


def applied(plan: Overlay) -> Applied:
    if plan.policy is None:
        plan.policy = decode_applied(plan.setting(*APPLIED_SETTING))
    return plan.policy


def is_subject(entry: Entry) -> bool:
    """Not an image or a plain file, which have none of these facts, nor a file of the graph."""
    kind = WITH_INSTALLERS.get(entry.ecosystem)
    is_gone = entry.dropped or entry.state is State.REVOKED
    return bool(kind and not (is_gone or entry.filename.endswith(kind.graph_suffixes)))


def holds_in(entry: Entry) -> list[Hold]:
    return [it for it in entry.holds if it.source is HoldSource.POLICY]


def judge(plan: Overlay, key: bytes, entry: Entry) -> Entry:
    """As `judged`, for a file that is being stored. Clients have to hear of a warning."""
    new = judged(plan, key, entry)
    if new is not entry and entry.state is State.ALLOWED and warnings_of(new) != warnings_of(entry):
        plan.doubt(entry.digest)
    return new


def judged(plan: Overlay, key: bytes, entry: Entry) -> Entry:
    """With the policy's holds as they should be. A merge knows no time, and a pass follows it."""
    policy = applied(plan).policy
    if not (plan.now and (policy.has_rules or entry.holds)):
        return entry
    old = holds_in(entry)
    objections = [*_objections(plan, key, entry)] if policy.has_rules and is_subject(entry) else []
    waivers = _waivers_of(plan, key, entry) if objections else []
    listed = entry.published if waivers and _is_upstreams(plan, key, entry) else None
    new = [_standing(plan, listed, _placed(plan, key, entry, *it), waivers) for it in objections]
    if new == old:
        return entry
    return replace(entry, holds=(*(it for it in entry.holds if it not in old), *new))


def _is_upstreams(plan: Overlay, key: bytes, entry: Entry) -> bool:
    project = plan.project(entry, key)[1]
    return bool(project and project.upstream and not entry.is_own)


def _objections(plan: Overlay, key: bytes, entry: Entry) -> Iterator[tuple[str, str, bool]]:
    """Each one's id and reason, and whether it comes from an advisory that is news."""
    policy, version = applied(plan).policy, applied(plan).version
    if _is_upstreams(plan, key, entry):
        if policy.min_age and (ripe := entry.published + policy.min_age) > plan.now:
            yield AGE, f"{AGE}: it is below the minimum age until {utc(ripe)}", False
        file = Target.of(entry)
        for flaw in _flaws_of(plan, file.whole) if policy.deny_severity else ():
            said = flaw.said
            if rank(said.severity) >= rank(policy.deny_severity) and file.is_reached_by(
                scope(said)
            ):
                why = f"{SEVERITY}: {said.id} is {said.severity}"
                yield f"{SEVERITY} {said.id}", why, flaw.version > version
    if entry.is_freed and policy.deny_licenses:  # its waiver still covers it when it comes back
        waived = (
            it for it in holds_in(entry) if it.id == LICENSE and it.status is HoldStatus.ENDED
        )
        yield from ((it.id, it.reason.removeprefix(BY_POLICY), False) for it in waived)
    if not entry.has_bytes or not policy.deny_licenses:
        return
    if (key, entry.digest) not in plan.licenses:  # only a pass or an admission reads it
        kept = (it for it in holds_in(entry) if it.id in (LICENSE, UNREAD))
        yield from ((it.id, it.reason.removeprefix(BY_POLICY), False) for it in kept)
    elif (stated := plan.licenses[key, entry.digest]) is None:
        yield UNREAD, NOT_READ, False
    elif not is_usable(expression := spdx(stated), policy.deny_licenses):
        why = f"its licence is {expression.replace('LicenseRef-', '')[:200]}"
        yield LICENSE, f"{LICENSE}: {why}", False


def _placed(plan: Overlay, key: bytes, entry: Entry, name: str, why: str, is_news: bool) -> Hold:
    """A file shares the past of an objection with the others of its version."""
    hold = Hold(HoldSource.POLICY, name, BY_POLICY + why, since=plan.version)
    if not (known := next((it for it in holds_in(entry) if it.id == name), None)):
        files = [it for _, it in plan.files_of(Target.of(entry).release)]
        known = next((it for file in files for it in holds_in(file) if it.id == name), None)
        is_in_use = any(it.is_stored for it in files)
        if is_news and is_in_use and not known:
            return replace(hold, dates=((0, plan.now + 1),))  # `now` is rounded down
    return replace(hold, since=known.since, dates=known.dates) if known else hold


def _standing(plan: Overlay, listed: int | None, hold: Hold, waivers: list[Waiver]) -> Hold:
    """`listed` is the date of an upstream's file."""
    policy = applied(plan)

    def covers(waiver: Waiver) -> bool:
        """A licence is read only at admission, and has broken the rule ever since it was listed."""
        was_there = hold.id == LICENSE and listed is not None and listed <= waiver.given
        return (
            min(hold.since, policy.licenses_version if was_there else hold.since) <= waiver.version
        )

    if waiver := next(filter(covers, waivers), None):
        return replace(hold, status=HoldStatus.ENDED, since=min(hold.since, waiver.version))
    if (end := end_of_grace(policy.policy, hold)) > plan.now:
        reason = f"{hold.reason}, so it will be refused from {utc(end)}"
        return replace(hold, status=HoldStatus.WARNING, reason=reason)
    return hold


def end_of_grace(policy: Policy, hold: Hold) -> int:
    return hold.dates[0][1] + policy.grace if hold.dates and policy.grace else 0


def rank(severity: Severity | None) -> int:
    return _SEVERITIES.index(severity) if severity else -1


def scope(flaw: Assess) -> Hold:
    """Only for one that names something: a hold with neither versions nor ranges is on all."""
    return Hold(HoldSource.POLICY, versions=flaw.versions, ranges=flaw.ranges)


@lru_cache(1024)
def flaws_group(project: Target) -> str:
    return FLAWS + sha256(f"{project.ecosystem}/{project.project}".encode()).hexdigest()


def _flaws_of(plan: Overlay, project: Target) -> list[Flaw]:
    if (flaws := plan.flaws.get(project)) is None:
        rows = plan.under(settings_prefix(group := flaws_group(project)))
        values = (it.value for _, it in rows if type(it) is Setting and it.group == group)
        every = sorted((decode(it, Flaw) for it in values), key=lambda it: it.said.id)
        flaws = plan.flaws[project] = [it for it in every if it.said.versions or it.said.ranges]
    plan.files += len(flaws) // 16
    return flaws


def waiver_name(target: Target | Entry, prefix: bytes) -> str:
    return sha256(f"{target.ecosystem}/{target.project}:".encode() + prefix).hexdigest()


def _waivers_of(plan: Overlay, key: bytes, entry: Entry) -> list[Waiver]:
    """Those in force for its project, its release or itself."""
    names = (waiver_name(entry, key[:it]) for it in (PROJECT_BYTES, RELEASE_BYTES, KEY_BYTES))
    saved = (decode(it, Waiver) for name in names if (it := plan.setting(WAIVERS, name)))
    return [it for it in saved if it.until > plan.now]
