"""What a mirror of the calm fleet spends: its listeners, beats and chores, and a few installs."""

import asyncio
import multiprocessing
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import chain
from pathlib import Path
from random import Random

import uvloop
from msgspec.structs import replace

from bench.client.install import write_config
from bench.client.launcher import Launcher
from bench.compare.clusters import cluster_of, publish, upload_of
from bench.compare.listening import hosting
from bench.compare.measure import cpu_seconds
from bench.compare.surge import Crowd, small_lockfiles
from bench.workload import File
from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.mirror.owners import RELAY_SHARD, owners
from keelmirror.wire import messages
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import PUSHED_RECORD_BYTES, Known
from tests.support.cluster import Cluster

INSTALLS_PER_S, PUBLISHES_PER_S = 3, 1


async def _second_stream(caller: Caller, url: str) -> None:
    """That of an agent whose first mirror is another, so it asks for no hints here."""
    known = Known.of(1, 0, PUSHED_RECORD_BYTES)
    async with caller.open(url, messages.WATCH, known, patience=None) as reply:
        while await reply.readany():
            pass


async def _publishing(admin: ClientConfig) -> None:
    async with Writer(admin) as writer:
        while True:
            name = f"new-{time.time_ns()}"
            upload = upload_of(File("npm", name, "1.0.0", f"{name}-1.0.0.tgz", 100, name))
            await asyncio.gather(writer.publish([upload]), asyncio.sleep(1 / PUBLISHES_PER_S))


@contextmanager
def _agents(config: ClientConfig, folder: Path, count: int) -> Iterator[None]:
    ours, theirs = multiprocessing.Pipe()
    arguments = config, folder, range(count), theirs, True
    (process := multiprocessing.get_context("fork").Process(None, hosting, args=arguments)).start()
    try:
        ours.send(0)
        ours.recv()
        yield
    finally:
        process.kill()
        process.join()


async def _phases(
    cluster: Cluster, config: ClientConfig, crowd: Crowd, listeners: int, seconds: float
) -> dict[str, float]:
    (mirror,) = config.mirrors
    pids, shares = [cluster.pid(mirror.name)], dict[str, float]()

    async def phase(name: str, installs: int = 0) -> None:
        began, before = time.time(), cpu_seconds(pids)
        moments = (began + 0.5 + (seconds - 1) * at / installs for at in range(installs))
        _, *done = await asyncio.gather(asyncio.sleep(seconds), *map(crowd.install, moments))
        if not all(it and it.files for it in done):
            raise KeelError("an install was refused")
        shares[name] = 100 * (cpu_seconds(pids) - before) / (time.time() - began)

    await phase("idle")
    caller, tasks = Caller(config.token, config.ca), []
    with _agents(config, crowd.config.parent / "agents", listeners // 2):
        tasks += [
            asyncio.create_task(_second_stream(caller, mirror.url)) for _ in range(listeners // 2)
        ]
        await asyncio.sleep(listeners / 100)
        await phase("with listeners")
        tasks.append(asyncio.create_task(_publishing(cluster.admin_config)))
        await phase("and publishes")
        await phase("and installs", round(INSTALLS_PER_S * seconds))
        for task in tasks:
            if not task.cancel():
                raise KeelError(f"a listener or the writer has failed: {task.exception()!r}")
    await asyncio.wait(tasks)
    await caller.close()
    return shares


def measure(listeners: int, seconds: float) -> dict[str, float]:
    """The percent of a core that a mirror behind its region's relays uses, as load is added."""
    uploads, lockfiles = small_lockfiles()
    with ExitStack() as stack:
        options = {"authorities": 5, "mirrors": 3, "regions": 1, "signers": 4, "workers": 1}
        cluster = stack.enter_context(cluster_of(**options, tls=True))
        publish(cluster.admin_config, uploads)
        relays = owners((config := cluster.client_config).mirrors, RELAY_SHARD)
        behind = tuple(it for it in config.mirrors if it.url not in relays)
        config = replace(config, mirrors=behind, learn_mirrors=False)
        folder = tempfile.TemporaryDirectory(prefix="keel-bench-", dir="/dev/shm")
        path = write_config(config, Path(stack.enter_context(folder), "client.toml"))
        launcher = stack.enter_context(Launcher(share=0.5))
        everything = [Target.of(entry) for entry in dict.fromkeys(chain(*lockfiles))]
        for _ in range(2):  # a mirror keeps in memory what is asked for twice
            uvloop.run(launcher.cold(path, everything))
        time.sleep(seconds)  # its peers fetch what has become popular
        crowd = Crowd(launcher, path, lockfiles, Random(0))
        return uvloop.run(_phases(cluster, config, crowd, listeners, seconds))
