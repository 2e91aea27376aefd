"""Nonces that a mirror passes on together."""

import asyncio
from types import SimpleNamespace

import pytest

from keelmirror.mirror.sync.stamping import Batcher
from keelmirror.verify.stamps import NONCE_BYTES


@pytest.mark.parametrize("patience", [600, 0.01])
async def test_a_batch_waits_for_the_last_answer_but_not_for_ever(patience):
    asked, release = asyncio.Queue(), asyncio.Event()

    async def ask(top):
        asked.put_nowait(top)
        await release.wait()

    batcher = Batcher(ask, 0, SimpleNamespace(start=asyncio.create_task), lambda: patience)
    calls = [asyncio.create_task(batcher.time(bytes(NONCE_BYTES)))]
    await asked.get()
    calls += [asyncio.create_task(batcher.time(bytes([n]) * NONCE_BYTES)) for n in (1, 2)]
    if patience < 1:
        await asyncio.wait_for(asked.get(), 60)
    await asyncio.sleep(0.05)
    assert asked.empty()
    release.set()
    await asyncio.gather(*calls)
    assert asked.qsize() == (patience > 1)
