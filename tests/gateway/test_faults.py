"""A gateway while tokens end, mirrors are cut off, and its own workers freeze or stop."""

import asyncio
import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from aiohttp import web

from keelmirror.wire.gateways import READER
from tests.support.cluster import eventually, listens
from tests.support.faults import valve_to
from tests.support.liar import lying_mirror
from tests.support.operating import token
from tests.support.registry_gateway import issue_token, running_gateway

TOOL = "/generic/tool/1/tool.bin"


def publish_tool(cluster, size=100):
    (path := cluster.base / "tool.bin").write_bytes(os.urandom(size))
    cluster.publish("--as", "pkg:generic/tool@1", path)


def test_a_cut_off_mirror_does_not_vouch_for_a_withdrawn_token(make_cluster):
    cluster = make_cluster(mirrors=2)
    publish_tool(cluster)
    secret = issue_token(cluster, "leaver")
    with (
        valve_to(cluster.url("authority-0")) as replica,
        valve_to(cluster.url("mirror-0")) as peer,
        running_gateway(cluster, "--workers", 1) as gateway,
    ):
        cluster.detour("mirror-1", {"authority-0": replica.url, "mirror-0": peer.url})
        eventually(lambda: gateway.get(TOOL, token=secret).status == 200)
        replica.holds = peer.holds = "all"
        token(cluster, "withdraw", "leaver", "-y")
        cluster.publish("--as", "pkg:generic/tool@2", cluster.base / "tool.bin")
        later = TOOL.replace("/1/", "/2/")
        eventually(lambda: gateway.get(later).status == 200, 120)
        assert [gateway.get(later, token=secret).status for _ in range(3)] == [401] * 3


def test_a_download_is_counted_and_cut_when_its_token_is_withdrawn(make_cluster):
    cluster = make_cluster(mirrors=1)
    publish_tool(cluster, 64 << 20)
    secret = issue_token(cluster, "leaver")
    with running_gateway(cluster, "--workers", 1) as gateway:
        with gateway.connect() as link, gateway.connect() as bystander:
            link.request("GET", TOOL, headers={"Authorization": secret})
            bystander.request("GET", TOOL, headers={"Authorization": gateway.token})
            answer, other = link.getresponse(), bystander.getresponse()
            assert answer.status == 200
            assert "1 machine" in token(cluster, "withdraw", "leaver").output

            def is_cut():
                other.read(32 << 10)
                try:
                    return not answer.read(32 << 10)
                except ConnectionError:
                    return True

            eventually(is_cut)
            assert answer.length
            assert other.read() and not other.length
        assert gateway.get(TOOL, token=secret).status == 401


def test_a_refusal_waits_for_no_second_opinion_that_drags_on(make_cluster):
    async def drags_on(liar, request, body):
        if request.path != READER:
            return None
        await (response := web.StreamResponse()).prepare(request)
        with suppress(ConnectionError):
            for _ in range(50):
                await response.write(b"x")
                await asyncio.sleep(0.2)
        return response

    cluster = make_cluster(mirrors=1)
    publish_tool(cluster)
    with lying_mirror(cluster) as liar:
        liar.lie, mirrors = drags_on, f"{liar.url},{cluster.url('mirror-0')}"
        with running_gateway(cluster, "--workers", 1, env={"KEEL_MIRRORS": mirrors}) as gateway:
            assert gateway.get(TOOL, token="keel_unknown").status == 401


def test_a_frozen_worker_is_replaced(make_cluster):
    cluster = make_cluster(mirrors=1)
    publish_tool(cluster)
    with running_gateway(cluster, "--workers", 2) as gateway:
        frozen, sound = gateway.workers()
        os.kill(frozen, signal.SIGSTOP)
        try:
            eventually(lambda: len(gateway.workers() - {frozen}) == 2, 90)
        finally:
            if frozen in gateway.workers():
                os.kill(frozen, signal.SIGKILL)
        assert sound in gateway.workers()
        assert {gateway.get(TOOL).status for _ in range(10)} == {200}


def begin_upload(gateway, link):
    """Returns once a worker has the file open."""
    link.putrequest("PUT", TOOL)
    link.putheader("Authorization", gateway.cluster.admin_config.token)
    link.putheader("Content-Length", 2 << 20)
    link.endheaders(b"x" * (1 << 20))

    def has_received():
        with suppress(OSError):
            files = (it for pid in gateway.workers() for it in Path(f"/proc/{pid}/fd").iterdir())
            return any(it.is_file() and it.read_bytes().startswith(b"x" * 100) for it in files)

    eventually(has_received)


def test_sigterm_lets_an_upload_end(make_cluster):
    cluster = make_cluster(mirrors=1)
    with running_gateway(cluster, "--workers", 1) as gateway, gateway.connect() as link:
        begin_upload(gateway, link)
        gateway.process.terminate()
        eventually(lambda: not listens(gateway.port))
        link.send(b"x" * (1 << 20))
        assert link.getresponse().status == 200
        assert gateway.process.wait(120) == 0
    cluster.keel("fetch", "pkg:generic/tool@1", "--to=out")


def test_sigterm_does_not_wait_for_ever(make_cluster):
    cluster = make_cluster(mirrors=1)
    with running_gateway(cluster, "--workers", 1) as gateway, gateway.connect() as link:
        begin_upload(gateway, link)
        gateway.process.terminate()
        with pytest.raises(ConnectionError):
            link.getresponse()
        assert gateway.process.wait(120) == 0


def test_a_killed_worker_leaves_no_upload(make_cluster):
    cluster = make_cluster(mirrors=1)
    with running_gateway(cluster, "--workers", 1) as gateway, gateway.connect() as link:
        begin_upload(gateway, link)
        gateway.process.send_signal(signal.SIGSTOP)  # so that no other worker writes meanwhile
        os.kill(*gateway.workers(), signal.SIGKILL)
        eventually(lambda: not listens(gateway.port))
        files = [it for it in (cluster.base / "gateway").rglob("*") if it.is_file()]
        assert [it for it in files if b"x" * 100 in it.read_bytes()] == []
