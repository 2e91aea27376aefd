"""A replica whose machine is rolled back with its memory recovers before it votes."""

import copy
from random import Random

import msgspec
import pytest

from keelmirror.consensus.messages import Body, Handover, RaftMessage, Timer, decode, encode
from tests.consensus.director import Director

CLOCKS = [(False, False), (True, False), (True, True)]  # whether timer and wall clock stood still


def forgotten_write(size, stood_still, leader_forgets=False, seconds=1):
    """A bare majority has a write. One of them is rolled back, and the others are cut off.

    The promises' own check would object to that replica until it notices. What counts is whether
    those who lack the write then go on.
    """
    world = Director(size)
    world.run(1000)
    majority, rest = world.nodes[: size // 2 + 1], world.nodes[size // 2 + 1 :]
    forgetful = majority.pop(0 if leader_forgets else 1)
    world.wait(lambda: forgetful.state.synced)
    snapshot = forgetful.snapshot()
    world.split(*rest)
    position = world.write()
    forgetful.crash()
    world.split(*majority)
    world.run(1000 * seconds)
    world.promises._no_majority_lacks_a_saved_write = lambda: None
    timer, wall = stood_still
    forgetful.roll_back(snapshot, timer_stood_still=timer, wall_stood_still=wall)
    world.heal()
    world.split(*majority)
    world.runners = world.nodes
    return world, forgetful, rest, position


def keeps(world, forgetful, rest, position):
    world.run(10_000)
    forgetful.skew = 0  # NTP has set its clock
    assert not world.run(20_000, lambda: any(it.leading for it in (forgetful, *rest)))
    assert not forgetful.operational
    world.settle()
    assert all(it.state.log.has(position) for it in world.nodes)


@pytest.mark.parametrize("seconds", [1, 300])
@pytest.mark.parametrize("leader_forgets", [False, True])
@pytest.mark.parametrize("stood_still", CLOCKS)
@pytest.mark.parametrize("size", [3, 5])
def test_a_replica_that_is_rolled_back_loses_no_write(size, stood_still, leader_forgets, seconds):
    keeps(*forgotten_write(size, stood_still, leader_forgets, seconds))


def test_a_replica_that_is_restored_with_its_memory_loses_no_write():
    world = Director(3)
    a, b, c = world.nodes
    world.run(1000)
    memory, disk, marker = copy.deepcopy(vars(b.state)), b.backup(), b.marker
    world.split(c)
    world.write()
    a.crash()
    world.split(a)
    world.run(1000)
    vars(b.state).update(memory)
    (b.header, b.entries, b.catalog), b.marker = disk, marker
    world.heal()
    world.runners = [c]
    world.run(20_000)
    assert not b.operational


@pytest.mark.parametrize("size", [3, 5])
def test_peers_timers_tell_it_before_its_wall_clock_is_set(size):
    world, forgetful, *_ = forgotten_write(size, (True, True))
    world.wait(lambda: not forgetful.operational, 5000)


@pytest.mark.parametrize("stood_still", CLOCKS)
def test_its_wall_clock_tells_it_if_the_other_has_forgotten_its_timer(stood_still):
    world, forgetful, [other], position = forgotten_write(3, stood_still)
    other.state.missed_time._readings.clear()  # as a restart does
    keeps(world, forgetful, [other], position)


def test_it_takes_part_again_at_once_if_the_others_are_well():
    world = Director(3)
    snapshot = (node := world.nodes[1]).snapshot()
    world.write()
    world.run(5000)
    node.roll_back(snapshot, timer_stood_still=True, wall_stood_still=False)
    world.wait(lambda: not node.operational, 200)
    world.wait(lambda: node.operational, 200)


@pytest.mark.parametrize("seed", range(20))
def test_stalls_slow_links_and_wrong_wall_clocks_are_no_missed_time(seed):
    """With one of three down, a recovery would need an operator."""
    world, random = Director(3), Random(seed)
    world.nodes[2].crash()
    world.runners = running = world.nodes[:2]
    vector = running[0].state.vector
    for _ in range(30):
        world.delay = random.choice([1, 1, 300, 4000])
        random.choice(running).paused_until = world.time + random.choice([0, 1000, 60_000])
        running[seed % 2].skew = random.choice([0, -5000, 5000, 10**7, -(10**7)])
        world.wait(lambda: all(it.paused_until <= world.time for it in running), 70_000)
        world.run(random.randrange(5000))
    running[seed % 2].skew, world.delay = 0, 1
    world.write()
    assert [it.state.vector for it in running] == [vector, vector]


def test_messages_pass_between_this_release_and_the_last():
    class Released(msgspec.Struct, array_like=True):
        sender: int
        term: int
        vector: tuple[int, ...]
        body: Body
        epoch: int = 0

    old = Released(0, 1, (1, 2, 3), Handover())
    new = RaftMessage(0, 1, (1, 2, 3), Handover(), 0, 99, (Timer(5, 0), None, None))
    assert msgspec.msgpack.decode(encode(new)[1:], type=Released) == old
    assert decode(b"\1" + msgspec.msgpack.encode(old), 3) == RaftMessage(
        0, 1, (1, 2, 3), Handover()
    )


def slow_together(size, slow_ms):
    """A bare majority runs, and all its wall clocks have been equally slow since it started."""
    world = Director(size, markers=True)
    world.run(100_000)
    for node in world.nodes:
        node.crash()
        node.skew = -slow_ms
    for node in world.nodes:
        node.start()
    world.runners = world.nodes
    world.write()
    world.runners = running = world.nodes[: size // 2 + 1]
    for node in world.nodes[len(running) :]:
        node.crash()
    world.write()
    return world, running


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("size", [3, 5])
def test_clocks_that_are_all_put_right_are_no_missed_time(size, seed):
    random = Random(seed)
    world, running = slow_together(size, slow_ms := random.choice([1000, 2000, 60_000]))
    vector = running[0].state.vector
    for left in (slow_ms // 2, 0)[seed % 2 :]:
        for node in random.sample(running, len(running)):
            node.skew = -left
            world.run(random.choice([0, 0, 300, 8000]))
        world.write()
    assert all(it.state.vector == vector for it in running)

    # A peer that restarts has forgotten the step, and its word is no news either.
    world.write()
    world.run(1000)
    (restarted := random.choice(running)).crash()
    restarted.start()
    world.write()
    others = [at for at, it in enumerate(running) if it is not restarted]
    assert all(running[at].state.vector[at] == vector[at] for at in others)


def test_a_step_of_a_clock_that_never_agreed_excuses_nothing():
    world, forgetful, [other], position = forgotten_write(3, (True, True), seconds=300)
    other.crash()
    other.skew = -1_000_000
    other.start()
    world.run(10_000)
    other.skew = 0
    keeps(world, forgetful, [other], position)


def test_two_that_are_rolled_back_together_do_not_excuse_each_other():
    world = Director(5)
    world.run(1000)
    leader, *forgetful = world.nodes[:3]
    rest = world.nodes[3:]
    world.wait(lambda: all(it.state.synced for it in forgetful))
    snapshots = [it.snapshot() for it in forgetful]
    world.split(*rest)
    position = world.write()
    for node in (leader, *forgetful):
        node.crash()
    world.run(300_000)
    world.promises._no_majority_lacks_a_saved_write = lambda: None
    for node, snapshot in zip(forgetful, snapshots, strict=True):
        node.roll_back(snapshot, timer_stood_still=True, wall_stood_still=True)
        node.skew = 0
    world.runners = world.nodes
    world.run(10_000)
    for node in rest:
        node.state.missed_time._readings.clear()  # as a restart does
    world.heal()
    assert not world.run(30_000, lambda: any(it.leading for it in world.nodes))
    leader.start()
    world.settle()
    assert all(it.state.log.has(position) for it in world.nodes)
