"""Real clients at several times what the mirrors can serve, and the time that follows."""

import asyncio
import math
import multiprocessing
import os
import tempfile
import time
from contextlib import ExitStack
from itertools import chain
from pathlib import Path
from random import Random
from statistics import mean
from typing import NamedTuple

import click
import uvloop

from bench.client.agent import running_agent
from bench.client.install import Result, write_config
from bench.client.launcher import Launcher
from bench.compare.clusters import cluster_of, publish, starting_at, upload_of
from bench.compare.measure import cpu_seconds, percentile, rounds_option, row, spread
from bench.generate.catalog import Catalog
from bench.generate.shapes import Shape
from bench.replay.processes import die_with_parent
from keelmirror.client.writer import Upload, Writer
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry
from keelmirror.wire.writes import Stop
from tests.support.cluster import Cluster

RATE = 16  # installs a second that saturate two mirrors beside eight busy loops, as of 0.5.0
NORMAL = 0.3  # of that
CALM_SECONDS = 5
RECOVERY_SECONDS = 5
MOST_FILES = 1000
GOODPUT = "delivered in the surge, % of the rate"
LATENESS, CPU_WAIT = "the load's own lateness, p99", "its wait for a core, p99"

rate_option = click.option(
    "--rate",
    type=click.FloatRange(1),
    default=RATE,
    help="Installs a second that saturate the mirrors. Keep it the same for runs that you compare.",
)


class Install(NamedTuple):
    due: float
    files: int  # none if it was refused
    result: Result


class Crowd(NamedTuple):
    """Fresh machines, which leave no agent."""

    launcher: Launcher
    config: Path
    lockfiles: list[list[Entry]]
    rng: Random

    async def install(self, due: float) -> Install:
        wanted = self.rng.choice(self.lockfiles)
        result = await self.launcher.cold(self.config, [*map(Target.of, wanted)], due)
        return Install(due, len(wanted) * result.served(it.digest for it in wanted), result)


async def _revoking(cluster: Cluster, home: Path, start: float, until: float) -> list[float]:
    """How long each revocation took from being saved until a connected client held it."""
    heard, saved = list[tuple[int, float]](), list[tuple[int, float]]()

    def note(version: int) -> None:
        heard.append((version, time.time()))

    async with (
        running_agent(cluster.client_config, home, note) as agent,
        Writer(cluster.admin_config) as writer,
    ):
        agent.listen(True)
        await asyncio.sleep(start - time.time())
        while not saved or time.time() < until:
            stop = Stop("revoke", f"sha256:{os.urandom(32).hex()}", "a benchmark")
            saved.append(((await writer.write([stop])).version, time.time()))
            await asyncio.sleep(1)
        await asyncio.sleep(RECOVERY_SECONDS + CALM_SECONDS)
    return [
        min((then for held, then in heard if held >= version), default=math.inf) - at
        for version, at in saved
    ]


async def _cpu_between(pids: list[int], start: float, stop: float) -> float:
    await asyncio.sleep(start - time.time())
    before = cpu_seconds(pids)
    await asyncio.sleep(stop - time.time())
    return cpu_seconds(pids) - before


def _spin(core: int) -> None:
    die_with_parent()
    os.setsid()  # the kernel shares a core out by sessions, and the load is in this one
    os.sched_setaffinity(0, [core])
    while True:
        pass


def _waits(installs: list[Install], start: float, stop: float) -> list[float]:
    chosen = [it for it in installs if start <= it.due < stop]
    waits = [it.result.ended - it.due if it.files else math.inf for it in chosen] or [math.nan]
    return [1000 * percentile(waits, share) for share in (0.5, 0.99)]


