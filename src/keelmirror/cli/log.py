"""`keel log`."""

import sys
from collections.abc import Sequence
from pathlib import Path

import click
import msgspec
import uvloop

from keelmirror.cli.members import current_config
from keelmirror.cli.options import Ago, TimeParameter, json_option, since_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import finish, note, table
from keelmirror.cli.targets import from_option, gather
from keelmirror.errors import inert
from keelmirror.incident.queries import read_log
from keelmirror.wire.incidents import ACTIONS, Event, LogAsk, utc

SHOWN = 4


@click.command()
@click.argument("texts", metavar="[TARGET]...", nargs=-1)
@from_option
@click.option("--action", "actions", type=click.Choice(ACTIONS, False), multiple=True)
@click.option("--by", default="", metavar="NAME", help="Only what this token did.")
@since_option
@click.option("--until", type=TimeParameter())
@click.option("--limit", "-n", type=click.IntRange(0), default=50, help="[default: 50; 0 for all]")
@click.option("--full", is_flag=True, help="Name every file, as --json does.")
@json_option
@timeout_option
def log(
    texts: Sequence[str],
    lists: Sequence[Path],
    actions: Sequence[str],
    by: str,
    since: int | None,
    until: int | None,
    limit: int,
    full: bool,
    as_json: bool,
    timeout: float,
) -> None:
    """Show who published, held, released, revoked or set what, when and why; newest first.

    It takes the scope audit.
    """
    ask = LogAsk(
        targets=[str(target) for target in gather(texts, lists)] if texts or lists else [],
        actions=list(actions),
        who=by.strip().encode(errors="replace").decode(),
        since=int(since or 0),
        until=int(until or 0),
        ages=(isinstance(since, Ago), isinstance(until, Ago)),
        limit=min(limit or sys.maxsize, sys.maxsize - 1) + 1,  # one more, to know if there are more
        subjects=None if full or as_json else SHOWN,
    )
    with progress("Reading the log"):
        config = current_config("inspect", timeout).config
        node, page, doubt = uvloop.run(read_log(config, ask, timeout))
    events = page.events[: limit or None]
    more = len(page.events) > len(events)
    fields = {
        "version": page.version,
        "source": {"name": node.name, "role": node.role},
        "events": [msgspec.structs.asdict(event) | {"time": utc(event.time)} for event in events],
        "more": more,
        "doubt": doubt or None,
    }
    finish(as_json, fields, *_lines(events), *["Older events follow: raise --limit."] * more)
    if doubt:
        note(f"keel: {doubt}")
    if node.role == "mirror" and not as_json:
        note(f"keel: this is the unverified word of the mirror {node.name}, not the authority's")


def _lines(events: list[Event]) -> list[str]:
    rows = [[utc(e.time), f"v{e.version}", inert(e.who), inert(e.action)] for e in events]
    lines = []
    for heading, event in zip(table(rows), events, strict=True):
        lines.append(f"{heading}: {event.detail}" if event.detail else heading)
        lines += [f"    {subject}" for subject in event.subjects]
        if event.count > len(event.subjects):
            lines.append(f"    and {event.count - len(event.subjects):,} more")
    return lines or ["No event matches."]
