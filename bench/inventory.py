"""Install reports: what taking them costs a mirror, and a query over a fleet's 30 days.

python -m bench.inventory reports|query
"""

import asyncio
import time
import zlib
from concurrent.futures import ProcessPoolExecutor
from itertools import accumulate
from pathlib import Path
from random import Random

import click
import uvloop

from bench.compare.clusters import cluster_of
from bench.compare.measure import cpu_seconds, percentile, row, spread
from keelmirror.errors import KeelError
from keelmirror.mirror.installs.database import InstallDatabase
from keelmirror.trust.tokens import reading_token
from keelmirror.wire import installs
from keelmirror.wire.http import Caller
from keelmirror.wire.installs import InstallRecord, MissingLists, Report, Reports
from tests.support.cluster import Cluster

DAYS = 30
JOB = "https://ci.example.com/acme/service/actions/runs/"
EVERYWHERE, RARE = "npm/everywhere", "npm/rare"
_POPULARITY = [*accumulate(1 / (50 + at) for at in range(200_000))]


def lockfile(number: int) -> bytes:
    """20 to 4,500 packages of 200,000, and 350 as a median. One in 500 has the rare one."""
    draw = Random(number)
    size = min(max(int(draw.lognormvariate(5.86, 0.9)), 20), 4500)
    drawn = draw.choices(range(len(_POPULARITY)), cum_weights=_POPULARITY, k=size)
    packages = [(f"npm/package-{it // 5}", f"1.{it % 5}.0", f"{hash((it,)):x}") for it in drawn]
    marks = [EVERYWHERE, RARE] if number % 500 == 0 else [EVERYWHERE]
    return installs.encode_list([*packages, *((it, "1.0.0", "") for it in marks)])


@click.group()
def main() -> None:
    pass


async def _offer(cluster: Cluster, rate: int, seconds: int, lists: list[bytes]) -> list[float]:
    """Each report's wait, from when it was due."""
    caller, url = (
        Caller(reading_token(cluster.token), cluster.client_config.ca),
        cluster.url("mirror-0"),
    )
    named = [(installs.list_name(it), zlib.compress(it, 1)) for it in lists]
    numbers, waits, began = iter(range(rate * seconds)), [], time.monotonic()

    async def send() -> None:
        for number in numbers:
            await asyncio.sleep((due := began + number / rate) - time.monotonic())
            name, packed = named[number % len(named)]
            said = Reports(
                [Report(name, f"runner-{rate}-{number}", "/ci/service", f"{JOB}{number}")]
            )
            while (await caller.call(url, installs.REPORT, said, MissingLists, patience=30)).names:
                said.lists = [packed]
            waits.append(time.monotonic() - due)

    await asyncio.gather(*(send() for _ in range(200)))
    await caller.close()
    return waits


@main.command()
@click.option("--seconds", default=8)
def reports(seconds: int) -> None:
    """One process of a mirror takes them all, over TLS, and copies them to another."""
    known, new = [*map(lockfile, range(20))], [*map(lockfile, range(20, 20 + 21 * seconds))]
    with cluster_of(mirrors=2, workers=1, tls=True) as cluster:
        uvloop.run(_offer(cluster, 20, 2, known))
        row("Reports a second", "Lists", "CPU each (ms)", "For its copy", "p50 (ms)", "p99 (ms)")
        pids = [cluster.pid(it) for it in cluster.names("mirror")]
        idle = [0.0, 0.0]
        for rate, lists in ((0, known), (21, known), (21, new), (250, known), (2500, known)):
            time.sleep(2)
            before = [cpu_seconds([it]) for it in pids]
            waits = uvloop.run(_offer(cluster, rate, seconds, lists))
            time.sleep(1.5 if rate else 1.5 + seconds)
            used = [cpu_seconds([pid]) - before[at] - idle[at] for at, pid in enumerate(pids)]
            if not rate:
                idle = used
                continue
            times = (
                *(it / len(waits) for it in used),
                *(percentile(waits, it) for it in (0.5, 0.99)),
            )
            row(rate, "new" if lists is new else "known", *(f"{it * 1000:.2f}" for it in times))


def _fill(folder: Path, machines: list[int], each: int, lists: int) -> set[str]:
    """Gives the machines with the rare package."""
    now, rare = int(time.time()), set[str]()
    database = InstallDatabase(folder, 1 << 40, lambda: (now, 0))
    users: dict[int, list[int]] = {}
    for machine in machines:
        for number in Random(machine).sample(range(lists), each):
            users.setdefault(number, []).append(machine)
    numbers = [*users]
    for start in range(0, len(numbers), 500):
        records, texts = [], {}
        for number in numbers[start : start + 500]:
            name = installs.list_name(encoded := lockfile(number))
            texts[name], when = encoded.decode(), now - number * DAYS * 86400 // lists
            for machine in users[number]:
                place = f"runner-{machine}", f"/ci/service-{number % 2}", "ci", "10.1.2.3"
                records.append(InstallRecord(name, *place, f"{JOB}{number}", when, when))
                rare.update(place[:1] * (number % 500 == 0))
        database.add(records, texts, own=False)
    return rare


@main.command()
@click.option("--machines", default=40_000)
@click.option("--mirrors", default=6)
@click.option("--lists", default=10_000, help="Different lockfiles in the fleet.")
@click.option("--each", default=30, help="Different lockfiles that a machine installs.")
def query(machines: int, mirrors: int, lists: int, each: int) -> None:
    """The records are written straight into the mirrors' databases, each into two."""
    with cluster_of(mirrors=mirrors, workers=1) as cluster:
        folders = [cluster.data(it) / "installs" for it in cluster.names("mirror")]
        shares = (
            [it for it in range(machines) if (it - at) % mirrors < 2] for at in range(mirrors)
        )
        with ProcessPoolExecutor() as pool:
            found = pool.map(_fill, folders, shares, [each] * mirrors, [lists] * mirrors)
            expected = {RARE: len(set[str]().union(*found)), EVERYWHERE: machines}
        size = sum(it.stat().st_size for it in folders[0].iterdir())
        click.echo(
            f"A mirror has {2 * machines * each // mirrors:,} records in {size / 1e6:.0f} MB"
        )
        (listed := cluster.base / "list").write_text(
            "".join(f"pkg:npm/package-{it}@1.1.0\n" for it in range(38_900, 40_000))
        )
        row("Target", "Machines", "Seconds")
        for target in (*(f"pkg:{it}" for it in expected), f"--from={listed}"):
            times = []
            for _ in range(3):
                began = time.monotonic()
                result = cluster.keel("who", "--installed", "--json", target, code=None)
                times.append(time.monotonic() - began)
            if (count := result.json["machines"]) != expected.get(target[4:], count):
                raise KeelError(f"{count:,} machines is the wrong answer for {target}")
            row(target.replace(f"--from={listed}", "1,100 releases"), f"{count:,}", spread(times))


if __name__ == "__main__":
    main()
