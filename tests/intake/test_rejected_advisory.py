"""Intake checks all that today's authority does, so a stricter one is played here."""

import asyncio
from types import SimpleNamespace

import pytest

from keelmirror.intake.advisories import MAX_REJECTED, Adviser
from keelmirror.intake.memory import Memory
from keelmirror.intake.saving import Saver
from keelmirror.wire.writes import OpProblem, Outcome


@pytest.mark.parametrize("rejected", [1, MAX_REJECTED + 1])
def test_an_advisory_that_the_authority_rejects_costs_no_other(tmp_path, rejected):
    """Every advisory of a project is rejected once its leaf is full."""
    ids = [f"MAL-{number + 1}" for number in range(rejected)]
    saved, memory = [], Memory(tmp_path / "memory")
    names = [f"lib-{number}" for number in range(50)]

    async def store(ops, contents):
        bad = [
            OpProblem(at, "rejected", "no") for at, op in enumerate(ops) if op.project == "lib-7"
        ]
        saved.extend(op.project for op in ops if not bad)
        return Outcome(problems=bad)

    async def adopt():
        reconciler = SimpleNamespace(
            memory=memory,
            config=SimpleNamespace(feeds=()),
            project=lambda target: None,
            signed_catalog=SimpleNamespace(beat_at=asyncio.sleep),
        )
        saver = Saver(SimpleNamespace(store=store))
        lanes = asyncio.create_task(saver.run())
        spans = {f"pkg:npm/{name}": {"MAL-1": [("0", "2.0.0", False)]} for name in names}
        spans["pkg:npm/lib-7"] = {it: [("0", "2.0.0", False)] for it in ids}
        await Adviser(reconciler, None, None, saver, None).adopt(spans)
        lanes.cancel()

    asyncio.run(adopt())
    assert saved == [name for name in names if name != "lib-7"]
    assert sorted(memory.alerts) == sorted(
        f"the advisory {it} holds nothing of lib-7: no" for it in ids
    )
