"""A replica's further processes weigh little from their start, and not only after their imports."""

import asyncio
import os
from contextlib import suppress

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


@pytest.mark.parametrize("program", ["while :; do :; done", "exec sleep 600"])
async def test_a_survey_is_waited_for_as_long_as_it_computes(program, tmp_path, monkeypatch):
    start, children, reports = asyncio.create_subprocess_exec, [], asyncio.Queue()

    async def start_silent(*_, **options):
        children.append(child := await start("sh", "-c", program, **options))
        return child

    is_busy = "sleep" not in program
    monkeypatch.setattr(asyncio, "create_subprocess_exec", start_silent)
    monkeypatch.setattr(survey, "STALLED_SECONDS", 100 if is_busy else 2, raising=False)
    surveying = survey.in_processes(tmp_path, ["x"] * survey.FEWEST, reports.put_nowait)
    task = asyncio.create_task(surveying)
    try:
        async with asyncio.timeout(60):
            assert [await reports.get(), await reports.get()] == [[], []]
            await (asyncio.sleep(0) if is_busy else task)
        assert task.done() != is_busy
    finally:
        with suppress(ProcessLookupError):
            children[0].kill()
        await asyncio.gather(task, children[0].wait(), return_exceptions=True)
