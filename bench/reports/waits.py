"""Whole installs, to time on a commit with reports and on one without, in turn.

python -m bench.reports.waits
"""

import shutil
import time
from collections.abc import Callable
from pathlib import Path
from random import Random
from statistics import median

import click

from bench.compare.clusters import cluster_of
from bench.compare.measure import percentile, row
from tests.support.cluster import Cluster
from tests.support.installing import lock
from tests.support.packages import npm_tarball


def publish_packages(cluster: Cluster, count: int) -> list[Path]:
    """Of ten files each. Their median size is 8 kB, and their mean 20 kB."""
    draw, made = Random(1), []
    for at in range(count):
        size = min(int(draw.lognormvariate(9, 1.35)), 900_000) // 10
        files = {f"lib/{it}.js": draw.randbytes(size).hex() for it in range(10)}
        made.append(npm_tarball(cluster.base / "dist", f"package-{at}", files=files))
    cluster.publish(cluster.base / "dist")
    return made


@click.command()
@click.option("--installs", default=20, help="Of each kind.")
def main(installs: int) -> None:
    with cluster_of(mirrors=2, workers=1, signers=1, tls=True) as cluster:
        tarballs = publish_packages(cluster, 500)
        row("Packages", "Install", "Median (ms)", "p90 (ms)")
        for count in (20, 500):
            project = lock(cluster.base / f"project-{count}", *tarballs[:count])

            def timed(home: str, *words: str, project: Path = project) -> float:
                shutil.rmtree(project / "node_modules", ignore_errors=True)
                began = time.monotonic()
                cluster.keel("install", *words, cwd=project, home=home, config=cluster.client_file)
                took = time.monotonic() - began
                time.sleep(0.2)
                return took * 1000

            def fresh(at: int, count: int = count) -> float:
                took = timed(home := f"home-{count}-{at}", "--no-agent")
                shutil.rmtree(cluster.base / home, ignore_errors=True)
                return took

            kinds: dict[str, Callable[[int], float]] = {
                "fresh machine": fresh,
                "warm, no agent": lambda _: timed("alone", "--no-agent"),
                "warm, agent": lambda _: timed("home"),
            }
            for name, install in kinds.items():
                waits = [*map(install, range(installs + 4))][4:]
                row(count, name, f"{median(waits):.1f}", f"{percentile(waits, 0.9):.1f}")


if __name__ == "__main__":
    main()
