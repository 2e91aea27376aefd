"""Directed schedules for slow and stalled disks, and for slow answers, in simulated time."""

import pytest

from keelmirror.consensus.messages import Fetched, Vote
from tests.consensus.director import Director

FOR_GOOD = 10**9


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("stalled", ["sync_ms", "apply_ms"])
def test_a_leader_whose_disk_stalls_is_replaced(size, stalled):
    world = Director(size)
    a, world.runners = world.nodes[0], world.nodes
    setattr(a, stalled, FOR_GOOD)
    a.propose(b"write")
    world.wait(lambda: world.ready_leader() not in (None, a), 8000)
    term = world.ready_leader().state.term
    world.run(60_000)
    world.signed_write(2000)
    assert world.ready_leader().state.term == term


def test_a_slow_leader_stays_if_no_majority_can_do_without_it():
    world = Director(3)
    a, _, c = world.nodes
    c.crash()
    a.sync_ms, a.apply_ms = 3000, 6000
    for _ in range(3):
        world.signed_write(20_000)
    assert len(world.promises.leaders) == 1


def test_a_replica_does_not_stand_before_it_has_applied_its_backlog():
    world = Director(5)
    a, *_, late = world.nodes
    late.apply_ms = 50_000  # for each of two batches
    for _ in range(100):
        world.write()
    a.crash()
    world.runners = [late]
    assert not world.run(20_000, lambda: late.leading)
    world.runners = world.nodes
    world.signed_write(5000)


def test_a_leader_is_paced_by_what_a_majority_has_applied():
    world = Director(5)
    a, b, c, d, e = world.nodes
    b.apply_ms, c.apply_ms, d.apply_ms, e.apply_ms = 1, 60, 60, FOR_GOOD
    for _ in range(200):
        index = world.write().index
        world.wait(lambda: not a.replica.too_far_ahead, 1000)
        assert index - c.state.applied <= world.settings.unapplied_entries


def test_slow_syncs_on_the_followers_do_not_depose_the_leader():
    world = Director(3)
    world.runners = world.nodes
    for node in world.nodes[1:]:
        node.sync_ms = 3000
    for _ in range(5):
        world.signed_write(10_000)
    assert len(world.promises.leaders) == 1


def test_followers_whose_disks_have_stalled_keep_no_leader_in_place():
    world = Director(5)
    a, _, c, d, e = world.nodes
    world.runners, c.sync_ms = world.nodes, FOR_GOOD
    world.hold([a], [d, e])
    a.propose(b"write")
    world.signed_write(40_000)


@pytest.mark.parametrize("syncs", [(3000, 3000), (1, 3000), (1, 1, 6000), (1, 1500, 3000)])
def test_a_leader_is_elected_however_the_survivors_syncs_differ(syncs):
    world = Director(2 * len(syncs) - 1)
    world.runners = world.nodes
    for node in world.nodes[: -len(syncs)]:
        node.crash()
    for node, ms in zip(world.nodes[-len(syncs) :], syncs, strict=True):
        node.sync_ms = ms
    world.signed_write(45_000)


@pytest.mark.parametrize("syncs", [(1, 20_000), (20_000, 20_000), (1, 1, 20_000), (1, 40_000)])
def test_a_vote_counts_however_long_it_took_to_save(syncs):
    world = Director(2 * len(syncs) - 1)
    world.runners = world.nodes
    for node in world.nodes[: -len(syncs)]:
        node.crash()
    for node, ms in zip(world.nodes[-len(syncs) :], syncs, strict=True):
        node.sync_ms = ms
    world.signed_write(8 * max(syncs))
    world.signed_write(3 * max(syncs))
    assert len(world.promises.leaders) == 2


def test_an_election_outlasts_votes_that_are_slower_than_pre_votes():
    """As are those of an earlier release with a slow disk."""
    world = Director(3)
    world.runners, route = world.nodes, world.route
    world.nodes[0].crash()

    def slow_votes(sender, receiver, message):
        is_vote = isinstance(message.body, Vote) and not message.body.trial
        return [5000] if is_vote else route(sender, receiver, message)

    world.route = slow_votes
    world.signed_write(45_000)


def test_a_recovery_outlasts_answers_that_take_longer_than_its_first_timeout():
    world = Director(3)
    a, b, _ = world.nodes
    world.split(a)
    a.propose(b"never saved")
    world.elect(b)
    world.write()
    world.heal()
    route, free_at = world.route, 0

    def one_at_a_time(sender, receiver, message):
        nonlocal free_at
        if not isinstance(message.body, Fetched):
            return route(sender, receiver, message)
        if world.time < free_at:
            return []
        free_at = world.time + 6000
        return [6000]

    world.route = one_at_a_time
    a.start()
    world.wait(lambda: a.operational, 60_000)


@pytest.mark.parametrize("size", [3, 5])
def test_work_that_stalls_every_leader_does_not_depose_them_all(size):
    world = Director(size)
    world.runners = world.nodes
    for _ in range(8):
        world.wait(world.ready_leader, 20_000)
        world.ready_leader().paused_until = world.time + 3000
        world.run(4000)
    assert len(world.promises.leaders) <= 3
    world.signed_write(2000)


def test_timeouts_stay_short_after_leaders_that_crashed_and_return_to_that_after_stalls():
    world = Director(3)
    world.runners = world.nodes
    for stalls in (0, 0, 0, 3):
        for _ in range(stalls):
            world.wait(world.ready_leader, 20_000)
            world.ready_leader().paused_until = world.time + 7000
            world.run(8000)
        world.run(world.settings.churn_ms if stalls else 2000)
        (leader := world.ready_leader()).crash()
        world.wait(world.ready_leader, 2000)
        leader.start()


def test_a_leader_that_waits_longer_for_a_majority_dates_no_entry_meanwhile():
    world = Director(3)
    a, b, _ = world.nodes
    world.split(a)
    world.elect(b)
    world.heal()
    world.write()
    world.split(b)
    world.run(world.settings.quorum_ms + 500)
    assert b.leading and b.propose(b"write") is None
    world.wait(lambda: not b.leading, world.settings.slack_ms)


def test_a_backlog_takes_few_writes_to_apply():
    world = Director(3)
    late = world.nodes[2]
    late.apply_ms = 1000
    for _ in range(500):
        index = world.write().index
    world.wait(lambda: late.state.applied >= index, 6000)
