"""The commands that run one node in the foreground."""

import gc
from importlib import import_module
from pathlib import Path
from urllib.parse import urlsplit

import click

from keelmirror.cli.options import FILE, FOLDER
from keelmirror.config import ClientConfig, load_node_config, read_toml
from keelmirror.errors import UsageError


def _run(role: str, peers: str, path: Path) -> None:
    gc.disable()  # as for a command's own imports
    from keelmirror.node.server import run_node

    main = import_module(f"keelmirror.{role}.main").main
    gc.freeze()
    gc.enable()
    config = load_node_config(path)
    if config.name not in [peer.name for peer in getattr(config, peers)]:
        raise UsageError(f"{path} is for {config.name}, which is not among its {peers}")
    run_node(config, role, main)


def _command(role: str, peers: str, summary: str) -> click.Command:
    @click.command(help=summary)
    @click.option("--config", "path", type=FILE, required=True, help="The node's node.toml.")
    def command(path: Path) -> None:
        _run(role, peers, path)

    return command


authority = _command("authority", "authorities", "Run one replica in the foreground.")
intake = _command("intake", "intakes", "Run one intake node in the foreground.")
signer = _command("signer", "signers", "Run one time signer in the foreground.")


@click.command()
@click.option("--config", "path", type=FILE, help="The node's node.toml.")
@click.option("--join", type=FILE, help="Instead, a file of `keel admin join-token`.")
@click.option("--data", type=FOLDER, help="With --join: the folder for its data.")
@click.option("--listen", metavar="HOST:PORT", help="With --join: where it listens.")
@click.option("--url", help="With --join: where others reach it, if not there.")
@click.option(
    "--workers", type=click.IntRange(1, 256), help="With --join: its processes, if not one a core."
)
@click.option(
    "--cache-bytes",
    type=click.IntRange(1 << 20),
    help="With --join: what it keeps, if not 100 GiB.",
)
def mirror(
    path: Path | None,
    join: Path | None,
    data: Path | None,
    listen: str | None,
    url: str | None,
    **sizes: int | None,
) -> None:
    """Run one mirror in the foreground. One that has joined leaves again on SIGTERM."""
    given = {name: size for name, size in sizes.items() if size}
    if path and not (join or data or listen or url or given):
        return _run("mirror", "mirrors", path)
    if path or not (join and data and listen):
        raise UsageError("give either --config alone, or --join with --data and --listen")
    from keelmirror.cluster.joining import JoiningMirror
    from keelmirror.cluster.topology import Node

    scheme = "https" if read_toml(join, ClientConfig).ca else "http"
    node = Node("mirror", "mirror", url or f"{scheme}://{listen}", listen=listen).checked()
    if node.host in ("0.0.0.0", "::"):
        raise UsageError(f"no other machine can reach it at {node.host}: add --url")
    url = node.url if urlsplit(node.url).port else f"{node.url}:{node.port}"
    return JoiningMirror(join, data.absolute(), url, listen=listen, **given).run()
