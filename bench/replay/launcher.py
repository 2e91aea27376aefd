"""Starting a process so that its clock and its connections follow the schedule."""

import os
from pathlib import Path

import msgspec

from bench.replay import schedule as schedules
from bench.replay.processes import python_path
from bench.replay.relay import detour
from bench.replay.schedule import RunClock, Schedule, Who
from bench.replay.skew import SkewedClock
from bench.workload import read_json
from keelmirror.trust.clock import SYSTEM

VARIABLE = "BENCH_NODE"


def wrap(command: list[str], who: Who, schedule: Schedule, data: Path) -> list[str]:
    """A node that no such fault concerns runs as it is."""
    if not (schedule.skews(who) or schedule.relayed(who)):
        return command
    path = os.pathsep.join([str(Path(__file__).with_name("hook")), python_path()])
    setting = msgspec.json.encode((who, str(data))).decode()
    return ["env", f"PYTHONPATH={path}", f"{VARIABLE}={setting}", *command]


def install() -> None:
    who, folder = msgspec.json.decode(os.environ[VARIABLE], type=tuple[Who, str])
    schedule = read_json(Path(folder, schedules.FILE), Schedule)
    follow(schedule, who, Path(folder))


def follow(schedule: Schedule, who: Who, data: Path) -> None:
    """From now on this process is that node or client."""
    detour(schedule, who)
    if skews := schedule.skews(who):
        clock = SkewedClock(skews, RunClock(data))
        vars(SYSTEM).update(wall=clock.wall)
