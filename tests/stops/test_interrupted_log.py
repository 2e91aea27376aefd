"""A large revocation that is sent again after a part of it was saved."""

from hashlib import sha256

import pytest

from keelmirror.authority import deferral
from keelmirror.verify.leaves import KEY_BYTES, AuditEvent, tombstone_key
from tests.stops.test_deferral import finish, job_of, take_part
from tests.support.authority import revoke
from tests.support.plans import Offline, add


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

    events = [leaf for _, leaf in offline.catalog.view().leaves() if type(leaf) is AuditEvent]
    keys = b"".join(event.keys for event in events if event.action == "revoke")
    named = [keys[at : at + KEY_BYTES] for at in range(0, len(keys), KEY_BYTES)]
    assert sorted(named) == sorted(map(tombstone_key, digests))
