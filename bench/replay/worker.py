"""The entry point of the harness's child processes."""

import os
import sys
import traceback
from importlib import import_module

import msgspec
import uvloop

from bench.replay.machine import Job, Machine
from bench.replay.processes import allow_many_files, die_with_parent
from keelmirror.errors import KeelError


async def _work(name: str, job: Job) -> None:
    if job.cores:
        os.sched_setaffinity(0, job.cores)
    machine = Machine(job)
    try:
        await import_module(f"bench.replay.{name}").main(machine)
    except Exception:
        machine.recorder.log(f"{name} process {job.part}", traceback.format_exc())
        sys.exit(1)


if __name__ == "__main__":
    die_with_parent()
    allow_many_files()
    try:
        uvloop.run(_work(sys.argv[1], msgspec.json.decode(sys.stdin.buffer.read(), type=Job)))
    except KeelError as error:
        sys.exit(f"bench: {error}")
