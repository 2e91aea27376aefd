"""A large revocation that is interrupted, or sent again, after a part of it was saved."""

from hashlib import sha256

import pytest

from keelmirror.authority.replication.sequencer import WriteJob
from keelmirror.authority.rules import deferral, marking
from keelmirror.authority.rules.steps import Objection, step_of
from keelmirror.verify.leaves import KEY_BYTES, AuditEvent, State, tombstone_key
from tests.stops.test_deferral import files_in, finish, job_of, take_part
from tests.support.authority import revoke
from tests.support.plans import ADMIN, Offline, add, digest_of, hold


def logged(offline):
    events = [leaf for _, leaf in offline.catalog.view().leaves() if type(leaf) is AuditEvent]
    keys = b"".join(event.keys for event in events if event.action == "revoke")
    return [keys[at : at + KEY_BYTES] for at in range(0, len(keys), KEY_BYTES)]


@pytest.mark.parametrize("parts", [1, 2, 5])
def test_the_log_names_each_digest_once(tmp_path, monkeypatch, parts):
    monkeypatch.setattr(deferral, "PART_BYTES", 2000)
    (offline := Offline(tmp_path)).write(add("other"))
    digests = [sha256(b"%d" % number).digest() for number in range(200)]
    ops = [revoke(f"sha256:{digest.hex()}") for digest in digests]
    interrupted = job_of(offline, ops)
    for _ in range(parts):
        take_part(offline, interrupted)
    finish(offline, job_of(offline, ops))

    assert sorted(logged(offline)) == sorted(map(tombstone_key, digests))


def test_the_log_names_a_file_whose_tombstone_another_write_has_met(tmp_path, monkeypatch):
    monkeypatch.setattr(deferral, "PART_BYTES", 2000)
    (offline := Offline(tmp_path)).write(*(files := [add("lib", str(it)) for it in range(60)]))
    take_part(offline, job := job_of(offline, [revoke(digest_of(it)) for it in files]))
    offline.write(hold("pkg:pypi/lib"))
    assert finish(offline, job)[0] == 60
    assert {key for key, _ in files_in(offline.catalog.view())} <= {*logged(offline)}


def test_an_interrupted_revocation_leaves_no_version_half_revoked(tmp_path, monkeypatch):
    monkeypatch.setattr(deferral, "PART_BYTES", 2000)
    versions, offline = [str(it) for it in range(60)], Offline(tmp_path)
    names = ((it, f"lib-{it}.{kind}") for it in versions for kind in ("tar.gz", "zip"))
    offline.write(*(add("lib", it, seed=name, filename=name) for it, name in names))
    take_part(offline, job_of(offline, [revoke(f"pkg:pypi/lib@{it}") for it in versions]))
    for _, steps in list(deferral.interrupted(offline.catalog.view())):
        finish(offline, WriteJob(steps))
    states = {frozenset(offline.states(f"pkg:pypi/lib@{it}").values()) for it in versions}
    assert states == {frozenset([State.ALLOWED]), frozenset([State.REVOKED])}
    revoked = {key for key, it in files_in(offline.catalog.view()) if it.state is State.REVOKED}
    assert revoked <= {*logged(offline)}


def test_an_interrupted_revocation_closes_the_versions_that_it_named(tmp_path):
    (offline := Offline(tmp_path)).write(add("lib", "1"), by_digest := add("lib", "2"))
    take_part(offline, job_of(offline, [revoke("pkg:pypi/lib@1"), revoke(digest_of(by_digest))]))
    for _, steps in list(deferral.interrupted(offline.catalog.view())):
        finish(offline, WriteJob(steps))
    offline.write(add("lib", "2", seed="rebuilt 2", filename="lib-2.zip"))
    with pytest.raises(Objection, match="revoked"):
        offline.write(add("lib", "1", seed="rebuilt 1", filename="lib-1.zip"))


def test_a_later_objection_does_not_undo_the_end_of_a_sweep(tmp_path, monkeypatch):
    monkeypatch.setattr(marking, "ENTRY_FILES", 10)
    (offline := Offline(tmp_path)).write(*(add("lib", str(it)) for it in range(15)))
    ops = [hold("pkg:pypi/lib"), add("lib", "1", seed="other bytes")]
    job = WriteJob([step_of(op, ADMIN, ops) for op in ops])
    while not job.problem:
        take_part(offline, job)
    assert {*offline.states("pkg:pypi/lib").values()} == {State.HELD}
