"""A replica's further processes weigh little from their start, and not only after their imports."""

import asyncio
import os

import pytest

from keelmirror.authority.rules import survey
from keelmirror.authority.serving.counting import find_lacking
from keelmirror.node.process import BACKGROUND_NICE

WORK = {
    "count": lambda folder: find_lacking(folder, folder),
    "survey": lambda folder: survey.in_processes(folder, ["x"] * survey.FEWEST, print),
}


@pytest.mark.parametrize("work", WORK)
async def test_a_child_has_its_low_priority_before_it_runs_any_code(work, tmp_path, monkeypatch):
    start, children = asyncio.create_subprocess_exec, []

    async def start_idle(*_, **options):
        children.append(child := await start("sleep", "600", **options))
        started.set()
        return child

    started = asyncio.Event()
    monkeypatch.setattr(asyncio, "create_subprocess_exec", start_idle)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    task = asyncio.create_task(WORK[work](tmp_path))
    await started.wait()
    (child,) = children
    priority = os.getpriority(os.PRIO_PROCESS, child.pid)
    child.kill()
    await asyncio.gather(task, child.wait())
    assert priority == min(os.getpriority(os.PRIO_PROCESS, 0) + BACKGROUND_NICE, 19)
