"""Open bugs of `keel install` and `keel check`."""

import pytest

from tests.install.test_what_stays import it, site
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel

__all__ = ["it", "site"]


@pytest.mark.known_bug("install-refusal-by-pip-exits-1")
def test_a_revoked_version_that_pip_needs_after_trying_another_gives_exit_3(it):
    it.publish(wheel(it.dist, it.name, "0.9"), wheel(it.dist, it.name, "1.0.0"))
    it.publish(wheel(it.dist, f"{it.name}top", dependencies=[f"{it.name}==1.0.0"]))
    it.revoke()
    it.require(it.name, f"{it.name}top")
    result = it.keel("install", code=None)
    assert result.returncode and it.victim in result.stderr
    expect_fixed(result.returncode == 3, result.output)
