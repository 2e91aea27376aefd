"""`keel up` and `keel down`."""

import json
import os
import signal
import socket
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from keelmirror.cluster.ports import free_ports
from keelmirror.cluster.processes import NodeProcess
from tests.support.cluster import KEEL, clean_environment, run
from tests.support.folders import contents_under
from tests.support.packages import wheel


def listed(cluster):
    manifest = json.loads((cluster.folder / "cluster.json").read_text())
    return {node["name"]: node for node in manifest["nodes"]}


def test_up_describes_a_cluster_that_serves(make_cluster):
    cluster = make_cluster(mirrors=3, regions=2, max_age=20)
    nodes = listed(cluster)
    assert [node["role"] for node in nodes.values()] == ["authority", "mirror", "mirror", "mirror"]
    assert len({node["region"] for node in nodes.values()}) == 2

    client, admin = (
        tomllib.loads(f.read_text()) for f in (cluster.client_file, cluster.admin_file)
    )
    assert json.loads((cluster.folder / "cluster.json").read_text())["token"] == client["token"]
    assert client["token"] != admin["token"] and "authorities" not in client
    assert client["max-age"] == 20 and client["root"] == (cluster.folder / "root.json").read_text()
    for name, node in nodes.items():
        assert node["pid"] == cluster.pid(name) and Path(node["dir"]).is_absolute()
        assert cluster.get(name, "/healthz", token="")[0] == 200
        assert cluster.get(name, "/metrics", token="")[0] == 401
        assert cluster.get(name, "/metrics")[0] == 200


def test_secrets_are_private_and_stay_out_of_data_logs_and_commands(cluster, tmp_path):
    cluster.publish(wheel(tmp_path))
    secrets = [token.encode() for token in cluster.deployment.record.tokens.values()]
    secrets += [key.read_bytes().strip() for key in cluster.folder.rglob("*.key")]
    commands = json.dumps([node["command"] for node in listed(cluster).values()]).encode()
    assert not any(secret in commands for secret in secrets)
    for path, content in contents_under(cluster.folder).items():
        if any(secret in content for secret in secrets):
            assert path.stat().st_mode & 0o777 == 0o600, path
            assert path.relative_to(cluster.folder).parts[0] not in ("data", "logs")


def test_up_starts_only_what_is_missing_and_keeps_the_ports(cluster):
    before = listed(cluster)
    cluster.up()
    assert listed(cluster) == before

    cluster.wipe("mirror-1")
    noted = cluster.keel("up", "--dir", cluster.folder, "--mirrors", "5").stderr
    after = listed(cluster)
    assert "--mirrors stays at 2" in noted
    assert after["mirror-1"].pop("pid") != before["mirror-1"].pop("pid")
    assert after == before


def test_two_ups_at_once_make_one_cluster(make_cluster):
    cluster = make_cluster(start=False)
    with ThreadPoolExecutor() as pool:
        shown = "".join(pool.map(lambda _: cluster.up().stdout, range(2)))
    assert shown.count("started") == shown.count("was running") == 3


def test_the_default_folder_needs_no_variables(tmp_path):
    def keel(*words):
        return run([*KEEL, *words], cwd=tmp_path, env=clean_environment())

    try:
        keel("up", "--mirrors", "1")
        assert keel("status", "--json").json["leader"] == "authority-0"
    finally:
        assert "Stopped 3 nodes" in keel("down").stdout


def test_down_stops_restarted_and_paused_nodes_with_their_workers(make_cluster, tmp_path):
    cluster = make_cluster(workers=2)
    cluster.kill("mirror-0")
    with subprocess.Popen(listed(cluster)["mirror-0"]["command"], cwd=tmp_path) as by_hand:
        try:
            cluster.wait("mirror-0")
            cluster.pause("mirror-0", "authority-0")
            running = cluster.local.running()
            assert len(running["mirror-1"]) > 1
            cluster.down()
            assert by_hand.poll() is not None
        finally:
            by_hand.kill()
    assert not any(each.is_running() for family in running.values() for each in family)


def test_down_leaves_strangers_and_other_clusters_alone(make_cluster):
    cluster, other = make_cluster(mirrors=1), make_cluster(mirrors=1)
    cluster.kill("mirror-0")
    config = cluster.deployment.node_file("mirror-0")
    with subprocess.Popen(
        [sys.executable, "-c", "input()", config], stdin=subprocess.PIPE
    ) as editor:
        manifest = json.loads((cluster.folder / "cluster.json").read_text())
        manifest["nodes"][1]["pid"] = editor.pid
        (cluster.folder / "cluster.json").write_text(json.dumps(manifest))

        assert "Stopped 1 node." in cluster.down().stdout

        assert editor.poll() is None
        # Nor is a process signalled that took a pid between finding a node and stopping it.
        now = NodeProcess.of(editor.pid)
        now._replace(started=now.started - 1).send(signal.SIGKILL)
        editor.communicate(b"\n")
    assert editor.returncode == 0
    assert list(other.local.running()) and other.get("mirror-0", "/healthz")[0] == 200


def test_a_node_that_cannot_start_is_named_with_its_log(cluster):
    cluster.down()
    with socket.create_server(("127.0.0.1", cluster.deployment.topology.node("mirror-1").port)):
        failure = cluster.up(code=1).stderr
    assert "mirror-1 ended" in failure and "cannot listen" in failure and "mirror-1.log" in failure
    assert not cluster.local.running()
    cluster.up()


def test_up_says_when_a_node_is_paused(cluster):
    cluster.pause("mirror-0")
    failure = cluster.keel("up", "--dir", cluster.folder, "--timeout", "1", code=1).stderr
    assert "mirror-0 is paused" in failure


def test_up_overwrites_nothing_in_a_folder_of_someone_elses(make_cluster):
    cluster = make_cluster(start=False)
    cluster.folder.mkdir()
    cluster.admin_file.write_text("precious")
    assert "admin.toml" in cluster.up(code=1).stderr
    assert cluster.admin_file.read_text() == "precious"


def test_ports_are_never_ephemeral_nor_handed_out_twice():
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    with ThreadPoolExecutor() as pool:
        ports = [port for some in pool.map(free_ports, [20] * 20) for port in some]
    assert len(set(ports)) == 400
    assert not any(first <= port <= last for port in ports)


def test_jobs_with_temporary_folders_of_their_own_take_ports_in_turn(tmp_path):
    """With a counter each, one job's cluster took the ports of another's stopped nodes."""
    code = "from keelmirror.cluster.ports import free_ports; print(*free_ports(20))"
    ours = free_ports(20)
    copy = Path("/tmp", f"keel-ports-{os.getuid()}").read_bytes()
    (tmp_path / f"keel-ports-{os.getuid()}").write_bytes(copy)  # as if it stood at the same place
    ours += free_ports(200)
    theirs = run([sys.executable, "-c", code], env=clean_environment() | {"TMPDIR": str(tmp_path)})
    assert not {*ours} & {*map(int, theirs.stdout.split())}
