"""Roots, beats and stamps, against the faults that TUF implementations have shipped."""

import json
import os

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from tuf.api.metadata import Metadata

from keelmirror.errors import BadAnswer
from keelmirror.trust import signing, tokens
from keelmirror.trust.tuf_files import beat_file, make_root
from keelmirror.verify import beats, stamps
from keelmirror.verify.roots import Root, canonical
from tests.support.signing import KEYS, OFFLINE, ROOT, STRANGER, head, statement

PUBLICS = [key.public for key in KEYS]


@pytest.mark.parametrize("role", ["timestamp", "snapshot"])
def test_what_replicas_sign_is_tufs_own_canonical_form(role):
    document = Metadata.from_bytes(beat_file(role, head(statement(7, 3)).beat, ROOT))
    root = Metadata.from_bytes(ROOT.raw).signed
    assert root.get_verification_result(role, document.signed_bytes, document.signatures).verified


@pytest.mark.parametrize("signers", [[], KEYS[:1], KEYS[:1] * 3, [KEYS[0], STRANGER]])
def test_a_beat_needs_a_majority_of_distinct_replicas(signers):
    with pytest.raises(BadAnswer, match="majority"):
        beats.verify(head(statement(1), signers).beat, ROOT, whole=False)


@pytest.mark.parametrize("field", beats.Statement.__struct_fields__)
def test_the_timestamp_signature_covers_every_field(field):
    beat = head(statement(1)).beat
    value = getattr(beat.says, field)
    says = replace(beat.says, **{field: value + 1 if isinstance(value, int) else bytes(32)})
    assert not beats.signers(replace(beat, says=says), ROOT, whole=False)


def edited_root(edit):
    document = json.loads(ROOT.raw)
    edit(document["signed"], document["signed"]["roles"]["timestamp"])
    document["signatures"][0]["sig"] = OFFLINE.sign(canonical(document["signed"])).hex()
    return json.dumps(document).encode()


@pytest.mark.parametrize("threshold", [-1, 0, 1])
def test_a_root_whose_threshold_is_no_majority_is_refused(threshold):
    with pytest.raises(BadAnswer, match="threshold"):
        Root(edited_root(lambda _, role: role.update(threshold=threshold)))


def test_one_key_under_two_ids_counts_once():
    def alias(signed, role):
        signed["keys"]["again"] = signed["keys"][ROOT.key_ids[KEYS[0].public]]
        role["keyids"].append("again")

    with pytest.raises(BadAnswer, match="majority"):
        beats.verify(head(statement(1), KEYS[:1] * 2).beat, Root(edited_root(alias)), whole=False)


def test_a_new_root_needs_the_old_and_the_new_offline_keys_and_the_next_number():
    second = make_root(ROOT, [STRANGER], PUBLICS, outgoing=[OFFLINE])[0]
    assert ROOT.next(second).version == 2
    unsigned_by_new = json.loads(second)
    del unsigned_by_new["signatures"][1]
    third = make_root(Root(second), [OFFLINE], PUBLICS)[0]
    by_replicas = make_root(ROOT, KEYS, PUBLICS)[0]
    for wrong in (by_replicas, json.dumps(unsigned_by_new).encode(), third, ROOT.raw, b"[", b"{}"):
        with pytest.raises(BadAnswer):
            ROOT.next(wrong)


@settings(derandomize=True, deadline=None, max_examples=20)
@given(count=st.integers(1, 20))
def test_each_nonce_of_a_batch_gets_the_time_and_no_other_does(count):
    nonces = [os.urandom(32) for _ in range(count)]
    top, paths = signing.gather_nonces(nonces)
    made = [signing.sign_stamp(top, 5, 9, key) for key in KEYS]
    for nonce, path in zip(nonces, paths, strict=True):
        assert stamps.read(nonce, path, made, ROOT) == stamps.Reading(5, 9, 5)
    with pytest.raises(BadAnswer):
        stamps.read(os.urandom(32), paths[0], made, ROOT)


def test_one_wrong_clock_never_puts_the_bound_before_the_true_time():
    nonce = bytes(32)
    slow, true, fast = (
        signing.sign_stamp(nonce, t, t, key) for t, key in zip((1, 50, 99), KEYS, strict=True)
    )
    assert stamps.read(nonce, [], [slow, true], ROOT).time == 50
    assert stamps.read(nonce, [], [slow, true, fast], ROOT) == stamps.Reading(50, 99, 50)
    with pytest.raises(BadAnswer):
        stamps.read(nonce, [], [slow, slow], ROOT)


def test_the_reading_form_of_a_token_does_not_give_the_token_away():
    token = tokens.new_token()
    reading = tokens.reading_token(token)
    assert token[5:] not in reading
    assert tokens.token_id(reading) == tokens.token_id(token) != tokens.token_id(tokens.new_token())
