"""What the other installers are told of a deleted version."""

import pytest

from tests.deleting.commands import delete, prune
from tests.support.agent import RunningAgent
from tests.support.cargo import crate
from tests.support.golang import module_files, module_zip
from tests.support.maven import GROUP, Repository
from tests.support.packages import npm_tarball

MAVEN = f"/maven/{GROUP.replace('.', '/')}"
# How to build a version, and the addresses of the listing and of a file.
KINDS = {
    "cargo": (
        lambda folder, version: crate(folder, "tidy", version),
        "/cargo/ti/dy/tidy",
        "/cargo/crates/tidy/{0}/download",
    ),
    "golang": (
        lambda folder, version: module_zip(folder, "acme.example/tidy", f"v{version}"),
        "/golang/acme.example/tidy/@v/list",
        "/golang/acme.example/tidy/@v/v{0}.zip",
    ),
    "maven": (
        lambda folder, version: Repository(folder).add("tidy", version),
        f"{MAVEN}/tidy/maven-metadata.xml",
        f"{MAVEN}/tidy/{{0}}/tidy-{{0}}.pom",
    ),
}


@pytest.mark.parametrize("kind", KINDS)
def test_it_leaves_the_listing_and_its_address_says_why(shared_cluster, tmp_path, kind):
    (build, listing, file), agent = KINDS[kind], RunningAgent(shared_cluster)
    for version in "1.1.0", "1.2.0":
        (folder := tmp_path / version).mkdir()
        agent.publish(build(folder, version))
    assert agent.get(file.format("1.1.0")).status == 200
    assert len(prune(shared_cluster, kind, 1)["deleted"]) == 1
    page, answer = agent.get(listing).body, agent.get(file.format("1.1.0"))
    assert b"1.2.0" in page and b"1.1.0" not in page
    assert answer.status == 404 and b"deleted" in answer.body


def test_a_snapshot_means_its_builds_and_falls_back_to_the_last_that_stays(cluster, tmp_path):
    agent, builds = RunningAgent(cluster), [f"1-20240102.030405-{n}" for n in (1, 2)]
    for build in builds:
        agent.publish(Repository(tmp_path / build).add("snap", build))
    delete(cluster, f"pkg:maven/{GROUP}/snap@{builds[1]}")
    page = agent.get(f"{MAVEN}/snap/1-SNAPSHOT/maven-metadata.xml").body.decode()
    assert builds[0] in page and builds[1] not in page
    result = delete(cluster, f"pkg:maven/{GROUP}/snap@1-SNAPSHOT")
    assert result["deleted"] == [f"pkg:maven/{GROUP}/snap@{builds[0]}"]


def test_a_maven_copy_is_pruned_only_while_its_upstream_has_the_same_bytes(make_cluster, tmp_path):
    with Repository(tmp_path).served() as central:
        cluster = make_cluster(mirrors=1, upstream=f"maven={central.url}")
        agent = RunningAgent(cluster)
        for version in "1", "2":
            central.add("copied", version)
            assert agent.get(f"{MAVEN}/copied/{version}/copied-{version}.jar").status == 200
        central.add("copied", "2", files={"other.txt": "code"})
        assert prune(cluster, "maven", 0)["deleted"] == [f"pkg:maven/{GROUP}/copied@1"]
        assert agent.get(f"{MAVEN}/copied/1/copied-1.jar").status == 200


def test_it_is_still_recognised_at_another_repositorys_address(shared_cluster, tmp_path):
    agent = RunningAgent(shared_cluster)
    agent.publish(Repository(tmp_path / "ours").add("known", "1"))
    delete(shared_cluster, f"pkg:maven/{GROUP}/known@1")
    with Repository(tmp_path / "theirs").served() as theirs:
        theirs.add("known", "1", files={"other.txt": "code"})
        url = f"{theirs.url}{MAVEN.removeprefix('/maven')}/known/1/known-1.jar"
        answer = agent.get(url, User_Agent="Apache-Maven/3", Keel_Installer="1")
    assert answer.status == 404 and b"deleted" in answer.body, answer


def test_a_version_that_bundles_a_stopped_package_takes_no_place(shared_cluster, tmp_path):
    shared_cluster.publish(npm_tarball(tmp_path, "worm"))
    for version, inner in (
        ("1.0.0", None),
        ("2.0.0", {"fine": "1.0.0"}),
        ("3.0.0", {"worm": "1.0.0"}),
    ):
        shared_cluster.publish(npm_tarball(tmp_path, "carrier", version, bundled=inner))
    shared_cluster.revoke("pkg:npm/worm@1.0.0")
    assert prune(shared_cluster, "npm/carrier", 1)["deleted"] == ["pkg:npm/carrier@1.0.0"]


def test_nor_does_one_that_go_retracts(shared_cluster, tmp_path):
    path, retraction = "acme.example/sorry", "retract [v1.2.0, v1.2.1]\n"
    for version in "v1.0.0", "v1.1.0", "v1.2.0", "v1.2.1":
        files = module_files(path, version, more=retraction * (version == "v1.2.1"))
        shared_cluster.publish(module_zip(tmp_path / version, path, version, files))
    assert prune(shared_cluster, f"golang/{path}", 1)["deleted"] == [f"pkg:golang/{path}@v1.0.0"]
