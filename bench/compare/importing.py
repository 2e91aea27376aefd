"""`keel import` of a folder of small archives, as a user types it."""

import multiprocessing
import os
import time
from functools import partial
from pathlib import Path

import click

from bench.compare.bulk import cluster_options, new_cluster
from bench.compare.measure import cpu_seconds, row
from keelmirror.errors import KeelError
from tests.support import packages

VERSIONS = 10  # of each project


def make_archive(folder: Path, number: int) -> None:
    """Two projects of three are npm's."""
    project, version = divmod(number, VERSIONS)
    make = packages.npm_tarball if project % 3 else packages.wheel
    make(folder, f"project{project}", f"1.{version}.0", files={"data.txt": os.urandom(500).hex()})


@click.command()
@click.option("--files", type=click.IntRange(1), default=50_000)
@cluster_options
def imports(files: int, replicas: int, mirrors: int, folder: str) -> None:
    """Files a second of a first `keel import`, and of the same again."""
    with new_cluster(folder, replicas, mirrors) as cluster:
        (archives := cluster.base / "archives").mkdir()
        with multiprocessing.get_context("fork").Pool(4) as pool:
            pool.map(partial(make_archive, archives), range(files))
        os.sync()
        leader, rates = [cluster.pid(cluster.leader())], []
        row("", "seconds", "the leader's CPU for a file, us")
        for counted in "imported", "present":
            began, cpu = time.monotonic(), cpu_seconds(leader)
            if cluster.keel("import", archives, "--json", timeout=3600).json[counted] != files:
                raise KeelError(f"not every file is {counted}")
            rates.append(files / (seconds := time.monotonic() - began))
            row(counted, f"{seconds:.1f}", f"{(cpu_seconds(leader) - cpu) / files * 1e6:.0f}")
    click.echo(f"imports: {rates[1]:.0f} again, and {rates[0]:.0f} files a second")
