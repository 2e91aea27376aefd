"""Directed schedules for old and empty disks. The world checks every promise at every step."""

import pytest

from keelmirror.consensus.messages import (
    Ack,
    Append,
    Canvass,
    FetchEntries,
    Position,
    RecoveryReply,
    RecoveryRequest,
    Vote,
)
from keelmirror.errors import Damaged, KeelError
from tests.consensus.director import Director, real
from tests.consensus.world import EMPTY


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_replica_on_a_bad_disk_forms_no_majority_with_one_that_lags(disk):
    world = Director(3)
    a, b, c = world.nodes
    backup = b.backup() if disk == "old" else EMPTY
    world.split(c)
    world.write()
    world.heal()
    world.split(a)
    world.runners = [b, c]
    b.start(backup)
    world.run(10_000)
    assert not b.operational
    world.settle()


def test_two_bad_disks_do_not_vouch_for_each_other():
    world = Director(5)
    a, b, c, d, e = world.nodes
    world.split(d, e)
    world.write()
    world.heal()
    world.split(a)
    b.start(EMPTY)
    c.start(EMPTY)
    world.run(10_000)
    world.settle()


def test_the_best_log_is_adopted_and_synced_before_a_replica_is_operational():
    world = Director(3)
    _, b, c = world.nodes
    world.split(c)
    saved = world.write()
    world.heal()
    world.hold(kind=Append)
    b.sync_ms = 300
    b.start(EMPTY)
    world.wait(lambda: b.operational)
    assert saved in [entry.position for entry in b.entries]


@pytest.mark.parametrize("disk", [None, EMPTY])
def test_a_restarted_replica_does_not_vote_twice_in_a_term(disk):
    world = Director(5)
    a, b, c, d, e = world.nodes
    world.hold(kind=Append)
    to_b = world.hold([c], [b], Canvass, real)
    to_e = world.hold([c], [e], Canvass, real)
    from_a = world.hold([a], [b, d], Canvass, real)
    _both_stand(world, a, c)
    world.deliver(from_a + to_e)
    assert a.leading
    world.split(a)
    b.start(disk)
    world.wait(lambda: b.operational)
    world.deliver(_knowing(to_b, b))
    assert not c.leading
    world.settle()


def _both_stand(world, first, second):
    """Both ask for real votes in the same term, and keep waiting for them."""
    term = first.state.term
    world.hold(kind=Canvass, when=real)
    world.hold([first], [second])
    world.hold([second], [first])
    world.runners = []
    world.wait(lambda: not first.leading)
    world.runners = [first, second]
    world.wait(lambda: first.state.term > term and second.state.term > term)
    world.runners = []
    world.run(10)
    assert first.state.term == second.state.term == term + 1


def _knowing(held, node):
    """The same messages, as if sent after their sender had heard of the node's restart."""
    return [(to, type(m)(m.sender, m.term, node.state.vector, m.body)) for to, m in held]


def test_the_vote_of_a_replica_that_has_since_lost_its_disk_stops_counting():
    world = Director(5)
    a, b, c, d, _ = world.nodes
    world.hold(kind=Append)
    to_b = world.hold([a], [b], Canvass, real)
    to_d = world.hold([a], [d], Canvass, real)
    _both_stand(world, a, c)
    world.deliver(to_b)
    world.hold([b], [a])
    b.start(EMPTY)
    world.wait(lambda: b.operational)
    world.deliver(to_d)
    assert not a.leading
    world.settle()


@pytest.mark.parametrize("late", [False, True])
def test_the_ack_of_a_replica_that_has_since_lost_its_disk_stops_counting(late):
    world = Director(5)
    a, b, c, d, e = world.nodes
    to_c = world.hold([a], [c])
    world.hold([a], [d, e])
    acks = world.hold([b], [a], Ack) if late else None
    a.propose(b"write")
    world.run(50)
    world.hold([a], [b])
    world.hold([b], [a])
    b.start(EMPTY)
    world.wait(lambda: b.operational)
    world.deliver(to_c)
    if late:
        world.deliver(acks)
    assert not a.replica.ready
    world.settle()


def test_the_answer_of_a_replica_that_has_since_lost_its_disk_stops_counting():
    world = Director(5)
    a, b, c, d, e = world.nodes
    world.hold([a], [c, d, e], Append)
    a.propose(b"write")
    world.run(50)
    world.hold([b], [a])
    world.hold([a], [b])
    asks = world.hold([b], [d, e], RecoveryRequest)
    b.start(EMPTY)
    world.run(50)  # c alone answers, and is the only one to know of b's restart
    world.hold([b], [c])
    c.start(EMPTY)
    world.wait(lambda: c.operational)
    world.deliver(asks)
    world.rules.pop(0)
    world.hold([a], [d, e])
    world.hold([d, e], [a, c])
    world.run(300)
    world.settle()


@pytest.mark.parametrize("repeated", [False, True])
def test_bad_disks_that_take_turns_do_not_pass_for_a_full_set_of_answers(repeated):
    """Never more than two disks are bad, yet all three holders of a write answer without it."""
    world = Director(5)
    a, b, c, d, e = world.nodes
    world.split(d, e)
    world.write()
    world.heal()
    world.hold(kind=Append)
    answers = world.hold(None, [a], RecoveryReply)
    world.hold([a], [c], RecoveryRequest)
    b_asks = world.hold([b], None, RecoveryRequest)
    b.start(EMPTY)
    a.start(EMPTY)
    world.run(100)  # b answers, empty
    world.hold([a], [b], RecoveryRequest)
    world.deliver(b_asks)
    del world.rules[3]
    world.wait(lambda: b.operational)
    del world.rules[2]
    world.hold([c], None, RecoveryRequest)
    c.start(EMPTY)
    world.run(1000)  # c answers, empty
    for _ in range(1 + repeated):
        world.deliver(answers)
    assert not a.operational
    world.settle()


