"""Connections that are begun before the client has loaded, and kept between installs."""

import asyncio
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from bench.compare.link import distant
from keelmirror.agent.launch.standby import stand_by
from keelmirror.client.client import Client
from keelmirror.client.selection.hints import HintSocket
from keelmirror.client.selection.members import Members
from keelmirror.client.selection.selector import Selector
from keelmirror.config import ClientConfig, Peer
from keelmirror.wire import early, hints
from keelmirror.wire.mirror_pool import MirrorPool, shake_hands_early
from keelmirror.wire.pool import IDLE_SECONDS


@pytest.fixture(autouse=True)
def _forget():
    yield
    for sock in (it for each in early.CONNECTING.values() for it in each):
        sock.close()
    for known in (early.CONNECTING, early.WIDTHS, early.ROUND_TRIPS, early.STALLED):
        known.clear()


@pytest.mark.parametrize("by", ["datagram", "connection"])
@pytest.mark.parametrize("is_busy", [False, True])
def test_only_a_far_mirror_that_is_not_busy_gets_many_connections(by, is_busy):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.socket(type=socket.SOCK_DGRAM) as datagrams,
        ThreadPoolExecutor() as threads,
    ):
        datagrams.bind(listener.getsockname())
        url = "http://{}:{}".format(*listener.getsockname())
        connecting = threads.submit(early.connect, url, 16)
        with listener.accept()[0], listener.accept()[0] as asking:
            question, sender = datagrams.recvfrom(hints.SIZE)
            assert asking.recv(hints.SIZE) == question
            time.sleep(0.1)
            answer = hints.answer(question, hints.Hint(1, 1, True, busy=is_busy))
            datagrams.sendto(answer, sender) if by == "datagram" else asking.send(answer)
            connecting.result()
    assert len(early.CONNECTING[url]) == early.WIDTHS[url] == (1 if is_busy else 16)


@pytest.mark.parametrize("first_by", ["datagram", "connection"])
def test_a_near_mirror_that_stalls_is_not_taken_for_a_far_one(first_by):
    def width():
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            socket.socket(type=socket.SOCK_DGRAM) as datagrams,
            ThreadPoolExecutor() as threads,
        ):
            datagrams.bind(listener.getsockname())
            datagrams.settimeout(30)
            url = "http://{}:{}".format(*listener.getsockname())
            connecting = threads.submit(early.connect, url, 16)
            asked = [datagrams.recvfrom(hints.SIZE) for _ in range(2)]
            time.sleep(0.1)
            if first_by == "connection":
                with listener.accept()[0], listener.accept()[0] as asking:
                    asking.send(hints.answer(asking.recv(hints.SIZE), hints.Hint(1, 1, True)))
                time.sleep(0.001)
            for question, sender in asked:
                datagrams.sendto(hints.answer(question, hints.Hint(1, 1, True)), sender)
            connecting.result()
        members = Members(ClientConfig(1, "", "", (Peer(url),), learn_mirrors=False), Path(), "")
        selector = Selector(members, Mock(distance=lambda _: 0.1), HintSocket(), id)
        return max(early.WIDTHS[url], selector.width(selector.mirrors[0]))

    assert any(width() == 1 for _ in range(50))  # this thread may itself stall between the two


async def test_the_clients_pool_goes_on_with_the_connection_that_was_made_as_it_loaded():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        early.connect(url := "http://{}:{}".format(*listener.getsockname()), 1)
        address = early.CONNECTING[url][0].getsockname()
        shaking = asyncio.create_task(shake_hands_early(""))
        while early.CONNECTING[url]:
            await asyncio.sleep(0.01)
        shaking.cancel()
        with closing(await MirrorPool("", lambda _: False).connect(url)) as connection:
            assert connection.transport.get_extra_info("sockname") == address


def test_an_agent_keeps_a_connection_to_a_far_mirror(shared_cluster, tmp_path):
    async def seconds_kept(url):
        config = replace(shared_cluster.client_config, mirrors=(Peer(url),))
        async with Client(config, tmp_path) as client:
            standing = asyncio.create_task(stand_by(lambda: client.link))
            while not (idle := client.link.caller._pool._idle[url]):
                await asyncio.sleep(0.01)
            standing.cancel()
            return idle[0].expiry.when() - asyncio.get_running_loop().time()

    with distant(urlsplit(shared_cluster.url("mirror-0")).port, 60) as port:
        assert asyncio.run(seconds_kept(f"http://127.0.0.1:{port}")) > IDLE_SECONDS


def test_a_round_trip_that_a_busy_host_could_explain_costs_no_further_handshake():
    assert [early.width(ms / 1000) for ms in (0, 9, 17, 30)] == [1, 1, 1, 15]
