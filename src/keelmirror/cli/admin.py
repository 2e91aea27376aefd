"""`keel admin`: changing a running cluster. In a `keel up` folder it starts and stops nodes too."""

import time
from collections.abc import Callable, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any, TypeVar

import click

from keelmirror.cli.access import keep_deleted, second_person, sign_in
from keelmirror.cli.finish_upgrade import finish_upgrade
from keelmirror.cli.joining import join_token
from keelmirror.cli.oldest_client import oldest_client
from keelmirror.cli.options import FILE, FOLDER, dir_option, timeout_option, was_given
from keelmirror.cli.report import Failure, count, say
from keelmirror.cli.token import admin_config
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import START_SECONDS, LocalCluster, local_data, local_url
from keelmirror.cluster.operations import Operator, operating
from keelmirror.cluster.ports import free_ports
from keelmirror.cluster.store_changes import require_majority
from keelmirror.cluster.tokens import Tokens
from keelmirror.cluster.topology import Node, read_stores
from keelmirror.cluster.turnover import old_data
from keelmirror.errors import Forbidden, UsageError
from keelmirror.trust.tuf_files import ROOT_LIFETIME

F = TypeVar("F", bound=Callable[..., Any])

days_option = click.option(
    "--days",
    type=click.IntRange(1, 3650),
    default=ROOT_LIFETIME.days,
    show_default=True,
    help="How long the new root lasts.",
)


def operator_options(command: F) -> F:
    """The arguments of `operating`."""
    offline = click.option(
        "--offline", type=FOLDER, help="The folder of the root keys.  [default: DIR/offline]"
    )
    return dir_option(offline(timeout_option(command)))


@click.group()
def admin() -> None:
    """Change a running cluster, from the folder that `keel deploy` or `keel up` wrote."""


@admin.command()
@days_option
@operator_options
def renew_root(days: int, **where: Any) -> None:
    """Sign a new root, with a later expiry."""
    with operating(**where) as operator:
        operator.renew_root(timedelta(days))
    say(_in_force(operator))


@admin.command()
@days_option
@operator_options
def rotate_root(days: int, **where: Any) -> None:
    """Replace the offline root keys."""
    with operating(**where) as operator:
        operator.rotate_root(timedelta(days))
    say(_in_force(operator), "The new keys have replaced the old: renew any copies of them.")


@admin.command()
@click.argument("name")
@operator_options
def rotate_key(name: str, **where: Any) -> None:
    """Replace a replica's or a time signer's key.

    The first run makes the key. Copy it to the node, and a second run puts it in force.
    """
    with operating(**where) as operator:
        keys = operator.deployment.node_folder(name) / "keys"
        if not operator.rotate_key(name):
            raise Failure(f"not done yet: copy {keys} to {name}'s machine, then run this again")
    say(f"{name} has a new key. {_in_force(operator)}")
    if not operator.deployment.is_local:
        say(f"On its machine, delete the key that is no longer in {keys}.")


@admin.command()
@click.argument("name")
@click.option("--url", help="The new machine's, if it cannot take over the old one's.")
@operator_options
def replace_replica(name: str, url: str | None, **where: Any) -> None:
    """Shut a replica's machine out, and prepare an empty one to take its place."""
    with operating(**where) as operator:
        operator.replace_replica(name, url)
    deployment = operator.deployment
    say(f"The old key and token of {name} are void. {_in_force(operator)}")
    if operator.unrestored:
        say(
            f"Keep the old disk of {name}: it may have the only copies of the files that"
            " `keel status` names as lost. To get them back, start the new replica once from that"
            " data folder."
        )
    if not deployment.is_local:
        say(f"Stop the old machine, and start the new one from {deployment.node_folder(name)}.")
        say("The other nodes find it by themselves. Copy their new node.toml out, for restores.")
        return
    if (data := old_data(deployment, name)).exists():
        say(f"Its old data is in {data}.")
    (cluster := LocalCluster(deployment)).start(name)
    cluster.up([name], _start_seconds())
    say(f"The new {name} is serving.")


@admin.command()
@click.argument("path", metavar="FILE", type=FILE)
@dir_option
@click.option(
    "--replicas-down",
    is_flag=True,
    help="Take this folder's word for the present stores, as before the replicas' first start.",
)
# Lets a dead store be dropped although no other has its files. Off since an outage looks the same.
# Use it once that store is lost for good. See journal/the-operators-folder.md.
@click.option(
    "--give-up-files",
    is_flag=True,
    help="Drop a store that is lost for good, although no other store has all its files.",
)
def set_stores(path: Path, folder: Path, replicas_down: bool, give_up_files: bool) -> None:
    """Move files to the S3-compatible stores that FILE's [[store]] tables name.

    Run it again to add or replace a store, or to change its keys.
    """
    deployment, stores = Deployment(folder), read_stores(path)
    if not (replicas_down or deployment.is_local):  # local replicas run from this folder's files
        require_majority(deployment.client_config(admin=True))
    deployment.set_stores(stores, give_up_files)
    replicas = [node.name for node in deployment.topology.of("authority")]
    if deployment.is_local:
        LocalCluster(deployment).restart_in_turn(replicas)
    else:
        say(f"Copy node.toml to {', '.join(replicas)}, and restart them one at a time.")
    say("`keel status` says when the stores are up to date.")


@admin.command()
@dir_option
@timeout_option
def take_over(**where: Any) -> None:
    """Let a restored or repaired cluster post to its webhooks, and erase in its object stores.

    Never run it for a trial: the original needs those files.
    """
    with operating(offline=None, **where) as operator:
        operator.take_over_stores()
    say("The replicas now post to the webhooks, and erase revoked files in the stores.")


