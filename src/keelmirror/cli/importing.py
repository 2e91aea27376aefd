"""`keel import`."""

import os
from collections.abc import Sequence
from pathlib import Path

import click
import uvloop

from keelmirror.cli.options import FILE, json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import Failure, count, finish, note
from keelmirror.cli.targets import SHOWN
from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.config import home_path, load_client_config, parse_source
from keelmirror.ecosystems.pins import read_text
from keelmirror.errors import UsageError
from keelmirror.intake.folders import find
from keelmirror.intake.importing import Report, run_import


@click.command()
@click.argument("sources", metavar="SOURCE...", nargs=-1, required=True)
@click.option(
    "--names",
    "listed",
    type=FILE,
    help="Only these projects of the registry, or else of the folders, one a line.",
)
@click.option(
    "--beside-upstream",
    "beside",
    is_flag=True,
    help="Projects that only have your builds of a public one, such as 1.0+patched, stay"
    " upstream's. Upstream is asked for each name that has such a version.",
)
@json_option
@timeout_option
def import_(
    sources: Sequence[str], listed: Path | None, beside: bool, as_json: bool, timeout: float
) -> None:
    """Publish all that is in folders, or in one registry, given as ECOSYSTEM=URL.

    The projects become internal ones, so name a registry of your own packages, and not one that
    caches a public registry. KEEL_IMPORT_AUTHORIZATION is the Authorization header for it.
    After an interruption, run the same command again.
    """
    registries = [parse_source(text, "SOURCE") for text in sources if "://" in text]
    if len(registries) > 1:
        raise UsageError("name one registry at a time")
    found = find([Path(text) for text in sources if "://" not in text])
    lines = read_text(listed).splitlines() if listed else []
    names = [name for line in lines if (name := line.partition("#")[0].strip())]
    if listed and not names:
        raise UsageError(f"{listed} names no project")
    config = load_client_config(to="write")
    source, secret = next(iter(registries), None), os.environ.get("KEEL_IMPORT_AUTHORIZATION", "")

    async def run() -> Report:
        async with (
            Writer(config, timeout=timeout) as writer,
            Client(config, home_path(), timeout=timeout) as client,
        ):
            with progress("Importing", None if source else len(found.files)) as advance:
                return await run_import(
                    client, writer, found, source, names, secret, advance, beside
                )

    report = uvloop.run(run())
    problems = report.problems
    fields = {"imported": report.imported, "present": report.present, "problems": problems}
    if report.notes:
        fields["notes"] = report.notes
    note(*(f"keel: {it}" for it in report.notes[:SHOWN]))
    if len(report.notes) > SHOWN:
        note("keel: and more: --json lists them all")
    summary = f"Imported {count(report.imported, 'file')}; {report.present:,} were here already."
    if report.deleted:
        fields["deleted"] = report.deleted
        summary += f" Of those, {report.deleted:,} stay deleted: `keel publish` puts one back."
    if report.upstreams:
        fields["upstreams"] = report.upstreams
        summary += f" {report.upstreams:,} are left to upstream, which has the same bytes."
    if tags := report.absent_tags:
        fields["absent_tags"] = tags
        shown = ", ".join(tags[:SHOWN])
        summary = f"Tags that may have been deleted here stay absent: {shown}.\n{summary}"
    if problems:
        more = ["and more: --json lists them all"] * (len(problems) > SHOWN)
        lines = [f"{summary} Left out, {len(problems):,}:", *problems[:SHOWN], *more]
        raise Failure("\n".join(lines), 1, **fields)
    finish(as_json, fields, summary)
