"""The work on whole trees is bounded, however many jobs start and however many stops arrive."""

import asyncio
import threading
import time
from types import SimpleNamespace

from keelmirror.agent.gate import trees
from keelmirror.agent.gate.answers import Asker
from keelmirror.gate.folders import Folders


async def test_trees_are_read_in_turn_and_hold_up_no_other_work(tmp_path, monkeypatch):
    reading, may_end = [], threading.Event()

    def read(tree, _):
        reading.append(tree)
        may_end.wait()

    monkeypatch.setattr(trees, "_read", read)
    verdicts = SimpleNamespace(service=SimpleNamespace(home=tmp_path))
    judge = trees.TreeJudge(verdicts, Asker(None))
    questions = ({"tree": f"/{it}", "package": "a", "may read": True} for it in range(100))
    jobs = [asyncio.create_task(judge.judge_in_use(it)) for it in questions]
    try:
        while not reading:
            await asyncio.sleep(0.01)
        await asyncio.wait_for(asyncio.to_thread(int), 60)
        assert len(reading) == 1
    finally:
        for job in jobs:
            job.cancel()
        may_end.set()


def test_a_slow_tree_is_not_asked_about_again_at_each_revocation(tmp_path):
    folders, asked = Folders(lambda: None), []

    def ask(question):
        asked.append(question)
        time.sleep(0.2)
        return {"cleared": {"stamps": {}, "whole": []}}

    for at in range(5):
        folders.clear_around(f"{tmp_path}/node_modules/package{at}", ask)
        folders.forget_answers(may_recur=True)
    assert len(asked) == 1
    folders.forget_answers()  # as for a new command
    folders.clear_around(f"{tmp_path}/node_modules/package", ask)
    assert len(asked) == 2
