"""Open bugs of `keel install`."""

import pytest

from tests.install.test_build_hooks import it, running, upstream
from tests.install.test_failures import with_script
from tests.support.known_bugs import expect_fixed

__all__ = ["it", "running", "upstream"]


@pytest.mark.known_bug("install-fails-when-backend-runs-npm-ci")
def test_a_backend_may_run_npm_ci_in_a_project_with_both_lockfiles(it):
    with_script(it, "true", "")
    it.lock_project()
    it.write("hook.py", "import subprocess; subprocess.run(['npm', 'ci'], check=True)")
    said = it.keel("install", code=None)
    expect_fixed(not said.returncode, said.output)
