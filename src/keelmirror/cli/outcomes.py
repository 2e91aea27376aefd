"""Saying what a revocation, a hold or a release did, and what it did not."""

from collections.abc import Iterator, Sequence

from keelmirror.cli.report import count
from keelmirror.cli.targets import SHOWN, file_fields, file_lines
from keelmirror.client.stopping import Saved
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, Refusal
from keelmirror.verify.leaves import State
from keelmirror.wire.writes import Outcome, Stop, Stopped

_AGAIN = "what the catalog has is stopped; run it again once upstream answers"
_DONE = {"revoke": "revoked", "hold": "held"}


def extent(ops: Sequence[Stop], outcome: Outcome) -> str:
    """What the ops apply to, or "" if that is nothing."""
    idle = ({*outcome.unlisted} - {*outcome.by_name}) | {*outcome.unheld}
    named = [ops[at].target for at in outcome.by_name if at not in idle]
    versions = sum(parse_target(text).version is not None for text in named)
    digests = sum(op.target.startswith("sha256:") for at, op in enumerate(ops) if at not in idle)
    files = outcome.hit_count
    parts = [count(digests, "digest")] * bool(digests)
    parts += [count(files, "file")] * bool(files or digests)
    for number, noun in ((versions, "version"), (len(named) - versions, "project")):
        parts += [f"{count(number, noun)} by name"] * bool(number)
    if not parts and len(idle) < len(ops):
        return f"{count(len(ops) - len(idle), 'hold')} and no file"
    return " and ".join(parts)


def lines(title: str, ops: Sequence[Stop], outcome: Outcome) -> list[str]:
    """The title, the files that it is about, and what a release has left as it was."""
    found = [title + (":" if outcome.hits else "."), *file_lines(outcome.hits, outcome.hit_count)]
    explained = {*outcome.blocked, *outcome.unlisted}
    unheld = [
        f"No hold to end on {ops[at].target}." for at in outcome.unheld if at not in explained
    ]
    found += unheld[:SHOWN] + [f"And {len(unheld) - SHOWN:,} more."] * (len(unheld) > SHOWN)
    if stopped := outcome.stopped[:SHOWN]:
        found.append("Still stopped:")
        found += [f"  {it.target}  {it.state.name.lower()} ({it.reason})" for it in stopped]
        found += [f"  and {outcome.stopped_count - SHOWN:,} more"] * (outcome.stopped_count > SHOWN)
    return found


def fields(ops: Sequence[Stop], outcome: Outcome) -> dict[str, object]:
    return {
        "version": outcome.version,
        "changed": outcome.changed,
        "file_count": outcome.hit_count,
        "files": [file_fields(entry) for entry in outcome.hits],
        "by_name": [ops[at].target for at in outcome.by_name],
        "still_stopped": [
            {"package": it.target, "state": it.state.name.lower(), "reason": it.reason}
            for it in outcome.stopped
        ],
    }


def shortfalls(ops: Sequence[Stop], saved: Saved, *, preview: bool) -> Iterator[Refusal]:
    """The targets for which the command did not do what it says."""
    outcome, unasked = saved
    by_name, unlisted, unheld = set(outcome.by_name), set(outcome.unlisted), set(outcome.unheld)
    for at in sorted(unlisted | {at for at in unasked if ops[at].all_versions}):
        op, step = ops[at], "check the name and the version; nothing was changed for it"
        if at in by_name:
            done = f"{'would be' if preview else 'is'} {_DONE[op.action]}"
            step = f"check the name and the version; it {done} by name, should upstream have had it"
        if at in unasked:
            reason = f"its upstream's files are not known: {unasked[at]}"
            yield Refusal(op.target, Cause.UNAVAILABLE, "unavailable", reason, _AGAIN)
        else:
            yield Refusal(op.target, Cause.UNLISTED, "unlisted", "not in the catalog", step)
    gravest = {it.position: it for it in sorted(outcome.stopped, key=lambda it: it.state)}
    for at in outcome.blocked:
        it = gravest.get(at) or Stopped(at, "", State.HELD, "see `keel review`")
        whole = ops[at].target.startswith("pkg:") and parse_target(ops[at].target).version is None
        if at in unheld or (it.state is State.REVOKED and not whole):
            step = f"`keel review {ops[at].target}` shows whose hold it is, and how to end it"
            step = "a revocation is permanent" if it.state is State.REVOKED else step
            yield Refusal(ops[at].target, Cause.REVOKED, it.state.name.lower(), it.reason, step)
