"""Open bugs of `keel run` with JavaScript's installers."""

import pytest

from tests.installers.conftest import trial
from tests.installers.test_js_left_out import lock_one_for_another_platform
from tests.installers.test_js_leftovers import js, using
from tests.installers.test_js_tools import install_and_revoke_plugin, publish_tool
from tests.support.known_bugs import expect_fixed
from tests.support.tools import js_path

__all__ = ["js", "trial"]

PUBLISH = "publish --dry-run --no-git-checks"


@pytest.mark.known_bug("run-left-out-package-refuses-yarn-1")
@using("yarn1")
def test_yarn_1_installs_beside_a_stopped_package_for_another_platform(js):
    lock_one_for_another_platform(js)
    result = js.trial.run(*js.frozen, code=None)
    assert not js.versions()
    expect_fixed(result.returncode == 0, result.output)


@pytest.mark.known_bug("run-left-out-package-refuses-yarn-4")
@using("yarn4")
def test_yarn_4_installs_beside_a_stopped_package_for_another_platform(js):
    lock_one_for_another_platform(js)
    result = js.trial.run(*js.frozen, code=None)
    assert not js.versions()
    expect_fixed(result.returncode == 0, result.output)


@pytest.mark.known_bug("run-pnpm-by-path-loads-revoked-plugin")
@pytest.mark.parametrize(
    ("js", "words"),
    [("pnpm10", "config get registry"), ("pnpm10", PUBLISH), ("pnpm", PUBLISH)],
    indirect=["js"],
)
def test_a_pnpm_that_is_started_by_its_path_loads_no_stopped_plugin(js, words):
    trial, mark = js.trial, install_and_revoke_plugin(js)
    trial.run("sh", "-c", f"pnpm {words}", code=3)
    assert not mark.exists()
    result = trial.run("sh", "-c", f"{trial.folder}/bin/pnpm {words}", code=None)
    expect_fixed(not mark.exists(), result.output)


@pytest.mark.known_bug("run-bunx-runs-revoked-tool-behind-script")
@using("bun")
def test_bunx_does_not_run_a_stopped_tool_that_pnpm_has_put_on_the_path(js):
    trial = js.trial
    trial.env["PNPM_HOME"] = str(trial.user)
    trial.env["PATH"] = f"{js_path(trial.folder / 'bin', 'pnpm10')}:{trial.user}"
    trial.run("pnpm", "add", "--global", publish_tool(js, js.name))
    assert f"ran in {trial.user}/global" in trial.run(*js.execute, js.name).stdout
    trial.revoke()
    result = trial.run(*js.execute, js.name, code=None)
    expect_fixed("ran in" not in result.stdout, result.output)


@pytest.mark.known_bug("run-yarn-map-misreads-version-within-version")
@using("yarn4")
def test_a_mapped_version_that_has_another_in_it_fails_its_script(js):
    js.publish(version=(version := "1.0.0-npm-1.2.3"))
    js.trial.victim = f"pkg:npm/{js.name}@{version}"
    js.write(".yarnrc.yml", "nodeLinker: pnp\nenableGlobalCache: false\n")
    js.trial.run(*js.add, f"{js.name}@{version}", code=None)  # refused once it is in the cache
    script = ["sh", "-c", f"rm -f .pnp.cjs; NODE_OPTIONS= {js.trial.folder}/bin/yarn install"]
    js.trial.run(*script)
    js.trial.revoke()
    result = js.trial.run(*script, code=None)
    expect_fixed(result.returncode == 3, result.output)


@pytest.mark.known_bug("run-pnpm-global-query-counts-project")
@using("pnpm", "pnpm10")
def test_pnpm_names_its_global_folder_in_a_project_with_a_stopped_package(js):
    js.trial.env["PNPM_HOME"] = str(home := js.trial.folder / "global")
    js.trial.env["PATH"] += f":{home}:{home}/bin"
    js.publish()
    js.trial.run(*js.add, js.name)
    js.trial.revoke()
    js.trial.run("pnpm", "-g", "root")
    result = js.trial.run("pnpm", "root", "-g", code=None)
    expect_fixed(result.returncode == 0, result.output)
