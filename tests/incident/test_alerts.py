"""The alert rules, run by promtool on the series that real nodes export."""

import re
from pathlib import Path

import pytest
import yaml
from prometheus_client.parser import text_string_to_metric_families

from tests.support.cluster import eventually, run, running_cluster
from tests.support.mirrors import files, probing
from tests.support.origin import buckets_on, stores_file
from tests.support.seaweed import seaweeds
from tests.support.tools import PROMTOOL

ROOT = Path(__file__).parents[2]
RULES = ROOT / "ops/alerts.yml"
NAMES = [rule["alert"] for rule in yaml.safe_load(RULES.read_text())["groups"][0]["rules"]]
STEPS = 120  # of five seconds each
BEAT = "keel_beat_timestamp_seconds"
AUTHORITY, MIRROR = ["authority-0"], ["mirror-0"]
# What each alert's nodes export instead of what is healthy.
FAULTS = {
    "KeelInstallsAboutToStop": (AUTHORITY + MIRROR, BEAT, "560+0"),
    "KeelNoLeader": (AUTHORITY, "keel_leader", "0+0"),
    "KeelMirrorStale": (MIRROR, BEAT, "500+0"),
    "KeelNodeDown": (MIRROR, "up", "0+0"),
    "KeelNodeNotServing": (MIRROR, "keel_serving", "0+0"),
    "KeelNodeWarns": (AUTHORITY, "keel_warnings", "1+0"),
    "KeelStoreDown": (AUTHORITY, "keel_store_up", "0+0"),
    "KeelSpaceRunningOut": (AUTHORITY, "keel_space_free_bytes", "1000000-5"),  # for 11 days
    "KeelMirrorOverloaded": (MIRROR, "keel_requests_shed_total", "0+3"),
    "KeelFetchesUnrecorded": (MIRROR, "keel_requests_unrecorded_total", "0+1"),
    "KeelRootExpiring": (AUTHORITY + MIRROR, "keel_root_expiry_timestamp_seconds", "86400+0"),
    "KeelCertificateExpiring": (MIRROR, "keel_certificate_expiry_timestamp_seconds", "86400+0"),
}


def scrape(cluster, name):
    families = text_string_to_metric_families(cluster.get(name, "/metrics")[1].decode())
    return {s.name: s.value for f in families for s in f.samples if s.name.startswith("keel_")}


@pytest.fixture(scope="module")
def healthy(tmp_path_factory):
    folder = tmp_path_factory.mktemp("keel")
    with seaweeds(folder, 1) as servers:
        stores = stores_file(folder, buckets_on(servers * 2))
        with running_cluster(folder, mirrors=1, workers=2, stores=stores) as cluster:

            def scraped():
                found = {name: scrape(cluster, name) | {"up": 1} for name in cluster.names()}
                return not any(it["keel_warnings"] for it in found.values()) and found

            eventually(lambda: not cluster.status()["warnings"])
            return eventually(scraped)


def case(healthy, alert=None):
    nodes, faulty, values = FAULTS.get(alert, ([], "", ""))
    series = []
    for node, samples in healthy.items():
        for metric, value in samples.items():
            usual = "0+5" if metric == BEAT else f"{value:.0f}+0"
            shown = values if node in nodes and metric == faulty else usual
            labelled = f'{metric}{{job="keel",instance="{node}"}}'
            series.append({"series": labelled, "values": f"{shown}x{STEPS}"})
    expected = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    firing = 'count by (alertname) (ALERTS{alertstate="firing"})'
    check = {"expr": firing, "eval_time": f"{5 * STEPS}s", "exp_samples": expected}
    return {"interval": "5s", "input_series": series, "promql_expr_test": [check]}


def test_each_alert_fires_for_its_own_fault_and_none_on_a_healthy_cluster(healthy, tmp_path):
    assert sorted(FAULTS) == sorted(NAMES)
    tests = [case(healthy, alert) for alert in (None, *NAMES)]
    script = {"rule_files": [str(RULES)], "evaluation_interval": "5s", "tests": tests}
    (tmp_path / "tests.yml").write_text(yaml.safe_dump(script))
    run([PROMTOOL, "test", "rules", tmp_path / "tests.yml"])


def test_the_rules_are_valid_and_each_is_in_the_runbook():
    run([PROMTOOL, "check", "rules", RULES])
    run([PROMTOOL, "check", "config", "--syntax-only", ROOT / "ops/prometheus.yml"])
    assert set(re.findall(r"Keel[A-Z]\w+", (ROOT / "docs/runbook.md").read_text())) == set(NAMES)


async def test_every_worker_reports_the_whole_mirrors_counters(make_cluster):
    cluster, some = make_cluster(mirrors=1, workers=3), files("counted", 1)
    async with probing(cluster) as probe:
        await probe.publish(some, seen_by=["mirror-0"])
        for _ in range(60):
            await probe.fetch("mirror-0", some)
    assert {scrape(cluster, "mirror-0")["keel_blobs_served_total"] for _ in range(30)} == {60}
