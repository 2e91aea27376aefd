"""A long run of mixed load on loopback, to see whether nodes level off: `python -m bench.soak`."""

import asyncio
import random
import re
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import closing, suppress
from itertools import count
from pathlib import Path
from typing import Any

import click

from bench.client.install import write_config
from bench.client.launcher import Launcher
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import KeelError
from keelmirror.wire.calls import NODE_FAILURES
from tests.support.cluster import running_cluster
from tests.support.faults import SmallDisk
from tests.support.load import client_of, states
from tests.support.mirrors import File, files, probing

MB = 1 << 20
CRAMPED = "mirror-0"  # its disk is filled now and then
CACHE_BYTES = 48 * MB  # a third of what is asked for, so eviction never stops
SAMPLES = 240
FULL_DISKS = 12
# How much higher than before a figure may peak in the last third, besides 10%.
SLACK = {"memory": 16 * MB, "descriptors": 32, "files": 16 * MB, "catalog": 2 * MB}
VERSION_BYTES = 8192  # the catalog is meant to grow with each write

Series = dict[tuple[str, str], list[tuple[float, int]]]  # values, each with the catalog's version


class Soak:
    def __init__(
        self, cluster: Any, probe: Any, disk: Any, launcher: Launcher, seconds: float
    ) -> None:
        self._launcher = launcher
        self._config = write_config(cluster.client_config, cluster.base / "machine.toml")
        self._cluster, self._probe, self._disk, self._seconds = cluster, probe, disk, seconds
        self._small, self._large = files("small", 1500, 40_000), files("large", 12, 8 * MB)
        self._random, self._serial, self._version = random.Random(1), count(), 0
        self.done, self.failures = Counter[str](), Counter[str]()
        self.series: Series = defaultdict(list)

    async def run(self, installs: float, readers: int) -> None:
        await self._probe.publish(self._small + self._large, self._cluster.names("mirror"))
        lanes = [
            *[(self._install, 2 / installs)] * 2,
            *[(self._read_slowly, 1.0)] * readers,
            (self._write, 2.0),
            (self._fill_disk, self._seconds / FULL_DISKS),
            (self._sample, self._seconds / SAMPLES),
        ]
        with suppress(TimeoutError):
            async with asyncio.timeout(self._seconds), asyncio.TaskGroup() as group:
                for step, pause in lanes:
                    group.create_task(self._repeat(step, pause))

    async def _repeat(self, step: Callable[[], Awaitable[None]], pause: float) -> None:
        name = step.__name__.strip("_")
        while True:
            await asyncio.sleep(pause * self._random.uniform(0.5, 1.5))
            try:
                await step()
                self.done[name] += 1
            except (AssertionError, KeelError, *NODE_FAILURES) as error:
                self.failures[f"{name}: {error!r}"[:200]] += 1

    async def _install(self) -> None:
        some = self._random.sample(self._small, 30)
        some += self._random.sample(self._large, self._random.random() < 0.1)
        result = await self._launcher.cold(self._config, [parse_target(it.target) for it in some])
        assert result.served(it.entry.digest for it in some), result.refusals[0].reason

    async def _read_slowly(self) -> None:
        """At 130 kB a second. Half of them leave before the end."""
        file, name = self._random.choice(self._large), f"mirror-{self._random.randrange(2)}"
        stop = self._random.choice([len(file.data), self._random.randrange(len(file.data))])
        async with self._probe.open(name, file.path) as answer:
            for at in range(0, stop, step := 1 << 17):
                assert await answer.content.readexactly(step) == file.data[at : at + step]
                await asyncio.sleep(1)

    async def _write(self) -> None:
        """Every mirror has to pass the revocation on, also on a full disk."""
        file, mirrors = File(f"written-{next(self._serial)}"), self._cluster.names("mirror")
        await self._probe.publish([file], mirrors)
        self._version = (await self._probe.stop("revoke", [file], mirrors)).version
        async with client_of(self._cluster, self._cluster.url(CRAMPED), home="warm") as client:
            assert await states(client, [file]) == ["revoked"]

    async def _fill_disk(self) -> None:
        with self._disk.full():
            await asyncio.sleep(min(20, self._seconds / FULL_DISKS / 4))

    async def _sample(self) -> None:
        for name, figures in await asyncio.to_thread(lambda: list(self._figures())):
            for what, value in figures.items():
                self.series[name, what].append((value, self._version))

    def _figures(self) -> Iterator[tuple[str, dict[str, int]]]:
        for name, processes in self._cluster.local.running(self._cluster.names()).items():
            assert processes, f"{name} has ended"
            figures = Counter[str]()
            for folder in (Path(f"/proc/{process.pid}") for process in processes):
                with suppress(OSError):
                    memory = re.findall(r"RssAnon:\s+(\d+)", (folder / "status").read_text())
                    figures["memory"] += sum(map(int, memory)) * 1024
                    figures["descriptors"] += len(list((folder / "fd").iterdir()))
            data = self._disk.path if name == CRAMPED else self._cluster.data(name)
            figures["catalog"] = _blocks(data / "catalog")
            figures["files"] = _blocks(data / "blobs") + _blocks(data / "trail")
            yield name, figures


