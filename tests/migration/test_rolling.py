"""Upgrading while installs go on: through 0.5.0, then intake, machines, mirrors and replicas."""

import pytest
from msgspec.structs import replace

from keelmirror.verify.leaves import PREVIOUS_FORMAT
from tests.migration import history
from tests.migration.history import INTAKES, PEOPLES
from tests.migration.upgrading import assert_states, events
from tests.support.authority import healthy, leader
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.operating import installing, write_and_install


def upgrade(cluster, *names):
    cluster.stop(*names)
    cluster.start(*names)


@pytest.mark.parametrize("replicas", [1, 3])
def test_no_install_fails(make_old, previous, replicas):
    site = make_old(intake=True, authorities=replicas)
    new, expected = site.new, PEOPLES | INTAKES
    history.make_intakes_history(site)
    history.make_peoples_history(site)
    site.upgrade_to(previous)
    upgrade(new, "intake-0")
    # While no replica runs, a fresh machine cannot ask the time.
    with installing(new, fresh_machines=replicas > 1):
        log = events(new)
        assert_states(new, expected)
        for name in new.names("mirror"):
            upgrade(new, name)
        assert_states(new, expected)

        last = leader(new)
        for name in sorted(new.names("authority"), key=lambda name: name == last):
            upgrade(new, name)
            healthy(new, name)
        assert site.format("mirror-0") == PREVIOUS_FORMAT
        site.finish_anyway()
    assert_states(new, expected)
    assert events(new)[-len(log) :] == log
    write_and_install(new)


def test_a_new_leader_among_old_replicas_loses_nothing(make_old, previous):
    """The order went wrong: only the new replica has the last write."""
    site = make_old(authorities=3)
    new, names = site.new, site.new.names("authority")
    history.make_peoples_history(site)
    site.upgrade_to(previous)
    log, first = events(new), leader(new)
    early = next(name for name in names if name != first)
    for name in (*new.names("mirror"), early):
        upgrade(new, name)
    healthy(new, early)
    # With one old follower behind, only the new one can take over.
    (behind,) = set(names) - {first, early}
    peers = new.node_config(behind).authorities
    with valve_to(new.url(first)) as valve:
        new.stop(behind)
        detoured = tuple(replace(it, url=valve.url) if it.name == first else it for it in peers)
        new.configure(behind, authorities=detoured)
        site.old.up()
        healthy(new, behind)
        valve.holds = "all"
        new.pause(behind)  # or after 3 s it would get the write through the other follower
        site.old.revoke("pkg:pypi/plain@1.0")
        new.kill(first)
        new.resume(behind)
        eventually(lambda: leader(new, [early, behind]) == early, 120, "the new replica leads")
        new.revoke("pkg:pypi/large@1.0", "--timeout=120")  # which needs the old one
        assert site.format(early) == PREVIOUS_FORMAT
        new.stop(behind)

    new.configure(behind, authorities=peers)
    new.start(first, behind)
    site.finish_anyway()

    assert_states(new, PEOPLES | {f"pkg:pypi/{it}@1.0": "revoked" for it in ("plain", "large")})
    assert events(new)[3:] == log
    write_and_install(new)
