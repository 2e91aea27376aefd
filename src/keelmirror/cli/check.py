"""`keel check`."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import click
import uvloop

from keelmirror.agent.judging import Judge
from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.report import Failure, Partial, count, finish, note, say
from keelmirror.client.client import Client
from keelmirror.config import home_path, load_client_config
from keelmirror.ecosystems.pins import Holding, Skipped, Unread
from keelmirror.ecosystems.search import Survey, search
from keelmirror.errors import Refusal

SHOWN_CAUSES = 5  # for one path, in text
SHOWN_SKIPPED = 20


@click.command()
@click.argument(
    "paths",
    metavar="PATH...",
    nargs=-1,
    required=True,
    type=click.Path(exists=True, readable=False, path_type=Path),
)
@json_option
@timeout_option
def check(paths: Sequence[Path], as_json: bool, timeout: float) -> None:
    """Say whether anything revoked or held is in lockfiles, requirement files, archives, virtual
    environments or node_modules. A folder is searched at every depth.

    Exits 3 if so, else 1 if something could not be read, else 0.
    """
    config = load_client_config()
    survey = search(paths)

    async def judge(holdings: list[Holding]) -> tuple[list[Refusal], int]:
        async with Client(config, home_path(), timeout=timeout) as client:
            await client.refresh(current=True)
            found = await Judge(client).stopped(holdings, every_digest=True)
            return [each.located for each in found], (await client.refresh()).version

    refusals, version = uvloop.run(judge(survey.holdings))
    checked = _checked(survey)
    fields: dict[str, object] = {
        "version": version,
        "checked": checked,
        "unread": _listed(survey.unread),
        "skipped": _listed(survey.skipped),
    }
    if not as_json:
        _show(checked, survey)
    if refusals:
        raise Partial(refusals, fields, version)
    if survey.unread:
        first, paths_unread = survey.unread[0], len({each.path for each in survey.unread})
        message = f"{count(paths_unread, 'path')} could not be read, so the check is incomplete"
        detail = f": {first.path}: {first.cause}" if as_json else ""
        raise Failure(message + detail, 1, refusals=[], **fields)
    clear = f"Nothing is revoked or held, as of version {version}."
    finish(as_json, fields | {"refusals": []}, clear)


def _checked(survey: Survey) -> dict[str, int]:
    """How many packages each path has. An archive that is no package has only its digest judged."""
    passed_over = {path for path, _ in (*survey.skipped, *survey.unread)}
    return {
        str(each.path): len(each.pins)
        for each in survey.holdings
        if each.path not in passed_over or any(pin.release for pin in each.pins)
    }


def _listed(items: Sequence[Unread | Skipped]) -> list[dict[str, str]]:
    return [{"path": str(each.path), "cause": each.cause} for each in items]


def _show(checked: dict[str, int], survey: Survey) -> None:
    say(*(f"{path}: {count(number, 'package')}" for path, number in checked.items()))
    say(*(f"skipped {path}: {cause}" for path, cause in survey.skipped[:SHOWN_SKIPPED]))
    if len(survey.skipped) > SHOWN_SKIPPED:
        say(f"skipped {len(survey.skipped) - SHOWN_SKIPPED:,} more, which --json lists")
    shown: Counter[Path] = Counter()
    for path, cause in survey.unread:
        shown[path] += 1
        if shown[path] <= SHOWN_CAUSES:
            note(f"cannot read {path}: {cause}")
        elif shown[path] == SHOWN_CAUSES + 1:
            note(f"cannot read {path}: for more causes, which --json lists")
