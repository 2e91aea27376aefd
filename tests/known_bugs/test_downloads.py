"""Open bugs of downloads from sites that are no source of packages."""

import pytest

from tests.installers.conftest import trial
from tests.installers.test_other_sites import UNPACK, has_run, maker, offer
from tests.support.known_bugs import expect_fixed
from tests.support.pythons import sha256

__all__ = ["maker", "trial"]


@pytest.mark.known_bug("run-streamed-download-is-not-judged")
def test_a_revoked_archive_that_is_unpacked_in_memory_does_not_run(trial, maker):
    offer(trial)
    trial.victim = f"sha256:{sha256(trial.dist / 'latest')}"
    trial.revoke()
    expect_fixed(not has_run(trial, f"{UNPACK} {maker}/latest; sh tool"), trial.result.output)
