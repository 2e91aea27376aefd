"""Open bugs of `keel run` with JavaScript's installers."""

import pytest

from tests.installers.conftest import trial
from tests.installers.test_js_left_out import lock_one_for_another_platform
from tests.installers.test_js_leftovers import js, using
from tests.support.known_bugs import expect_fixed

__all__ = ["js", "trial"]


@pytest.mark.known_bug("run-left-out-package-refuses-yarn-1")
@using("yarn1")
def test_yarn_1_installs_beside_a_stopped_package_for_another_platform(js):
    lock_one_for_another_platform(js)
    result = js.trial.run(*js.frozen, code=None)
    assert not js.versions()
    expect_fixed(result.returncode == 0, result.output)
