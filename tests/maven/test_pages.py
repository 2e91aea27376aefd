"""The pages that the agent makes follow from the catalog, whatever deploys and upstream do."""

import copy
import json

import pytest

from keelmirror.ecosystems.documents import parse_xml
from keelmirror.ecosystems.maven.pom import texts
from tests.migration.upgrading import answer
from tests.support import maven
from tests.support.cluster import eventually
from tests.support.maven import GROUP, Repository
from tests.support.released import RELEASE_0_3_0, released_keel
from tests.support.upstream import advisory

pytestmark = pytest.mark.xdist_group("maven-pages")

PAGE = "maven-metadata.xml"
AS_POM = "<packaging>pom</packaging>"


@pytest.fixture
def put(site):
    def put(path, body, start="org/example/"):
        login = f"Bearer {site.cluster.admin_config.token}"
        return site.agent.request("PUT", f"/maven/{start}{path}", body, Authorization=login).status

    return put


@pytest.fixture
def deploy(put, name, tmp_path):
    def deploy(version, *ends, more=""):
        pom = Repository(tmp_path).add(name, version, more)
        for end in ends or (".pom", ".jar"):
            body = (pom if end == ".pom" else pom.with_suffix(".jar")).read_bytes()
            assert put(f"{name}/{pom.parent.name}/{pom.stem}{end}", body) == 200

    return deploy


def said(site, folder, path):
    answer = site.get(f"{folder}/{PAGE}")
    assert answer.status == 200, answer
    return texts(parse_xml(answer.body), f".//{path}")


def test_a_plugins_prefix_leaves_the_versions_at_its_path_to_the_catalog(site, name, put, deploy):
    deploy("1.0")
    plugins = "<plugins><plugin><prefix>p</prefix></plugin></plugins>"
    page = site.get(f"{name}/{PAGE}").body.decode().replace("</metadata>", f"{plugins}</metadata>")
    assert put(f"{name}/{PAGE}", page) == 200
    deploy("1.1")
    site.agent.revoke(f"{GROUP}:{name}:1.0")
    assert said(site, name, "version") == ["1.1"] and said(site, name, "prefix") == ["p"]


def test_a_group_of_one_part_has_plugins(site, name, put):
    page = "<metadata><plugins><plugin><prefix>p</prefix></plugin></plugins></metadata>"
    assert put(f"{name}/{PAGE}", page, start="") == 200
    maven.write(site.central.folder / f"{name}x" / PAGE, page)
    for group in (name, f"{name}x"):
        assert site.agent.get(f"/maven/{group}/{PAGE}").body == page.encode()


def test_the_snapshot_that_was_deployed_last_is_named(site, name, deploy):
    deploy("2-20240102.030409-1")
    deploy("2-20240102.030405-2")  # whose build began first
    assert said(site, f"{name}/2-SNAPSHOT", "buildNumber") == ["2"]
    assert set(said(site, f"{name}/2-SNAPSHOT", "value")) == {"2-20240102.030405-2"}


def test_half_a_deploy_is_not_offered(site, name, deploy):
    deploy("1.0")
    deploy("1.1", ".pom")
    deploy("1.2", ".jar")
    deploy("1.3", ".pom", more=AS_POM)
    deploy("2-20240102.030405-1")
    deploy("2-20240102.030406-2", ".pom")
    assert said(site, name, "version") == ["1.0", "1.3", "2-SNAPSHOT"]
    assert said(site, f"{name}/2-SNAPSHOT", "buildNumber") == ["1"]
    deploy("1.1", ".jar")
    assert "1.1" in said(site, name, "version")


def test_a_snapshots_file_may_be_deployed_without_a_pom(site, name, deploy):
    deploy(first := "2-20240102.030405-1")
    deploy(second := "2-20240102.030406-2", ".jar")
    files = parse_xml(site.get(f"{name}/2-SNAPSHOT/{PAGE}").body).iterfind(".//snapshotVersion")
    assert dict(texts(it, "extension", "value") for it in files) == {"pom": first, "jar": second}
    assert said(site, f"{name}/2-SNAPSHOT", "buildNumber") == ["1"]  # Gradle needs that one's POM


