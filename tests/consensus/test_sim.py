"""The first seeds of the random simulation. `make sim SEED=n` replays one."""

import pytest

from tests.consensus.sim import STORMS, Storm


@pytest.mark.parametrize("first", range(0, 400, 20))
@pytest.mark.parametrize("storm", STORMS)
def test_no_mix_of_faults_loses_a_write_or_misdates_a_beat(storm, first):
    for seed in range(first, first + 20):
        print("seed", seed)
        storm(seed).run()


def test_a_seed_gives_the_same_run_every_time():
    first, second = Storm(7), Storm(7)
    assert first.run() == second.run()
    assert first.world.promises.history == second.world.promises.history
