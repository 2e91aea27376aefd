"""`keel revoke`, `keel hold` and `keel release`."""

import sys
from collections.abc import Sequence
from pathlib import Path

import click
import uvloop

from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import count, finish, note, say
from keelmirror.cli.targets import file_fields, file_lines, from_option, gather, targets_argument
from keelmirror.cli.waiting import wait_for
from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig, home_path, load_client_config
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, Refused, UsageError
from keelmirror.wire.writes import MAX_OPS, Outcome, Stop

MAX_REASON = 1000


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
@click.option("--all-versions", is_flag=True, help="Allow targets without a version.")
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
    ops = [Stop("revoke", str(target), reason) for target in targets]
    if dry_run or not yes:
        preview = _write(ops, timeout, preview=True)
        lines = _lines(f"This would revoke {_extent(ops, preview)} for good", preview)
        if dry_run:
            return finish(as_json, _fields(preview) | {"dry_run": True}, *lines)
        note(*lines)
        confirm()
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
    """End a hold. What is revoked stays revoked."""
    ops = [Stop("release", str(target), reason) for target in gather(texts, lists)]
    save(ops, "Released", wait, as_json, timeout)


def confirm() -> None:
    if sys.stdin is None or not sys.stdin.isatty():
        raise UsageError("nothing was revoked: there is no terminal to ask on, so pass --yes")
    print("This cannot be undone. Revoke? [y/N] ", end="", file=sys.stderr, flush=True)
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise KeelError("nothing was revoked")


def _write(
    ops: list[Stop], timeout: float, *, preview: bool = False, wait: bool = False
) -> Outcome:
    async def send() -> Outcome:
        async with Writer(config := load_client_config(to="write"), timeout=timeout) as writer:
            try:
                outcome = await writer.write(ops, preview=preview)
            except Refused:
                if not await _list_from_upstream(config, ops, timeout):
                    raise
                outcome = await writer.write(ops, preview=preview)
            if not (preview or wait):
                await writer.spread(outcome)
            return outcome

    if len(ops) > MAX_OPS:
        raise UsageError(f"one call takes at most {MAX_OPS:,} targets, not {len(ops):,}")
    with progress(f"{'Looking up' if preview else 'Saving'} {count(len(ops), 'target')}"):
        return uvloop.run(send())


async def _list_from_upstream(config: ClientConfig, ops: list[Stop], timeout: float) -> bool:
    """Have intake list the projects, so that what nobody has installed yet can be stopped too."""
    from keelmirror.client.client import Client  # slow to import, and seldom needed

    targets = (parse_target(op.target) for op in ops if op.action != "release")
    projects = {
        Target(it.ecosystem, it.project) for it in targets if it.ecosystem in config.upstreams
    }
    if projects:
        async with Client(config, home_path(), timeout=timeout) as client:
            await client.lookup(list(projects))
    return bool(projects)


def save(ops: list[Stop], verb: str, wait: bool, as_json: bool, timeout: float) -> None:
    outcome = _write(ops, timeout, wait=wait)
    title = (
        f"{verb} {_extent(ops, outcome)} ({outcome.changed:,} changed), "
        f"in version {outcome.version}"
    )
    fields, lines = _fields(outcome), _lines(title, outcome)
    if wait:
        (note if as_json else say)(*lines)  # at once: the wait may be long, or interrupted
        reach, lines = uvloop.run(wait_for(load_client_config(to="write"), outcome, timeout))
        fields |= reach
    finish(as_json, fields, *lines)


def _extent(ops: list[Stop], outcome: Outcome) -> str:
    files = count(outcome.hit_count, "file")
    digests = sum(op.action == "revoke" and op.target.startswith("sha256:") for op in ops)
    return f"{count(digests, 'digest')} and {files}" if digests else files


def _lines(title: str, outcome: Outcome) -> list[str]:
    return [title + (":" if outcome.hits else "."), *file_lines(outcome.hits, outcome.hit_count)]


def _fields(outcome: Outcome) -> dict[str, object]:
    return {
        "version": outcome.version,
        "changed": outcome.changed,
        "file_count": outcome.hit_count,
        "files": [file_fields(entry) for entry in outcome.hits],
    }
