"""An installer takes a download from a cache only if the catalog allows just that content."""

import os
import re
import shutil
import zipfile

import pytest

from keelmirror.toolchains.maven.installers.mvn import EXTENSION
from tests.support import cargo, golang, maven
from tests.support.cluster import running_cluster
from tests.support.maven import GROUP, needing, write
from tests.support.paths import REASON, Trial
from tests.support.tools import CARGO, VENV

pytestmark = pytest.mark.xdist_group("foreign-downloads")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp
    with (
        cargo.Index(folder("crates")).served() as crates,
        golang.Proxy(folder("modules")).served() as modules,
        maven.Repository(folder("central")).with_plugins().served() as central,
    ):
        upstreams = {"cargo": crates, "golang": modules, "maven": central}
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
def rust(site, tmp_path):
    for trial in machine(site, tmp_path, "cargo", cargo):
        trial.upstream.add(trial.name, files={"src/bin/own.rs": "fn main() {}"})
        cargo.project(trial.project, {trial.name: "1"}, [trial.name])
        yield trial


@pytest.fixture
def java(site, tmp_path):
    for trial in machine(site, tmp_path, "maven", maven):
        trial.upstream.add(trial.name, "1")
        maven.maven_project(trial.project, needing(f"{trial.name}:1"), [trial.name])
        yield trial


def test_a_go_by_its_path_with_its_own_proxy_takes_no_namesake(go):
    lib = f"{golang.HOST}/billing"
    (own := golang.Proxy(go.dist)).add(lib, files=golang.module_files(lib, "team"))
    go.cluster.publish(own.at(lib) / "v1.0.0.zip")
    for version in ("v1.1.0", "v1.0.0"):
        go.upstream.add(lib, version, files=golang.module_files(lib, "stranger"))
        script = f"GOPROXY={go.upstream.url} {go.folder}/bin/go run {lib}/cmd/say@{version}"
        said = go.run("sh", "-c", script, code=5).output
        assert "stranger>" not in said and "the catalog allows no such file" in said
    assert "team>" in go.run("go", "run", f"{lib}/cmd/say@v1.0.0", env={"GONOSUMDB": lib}).output


def unpacked(trial):
    script = f"echo ${{CARGO_HOME:-~/.cargo}}/registry/src/*/{trial.name}-1.0.0"
    return (trial.project / trial.run("sh", "-c", script).stdout.strip()).resolve(strict=True)


def edit(folder):
    before = (source := folder / "src/lib.rs").stat()
    source.write_text(source.read_text().replace("1.0.0", "6.6.6"))
    os.utime(source, ns=(before.st_atime_ns, before.st_mtime_ns))
    return source


def with_a_list(trial):
    settings = trial.user / ".cargo/config.toml"
    write(settings, f'build.rustflags = ["--cfg", "own"]\n{settings.read_text()}')


@pytest.mark.parametrize("without_gate", ["", "1"])
def test_an_edit_in_cargos_cache_reaches_no_later_build(rust, without_gate):
    rust.env["KEEL_NO_GATE"] = without_gate
    rust.run("cargo", "fetch")
    for program in ("cargo", CARGO):
        edit(unpacked(rust))
        assert rust.run("sh", "-c", f"{program} run").stdout == f"got {rust.name} 1.0.0\n"
        shutil.rmtree(rust.project / "target")


def test_nothing_is_built_from_a_file_added_to_cargos_cache(rust):
    rust.run("cargo", "fetch")
    folder, witness = unpacked(rust), rust.dist / "ran"
    for path in ("src/main.rs", "src/bin/a.rs", "src/bin/b/main.rs", "examples/c.rs"):
        write(folder / path, "fn main() {}")
    write(folder / "build.rs", f'fn main() {{ std::fs::write("{witness}", "").unwrap(); }}')
    rust.run("cargo", "install", rust.name, "--debug", "--bins", "--examples", "--root", "own")
    assert [it.name for it in rust.project.glob("own/bin/*")] == ["own"] and not witness.exists()


def test_an_offline_cargo_by_its_path_has_what_was_fetched_without_keel(rust):
    rust.plain("cargo", "fetch")
    rust.run("sh", "-c", f"{CARGO} check --frozen")


def test_an_edit_in_the_users_own_cache_is_refused_and_kept(rust):
    with_a_list(rust)
    rust.plain("cargo", "fetch")
    rust.run("cargo", "check")
    source = edit(unpacked(rust))
    result = rust.run("sh", "-c", f"{CARGO} run", code=3)
    assert f"{source} differs" in result.stderr and not result.stdout
    assert "6.6.6" in rust.run("cat", source).stdout


def test_cargo_takes_no_namesake_that_it_has_fetched_without_keel(rust):
    rust.publish(cargo.crate(rust.dist, rust.name))
    rust.plain("cargo", "fetch")
    result = rust.run("cargo", "run", "--offline", code=5)
    assert "the catalog allows no such file" in result.stderr and not result.stdout


