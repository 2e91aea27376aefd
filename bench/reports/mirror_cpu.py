"""A mirror's CPU time for the installs of fresh machines, with reports and without, in turn.

python -m bench.reports.mirror_cpu
"""

import asyncio
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

import click
import uvloop

from bench.compare.clusters import cluster_of, starting_at
from bench.compare.measure import alternate, cpu_seconds, ratios, rounds_option, row, spread
from bench.reports.waits import publish_packages
from keelmirror.client.client import Client
from keelmirror.client.reports import Outbox, package_of, reports_of
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

PACKAGES, MIRRORS = 2000, 2


def _install(config: ClientConfig, is_reported: bool, due: float, number: int) -> None:
    """Each has a lockfile of its own, of 20 to 2,000 packages and 350 as a median."""
    draw = Random(number)
    count = min(max(int(draw.lognormvariate(5.86, 0.9)), 20), PACKAGES)
    targets = [
        Target("npm", f"package-{it}", "1.0.0") for it in draw.sample(range(PACKAGES), count)
    ]

    async def run(home: Path) -> None:
        await asyncio.sleep(due - time.time())
        async with Client(starting_at(config, number), home) as client:
            files = [it for each in (await client.fetch(targets)).files for it in each]
            if is_reported:
                packages = [
                    ("npm/own", os.urandom(8)),
                    *(package_of(it, it.digest) for it in files),
                ]
                reports = reports_of(client.link, home, {}, due, packages, ["npm"])
                if not await Outbox(client.link).send(reports, 10):
                    raise KeelError("a report was not taken")

    with tempfile.TemporaryDirectory(dir="/dev/shm") as home:
        uvloop.run(run(Path(home)))


@click.command()
@click.option("--rate", default=21.0, help="Installs a second for each mirror.")
@click.option("--seconds", default=8)
@click.option("--clients", default=24, help="Processes.")
@rounds_option
def main(rate: float, seconds: int, clients: int, rounds: int) -> None:
    """Each of two mirrors also takes the other's copies. Every round installs the same lockfiles,
    but no list of packages has been reported before.
    """
    with (
        cluster_of(mirrors=MIRRORS, workers=1, signers=1, tls=True) as cluster,
        ProcessPoolExecutor(clients) as pool,
    ):
        publish_packages(cluster, PACKAGES)
        pids, count = [*map(cluster.pid, cluster.names("mirror"))], int(rate * seconds * MIRRORS)

        def run(is_reported: bool) -> float:
            before, began = cpu_seconds(pids), time.time()
            dues = (began + at / rate / MIRRORS for at in range(count))
            list(
                pool.map(partial(_install, cluster.client_config, is_reported), dues, range(count))
            )
            time.sleep(2.2)  # for the last reports to be written, and copied
            return (cpu_seconds(pids) - before) / count * 1000

        run(True)
        used = alternate({"without": partial(run, False), "with": partial(run, True)}, rounds)
        row("A mirror's CPU for an install (ms)", "With reports", "Ratio")
        row(*(spread(it, 2) for it in used.values()), ratios(used["with"], used["without"]))


if __name__ == "__main__":
    main()
