"""Ways to a stopped package that no reading of an installer's options foresees."""

import os
import shutil
import sys

import pytest

from tests.installers.test_js_leftovers import js, using
from tests.installers.test_js_tools import install_and_revoke_plugin, publish_tool
from tests.installers.test_python_places import two_versions
from tests.support.packages import wheel
from tests.support.paths import REASON
from tests.support.pythons import Python, sha256
from tests.support.tools import js_path

__all__ = ["js"]

PUBLISH = "publish --dry-run --no-git-checks"


@pytest.mark.parametrize(
    ("js", "words"),
    [("pnpm10", "config get registry"), ("pnpm10", PUBLISH), ("pnpm", PUBLISH)],
    indirect=["js"],
)
def test_a_pnpm_that_is_started_by_its_path_loads_no_stopped_plugin(js, words):
    trial, mark = js.trial, install_and_revoke_plugin(js)
    trial.run("sh", "-c", f"pnpm {words}", code=3)
    result = trial.run("sh", "-c", f"{trial.folder}/bin/pnpm {words}", code=None)
    assert not mark.exists() and REASON in result.stderr, result.output


@using("bun")
def test_bunx_does_not_run_a_stopped_tool_that_pnpm_has_put_on_the_path(js):
    trial = js.trial
    trial.env["PNPM_HOME"] = str(trial.user)
    trial.env["PATH"] = f"{js_path(trial.folder / 'bin', 'pnpm10')}:{trial.user}"
    trial.run("pnpm", "add", "--global", publish_tool(js, js.name))
    assert f"ran in {trial.user}/global" in trial.run(*js.execute, js.name).stdout
    trial.revoke()
    result = trial.run(*js.execute, js.name, code=3)
    assert "ran in" not in result.stdout and REASON in result.stderr


@using("yarn4")
def test_a_mapped_version_that_has_another_in_it_fails_its_script(js):
    js.publish(version=(version := "1.0.0-npm-1.2.3"))
    js.trial.victim = f"pkg:npm/{js.name}@{version}"
    js.write(".yarnrc.yml", "nodeLinker: pnp\nenableGlobalCache: false\n")
    js.trial.run(*js.add, f"{js.name}@{version}", code=None)  # refused once it is in the cache
    script = ["sh", "-c", f"rm -f .pnp.cjs; NODE_OPTIONS= {js.trial.folder}/bin/yarn install"]
    js.trial.run(*script)
    js.trial.revoke()
    assert REASON in js.trial.run(*script, code=3).stderr


@using("pnpm")
def test_a_script_that_pnpms_permissions_allow_does_not_run_once_it_is_stopped(js):
    mark, other = js.trial.folder / "ran", f"{js.name}-other"
    js.publish(fields={"scripts": {"postinstall": f"echo > {mark}"}}), js.publish(other)
    js.write("pnpm-workspace.yaml", "strictDepBuilds: false\n")
    js.trial.run(*js.add, js.name, other)
    js.trial.revoke()
    js.write("pnpm-workspace.yaml", f"permissions:\n  {js.name}:\n    build: true\n")
    assert REASON in js.trial.run(*js.remove, other, code=3).stderr and not mark.exists()


def with_pnpms_python(js):
    """Gives what loads the victim, which is a wheel."""
    trial, python = js.trial, os.path.realpath(sys.executable)
    trial.victim = f"pkg:pypi/{js.name}@1.0.0"
    trial.publish(wheel(trial.dist, js.name, "1.0.0"))
    settings = f"runtimeOnFail: error\npython:\n  enabled: true\n  executable: {python}\n"
    js.write(
        "pnpm-workspace.yaml",
        f"{settings}registries:\n  {trial.agent}/pypi/simple/:\n    ecosystem: pypi\n",
    )
    js.write(
        "pyproject.toml", f'[project]\nname = "app"\nversion = "0"\ndependencies = ["{js.name}"]\n'
    )
    trial.run(*js.install)
    trial.plain(*(load := (js.project / ".venv/bin/python", "-c", f"import {js.name}")))
    return load


@using("pnpm")
def test_pnpm_installs_no_stopped_wheel_from_its_store(js):
    with_pnpms_python(js)
    js.trial.revoke()
    ignored = shutil.ignore_patterns(".venv", "node_modules")
    checkout = shutil.copytree(js.project, js.trial.folder / "checkout", ignore=ignored)
    assert REASON in js.trial.run(*js.frozen, cwd=checkout, code=3).stderr
    assert not [*checkout.glob(f".venv/lib/*/site-packages/{js.name}")]


@using("pnpm")
def test_pnpms_python_environments_outlast_whatever_happens_to_its_store(js):
    load = with_pnpms_python(js)
    js.publish(other := f"{js.name}-other")
    js.trial.run(*js.add, other)
    js.trial.cluster.revoke(f"pkg:npm/{other}@1.0.0")
    js.trial.run("true")
    js.trial.plain(*load)
    js.trial.keel("agent", "--stop")
    (js.trial.home / "run/caches/npm.served").unlink()  # so that all of the cache is erased
    js.trial.run("true")
    js.trial.plain(*load)


@pytest.mark.parametrize("command", ["install", "upgrade"])
def test_uv_runs_no_start_file_of_a_tools_stopped_package(trial, command):
    py, mark = Python(trial, "uv"), trial.folder / "ran"
    two_versions(py, files={"hook.pth": f"import os; open({str(mark)!r}, 'w').close()\n"})
    py.publish(wheel(trial.dist, app := f"app{py.name}", dependencies=[py.name], script=app))
    trial.run("uv", "tool", "install", app)
    trial.revoke()
    mark.unlink(missing_ok=True)
    result = trial.run("uv", "tool", command, app, code=3)
    assert not mark.exists(), result.output


def test_a_wheel_that_uv_took_from_a_deleted_folder_is_found_by_its_digest(trial):
    trial.allow_unknown_files()
    py = Python(trial, "uv")
    archive = wheel(links := trial.folder / "links", py.name, "1.0.0")
    py.publish(wheel(trial.dist, app := f"app{py.name}", dependencies=[py.name]))
    trial.run(*py.install, "--no-index", "--find-links", links, py.name)
    trial.victim = f"sha256:{sha256(archive)}"
    shutil.rmtree(links)
    trial.revoke()
    trial.keel("check", py.venv, code=3)
    assert REASON in trial.run(*py.install, app, code=3).stderr
