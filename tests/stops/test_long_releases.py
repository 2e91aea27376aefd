"""A release by digest of more identical files than fit in one version."""

import pytest
from msgspec.structs import replace

from keelmirror.authority.replication.sequencer import WriteJob, _take_part
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import step_of
from keelmirror.verify.leaves import KEY_BYTES, AuditEvent, Entry, State
from keelmirror.wire.writes import ENTRY_FILES, Stop
from tests.support.plans import ADMIN, NOW, ROOT, Offline, add, digest_of, hold, release

VERSION, COUNT = "pkg:pypi/lib@1", 3 * ENTRY_FILES
DIGEST = digest_of(add("lib", "1", seed="x"))


@pytest.fixture
def offline(tmp_path):
    offline = Offline(tmp_path)
    offline.write(*(add("lib", "1", filename=f"{it}.whl", seed="x") for it in range(COUNT)))
    offline.write(hold(VERSION))
    return offline


def releasing(seen=0):
    return WriteJob([step_of(replace(release(DIGEST), seen=seen), ADMIN, ())], who="admin")


def save_part(offline, job):
    _take_part(plan := DeltaPlan(offline.catalog.view(), ROOT, NOW), job)
    assert not job.problem
    if plan.changes:
        offline.put(plan.changes)
    return list(plan.changes.values())


def finish(offline, job):
    parts = []
    while not job.finished:
        parts.append(save_part(offline, job))
    return parts


def states(offline):
    return set(offline.states(VERSION).values())


def test_it_takes_bounded_steps_and_logs_every_file(offline):
    parts = finish(offline, releasing())
    assert max(sum(type(it) is Entry for it in part) for part in parts) <= ENTRY_FILES
    assert states(offline) == {State.ALLOWED}
    events = [it for part in parts for it in part if type(it) is AuditEvent]
    assert sum(len(it.keys) for it in events if it.action == "release") == COUNT * KEY_BYTES


def test_another_attempt_finishes_what_a_deposed_leader_began(offline):
    save_part(offline, releasing(seen := offline.version))
    assert states(offline) == {State.ALLOWED, State.HELD}
    finish(offline, again := releasing(seen))
    assert states(offline) == {State.ALLOWED}
    assert again.tally.released


@pytest.mark.parametrize("is_dated", [True, False])
@pytest.mark.parametrize("target", [VERSION, "pkg:pypi/lib", DIGEST])
def test_a_hold_between_its_parts_stands(offline, target, is_dated):
    save_part(offline, job := releasing(offline.version * is_dated))
    offline.write(hold(target))
    finish(offline, job)
    assert states(offline) == {State.HELD}


@pytest.mark.parametrize("target", [VERSION, DIGEST])
def test_a_revocation_between_its_parts_stands(offline, target):
    save_part(offline, job := releasing(offline.version))
    offline.write(Stop("revoke", target, "malware"))
    finish(offline, job)
    assert states(offline) == {State.REVOKED}
