"""Directed schedules for starts that find a marker. Every promise is checked at every step."""

import pytest

from keelmirror.consensus.log import Header
from keelmirror.consensus.marker import Marker
from keelmirror.consensus.messages import Append, Position
from tests.consensus.director import Director
from tests.consensus.world import EMPTY


@pytest.mark.parametrize(("dead", "restarted"), [(1, 4), (1, 2), (2, 1), (2, 3)])
def test_a_majority_that_crashed_goes_on_by_itself(dead, restarted):
    world = Director(5, markers=True)
    world.split(*world.nodes[3:])
    world.write()
    for node in world.nodes[:dead]:
        node.crash()
    for _ in range(2):
        for node in world.nodes[dead : dead + restarted]:
            node.start()
        world.run(100)
    world.settle()


@pytest.mark.parametrize("seed", range(8))
def test_a_crash_during_a_save_leaves_a_disk_that_is_trusted(seed):
    world = Director(3, markers=True, seed=seed)
    a, b, _ = world.nodes
    b.sync_ms = 300
    a.propose(b"write")
    world.wait(lambda: b.saving)
    a.crash()
    b.start()
    world.settle()


def only_a_and_b_have_a_write(**settings):
    """Returns b's disk as it was just before. Only b and c can reach each other."""
    world = Director(3, markers=True, **settings)
    a, b, c = world.nodes
    backup = b.backup()
    world.split(c)
    world.write()
    world.run(200)
    world.heal()
    world.split(a)
    world.runners = [b, c]
    return world, b, backup


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_marker_does_not_pass_a_copy_that_lacks_one_entry(disk):
    world, b, backup = only_a_and_b_have_a_write()
    b.start(backup if disk == "old" else EMPTY)
    assert not world.run(10_000, lambda: b.operational)
    world.settle()


def test_restarting_on_an_old_disk_does_not_make_it_current():
    world, b, backup = only_a_and_b_have_a_write()
    b.start(backup)
    world.run(1000)
    b.start()
    assert not world.run(10_000, lambda: b.operational)
    world.settle()


def test_a_marker_does_not_cover_a_lost_catalog():
    world, b, _ = only_a_and_b_have_a_write(keep_entries=0)
    c = world.nodes[2]
    b.start((b.header, b.entries, EMPTY[2]))
    c.start()
    b.snapshot_ms = 60_000
    world.run(1000)
    assert not c.operational
    world.heal()
    world.wait(lambda: b.operational, 70_000)
    world.settle()


def test_a_marker_that_has_missed_a_start_on_another_machine_counts_for_nothing():
    world = Director(3, markers=True)
    a, b, c = world.nodes
    disk, marker = b.backup(), b.marker
    b.marker = Marker()
    b.start()
    world.wait(lambda: b.operational)
    world.split(c)
    world.write()
    world.heal()
    world.split(a)
    b.crash()
    b.marker = marker
    b.start(disk)
    assert not world.run(10_000, lambda: b.operational)
    world.settle()


def test_a_restore_does_not_displace_a_majority_that_has_its_data():
    world = Director(5, markers=True)
    a, *others = world.nodes
    start = Position(10**6, 10**6)
    world.promises.stepped = lambda node, check=world.promises.stepped: node is a or check(node)
    a.start((Header(start.term, (0,) * 5, start, start), (), start))
    world.delay = 20
    world.route = lambda sender, *rest: [1] if sender == a.me else world._route(sender, *rest)
    for node in others:
        node.crash()
    others[0].lose_power()
    for node in others:
        node.start()
    world.runners = others
    world.write()
    assert not a.operational
    assert not a.replica.recovery.comparing  # which would make the others recover again
    assert all(node.state.log.last.index < start.index for node in others)