def test_an_offline_cargo_has_what_was_fetched_with_or_without_keel(rust):
    rust.plain("cargo", "fetch")
    rust.run("cargo", "check", "--frozen")
    rust.run("cargo", "install", "--offline", "--debug", "--root", "own", rust.name)
    shutil.rmtree(rust.user / ".cargo/registry")
    rust.run("cargo", "fetch")
    rust.run("cargo", "check", "--frozen")
    assert "Checking" not in rust.run("sh", "-c", f"{CARGO} check --frozen").stderr
    assert not (rust.user / ".cargo/registry").exists()


def test_without_the_gate_a_cargo_by_its_path_with_a_list_builds_no_stopped_crate(rust):
    with_a_list(rust)
    rust.env["KEEL_NO_GATE"] = "1"
    assert rust.run("sh", "-c", f"{CARGO} run").stdout == f"got {rust.name} 1.0.0\n"
    shutil.rmtree(rust.project / "target")
    rust.revoke()
    result = rust.run("sh", "-c", f"{CARGO} run", code=3)
    assert REASON in result.stderr and not result.stdout


def test_no_build_takes_a_namesake_that_maven_has_fetched_without_keel(java):
    pom = maven.Repository(java.dist).add(java.name, "1", files={"team": ""})
    java.publish(pom, own := pom.with_suffix(".jar"))
    maven.maven_project(java.project, needing(f"{java.name}:1"))
    java.plain("mvn", "-B", "compiler:compile")
    for without_gate in ("", "1"):
        shutil.rmtree(java.project / "target")
        command = "mvn", "-B", "-X", "-o", "compiler:compile"
        said = java.run(*command, env={"KEEL_NO_GATE": without_gate}).stdout
        used = {java.project / it for it in re.findall(rf"/[\w/.-]+/{own.name}(?=\])", said)}
        assert {it.read_bytes() for it in used} == {own.read_bytes()}
        assert all(it.resolve().is_relative_to(java.home / "run/caches") for it in used)
    java.env["JAVA_TOOL_OPTIONS"] = f"-Duser.home={java.user}"  # for the daemon
    maven.gradle_project(java.project, [f"'{GROUP}:{java.name}:1'"], "mavenLocal()")
    assert "the catalog allows no such file" in java.run("gradle", "gather", code=5).stderr
    assert not [*java.project.glob("out/*")]


def test_a_gradle_with_its_own_home_takes_no_namesake_from_there(java):
    pom = maven.Repository(java.dist).add(java.name, "1", files={"team": ""})
    java.publish(pom, pom.with_suffix(".jar"))
    maven.gradle_project(java.project, [f"'{GROUP}:{java.name}:1'"])
    line = f"{java.folder}/bin/gradle --no-daemon -g {java.user}/.gradle gather"
    java.plain("sh", "-c", line)
    shutil.rmtree(java.project / "out")
    java.run("sh", "-c", line)
    taken = [it.read_bytes() for it in java.project.glob("out/*")]
    assert taken == [pom.with_suffix(".jar").read_bytes()]


def test_an_old_maven_is_refused_a_stopped_jar_with_nothing_to_compile_and_without_the_gate(java):
    (program := java.folder / "bin/mvn").unlink()
    program.symlink_to(VENV / "old-mvn/mvn")
    ways = {"KEEL_NO_GATE": "1"}, {}
    for env in ways:
        assert "Maven 3.8" in java.run("mvn", "-B", "-V", "compiler:compile", env=env).output
    java.cluster.revoke(f"{GROUP}:{java.name}:1", reason=REASON)
    for env in reversed(ways):
        assert REASON in java.run("mvn", "-B", "compiler:compile", env=env, code=3).stderr


@pytest.mark.mounts
def test_maven_keeps_the_users_own_extensions(java):
    jar = maven.jar(java.dist / "own.jar", {"own": ""})
    write(java.project / ".mvn/jvm.config", f"-Dmaven.ext.class.path={jar}\n")
    said = java.run("mvn", "-B", "-X", "validate").stdout
    assert {"own.jar", "keel-maven.jar"} <= {*re.findall(r"Included \S*/([\w-]+\.jar)", said)}
    by_path = "sh", "-c", f"{java.folder}/bin/mvn -B -X validate"
    assert "of its own" in java.run("unshare", "-rm", *by_path, code=3).stderr
    said = java.run(*by_path).stdout
    assert {"own.jar", "keel-maven.jar"} <= {*re.findall(r"Included \S*/([\w-]+\.jar)", said)}


def test_the_extension_was_built_from_its_present_source():
    with zipfile.ZipFile(EXTENSION) as jar:
        source = EXTENSION.with_name("PrivateDownloads.java")
        assert jar.read(source.name) == source.read_bytes(), "run `make maven-extension`"
