"""A stop takes its package out of keel's caches, and nothing else that is of use."""

import gzip
import os
import zipfile

import pytest

from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.pypi.installers.poetry import Poetry
from tests.installers.test_foreign_downloads import java, rust, site
from tests.installers.test_js_leftovers import js, using
from tests.installers.test_trigger import in_shell
from tests.support import maven
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python

__all__ = ["java", "js", "rust", "site"]


def cached(trial, pattern):
    trial.run("true")  # by when the agent has acted on every stop
    return [it for it in trial.home.glob(f"run/caches/vetted/**/{pattern}") if it.is_file()]


def with_keels_caches(trial):
    """The variables with which a program outside the gate uses those caches."""
    return dict(it.split("=", 1) for it in trial.run("env", "-0").stdout.split("\0") if it)


@using("npm", "pnpm", "pnpm10", "yarn1", "yarn4", "bun")
def test_only_the_stopped_package_leaves_a_javascript_installers_cache(js):
    trial, other, is_berry = js.trial, f"{js.name}-other", js.installer == "yarn4"
    js.publish(), js.publish(other, files={"more.js": "of another size" * 9})
    for name in (js.name, other):
        js.write(f"{name}/package.json", {"name": "app", "dependencies": {name: "1.0.0"}})
        js.write(f"{name}/yarn.lock", "") if is_berry else None
        trial.run(*js.install, cwd=js.project / name)
    options = [] if is_berry else ["--offline"]
    offline = {"YARN_ENABLE_NETWORK": "0"} if is_berry else {}
    trial.revoke()
    js.delete(f"{js.name}/node_modules", f"{other}/node_modules")

    folder = trial.home / "run/caches/vetted/npm/yarn-cache"
    env = with_keels_caches(trial) | offline | {"PATH": trial.env["PATH"]}
    env["npm_config_cache_folder"] = str(folder)
    result = trial.plain(*js.frozen, *options, cwd=js.project / js.name, env=env, code=None)
    assert result.returncode and not js.versions(), result.output

    result = trial.run(*js.frozen, *options, cwd=js.project / js.name, env=offline, code=3)
    assert REASON in result.stderr and not js.versions()
    trial.run(*js.frozen, *options, cwd=js.project / other, env=offline)
    assert js.versions(other)


@using("yarn1", "pnpm")
def test_an_offline_add_fails_only_for_the_stopped_package_and_says_why(js):
    js.publish(), js.publish(other := f"other-{js.name[3:]}", files={"more.js": "of another size"})
    js.trial.run(*js.add, js.name, other)
    js.trial.revoke()
    js.start_afresh()
    assert REASON in js.trial.run(*js.add, "--offline", js.name, code=3).stderr
    js.start_afresh()
    js.trial.run(*js.add, "--offline", other)


@using("pnpm", "pnpm10")
def test_pnpm_keeps_the_listings_by_which_it_checks_another_projects_lockfile(js):
    trial, bad = js.trial, f"@acme/{js.name}"
    js.publish(bad), js.publish(other := f"other-{js.name[3:]}", files={"more.js": "longer"})
    for name in (bad, other):
        js.start_afresh()
        trial.run(*js.add, name)
    assert cached(trial, f"@acme/{js.name}.json*")
    trial.cluster.revoke(f"pkg:npm/{bad}@1.0.0", reason=REASON)
    assert not cached(trial, f"@acme/{js.name}.json*")
    js.clean()
    trial.run(*js.frozen, "--offline")
    assert js.versions(other) and cached(trial, f"{other}.json*")


@using("npm", "yarn1")
def test_a_tarball_of_the_same_size_stays_in_the_cache(js):
    names = js.name, f"new{js.name[3:]}"
    for name in names:
        tarball = npm_tarball(js.trial.dist, name)
        tarball.write_bytes(gzip.compress(gzip.decompress(tarball.read_bytes()), compresslevel=0))
        js.trial.publish(tarball)
        js.start_afresh()
        js.trial.run(*js.add, name)
    assert len({it.stat().st_size for it in js.trial.dist.glob("*.tgz")}) == 1
    js.trial.revoke()
    js.clean()
    js.trial.run(*js.frozen, "--offline")
    assert js.versions(names[1])


@using("bun")
def test_a_scoped_pre_release_leaves_buns_cache(js):
    for version in ("1.0.0-rc.1", "0.9.0"):
        js.publish(name := f"@acme/{js.name}", version)
        js.trial.run(*js.add, f"{name}@{version}")
    js.trial.cluster.revoke(f"pkg:npm/{name}@1.0.0-rc.1", reason=REASON)
    (left,) = cached(js.trial, "index.js")
    assert "0.9.0" in left.read_text()


@using("bun")
def test_a_tarball_that_states_another_version_leaves_buns_cache(js):
    js.publish()
    js.trial.run(*js.add, js.name)
    (manifest,) = cached(js.trial, "package.json")
    dated = manifest.stat().st_mtime_ns  # so that it is as if upstream's tarball had been so
    manifest.write_text(manifest.read_text().replace("1.0.0", "7.0.0"))
    os.utime(manifest, ns=(dated, dated))
    js.clean()
    js.trial.revoke()
    assert REASON in js.trial.run(*js.frozen, code=3).stderr and not js.versions()


