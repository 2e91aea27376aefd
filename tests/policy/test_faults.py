"""A policy while leaders change, files are deleted, and a backup is restored."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from keelmirror.client.freshness.refusals import refusal_of
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import parse_target
from keelmirror.install.known_stops import KnownStops
from keelmirror.verify.leaves import State
from keelmirror.verify.verdict import BY_POLICY, Verdict
from tests.deleting.commands import delete
from tests.support.authority import status
from tests.support.cluster import eventually
from tests.support.maven import GROUP, Repository, element
from tests.support.packages import npm_tarball
from tests.support.upstream import advisory, running_upstream

AGPL = {"license": "AGPL-3.0-only"}
RULES = 'deny-licenses = ["AGPL-3.0-only"]\n'


def code(cluster, name):
    return cluster.keel("fetch", f"pkg:npm/{name}@1.0.0", "--to", "out", code=None).returncode


def test_the_next_leader_ends_the_walk_and_judges_what_comes(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1, workers=1)
    names = [f"copyleft-{it}" for it in range(700)]  # more than one version takes
    cluster.publish(
        npm_tarball(tmp_path, "free"), *(npm_tarball(tmp_path, it, fields=AGPL) for it in names)
    )
    (policy := tmp_path / "policy.toml").write_text(RULES)
    leader = cluster.leader()
    version = status(cluster, leader)["version"]
    with ThreadPoolExecutor() as pool:
        applying = pool.submit(cluster.keel, "policy", "apply", policy, "--yes", timeout=120)
        eventually(lambda: status(cluster, leader)["version"] > version)
        cluster.kill(leader)
        applying.result()
    targets = [f"pkg:npm/{it}@1.0.0" for it in names]
    refused = cluster.keel("fetch", "--json", "--to", "out", *targets, code=3).json["refusals"]
    assert len(refused) == len(names)
    cluster.publish(npm_tarball(tmp_path, "late", fields=AGPL))
    assert (code(cluster, "late"), code(cluster, "free")) == (3, 0)


def test_neither_a_deletion_nor_a_restore_takes_a_file_past_it(make_cluster, tmp_path):
    cluster = make_cluster(authorities=1, mirrors=1, workers=1)
    config = "--config", cluster.deployment.node_file("authority-0")
    cluster.publish(*(npm_tarball(tmp_path, it, fields=AGPL) for it in ("deleted", "kept")))
    delete(cluster, "pkg:npm/deleted@1.0.0")
    cluster.keel("backup", backup := tmp_path / "backup", *config)
    (policy := tmp_path / "policy.toml").write_text(RULES)
    cluster.keel("policy", "apply", policy, "--yes")
    delete(cluster, "--undo", "pkg:npm/deleted@1.0.0", code=None)
    assert (code(cluster, "deleted"), code(cluster, "kept")) == (3, 3)

    cluster.wipe("authority-0")
    cluster.keel("restore", backup, *config)
    cluster.up()
    eventually(lambda: "AGPL" in cluster.keel("policy", "show", code=None).stdout)
    assert (code(cluster, "deleted"), code(cluster, "kept")) == (3, 3)
    policy.write_text("")
    cluster.keel("policy", "apply", policy, "--yes")
    assert (code(cluster, "deleted"), code(cluster, "kept")) == (0, 0)


def test_a_hold_that_has_ended_is_forgotten_although_the_policy_objects(tmp_path):
    release = parse_target("pkg:npm/copyleft@1.0.0")
    known, pin = KnownStops(tmp_path), Pin(release, installed=True)
    for reason, is_stopped in (("looking into it", True), (f"{BY_POLICY}rule", False)):
        known.note([pin], {pin: refusal_of(release, Verdict(State.HELD, reason))})
        assert bool(KnownStops(tmp_path).on([pin])) == is_stopped


def test_a_severity_without_a_feed_is_refused(make_cluster, tmp_path):
    cluster = make_cluster(authorities=1, mirrors=1, workers=1)
    (policy := tmp_path / "policy.toml").write_text('deny-severity = "high"')
    assert "without a feed" in cluster.keel("policy", "apply", policy, "--yes", code=1).stderr


@pytest.mark.parametrize("restarts", [False, True])
def test_a_release_is_judged_once_its_parent_pom_comes(make_cluster, tmp_path, restarts):
    cluster = make_cluster(authorities=1, mirrors=1, workers=1)
    (policy := tmp_path / "policy.toml").write_text(RULES)
    cluster.keel("policy", "apply", policy, "--yes")
    stated = "<licenses><license><name>AGPL-3.0-only</name></license></licenses>"
    heirs, bases = Repository(tmp_path / "heirs"), Repository(tmp_path / "bases")
    heirs.add("heir", more=element("parent", "base:1.0.0"))
    bases.add("base", more=f"<packaging>pom</packaging>{stated}")
    fetch = "fetch", f"pkg:maven/{GROUP}/heir@1.0.0", "--to", tmp_path / "out"
    cluster.keel("import", tmp_path / "heirs")
    cluster.keel(*fetch)
    if restarts:
        cluster.restart("authority-0")
    cluster.keel("import", tmp_path / "bases")
    eventually(lambda: cluster.keel(*fetch, code=None).returncode == 3)


def test_an_older_record_ends_no_hold_after_a_restart_of_intake(make_cluster, tmp_path):
    def record(name, severity, year):
        found = advisory(f"GHSA-{name}", "npm", name, ["1.0.0"], summary="A flaw")
        return found | {
            "modified": f"{year}-01-01T00:00:00Z",
            "database_specific": {"severity": severity},
        }

    with running_upstream(tmp_path / "upstream") as upstream:
        for name in ("raised", "marker"):
            upstream.add_npm(name)
        upstream.advisories[:] = [record("raised", "CRITICAL", 2025)]
        options = upstream.options | {"feed": f"{upstream.url}/feed.json", "refresh": 2}
        cluster = make_cluster(authorities=1, mirrors=1, workers=1, **options)
        (policy := tmp_path / "policy.toml").write_text('deny-severity = "high"\ngrace = 0')
        cluster.keel("policy", "apply", policy, "--yes")
        assert code(cluster, "raised") == 3
        cluster.stop("intake-0")
        upstream.advisories[:] = [record("raised", "LOW", 2024), record("marker", "HIGH", 2025)]
        cluster.start("intake-0")
        eventually(lambda: code(cluster, "marker") == 3)
        assert code(cluster, "raised") == 3
