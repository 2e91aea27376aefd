"""`keel admin finish-upgrade`."""

from pathlib import Path

import click
import uvloop

from keelmirror import __version__
from keelmirror.cli.options import dir_option, timeout_option
from keelmirror.cli.report import count, say, table
from keelmirror.cli.stop import confirm
from keelmirror.client.writer import Writer
from keelmirror.client.writer.roster import current
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.upgrading import OldMachines, old_machines, old_nodes
from keelmirror.config import ClientConfig
from keelmirror.errors import KeelError, Rejected, inert
from keelmirror.node.health import NodeHealth, survey
from keelmirror.verify.leaves import FORMAT
from keelmirror.wire.incidents import utc
from keelmirror.wire.writes import NO_UPGRADED_MAJORITY, FinishUpgrade

MOST_SHOWN = 200


@click.command("finish-upgrade")
@click.option("--dry-run", is_flag=True, help="Only show what is still too old.")
@click.option("--yes", is_flag=True, help="Do not ask, even if something is still too old.")
@dir_option
@timeout_option
def finish_upgrade(dry_run: bool, yes: bool, folder: Path, timeout: float) -> None:
    """Take the catalog to this release's format. It cannot be undone.

    Until then, nodes and machines of the previous release keep working. Afterwards they do not, so
    this names those that are left, and asks.
    """
    config = Deployment(folder).client_config(admin=True)
    uvloop.run(_write(config, [], timeout))  # which waits for a leader
    known = uvloop.run(current(config, timeout))
    if known.doubt:
        raise KeelError(f"the upgrade is not finished: {known.doubt}")
    health = uvloop.run(survey(known.config, timeout))
    if any(it.format == FORMAT for it in health.nodes if it.role == "authority"):
        say(f"The upgrade is finished already: the catalog has format {FORMAT}.")
        return
    nodes, machines = old_nodes(health.nodes), uvloop.run(old_machines(known.config, timeout))
    lines = [*_node_lines(nodes), *_machine_lines(machines)]
    say(*lines or [f"Every node, and every machine of the last day, runs {__version__}."])
    replicas = [it.name for it in nodes if it.role == "authority"]
    is_leader_old = any(it.name == health.leader and it.software for it in nodes)
    if is_leader_old or len(replicas) > len(known.config.authorities) // 2:
        raise Rejected(f"{NO_UPGRADED_MAJORITY}\nnext: upgrade or start {', '.join(replicas)}")
    if dry_run:
        return
    if lines and not yes:
        question = "What is still too old will stop working until it is upgraded. Go on?"
        confirm(question, "the upgrade is not finished")
    uvloop.run(_write(config, [FinishUpgrade(FORMAT)], timeout))
    say(f"The upgrade is finished: the catalog has format {FORMAT}. Bring your backups up to date.")


async def _write(config: ClientConfig, ops: list[FinishUpgrade], timeout: float) -> None:
    async with Writer(config, timeout) as writer:
        await writer.spread(await writer.write(ops))


def _node_lines(nodes: list[NodeHealth]) -> list[str]:
    rows = [[it.name, it.role, inert(it.software or f"not known: {it.error}")] for it in nodes]
    heading = "Nodes that are too old, or may be:"
    return [heading, *table([["NODE", "ROLE", "SOFTWARE"], *rows]), ""] if rows else []


def _machine_lines(machines: OldMachines) -> list[str]:
    named = [it for it in machines.sample if it.name][:MOST_SHOWN]
    rows = [
        [
            inert(it.name),
            inert(it.software),
            utc(it.last_seen) + ", and has used this release since" * it.has_upgraded,
        ]
        for it in named
    ]
    lines = []
    if machines.total:
        lines.append(f"{count(machines.total, 'machine')} used an earlier release in the last day:")
        lines += table([["MACHINE", "SOFTWARE", "LAST USED"], *rows]) if rows else []
    if (unnamed := machines.total - len(named)) > 0:
        lines.append(f"The list lacks {count(unnamed, 'name')}.")
    for mirror, number in machines.watching.items():
        lines.append(
            f"Agents or gateways of an earlier release that follow {inert(mirror)}: {number:,}."
        )
    if machines.uncounted_mirrors:
        mirrors = count(machines.uncounted_mirrors, "mirror")
        lines.append(f"The machines of {mirrors} could not be counted.")
    return lines
