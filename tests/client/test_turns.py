"""Large files' turns at the connections."""

import asyncio

from keelmirror.client.transfer import turns as module
from keelmirror.client.transfer.turns import ConnectionTurns


def test_the_largest_waiting_file_goes_next_and_a_cancelled_one_keeps_no_connection():
    async def run():
        turns, order, may_end = ConnectionTurns(lambda: 1), [], asyncio.Event()

        async def download(size):
            async with turns.take(size):
                order.append(size)
                await may_end.wait()

        tasks = {size: asyncio.create_task(download(size)) for size in (1, 2, 5, 4, 3)}
        await asyncio.sleep(0)
        assert order == [1]
        tasks[4].cancel()  # while it waits
        tasks[1].cancel()  # while it has its turn
        await asyncio.sleep(0)
        tasks[5].cancel()  # once it has been given its turn, and before it knows
        may_end.set()
        await asyncio.wait_for(asyncio.gather(tasks[2], tasks[3]), 60)
        return order

    assert asyncio.run(run()) == [1, 3, 2]


async def test_a_file_waits_for_the_connection_of_a_batch_unless_that_takes_long(monkeypatch):
    turns = ConnectionTurns(lambda: 1)

    async def download():
        async with turns.take(1):
            pass

    monkeypatch.setattr(module, "BATCH_SECONDS", 600)
    with turns.batch():
        waiting = asyncio.create_task(download())
        assert not (await asyncio.wait([waiting], timeout=0.02))[0]
    await waiting
    monkeypatch.setattr(module, "BATCH_SECONDS", 0.01)
    with turns.batch():
        await download()
