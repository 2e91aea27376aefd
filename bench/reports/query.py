"""`keel who --installed` over a fleet's 30 days.

python -m bench.reports.query
"""

import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from hashlib import sha256
from itertools import accumulate
from pathlib import Path
from random import Random

import click

from bench.compare.clusters import cluster_of
from bench.compare.measure import rounds_option, row, spread
from keelmirror.errors import KeelError
from keelmirror.mirror.installs.database import InstallDatabase, Moment
from keelmirror.wire.installs import InstallRecord, Report, pack

DAYS, PROJECTS_EACH = 30, 3
JOB = "https://ci.example.com/acme/service/actions/runs/"
TREE = "npm:0123456789"
LISTED = range(39_200, 40_000)  # the projects of the vendor's list
_POPULARITY = [*accumulate(1 / (50 + at) for at in range(200_000))]


@cache
def lockfile(number: int) -> tuple[bytes, bool]:
    """20 to 4,500 packages of 200,000, and 350 as a median. Also whether the vendor lists one."""
    draw = Random(number)
    size = min(max(int(draw.lognormvariate(5.86, 0.9)), 20), 4500)
    drawn = draw.choices(range(len(_POPULARITY)), cum_weights=_POPULARITY, k=size)
    names = [f"npm/package-{it // 5} 1.{it % 5}.0" for it in drawn]
    names += ["npm/everywhere 1.0.0", *["npm/rare 1.0.0"] * (number % 500 == 0)]
    is_listed = any(it // 5 in LISTED and it % 5 == 1 for it in drawn)
    return pack((it, sha256(it.encode()).digest()) for it in names), is_listed


def _fill(daily: int, lists: int, folder: Path, machines: list[int]) -> tuple[set[int], set[int]]:
    """Gives the machines with the rare package, and those with a listed one.

    A machine works on three projects, and each project's lockfile changes every three days.
    """
    now, rare, listed = int(time.time()), set[int](), set[int]()
    database, changes = InstallDatabase(folder, 1 << 40), DAYS // 3
    projects = {it: Random(it).sample(range(lists // changes), PROJECTS_EACH) for it in machines}
    for turn in range(DAYS * daily):
        records, began = [], (now - DAYS * 86400 + turn * 86400 // daily) * 1000
        for machine in machines:
            project = projects[machine][turn % PROJECTS_EACH]
            packages, is_listed = lockfile(number := project * changes + turn // daily // 3)
            place = f"runner-{machine}", f"/ci/service-{project}", f"{JOB}{turn}{machine}"
            records.append(InstallRecord(Report(*place, began, False, TREE, packages), "::1", "ci"))
            rare.update([machine] * (number % 500 == 0))
            listed.update([machine] * is_listed)
        database.add(Moment(now, 0), records)
    return rare, listed


@click.command()
@click.option("--machines", default=40_000)
@click.option("--mirrors", default=12)
@click.option("--daily", default=10, help="Installs of each machine.")
@click.option("--lists", default=30_000, help="Different lockfiles in the fleet.")
@rounds_option
def main(machines: int, mirrors: int, daily: int, lists: int, rounds: int) -> None:
    """The records are written straight into the mirrors' databases, each into two."""
    with cluster_of(mirrors=mirrors, workers=1) as cluster:
        folders = [cluster.data(it) / "installs" for it in cluster.names("mirror")]
        shares = (
            [it for it in range(machines) if (it - at) % mirrors < 2] for at in range(mirrors)
        )
        with ProcessPoolExecutor() as pool:
            rare, listed = zip(
                *pool.map(partial(_fill, daily, lists), folders, shares), strict=True
            )
        size = sum(it.stat().st_size for it in folders[0].iterdir())
        records = 2 * machines * DAYS * daily // mirrors
        click.echo(f"Each of {mirrors} mirrors has {records:,} records in {size / 1e6:.0f} MB")
        vendors = cluster.base / "list"
        vendors.write_text("".join(f"pkg:npm/package-{it}@1.1.0\n" for it in LISTED))
        questions = {
            "A rare package": ("pkg:npm/rare", len(set[int]().union(*rare))),
            "A list of 800 versions": (f"--from={vendors}", len(set[int]().union(*listed))),
            "One that every machine has": ("pkg:npm/everywhere", machines),
        }
        row("Asked for", "Machines", "Rows", "Seconds")
        for name, (target, expected) in questions.items():
            times = []
            for _ in range(rounds):
                began = time.monotonic()
                words = "who", "--installed", "--json", "--timeout=600", target
                result = cluster.keel(*words, code=None, timeout=700)
                times.append(time.monotonic() - began)
                if (said := result.json).get("machines") != expected or not said["complete"]:
                    raise KeelError(f"{name}: {said.get('machines')} machines, {said.get('gaps')}")
            row(name, f"{expected:,}", f"{len(said['installs']):,}", spread(times))


if __name__ == "__main__":
    main()
