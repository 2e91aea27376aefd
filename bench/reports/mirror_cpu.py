"""A mirror's CPU time for the installs of fresh machines, with reports and without, in turn.

python -m bench.reports.mirror_cpu
"""

import gc
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import count
from pathlib import Path
from random import Random
from unittest.mock import AsyncMock, patch

import click

from bench.client import install
from bench.compare.clusters import cluster_of, starting_at
from bench.compare.measure import alternate, cpu_seconds, ratios, rounds_option, row, spread
from bench.reports.waits import publish_packages
from keelmirror.client.reports import Outbox
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

PACKAGES, MIRRORS = 2000, 2


def _install(config: ClientConfig, is_reported: bool, due: float, number: int) -> None:
    """Each has a lockfile of its own, of 20 to 2,000 packages and 350 as a median."""
    draw = Random(number)
    size = min(max(int(draw.lognormvariate(5.86, 0.9)), 20), PACKAGES)
    targets = [Target("npm", f"package-{it}", "1.0.0") for it in draw.sample(range(PACKAGES), size)]
    silence = nullcontext() if is_reported else patch.object(Outbox, "send", AsyncMock())
    with tempfile.TemporaryDirectory() as folder, silence:
        path = install.write_config(starting_at(config, number), Path(folder, "client.toml"))
        command = install.Command(path, Path(folder, "home"), targets, due, connects_early=False)
        if len((result := install.run(command)).digests) != size:
            raise KeelError(f"an install failed: {result.traceback or result.refusals}")
    gc.collect()


@click.command()
@click.option("--rate", default=21.0, help="Installs a second for each mirror.")
@click.option("--seconds", default=8)
@click.option("--clients", default=24, help="Processes.")
@rounds_option
def main(rate: float, seconds: int, clients: int, rounds: int) -> None:
    """Each of two mirrors also takes the other's copies. In a round both sides install the same
    lockfiles, none of which has been reported before.
    """
    with (
        cluster_of(mirrors=MIRRORS, workers=1, signers=1, tls=True) as cluster,
        ProcessPoolExecutor(clients) as pool,
    ):
        publish_packages(cluster, PACKAGES)
        pids, each = [*map(cluster.pid, cluster.names("mirror"))], int(rate * seconds * MIRRORS)
        firsts = {it: count(0, each) for it in (False, True)}

        def run(is_reported: bool) -> float:
            before, began, first = cpu_seconds(pids), time.time(), next(firsts[is_reported])
            dues = (began + at / rate / MIRRORS for at in range(each))
            work = partial(_install, cluster.client_config, is_reported)
            list(pool.map(work, dues, range(first, first + each)))
            time.sleep(2.2)  # for the last reports to be written, and copied
            return (cpu_seconds(pids) - before) / each * 1000

        sides = {"without": partial(run, False), "with": partial(run, True)}
        alternate(sides, 1)
        used = alternate(sides, rounds)
        row("A mirror's CPU for an install (ms)", "With reports", "Ratio")
        row(*(spread(it, 2) for it in used.values()), ratios(used["with"], used["without"]))


if __name__ == "__main__":
    main()
