"""`keel who`."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import click
import uvloop

from keelmirror.cli.installed import install_lines
from keelmirror.cli.options import Ago, json_option, since_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import Failure, count, finish, say, table
from keelmirror.cli.targets import (
    SHOWN,
    ecosystem_option,
    from_option,
    gather,
    skip_option,
    targets_argument,
    with_builds,
)
from keelmirror.config import load_client_config
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import RESTRICTED, Cause, Forbidden, Refusal, inert
from keelmirror.incident.installed import InstallAnswer, find_installs
from keelmirror.incident.who import FetchReport, Row, find_fetchers
from keelmirror.trust.restrictions import name_of
from keelmirror.wire.incidents import Bundlers

if TYPE_CHECKING:
    from keelmirror.client.client import Client


@click.command()
@targets_argument
@from_option
@ecosystem_option
@skip_option
@click.option("--installed", is_flag=True, help="List where it was installed, also from a cache.")
@click.option(
    "--after-stop", is_flag=True, help="List only the installs that began after it was stopped."
)
@since_option
@json_option
@timeout_option
def who(
    texts: Sequence[str],
    lists: Sequence[Path],
    ecosystem: str | None,
    skips_others: bool,
    installed: bool,
    after_stop: bool,
    since: int | None,
    as_json: bool,
    timeout: float,
) -> None:
    """List the machines that mirrors sent these files to, and when. It takes the scope audit.

    A TARGET is sha256:HEX or a package URL, with or without a version. Files that bundle a copy of
    it count too. The answer ends with what it could not see.
    """
    given, doubts = gather(texts, lists, ecosystem, skips_others=skips_others), list[Refusal]()
    given = with_builds(given, timeout, doubts=doubts)
    ago, closed = since.seconds if isinstance(since, Ago) else 0, list[object]()

    def ask(targets: list[Target]) -> FetchReport | InstallAnswer:
        question = load_client_config(to="inspect"), targets, int(since or 0), timeout
        if installed or after_stop:
            return uvloop.run(find_installs(*question, ago=ago, after_stop=after_stop))
        return uvloop.run(find_fetchers(*question, ago=ago))

    with progress("Asking the mirrors"):
        try:
            report = ask(given)
        except Forbidden as error:  # the rest of a list is still answered
            closed += _restricted(given, timeout) if RESTRICTED in str(error) else []
            if not (closed and (given := [it for it in given if it not in closed])):
                raise
            report = ask(given)
    mirrors, unlisted = report.mirrors, report.unlisted
    if not any(each["since"] for each in mirrors):
        lines = ["no mirror answered", *map(inert, _gap_lines(mirrors)[:10])]
        code = Cause.UNAVAILABLE.value
        raise Failure("\n".join(lines), code, error="unavailable", mirrors=mirrors)
    fields, lines = report.fields(), list[str]()
    # "Nobody fetched it" would be the wrong answer to a misspelt name.
    if len(unlisted) < len(given) and not as_json:
        is_fetches = isinstance(report, FetchReport)
        lines = _fetch_lines(fields["fetches"]) if is_fetches else install_lines(fields, len(given))
    lines += bundler_lines(report.bundlers) + _coverage_lines(mirrors, report.doubt)
    if isinstance(report, InstallAnswer):
        lines += (f"  LACKING: {gap}" for gap in report.other_gaps())
        if lists and not texts and len(unlisted) < len(given):
            unlisted = []  # a vendor's list is mostly of what the catalog has never had
    closed += (it.package for it in doubts if it.is_restricted)
    if gaps := [f"{it.package}: {it.reason}" for it in doubts if not it.is_restricted]:
        fields |= {"complete": False, "gaps": [*fields.get("gaps", ()), *gaps]}
        lines += (f"  LACKING: {gap}" for gap in gaps)
    if closed:
        fields |= {"complete": False, "restricted": [*map(str, closed)]}
    lines += ["This answer is incomplete."] * (not fields["complete"])
    if closed:
        if not as_json:
            say(*lines, *(f"  RESTRICTED {it}" for it in closed))
        message = f"no answer for {count(len(closed), 'target')}, {RESTRICTED}"
        raise Failure(message, Cause.REVOKED.value, error="held", package=str(closed[0]), **fields)
    if unlisted:
        if not as_json:
            rest = [f"  UNLISTED {count(len(unlisted), 'target')}: --json lists them"]
            say(*lines, *(rest if unlisted[SHOWN:] else (f"  UNLISTED {it}" for it in unlisted)))
        which = unlisted[0] if len(unlisted) == 1 else count(len(unlisted), "target")
        message = f"no mirror that answered lists {which}: check the name and the version"
        raise Failure(
            message, Cause.UNLISTED.value, error="unlisted", package=unlisted[0], **fields
        )
    finish(as_json, fields, *lines)


def _restricted(targets: list[Target], timeout: float) -> list[Target]:
    from keelmirror.cli.connecting import run_with_client  # slow to import

    async def look(client: "Client", _: Path) -> list[Target]:
        await client.locate()
        await client.refresh(current=True)
        access = await client.link.rights.access([*map(name_of, targets)])
        return [it for it in targets if access and not access.may_read(name_of(it))]

    return run_with_client(look, timeout, releases=False)


def bundler_lines(bundlers: Bundlers) -> list[str]:
    lines = []
    for target, files in list(bundlers.found.items())[:SHOWN]:
        rest = f" and {len(files) - SHOWN:,} more" * (len(files) > SHOWN)
        lines.append(f"{target} is bundled in {', '.join(files[:SHOWN])}{rest}")
    if (others := len(bundlers.found) - SHOWN) > 0:
        lines.append(f"and {count(others, 'other target')} too: --json lists them all")
    return lines + [f"Bundled copies may be missing: {gap}." for gap in bundlers.gaps]


def _fetch_lines(rows: list[Row]) -> list[str]:
    if not rows:
        return ["No fetch is on record."]
    columns = "machine", "address", "token", "first", "last", "times", "package"
    cells = [[inert(row[column])[:300] or "-" for column in columns] for row in rows]
    machines = len({(row["machine"], row["address"]) for row in rows})
    heading = [column.upper() for column in columns]
    return [*table([heading, *cells]), "", f"{count(machines, 'machine')} fetched it."]


def _coverage_lines(mirrors: list[Row], doubt: str) -> list[str]:
    starts: defaultdict[str, list[str]] = defaultdict(list)
    for mirror in mirrors:
        if mirror["since"]:
            starts[mirror["since"]].append(mirror["name"])
    answered = sum(map(len, starts.values()))
    return [
        f"{count(answered, 'mirror')} answered, and there may be others: {doubt}."
        if doubt
        else f"{answered} of {count(len(mirrors), 'mirror')} answered.",
        *(f"  on record since {start}: {', '.join(starts[start])}" for start in sorted(starts)),
        *_gap_lines(mirrors),
    ]


def _gap_lines(mirrors: list[Row]) -> list[str]:
    return [f"  LACKING {each['name']}: {gap}" for each in mirrors for gap in each["gaps"]]