@pytest.mark.parametrize("make", [wheel, sdist])
def test_only_the_stopped_release_leaves_uvs_cache(trial, make):
    py = Python(trial, "uv")
    py.publish(make(trial.dist, py.name, "1.0.0"), wheel(trial.dist, py.name, "0.9"))
    for version in ("0.9", "1.0.0"):
        trial.run(*py.install, f"{py.name}=={version}")
    trial.revoke()
    py.reset()
    (left,) = cached(trial, f"{py.name}/__init__.py")
    assert "0.9" in left.read_text() and not cached(trial, "*.whl")
    assert REASON in trial.run(*py.install, "--offline", f"{py.name}==1.0.0", code=3).stderr
    trial.run(*py.install, "--offline", f"{py.name}==0.9")


def test_an_offline_uv_by_its_path_is_told_why_its_cache_lacks_a_package(trial):
    py = Python(trial, "uv")
    py.bad_wheel(), py.project(py.name)
    trial.run("uv", "sync")
    trial.revoke()
    py.reset()
    said = trial.run("sh", "-c", f"{BIN}/uv sync --frozen --offline; exit $?", code=3).stderr
    assert REASON in said and "taken out of keel's cache" in said


def test_an_offline_program_keeps_its_exit_code_once_its_project_is_repaired(trial):
    py = Python(trial, "uv")
    py.bad_wheel(), py.project(py.name)
    trial.run("uv", "sync")
    py.publish(wheel(trial.dist, py.name, "1.1"))
    trial.revoke()
    trial.run("uv", "sync", "--upgrade")
    trial.run("uv", "run", "--offline", "python", "-c", f"import {py.name}; exit(7)", code=7)


def test_a_script_exits_3_for_a_stopped_dependency_until_another_version_will_do(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    py.write("job.py", f'# /// script\n# dependencies = ["{py.name}"]\n# ///\nexit(7)\n')
    trial.run("uv", "run", "job.py", code=7)
    trial.revoke()
    assert REASON in trial.run("uv", "run", "job.py", code=3).stderr
    py.publish(wheel(trial.dist, py.name, "1.1"))
    for options in ([], ["--refresh"], ["--upgrade"]):
        trial.run("uv", "run", *options, "job.py", code=7)


@using("pnpm")
def test_a_frozen_install_that_fails_offline_names_no_other_projects_package(js):
    js.publish(), js.publish(other := f"other-{js.name[3:]}")
    js.trial.run(*js.add, js.name)
    js.start_afresh()
    js.trial.plain(*js.add, other)
    js.clean()
    js.trial.revoke()
    assert REASON not in js.trial.run(*js.frozen, "--offline", code=1).stderr


@pytest.mark.parametrize("installer", ["pip", "poetry"])
def test_only_the_stopped_wheel_leaves_a_cache_of_archives(trial, installer):
    py = Python(trial, installer)
    py.bad_wheel(), py.project()
    py.publish(good := wheel(trial.dist, f"{py.name}good"))
    adding = py.install if installer == "pip" else ["poetry", "add"]
    trial.run(*adding, py.name, f"{py.name}good")
    trial.revoke()
    archives = filter(zipfile.is_zipfile, cached(trial, "*"))
    assert {it.read_bytes() for it in archives} == {good.read_bytes()}


def test_a_stopped_crate_leaves_cargos_cache(rust):
    rust.run("cargo", "check")
    assert cached(rust, "lib.rs")
    rust.revoke()
    assert not cached(rust, "lib.rs") and not cached(rust, "*.crate")
    assert REASON in rust.run("cargo", "check", "--frozen", code=3).stderr


def test_a_stopped_maven_artifact_that_is_no_archive_is_neither_taken_nor_run(java):
    pom = maven.Repository(java.dist).add(name := f"{java.name}tool", "1")
    java.publish(pom, pom.with_suffix(".jar"), maven.write(pom.with_suffix(".exe"), "echo ran\n"))
    needs = maven.element("dependency", f"{name}:1", "<type>exe</type>")
    maven.maven_project(java.project, f"<dependencies>{needs}</dependencies>")
    java.run("mvn", "-B", "compiler:compile")
    java.cluster.revoke(f"{maven.GROUP}:{name}:1", reason=REASON)
    assert not cached(java, "*.exe")
    assert REASON in java.run("mvn", "-B", "compiler:compile", code=3).stderr
    assert REASON in java.run("sh", pom.with_suffix(".exe"), code=3).stderr


@using("npm")
@pytest.mark.parametrize("name", ["gradle.properties", "init.d/own.gradle"])
def test_settings_that_are_saved_in_gradles_home_outlast_a_stop(js, name):
    trial, path = js.trial, f"$GRADLE_USER_HOME/{name}"
    js.publish()
    in_shell(trial, f"npm install {js.name}; echo secret > {path}")
    trial.revoke()
    assert trial.run("sh", "-c", f"cat {path}").stdout == "secret\n"
    assert in_shell(trial, f"cat {path}").stdout == "secret\n"
    trial.run("sh", "-c", f"echo other > {path}.more")
    (trial.home / "run/caches/maven.served").unlink()  # so that all of the cache is erased
    assert trial.run("sh", "-c", f"cat {path} {path}.more").stdout == "secret\nother\n"


def test_a_stop_leaves_poetry_the_folders_in_which_it_is_working(tmp_path):
    names = "a/tmp1234", "b/valid-1.0.tar.gz", "b/valid-1.0-py3-none-any.whl", "c/bad-1.0.tar.gz"
    files = [tmp_path / "poetry/artifacts/1/2/3" / it for it in names]
    for file in files:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(file.name)
    stopped = Eviction({Target("pypi", "bad", "1.0", filename=files[3].name): 1}, [])
    assert {*Poetry().evict(tmp_path, stopped)} == {*files[2:]}
