"""A pushed beat loses nothing that a client checks, and is believed no sooner than any other."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from keelmirror.errors import BadAnswer
from keelmirror.verify import beats
from keelmirror.verify.records import Record
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.pushes import Push
from tests.support.signing import KEYS, ROOT, STRANGER, head, statement

digests = st.binary(min_size=32, max_size=32)


@settings(derandomize=True, deadline=None)
@given(writes=st.lists(st.tuples(digests, st.lists(digests, max_size=3)), max_size=30))
def test_the_records_and_the_signatures_come_back_whole(writes):
    records = [Record(7, b"r" * 32, b"p" * 32, b"")]
    for root, doubted in writes:
        records.append(records[-1].next(root, doubted))
    says = statement(9, records[-1].version, record=records[-1].hash)
    got = decode(encode(Push.of(head(says, records=records[1:]))), Push).head(ROOT)
    assert got.records == records[1:]
    assert beats.verify(got.beat, ROOT, whole=False) == says


def test_only_a_majority_of_distinct_replicas_make_it_valid():
    says = statement(9)
    sound = Push.of(head(says))
    first, second = sound.signatures
    ((_, strangers),) = Push.of(head(says, [STRANGER])).signatures
    for forged in (
        replace(sound, signatures=[first, first]),
        replace(sound, signatures=[first, (second[0], strangers)]),
        replace(sound, signatures=[first, (KEYS[2].public[:4], first[1])]),
        replace(sound, says=statement(10)),
    ):
        with pytest.raises(BadAnswer, match="majority"):
            beats.verify(forged.head(ROOT).beat, ROOT, whole=False)