@admin.command()
@dir_option
@timeout_option
def take_over_stores(**where: Any) -> None:
    """The same as `keel admin take-over`."""
    click.get_current_context().invoke(take_over, **where)


def new_node_options(command: F) -> F:
    for option in (
        click.option("--data", default="", metavar="PATH", help="[default: /var/lib/keel/NAME]"),
        click.option("--listen", default="", metavar="HOST:PORT", help="If not those of the URL."),
        click.option("--region", default=""),
        click.option("--url", help="In a `keel up` folder, the default is a free port."),
        click.argument("name"),
    ):
        command = option(command)
    return command


@admin.command()
@new_node_options
@operator_options
def add_mirror(**options: Any) -> None:
    """Add a mirror. Running mirrors and used machines learn of it by themselves."""
    _add("mirror", **options)


@admin.command()
@new_node_options
@operator_options
def add_signer(**options: Any) -> None:
    """Add a time signer to a region, under a new root. Running mirrors learn of it by themselves.

    Signers count once a region has as many as a majority of the replicas.
    """
    _add("signer", **options)


def _add(
    role: str, name: str, url: str | None, region: str, listen: str, data: str, **where: Any
) -> None:
    if data and not Path(data).is_absolute():
        raise UsageError("--data must be an absolute path")
    with operating(**where) as operator:
        deployment, workers = operator.deployment, 0
        if deployment.is_local:
            first = deployment.topology.of("mirror")[0]
            url, region = url or local_url(free_ports(1)[0], first.tls), region or first.region
            data, workers = data or local_data(name), first.workers if role == "mirror" else 0
        elif not url:
            raise UsageError("--url is needed")
        (node,) = operator.add_nodes([Node(role, name, url, region, listen, data, workers)])
    if deployment.is_local:
        LocalCluster(deployment).up([node.name], _start_seconds())
        say(f"{node.name} is serving at {node.url}.")
    else:
        say(f"Added {node.name}. Start its machine from {deployment.node_folder(node.name)}.")


@admin.command()
@click.argument("name")
@operator_options
def remove_mirror(name: str, **where: Any) -> None:
    """Remove a mirror, and withdraw its token."""
    with operating(**where) as operator:
        operator.remove_node(name, "mirror")
    _removed(name)


@admin.command()
@click.argument("name")
@operator_options
def remove_signer(name: str, **where: Any) -> None:
    """Remove a time signer. A new root voids its key, and its token is withdrawn."""
    with operating(**where) as operator:
        operator.remove_node(name, "signer")
    _removed(name)


def _removed(name: str) -> None:
    say(f"Removed {name}. Nothing needs its machine or its data any more.")


@admin.command()
@click.argument("names", metavar="[NAME]...", nargs=-1)
@operator_options
def renew_certificates(names: Sequence[str], **where: Any) -> None:
    """Issue new TLS certificates, by default for all nodes."""
    with operating(**where) as operator:
        nodes = operator.renew_certificates(names)
    say(f"Renewed {count(len(nodes), 'certificate')}.")
    if operator.deployment.is_local:
        _restart(LocalCluster(operator.deployment), nodes)
    else:
        say("Copy each node's tls.pem to its machine, and restart the nodes one at a time.")


@admin.command()
@operator_options
def resume(**where: Any) -> None:
    """Finish a change that was interrupted."""
    record = Deployment(where["folder"]).record
    pending = record.unsent or record.replaced_tokens()
    with operating(**where) as operator:
        say("The change is saved." if pending else "No change was under way.")
    LocalCluster(operator.deployment).wait(operator.started, _start_seconds())
    say(*(f"{name} is serving." for name in operator.started))


@admin.command()
@operator_options
def resend(**where: Any) -> None:
    """After a restore, give the authority the roots, tokens and mirrors that it may have lost.

    Where there is only an admin.toml, it withdraws again the tokens that were withdrawn there.
    """
    if config := admin_config(where["folder"]):
        names = Tokens(config, where["timeout"]).withdraw_again()
        say(f"Withdrawn again: {', '.join(names) or 'no token'}. For the rest, give --dir.")
        return
    try:
        with operating(**where) as operator:
            kept = operator.resend()
    except Forbidden as error:
        raise Forbidden(
            f"{error}\nnext: if the token admin was replaced after the backup, the replicas know"
            " only the old one. Copy each node's node.toml from the newest copy of this folder,"
            " restart the nodes, and run this again"
        ) from None
    if kept:
        raise Failure(
            f"the authority keeps its own {', '.join(kept)}, which may be later than this folder's;"
            " it has every other setting\nnext: use the newest copy of the folder, or make each"
            " change that you still want with its own command"
        )
    say(f"The authority has every setting. {_in_force(operator)}")
    say("If tokens were withdrawn on another machine, without this folder, run this there too.")


admin.add_command(finish_upgrade)
admin.add_command(join_token)
admin.add_command(sign_in)
admin.add_command(oldest_client)
admin.add_command(keep_deleted)
admin.add_command(second_person)


def _restart(cluster: LocalCluster, nodes: Sequence[Node]) -> None:
    for node in nodes:
        if cluster.down([node.name]):
            cluster.start(node.name)  # `up` would stop it again if it were slow
            cluster.write_manifest()
            cluster.wait([node.name], _start_seconds())


def _start_seconds() -> float:
    """A node gets as long to start as `keel up` gives it, unless --timeout says otherwise."""
    timeout: float = click.get_current_context().params["timeout"]
    return timeout if was_given("timeout") else START_SECONDS


def _in_force(operator: Operator) -> str:
    until = time.strftime("%Y-%m-%d", time.gmtime(operator.root.expires_ms / 1000))
    return f"Root {operator.root.version} is in force, until {until}."
