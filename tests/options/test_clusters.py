"""The options of `up`, `down`, `deploy`, and the commands that run one node."""

import socket
import ssl
import subprocess
import time
from datetime import UTC, datetime

import pytest

from keelmirror.cluster.deployment import Deployment
from tests.options.marker import for_commands
from tests.support.cluster import KEEL, eventually
from tests.support.operating import write_and_install
from tests.support.packages import wheel
from tests.support.upstream import advisory, running_upstream


def fetch(cluster, name, **options):
    return cluster.keel("fetch", f"pkg:pypi/{name}", "--to", "out", **options)


@pytest.fixture
def upstream(tmp_path):
    with running_upstream(tmp_path / "upstream") as upstream:
        yield upstream


@pytest.mark.option("up --dir", "down --dir")
def test_the_cluster_of_one_folder_is_started_and_stopped(make_cluster):
    stopped, spared = make_cluster(mirrors=1), make_cluster(mirrors=1)
    assert not (stopped.base / ".keel").exists()
    assert "Stopped 2 nodes" in spared.keel("down", "--dir", stopped.folder).stdout
    stopped.status(code=4)
    write_and_install(spared)


@pytest.mark.option("up --authorities", "up --mirrors", "up --regions")
def test_nodes_are_spread_over_the_regions(make_cluster):
    nodes = make_cluster(authorities=3, mirrors=4, regions=3).status()["nodes"]
    assert [(node["role"], node["region"], node["serving"]) for node in nodes] == [
        *(("authority", f"region-{number}", True) for number in (0, 1, 2)),
        *(("mirror", f"region-{number}", True) for number in (0, 1, 2, 0)),
    ]


def test_up_names_each_option_that_it_cannot_follow(make_cluster):
    cluster = make_cluster(regions=3, start=False)
    assert "only 2 of the 3 regions" in cluster.up().stderr
    changes = "--authorities=3", "--mirrors=1", "--regions=1", "--max-age=10", "--workers=2"
    shown = cluster.keel("up", "--dir", cluster.folder, *changes, "--tls").stderr
    for option in (*changes, "--tls"):
        assert f"{option.partition('=')[0]} stays" in shown


@pytest.mark.option("up --workers")
def test_each_worker_is_a_process_of_the_mirror(make_cluster):
    few, many = (make_cluster(mirrors=1, workers=workers) for workers in (2, 4))

    def processes(cluster):
        return len(cluster.local.running(["mirror-0"])["mirror-0"])

    eventually(lambda: processes(many) - processes(few) == 2)


@pytest.mark.option("up --max-age")
def test_installs_stop_once_the_newest_beat_is_that_old(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1, signers=1, max_age=10)
    cluster.publish(wheel(tmp_path))
    fetch(cluster, "demo@1.0")
    cluster.kill("authority-0")
    time.sleep(10)
    fetch(cluster, "demo@1.0", code=4)


@pytest.mark.option("up --tls")
def test_every_node_speaks_tls_with_the_clusters_ca(make_cluster):
    cluster = make_cluster(tls=True)
    context = ssl.create_default_context(cadata=cluster.client_config.ca)
    for node in cluster.deployment.topology.nodes:
        with (
            socket.create_connection((node.host, node.port)) as plain,
            context.wrap_socket(plain, server_hostname=node.host) as secure,
        ):
            assert secure.version() in ("TLSv1.2", "TLSv1.3")
    write_and_install(cluster)


@pytest.mark.option("up --upstream", "up --reserve", "up --min-age")
def test_upstreams_supply_all_but_reserved_names_and_young_files(make_cluster, upstream):
    upstream.add_npm("public")
    upstream.add_python("public", "1.0")
    upstream.add_python("public", "2.0", listed={"upload-time": datetime.now(UTC).isoformat()})
    upstream.add_python("acme-tool")
    cluster = make_cluster(**upstream.options, reserve="pypi/acme-", min_age=3600)
    fetch(cluster, "public@1.0")
    cluster.keel("fetch", "pkg:npm/public@1.0.0", "--to", "out")
    assert "minimum age" in fetch(cluster, "public@2.0", code=5).stderr
    fetch(cluster, "acme-tool@1.0", code=5)
    assert not any("acme" in path for path in upstream.hits)


@pytest.mark.option("up --refresh", "up --feed")
def test_a_removal_and_an_advisory_are_noticed_long_before_max_age(make_cluster, upstream):
    removed = upstream.add_python("pulled", "1.0")
    upstream.add_python("pulled", "2.0")
    upstream.add_python("reported")
    feed = f"{upstream.url}/feed.json"
    cluster = make_cluster(**upstream.options, feed=feed, refresh=1, max_age=3600)
    for name in ("pulled@1.0", "reported@1.0"):
        fetch(cluster, name)
    del upstream.pypi["pulled"][removed["filename"]]
    upstream.advisories = [advisory("MAL-1", "PyPI", "reported", ["1.0"])]
    eventually(lambda: fetch(cluster, "pulled@1.0", code=None).returncode == 3)
    eventually(lambda: fetch(cluster, "reported@1.0", code=None).returncode == 3)


@for_commands(["authority", "mirror", "intake", "signer"], "--config")
def test_the_node_of_that_file_serves_in_the_foreground(make_cluster, upstream, command):
    upstream.add_python("public")
    cluster, name = make_cluster(**upstream.options, mirrors=1, signers=1), f"{command}-0"
    cluster.stop(name)
    other = cluster.deployment.node_file("authority-0" if command == "mirror" else "mirror-0")
    assert "not among" in cluster.keel(command, "--config", other, code=2).stderr
    words = [*KEEL, command, "--config", cluster.deployment.node_file(name)]
    with subprocess.Popen(words) as process:
        try:
            cluster.wait()
            eventually(lambda: fetch(cluster, "public@1.0", code=None).returncode == 0)
            assert cluster.pid(name) == process.pid
        finally:
            process.terminate()


@pytest.mark.option("deploy --dir", "deploy --offline")
def test_deploy_keeps_the_root_keys_apart_from_the_cluster(keel, tmp_path):
    (tmp_path / "topology.toml").write_text(
        "".join(
            f'[[node]]\nrole="{role}"\nname="{role}"\nurl="https://{role}.example.invalid"\n'
            for role in ("authority", "mirror")
        )
    )
    keel("deploy", "topology.toml", "--dir", "prod", "--offline", "prod/vault", code=2)
    keel("deploy", "topology.toml", "--dir", "prod", "--offline", "vault")
    assert Deployment(tmp_path / "prod").node_config("mirror").name == "mirror"
    folders = [str(key.parent.relative_to(tmp_path)) for key in tmp_path.rglob("*.key")]
    assert sorted(folders) == ["prod/nodes/authority/keys", "vault", "vault", "vault"]
    assert list(tmp_path.rglob("ca.pem")) == [tmp_path / "vault/ca.pem"]
