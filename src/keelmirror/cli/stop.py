"""`keel revoke`, `keel hold` and `keel release`."""

import asyncio
import sys
from collections.abc import Sequence
from pathlib import Path

import click
import uvloop
from msgspec.structs import replace

from keelmirror.cli import outcomes
from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import Partial, count, finish, note, say
from keelmirror.cli.targets import (
    ecosystem_option,
    from_option,
    gather,
    skip_option,
    targets_argument,
    with_builds,
)
from keelmirror.cli.waiting import wait_for
from keelmirror.client.writer import Writer
from keelmirror.client.writer.seen import version_now
from keelmirror.client.writer.stopping import SavedStops, save_stops, undigested
from keelmirror.config import home_path, load_client_config
from keelmirror.errors import KeelError, Refusal, Refused, UsageError, error_lines
from keelmirror.incident.review import bundlers_of
from keelmirror.wire.writes import MAX_REASON, Outcome, Stop


def checked_reason(context: click.Context, option: click.Parameter, text: str) -> str:
    if not option.required <= len(text := text.strip()) <= MAX_REASON:
        raise click.BadParameter(f"it must have between 1 and {MAX_REASON} characters")
    return text.encode(errors="replace").decode()


reason_option = click.option(
    "--reason", required=True, callback=checked_reason, help="Shown to everyone who is refused."
)
wait_option = click.option(
    "--wait", is_flag=True, help="Show it reach each region, for up to --timeout, and who lags."
)
seen_option = click.option(
    "--seen",
    type=click.IntRange(1, (1 << 63) - 1),
    metavar="VERSION",
    help="The catalog's version that you have looked at, if the network is too slow to ask for it.",
)
dry_run_option = click.option("--dry-run", is_flag=True, help="Only show what it would hit.")
TARGETS = (
    "A TARGET is sha256:HEX or a package URL, such as pkg:pypi/requests@2.32.3, or a pin, such as"
    " requests==2.32.3 or chalk@5.6.1. A list may also be a table with a header, and have ranges."
)


