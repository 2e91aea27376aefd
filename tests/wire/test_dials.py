"""A node that keeps a handshake waiting is not asked for more of them."""

import asyncio
import random
import socket
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest

from bench.simulator.clock import SkippingLoop
from keelmirror.trust import certificates
from keelmirror.wire import dials
from keelmirror.wire.pool import Pool


async def test_retries_and_further_requests_wait_for_a_handshake_that_has_begun(monkeypatch):
    monkeypatch.setattr(dials, "SLOW_SECONDS", 0)
    monkeypatch.setattr(dials, "LOST_SECONDS", 600)
    pool, loop = Pool(certificates.public_part(certificates.new_ca())), asyncio.get_running_loop()
    with socket.create_server(("127.0.0.1", 0)) as door:
        door.setblocking(False)
        url, caller = f"https://127.0.0.1:{door.getsockname()[1]}", None
        for count in 1, 20, 20:
            requests = [asyncio.create_task(pool.connect(url)) for _ in range(count)]
            if not caller:
                caller = (await loop.sock_accept(door))[0]
                assert await loop.sock_recv(caller, 1)
            await asyncio.sleep(0.1)
            for request in requests:
                request.cancel()
            await asyncio.wait(requests)
        with caller, pytest.raises(BlockingIOError):
            door.accept()
        await pool.close()
        assert asyncio.all_tasks() == {asyncio.current_task()}


def poll(monkeypatch, handshake, seed, seconds=60):
    """Ten requests a second, each with 0.5 s of patience. Gives the handshakes and the answers."""
    rng, loop, made, held, answered = random.Random(seed), SkippingLoop(), [], set(), []
    monkeypatch.setattr(dials, "time", SimpleNamespace(monotonic=loop.time))

    async def dial(url):
        await asyncio.sleep(rng.uniform(0, 0.1))
        dials.note_connected()
        made.append(it := FakeConnection())
        async with asyncio.timeout(20):
            await asyncio.sleep(handshake(loop.time() - began))
        return it

    async def request(pool):
        with suppress(TimeoutError):
            async with asyncio.timeout(0.5):
                connection = await pool.connect("url")
            assert connection not in held
            held.add(connection)
            await asyncio.sleep(rng.uniform(0, 0.05))
            held.remove(connection)
            answered.append(loop.time() - began)
            pool._keep("url", connection)

    async def run():
        (pool := Pool(""))._dial = dial
        async with asyncio.TaskGroup() as group:
            while loop.time() < began + seconds:
                group.create_task(request(pool))
                await asyncio.sleep(rng.expovariate(10))
        await pool.close()

    with closing(loop):
        began = loop.time()
        loop.run_until_complete(run())
    return len(made), answered


class FakeConnection:
    closed = False
    transport = SimpleNamespace(is_closing=lambda: False)
    expiry = SimpleNamespace(cancel=lambda: None)
    expire_later = close = staticmethod(lambda: None)


@pytest.mark.parametrize("seed", range(5))
def test_polls_that_give_up_sooner_than_a_handshake_ends_are_answered(monkeypatch, seed):
    handshakes, answered = poll(monkeypatch, lambda _: 12, seed)
    assert handshakes < 20 and answered[0] < 13 and len(answered) > 400


@pytest.mark.parametrize("seed", range(5))
def test_a_handshake_that_is_lost_is_replaced(monkeypatch, seed):
    handshakes, answered = poll(monkeypatch, lambda at: 0.1 if at > 30 else 1000, seed)
    assert handshakes < 30 and answered[0] < 31 + dials.LOST_SECONDS