@pytest.mark.parametrize("emptied", [2, 3])
def test_empty_disks_that_are_vouched_for_do_not_go_on_without_the_restore(emptied):
    world = Director(5, markers=True)
    restored, *left, gone = world.nodes
    start = Position(10**6, 10**6)
    world.promises.stepped = world.promises.applied = lambda *_: None
    for node in world.nodes:
        node.crash()
    restored.start((Header(start.term, (0,) * 5, start, start), (), start))
    for node in left:
        node.start(EMPTY if node in left[:emptied] else None)
    world.run(3000)
    for node in left[:emptied]:
        node.vouch()
    world.run(10_000)
    assert not gone.replica
    assert all(node.operational and node.state.log.last > start for node in (restored, *left))


def restored_beside_a_slow_survivor(replicas, survivor_was):
    world = Director(replicas, markers=True)
    restored, *emptied, survivor = world.nodes
    start = Position(10**6, 10**6)
    world.promises.stepped = world.promises.applied = lambda *_: None
    restored.start((Header(start.term, (0,) * replicas, start, start), (), start))
    for node in emptied:
        node.start(EMPTY)
    survivor.snapshot_ms = 60_000
    if survivor_was == "rebooted":
        survivor.lose_power()
    if survivor_was != "left running":
        survivor.start()
    return world, start


@pytest.mark.parametrize("replicas", [3, 5])
@pytest.mark.parametrize("survivor_was", ["stopped", "rebooted", "left running"])
def test_a_restore_waits_until_a_survivor_has_copied_it(replicas, survivor_was):
    """Only then does the survivor know whether the restore lacks one of its revocations."""
    world, start = restored_beside_a_slow_survivor(replicas, survivor_was)
    *others, survivor = world.nodes
    world.wait(lambda: survivor.catalog == start or any(it.operational for it in others), 90_000)
    assert survivor.catalog == start
    assert world.run(5000, lambda: all(node.operational for node in world.nodes))


def test_a_restore_goes_on_without_a_survivor_that_answered_and_is_gone():
    world, start = restored_beside_a_slow_survivor(3, "stopped")
    restored, emptied, survivor = world.nodes
    world.wait(lambda: restored.replica.recovery.comparing == (survivor.me,))
    survivor.crash()
    world.wait(lambda: restored.replica.recovery.awaited == (survivor.me,))
    restored.vouch()
    emptied.vouch()
    world.wait(lambda: all(node.state.log.last > start for node in (restored, emptied)))


@pytest.mark.parametrize("survivor_dies", [False, True])
def test_a_vouched_restore_waits_for_a_survivor_whose_answers_come_last(survivor_dies):
    world, start = restored_beside_a_slow_survivor(5, "stopped")
    *vouched, gone, survivor = world.nodes
    gone.crash()
    world.route = lambda sender, *_: [200 if sender == survivor.me else 1]
    world.wait(lambda: all(it.replica.recovery.awaited == (gone.me,) for it in vouched))
    for node in vouched:
        node.vouch()
    world.wait(lambda: vouched[0].replica.recovery.comparing == (survivor.me,))
    if survivor_dies:
        survivor.crash()
    else:
        world.wait(
            lambda: survivor.catalog == start or any(it.operational for it in vouched), 90_000
        )
        assert survivor.catalog == start
    world.wait(lambda: all(it.state.log.last > start for it in vouched), 90_000)


def test_a_power_cut_looks_the_same_as_disks_that_have_lost_a_write():
    """So no rule can go on without the last replica in the one case, and wait in the other."""

    def survivors(lost_write):
        world = Director(5, markers=True)
        a, b, c, d, e = world.nodes
        backups = b.backup(), c.backup()
        if lost_write:
            world.hold([a], [d, e], Append)
            assert world.write() in world.promises.saved_at
        for node in world.nodes:
            node.lose_power()
        for node, backup in zip((b, c), backups, strict=True):
            node.header, node.entries, node.catalog = backup
        return [(node.backup(), node.marker) for node in (b, c, d, e)]

    assert survivors(lost_write=True) == survivors(lost_write=False)
