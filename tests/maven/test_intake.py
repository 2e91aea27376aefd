"""Taking Maven artifacts from an upstream, whose pages list no files."""

import json
import os
import shutil

from keelmirror.ecosystems.documents import parse_xml
from keelmirror.ecosystems.maven.pom import texts
from tests.support import maven
from tests.support.cluster import eventually, running_cluster
from tests.support.maven import GROUP, Repository
from tests.support.upstream import advisory

MARK = "<!-- do_not_remove: published-with-gradle-metadata -->"


def versions(site, name):
    return texts(parse_xml(site.get(f"{name}/maven-metadata.xml").body), ".//versions/version")


def test_files_are_admitted_by_their_address(site, name, tmp_path):
    pom = site.central.add(name, "1.0", MARK, listed=False)
    pom.with_suffix(".module").write_text('{"formatVersion": "1.1"}')
    native = maven.jar(pom.with_name(f"{name}-1.0-linux.jar"), {"lib.so": name})
    assert site.get(f"{name}/1.0/{pom.name}").body == pom.read_bytes()
    site.keel("fetch", "--to", tmp_path, f"{GROUP}:{name}:1.0")
    assert sorted(it.suffix for it in tmp_path.iterdir()) == [".jar", ".module", ".pom"]
    assert site.get(f"{name}/1.0/{native.name}").body == native.read_bytes()
    for lacking in (f"1.0/{name}-1.0-mac.jar", f"1.0.0/{name}-1.0.0.pom"):
        assert site.get(f"{name}/{lacking}").status == 404


def test_wrong_bytes_and_error_pages_are_not_admitted(site, name):
    wrong, unhashed = site.central.add(name, "1"), site.central.add(name, "2")
    wrong.write_text(wrong.read_text() + "\n")
    for file in (unhashed, unhashed.with_suffix(".jar")):
        os.unlink(f"{file}.sha1")
        file.write_text("<html>Log in first</html>")
    for path in (f"1/{name}-1.pom", f"2/{name}-2.pom", f"2/{name}-2.jar"):
        assert site.get(f"{name}/{path}").status == 503


def test_a_version_that_the_page_leaves_out_is_held_only_once_it_is_gone(site, name):
    site.central.add(name, "1")
    unlisted = site.central.add(name, "2", listed=False)
    pageless = site.central.add(f"{name}x", "1", listed=False)
    paths = [f"{name}/2/{unlisted.name}", f"{name}x/1/{pageless.name}"]
    assert [site.get(it).status for it in paths] == [200, 200]
    hits = site.central.hits
    pages = [f"/org/example/{it}/maven-metadata.xml" for it in (name, f"{name}x")]
    eventually(lambda: min(hits[it] for it in pages) > 4, 120)
    assert [site.get(it).status for it in paths] == [200, 200]
    assert versions(site, f"{name}x") == ["1"]
    assert site.get(f"{name}x/2/{name}x-2.pom").status == 404
    for pom, path in zip((unlisted, pageless), paths, strict=True):
        moved = pom.parent.rename(pom.parent.with_name("moved"))
        assert "removed upstream" in site.becomes(path, 403).reason
        moved.rename(pom.parent)
        site.becomes(path, 200)


def test_a_feed_holds_a_range_by_mavens_order_and_the_copies_of_its_jars(site, name, tmp_path):
    order = ["1.9", "2.0-alpha1", "2.0-rc1", "2.0", "2.0-sp1", "2.0.1", "2.10"]
    poms = [site.central.add(name, it) for it in order]
    assert versions(site, name) == sorted(order)  # as upstream has them
    events = [{"introduced": "2.0-beta"}, {"fixed": "2.0.1"}]
    record = advisory(f"MAL-{name}", "Maven", f"{GROUP}:{name}", events=events)
    maven.write(tmp_path / "feed", json.dumps([record])).replace(site.central.folder / "feed.json")
    eventually(lambda: versions(site, name) == sorted([*order[:2], *order[5:]]), 120)
    assert f"MAL-{name}" in site.get(f"{name}/2.0/{name}-2.0.jar").reason
    copy = shutil.copy(poms[3].with_suffix(".jar"), tmp_path / "renamed.jar")
    eventually(lambda: site.keel("check", copy, code=None).returncode == 3, 120)


