"""A stop refuses only the builds of Maven and Gradle that take the stopped file."""

import shutil
from hashlib import sha256

import pytest

from tests.support import maven
from tests.support.cluster import running_cluster
from tests.support.maven import GROUP, Repository, needing, write
from tests.support.paths import REASON, Trial

pytestmark = pytest.mark.xdist_group("jvm-unused")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Repository(tmp_path_factory.mktemp("central")).with_plugins().served() as central:
        options = {"mirrors": 1, "workers": 1, "upstream": f"maven={central.url}"}
        with running_cluster(tmp_path_factory.mktemp("keel"), **options) as cluster:
            yield cluster, central


@pytest.fixture
def trial(site, tmp_path):
    trial = Trial(site[0], tmp_path / "machine", "maven")
    trial.central, trial.lib = site[1], "lib" + "".join(filter(str.isalnum, trial.name))
    with trial.stack:
        yield trial


def compiled(trial, more, uses, *goals):
    """The result, and whether it compiled against those libraries."""
    shutil.rmtree(trial.project / "target", ignore_errors=True)
    maven.maven_project(trial.project, more, uses)
    result = trial.run("mvn", "-B", "compiler:compile", *goals, code=None)
    return result, (trial.project / "target/classes/App.class").exists()


def revoke_jar(trial, pom):
    digest = sha256(pom.with_suffix(".jar").read_bytes()).hexdigest()
    trial.cluster.revoke(f"sha256:{digest}", reason=REASON, code=None)


@pytest.mark.parametrize("named_by", ["the project", "a library", "the settings"])
def test_maven_is_refused_only_what_it_takes_from_a_file_repository(trial, named_by):
    folder, lib = Repository(trial.dist), trial.lib
    trial.central.add(lib, "0")  # so that a hold by name finds the project
    trial.keel("fetch", "--to", trial.folder, f"{GROUP}:{lib}:0")
    bad, _ = folder.add(lib, "1"), folder.add(lib, "2")
    is_mirror = named_by == "the settings"
    maven.equip(trial, folder.with_plugins().folder.as_uri() if is_mirror else trial.central.url)
    where = "" if is_mirror else maven.taking_from(trial.dist.as_uri())

    def build(version):
        more = needing(f"{lib}:{version}") + where
        if named_by == "a library":
            trial.central.add(f"{lib}top", version, more)
            more = needing(f"{lib}top:{version}")
        return compiled(trial, more, [lib])

    assert build("1")[1]

    def expect(version, works):
        result, built = build(version)
        assert (built, not result.returncode) == (works, works), result.output
        assert works or REASON in result.output, result.output

    trial.keel("hold", "--reason", REASON, f"{GROUP}:{lib}:1", code=None)
    expect("2", works=True)
    expect("1", works=False)
    trial.keel("release", f"{GROUP}:{lib}:1")
    expect("1", works=True)
    revoke_jar(trial, bad)
    expect("1", works=False)
    expect("2", works=True)


def test_a_blocked_file_does_not_outlast_its_build(trial):
    """The folder's copy has other bytes than upstream's."""
    maven.equip(trial, trial.central.url)
    trial.central.add(lib := trial.lib, "1")
    revoke_jar(trial, Repository(trial.dist).add(lib, "1", files={"planted": lib}))
    where = maven.taking_from(trial.dist.as_uri())
    assert compiled(trial, where, [])[1]
    result, built = compiled(trial, where, [], "dependency:purge-local-repository")
    assert not built and result.returncode == 3
    assert compiled(trial, needing(f"{lib}:1"), [lib])[1]


def test_gradle_is_refused_only_what_it_takes_from_a_flat_folder(trial):
    maven.equip(trial, trial.central.url)
    poms = [Repository(trial.dist).add(trial.lib, it) for it in "12"]
    for pom in poms:
        shutil.copy(pom.with_suffix(".jar"), write(trial.project / f"libs/{pom.stem}.jar", ""))
    # The task declares no input, so only its resolution shows the jar.
    task = "tasks.register('copied') { doLast { configurations.runtimeClasspath.each { jar ->"
    task += " file('copy').bytes = jar.bytes } } }"

    def build(version, *words, code):
        needed = [f"'{GROUP}:{trial.lib}:{version}'"]
        maven.gradle_project(trial.project, needed, "flatDir { dirs 'libs' }", task)
        return trial.run("gradle", *words, code=code).output

    build(1, "gather", "--configuration-cache", code=0)
    revoke_jar(trial, poms[0])
    assert REASON in build(1, "gather", "--configuration-cache", code=1)
    assert REASON in build(1, "copied", code=1) and not (trial.project / "copy").exists()
    build(2, "gather", "copied", code=0)


def test_a_version_that_lost_has_its_dependencies_once_its_hold_ends(trial):
    maven.equip(trial, (central := trial.central).url)
    lib = trial.lib
    central.add(f"{lib}below", "1")
    central.add(lib, "1", needing(f"{lib}below:1"))
    central.add(lib, "2")
    central.add(f"{lib}top", "1", needing(f"{lib}:1"))
    trial.keel("fetch", "--to", trial.dist, f"{GROUP}:{lib}:1")
    trial.keel("hold", "--reason", REASON, f"{GROUP}:{lib}:1")
    result, built = compiled(trial, needing(f"{lib}:2", f"{lib}top:1"), [lib])
    assert built and result.returncode == 0, result.output
    trial.keel("release", f"{GROUP}:{lib}:1")
    assert compiled(trial, needing(f"{lib}top:1"), [lib, f"{lib}below"])[1]


def test_maven_takes_no_jar_without_the_dependencies_in_its_stopped_pom(trial):
    maven.equip(trial, (central := trial.central).url)
    central.add(lib := trial.lib, "1")
    central.add(f"{lib}top", "1", needing(f"{lib}:1"))
    trial.keel("fetch", "--to", trial.dist, f"{GROUP}:{lib}:1")
    trial.keel("hold", "--reason", REASON, f"pkg:maven/{GROUP}/{lib}@1?file_name={lib}-1.pom")
    result, built = compiled(trial, needing(f"{lib}top:1"), [lib])
    assert not built and REASON in result.output
