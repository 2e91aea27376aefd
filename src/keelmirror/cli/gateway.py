"""`keel gateway`: the verifying registry for other machines, in the foreground."""

import os
import re
from pathlib import Path

import click

from keelmirror.cli.options import FILE
from keelmirror.cli.report import say
from keelmirror.config import home_path, load_client_config
from keelmirror.errors import UsageError
from keelmirror.wire.calls import is_loopback

_ADDRESS = re.compile(r"((?:[\w-]{1,63}\.)*[\w-]{1,63}|\[[\w:.%]+\]):([0-9]{1,5})", re.ASCII)


@click.command()
@click.option("--listen", metavar="HOST:PORT", required=True, help="Such as 0.0.0.0:8443.")
@click.option("--certificate", type=FILE, help="A PEM chain for TLS. Only loopback can do without.")
@click.option("--key", type=FILE, help="Its key, if that is not in the same file.")
@click.option("--workers", type=click.IntRange(1, 1024), help="By default, one for each core.")
def gateway(listen: str, certificate: Path | None, key: Path | None, workers: int | None) -> None:
    """Serve verified packages to other machines, whose tools give their own tokens.

    It cannot reach their caches: a tool that already has a revoked file can still install it.
    """
    if not (address := _ADDRESS.fullmatch(listen.strip())) or int(address[2]) > 65535:
        raise UsageError(f"--listen: {listen!r} is not HOST:PORT")
    host = address[1].strip("[]")
    if key and not certificate:
        raise UsageError("--key needs --certificate")
    if not (certificate or is_loopback(host)):
        raise UsageError(f"off loopback it needs TLS: give --certificate to listen on {host}")
    from keelmirror.agent.caches.caches import Caches
    from keelmirror.disk import make_folders
    from keelmirror.gateway.main import free_port, run
    from keelmirror.gateway.worker import Certificate, Settings

    if tls := Certificate(certificate, key or certificate) if certificate else None:
        tls.load()
    config, home, port = load_client_config(), home_path(), free_port(host, int(address[2]))
    make_folders(home)
    run(
        Settings(config, home, Caches(home / "gateway"), host, port, tls),
        workers or len(os.sched_getaffinity(0)),
        lambda: say(f"serving {'https' if tls else 'http'}://{address[1]}:{port}"),
    )
