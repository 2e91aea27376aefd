"""What `keel run` reports of the tools that lay no tree, and of commands that go on."""

import json
import shutil
import subprocess
import sys

import pytest

from tests.support import cargo, golang, maven
from tests.support.cluster import running_cluster
from tests.support.golang import HOST, Proxy
from tests.support.maven import GROUP, Repository, needing
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import Trial
from tests.support.reports import await_places, places

BOTH = {("pc", "cold"), ("pc", "cached")}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    top = tmp_path_factory.mktemp("upstreams")
    with (
        cargo.Index(top / "cargo").served() as index,
        Proxy(top / "go").served() as proxy,
        Repository(top / "maven").with_plugins().served() as central,
    ):
        upstreams = [f"cargo={index.url}", f"golang={proxy.url}", f"maven={central.url}"]
        with running_cluster(top / "keel", mirrors=1, workers=1, upstream=upstreams) as cluster:
            cluster.index, cluster.proxy, cluster.central = index, proxy, central
            yield cluster


@pytest.fixture
def trial(site, tmp_path):
    with (trial := Trial(site, tmp_path)).stack:
        trial.env["KEEL_MACHINE"] = "pc"
        yield trial


def test_cargo_is_reported_without_the_neighbours_in_its_cache(site, trial):
    cargo.equip(trial, site.index.url)
    for folder, name in {"other": "beside", "cold": "used", "cached": "used"}.items():
        if folder != "cached":
            site.index.add(name)
        cargo.project(trial.project / folder, {name: "1"}, [name])
        trial.run("cargo", "generate-lockfile", cwd=trial.project / folder)
        trial.run(
            "cargo", "check", *["--offline"] * (folder == "cached"), cwd=trial.project / folder
        )
    await_places(site, BOTH, "pkg:cargo/used@1.0.0")
    assert places(site, "pkg:cargo/beside") == {("pc", "other")}


def test_go_is_reported_without_the_versions_that_it_has_only_weighed(site, trial):
    golang.equip(trial, site.proxy.url)
    old, new = site.proxy.add(f"{HOST}/lib"), site.proxy.add(f"{HOST}/lib", "v1.1.0")
    top = site.proxy.add(f"{HOST}/top", requires=[old], go="1.16")
    for folder in ("cold", "cached"):
        golang.project(trial.project / folder, [top, new])
        trial.run("sh", "-c", "go mod tidy && go list -deps .", cwd=trial.project / folder)
    await_places(site, BOTH, f"pkg:golang/{new}")
    assert not places(site, f"pkg:golang/{old}")


def test_maven_is_reported_by_the_jars_that_it_opens(site, trial):
    maven.equip(trial, site.central.url)
    for folder, name in {"other": "beside", "cold": "used", "cached": "used"}.items():
        if folder != "cached":
            site.central.add(name)
        maven.maven_project(trial.project / folder, needing(f"{name}:1.0.0"))
        trial.run(
            "mvn", "-B", *["-o"] * (folder == "cached"), "compile", cwd=trial.project / folder
        )
    await_places(site, BOTH, f"pkg:maven/{GROUP}/used@1.0.0")
    assert places(site, f"pkg:maven/{GROUP}/beside") == {("pc", "other")}


def test_a_server_that_has_installed_from_its_cache_is_reported_while_it_runs(site, trial):
    trial.publish(wheel(trial.dist, trial.name, "1.0"))
    manifest = f'[project]\nname = "app"\nversion = "1"\ndependencies = ["{trial.name}"]\n'
    for folder in ("cold", "cached"):
        maven.write(trial.project / folder / "pyproject.toml", manifest)
    trial.run("uv", "sync", cwd=trial.project / "cold")
    command = *site.program, "run", "--", "uv", "run", "--offline", "python", "-c", "input()"
    place = {"cwd": trial.project / "cached", "env": trial.env}
    with subprocess.Popen(command, stdin=subprocess.PIPE, **place) as server:
        try:
            await_places(site, BOTH, f"pkg:pypi/{trial.name}")
            assert server.poll() is None
        finally:
            server.communicate(b"\n")