def test_a_revoked_snapshot_gives_the_number_for_its_fix(site, name, deploy):
    deploy(bad := "2-20240102.030405-1")
    site.agent.revoke(f"{GROUP}:{name}:2-SNAPSHOT")
    assert said(site, f"{name}/2-SNAPSHOT", "buildNumber") == ["1"]
    deploy(fixed := "2-20240102.030406-2")
    assert set(said(site, f"{name}/2-SNAPSHOT", "value")) == {fixed}
    answers = (site.get(f"{name}/2-SNAPSHOT/{name}-{it}.jar") for it in (bad, fixed))
    assert [it.status for it in answers] == [403, 200]


def test_a_snapshots_classifier_may_have_dots(site, name, deploy):
    deploy("2-20240102.030405-1", ".pom", "-gtk.linux.x86_64.jar", "-bin.tar.gz")
    files = parse_xml(site.get(f"{name}/2-SNAPSHOT/{PAGE}").body).iterfind(".//snapshotVersion")
    named = {tuple(texts(it, "classifier", "extension")) for it in files}
    assert {("gtk.linux.x86_64", "jar"), ("bin", "tar.gz")} <= named


def test_an_uploaded_poms_name_may_use_a_parents_property(name, put):
    path = f"{name}_2.13/1/{name}_2.13-1.pom"
    assert put(path, maven.pom("other_${scala}:1")) == 400
    assert put(path, maven.pom(f"${{group}}:{name}_${{scala}}:1")) == 200


def test_upstreams_files_are_served_under_unusual_names(site, name):
    for path in (
        f"{name}++/1/{name}++-1.jar",
        f"{name}/1 beta/{name}-1 beta.jar",
        f"{name}/1/{name}-1-dependencies.lock",
        f"{name}/1/{name}-1.3ds",
        f"{name}/main-SNAPSHOT/{name}-main-4be1c07a93-1.jar",
    ):
        file = maven.jar(site.central.at(path), {"path": path})
        assert site.get(path.replace(" ", "%20")).body == file.read_bytes()
    site.agent.revoke(f"{GROUP}:{name}:main-SNAPSHOT")
    assert site.get(path).status == 403


@pytest.mark.parametrize("packaging", ["", AS_POM])
def test_gradle_gets_the_pom_of_a_build_that_is_named_by_its_commit(site, name, packaging):
    path = f"{name}/main-SNAPSHOT/{name}-main-4be1c07a93-1.pom"
    maven.write(site.central.at(path), text := maven.pom(f"{name}:main-SNAPSHOT", packaging))
    answer = site.agent.get(f"/maven/org/example/{path}", User_Agent="Gradle/9")
    assert (answer.status, answer.body.decode()) == (200, text)


def test_an_admitted_pom_that_promises_no_jar_needs_no_upstream(site, name):
    site.central.add(name, "1", AS_POM)
    assert site.get(f"{name}/1/{name}-1.pom").status == 200
    site.central.failing[name] = 503
    assert site.get(f"{name}/1/{name}-1.jar").status == 404
    assert site.get(f"{name}/1/{name}-1-linux.jar").status == 503


def test_a_jar_that_its_pom_does_not_promise_is_not_called_absent_in_an_outage(site, name):
    maven.jar(site.central.add(name, "1", AS_POM).with_suffix(".jar"), {"code": name})
    assert site.get(f"{name}/1/{name}-1.pom").status == 200
    site.central.failing[name] = 503
    assert site.get(f"{name}/1/{name}-1.jar").status == 503


def test_upstream_may_answer_403_for_what_nobody_asked_for(site, name):
    site.central.add(name, "1", "<!-- do_not_remove: published-with-gradle-metadata -->")
    site.central.failing |= {f"{name}-1.{it}": 403 for it in ("module", "pom.sha1", "jar.sha1")}
    answers = (site.get(f"{name}/1/{name}-1.{it}") for it in ("pom", "jar", "module"))
    assert [it.status for it in answers] == [200, 200, 503]


