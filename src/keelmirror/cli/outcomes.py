"""Saying what a revocation, a hold or a release did, and what it did not."""

from collections.abc import Iterator, Sequence

from keelmirror.cli.report import count
from keelmirror.cli.targets import SHOWN, file_fields, file_lines
from keelmirror.cli.who import bundler_lines
from keelmirror.client.writer.stopping import SavedStops, undigested
from keelmirror.ecosystems.generic import UBIQUITOUS
from keelmirror.ecosystems.linked import is_linked
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Cause, Refusal
from keelmirror.incident.results import DONE, RESULTS, gaps, results
from keelmirror.incident.who import bundler_fields
from keelmirror.verify.leaves import State
from keelmirror.wire.writes import MAX_LISTED, Outcome, Stop, Stopped

_AGAIN = "what the catalog has is stopped; run {} once upstream answers"


def extent(ops: Sequence[Stop], outcome: Outcome) -> str:
    """What the ops apply to, or "" if that is nothing."""
    idle = ({*outcome.unlisted} - {*outcome.by_name}) | {*outcome.unheld, *outcome.overtaken}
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


def lines(title: str, ops: Sequence[Stop], saved: SavedStops, preview: bool) -> list[str]:
    """The title, the files that it is about, each target's result, and what is still stopped."""
    outcome = saved.outcome
    found = [title + (":" if outcome.hits else ".")] if title else []
    found += file_lines(outcome.hits, outcome.hit_count)
    if outcome.twins:
        found.append("Among them are files of other packages, which have the same bytes:")
        found += [f"  {Target.of(it).release}  {it.filename}" for it in outcome.twins]
    if preview and ops[0].action == "revoke" and (unknown := undigested(outcome)):
        found.append(
            f"The digest of {count(len(unknown), 'file')} is not known yet. Copies will be stopped"
            " once it is. If another listed package has the same bytes, they will only be held."
        )
    if len(ops) > 1:
        done = "would be " * preview + DONE[ops[0].action]
        rows = [
            f"  {op.target}  {RESULTS[result].format(done)}"
            for op, result in zip(ops, results(ops, outcome), strict=True)
            if preview or len(ops) <= MAX_LISTED or result not in ("done", "by_name")
        ]
        rest = [f"  the other {len(ops) - len(rows):,}  {done}"] * (len(rows) < len(ops))
        found += ["By target:", *rows, *rest]
    elif outcome.unheld and not (outcome.blocked or outcome.unlisted):
        found.append(f"No hold to end on {ops[0].target}.")
    if outcome.spared:
        found.append("Not revoked, since they were published after this command started:")
        found += [f"  {it}" for it in outcome.spared]
    if outcome.awaiting:
        targets = count(len(outcome.awaiting), "target")
        awaiting = [parse_target(ops[at].target) for at in outcome.awaiting]
        has_images = any(map(is_linked, awaiting))  # whose tags may have moved by then
        command = "revoke the targets below" if has_images else "run the same command"
        found.append(
            f"That is more than one token may revoke in a day, so {targets}"
            f" {'would wait' if preview else 'will wait'} under a hold."
            f" Someone else must {command}, or `keel release` of the same target ends the hold."
        )
        found += [f"  {it}" for it in awaiting if has_images]
    if saved.held:
        found.append(
            f"Upstream may have other releases, so {count(len(saved.held), 'project')}"
            f" {'would also be' if preview else 'will also stay'} held until `keel release`:"
        )
        found += [f"  {target}" for target in saved.held[:MAX_LISTED]]
    if saved.sought.found:
        found.append("Upstream has these as images. Any platforms of theirs are now held:")
        found += [f"  {it}" for it in saved.sought.found]
    notes = [
        f"{ops[it.position].target}: {why}."
        for it, why in gaps(saved)
        if preview or it.kind != "manifest"
    ]
    found += notes[:SHOWN] + [f"The like holds for {len(notes) - SHOWN:,} more."] * (
        len(notes) > SHOWN
    )
    if stopped := outcome.stopped[:SHOWN]:
        found.append("Still stopped:")
        found += [f"  {it.target}  {it.state.name.lower()} ({it.reason})" for it in stopped]
        found += [f"  and {outcome.stopped_count - SHOWN:,} more"] * (outcome.stopped_count > SHOWN)
    return found + bundler_lines(saved.bundlers)


