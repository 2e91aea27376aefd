"""What the commands do and say when nodes are down."""

import os
import time

import pytest

from tests.support.cluster import eventually
from tests.support.packages import wheel


def test_installs_outlive_the_authority_until_the_beat_expires(make_cluster, tmp_path):
    max_age = 30
    cluster = make_cluster(max_age=max_age, signers=1)
    cluster.publish(wheel(tmp_path))

    def fetch(**options):
        return cluster.keel("fetch", "pkg:pypi/demo@1.0", "--to", "out", "--json", **options)

    fetch()
    cluster.stop("authority-0")
    stopped = time.monotonic()
    fetch()
    assert cluster.status()["leader"] is None

    time.sleep(max(0, stopped + max_age - time.monotonic()))
    assert fetch(code=4).json["error"] == "stale"
    fetch(home="fresh", code=4)
    assert "installs are refused" in cluster.keel("status").stdout

    cluster.start("authority-0")
    eventually(lambda: fetch(code=None).returncode == 0)
    fetch(home="fresh")


@pytest.mark.parametrize("replicas", [1, 3])
@pytest.mark.parametrize("ending", ["down", "kill"])
def test_nothing_confirmed_is_lost_when_every_node_ends(make_cluster, tmp_path, replicas, ending):
    cluster = make_cluster(authorities=replicas)
    kept = wheel(tmp_path, "kept", files={"kept/large": os.urandom(2 << 20)})
    cluster.publish(kept, wheel(tmp_path, "bad"), wheel(tmp_path, "held"))
    cluster.keel("hold", "pkg:pypi/held", "--reason", "wait")
    version = cluster.revoke("pkg:pypi/bad@1.0")["version"]

    if ending == "down":
        cluster.down()
    else:
        cluster.kill(*cluster.names())
    cluster.up()

    fetched = cluster.keel("fetch", "pkg:pypi/kept@1.0", "--to", tmp_path / "out", "--json").json
    assert fetched["version"] == version
    assert (tmp_path / "out" / kept.name).read_bytes() == kept.read_bytes()
    cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)
    cluster.keel("fetch", "pkg:pypi/held@1.0", "--to", "out", code=3)
    assert cluster.publish(wheel(tmp_path, "later"))["version"] > version


def test_a_write_without_an_answer_says_that_its_fate_is_unknown(cluster, tmp_path):
    file = wheel(tmp_path)
    cluster.pause("authority-0")
    answer = cluster.publish(file, "--timeout", "1", code=1)
    assert answer["error"] == "unknown" and "may or may not" in answer["message"]
    cluster.resume("authority-0")
    cluster.publish(file)


def test_fresh_metadata_without_a_source_exits_6(cluster, tmp_path):
    cluster.publish(wheel(tmp_path, "one"), wheel(tmp_path, "two"))
    cluster.keel("fetch", "pkg:pypi/one@1.0", "--to", "out")
    cluster.kill("mirror-0", "mirror-1")
    cluster.keel("fetch", "pkg:pypi/two@1.0", "--to", "out", "--timeout", "1", code=6)


def test_status_shows_the_leader_and_names_a_node_that_is_silent(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3)
    version = cluster.publish(wheel(tmp_path))["version"]
    eventually(lambda: cluster.keel("status", "--strict", code=None).returncode == 0)
    status = cluster.status()
    assert status["leader"] in cluster.names("authority") and status["version"] == version
    assert [(node["name"], node["lag"]) for node in status["nodes"]] == [
        (name, 0) for name in cluster.names()
    ]
    from_client = cluster.status(config=cluster.client_file, code=0)
    assert [node["name"] for node in from_client["nodes"]] == cluster.names("mirror")
    assert from_client["version"] == version and from_client["beat_age"] < 90

    cluster.pause("mirror-1")
    assert "warning: mirror-1 gives no status" in cluster.keel("status", "--strict", code=1).stdout
    cluster.down()
    assert cluster.status(code=4)["leader"] is None