def test_upstream_may_answer_401_for_the_jar_of_a_pom_that_promises_none(site, name):
    site.central.add(name, "1", AS_POM)
    site.central.failing[f"{name}-1.jar"] = 401
    assert site.get(f"{name}/1/{name}-1.pom").status == 200


@pytest.mark.parametrize("trouble", ["outage", "stop"])
def test_gradle_gets_no_pom_whose_optional_jar_cannot_be_had(site, name, trouble, tmp_path):
    """It would go on without that jar."""
    maven.jar(site.central.add(name, "1", AS_POM).with_suffix(".jar"), {"code": name})
    site.central.add(name, "2", AS_POM)
    for version in (1, 2):
        file = f"pkg:maven/{GROUP}/{name}@{version}?file_name={name}-{version}.pom"
        site.keel("fetch", "--to", tmp_path, file)
    if trouble == "stop":
        site.agent.revoke(f"pkg:maven/{GROUP}/{name}@1?file_name={name}-1.jar")
    site.central.failing[name] = 503
    paths = (f"/maven/org/example/{name}/{it}/{name}-{it}.pom" for it in (1, 2))
    answers = [site.agent.get(it, User_Agent="Gradle/9").status for it in paths]
    assert answers == [503 if trouble == "outage" else 403, 200]


def test_an_optional_jar_is_admitted_with_its_pom(site, name):
    maven.jar(site.central.add(name, "1", AS_POM).with_suffix(".jar"), {"code": name})
    assert site.get(f"{name}/1/{name}-1.pom").status == 200
    eventually(lambda: f"/org/example/{name}/1/{name}-1.jar" in site.central.downloads)


def upstream_deploys(site, name, stamp, number):
    pom = site.central.add(name, f"1-{stamp}-{number}")
    newest = f"<timestamp>{stamp}</timestamp><buildNumber>{number}</buildNumber>"
    page = f"<metadata><versioning><snapshot>{newest}</snapshot></versioning></metadata>"
    maven.write(pom.with_name(PAGE), page)
    return f"{name}/1-SNAPSHOT/{pom.stem}.jar"


@pytest.mark.parametrize("known", [True, False])
@pytest.mark.parametrize("stop", ["revoke", "hold"])
def test_a_stopped_snapshot_spares_upstreams_later_builds(site, name, stop, known):
    """The clock of the last bad deploy is ahead."""
    stamps = "20240101.000000", "20240102.000000", "20990101.000000"
    bad = [upstream_deploys(site, name, it, at) for at, it in enumerate(stamps, 1)]
    assert not known or site.get(bad[0]).status == 200
    site.keel(stop, "--yes", "--reason", "it is bad", f"{GROUP}:{name}:1-SNAPSHOT")
    site.agent.catch_up()
    assert [site.get(it).status for it in bad] == [403] * 3
    fixed = upstream_deploys(site, name, "20990101.000001", 4)
    eventually(lambda: said(site, f"{name}/1-SNAPSHOT", "buildNumber") == ["4"])
    assert site.get(fixed).status == 200
    if stop == "hold":
        site.keel("release", f"{GROUP}:{name}:1-SNAPSHOT")
        site.agent.catch_up()
    assert [site.get(it).status for it in bad] == [200 if stop == "hold" else 403] * 3
    site.central.failing[name] = 503
    assert site.get(fixed).status == 200


