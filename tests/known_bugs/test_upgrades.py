"""Open bugs of upgrades."""

import time

import pytest

from tests.migration.conftest import make_previous, previous, releases
from tests.support.authority import leader, others
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel

__all__ = ["make_previous", "previous", "releases"]


def revocation_with_one_down(site, *, stalls):
    """In step 5 of the upgrade from 0.4.0, when only the leader is left."""
    site.new.publish(wheel(site.dist, "lib"))
    followers = others(site.new, first := leader(site.new))
    for name in ("mirror-0", *followers):
        site.new.restart(name)
    if stalls:
        site.new.pause(first)
        site.new.publish(wheel(site.dist, "other"))  # which waits for the election
        site.new.resume(first)
    time.sleep(5)
    if not site.new.local.running([first]):  # as its unit would
        site.old.keel("up", "--dir", site.old.folder, "--timeout", 5, code=None)
    time.sleep(5)
    site.new.kill(followers[0])
    words = "revoke", "pkg:pypi/lib@1.0", "--reason", "malware", "--yes", "--timeout", 20
    return site.new.keel(*words, code=None)


@pytest.mark.known_bug("upgrade-election-shuts-out-remaining-replicas")
def test_an_old_leader_that_stalls_in_the_upgrade_still_counts_for_a_majority(make_previous):
    """`_may_write` lets a new leader go to a new format as soon as a bare majority reads it.

    A replica of 0.4.0 stops at the first such entry. So an election ends the upgrade.
    """
    options = {"authorities": 3, "mirrors": 1, "max_age": 10, "signers": 0}
    control = revocation_with_one_down(site := make_previous(**options), stalls=False)
    assert not control.returncode, control.output
    site.new.kill(*site.new.names())
    result = revocation_with_one_down(make_previous(**options), stalls=True)
    expect_fixed(not result.returncode, result.output)
