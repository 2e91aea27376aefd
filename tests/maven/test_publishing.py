"""Publishing and importing Maven artifacts, and what their revocation reaches."""

import base64
import hashlib
import shutil
import tomllib

import pytest

from keelmirror.ecosystems.documents import parse_xml
from keelmirror.ecosystems.maven.pom import texts
from tests.support import maven
from tests.support.maven import GROUP, Repository


@pytest.fixture
def own(tmp_path):
    return Repository(tmp_path / "own")


def names(published):
    return sorted(it["filename"] for it in published["files"])


def listed(answer, path="versions/version"):
    assert answer.status == 200, answer
    return texts(parse_xml(answer.body), f"versioning/{path}")


def test_a_pom_is_published_with_the_files_beside_it(site, own, name, tmp_path):
    for version in ("1.0", "1.0-rc1", "1.0.1", "1.10"):
        shutil.copytree(own.add(name, version).parent, tmp_path / "flat", dirs_exist_ok=True)
    stem = tmp_path / "flat" / f"{name}-1.0"
    more = ["-bin.zip", "-sources.jar", ".jar.asc", ".module"]
    for end in more:
        maven.jar(stem.with_name(stem.name + end), {"end": end + name})
    wanted = sorted(stem.name + it for it in (*more, ".jar", ".pom"))
    assert names(site.cluster.publish(f"{stem}.pom")) == wanted
    site.agent.publish(tmp_path / "flat")
    for filename in wanted:
        data = (stem.parent / filename).read_bytes()
        assert site.get(f"{name}/1.0/{filename}").body == data
        for algorithm in ("md5", "sha1", "sha256", "sha512"):
            said = site.get(f"{name}/1.0/{filename}.{algorithm}").body.decode()
            assert said == hashlib.new(algorithm, data).hexdigest()
    assert site.get(f"{name}/1.0/{name}-1.0-javadoc.jar").status == 404
    metadata = site.get(f"{name}/maven-metadata.xml")
    assert listed(metadata) == ["1.0-rc1", "1.0", "1.0.1", "1.10"]
    said = site.get(f"{name}/maven-metadata.xml.sha1").body.decode()
    assert said == hashlib.sha1(metadata.body).hexdigest()

    site.agent.revoke(f"{GROUP}:{name}:1.10", reason="a backdoor")
    assert listed(site.get(f"{name}/maven-metadata.xml"), "release") == ["1.0.1"]
    for end in ("pom", "jar", "jar.sha1"):
        answer = site.get(f"{name}/1.10/{name}-1.10.{end}")
        assert answer.status == 403 and f"{name}@1.10" in answer.reason
        assert "a backdoor" in answer.reason
    assert not [path for path in site.central.hits if name in path]


@pytest.mark.parametrize(
    ("file", "text", "cause"),
    [
        ("pom", "<html/>", "no POM"),
        ("pom", maven.pom("other:1.0.0"), "name it other-1.0.0.pom"),
        ("pom", "<project><artifactId>a</artifactId></project>", "lacks its groupId"),
        ("jar", "half a jar", "damaged"),
        ("jar.sha1", "0" * 40, "does not match"),
    ],
)
def test_a_bad_file_keeps_its_release_from_being_published(site, own, name, file, text, cause):
    pom = own.add(name)
    for checksum in pom.parent.glob("*.sha1"):
        checksum.unlink()
    pom.with_suffix(f".{file}").write_text(text)
    said = site.keel("publish", pom, code=1).stderr
    assert cause in said and "nothing was published" in said


def test_shared_files_carry_no_revocation_to_other_releases(site, own, name, tmp_path):
    empty, code = {"META-INF/LICENSE": name}, {"Code.class": name}
    for version in ("1", "2"):
        pom = own.add(name, version, files=empty)
        maven.with_checksum(pom, maven.pom(f"{name}:${{revision}}"))
        own.add(f"{name}-code", version, files=code)
    site.agent.publish(own.folder)
    site.agent.revoke(f"{GROUP}:{name}:1", f"{GROUP}:{name}-code:1")
    assert site.get(f"{name}/1/{name}-1.jar").status == 403
    assert site.get(f"{name}-code/2/{name}-code-2.jar").status == 403  # the same code
    site.agent.publish(own.add(f"{name}-later", files=empty))
    site.keel("fetch", "--to", tmp_path / "got", f"{GROUP}:{name}:2")
    site.keel("check", own.at(name, "2"))
    assert len(list((tmp_path / "got").iterdir())) == 2

    digest = hashlib.sha256((own.at(name, "2") / f"{name}-2.jar").read_bytes()).hexdigest()
    site.agent.revoke(f"sha256:{digest}")
    assert site.get(f"{name}/2/{name}-2.jar").status == 403
    assert site.get(f"{name}-later/1.0.0/{name}-later-1.0.0.jar").status == 403
    site.keel("check", own.at(name, "2"), code=3)