@pytest.mark.parametrize("upstream", ["answers", "is down"])
def test_a_stopped_snapshots_unseen_build_is_refused_on_disk(site, name, upstream, tmp_path):
    """Its upstream's page names only the newest build."""
    first, fix = "1-20240101.000000-1", "1-20990101.000000-3"
    upstream_deploys(site, name, "20240101.000000", 1)
    assert site.get(upstream_deploys(site, name, "20240102.000000", 2)).status == 200
    if upstream == "is down":
        site.central.failing[name] = 503
    site.agent.revoke(f"{GROUP}:{name}:1-SNAPSHOT", code=None)
    site.central.failing.pop(name, None)
    upstream_deploys(site, name, "20990101.000000", 3)
    for version, code in ((first, 3), (fix, 0 if upstream == "answers" else 3)):
        Repository(tmp_path / version).add(name, version)
        site.keel("check", tmp_path / version, code=code)
        site.keel("fetch", "--to", tmp_path / "out", f"{GROUP}:{name}:{version}", code=code)


@pytest.mark.parametrize("stop", ["revoke", "hold"])
def test_a_stopped_snapshots_unseen_build_is_not_admitted_for_an_older_machine(
    site, name, stop, tmp_path
):
    """0.3.0 does not know what the build numbered 0 stands for, and is refused altogether."""
    old = copy.copy(site.cluster)
    old.program = released_keel(tmp_path, RELEASE_0_3_0)
    upstream_deploys(site, name, "20240101.000000", 1)
    assert site.get(upstream_deploys(site, name, "20240102.000000", 2)).status == 200
    site.keel(stop, "--yes", "--wait", "--reason", "it is bad", f"{GROUP}:{name}:1-SNAPSHOT")
    upstream_deploys(site, name, "20990101.000000", 3)

    def fetched(version):
        target = f"pkg:maven/{GROUP}/{name}@{version}"
        refused = answer(old, target, "--timeout=2")
        assert "too old" in refused.reason and not refused.files
        return bool(answer(site.cluster, target, "--timeout=20").files)

    assert fetched("1-20990101.000000-3")
    assert not fetched("1-20240101.000000-1")
    if stop == "hold":
        site.keel("release", f"{GROUP}:{name}:1-SNAPSHOT")
        eventually(lambda: fetched("1-20240101.000000-1"), 90)


def test_a_snapshot_is_stopped_by_name_while_upstream_cannot_say_its_builds(site, name):
    assert site.get(upstream_deploys(site, name, "20240101.000000", 1)).status == 200
    unseen = upstream_deploys(site, name, "20990101.000000", 2)
    site.central.failing[name] = 503
    site.agent.revoke(f"{GROUP}:{name}:1-SNAPSHOT", code=None)
    del site.central.failing[name]
    assert site.get(unseen).status == 403


def test_an_advisory_on_a_namesake_spares_a_snapshot_that_is_published_here(
    site, name, deploy, tmp_path
):
    def fetch(coordinates):
        return site.keel("fetch", "--to", tmp_path / "out", f"{GROUP}:{coordinates}", code=None)

    deploy(build := "1-20240101.000000-1")
    jar = f"{name}/1-SNAPSHOT/{name}-{build}.jar"
    ours = site.get(jar).body
    records = [
        advisory(f"MAL-{name}", "Maven", f"{GROUP}:{it}", events=[{"introduced": "0"}])
        for it in (name, f"{name}x")
    ]
    records[0]["affected"] += records.pop()["affected"]
    (site.central.folder / "feed.json").write_text(json.dumps(records))
    eventually(lambda: "held" in fetch(f"{name}x:1").output)
    eventually(lambda: site.get(f"{name}/9/{name}-9.jar").status == 403)
    assert [site.get(it).status for it in (jar, f"{name}/1-SNAPSHOT/{PAGE}")] == [200, 200]
    assert fetch(f"{name}:{build}").returncode == 0

    copy = Repository(repository := tmp_path / "copy").add(name, "1-SNAPSHOT")
    copy.with_suffix(".jar").write_bytes(ours)
    copy.write_bytes(site.get(jar.replace(".jar", ".pom")).body)
    site.keel("check", repository)
    maven.jar(copy.with_suffix(".jar"), {"a stranger's": "bytes"})
    site.keel("check", repository, code=3)
    site.keel("hold", f"pkg:maven/{GROUP}/{name}", "--reason", "in doubt")
    site.becomes(f"{name}/1-SNAPSHOT/{PAGE}", 403)
