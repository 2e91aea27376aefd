"""`keel cache`."""

from collections import Counter
from collections.abc import Iterable

import click

from keelmirror.agent.caches.pruning import prune_home, units_of
from keelmirror.cli.options import json_option
from keelmirror.cli.report import finish, table
from keelmirror.client.transfer.budget import FILES, Budget, Unit
from keelmirror.config import CACHE_BYTES, config_path, home_path, load_client_config


@click.group(invoke_without_command=True)
@click.pass_context
def cache(context: click.Context) -> None:
    """Show or prune the caches in KEEL_HOME: files, unpacked packages, and installers' own.

    Together they keep to cache-bytes in the configuration, and leave some of the disk free. What
    was used least recently goes first, and is fetched again when it is needed.
    """
    if not context.invoked_subcommand:
        context.invoke(show)


@cache.command()
@json_option
def show(as_json: bool) -> None:
    """Show how much each cache holds, and the budget."""
    _report(units_of(home_path()), as_json)


@cache.command()
@click.option(
    "--to",
    "size",
    type=click.IntRange(0),
    metavar="BYTES",
    help="Keep no more than this; 0 empties them.  [default: the budget]",
)
@json_option
def prune(size: int | None, as_json: bool) -> None:
    """Remove what was used least recently. Installs that are under way go on."""
    _report(prune_home(home_path(), _cache_bytes(), size), as_json)


def _cache_bytes() -> int:
    return load_client_config().cache_bytes if config_path().exists() else CACHE_BYTES


def _report(units: Iterable[Unit], as_json: bool) -> None:
    kinds, budget = Counter({FILES: 0}), Budget(home := home_path(), _cache_bytes()).size
    for unit in units:
        kinds[unit.kind] += unit.size
    sizes = [*kinds.items(), ("total", kinds.total()), ("budget", budget)]
    finish(
        as_json,
        {"home": str(home), "caches": kinds, "bytes": kinds.total(), "budget": budget},
        home,
        *table([[f"  {name}", f"{size / (1 << 20):10,.1f} MiB"] for name, size in sizes]),
    )
