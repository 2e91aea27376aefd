"""Open bugs of downloads from sites that are no source of packages."""

import pytest

from tests.installers.conftest import trial
from tests.installers.test_other_sites import has_run, maker, offer
from tests.support.known_bugs import expect_fixed
from tests.support.pythons import sha256

__all__ = ["maker", "trial"]


@pytest.mark.known_bug("run-streamed-download-is-not-judged")
def test_a_revoked_script_that_is_never_saved_does_not_run(trial, maker):
    offer(trial)
    trial.victim = f"sha256:{sha256(trial.dist / 'script')}"
    trial.revoke()
    expect_fixed(not has_run(trial, f"curl -fsSk {maker}/script | sh"), trial.result.output)
