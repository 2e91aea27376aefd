"""The options of `publish` and `import`."""

import hashlib

import pytest

from tests.support.agent import RunningAgent
from tests.support.packages import npm_tarball, wheel
from tests.support.upstream import running_upstream

pytestmark = pytest.mark.xdist_group("options-publishing")


@pytest.mark.option("publish --json")
def test_publish_describes_what_it_saved_in_json(shared_cluster, tmp_path):
    old, new = (wheel(tmp_path, "saved", version) for version in "12")
    before = shared_cluster.keel("publish", old, "--json").json["version"]
    answer = shared_cluster.keel("publish", old, new, "--json").json
    assert (answer["ok"], answer["changed"]) == (True, 1) and answer["version"] > before
    assert answer["files"][1] == {
        "package": "pkg:pypi/saved@2",
        "filename": new.name,
        "sha256": hashlib.sha256(new.read_bytes()).hexdigest(),
        "size": new.stat().st_size,
    }
    new.write_text("no zip")
    answer = shared_cluster.keel("publish", new, "--json", code=1).json
    assert (answer["ok"], answer["error"], answer["exit_code"]) == (False, "rejected", 1)


@pytest.mark.option("publish --tag")
def test_a_tag_points_at_what_is_published_even_if_that_is_not_new(shared_cluster, tmp_path):
    agent = RunningAgent(shared_cluster)
    stable, early = (npm_tarball(tmp_path, "tagged", each) for each in ("1.0.0", "2.0.0-rc.1"))
    agent.publish(stable)
    agent.publish(early, "--tag", "next")
    assert agent.get("/npm/tagged").json["dist-tags"] == {"latest": "1.0.0", "next": "2.0.0-rc.1"}
    agent.publish(stable, "--tag", "next")
    assert agent.get("/npm/tagged").json["dist-tags"]["next"] == "1.0.0"


def test_publish_says_when_a_tag_has_no_effect(shared_cluster, tmp_path):
    words = "publish", wheel(tmp_path, "untagged"), "--tag", "next"
    assert "--tag has no effect" in shared_cluster.keel(*words).stderr
    assert not shared_cluster.keel(*words, npm_tarball(tmp_path, "mixed")).stderr


@pytest.mark.option("import --names")
def test_import_takes_only_the_named_projects(shared_cluster, tmp_path):
    (tmp_path / "names").write_text("# ours\nnamed\n")
    with running_upstream(tmp_path) as old:
        old.add_python("named")
        old.add_python("unnamed")
        shared_cluster.keel("import", f"pypi={old.url}/simple", "--names", tmp_path / "names")
    for name, code in (("named", 0), ("unnamed", 5)):
        shared_cluster.keel("fetch", f"pkg:pypi/{name}@1.0", "--to", tmp_path / "out", code=code)


@pytest.mark.option("import --json")
def test_import_counts_its_files_and_names_its_problems_in_json(shared_cluster, tmp_path):
    wheel(tmp_path, "moved")
    answer = shared_cluster.keel("import", tmp_path, "--json").json
    assert answer == {"ok": True, "imported": 1, "present": 0, "problems": []}
    (tmp_path / "bad-1.0-py3-none-any.whl").write_text("no zip")
    answer = shared_cluster.keel("import", tmp_path, "--json", code=1).json
    assert (answer["ok"], answer["imported"], answer["present"]) == (False, 0, 1)
    assert ["bad-1.0" in problem for problem in answer["problems"]] == [True]