def test_metadata_of_snapshots_and_groups_is_upstreams_unless_it_is_stopped(site, name):
    builds = [f"1-20240102.030405-{number}" for number in (1, 2, 3)]
    (folder,) = {site.central.add(name, it).parent for it in builds}
    path = f"{name}/1-SNAPSHOT/maven-metadata.xml"

    def newest(number):
        stamp = f"<timestamp>20240102.030405</timestamp><buildNumber>{number}</buildNumber>"
        text = f"<metadata><versioning><snapshot>{stamp}</snapshot></versioning></metadata>"
        return maven.write(folder / "maven-metadata.xml", text).read_bytes()

    assert versions(site, name) == ["1-SNAPSHOT"]
    for number in (1, 2):
        assert newest(number) == site.get(path).body
        assert site.get(f"{name}/1-SNAPSHOT/{name}-{builds[number - 1]}.jar").status == 200
    site.agent.revoke(f"{GROUP}:{name}:{builds[1]}")
    assert texts(parse_xml(site.get(path).body), ".//buildNumber") == ["1"]
    site.agent.revoke(f"{GROUP}:{name}:1-SNAPSHOT")
    for build in builds:
        assert site.get(f"{name}/1-SNAPSHOT/{name}-{build}.jar").status == 403

    plugins = "<metadata><plugins><plugin><prefix>p</prefix></plugin></plugins></metadata>"
    maven.write(site.central.at(f"{name}group") / "maven-metadata.xml", plugins)
    assert site.get(f"{name}group/maven-metadata.xml").body == plugins.encode()


def test_upstream_hears_of_no_reserved_name(site, name):
    site.central.add(name, group="com.corp.tools")
    folder = f"com/corp/tools/{name}"
    for path in (f"1.0.0/{name}-1.0.0.pom", "maven-metadata.xml", "1-SNAPSHOT/maven-metadata.xml"):
        assert site.agent.get(f"/maven/{folder}/{path}").status == 404
        # At a repository that nothing names, any part of the path may be the group's first.
        url = f"http://127.0.0.1:1/repository/releases/{folder}/{path}"
        assert site.agent.get(url, Keel_Installer="1").status == 404
    assert not [path for path in site.central.hits if name in path]


def test_another_repositorys_namesake_is_refused_and_its_copy_is_not(site, name, tmp_path):
    site.central.add(name, "1"), site.central.add(name, "2")
    other = Repository(tmp_path / "other")
    shutil.copytree(site.central.at(name), other.at(name))
    other.add(name, "2", files={"Private.class": ""})
    with other.served():

        def status(version):
            path = f"{name}/{version}/{name}-{version}.jar"
            assert site.get(path).status == 200
            return site.agent.get(f"{other.url}/org/example/{path}", Keel_Installer="1").status

        assert (status("1"), status("2")) == (200, 403)
    assert not other.hits[f"/org/example/{name}/1/{name}-1.jar"]  # its checksum was enough


def test_a_project_comes_from_the_first_upstream_that_has_any_version(tmp_path):
    team, central = Repository(tmp_path / "team"), Repository(tmp_path / "central")
    team.add("shared", "1"), central.add("shared", "2"), central.add("public", "1")
    with team.served(), central.served():
        upstreams = [f"maven:team={team.url}", f"maven={central.url}"]
        with running_cluster(tmp_path, upstream=upstreams, mirrors=1, workers=1) as cluster:
            for target, code in (("shared:2", 5), ("shared:1", 0), ("public:1", 0)):
                cluster.keel("fetch", "--to", tmp_path / "got", f"{GROUP}:{target}", code=code)
    assert not [path for path in central.hits if "shared" in path]


def test_a_pom_that_is_asked_for_brings_what_maven_will_need_next(site, name):
    central, as_pom = site.central, "<packaging>pom</packaging>"
    for each in ("deep", "near", "test", "optional", "excluded", "old"):
        central.add(f"{name}{each}", "1")
    central.add(f"{name}old", "2")
    central.add(f"{name}bom", "1", as_pom + maven.managing(f"{name}deep:1"))
    central.add(f"{name}parent", "1", as_pom + maven.managing(maven.importing(f"{name}bom:1")))
    needs = maven.needing(f"{name}deep", f"{name}excluded:1", f"{name}old:1")
    central.add(f"{name}near", "1", maven.element("parent", f"{name}parent:1") + needs)
    without = f"<exclusions>{maven.element('exclusion', f'{name}excluded')}</exclusions>"
    needs = maven.needing(
        maven.element("dependency", f"{name}near:1", without),
        maven.element("dependency", f"{name}test:1", "<scope>test</scope>"),
        maven.element("dependency", f"{name}optional:1", "<optional>true</optional>"),
        f"{name}old:2",
    )
    assert site.get(f"{name}/1/{central.add(name, '1', needs).name}").status == 200

    def fetched(kind):
        files = (it.rpartition("/")[2] for it in list(central.downloads))
        return {it[len(name) : -4] for it in files if it.startswith(name) and it.endswith(kind)}

    eventually(lambda: len(fetched(".jar")) >= 4, 120)
    assert fetched(".jar") == {"-1", "near-1", "deep-1", "old-2"}
    assert fetched(".pom") == fetched(".jar") | {"parent-1", "bom-1", "old-1"}
