"""A Maven repository or a Go proxy that is a folder gives only the catalog's files, or builds."""

import shutil

import pytest

from tests.support import golang, maven
from tests.support.cluster import running_cluster
from tests.support.maven import GROUP, Repository, needing, write
from tests.support.paths import REASON, Trial

UNLISTED = "the catalog has no such file"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp
    with (
        golang.Proxy(folder("modules")).served() as modules,
        Repository(folder("central")).with_plugins().served() as central,
    ):
        upstreams = {"golang": modules, "maven": central}
        named = [f"{name}={it.url}" for name, it in upstreams.items()]
        with running_cluster(folder("keel"), mirrors=1, workers=1, upstream=named) as cluster:
            yield cluster, upstreams


def machine(site, folder, ecosystem, kit):
    trial = Trial(site[0], folder, ecosystem)
    trial.upstream = site[1][ecosystem]
    with trial.stack:
        kit.equip(trial, trial.upstream.url)
        yield trial


@pytest.fixture
def go(site, tmp_path):
    yield from machine(site, tmp_path, "golang", golang)


@pytest.fixture
def java(site, tmp_path):
    yield from machine(site, tmp_path, "maven", maven)


def build(trial, installer, name, version, *options, code=0):
    """With that release from the folder `trial.dist`."""
    url = trial.dist.as_uri()
    if installer == "mvn":
        more = needing(f"{name}:{version}") + maven.taking_from(url)
        maven.maven_project(trial.project, more, [name])
        command, made = ("mvn", "-B", "compile"), trial.project / "target/classes"
    else:
        needed = [f"'{GROUP}:{name}:{version}'"]
        maven.gradle_project(trial.project, needed, f"maven {{ url = '{url}' }}")
        command, made = ("gradle", "gather"), trial.project / "out"
    shutil.rmtree(made, ignore_errors=True)
    said = trial.keel("run", *options, "--", *command, code=code).output
    assert any(made.glob("*")) == (code == 0), said
    return said


@pytest.mark.parametrize("installer", ["mvn", "gradle"])
def test_a_folders_jar_needs_the_catalogs_bytes_or_the_option(java, installer):
    name, folder = java.name, Repository(java.dist)
    for repository in (folder, java.upstream):
        repository.add(name, "1")
    build(java, installer, name, "1")

    folder.add(name, "2")
    assert UNLISTED in build(java, installer, name, "2", code=5)
    build(java, installer, name, "2", "--allow-unknown-files")
    assert UNLISTED in build(java, installer, name, "2", code=5)

    java.upstream.add(name, "3", files={"stranger": ""})
    folder.add(name, "3")
    assert UNLISTED in build(java, installer, name, "3", code=5)
    java.cluster.revoke(f"{GROUP}:{name}:1", reason=REASON)
    assert REASON in build(java, installer, name, "1", "--allow-unknown-files", code=3)


def test_an_imported_folder_needs_no_option(java):
    Repository(java.dist).add(java.name, "1")
    java.cluster.keel("import", java.dist)
    for installer in ("mvn", "gradle"):
        build(java, installer, java.name, "1")


@pytest.mark.parametrize("publisher", ["mvn", "gradle"])
def test_what_a_build_has_published_to_a_folder_needs_no_option(java, publisher):
    name, url, library = java.name, java.dist.as_uri(), java.folder / "library"
    write(library / f"src/main/java/lib/{name}.java", f"package lib; public class {name} {{}}")
    if publisher == "mvn":
        where = f"<repository><id>own</id><url>{url}</url></repository>"
        more = f"{maven.building()}<distributionManagement>{where}</distributionManagement>"
        write(library / "pom.xml", maven.pom(f"{name}:1-SNAPSHOT", more))
        java.run("mvn", "-B", "deploy", "-Dmaven.install.skip", cwd=library)
    else:
        publishing = f"""
          apply plugin: 'maven-publish'; group = '{GROUP}'; version = '1-SNAPSHOT'
          tasks.compileJava.options.release = 17
          publishing {{
            publications {{ library(MavenPublication) {{ from components.java }} }}
            repositories {{ maven {{ url = '{url}' }} }}
          }}"""
        maven.gradle_project(library, [], more=publishing)
        write(library / "settings.gradle", f"rootProject.name = '{name}'")
        java.run("gradle", "publish", cwd=library)
    for installer in ("mvn", "gradle"):
        build(java, installer, name, "1-SNAPSHOT")


def test_a_folders_module_needs_the_catalogs_bytes_or_the_option(go):
    lib, folder = f"{golang.HOST}/{go.name}", golang.Proxy(go.dist)

    def run(version, *options, program="go", code=0, more=""):
        script = f"GONOSUMDB=* GOPROXY={go.dist.as_uri()} {more} {program} run {lib}/cmd/say@"
        said = go.keel("run", *options, "--", "sh", "-c", script + version, code=code).output
        assert (f"{version}>" in said) == (code == 0), said
        return said

    go.upstream.add(lib, "v1.0.0")
    shutil.copytree(go.upstream.at(lib), folder.at(lib))
    run("v1.0.0")
    folder.add(lib, "v1.1.0")
    for program in ("go", f"{go.folder}/bin/go"):
        assert UNLISTED in run("v1.1.0", program=program, code=5)
    run("v1.1.0", "--allow-unknown-files")
    folder.add(lib, "v1.2.0")
    run("v1.2.0", more=f"GOPRIVATE={lib} GONOPROXY=none")
    folder.add(lib := f"{lib}own", "v1.3.0")
    assert UNLISTED in run("v1.3.0", code=5)
    go.cluster.publish(folder.at(lib) / "v1.3.0.zip")
    run("v1.3.0")