def test_a_repositorys_folder_is_imported_with_its_snapshots(site, own, name):
    builds = [f"2-20240102.030405-{number}" for number in (9, 10)]
    own.add(name, "1")
    for build in builds:
        pom = own.add(name, build)
    (pom.parent / "_remote.repositories").write_text("")
    (pom.parent / f"{name}-{builds[1]}-x.jar.lastUpdated").write_text("")
    maven.jar(pom.parent / f"{name}-{builds[0]}-tests.jar", {"Test.class": name})
    assert site.keel("import", "--json", own.folder).json["imported"] == 7
    assert site.keel("import", "--json", own.folder).json["present"] == 7
    assert "import its folder" in site.keel("import", f"maven={site.central.url}", code=2).stderr
    site.agent.catch_up()
    assert listed(site.get(f"{name}/maven-metadata.xml")) == ["1", "2-SNAPSHOT"]
    path, values = f"{name}/2-SNAPSHOT/maven-metadata.xml", "snapshotVersions/*/value"
    assert listed(site.get(path), "snapshot/*") == ["20240102.030405", "10"]
    assert sorted(listed(site.get(path), values)) == [builds[1], builds[1], builds[0]]

    snapshot = f"pkg:maven/{GROUP}/{name}@2-SNAPSHOT"
    site.keel("hold", "--reason", "in doubt", snapshot)
    assert "in doubt" in site.becomes(f"{name}/2-SNAPSHOT/{name}-{builds[1]}.pom", 403).reason
    assert listed(site.get(path), "snapshot/buildNumber") == ["10"]  # for the next deploy
    site.keel("release", "--reason", "cleared", snapshot)
    site.agent.revoke(f"{GROUP}:{name}:{builds[1]}")
    assert set(listed(site.get(path), values)) == {builds[0]}
    site.agent.revoke(snapshot)
    assert site.get(f"{name}/2-SNAPSHOT/{name}-{builds[0]}.jar").status == 403
    assert listed(site.get(f"{name}/maven-metadata.xml")) == ["1"]


def test_an_upload_needs_a_token_for_its_group_and_a_pom_of_its_own(site, own, name):
    options = "--scope=publish", "--prefix=maven/org.example", f"--dir={site.cluster.folder}"
    site.keel("token", "issue", name, *options, "--out", issued := own.folder / "issued.toml")
    token = tomllib.loads(issued.read_text())["token"]
    login = base64.b64encode(f"any:{token}".encode()).decode()

    def put(group, body, **headers):
        path = f"/maven/{group}/{name}/1/{name}-1.pom"
        return site.agent.request("PUT", path, body, **headers).status

    ours, theirs = maven.pom(f"{name}:1"), maven.pom(f"org.other:{name}:1")
    assert put("org/example", ours) == 401
    assert put("org/other", theirs, Authorization=f"Basic {login}") == 403
    assert put("org/example", theirs, Authorization=f"Basic {login}") == 400
    assert put("org/example", ours, Authorization=f"Basic {login}") == 200
    assert site.get(f"{name}/1/{name}-1.pom").body == ours.encode()


def test_the_prefixes_of_a_groups_plugins_are_those_last_deployed(site, name):
    path, login = f"/maven/org/{name}/maven-metadata.xml", site.cluster.admin_config.token
    assert site.agent.get(path).status == 404
    for prefix in ("first", "second"):
        text = f"<metadata><plugins><plugin><prefix>{prefix}</prefix></plugin></plugins></metadata>"
        assert site.agent.request("PUT", path, text, Authorization=f"Bearer {login}").status == 200
        assert site.agent.get(path).body == text.encode()
