"""Who gets into the agent, and how it is found, started and stopped."""

import asyncio
import os
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from keelmirror.agent import server
from keelmirror.agent.base import control
from keelmirror.agent.base.access import peer_user
from keelmirror.agent.main import main
from tests.support.agent import RunningAgent
from tests.support.cluster import KEEL, eventually, run

pytestmark = pytest.mark.xdist_group("agent-control")
SHOW_REGISTRY = ("run", "--", "sh", "-c", "echo $https_proxy")
ASK_AS_USER = """
import encodings.idna, http.client, os, sys
os.setuid(int(sys.argv[2]))
agent = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
agent.request("GET", "/pypi/simple/")
print(agent.getresponse().status)
"""


@pytest.mark.parametrize("host", ["example.test", "127.0.0.1.example.test", "localhost@x", ""])
def test_a_foreign_host_header_is_refused(agent, host):
    assert agent.get("/pypi/simple/", Host=host).status == 403
    assert agent.get("/pypi/simple/", Host=f"LOCALHOST:{agent.port}").status == 200


def test_the_kernel_names_the_user_of_an_open_connection_only():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        caller = socket.create_connection(listener.getsockname())
        with listener.accept()[0] as accepted:
            ends = accepted.getpeername(), accepted.getsockname()
            assert peer_user(*ends) == os.geteuid()
            caller.close()
            assert peer_user(*ends) is None


@pytest.mark.parametrize(
    ("user", "named", "status"), [(4242, (), 403), (None, (4242,), 403), (4242, (4242,), 200)]
)
async def test_another_user_gets_in_only_if_named(
    cluster, tmp_path, monkeypatch, user, named, status
):
    # Only root can become another user. For others, the kernel's answer is stood in for.
    real = user is not None and os.geteuid() == 0
    if not real:
        monkeypatch.setattr(server, "peer_user", lambda peer, own: user)
    started = asyncio.Future()
    config = replace(cluster.client_config, agent_users=named)
    task = asyncio.create_task(main(config, tmp_path, 0, started.set_result))
    try:
        port = (await started).url.rpartition(":")[2]
        command = sys.executable, "-c", ASK_AS_USER, port, user if real else os.geteuid()
        assert int((await asyncio.to_thread(run, command)).stdout) == status
    finally:
        task.cancel()
        await asyncio.wait([task])


def test_the_agent_keeps_no_token_that_can_write(cluster, agent):
    token = cluster.admin_config.token.encode()
    folder = control.Folder(cluster.home)
    assert folder.settings.stat().st_mode & 0o777 == 0o600
    files = filter(Path.is_file, folder.path.rglob("*"))
    assert not [path for path in files if token in path.read_bytes()]


def test_many_runs_at_once_share_one_agent(cluster):
    port = cluster.agent_port("crowd")
    with ThreadPoolExecutor(8) as pool:
        shown = pool.map(lambda _: cluster.keel(*SHOW_REGISTRY, home="crowd").stdout, range(8))
        assert set(shown) == {f"http://127.0.0.1:{port}\n"}


def test_another_homes_agent_on_the_port_is_never_used_or_stopped(cluster, agent):
    taken = {"home": "second", "env": {"KEEL_AGENT_PORT": str(agent.port)}}
    assert "cannot listen" in cluster.keel("agent", code=1, **taken).stderr
    shown = cluster.keel(*SHOW_REGISTRY, **taken).stdout
    second = control.find(cluster.base / "second")
    assert (shown, second.port != agent.port) == (f"{second.url}\n", True)
    cluster.keel("agent", "--stop", **taken)
    assert "no agent" in cluster.keel("agent", "--stop", **taken).stdout
    assert agent.get("/healthz").status == 200


def test_a_killed_agent_is_replaced_and_a_frozen_one_can_be_stopped(cluster):
    home = cluster.base / "killed"
    agent = RunningAgent(cluster, home)
    os.kill(control.find(home).pid, signal.SIGKILL)
    eventually(lambda: control.find(home) is None)
    agent.catch_up()
    assert agent.get("/healthz").status == 200
    os.kill(control.find(home).pid, signal.SIGSTOP)
    cluster.keel("agent", "--stop", home=home)
    assert control.find(home) is None


def test_a_foreground_agent_takes_a_changed_configuration_in_place(cluster):
    home = cluster.base / "foreground"
    variables = cluster.environment(home, cluster.client_file)
    with subprocess.Popen([*KEEL, "agent"], env=variables, stdout=subprocess.PIPE) as process:
        try:
            assert b"/pypi/simple/" in process.stdout.readline()
            before = control.find(home)
            assert "already running" in cluster.keel("agent", home=home, code=1).stderr
            agent = RunningAgent(cluster, home)  # with the admin's configuration
            after = control.find(home)
            assert (after.pid, after.settings != before.settings) == (process.pid, True)
            assert agent.get("/npm/nobody").status == 404
            cluster.keel("agent", "--stop", home=home)
            assert process.wait(60) == 0
        finally:
            process.kill()


def test_an_agent_whose_folder_of_caches_was_deleted_is_replaced(cluster):
    agent = RunningAgent(cluster, home := cluster.base / "cleaned")
    control.Folder(home).run.rename(home / "away")
    shutil.rmtree(home / "away")
    agent.catch_up()
    assert agent.get("/healthz").status == 200


def test_an_agent_whose_home_is_erased_ends(cluster):
    home = cluster.base / "erased"
    variables = cluster.environment(home)
    with subprocess.Popen([*KEEL, "agent"], env=variables, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            control.Folder(home).alive.unlink()
            assert process.wait(60) == 0
        finally:
            process.kill()
