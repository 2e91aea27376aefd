"""`keel revoke`, `keel hold` and `keel release`."""

import sys
from collections.abc import Sequence
from pathlib import Path

import click
import uvloop

from keelmirror.cli import outcomes
from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import Partial, count, finish, note, say
from keelmirror.cli.targets import from_option, gather, targets_argument
from keelmirror.cli.waiting import wait_for
from keelmirror.client.stopping import Saved, save_stops
from keelmirror.client.writer import Writer
from keelmirror.config import home_path, load_client_config
from keelmirror.errors import KeelError, Refusal, Refused, UsageError, error_lines
from keelmirror.wire.writes import MAX_REASON, Stop


def _checked_reason(context: click.Context, option: click.Parameter, text: str) -> str:
    if not option.required <= len(text := text.strip()) <= MAX_REASON:
        raise click.BadParameter(f"it must have between 1 and {MAX_REASON} characters")
    return text.encode(errors="replace").decode()


reason_option = click.option(
    "--reason", required=True, callback=_checked_reason, help="Shown to everyone who is refused."
)
wait_option = click.option(
    "--wait", is_flag=True, help="Show it reach each region, for up to --timeout, and who lags."
)


@click.command()
@targets_argument
@from_option
@reason_option
@click.option("--yes", "-y", is_flag=True, help="Do not ask.")
@click.option("--dry-run", is_flag=True, help="Only show what it would hit.")
@click.option("--all-versions", is_flag=True, help="A project means each version that it has.")
@wait_option
@json_option
@timeout_option
def revoke(
    texts: Sequence[str],
    lists: Sequence[Path],
    reason: str,
    yes: bool,
    dry_run: bool,
    all_versions: bool,
    wait: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Revoke files for good, under every name that their bytes have.

    A TARGET is sha256:HEX or a package URL, such as pkg:pypi/requests@2.32.3.
    """
    targets = gather(texts, lists)
    for target in targets:
        if target.digest is None and target.version is None and not all_versions:
            raise UsageError(
                f"{target} has no version: add one, or pass --all-versions to revoke them all for "
                "good, or use `keel hold`, which can be undone and covers future releases"
            )
    ops = [
        Stop("revoke", str(target), reason, all_versions=not (target.digest or target.version))
        for target in targets
    ]
    if dry_run or not yes:
        preview = _write(ops, timeout, preview=True)
        extent = outcomes.extent(ops, preview.outcome)
        lines = outcomes.lines(f"This would revoke {extent} for good", ops, preview.outcome)
        shortfalls = list(outcomes.shortfalls(ops, preview, preview=True))
        if dry_run or not extent:
            fields = outcomes.fields(ops, preview.outcome) | {"dry_run": dry_run}
            return _end(as_json, fields, lines if extent else [], shortfalls)
        note(*lines, *(error_lines(Refused(shortfalls)) if shortfalls else ()))
        confirm("This cannot be undone. Revoke?", "nothing was revoked")
    return save(ops, "Revoked", wait, as_json, timeout)


@click.command()
@targets_argument
@from_option
@reason_option
@click.option("--yes", "-y", is_flag=True, hidden=True, expose_value=False)
@wait_option
@json_option
@timeout_option
def hold(
    texts: Sequence[str],
    lists: Sequence[Path],
    reason: str,
    wait: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Stop installs until `keel release`.

    A TARGET without a version means the whole project, future releases too.
    """
    ops = [Stop("hold", str(target), reason) for target in gather(texts, lists)]
    save(ops, "Held", wait, as_json, timeout)


@click.command()
@targets_argument
@from_option
@click.option("--reason", default="", callback=_checked_reason, help="For `keel log`.")
@wait_option
@json_option
@timeout_option
def release(
    texts: Sequence[str],
    lists: Sequence[Path],
    reason: str,
    wait: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """End people's holds on a target, and within it. What is revoked stays revoked.

    For a version or a file that no person has held, it overrules a feed's or a removal's hold.
    """
    ops = [Stop("release", str(target), reason) for target in gather(texts, lists)]
    save(ops, "Released", wait, as_json, timeout)


def confirm(question: str, nothing_done: str) -> None:
    if sys.stdin is None or not sys.stdin.isatty():
        raise UsageError(f"{nothing_done}: there is no terminal to ask on, so pass --yes")
    print(f"{question} [y/N] ", end="", file=sys.stderr, flush=True)
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise KeelError(nothing_done)


def _write(ops: list[Stop], timeout: float, *, preview: bool = False, wait: bool = False) -> Saved:
    async def send() -> Saved:
        async with Writer(config := load_client_config(to="write"), timeout=timeout) as writer:
            saved = await save_stops(writer, config, home_path(), ops, preview=preview)
            if not (preview or wait):
                await writer.spread(saved.outcome)
            return saved

    with progress(f"{'Looking up' if preview else 'Saving'} {count(len(ops), 'target')}"):
        return uvloop.run(send())


def save(
    ops: list[Stop], verb: str, wait: bool, as_json: bool, timeout: float, **more: object
) -> None:
    saved = _write(ops, timeout, wait=wait)
    outcome, shortfalls = saved.outcome, list(outcomes.shortfalls(ops, saved, preview=False))
    title = f"{verb} nothing"
    if extent := outcomes.extent(ops, outcome):
        title = f"{verb} {extent} ({outcome.changed:,} changed), in version {outcome.version}"
    fields = outcomes.fields(ops, outcome) | more
    lines = outcomes.lines(title, ops, outcome) if extent or not shortfalls else []
    if wait and (extent or not shortfalls):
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
