"""Stopping a version takes work in proportion to its files, even if all have the same bytes."""

import pytest

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.verify.leaves import State
from keelmirror.wire.writes import Stop
from tests.support.plans import add

FILES = 400


@pytest.mark.parametrize(("action", "state"), [("revoke", State.REVOKED), ("hold", State.HELD)])
def test_identical_files_are_not_compared_in_pairs(offline, monkeypatch, action, state):
    files = [add("same", "1", seed="one", filename=f"same-1-{it}.tar.gz") for it in range(FILES)]
    offline.write(*files)
    reads, read = [], Overlay.at
    monkeypatch.setattr(Overlay, "at", lambda plan, key: reads.append(key) or read(plan, key))
    offline.write(Stop(action, "pkg:pypi/same@1", "malware"))
    assert len(reads) < 50 * FILES
    assert {offline.state(it) for it in files} == {state}
