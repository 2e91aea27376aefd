"""`keel deploy`."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from keelmirror.cli.intake_options import differences
from keelmirror.cli.options import FILE, FOLDER, timeout_option
from keelmirror.cli.report import note, say, table
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.topology import Topology, read_topology, signers_for
from keelmirror.errors import UsageError

if TYPE_CHECKING:
    from keelmirror.cluster.applying import Change


@click.command()
@click.argument("path", metavar="TOPOLOGY", type=FILE)
@click.option("--dir", "folder", type=FOLDER, required=True, help="The cluster's folder.")
@click.option(
    "--offline",
    type=FOLDER,
    required=True,
    help="Another folder, best on a removable disk, for the root keys and the CA's key.",
)
@click.option("--apply", is_flag=True, help="Bring a deployed cluster to a changed topology.")
@click.option("--dry-run", is_flag=True, help="With --apply: only show what would change.")
@timeout_option
def deploy(
    path: Path, folder: Path, offline: Path, apply: bool, dry_run: bool, timeout: float
) -> None:
    """Write each machine's configuration, keys, TLS certificate and systemd unit.

    TOPOLOGY is a TOML file with a [[node]] table for each node, which gives its role (authority,
    mirror, signer or intake), name, url and region. Give each region 1, 3 or 4 time signers, for
    1, 3 or 5 replicas, on machines that run no mirror. With [[store]] tables, files go to
    S3-compatible object stores instead of staying on every replica.

    Both folders must be new, except with --apply. That adds and removes mirrors, signers and intake
    nodes while the cluster runs, and changes nodes' settings, intake's and the stores.
    """
    if apply:
        _apply(read_topology(path), folder, offline, dry_run, timeout)
        return
    if dry_run:
        raise UsageError("--dry-run needs --apply")
    if offline.resolve().is_relative_to(folder.resolve()):
        raise UsageError("--offline must lie outside --dir, so that the root keys stay apart")
    topology = Deployment.create(folder, read_topology(path), offline).topology
    rows = [
        [node.name, node.role, node.region, node.url, str(folder / "nodes" / node.name)]
        for node in topology.nodes
    ]
    say(
        *table([["NODE", "ROLE", "REGION", "URL", "FILES"], *rows]),
        "",
        "Copy each node's files to /etc/keel/NAME on its machine, and enable its unit.",
        f"Give {folder / 'client.toml'} to the machines that install.",
        f"Keep {folder} private, and {offline} off the network.",
    )
    note_missing_signers(topology, "`keel admin add-signer`, until each has {}")
    if (region := topology.critical_region()) is not None and not topology.stores:
        note(
            f"keel: a majority of the replicas is in {region or 'one region'}, so saved files could"
            " be lost with it: spread them over three regions, or add object stores"
        )


def _apply(wanted: Topology, folder: Path, offline: Path, dry_run: bool, timeout: float) -> None:
    from keelmirror.cluster import applying
    from keelmirror.cluster.local import LocalCluster
    from keelmirror.cluster.operations import operating

    if dry_run:
        say(*_described(applying.plan(Deployment(folder), wanted)), "Nothing was changed.")
        return
    before, client_file = (it := Deployment(folder)).topology, it.client_file.read_bytes()
    with operating(folder, offline, timeout) as operator:
        say(*_described(change := applying.plan(operator.deployment, wanted)))
        due = applying.apply(operator, change)
    deployment, steps = operator.deployment, list[str]()
    if deployment.is_local:
        (cluster := LocalCluster(deployment)).restart_in_turn(due.changed)
        cluster.up(due.added + operator.started)
    else:
        for names, step in (
            (due.added, "Set up the machines of {}, from their folders in {}."),
            (due.changed, "Copy the files of {} from {}, and restart them one at a time."),
            (due.removed, "Switch off {}."),
        ):
            steps += [step.format(", ".join(names), folder / "nodes")] if names else []
    if deployment.client_file.read_bytes() != client_file:
        steps.append("Give out the new client.toml and public.toml.")
    say(*steps)
    applying.note_told(deployment)
    _note_unlimited_upstreams(before, deployment.topology)
    note_missing_signers(deployment.topology, "this again with {} in each")


def _note_unlimited_upstreams(before: Topology, after: Topology) -> None:
    known = before.intake.upstreams if before.intake else {}
    for key in after.intake.upstreams.keys() - after.intake.upstream_names if after.intake else ():
        if key.startswith(("npm:", "cargo:")) and key not in known:
            note(
                f"keel: unless the upstream {key} can list or search its packages, no new name"
                " comes from those after it until one of its own is fetched: give it upstream-names"
            )


def _described(change: "Change") -> list[str]:
    lines = [f"add the {it.role} {it.name} at {it.url}" for it in change.added]
    lines += [f"remove the {it.role} {it.name} at {it.url}" for it in change.removed]
    for node in change.changed:
        lines.append(f"change the settings of the {node.role} {node.name}")
        if intake := change.intakes.get(node.name):
            lines += (f"  it {it}" for it in differences(*intake))
    return [*(lines or ["The cluster has this topology already."]), *change.notes]


def note_missing_signers(topology: Topology, remedy: str) -> None:
    if regions := topology.regions_short_of_signers():
        note(
            f"keel: too few time signers in {', '.join(it or 'the region' for it in regions)}, so"
            " fresh machines ask the replicas, and are refused while those are down: run"
            f" {remedy.format(signers_for(len(topology.of('authority'))))}"
        )
