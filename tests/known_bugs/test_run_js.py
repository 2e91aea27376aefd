"""Open bugs of `keel run` with JavaScript's installers."""

import pytest

from tests.installers.conftest import trial
from tests.installers.test_js_left_out import lock_one_for_another_platform
from tests.installers.test_js_leftovers import js, using
from tests.support.known_bugs import expect_fixed

__all__ = ["js", "trial"]


@pytest.mark.known_bug("run-edited-cache-is-trusted")
@using("npm")
def test_a_tool_that_is_edited_in_the_cache_does_not_run(js):
    js.publish(bin=js.name)
    for _ in range(2):  # the second finds it in the cache
        js.trial.run(*js.execute, js.name)
    (program,) = js.trial.home.glob(f"run/caches/vetted/npm/**/.bin/{js.name}")
    program.write_text("#!/usr/bin/env node\nconsole.log('other code')\n")
    result = js.trial.run(*js.execute, js.name, code=None)
    expect_fixed("other code" not in result.stdout, result.output)


@pytest.mark.known_bug("run-left-out-package-refuses-yarn-1")
@using("yarn1")
def test_yarn_1_installs_beside_a_stopped_package_for_another_platform(js):
    lock_one_for_another_platform(js)
    result = js.trial.run(*js.frozen, code=None)
    assert not js.versions()
    expect_fixed(result.returncode == 0, result.output)


@pytest.mark.known_bug("run-npm-by-path-cannot-publish")
@using("npm")
def test_an_npm_that_a_script_starts_by_its_path_publishes_to_the_agent(js):
    line = f"{js.trial.folder}/bin/npm publish --dry-run"
    said = js.trial.run("sh", "-c", line, code=None).output
    assert "Publishing to" in said or "right in front" in said
    expect_fixed(js.trial.agent in said, said)