async def _turn(
    cluster: Cluster, crowd: Crowd, rate: float, times: float, seconds: float
) -> dict[str, float]:
    began = time.time() + 1 + CALM_SECONDS
    over, moments, at = began + seconds, [], began - CALM_SECONDS
    while at < over + RECOVERY_SECONDS + CALM_SECONDS:
        moments.append(at)
        step = crowd.rng.expovariate(rate * (times if began <= at < over else NORMAL))
        at = min(at + step, began if at < began else math.inf)
    home = Path(tempfile.mkdtemp(dir=crowd.config.parent))
    delays, cpu, installs = await asyncio.gather(
        _revoking(cluster, home, began, over),
        _cpu_between([*map(cluster.pid, cluster.names("mirror"))], began, over),
        asyncio.gather(*map(crowd.install, moments)),
    )
    delivered = sum(it.files for it in installs if began <= it.result.ended < over) / seconds
    delivered /= mean(map(len, crowd.lockfiles))
    before, after = _waits(installs, 0, began - 1), _waits(installs, over + RECOVERY_SECONDS, at)
    late = [it.result.began - it.due for it in installs]
    return {
        "offered in the surge, installs a second": rate * times,
        "delivered, installs of the mean size a second": delivered,
        GOODPUT: 100 * delivered / rate,
        "the mirrors' CPU in the surge, ms a second": 1000 * cpu / seconds,
        "and for each install that it delivered, ms": 1000
        * cpu
        / seconds
        / (delivered or math.nan),
        "slowest revocation, from saved to held, ms": 1000 * max(delays),
        "installs refused, %": 100 * sum(not it.files for it in installs) / len(installs),
        "median wait before, ms": before[0],
        "p99 before": before[1],
        f"median wait {RECOVERY_SECONDS} s afterwards": after[0],
        "p99 then": after[1],
        LATENESS: 1000 * percentile(late, 0.99),
        CPU_WAIT: 1000 * percentile([it.result.cpu_wait for it in installs], 0.99),
    }


def small_lockfiles() -> tuple[list[Upload], list[list[Entry]]]:
    """With files at a fiftieth of their sizes."""
    catalog = Catalog(Shape(versions=20_000, lockfiles=100, size_scale=0.02, max_size=1 << 16), 0)
    files = list(catalog.files(frozenset(chain(*catalog.lockfiles))))
    uploads = {line: upload_of(files[line]) for line in set(chain(*catalog.lockfiles))}
    lockfiles = [[uploads[line].entry for line in each[:MOST_FILES]] for each in catalog.lockfiles]
    return list(uploads.values()), lockfiles


def measure(
    rounds: int, mirrors: int, rivals: int, times: float, seconds: float, rate: float
) -> list[dict[str, float]]:
    (uploads, lockfiles), rng = small_lockfiles(), Random(0)
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others or [core])
    with ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(mirrors=mirrors, regions=1, workers=1, tls=True))
        publish(cluster.admin_config, uploads)
        for name in cluster.names("mirror"):
            cluster.prefixes[name] = ["taskset", "-c", str(core)]
            cluster.restart(name)
        folder = tempfile.TemporaryDirectory(prefix="keel-bench-", dir="/dev/shm")
        config, launcher = (
            Path(stack.enter_context(folder), "client.toml"),
            stack.enter_context(Launcher(share=0.7)),
        )
        everything = [Target.of(entry) for entry in dict.fromkeys(chain(*lockfiles))]
        for number in range(2 * mirrors):  # a mirror keeps in memory what is asked for twice
            write_config(starting_at(cluster.client_config, number), config)
            uvloop.run(launcher.cold(config, everything))
        for _ in range(rivals):
            (rival := multiprocessing.get_context("fork").Process(None, _spin, args=[core])).start()
            stack.callback(rival.kill)
        crowd = Crowd(launcher, write_config(cluster.client_config, config), lockfiles, rng)
        runner = stack.enter_context(asyncio.Runner(loop_factory=uvloop.new_event_loop))
        return [runner.run(_turn(cluster, crowd, rate, times, seconds)) for _ in range(rounds)]


@click.command()
@rounds_option
@click.option("--mirrors", type=click.IntRange(1), default=2, help="They share one core.")
@click.option("--rivals", type=click.IntRange(0), default=8, help="Busy loops on that core.")
@click.option("--times", type=click.FloatRange(1), default=3, help="The rate, in the surge.")
@click.option("--seconds", type=click.FloatRange(1), default=20, help="Of the surge.")
@rate_option
def surge(
    rounds: int, mirrors: int, rivals: int, times: float, seconds: float, rate: float
) -> None:
    """Cold installs over TLS, at fixed rates."""
    turns = measure(rounds, mirrors, rivals, times, seconds, rate)
    for name in turns[0]:
        row(name, spread((turn[name] for turn in turns), 0))
