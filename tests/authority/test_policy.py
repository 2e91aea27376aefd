"""The policy's rules, on a real catalog and without a log."""

import pytest

from keelmirror.authority.steps import Objection, step_of
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import Entry, State
from keelmirror.wire.writes import Assess, Set, Waive
from tests.support.plans import add

POLICY = Set("cluster", "policy", b'{"deny-licenses": ["SSPL-1.0"]}')


def test_a_publish_that_a_policy_overtakes_is_held_until_its_licence_is_read(offline):
    offline.write(POLICY, add("a"))
    [saved] = offline.leaves("pkg:pypi/a", Entry)
    assert saved.state is State.HELD and "cannot be read yet" in saved.reason


def test_a_team_can_change_nothing_of_the_policy_even_for_its_own_packages():
    team = Grant("team", ("publish", "revoke"), prefixes=("pypi/a",))
    assert team.may_stop("pypi/a")
    for op in (POLICY, Waive("pkg:pypi/a", 60, "why"), Assess("pypi", "a", "GHSA-a")):
        with pytest.raises(Objection, match="lacks the scope"):
            step_of(op, team, [op])
