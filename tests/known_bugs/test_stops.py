"""Open bugs of holds and revocations."""

import pytest

from tests.stops.test_late_commits import release_beside_a_late_hold
from tests.support.authority import leader
from tests.support.known_bugs import expect_fixed


@pytest.mark.known_bug("authority-next-leader-dates-late-hold-early")
def test_a_late_hold_outlasts_a_release_also_if_its_leader_is_lost(make_cluster):
    """The next leader knows only when the hold was planned, so the release ends it."""
    cluster = make_cluster(authorities=3, mirrors=1)
    outcome = release_beside_a_late_hold(
        cluster, election=True, then=lambda: cluster.kill(leader(cluster))
    )
    expect_fixed(outcome.blocked == [0], outcome)
