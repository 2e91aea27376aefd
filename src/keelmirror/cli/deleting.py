"""`keel delete` and `keel prune`."""

import math
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import click
import uvloop

from keelmirror.cli.listing import PREFIXES, name_prefix
from keelmirror.cli.options import Seconds, json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import Failure, count, finish, note, say
from keelmirror.cli.stop import TARGETS, checked_reason, confirm
from keelmirror.cli.targets import SHOWN, ecosystem_option, from_option, gather, targets_argument
from keelmirror.config import load_client_config
from keelmirror.errors import Cause, KeelError, Refusal, Refused, UsageError
from keelmirror.incident.deleting import Deletions, Result
from keelmirror.wire.deleting import Choice, Choose

reason_option = click.option(
    "--reason", default="", callback=checked_reason, help="For `keel log`."
)
yes_option = click.option("--yes", "-y", is_flag=True, help="Do not ask.")
dry_run_option = click.option("--dry-run", is_flag=True, help="Only show what it would do.")


@click.command(epilog=TARGETS)
@targets_argument
@from_option
@ecosystem_option
@click.option("--all-versions", is_flag=True, help="A project means each version that it has.")
@click.option("--undo", is_flag=True, help="Put them back, if their bytes are not freed yet.")
@reason_option
@yes_option
@dry_run_option
@json_option
@timeout_option
def delete(
    texts: Sequence[str],
    lists: Sequence[Path],
    ecosystem: str | None,
    all_versions: bool,
    undo: bool,
    reason: str,
    yes: bool,
    dry_run: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Take versions out of the listings, and later free their bytes.

    It is no stop: installed copies keep running. For a bad package, use `keel revoke`.
    """
    targets = gather(texts, lists, ecosystem)
    for target in targets:
        if not (target.digest or target.version or all_versions):
            raise UsageError(f"{target} has no version: add one, or pass --all-versions")
    ask = Choose([*map(str, targets)], undo)
    _run(Deletions(load_client_config(to="write"), ask, reason, timeout), yes, dry_run, as_json)


@click.command(epilog=PREFIXES)
@click.argument("prefix")
@click.option(
    "--keep",
    type=click.IntRange(0, 1 << 32),
    required=True,
    metavar="N",
    help="How many versions of each project stay. Those that cannot be installed do not count.",
)
@click.option(
    "--older-than",
    type=Seconds(1, 1e10),
    help="Spare what was published, downloaded or installed within so many seconds.",
)
@reason_option
@yes_option
@dry_run_option
@json_option
@timeout_option
def prune(
    prefix: str,
    keep: int,
    older_than: float | None,
    reason: str,
    yes: bool,
    dry_run: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Delete all but the most recently published versions of each project below PREFIX.

    It spares what a plain install takes, what a tag points to, what a kept image uses, and what
    upstream no longer has.
    """
    ask = Choose(prefix=name_prefix(prefix), keep=keep, older_than=math.ceil(older_than or 0))
    reason = reason or f"pruned {ask.prefix}, keeping {keep}"
    _run(Deletions(load_client_config(to="write"), ask, reason, timeout), yes, dry_run, as_json)


def _run(deletions: Deletions, yes: bool, dry_run: bool, as_json: bool) -> None:
    undo = deletions.ask.undo
    verb, done = ("restore", "restored") if undo else ("delete", "deleted")
    with progress("Choosing"):
        choices = uvloop.run(deletions.choose())
    _refuse_problems(choices, done)
    if dry_run or not yes:
        with progress("Checking"):
            result = uvloop.run(deletions.save(choices, preview=True))
        lines = _lines(f"This would {verb}", result, undo)
        if dry_run or not (result.taken or result.awaiting):
            return finish(as_json, _fields(result, done) | {"dry_run": dry_run}, *lines)
        note(*lines)
        confirm(f"{verb.capitalize()}?", f"nothing was {done}")
        with progress("Choosing again"):
            choices = uvloop.run(deletions.choose_again(choices))
        _refuse_problems(choices, done)
    with progress("Saving"):
        result = uvloop.run(deletions.save(choices))
    lines, fields = _lines(done.capitalize(), result, undo), _fields(result, done)
    left = len(result.awaiting) + (len(result.overtaken) if deletions.ask.targets else 0)
    if left:
        say(*() if as_json else lines)
        step = "a token of another name has to run the same command within a week"
        step = step if result.awaiting else "look at `keel log`, and run this again"
        raise Failure(f"{left:,} not {done}\nnext: {step}", 1, **fields)
    return finish(as_json, fields, *lines)


def _refuse_problems(choices: list[Choice], done: str) -> None:
    if refused := [f"{it.target}: {it.why}" for it in choices if it.fate == "refused"]:
        raise KeelError("\n".join([f"nothing was {done}", *refused[:SHOWN]]))
    step = f"check the name and the version; nothing was {done}"
    if unlisted := [it.target for it in choices if it.fate == "unlisted"]:
        raise Refused(
            Refusal(it, Cause.UNLISTED, "unlisted", "not in the catalog", step) for it in unlisted
        )


def _lines(verb: str, result: Result, undo: bool) -> list[str]:
    size = sum(it.size for it in result.taken)
    part = "files of " * any("?" in it.target for it in result.taken)
    versions = len({it.target.partition("?")[0] for it in result.taken})
    lines = [f"{verb} nothing."]
    if result.taken:
        lines = [f"{verb} {part}{count(versions, 'version')}:"]
        lines += _some(sorted(f"{it.target}  {it.why}".rstrip() for it in result.taken))
    if result.taken and not undo:
        when = _duration(result.keeping_seconds)
        lines.append(f"{count(size, 'byte')} that nothing else needs are freed after {when}.")
        lines += ["Until then, `keel delete --undo` puts them back."] * bool(result.keeping_seconds)
    if result.awaiting:
        lines.append(
            f"Beyond what one token may delete alone, so only proposed ({len(result.awaiting):,}):"
        )
        lines += _some([it.target for it in result.awaiting])
    if spared := [*result.overtaken, *result.spared]:
        lines.append(f"Left as they are ({len(spared):,}):")
        lines += _some([f"{it.target}  {it.why}" for it in spared])
        reasons = Counter("a tag points to it" if "the tag" in it.why else it.why for it in spared)
        lines += [f"  {n:,} since {why}" for why, n in reasons.items() if len(spared) > SHOWN]
    return lines


def _some(lines: list[str]) -> list[str]:
    more = [f"  and {len(lines) - SHOWN:,} more, which --json lists"] * (len(lines) > SHOWN)
    return [*(f"  {it}" for it in lines[:SHOWN]), *more]


def _duration(seconds: int) -> str:
    return count(seconds // 86400, "day") if seconds and not seconds % 86400 else f"{seconds:,} s"


def _fields(result: Result, done: str) -> dict[str, object]:
    spared = (*result.overtaken, *result.spared)
    return {
        "version": result.version,
        done: [it.target for it in result.taken],
        "bytes": sum(it.size for it in result.taken),
        "awaiting": [it.target for it in result.awaiting],
        "spared": [{"package": it.target, "reason": it.why} for it in spared],
    }
