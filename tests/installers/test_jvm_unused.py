"""A stop refuses only the builds of Maven and Gradle that take the stopped file."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from hashlib import sha256

import pytest

from tests.support import maven
from tests.support.cluster import eventually, running_cluster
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
    trial.allow_unknown_files()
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
    assert REASON in build(1, "gather", "--configuration-cache", code=3)
    assert REASON in build(1, "copied", code=3) and not (trial.project / "copy").exists()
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


@contextmanager
def paused_build(trial, folder):
    """A Maven that waits in its first compiler until the block ends. Gives its future result."""
    begun, free = folder / "begun", folder / "free"
    javac = f"#!/bin/sh\ntouch {begun}\nuntil [ -e {free} ]; do sleep 0.1; done\n"
    options = "-Dmaven.compiler.fork", f"-Dmaven.compiler.executable={write(folder / 'cc', javac)}"
    with ThreadPoolExecutor() as threads:
        words = "mvn", "-B", "compiler:compile", *options
        build = threads.submit(trial.run, *words, cwd=folder, code=None, timeout=600)
        try:
            eventually(lambda: begun.exists() or build.done(), 300)
            assert begun.exists(), build.result().output
            yield build
        finally:
            free.touch()


def two_modules(folder, first, second):
    for name, more in (("first", first), ("second", second)):
        write(folder / name / "pom.xml", maven.pom(f"{name}:1", maven.building() + more))
        write(folder / name / "src/main/java/App.java", "class App {}")
    modules = "<modules><module>first</module><module>second</module></modules>"
    more = f"<packaging>pom</packaging>{modules}{maven.building()}"
    write(folder / "pom.xml", maven.pom("all:1", more))
    return folder


def test_a_build_fails_if_a_hold_ends_between_a_pom_and_its_jar(trial):
    maven.equip(trial, (central := trial.central).url)
    lib = trial.lib
    central.add(f"{lib}below", "1")
    central.add(lib, "1", needing(f"{lib}below:1"))
    central.add(lib, "2")
    central.add(f"{lib}top", "1", needing(f"{lib}:1"))
    trial.keel("fetch", "--to", trial.dist, f"{GROUP}:{lib}:1")
    trial.keel("hold", "--reason", REASON, f"{GROUP}:{lib}:1")
    two_modules(trial.dist, needing(f"{lib}:2", f"{lib}top:1"), needing(f"{lib}top:1"))
    with paused_build(trial, trial.dist) as build:
        trial.keel("release", f"{GROUP}:{lib}:1")
        assert compiled(trial, needing(f"{lib}top:1"), [lib, f"{lib}below"])[1]
    assert (result := build.result()).returncode and "build again" in result.output, result.output


def test_a_block_lasts_while_other_builds_end_and_the_cache_is_pruned(trial):
    maven.equip(trial, trial.central.url)
    revoke_jar(trial, Repository(trial.dist).add(trial.lib, "1"))
    where = maven.taking_from(trial.dist.as_uri())
    project = two_modules(trial.folder / "both", where, where + needing(f"{trial.lib}:1"))
    with paused_build(trial, project) as build:
        assert compiled(trial, where, [])[1] and compiled(trial, "", [])[1]
        trial.keel("cache", "prune", "--to", "0")
    assert (result := build.result()).returncode and REASON in result.output, result.output
    assert not (project / "second/target/classes").exists()


def test_a_revoked_jar_in_one_builds_folder_does_not_stop_its_namesake(trial):
    maven.equip(trial, trial.central.url)
    trial.central.add(lib := trial.lib, "1")
    revoke_jar(trial, Repository(trial.dist).add(lib, "1", files={"planted": lib}))
    maven.maven_project(other := trial.folder / "other", maven.taking_from(trial.dist.as_uri()))
    with paused_build(trial, other):
        result, built = compiled(trial, needing(f"{lib}:1"), [lib])
    assert built and not result.returncode, result.output
