"""Every gate hears of a change to the catalog, however many others are told meanwhile."""

import asyncio
import socket
from itertools import chain, repeat
from types import SimpleNamespace

from keelmirror.agent.gate import questions as gate
from keelmirror.gate.line import encoded


async def test_no_gate_waits_for_ever_while_others_keep_being_told(tmp_path, monkeypatch):
    draws = chain([0.5], repeat(0.1))  # the longest pause, and then only the shortest
    monkeypatch.setattr(gate, "random", SimpleNamespace(uniform=lambda *_: next(draws)))
    client = SimpleNamespace(listeners=[], head=SimpleNamespace(record=b"old"))
    client.is_fresh, client.doubts_since = lambda _: True, lambda _: set()
    service = SimpleNamespace(client=client, home=tmp_path, config=SimpleNamespace(max_age=10))
    server = gate.GateServer(lambda *_: service, None)

    async def told(record):
        ours, theirs = socket.socketpair()
        await server.accept(theirs)
        reader, writer = await asyncio.open_unix_connection(sock=ours)
        try:
            writer.write(encoded({"changes": record}))
            assert await reader.read() == encoded({})
        finally:
            writer.close()

    try:
        async with asyncio.timeout(60):
            patient = asyncio.create_task(told(b"old"))
            await asyncio.sleep(0.1)
            await told(b"older")
            client.head.record = b"new"
            while not patient.done():
                await told(b"old")
            await patient
    finally:
        server.close()
