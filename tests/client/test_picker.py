"""Which chunks a machine asks its peers for."""

import random

import pytest

from keelmirror.client.sharing.site.picker import REQUESTS, Parent, Picker


@pytest.mark.parametrize("seed", range(20))
def test_a_slow_peer_does_not_keep_a_reader_waiting_for_the_next_chunk(seed):
    picker, waited = Picker(64, random.Random(seed)), 0
    picker.parents.append(peer := Parent(has=picker.missing))
    for second in range(64):
        while picker.pick(peer, second) is not None:
            pass
        first = picker.missing & -picker.missing
        picker.delivered(peer, second + 1)
        waited = waited + 1 if picker.missing & first else 0
        assert waited <= REQUESTS + 1
    assert not picker.missing