def fields(ops: Sequence[Stop], saved: SavedStops) -> dict[str, object]:
    outcome = saved.outcome
    return bundler_fields(saved.bundlers) | {
        "version": outcome.version,
        "changed": outcome.changed,
        "file_count": outcome.hit_count,
        "files": [file_fields(entry) for entry in outcome.hits],
        "same_bytes": [file_fields(entry) for entry in outcome.twins],
        "results": dict(zip((op.target for op in ops), results(ops, outcome), strict=True)),
        "by_name": [ops[at].target for at in outcome.by_name],
        "also_held": list(saved.held),
        "awaiting": [ops[at].target for at in outcome.awaiting],
        "unread": [{"target": ops[it.position].target, "cause": why} for it, why in gaps(saved)],
        "published_since": outcome.spared,
        "still_stopped": [
            {"package": it.target, "state": it.state.name.lower(), "reason": it.reason}
            for it in outcome.stopped
        ],
    }


def shortfalls(ops: Sequence[Stop], saved: SavedStops, *, preview: bool) -> Iterator[Refusal]:
    """The targets for which the command did not do what it says."""
    outcome, unasked = saved.outcome, saved.unasked
    by_name, unlisted, unheld = set(outcome.by_name), set(outcome.unlisted), set(outcome.unheld)
    for at in sorted(unlisted | unasked.keys()):
        op, step = ops[at], "check the name and the version; nothing was changed for it"
        if at in by_name:
            done = f"{'would be' if preview else 'is'} {DONE[op.action]}"
            step = f"check the name and the version; it {done} by name, should upstream have had it"
        if op.target in saved.held:
            verb = "would be" if preview else "is"
            step = f"check the name; it {verb} held, should upstream have it"
        if at in outcome.only_held:
            digest, verb = parse_target(op.target).version, "would be" if preview else "is"
            step = (
                f"no image of that digest could be read, so it {verb} only held, as `keel review`"
                f" shows; `keel revoke {digest}` revokes those bytes, even if they are a layer"
            )
        if op.action == "revoke" and parse_target(op.target).digest in UBIQUITOUS:
            reason = "not revoked: these bytes hold nothing, and unrelated releases have them"
            yield Refusal(op.target, Cause.UNLISTED, "unlisted", reason, "name the release instead")
        elif at in unasked:
            reason = f"its upstream's files are not known: {unasked[at]}"
            step = _AGAIN.format("`keel revoke` on it" if op.advised else "it again")
            yield Refusal(op.target, Cause.UNAVAILABLE, "unavailable", reason, step)
        else:
            yield Refusal(op.target, Cause.UNLISTED, "unlisted", "not in the catalog", step)
    for unread, why in gaps(saved):
        if unread.kind == "manifest" and not preview:
            reason, _, step = why.partition(". ")
            yield Refusal(
                ops[unread.position].target, Cause.UNAVAILABLE, "unavailable", reason, step
            )
    for at in outcome.overtaken:
        reason = "not held: it was released, or a part of it, perhaps after this command started"
        step = (
            f"see `keel log`, and run this again; on a slow network, add --seen {outcome.version}"
        )
        yield Refusal(ops[at].target, Cause.STALE, "stale", reason, step)
    gravest = {it.position: it for it in sorted(outcome.stopped, key=lambda it: it.state)}
    for at in outcome.blocked:
        it = gravest.get(at) or Stopped(at, "", State.HELD, "see `keel review`")
        whole = ops[at].target.startswith("pkg:") and parse_target(ops[at].target).version is None
        if at in unheld or (it.state is State.REVOKED and not whole):
            step = f"`keel review {ops[at].target}` shows whose hold it is, and how to end it"
            step = "a revocation is permanent" if it.state is State.REVOKED else step
            yield Refusal(ops[at].target, Cause.REVOKED, it.state.name.lower(), it.reason, step)
