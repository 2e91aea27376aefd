"""An import names all that it leaves out, and a second one undoes nothing."""

import bz2
import gzip
import shutil
import subprocess
import threading

import pytest

from keelmirror.wire.writes import Notice, Tag
from tests.support.agent import RunningAgent
from tests.support.authority import write
from tests.support.cluster import KEEL, eventually
from tests.support.golang import HOST, Proxy
from tests.support.maven import GROUP, Repository
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.upstream import running_upstream


@pytest.fixture
def old(tmp_path):
    with running_upstream(tmp_path / "old") as registry:
        yield registry


@pytest.fixture(scope="module")
def agent(shared_cluster):
    return RunningAgent(shared_cluster)


def imported(cluster, *words, code=0):
    return cluster.keel("import", "--json", *words, code=code).json


def test_links_and_other_archives_are_named_and_by_products_are_not(shared_cluster, tmp_path):
    plain = wheel(folder := tmp_path / "packages", "plainly")
    wheel(tmp_path / "volume", "linked"), wheel(folder / "real", "aliased")
    (folder / "linked").symlink_to(tmp_path / "volume")
    (folder / "alias").symlink_to("real")
    tar = gzip.decompress(sdist(tmp_path, "older").read_bytes())
    (folder / "older-1.0.tar.bz2").write_bytes(bz2.compress(tar))
    for name in ("index.html", "README", f"{plain.name}.asc", f"{plain.name}.metadata"):
        (folder / name).write_text("text")
    for name in ("LICENSE-MIT", "LICENSE-2.0", "LICENSE-APACHE-2.0", "NOTICE"):
        (folder / name).write_text("text")
    (folder / "license_tools-1.0.egg").write_text("text")
    report = imported(shared_cluster, folder, code=1)
    named = sorted(it.partition(": ")[0].removeprefix(f"{folder}/") for it in report["problems"])
    assert report["imported"] == 2
    assert named == ["license_tools-1.0.egg", "linked", "older-1.0.tar.bz2"]


def test_with_names_what_is_lost_of_those_projects_is_named(shared_cluster, tmp_path):
    repository = Repository(folder := tmp_path / "m2")
    for name in ("wanted", "foreign"):
        repository.add(name, "1.0"), repository.add(name, "1.1").with_suffix(".pom").unlink()
    (tmp_path / "names").write_text(f"{GROUP}:wanted\n{GROUP}:absent\n")
    report = imported(shared_cluster, folder, "--names", tmp_path / "names", code=1)
    named = {it.partition(": ")[0].rpartition("/")[2] for it in report["problems"]}
    assert named == {"wanted-1.1.jar", f"{GROUP}:absent"}


def test_what_a_maven_folder_would_lose_is_named(shared_cluster, tmp_path):
    repository = Repository(folder := tmp_path / "m2")
    for name in ("sound", "bare", "vendors", "cached"):
        repository.add(name, "1.0")
    group = folder / GROUP.replace(".", "/")
    (group / "bare/1.0/bare-1.0.pom").unlink()
    shutil.move(group / "vendors", folder / "thirdparty/vendors")
    (group / "cached/1.0/_remote.repositories").write_text("cached-1.0.pom>central=\n")
    (group / "maven-metadata.xml").write_text("<metadata><prefix>sound</prefix></metadata>")
    report = imported(shared_cluster, folder, code=1)
    named = {it.partition(": ")[0].rpartition("/")[2] for it in report["problems"]}
    lost = {"bare-1.0.jar", "vendors-1.0.pom", "vendors-1.0.jar", "maven-metadata.xml"}
    assert named == {*lost, "cached-1.0.pom"}
    shared_cluster.keel("fetch", f"pkg:maven/{GROUP}/sound@1.0", "--to", tmp_path / "out")
    shared_cluster.keel("fetch", f"pkg:maven/{GROUP}/vendors@1.0", "--to", tmp_path / "out", code=5)


def test_only_named_modules_are_taken_from_a_cache(shared_cluster, tmp_path):
    proxy = Proxy(cache := tmp_path / "mod/cache/download")
    proxy.add(f"{HOST}/own"), proxy.add(f"{HOST}/public")
    assert imported(shared_cluster, cache, code=1)["imported"] == 0
    (tmp_path / "names").write_text(f"{HOST}/own\n")
    imported(shared_cluster, cache, "--names", tmp_path / "names")
    for name, code in ("own", 0), ("public", 5):
        target = f"pkg:golang/{HOST}/{name}@v1.0.0"
        shared_cluster.keel("fetch", target, "--to", tmp_path / name, code=code)


def test_other_bytes_of_an_npm_version_are_named(shared_cluster, old, tmp_path):
    shared_cluster.publish(npm_tarball(tmp_path, "built-twice", files={"a.js": "one"}))
    old.add_npm("built-twice", files={"a.js": "two"}), old.add_npm("built-once")
    for _ in range(2):
        (problem,) = imported(shared_cluster, f"npm={old.url}/npm", code=1)["problems"]
        assert "built-twice" in problem
    assert old.hits["/npm/built-once/-/built-once-1.0.0.tgz"] == 1


