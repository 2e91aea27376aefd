"""What an agent costs while nobody uses it: new, after hard work, and while writes stream."""

import asyncio
import json
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from pathlib import Path
from random import Random

import click

from bench.compare.clusters import cluster_of, publish, upload_of
from bench.compare.measure import cpu_seconds, rounds_option, row, spread
from bench.generate.catalog import NPM
from bench.workload import File
from keelmirror.agent.base.control import find
from keelmirror.client.writer import Upload, Writer
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.manifest import Manifest
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry
from tests.support.agent import RunningAgent
from tests.support.cluster import Cluster
from tests.support.tools import SS

HEADERS = 52  # of IP and TCP, in each packet
REST_SECONDS = 6


def package(name: str, version: str, size: int) -> Upload:
    file = File("npm", name, version, f"{name}-{version}.tgz", size, f"{name} {version}")
    needs = {f"dependency-{number}": f"^{number}.2.3" for number in range(12)}
    document = {"name": name, "version": version, "dependencies": needs}
    return upload_of(file, Manifest(document=document, integrity="sha512-" + "A" * 86 + "=="))


def _traffic(pid: int) -> dict[str, int]:
    """Bytes so far in both directions, for each of a process's open connections."""
    text = subprocess.run([SS, "-HtinpO"], capture_output=True, text=True, check=True).stdout
    return {
        line.split()[3]: sum(
            int(number) * (HEADERS if kind.startswith("segs") else 1)
            for kind, number in re.findall(r" (bytes_sent|bytes_received|segs_\w+):(\d+)", line)
        )
        for line in text.splitlines()
        if f"pid={pid}," in line
    }


async def _stream(admin: ClientConfig, rate: float, seconds: float) -> None:
    async def one(delay: float) -> None:
        await asyncio.sleep(delay)
        await writer.publish([package(f"new-{os.urandom(6).hex()}", "1.0.0", 1000)])

    async with Writer(admin) as writer:
        delays = (Random(n).uniform(0, seconds) for n in range(round(rate * seconds)))
        await asyncio.gather(asyncio.sleep(seconds), *map(one, delays))


def _idle(cluster: Cluster, pid: int, seconds: float, rate: float = 0) -> list[float]:
    asyncio.run(_stream(cluster.admin_config, rate, REST_SECONDS))
    before, cpu, began = _traffic(pid), cpu_seconds([pid]), time.monotonic()
    asyncio.run(_stream(cluster.admin_config, rate, seconds))
    size = sum(total - before.get(port, 0) for port, total in _traffic(pid).items())
    seconds, status = time.monotonic() - began, Path(f"/proc/{pid}/status").read_text()
    resident = int(status.partition("VmRSS:")[2].split()[0]) * 1024 / 1e6
    return [resident, size / seconds, (cpu_seconds([pid]) - cpu) / seconds * 1000]


def _work(agent: RunningAgent, entries: list[Entry], versions: int) -> list[float]:
    """A big install without a lockfile, and a huge listing. Gives milliseconds for listings."""

    def install(entry: Entry) -> None:
        listed = agent.get(f"/npm/{entry.project}").json["versions"]
        body = agent.get(f"/npm/{entry.project}/-/{entry.filename}").body
        if entry.version not in listed or sha256(body).digest() != entry.digest:
            raise KeelError(f"{entry.filename} came wrong")

    def listing(name: str, count: int) -> float:
        began = time.monotonic()
        body, ended = agent.get(f"/npm/{name}").body, time.monotonic()
        if len(json.loads(body)["versions"]) != count:
            raise KeelError(f"the listing of {name} is incomplete")
        return (ended - began) * 1000

    asks = [(entries[0].project, 1)] * 2 + [("huge", versions)] * 2
    waits = [listing(*ask) for ask in asks]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(install, entries))
    return waits


def _command(cluster: Cluster, *arguments: object, home: str) -> float:
    began = time.monotonic()
    cluster.keel(*arguments, home=home)
    return (time.monotonic() - began) * 1000


@click.command()
@rounds_option
@click.option("--files", type=click.IntRange(1), default=4500)
@click.option("--versions", type=click.IntRange(1), default=10_000, help="Of the huge project.")
@click.option("--seconds", type=click.FloatRange(1), default=15, help="Of each measurement.")
def idle(rounds: int, files: int, versions: int, seconds: float) -> None:
    """An idle agent's memory, traffic and CPU; and milliseconds for the commands that read."""
    rng, (median, sigma) = Random(0), NPM.size
    sizes = (16 + min(int(median * rng.lognormvariate(0, sigma)), 32 << 20) for _ in range(files))
    uploads = [package(f"lib{number}", "1.0.0", size) for number, size in enumerate(sizes)]
    entries = [upload.entry for upload in uploads]
    uploads += [package("huge", f"1.{number}.0", 100) for number in range(versions)]
    costs: dict[str, list[list[float]]] = {}
    waits: dict[str, list[float]] = {}
    with cluster_of(authorities=5, mirrors=2, regions=2, tls=True) as cluster:
        publish(cluster.admin_config, uploads)
        for count in 1, files:
            pins = {f"node_modules/{e.project}": {"version": e.version} for e in entries[:count]}
            (folder := cluster.base / str(count)).mkdir(exist_ok=True)
            lock = {"lockfileVersion": 3, "packages": pins}
            (folder / "package-lock.json").write_text(json.dumps(lock))
        for home in (f"home-{number}" for number in range(rounds)):
            commands = {
                "status": ["status"],
                "check, 1 package": ["check", "1/package-lock.json"],
                f"check, {files:,}": ["check", f"{files}/package-lock.json"],
                "run, starting the agent": ["run", "--", "true"],
            }
            times = {
                name: _command(cluster, *words, home=home + "-other" * (words[0] != "run"))
                for name, words in commands.items()
            }
            agent, found = RunningAgent(cluster, home), find(cluster.base / home)
            assert found
            states = {"new": _idle(cluster, found.pid, seconds)}
            names = (f"{s} listing, {h}" for s in ("small", "huge") for h in ("cold", "warm"))
            times |= zip(names, _work(agent, entries, versions), strict=True)
            states["after the work"] = _idle(cluster, found.pid, seconds)
            for rate in 1, 10:
                states[f"{rate} publishes a second"] = _idle(cluster, found.pid, seconds, rate)
            cluster.keel("agent", "--stop", home=home)
            for name, figures in states.items():
                costs.setdefault(name, []).append(figures)
            for name, wait in times.items():
                waits.setdefault(name, []).append(wait)
    row("agent", "resident MB", "bytes/s", "CPU, ms/s")
    for name, turns in costs.items():
        row(name, *(spread(column, 0) for column in zip(*turns, strict=True)))
    for name, each in waits.items():
        row(name, spread(each, 0))
