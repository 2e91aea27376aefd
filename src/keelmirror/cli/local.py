"""`keel up` and `keel down`: a whole cluster on this machine."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click

from keelmirror.cli.deploy import note_missing_signers
from keelmirror.cli.intake_options import changed, losses
from keelmirror.cli.options import FILE, Seconds, dir_option, was_given
from keelmirror.cli.report import count, note, say, table
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import (
    START_SECONDS,
    LocalCluster,
    local_data,
    local_topology,
    local_url,
    missing_signers,
)
from keelmirror.cluster.ports import free_ports
from keelmirror.cluster.topology import MAX_SIGNERS, Node, Topology, read_stores, signers_for
from keelmirror.config import LOCAL_FILE, UPSTREAM_ECOSYSTEMS, config_path, passed_over
from keelmirror.errors import UsageError


@click.command(context_settings={"show_default": True})
@dir_option
# Three replicas survive the loss of one, and five of two. One is the default since on a single
# machine more would share its disk. Use five, on their own machines, for a fleet. See
# journal/why-several-machines.md.
@click.option("--authorities", type=click.Choice([1, 3, 5]), default=1, help="Replicas.")
@click.option("--mirrors", type=click.IntRange(1, 1000), default=2)
@click.option("--regions", type=click.IntRange(1), default=1)
@click.option(
    "--signers",
    type=click.IntRange(0, MAX_SIGNERS),
    help="Time signers in each region, which spare fresh machines a trip to the replicas. An"
    " existing cluster gets those that it lacks. [default: 1, 3 or 4, for 1, 3 or 5 replicas]",
)
@click.option(
    "--max-age",
    type=Seconds(10, 86400),
    default=90,
    help="How long after a revocation an install may still succeed, at worst.",
)
@click.option(
    "--workers", type=click.IntRange(0, 256), default=1, help="For each mirror; 0 is one a core."
)
@click.option(
    "--upstream",
    "upstreams",
    multiple=True,
    metavar="ECOSYSTEM[:NAME]=URL",
    help=f"Take what is missing from this registry of {' or '.join(UPSTREAM_ECOSYSTEMS)}."
    " Named ones are asked first, in order, and a project stays with the first that has it."
    " A registry of images is oci:HOST=URL.",
)
# config.IntakeConfig says why the next five are off, and when to use them.
@click.option(
    "--upstream-names",
    multiple=True,
    metavar="ECOSYSTEM:NAME=NAMES",
    help="Take these names from that upstream alone, and no others from it. Commas part them, and"
    " each may end in *.",
)
@click.option(
    "--feed", "feeds", multiple=True, metavar="URL", help="Follow OSV malware advisories."
)
@click.option(
    "--public-feed",
    "public_feeds",
    multiple=True,
    metavar="URL",
    help="As --feed, for a copy of a public feed: upstream may be asked for the names in it.",
)
@click.option(
    "--reserve",
    "reserved",
    multiple=True,
    metavar="ECOSYSTEM/PREFIX",
    help="Never take names that start so from upstream.",
)
@click.option(
    "--remove-upstream",
    multiple=True,
    metavar="ECOSYSTEM[:NAME]",
    help="Take nothing more from this upstream.",
)
@click.option("--remove-feed", multiple=True, metavar="URL", help="Stop following this feed.")
@click.option(
    "--remove-reserve", multiple=True, metavar="ECOSYSTEM/PREFIX", help="Undo this --reserve."
)
@click.option("--min-age", type=Seconds(0), help="Keep younger files of an upstream out.")
@click.option(
    "--refresh", type=Seconds(1), help="How often listings are renewed. [default: max-age]"
)
@click.option(
    "--stores",
    "stores_file",
    type=FILE,
    help="A TOML file of [[store]] tables: move files to these S3-compatible stores.",
)
# Hides tokens and packages on the wire. Off since these nodes are on loopback, the only place where
# plain HTTP is allowed. Use it to try a deployment's setting. Its cost is in docs/performance.md;
# it has no journal entry.
@click.option("--tls", is_flag=True, help="Use HTTPS, with a private CA.")
@click.option(
    "--timeout",
    type=Seconds(0, min_open=True),
    default=START_SECONDS,
    help="How long to wait until all nodes serve.",
)
def up(
    folder: Path,
    authorities: int,
    mirrors: int,
    regions: int,
    signers: int | None,
    max_age: float,
    workers: int,
    stores_file: Path | None,
    tls: bool,
    timeout: float,
    **intake_options: Any,
) -> None:
    """Start a cluster on this machine, each node as a detached process.

    On an existing folder, this starts the same cluster with its data: only the nodes that are not
    running. Options for intake add to its settings.
    """
    given = {name: value for name, value in intake_options.items() if value not in (None, ())}
    stores = read_stores(stores_file) if stores_file else None
    existed = Deployment.exists(folder)
    intake = changed(None, given) if given and not existed else None
    each = signers_for(authorities) if signers is None else signers
    deployment = Deployment.open_or_create(
        folder,
        lambda: local_topology(authorities, mirrors, regions, max_age, workers, tls, intake, each),
    )
    if existed:
        _note_ignored_options(deployment.topology)
    elif (filled := _regions(deployment.topology)) < regions:
        note(f"keel: the nodes fill only {filled} of the {regions} regions: raise --mirrors")
    if given and not (deployment.is_local or deployment.topology.is_relative):
        raise UsageError(
            "`keel deploy` made this cluster: change [intake] in its topology, and run"
            " `keel deploy --apply`"
        )
    cluster = LocalCluster(deployment)
    if stores is not None:
        cluster.restart_in_turn(deployment.set_stores(stores), timeout)
    if given:
        _change_intake(cluster, given, timeout)
    started = []
    if signers and (missing := missing_signers(cluster.deployment.topology, signers)):
        started = _add_signers(cluster, missing, timeout)
    started += cluster.up(timeout=timeout)
    if signers != 0:
        note_missing_signers(cluster.deployment.topology, "`keel up --signers {}`")
    rows = [
        [node.name, node.region, node.url, "started" if node.name in started else "was running"]
        for node in cluster.deployment.topology.nodes
    ]
    say(*table(rows), f"The cluster in {deployment.folder} is serving.")
    say(f"Its web page is {deployment.topology.of('authority')[0].url}/ui")
    _say_how_to_use(deployment)


def _say_how_to_use(deployment: Deployment) -> None:
    chosen = config_path()
    if chosen.resolve() == deployment.admin_file:
        return
    here = LOCAL_FILE.resolve() == deployment.admin_file
    if here and not (os.environ.get("KEEL_CONFIG") or passed_over()):
        return  # the machine's own configuration is of this cluster
    if chosen.exists():
        say(f"Commands here are configured by {chosen}, which comes first.")
    say(f"To use this cluster, set KEEL_CONFIG={deployment.admin_file}")


def _change_intake(cluster: LocalCluster, given: dict[str, Any], timeout: float) -> None:
    """Store new options, and stop the nodes that must start again to know of them."""
    deployment = cluster.deployment
    if not (nodes := deployment.topology.of("intake")):
        from keelmirror.cluster.operations import operating

        config, url = changed(None, given), local_url(free_ports(1)[0], deployment.topology.tls)
        cluster.up(timeout=timeout)
        with operating(deployment.folder, None, timeout) as operator:
            node = Node("intake", "intake-0", url, "region-0", dir=local_data("intake-0"))
            operator.add_nodes([node], config)
        cluster.deployment = Deployment(deployment.folder)
    for node in nodes:
        old = deployment.node_config(node.name).intake
        if (config := changed(old, given)) != old:
            for loss in losses(old, config) if old else ():
                note(f"keel: {loss}")
            deployment.set_intake(node.name, config)
            cluster.down([node.name])


def _add_signers(cluster: LocalCluster, nodes: Sequence[Node], timeout: float) -> list[str]:
    """It takes a running authority. Returns the nodes that were started for that."""
    from keelmirror.cluster.operations import operating

    started = cluster.up(timeout=timeout)
    with operating(cluster.deployment.folder, None, timeout) as operator:
        operator.add_nodes(nodes)
    cluster.deployment = operator.deployment
    return started


def _regions(topology: Topology) -> int:
    return len({node.region for node in topology.nodes})


def _note_ignored_options(topology: Topology) -> None:
    context = click.get_current_context()
    for name, value in {
        "authorities": len(topology.of("authority")),
        "mirrors": len(topology.of("mirror")),
        "regions": _regions(topology),
        "max_age": topology.max_age,
        "workers": topology.of("mirror")[0].workers,
        "tls": topology.tls,
    }.items():
        if was_given(name) and context.params[name] != value:
            note(f"keel: this cluster exists, so --{name.replace('_', '-')} stays at {value}")


@click.command()
@dir_option
def down(folder: Path) -> None:
    """Stop the cluster that `keel up` started. Its data stays."""
    if not Deployment.exists(folder):
        say(f"There is no cluster in {folder}, so nothing was stopped.")
        return
    say(f"Stopped {count(len(LocalCluster(Deployment(folder)).down()), 'node')}.")