def test_a_file_that_is_yanked_alone_is_named_and_left_out(shared_cluster, agent, old):
    sound = old.add_python("half-yanked", build=sdist)
    broken = old.add_python("half-yanked", listed={"yanked": "broken"})
    (problem,) = imported(shared_cluster, f"pypi={old.url}/simple", code=1)["problems"]
    page = agent.get("/pypi/simple/half-yanked/").body.decode()
    assert broken["filename"] in problem and broken["filename"] not in page
    assert sound["filename"] in page


def test_a_second_import_keeps_what_was_decided_since(shared_cluster, agent, old, tmp_path):
    def again():
        imported(shared_cluster, f"npm={old.url}/npm")
        shared_cluster.keel("run", "--", "true", home=agent.home)
        return agent.get("/npm/moved").json

    old.add_npm("moved", "1.0.0")["deprecated"] = "use another"
    assert again()["versions"]["1.0.0"]["deprecated"] == "use another"
    old.add_npm("moved", "1.0.1")
    assert again()["dist-tags"] == {"latest": "1.0.1"}
    shared_cluster.publish(npm_tarball(tmp_path, "moved", "2.0.0"))
    write(shared_cluster, Notice("npm", "moved", "1.0.0", None))
    for version in ("1.0.1", "1.0.2"):
        if version not in old.npm["moved"]["versions"]:
            old.add_npm("moved", version)
        page = again()
        assert page["dist-tags"] == {"latest": "2.0.0"} and version in page["versions"]
        assert "deprecated" not in page["versions"]["1.0.0"]


def test_a_tag_leaves_a_version_that_the_old_registry_has_unpublished(shared_cluster, agent, old):
    for version in ("1.0.1", "1.0.2"):
        old.npm.clear()
        old.add_npm("pulled", version)
        imported(shared_cluster, f"npm={old.url}/npm")
    shared_cluster.keel("run", "--", "true", home=agent.home)
    assert agent.get("/npm/pulled").json["dist-tags"] == {"latest": "1.0.2"}


def test_a_tag_that_was_deleted_here_stays_deleted(shared_cluster, agent, old):
    old.add_npm("untagged", "1.0.0"), old.add_npm("untagged", "2.0.0")
    (tags := old.npm["untagged"]["dist-tags"])["lts"] = "1.0.0"
    imported(shared_cluster, source := f"npm={old.url}/npm")
    write(shared_cluster, Tag("npm", "untagged", "lts", None))
    old.add_npm("untagged", "3.0.0")
    old.npm["untagged"]["dist-tags"] = tags | {"latest": "2.0.0", "next": "3.0.0"}
    said = imported(shared_cluster, source)
    agent.catch_up()
    assert agent.get("/npm/untagged").json["dist-tags"] == {"latest": "2.0.0", "next": "3.0.0"}
    assert said["absent_tags"] == ["pkg:npm/untagged lts (1.0.0)"]


def test_a_deprecation_that_was_taken_back_stays_so_after_a_hold(shared_cluster, agent, old):
    ended, later = old.add_npm("doubted", "1.0.0"), old.add_npm("doubted", "2.0.0")
    ended["deprecated"] = "use another"
    imported(shared_cluster, f"npm={old.url}/npm")
    write(shared_cluster, Notice("npm", "doubted", "1.0.0", None))
    targets = "pkg:npm/doubted@1.0.0", "pkg:npm/doubted@2.0.0"
    shared_cluster.keel("hold", *targets, "--reason", "a doubt")
    shared_cluster.keel("release", *targets)
    later["deprecated"] = "too old"
    imported(shared_cluster, f"npm={old.url}/npm")
    shared_cluster.keel("run", "--", "true", home=agent.home)
    versions = agent.get("/npm/doubted").json["versions"]
    assert [versions[it].get("deprecated") for it in ("1.0.0", "2.0.0")] == [None, "too old"]


def test_an_import_that_was_killed_ends_with_the_registrys_tags(shared_cluster, agent, old):
    old.add_npm("resumed", "1.0.0")
    old.npm["resumed"]["dist-tags"]["lts"] = "1.0.0"
    imported(shared_cluster, source := f"npm={old.url}/npm")
    old.add_npm("resumed", "1.1.0"), old.add_npm("resumed", "2.0.0")
    tags = old.npm["resumed"]["dist-tags"] = {"latest": "2.0.0", "lts": "1.1.0"}
    over = threading.Event()
    old.twists[r".*2\.0\.0\.tgz"] = lambda said: over.wait(300) and said
    fetch = "fetch", "pkg:npm/resumed@1.1.0", "--to", old.folder / "out"
    with subprocess.Popen([*KEEL, "import", source], env=shared_cluster.environment()) as first:
        try:
            eventually(lambda: shared_cluster.keel(*fetch, code=None).returncode == 0)
        finally:
            first.kill()
            over.set()
    imported(shared_cluster, source)
    shared_cluster.keel("run", "--", "true", home=agent.home)
    assert agent.get("/npm/resumed").json["dist-tags"] == tags
