"""Getting the authority back: `keel vouch`, `backup`, `restore` and `repair`."""

from collections.abc import Sequence
from contextlib import AbstractContextManager
from pathlib import Path

import click
import uvloop
from msgspec.structs import replace

from keelmirror.authority.recovery import backup as backups
from keelmirror.authority.recovery import repair as repairs
from keelmirror.authority.recovery.lacking_files import Lacking
from keelmirror.authority.recovery.ownership import owned_like
from keelmirror.cli.options import FILE, FOLDER, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import count, note, say
from keelmirror.client.writer import Writer
from keelmirror.client.writer.roster import current
from keelmirror.config import ClientConfig, NodeConfig, load_client_config, load_node_config
from keelmirror.errors import KeelError, UsageError
from keelmirror.wire.incidents import utc

CONFIG_FILE = "keel.config"
MAJORITY_SECONDS = 20
STORES = (
    "It erases nothing in the object stores until you run `keel admin take-over-stores`."
    " Do that unless this is a trial."
)
WEBHOOKS = (
    "It posts nothing to the webhooks until you run `keel admin take-over`."
    " Do that unless this is a trial."
)
LATER = "Any later one is lost, unless a node that has it turns up."


def _replica_config(context: click.Context, option: click.Parameter, path: Path) -> NodeConfig:
    config = load_node_config(path)
    if config.name not in [peer.name for peer in config.authorities]:
        raise UsageError(f"{path} is for {config.name}, which is not a replica")
    context.meta[CONFIG_FILE] = path
    return config


def _left_to_replica(
    config: NodeConfig, folder: Path | None = None
) -> AbstractContextManager[None]:
    """A backup's folder, or else that of its data."""
    data, file = Path(config.dir), click.get_current_context().meta[CONFIG_FILE]
    if folder:
        return owned_like(
            folder, (data, file), backups.NAMES, lambda: backups.is_of(config, folder)
        )
    return owned_like(data, (file,), ("catalog", "blobs", "lock"), lambda: True)


config_option = click.option(
    "--config",
    type=FILE,
    default=".keel/nodes/authority-0/node.toml",
    show_default=True,
    callback=_replica_config,
    help="A replica's node.toml.",
)
without_option = click.option(
    "--without",
    metavar="NAME",
    multiple=True,
    help="A node that is down. What only it knows is merged when it returns.",
)


@click.command()
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@timeout_option
def vouch(names: Sequence[str], timeout: float) -> None:
    """After a majority of replicas lost power, go on without those that have not come back.

    `keel status` prints this command when it is needed. It is your word that the named replicas'
    disks are the ones that they had, and not older copies: otherwise confirmed writes can be lost.
    """

    async def send() -> None:
        async with Writer(load_client_config(to="write"), timeout=timeout) as writer:
            for name in names:
                await writer.vouch(name)
                say(f"Vouched for {name}.")

    uvloop.run(send())


def _with_present_replicas(config: NodeConfig) -> NodeConfig:
    """A backup shows a replica's token, so not at an address that may be a stranger's."""
    asking = ClientConfig(
        1, config.token, config.root, (), authorities=config.authorities, ca=config.ca
    )
    if not (known := uvloop.run(current(asking, MAJORITY_SECONDS))).replicas:
        raise KeelError(f"no backup was made: {known.doubt}, so no replica leads")
    return replace(config, authorities=known.replicas)


@click.command()
@click.argument("folder", type=FOLDER)
@config_option
def backup(folder: Path, config: NodeConfig) -> None:
    """Copy the running authority's catalog and files into a folder, or update an earlier copy."""
    with progress("Backing up"), _left_to_replica(config, folder):
        made = uvloop.run(backups.backup(_with_present_replicas(config), folder.resolve()))
    say(f"{folder} holds version {made.version}: {count(made.bytes, 'byte')} of files.")


@click.command()
@click.argument("folder", type=FOLDER)
@config_option
@without_option
# Lets a restored cluster erase in the old buckets. Off since a trial copy would erase the
# original's files. Turn it on once the original is gone for good.
# See journal/bugs/store-trial-restore-erases-original.md
@click.option(
    "--take-over-stores",
    is_flag=True,
    help="The backup's cluster is gone for good: use its object stores, erase in them, and"
    " post to its webhooks. A restore at none of its addresses needs this.",
)
@click.option(
    "--trial",
    is_flag=True,
    help="Try another cluster's backup in this one, which keeps its own keys and tokens.",
)
def restore(
    folder: Path, config: NodeConfig, without: Sequence[str], take_over_stores: bool, trial: bool
) -> None:
    """Fill one stopped, empty replica from a backup, and add what other nodes still know.

    This is for when a majority of the replicas have lost their data.
    """
    if trial and take_over_stores:
        raise UsageError("a trial takes nothing over")
    restoring = backups.restore(config, folder.resolve(), without, note, take_over_stores, trial)
    with _left_to_replica(config):
        _report(config, uvloop.run(restoring))


@click.command()
@config_option
@without_option
@click.option("--backup", "folder", type=FOLDER, help="Also merge this backup, with its files.")
def repair(config: NodeConfig, without: Sequence[str], folder: Path | None) -> None:
    """After an alarm that history was lost, merge every node's catalog on one stopped replica."""
    with _left_to_replica(config):
        if folder:
            repairing = backups.repair_with(config, folder.resolve(), without, note)
        else:
            repairing = repairs.repair(config, without, note)
        _report(config, uvloop.run(repairing))


def _lacking_lines(lacking: Lacking) -> list[str]:
    said = (
        f"The backup lacks the bytes of {count(lacking.files, 'file')}, damaged in it or published"
        " later. Once started, the replica looks for them on the other nodes:"
    )
    advice = "Publish or import again those that `keel status` goes on naming, or revoke them."
    return [said, *lacking.first, advice] if lacking.files else []


def _report(config: NodeConfig, result: repairs.Repaired) -> None:
    say(
        f"{config.name} has version {result.version}.",
        *(f"held again, as another node had it: {package}" for package in result.held_again),
        *(
            f"held, as a log had a stop that may not have been confirmed: {it}"
            for it in result.unconfirmed
        ),
        *result.losses(),
        *(f"not merged: {node}" for node in result.unused),
        *_lacking_lines(result.lacking),
        *(
            [f"The last write that was found is of {utc(result.last_write)}. {LATER}"]
            if result.last_write
            else []
        ),
        "Start it, and the other replicas follow. Then run `keel admin resend`.",
        *[STORES] * result.keeps_stores,
        *[WEBHOOKS] * result.keeps_silent,
    )
