"""A gateway's metrics, and its row in `keel status`."""

import pytest
from prometheus_client.parser import text_string_to_metric_families

from keelmirror import __version__
from keelmirror.mirror.access.heartbeats import MOST_OF_ONE_TOKEN, HeartbeatFiles
from keelmirror.wire.gateways import HeardGateway, Heartbeat
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball
from tests.support.registry_gateway import issue_token, running_gateway

pytestmark = pytest.mark.xdist_group("gateway-monitoring")


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(max_age=10, workers=2)


def scraped(gateway):
    answer = gateway.get("/metrics")
    assert answer.status == 200
    families = text_string_to_metric_families(answer.body.decode())
    return {(it.name, *it.labels.values()): it.value for each in families for it in each.samples}


def rows(cluster, **options):
    return {it["name"]: it for it in cluster.status(**options)["nodes"] if it["role"] == "gateway"}


def test_metrics_count_all_workers_and_outlast_the_mirrors(cluster, tmp_path):
    cluster.publish(npm_tarball(tmp_path, "good"), npm_tarball(tmp_path, "bad"))
    version = cluster.revoke("pkg:npm/bad@1.0.0")["version"]
    leaver = issue_token(cluster, "leaver")
    with running_gateway(cluster, "--workers", 3) as gateway:
        for _ in range(20):
            assert gateway.get("/npm/good/-/good-1.0.0.tgz").status == 200
        gateway.get("/npm/bad/-/bad-1.0.0.tgz"), gateway.get("/npm/absent")
        gateway.get("/npm/good", token="")
        figures = scraped(gateway)
        outcomes = {"ok": 20, "refused": 1, "not_found": 1, "token": 1, "unavailable": 0}
        assert {it: figures["keel_gateway_answers_total", it] for it in outcomes} == outcomes
        assert figures[("keel_gateway_files_total",)] == 20
        assert figures[("keel_gateway_answer_seconds_count",)] == 23
        assert figures[("keel_serving",)] == 1 and figures[("keel_catalog_version",)] >= version

        assert gateway.get("/metrics", token=leaver).status == 200
        cluster.keel("token", "withdraw", "leaver", "--yes", "--dir", cluster.folder)
        for token in ("", "keel_wrong", leaver):
            assert gateway.get("/metrics", token=token).status == 401

    with running_gateway(cluster, "--workers", 1) as gateway:
        scraped(gateway)
        cluster.pause(*cluster.names("mirror"))
        eventually(lambda: scraped(gateway)[("keel_serving",)] == 0)


def test_status_shows_each_gateway_until_it_leaves_and_warns_of_a_silent_one(cluster):
    second = {"home": "second", "env": {"KEEL_MACHINE": "gw-2"}}
    with (
        running_gateway(cluster, "--workers", 2) as crashing,
        running_gateway(cluster, "--workers", 1, **second) as leaving,
    ):
        eventually(lambda: [it["serving"] for it in rows(cluster).values()] == [True, True])
        row = rows(cluster, config=cluster.client_file)["gw-1"]
        assert (row["url"], row["software"]) == (crashing.url, __version__)
        assert leaving.url in cluster.keel("status").stdout
        leaving.process.terminate()
        leaving.process.wait()
        crashing.process.kill()
        eventually(lambda: "gw-1 gives no status" in str(cluster.status()["warnings"]))
        assert {name: it["state"] for name, it in rows(cluster).items()} == {"gw-1": "unreachable"}


def test_one_token_neither_crowds_out_nor_overwrites_anothers_gateways(tmp_path):
    files, said = HeartbeatFiles(tmp_path / "gateways", 90), Heartbeat(1, True, "", True, 1, 1)
    for number in range(MOST_OF_ONE_TOKEN + 5):
        files.note("noisy", HeardGateway(f"gw-{number}", "::1", said))
    files.note("real", HeardGateway("gw-0", "127.0.0.1", said))
    assert [it.address for it in files.read()].count("::1") == MOST_OF_ONE_TOKEN
    assert "127.0.0.1" in [it.address for it in files.read()]