def _blocks(folder: Path) -> int:
    total = 0
    with suppress(OSError):
        for path in folder.rglob("*"):
            with suppress(OSError):
                total += path.lstat().st_blocks * 512
    return total


def judge(what: str, samples: list[tuple[float, int]]) -> tuple[list[float], bool]:
    """The peak of each third of a run, and whether the last is level with those before."""
    third = len(samples) // 3
    parts = samples[:third], samples[third : 2 * third], samples[2 * third :]
    peaks = [max(value for value, _ in part) for part in parts]
    written = VERSION_BYTES * (parts[2][-1][1] - parts[1][-1][1]) if what == "catalog" else 0
    return peaks, peaks[2] <= max(peaks[:2]) * 1.1 + SLACK[what] + written


@click.command()
@click.option("--minutes", type=click.FloatRange(1), default=60, show_default=True)
@click.option("--workers", type=click.IntRange(1), default=3, help="Processes of each mirror.")
@click.option("--installs", type=click.FloatRange(0.1), default=3, help="Cold ones, a second.")
@click.option("--readers", type=click.IntRange(0), default=40, help="Slow downloads at a time.")
def main(minutes: float, workers: int, installs: float, readers: int) -> None:
    """Run a replica and two mirrors under installs, slow readers, writes and a disk that fills.

    Exits 1 if anything fails, or if memory, descriptors or disk still grow in the last third.
    """

    async def run(cluster: Any, disk: Any) -> Soak:
        async with probing(cluster) as probe:
            with Launcher() as launcher:
                await (soak := Soak(cluster, probe, disk, launcher, minutes * 60)).run(
                    installs, readers
                )
            return soak

    began = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="soak-") as folder,
        running_cluster(folder, tls=True, workers=workers, max_age=90) as cluster,
    ):
        cluster.wipe(*(mirrors := cluster.names("mirror")))
        with closing(SmallDisk(cluster.data(CRAMPED), 512)) as disk:
            cluster.prefixes[CRAMPED] = disk.prefix
            for name in mirrors:
                cluster.configure(name, cache_bytes=CACHE_BYTES, trail_bytes=MB)
            cluster.start(*mirrors)
            soak = asyncio.run(run(cluster, disk))
    print(f"After {(time.monotonic() - began) / 60:.0f} minutes: {dict(soak.done)}")
    level = True
    for (name, what), samples in soak.series.items():
        peaks, flat = judge(what, samples)
        unit, level = 1 if what == "descriptors" else MB, level and flat
        shown = "".join(f"{peak / unit:9.0f}" for peak in peaks)
        print(f"{name:12} {what + ', MB' * (unit > 1):12}{shown}  {'level' if flat else 'GROWS'}")
    for failure, times in soak.failures.most_common():
        print(f"FAILED {times} times: {failure}")
    sys.exit(not level or bool(soak.failures))


if __name__ == "__main__":
    main()
