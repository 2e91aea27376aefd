"""`keel status`."""

import time

import click
import msgspec
import uvloop

from keelmirror.cli.members import current_config
from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.report import Failure, count, finish, say, table
from keelmirror.errors import Cause, inert
from keelmirror.node.health import STORES_DIFFER, Health, catalog_format, survey
from keelmirror.verify.leaves import FORMAT
from keelmirror.wire.incidents import utc

UNFINISHED = "The previous release still works here, until `keel admin finish-upgrade`."


@click.command()
# Lets a script notice a warning. Off since a cluster with one still serves. Use it in monitoring,
# and between the steps of an upgrade. Nothing to measure, and no journal entry.
@click.option("--strict", is_flag=True, help="Exit 1 if there is any warning.")
@json_option
@timeout_option
def status(strict: bool, as_json: bool, timeout: float) -> None:
    """Show the nodes, their software, the leader, lag, the newest beat's age, and warnings.

    It also counts the machines that fetched in the last day, by their software. A count above 500
    is an estimate. A machine counts for each release that it has used.
    """
    config = current_config("inspect", timeout).config
    health = uvloop.run(survey(config, timeout))
    fields = msgspec.to_builtins(health)
    if health.version is None:
        message = "\n".join(["no node gave its status", *map(inert, health.warnings[:10])])
        raise Failure(message, Cause.STALE.value, **fields)
    lines = _lines(health, bool(config.authorities))
    if strict and health.warnings:
        say(*[] if as_json else lines)
        raise Failure(count(len(health.warnings), "warning"), **fields)
    finish(as_json, fields, *lines)


def _lines(health: Health, asked_replicas: bool) -> list[str]:
    rows = [["NODE", "ROLE", "REGION", "STATE", "VERSION", "LAG", "BEAT AGE", "URL", "SOFTWARE"]]
    for node in health.nodes:
        figures = (node.version, node.lag, _age(node.beat_age))
        where = (node.name, node.role, node.region or None)
        cells = (*where, node.state, *figures, node.url, node.software)
        rows.append(["-" if cell is None else inert(cell) for cell in cells])
    leader = health.leader or ("none" if asked_replicas else "not known to the mirrors")
    expires = time.strftime("%Y-%m-%d", time.gmtime(min(health.root_expires or 0, 1 << 37)))
    last = {name: f" (last at {utc(when)})" for name, when in health.last_fetched.items()}
    machines = [f"{n:,} with {inert(it)}{last.get(it, '')}" for it, n in health.machines.items()]
    return [
        *table(rows),
        "",
        f"Leader: {leader}. Version: {health.version}. "
        f"Age of the newest beat: {_age(health.beat_age) or 'no beat'}. Root expires: {expires}.",
        *([f"Machines that fetched in the last day: {', '.join(machines)}."] if machines else []),
        *_stores(health),
        *([UNFINISHED] if 0 < catalog_format(health.nodes) < FORMAT else []),
        *(f"warning: {warning}" for warning in health.warnings),
    ]


def _stores(health: Health) -> list[str]:
    names = sorted({name for node in health.nodes for name in node.stores})
    backlog = max(node.store_backlog for node in health.nodes)
    work = f"At least {count(backlog, 'blob')} to go." if backlog else "They are up to date."
    # Only the leader compares the stores with the catalog, and only those that it names.
    if not (backlog or (health.leader and STORES_DIFFER not in health.warnings)):
        work = "It is not known whether they have every file."
    whole = all(all(node.stores.values()) for node in health.nodes)
    return [f"Object stores: {inert(', '.join(names))}.{f' {work}' * whole}"] if names else []


def _age(seconds: float | None) -> str | None:
    return None if seconds is None else f"{seconds:.1f} s"