def test_an_empty_disk_gets_an_incarnation_above_all_its_earlier_ones():
    world = Director(3)
    b = world.nodes[1]
    for disk in (None, None, EMPTY):
        before = b.state.vector[b.me]
        b.start(disk)
        world.wait(lambda: b.operational)
        assert b.state.vector[b.me] > before
    world.settle()


def test_replies_to_an_earlier_start_are_ignored():
    """They echo the steady clock of another boot, and would pass for the newest for a long time."""
    world = Director(3)
    a = world.nodes[0]
    world.run(60_000)
    replies = world.hold(None, [a], Ack | Vote)
    world.run(200)
    world.heal()
    a.start()
    world.wait(lambda: a.operational)
    world.deliver(replies)
    world.elect(a)
    world.converge()


def test_a_source_that_goes_back_to_an_old_disk_is_not_copied_from():
    world = Director(3)
    a, b, c = world.nodes
    world.split(a)
    a.propose(b"never saved")
    world.run(50)
    backup = a.backup()
    world.elect(b)
    world.heal()
    world.converge()
    world.hold([b], [c])
    world.write()
    world.heal()
    world.hold(kind=Append)
    world.hold([c], [b], FetchEntries)
    c.start()
    b.propose(b"unsaved")
    world.run(50)
    b.start(backup)
    world.heal()
    world.hold(None, [b], RecoveryReply)
    world.run(5000)
    world.settle()


def test_a_replica_does_not_vote_or_answer_before_it_has_the_catalog():
    world = Director(3, keep_entries=4)
    b = world.nodes[1]
    for _ in range(10):
        world.converge()
    b.snapshot_ms = 60_000
    for disk in (EMPTY, (b.header, b.entries, EMPTY[2])):
        b.start(disk)
        assert not world.run(59_000, lambda: b.operational)
        world.wait(lambda: b.operational)
    world.settle()


def test_a_follower_keeps_its_entries_until_the_catalog_that_replaces_them_is_loaded():
    world = Director(3, keep_entries=4)
    c = world.nodes[2]
    world.split(c)
    for _ in range(10):
        world.write()
    kept, c.snapshot_ms = c.entries, 10_000
    world.heal()
    world.run(5000)
    assert c.entries == kept
    world.settle()


def test_the_only_catalog_that_held_a_write_is_rebuilt_from_another_replicas_log():
    world = Director(3, keep_entries=0)
    c, b, a = world.nodes  # of two equal logs, the later replica's is copied
    world.split(c)
    world.elect(a)
    world.write()
    world.run(200)
    commit = a.state.commit
    world.hold([a], [b], Append, lambda append: append.commit > commit)
    saved = world.write()
    assert a.state.log.floor == saved.index > b.catalog.index
    world.run(50)
    a.start((a.header, a.entries, EMPTY[2]))
    b.start()
    c.start()
    world.settle()


def test_a_recovering_replica_signs_nothing():
    world = Director(3, keep_entries=0)
    a, b, c = world.nodes
    commit = a.state.commit
    world.hold([a], [b], Append, lambda append: append.commit > commit)
    saved = world.write()
    world.run(50)
    world.hold([c], [b])
    b.start()
    world.wait(lambda: b.catalog == saved)
    assert not b.operational
    assert b.me not in world.promises.signers[saved.index]


def test_after_a_majority_outage_a_majority_must_be_vouched_for():
    world = Director(5)
    a, b, c, d, e = world.nodes
    world.split(a, b)
    world.elect(c)
    world.write()
    world.heal()
    for node in (d, e):
        node.crash()
    for node in (a, b, c):
        node.start()
    for node in (a, b, c):
        world.run(5000)
        assert not any(each.operational for each in world.nodes)
        node.vouch()
    world.settle()


def test_an_empty_disk_cannot_be_vouched_for():
    world = Director(3)
    world.nodes[1].start(EMPTY)
    with pytest.raises(KeelError, match="empty"):
        world.nodes[1].vouch()


def test_a_replica_stops_when_too_many_bad_disks_have_rewritten_history():
    world = Director(3)
    a, b, c = world.nodes
    backups = b.backup(), c.backup()
    world.converge()
    world.split(a)
    world.promises.stepped = world.promises.applied = lambda *_: None
    for node, backup in zip((b, c), backups, strict=True):
        node.start(backup)
        node.vouch()
    world.elect(b)
    world.heal()
    with pytest.raises(Damaged, match="history was lost"):
        world.run(5000)


def test_whoever_recovers_first_has_heard_what_each_marker_shows():
    world = Director(3)
    a, b, _ = world.nodes
    for node in world.nodes:
        node.lose_power()
    world.hold([a], None, RecoveryRequest)
    for node in world.nodes:
        node.start()
    a.state.promised = applied = Position(99, 99)
    recovery = b.replica.recovery
    world.wait(lambda: recovery.unproven is not None)
    assert recovery.unproven < recovery.promised == applied
