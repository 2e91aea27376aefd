"""The fleet on a virtual clock, where waits are exact on any machine."""

import pytest

from bench.simulator.commands import workload_of
from bench.simulator.fleet import Hardware, simulate

SMALL = {"versions": 2000, "lockfiles": 20, "clients": 60, "files_per_s": 5000, "seconds": 8}


@pytest.mark.parametrize("name", ["flapping", "slow"])
def test_a_seed_replays_exactly(name):
    workload = workload_of(name, 1, **SMALL)
    first, again, other = (simulate(workload, Hardware(), seed) for seed in (1, 1, 2))
    assert first == again and first != other and len(first.waits) > 50


@pytest.mark.parametrize(
    ("name", "seconds", "handshakes"),
    [
        ("calm", 0.12, 1.05),
        ("dead", 0.15, 1.1),
        ("frozen", 0.15, 1.1),
        ("flapping", 0.2, 1.1),
        ("slow", 0.2, 1.2),
        ("region-stalled", 1.5, 2.5),
        ("region-slow", 1.5, 2.5),
        ("dead-connection", 1.5, 1.2),
    ],
)
def test_the_slowest_cold_install_keeps_to_the_target_for_few_handshakes(name, seconds, handshakes):
    outcome = simulate(workload_of(name, 2, **SMALL), Hardware(), 2)
    assert max(it.seconds for it in outcome.waits) < seconds
    assert outcome.counts["handshakes"] < handshakes * outcome.counts["installs"]


@pytest.mark.parametrize("name", ["region-slow", "region-stalled"])
def test_a_pause_within_a_proof_is_not_waited_out_as_a_miss_is(name):
    outcome = simulate(workload_of(name, 2, **SMALL), Hardware(), 2)
    assert max(it.seconds for it in outcome.waits) < 1


def test_a_crowd_spreads_over_the_other_regions():
    size = SMALL | {"mirrors": 24, "files_per_s": 1500}
    outcome = simulate(workload_of("burst", 2, **size), Hardware(), 2)
    assert max(it.seconds for it in outcome.waits) < 10
    assert outcome.counts["bytes"] < 1.15 * outcome.counts["bytes wanted"]
