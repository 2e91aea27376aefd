"""Verdicts as refusals, which name the package, the cause and the next step."""

from collections.abc import Iterable

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import RESTRICTED, Cause, Refusal, Refused, inert
from keelmirror.verify.leaves import Entry, Project, State
from keelmirror.verify.verdict import BY_POLICY, RESTRICTION, Verdict, warnings_of
from keelmirror.wire.wants import MIN_AGE, NEXT_STEP, NOT_COMPARED, UNDECIDED

_WAIVE = "ask for `keel waive TARGET --for SECONDS --reason TEXT`"
_STEPS = {
    "revoked": "use another release; a revocation is permanent",
    "held": "use another release, or ask for `keel release` if a person holds it,"
    " and otherwise for `keel review --release`",
    "policy": f"use another release, or {_WAIVE}",
    "restricted": "ask an admin for the right to read it, which `keel restrict --allow` gives",
    "stale": "try again, and check `keel status`",
    "unlisted": "check the name and the version, or publish it",
    "unavailable": "try again, and check `keel status`",
}


def _refusal(target: Target, cause: Cause, state: str, reason: str, position: int) -> Refusal:
    refusal = Refusal(str(target.release), cause, state, reason, _STEPS[state], position)
    return refusal._replace(next_step=_STEPS["policy"]) if is_policys(refusal) else refusal


def as_held(target: Target) -> Project:
    """All that is known of a name that may not be read. Whatever acts on stops then refuses it."""
    return Project(target.ecosystem, target.project, holds=RESTRICTION)


def restricted(target: Target, position: int = -1) -> Refusal:
    refusal = _refusal(target, Cause.REVOKED, "held", RESTRICTED, position)
    return refusal._replace(next_step=_STEPS["restricted"], is_restricted=True)


def is_policys(refusal: Refusal) -> bool:
    """Whether only the policy objects. It refuses installs, and never what is installed."""
    return refusal.state == "held" and refusal.reason.startswith(BY_POLICY)


def way_out(refusal: Refusal, repair: str) -> str:
    """The next step, if a command is known that takes the package out of a lockfile."""
    if repair and is_policys(refusal):
        return f"{repair}; or {_WAIVE}"
    return refusal.step_or(repair)


def warning_lines(files: Iterable[Entry]) -> list[str]:
    """For the allowed files that the policy will refuse once their grace has ended."""
    said = {
        (str(Target.of(it).release), why) for it in files if it.holds for why in warnings_of(it)
    }
    lines = [inert(f"keel: warning: {name}: {why}") for name, why in sorted(said)]
    rest = len(lines) - Refused.SHOWN
    return lines[: Refused.SHOWN] + [f"keel: and {rest:,} more warnings"] * (rest > 0)


def refusal_of(target: Target, verdict: Verdict, position: int = -1) -> Refusal | None:
    """Of a digest alone, all that is asked is whether it is stopped."""
    if verdict.is_restricted:
        return restricted(target, position)
    if verdict.stopped:
        return _refusal(target, Cause.REVOKED, verdict.state.name.lower(), verdict.reason, position)
    if verdict.state is State.ALLOWED or not target.project:
        return None
    if verdict.state is State.SEEN and target.version is None:
        return None
    if verdict.state is State.DELETED:
        refusal = _refusal(target, Cause.UNLISTED, "unlisted", "it was deleted", position)
        return refusal._replace(next_step="use another version, or publish the same files again")
    reason = f"the catalog has no {target.filename or 'such release'}"
    reason = "not yet admitted from upstream" if verdict.state is State.SEEN else reason
    return _refusal(target, Cause.UNLISTED, "unlisted", reason, position)


def unconfirmed(refusal: Refusal) -> Refusal:
    """Absence from a catalog that may be behind says nothing of a publish saved since."""
    reason = (
        "the newest catalog at hand lacks it, but no mirror could show that this catalog is"
        " current, so it may have been published since"
    )
    return refusal._replace(
        cause=Cause.STALE, state="stale", reason=reason, next_step=_STEPS["stale"]
    )


def unavailable(target: Target, what: str, trouble: str, position: int = -1) -> Refusal:
    reason = f"no source delivered {what} in time" + (f": {trouble}" if trouble else "")
    return _refusal(target, Cause.UNAVAILABLE, "unavailable", reason, position)


def half_published(target: Target, position: int) -> Refusal:
    reason = "its publish has saved only a part of its files so far"
    refusal = _refusal(target, Cause.UNAVAILABLE, "unavailable", reason, position)
    return refusal._replace(next_step="try again, check `keel status`, or publish it again")


def undecided(target: Target, why: str, position: int = -1) -> Refusal | None:
    """If that is what intake says of it."""
    if why.startswith(NOT_COMPARED):
        step = "try again, or say whose name it is with `keel up --upstream-names`"
        return Refusal(str(target.release), Cause.UNAVAILABLE, "unavailable", why, step, position)
    if not why.startswith(UNDECIDED):
        return None
    reason, _, step = why.partition(NEXT_STEP)
    return Refusal(str(target.release), Cause.REVOKED, "unsafe", reason, step, position)


def behind(target: Target, trouble: str, position: int) -> Refusal:
    reason = f"the mirrors in reach have an older catalog than this machine has seen: {trouble}"
    return _refusal(target, Cause.STALE, "stale", reason, position)


def catching_up(target: Target, trouble: str, position: int) -> Refusal:
    reason = f"the mirrors in reach are still catching up with the catalog: {trouble}"
    return _refusal(target, Cause.STALE, "stale", reason, position)


def is_too_young(refusal: Refusal) -> bool:
    """Whether an upstream has it, and intake keeps it out for its age."""
    return refusal.cause is Cause.UNLISTED and MIN_AGE in refusal.reason