def test_a_script_that_has_installed_in_another_folder_is_reported_while_it_runs(site, trial):
    trial.publish(wheel(trial.dist, trial.name, "1.0"))
    install = f"{shutil.which('uv', path=trial.env['PATH'])} pip install -q {trial.name}"
    for folder in ("cold", "cached"):
        (trial.project / folder).mkdir()
        trial.plain("uv", "venv", "-q", "--python", sys.executable, f"{folder}/backend/.venv")
    trial.run("sh", "-c", f"cd backend; {install}", cwd=trial.project / "cold")
    command = *site.program, "run", "--", "sh", "-c", f"cd backend; {install}; read line"
    place = {"cwd": trial.project / "cached", "env": trial.env}
    with subprocess.Popen(command, stdin=subprocess.PIPE, **place) as server:
        try:
            await_places(site, BOTH, f"pkg:pypi/{trial.name}")
            assert server.poll() is None
        finally:
            server.communicate(b"\n")


def cold_and_cached(trial, *command, prepare=lambda folder: folder.mkdir(), **options):
    for folder in ("cold", "cached"):
        prepare(trial.project / folder)
        trial.run(*command, cwd=trial.project / folder, **options)


def test_a_tool_that_runs_from_a_cache_is_reported(site, trial):
    files = {"say.js": "#!/usr/bin/env node\n"}
    tool = npm_tarball(trial.dist, trial.name, files=files, fields={"bin": "say.js"})
    trial.publish(tool, wheel(trial.dist, trial.name, "1.0"))
    cold_and_cached(trial, "npm", "exec", "--yes", f"{trial.name}@1.0.0")
    uv = "uv", "run", "--no-project", "--python", sys.executable, "--with", trial.name
    cold_and_cached(trial, *uv, "python", "-c", f"import {trial.name}", prepare=str)
    for kind in ("npm", "pypi"):
        await_places(site, BOTH, f"pkg:{kind}/{trial.name}")


def test_an_install_whose_script_ran_and_failed_is_reported(site, trial):
    scripts = {"scripts": {"postinstall": "exit 1"}}
    trial.publish(npm_tarball(trial.dist, trial.name, fields=scripts))
    manifest = {"dependencies": {trial.name: "1.0.0"}, "allowScripts": {trial.name: True}}

    def prepare(folder):
        maven.write(folder / "package.json", json.dumps(manifest))

    cold_and_cached(trial, "npm", "install", "--no-audit", prepare=prepare, code=1)
    await_places(site, BOTH, f"pkg:npm/{trial.name}")


@pytest.mark.parametrize("is_locked", [True, False])
def test_a_build_that_fails_is_reported(site, trial, is_locked):
    cargo.equip(trial, site.index.url)
    site.index.add(name := f"failing{int(is_locked)}")

    def prepare(folder):
        cargo.project(folder, {name: "1"}, [name])
        maven.write(folder / "tests/broken.rs", "this is no Rust")
        if is_locked:
            trial.run("cargo", "generate-lockfile", cwd=folder)

    cold_and_cached(trial, "cargo", "check", "--tests", prepare=prepare, code=101)
    await_places(site, BOTH, f"pkg:cargo/{name}")


def test_each_build_of_a_gradle_daemon_is_reported(site, trial):
    maven.equip(trial, site.central.url)
    site.central.add("daemons")

    def prepare(folder):
        maven.gradle_project(folder, [f"'{GROUP}:daemons:1.0.0'"])

    cold_and_cached(trial, "gradle", "--daemon", "-q", "gather", prepare=prepare)
    await_places(site, BOTH, f"pkg:maven/{GROUP}/daemons")


def test_an_install_in_a_script_is_dated_by_its_own_start(site, trial):
    trial.publish(wheel(trial.dist, trial.name, "1.0"))
    trial.plain("uv", "venv", "-q", "--python", sys.executable)
    install = f"{shutil.which('uv', path=trial.env['PATH'])} pip install -q {trial.name}"
    said = trial.run("sh", "-c", f"sleep 6; date -u -d '3 seconds ago' +%FT%TZ; {install}")
    await_places(
        site, {("pc", "project")}, f"pkg:pypi/{trial.name}", "--since", said.stdout.strip()
    )
