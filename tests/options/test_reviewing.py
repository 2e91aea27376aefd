"""The options of `review`, on a cluster whose intake node reads a feed."""

import pytest

from tests.support.cluster import eventually
from tests.support.packages import npm_tarball
from tests.support.upstream import advisory, running_upstream

TARGET = "pkg:npm/bad@1.0.0"


@pytest.fixture
def cluster(make_cluster, tmp_path):
    """Advisories name an admitted file and an internal project, and each raises an alert."""
    with running_upstream(tmp_path) as upstream:
        upstream.add_npm("bad")
        cluster = make_cluster(**upstream.options, refresh=1, feed=upstream.url + "/feed.json")
        cluster.publish(npm_tarball(tmp_path, "ours"))
        assert state(cluster) == "allowed"
        upstream.advisories = [
            advisory(f"MAL-{it}", "npm", it, ["1.0.0"]) for it in ("bad", "ours")
        ]
        eventually(lambda: state(cluster) == "held")
        eventually(lambda: cluster.keel("review").stdout.count("alert: ") == 2)
        yield cluster


def state(cluster):
    said = cluster.keel("fetch", TARGET, "--to", "out", "--json", code=None).json
    return said.get("error", "allowed")


@pytest.mark.option("review --revoke", "review --yes")
def test_revoke_makes_an_advisorys_hold_permanent(cluster):
    cluster.keel("review", "--revoke", "--release", "--yes", code=2)
    assert state(cluster) == "held"
    assert "Revoked 1 file" in cluster.keel("review", "--revoke", "--yes").stdout
    assert state(cluster) == "revoked"


@pytest.mark.option("review --release", "review -y")
def test_release_overrules_an_advisory(cluster):
    assert "Released 1 file" in cluster.keel("review", "--release", "-y").stdout
    assert state(cluster) == "allowed"


@pytest.mark.option("review --dismiss", "review --json")
def test_dismiss_shows_the_alerts_for_the_last_time(cluster):
    cluster.keel("review", "--dismiss", "--release", code=2)  # nobody agreed, so nothing changes
    internal, admitted = sorted(cluster.keel("review", "--dismiss", "--json").json["alerts"])
    assert "MAL-ours" in internal and "MAL-bad" in admitted
    said = cluster.keel("review", "--json").json
    assert said["alerts"] == [] and [it["target"] for it in said["doubts"]] == [TARGET]


def test_while_intake_is_down_only_its_alerts_are_missing(cluster):
    cluster.kill("intake-0")
    shown = cluster.keel("review").stdout
    assert "MAL-bad" in shown and "alerts are missing (intake-0" in shown
    assert "not dismissed" in cluster.keel("review", "--dismiss", code=1).stderr
    cluster.keel("review", "--revoke", "--yes")
    assert state(cluster) == "revoked"
