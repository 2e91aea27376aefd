"""Timing whole `keel install`s of real projects beside the load, from fresh homes."""

import asyncio
import os
import shutil
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

from bench import beside
from bench.client.install import write_config
from bench.notes import RealInstall
from bench.replay.machine import Machine
from bench.workload import REGIONS
from keelmirror.errors import KeelError

FOLDER = "real"
EVERY_SECONDS = 2  # in each region
AT_ONCE = 32
_INSTALLERS = "npm", "pnpm", "uv"


def copy_projects(sources: Sequence[Path], site: Path) -> None:
    """From the folders that `compare install` keeps. Only the writer needs the archives."""
    for source in sources:
        if not (project := next((it for it in _INSTALLERS if (source / it).is_dir()), None)):
            raise KeelError(f"{source} is no folder that `compare install` has made")
        shutil.copytree(source / project, site / FOLDER / source.name / "project", symlinks=True)
        shutil.copytree(source / "registry", site / FOLDER / source.name / "registry")


def timed_clients(machine: Machine) -> list[int]:
    """Each region's first client lends its place and its settings."""
    manifest = machine.layout.manifest
    firsts = range(min(REGIONS, manifest.mirrors, manifest.clients))
    return [it for it in firsts if it in machine.share.clients and machine.layout.real]


async def main(machine: Machine) -> None:
    clock, names = machine.clock, machine.layout.real
    client = timed_clients(machine)[machine.job.part]
    machine.homes.mkdir(parents=True, exist_ok=True)
    config = write_config(machine.settings_of(client), machine.homes / f"real-{client}.toml")
    os.environ["KEEL_CONFIG"] = str(config)

    async def install(name: str) -> beside.Install:
        project = Path(machine.job.layout).with_name(FOLDER) / name / "project"
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(threads, beside.install, str(project), machine.homes)

    async def timed(name: str) -> None:
        done = await install(name)
        at = round(done.at - clock.zero, 3)
        machine.recorder.add(RealInstall(name, client, at, done.seconds, done.error))

    with ThreadPoolExecutor(AT_ONCE) as threads:
        for name in () if machine.job.since else names:  # so that the region's mirrors have it
            if error := (await install(name)).error:
                raise KeelError(f"{name} cannot be installed: {error}")
        machine.say_ready()
        async with asyncio.TaskGroup() as tasks:
            for turn in count():
                if (at := (turn + client / REGIONS) * EVERY_SECONDS) >= machine.layout.horizon:
                    break
                if at >= machine.job.since:
                    await clock.until(at)
                    tasks.create_task(timed(names[(turn + client) % len(names)]))