@click.command(epilog=TARGETS)
@targets_argument
@from_option
@ecosystem_option
@skip_option
@reason_option
@click.option("--yes", "-y", is_flag=True, help="Do not ask.")
@dry_run_option
@click.option(
    "--all-versions",
    is_flag=True,
    help="A project means each version that it has. An upstream's project is held as well.",
)
@seen_option
@wait_option
@json_option
@timeout_option
def revoke(
    texts: Sequence[str],
    lists: Sequence[Path],
    ecosystem: str | None,
    skips_others: bool,
    reason: str,
    yes: bool,
    dry_run: bool,
    all_versions: bool,
    seen: int | None,
    wait: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Revoke files for good, under every name that their bytes have."""
    targets = gather(texts, lists, ecosystem, stopping=True, skips_others=skips_others)
    for target in targets:
        if target.digest is None and target.version is None and not all_versions:
            raise UsageError(
                f"{target} has no version: add one, or pass --all-versions to revoke them all for "
                "good, or use `keel hold`, which can be undone and covers future releases"
            )
    start = starting_version(seen) if all_versions and yes and not dry_run else 0
    doubts: list[Refusal] = []
    targets = with_builds(targets, timeout, stopping=True, revoking=True, doubts=doubts)
    ops = [
        Stop("revoke", str(target), reason, all_versions=not (target.digest or target.version))
        for target in targets
    ]
    if dry_run or not yes:
        shown = _preview(ops, "revoke {} for good", dry_run, as_json, timeout, doubts)
        if not shown:
            return
        confirm("This cannot be undone. Revoke?", "nothing was revoked")
        if undigested(shown) and _write(ops, timeout, preview=True).outcome.twins != shown.twins:
            raise KeelError(
                "nothing was revoked: other packages have the same bytes, so look again"
            )
        ops = [replace(op, seen=shown.version) if op.all_versions else op for op in ops]
    save(ops, "Revoked", wait, as_json, timeout, start, doubts)


@click.command(epilog=TARGETS)
@targets_argument
@from_option
@ecosystem_option
@skip_option
@reason_option
@click.option("--yes", "-y", is_flag=True, hidden=True, expose_value=False)
@dry_run_option
@seen_option
@wait_option
@json_option
@timeout_option
def hold(
    texts: Sequence[str],
    lists: Sequence[Path],
    ecosystem: str | None,
    skips_others: bool,
    reason: str,
    dry_run: bool,
    seen: int | None,
    wait: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Stop installs until `keel release`.

    A package URL without a version means the whole project, future releases too.
    """
    targets = gather(texts, lists, ecosystem, stopping=True, skips_others=skips_others)
    start = 0 if dry_run else starting_version(seen)
    doubts: list[Refusal] = []
    targets = with_builds(targets, timeout, stopping=True, doubts=doubts)
    ops = [Stop("hold", str(it), reason) for it in targets]
    if dry_run:
        _preview(ops, "hold {}", dry_run, as_json, timeout, doubts)
    else:
        save(ops, "Held", wait, as_json, timeout, start, doubts)


@click.command(epilog=TARGETS)
@targets_argument
@from_option
@ecosystem_option
@skip_option
@click.option("--reason", default="", callback=checked_reason, help="For `keel log`.")
@seen_option
@wait_option
@json_option
@timeout_option
def release(
    texts: Sequence[str],
    lists: Sequence[Path],
    ecosystem: str | None,
    skips_others: bool,
    reason: str,
    seen: int | None,
    wait: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """End people's holds on a target, and within it. What is revoked stays revoked.

    What an advisory or upstream's removal holds takes `keel review --release`.
    """
    targets = gather(texts, lists, ecosystem, skips_others=skips_others)
    start = starting_version(seen)
    targets = with_builds(targets, timeout, doubts=(doubts := list[Refusal]()))
    ops = [Stop("release", str(target), reason) for target in targets]
    save(ops, "Released", wait, as_json, timeout, start, doubts)


def starting_version(seen: int | None) -> int:
    """Call it before anything that may wait."""
    return seen or uvloop.run(version_now(load_client_config(to="write")))


def _preview(
    ops: list[Stop],
    action: str,
    dry_run: bool,
    as_json: bool,
    timeout: float,
    doubts: Sequence[Refusal] = (),
) -> Outcome | None:
    """Show what the ops would hit. Returns that, unless it was all that there is to do."""
    preview = _write(ops, timeout, preview=True)
    outcome, shortfalls = (
        preview.outcome,
        [*outcomes.shortfalls(ops, preview, preview=True), *doubts],
    )
    extent, action = outcomes.extent(ops, outcome), "stop {}" if outcome.awaiting else action
    lines = outcomes.lines(extent and f"This would {action.format(extent)}", ops, preview, True)
    if dry_run or not extent:
        _end(as_json, outcomes.fields(ops, preview) | {"dry_run": dry_run}, lines, shortfalls)
        return None
    note(*lines, *(error_lines(Refused(shortfalls)) if shortfalls else ()))
    return outcome


def confirm(question: str, nothing_done: str) -> None:
    if sys.stdin is None or not sys.stdin.isatty():
        raise UsageError(f"{nothing_done}: there is no terminal to ask on, so pass --yes")
    print(f"{question} [y/N] ", end="", file=sys.stderr, flush=True)
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise KeelError(nothing_done)


def _write(
    ops: list[Stop],
    timeout: float,
    *,
    preview: bool = False,
    wait: bool = False,
    start: int = 0,
) -> SavedStops:
    async def send() -> SavedStops:
        async with Writer(config := load_client_config(to="write"), timeout=timeout) as writer:
            saved = await save_stops(writer, config, home_path(), ops, preview=preview, start=start)
            stopped = [op.target for op in ops if op.action != "release"]
            looking = asyncio.create_task(bundlers_of(config, stopped, timeout))
            if not (preview or wait):
                await writer.spread(saved.outcome)
            return saved._replace(bundlers=await looking)

    with progress(f"{'Looking up' if preview else 'Saving'} {count(len(ops), 'target')}"):
        return uvloop.run(send())


def save(
    ops: list[Stop],
    verb: str,
    wait: bool,
    as_json: bool,
    timeout: float,
    start: int = 0,
    doubts: Sequence[Refusal] = (),
    /,
    **more: object,
) -> None:
    saved = _write(ops, timeout, wait=wait, start=start)
    outcome, shortfalls = saved.outcome, [*outcomes.shortfalls(ops, saved, preview=False), *doubts]
    verb = "Stopped" if outcome.awaiting else verb
    title = "" if shortfalls else f"{verb} nothing"
    if extent := outcomes.extent(ops, outcome):
        title = f"{verb} {extent} ({outcome.changed:,} changed), in version {outcome.version}"
    fields = outcomes.fields(ops, saved) | more
    lines = outcomes.lines(title, ops, saved, False)
    if wait and title:
        (note if as_json else say)(*lines)  # at once: the wait may be long, or interrupted
        reach, lines = uvloop.run(wait_for(load_client_config(to="write"), outcome, timeout))
        fields |= reach
    _end(as_json, fields, lines, shortfalls)


def _end(
    as_json: bool, fields: dict[str, object], lines: list[str], shortfalls: list[Refusal]
) -> None:
    if not shortfalls:
        return finish(as_json, fields, *lines)
    if not as_json:
        say(*lines)
    raise Partial(shortfalls, fields)
