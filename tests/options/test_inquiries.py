"""The options of `who`, `log` and `status`."""

import time
from datetime import UTC, datetime

import pytest

from tests.support.cluster import eventually
from tests.support.operating import token
from tests.support.packages import wheel

pytestmark = pytest.mark.xdist_group("options-inquiries")

VERSIONS = "123456"  # more files than a line of the log names


def between_seconds():
    """A time after all that has happened, and before all that will."""
    time.sleep(1.1)
    moment = datetime.now(UTC).replace(microsecond=0)
    time.sleep(1.1)
    return moment.isoformat()


@pytest.fixture(scope="module")
def midway(shared_cluster):
    """Before this time admin publishes and `early` fetches; after it `late` does, and ana holds."""
    cluster, ana = shared_cluster, shared_cluster.base / "ana.toml"

    def fetch(machine, version):
        words = "fetch", f"pkg:pypi/story@{version}", "--to", machine
        cluster.keel(*words, home=machine, env={"KEEL_MACHINE": machine})
        eventually(lambda: machine in machines(cluster, "pkg:pypi/story"))

    token(cluster, "issue", "ana", "--scope", "revoke", "--out", ana)
    cluster.publish(*(wheel(cluster.base / "dist", "story", version) for version in VERSIONS))
    fetch("early", "1")
    moment = between_seconds()
    fetch("late", "2")
    cluster.keel("hold", "pkg:pypi/story@3", "--reason", "odd", config=ana)
    cluster.revoke("pkg:pypi/story@4")
    return moment


def machines(cluster, *words, **options):
    answer = cluster.keel("who", "--json", *words, **options).json
    return sorted(fetch["machine"] for fetch in answer["fetches"])


def actions(cluster, *words):
    return [event["action"] for event in cluster.keel("log", "--json", *words).json["events"]]


@pytest.mark.option("who --from")
def test_who_reads_targets_from_files_and_standard_input(shared_cluster, midway, tmp_path):
    (tmp_path / "list").write_text("# an advisory\npkg:pypi/story@1\n")
    assert machines(shared_cluster, "--from", tmp_path / "list") == ["early"]
    assert machines(shared_cluster, "--from", "-", input="pkg:pypi/story@2") == ["late"]


@pytest.mark.option("who --since")
def test_who_leaves_out_earlier_fetches(shared_cluster, midway):
    assert machines(shared_cluster, "pkg:pypi/story", "--since", midway) == ["late"]
    assert machines(shared_cluster, "pkg:pypi/story", "--since", "1d") == ["early", "late"]


@pytest.mark.option("who --json")
def test_who_gives_fetches_and_coverage_in_json(shared_cluster, midway):
    answer = shared_cluster.keel("who", "pkg:pypi/story@1", "--json").json
    assert (answer["ok"], answer["lacking"]) == (True, [])
    assert [mirror["name"] for mirror in answer["mirrors"]] == shared_cluster.names("mirror")
    (fetch,) = answer["fetches"]
    assert (fetch["machine"], fetch["address"], fetch["token"]) == ("early", "127.0.0.1", "admin")
    assert fetch["first"] <= fetch["last"] < midway and fetch["times"] >= 1


@pytest.mark.option("log --action", "log --by", "log --since", "log --until")
def test_the_log_is_filtered(shared_cluster, midway):
    cluster = shared_cluster
    assert actions(cluster) == ["revoke", "hold", "publish", "set"]
    assert actions(cluster, "--action", "hold", "--action", "SET") == ["hold", "set"]
    assert actions(cluster, "--by", "ana") == ["hold"]
    assert actions(cluster, "--since", midway) == ["revoke", "hold"]
    assert actions(cluster, "--until", midway) == ["publish", "set"]


@pytest.mark.option("log --from")
def test_the_log_answers_for_a_list_with_unlisted_targets(shared_cluster, midway, tmp_path):
    (tmp_path / "list").write_text("pkg:npm/typo\npkg:pypi/story@99\npkg:pypi/story@3\n")
    assert actions(shared_cluster, "--from", tmp_path / "list") == ["hold", "publish"]


@pytest.mark.option("log --limit", "log -n")
def test_the_log_is_cut_to_the_newest_events(shared_cluster, midway):
    assert actions(shared_cluster, "--limit", "1") == ["revoke"]
    assert actions(shared_cluster, "-n", "2") == ["revoke", "hold"]
    assert len(actions(shared_cluster, "--limit", "0")) == 4
    assert "raise --limit" in shared_cluster.keel("log", "-n", "3").stdout


@pytest.mark.option("log --full")
def test_the_full_log_names_every_file(shared_cluster, midway):
    words = "log", "--action", "publish"
    assert shared_cluster.keel(*words).stdout.count(".whl") < len(VERSIONS)
    assert shared_cluster.keel(*words, "--full").stdout.count(".whl") == len(VERSIONS)


@pytest.mark.option("log --json")
def test_the_log_is_given_in_json(shared_cluster, midway):
    answer = shared_cluster.keel("log", "--json").json
    assert (answer["ok"], answer["more"], answer["source"]["name"]) == (True, False, "authority-0")
    revoked, held, published, _ = answer["events"]
    assert (held["who"], held["detail"]) == ("ana", "odd") and held["time"] > midway
    assert revoked["version"] == answer["version"] and len(published["subjects"]) == len(VERSIONS)


@pytest.mark.option("status --json", "status --strict")
def test_status_gives_its_warnings_in_json_and_fails_on_them_only_if_strict(cluster, tmp_path):
    version = cluster.publish(wheel(tmp_path))["version"]
    eventually(lambda: cluster.keel("status", "--strict", code=None).returncode == 0)
    cluster.kill("mirror-1")
    answer = cluster.keel("status", "--json").json
    assert (answer["ok"], answer["leader"], answer["version"]) == (True, "authority-0", version)
    assert answer["beat_age"] < 90 and 364 < (answer["root_expires"] - time.time()) / 86400 <= 365
    assert [node["name"] for node in answer["nodes"]] == cluster.names()
    assert any("mirror-1" in warning for warning in answer["warnings"])
    assert "warning: mirror-1" in cluster.keel("status", "--strict", code=1).stdout
    strict = cluster.keel("status", "--strict", "--json", code=1).json
    assert not strict["ok"] and strict["warnings"]
