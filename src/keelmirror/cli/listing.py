"""`keel list`."""

from urllib.parse import unquote

import click
import uvloop

from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import count, finish, note, table
from keelmirror.config import load_client_config
from keelmirror.ecosystems.reserving import normal_prefix
from keelmirror.incident.space import read_usage
from keelmirror.trust.restrictions import folded

PREFIXES = "A PREFIX is how names start, such as npm, npm/@acme/ or pypi/acme-."


def name_prefix(text: str) -> str:
    return normal_prefix(unquote(text).strip().removesuffix("*"))


def read_prefix(text: str) -> str:
    """One that is restricted, or a right to one."""
    return folded(name_prefix(text))


@click.command(epilog=PREFIXES)
@click.argument("prefix", required=False)
@json_option
@timeout_option
def list_projects(prefix: str | None, as_json: bool, timeout: float) -> None:
    """Show the projects whose files are stored here, the largest first."""
    start, config = name_prefix(prefix) if prefix else "", load_client_config(to="inspect")
    with progress("Counting"):
        found, doubt = uvloop.run(read_usage(config, start, timeout))
    if doubt:
        note(f"keel: {doubt}")
    projects = [it for it in found if it.versions]
    rows = [
        [it.purl, f"{it.versions:,}", f"{it.size:,}"]
        for it in sorted(projects, key=lambda it: -it.size)
    ]
    versions, size = sum(it.versions for it in projects), sum(it.size for it in projects)
    lines = table([["PROJECT", "VERSIONS", "BYTES"], *rows]) if rows else []
    lines.append(
        f"{count(len(rows), 'project')}, {count(versions, 'version')}, {count(size, 'byte')}."
    )
    if deleted := sum(it.deleted_size for it in found):
        lines.append(f"Deleted files have {count(deleted, 'more byte')}, which are not freed yet.")
    fields = [{"purl": it.purl, "versions": it.versions, "bytes": it.size} for it in projects]
    finish(as_json, {"projects": fields, "deleted_bytes": deleted}, *lines)
