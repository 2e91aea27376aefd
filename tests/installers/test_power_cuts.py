"""Files that a power cut has emptied in a private cache reach no project."""

import os

import pytest

from tests.installers.test_foreign_downloads import go, java, site
from tests.installers.test_js_leftovers import js, using
from tests.support import golang

__all__ = ["go", "java", "js", "site"]


def cut_power(trial, pattern):
    """As ext4 leaves new files that it has not yet written."""
    trial.run("true")  # so that the agent has compared what it can
    trial.kill_agent()
    paths = [it for it in trial.home.glob(f"run/caches/vetted/{pattern}") if it.is_file()]
    assert paths
    for path in paths:
        status = path.stat()
        path.chmod(0o644)
        os.truncate(path, 0)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@using("pnpm", "pnpm10", "yarn1", "bun")
@pytest.mark.parametrize("lost", ["index.js", "package.json"])
def test_a_new_project_gets_the_published_files(js, lost):
    js.publish(version="1.0.0-rc.1")
    js.trial.run(*js.add, f"{js.name}@1.0.0-rc.1")
    cut_power(js.trial, "npm/*/*/files/*/*" if js.program == "pnpm" else f"npm/**/{lost}")
    js.clean()
    js.trial.run(*js.frozen)
    assert js.trial.run("node", "-p", f"require('{js.name}').version").stdout == "1.0.0-rc.1\n"


@using("yarn4")
def test_yarn_keeps_a_whole_zip_and_fetches_an_emptied_one_again(js):
    js.publish()
    js.trial.run(*js.add, js.name)
    js.trial.kill_agent()
    js.clean()
    js.trial.run(*js.frozen, env={"YARN_ENABLE_NETWORK": "0"})
    cut_power(js.trial, "npm/yarn/cache/*.zip")
    js.start_afresh()
    js.trial.run(*js.add, js.name)
    assert js.versions()


@using("pnpm", "yarn1", "bun")
def test_a_sound_cache_outlasts_its_agent(js):
    js.publish(bin=js.name, files={"empty": ""})
    js.trial.run(*js.add, js.name)
    js.trial.kill_agent()
    js.clean()
    js.trial.run(*js.frozen, "--offline")


def test_go_builds_with_the_published_files(go):
    golang.project(go.project, [go.upstream.add(f"{golang.HOST}/{go.name}")])
    said = go.run("sh", "-ec", "go mod tidy; go run .").stdout
    go.kill_agent()
    assert go.run("go", "run", ".", env={"GOPROXY": "off"}).stdout == said
    cut_power(go, "golang/**/*.go")
    assert go.run("go", "run", ".").stdout == said


def test_maven_builds_with_the_published_jar(java):
    java.run("mvn", "-B", "compiler:compile")
    cut_power(java, pattern := f"maven/**/{java.name}-*.jar")
    java.run("mvn", "-B", "compiler:compile")
    (jar,) = java.home.glob(f"run/caches/vetted/{pattern}")
    assert jar.stat().st_size
