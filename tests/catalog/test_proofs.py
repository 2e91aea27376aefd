"""Proofs say exactly what the catalog holds, and no other proof verifies."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from keelmirror.errors import BadAnswer
from keelmirror.verify import merkle, proofs
from keelmirror.verify.leaves import Setting, project_prefix
from keelmirror.verify.proofs import Branch, Proof
from tests.support.catalogs import entry, new_catalog, prove, write

# Few byte values, so that keys share buckets and long prefixes.
piece = st.sampled_from([bytes(6), bytes(5) + b"\1", b"\0\0\x80" + bytes(3), b"\xff" * 6])
keys = st.lists(piece, min_size=4, max_size=4).map(b"".join)
prefixes = st.tuples(keys, st.sampled_from([12, 18, 24])).map(lambda pair: pair[0][: pair[1]])
batches = st.lists(st.dictionaries(keys, st.binary(max_size=2), min_size=1), max_size=4)


@settings(max_examples=40, derandomize=True, deadline=None)
@given(batches=batches, asked=st.lists(prefixes, min_size=1, max_size=20))
def test_a_proof_gives_exactly_the_leaves_under_each_prefix(tmp_path_factory, batches, asked):
    versions = [{key: Setting("", "", value) for key, value in batch.items()} for batch in batches]
    view = new_catalog(tmp_path_factory.mktemp("catalog"), *versions).view()
    held = dict(sorted({key: leaf for leaves in versions for key, leaf in leaves.items()}.items()))
    answers = proofs.verify(view.record.root, asked, prove(view, asked), {})
    for prefix, answer in zip(asked, answers, strict=True):
        assert answer.leaves == [leaf for key, leaf in held.items() if key.startswith(prefix)]


@settings(derandomize=True, deadline=None)
@given(leaves=st.dictionaries(keys, st.binary(max_size=2), min_size=1), order=st.randoms())
def test_the_hash_does_not_depend_on_the_order_of_arrival(leaves, order):
    nodes, top, shuffled = {}, None, list(leaves.items())
    order.shuffle(shuffled)
    for leaf in shuffled:
        top = merkle.merge(top, [leaf], lambda row: nodes.update([row]), nodes.get)
    assert top == merkle.merge(None, sorted(shuffled), id)


@pytest.fixture
def catalog(tmp_path):
    leaves = {}
    for minor in range(12):
        leaves |= entry("demo", f"1.{minor}") | entry(f"other-{minor}", "1.0")
    return new_catalog(tmp_path, leaves)


LISTING = project_prefix("npm", "demo")
FILES = [next(iter(entry("demo", f"1.{minor}"))) for minor in range(12)]


def refused(view, asked, proof):
    with pytest.raises(BadAnswer) as caught:
        proofs.verify(view.record.root, asked, proof, {})
    return str(caught.value)


def test_a_listing_cannot_leave_out_a_release(catalog):
    view = catalog.view()
    proof = prove(view, [LISTING])
    whole = proof.branches[0]
    for hidden in range(12):
        leaves = whole.leaves[:hidden] + whole.leaves[hidden + 1 :]
        refused(view, [LISTING], Proof([replace(whole, leaves=leaves)], proof.path))


def test_the_true_proof_of_one_file_does_not_pass_for_the_whole_listing(catalog):
    view = catalog.view()
    proof = prove(view, FILES[:1])
    branch = replace(proof.branches[0], leaves=[(FILES[0], proof.branches[0].leaves[0][1])])
    assert "only part" in refused(view, [LISTING], Proof([branch], proof.path))


def test_the_true_proof_of_another_file_does_not_prove_absence(catalog):
    view = catalog.view()
    for other in FILES[1:]:
        proof = prove(view, [other])
        branch = replace(proof.branches[0], leaves=[(other, proof.branches[0].leaves[0][1])])
        assert "turns away" in refused(view, FILES[:1], Proof([branch], proof.path))


def test_a_bucket_cannot_be_called_empty(catalog):
    view = catalog.view()
    refused(view, FILES[:1], Proof([Branch()], prove(view, FILES[:1]).path))
    refused(view, FILES[:1], Proof([None], prove(view, FILES[:1]).path))


def test_a_leaf_cannot_be_slipped_in_under_a_key_that_is_there(catalog):
    view = catalog.view()
    proof = prove(view, FILES[:1])
    true = proof.branches[0].leaves[0]
    forged = (b"", view.branch(FILES[1]).leaves[0][1])
    branch = replace(proof.branches[0], leaves=[true, forged])
    assert "out of order" in refused(view, FILES[:1], Proof([branch], proof.path))


def test_branches_of_two_versions_cannot_be_mixed(catalog):
    old = prove(catalog.view(), FILES[:2])
    view = write(catalog, entry("demo", "1.0", state=2) | entry("demo", "1.1", state=2))
    new = prove(view, FILES[:2])
    for branches in ([old.branches[0], new.branches[1]], [new.branches[0], old.branches[1]]):
        refused(view, FILES[:2], Proof(branches, new.path))


def test_an_earlier_answer_is_confirmed_only_while_its_bucket_is_unchanged(catalog):
    view = catalog.view()
    earlier = {LISTING: proofs.verify(view.record.root, [LISTING], prove(view, [LISTING]), {})[0]}
    view = write(catalog, entry("unrelated", "1.0"))
    short = Proof([None], prove(view, [LISTING]).path)
    assert proofs.verify(view.record.root, [LISTING], short, earlier) == [earlier[LISTING]]
    view = write(catalog, entry("demo", "2.0"))
    with pytest.raises(BadAnswer):
        proofs.verify(view.record.root, [LISTING], short, earlier)


def test_no_damaged_proof_gives_another_answer(catalog):
    from keelmirror.wire.messages import decode, encode

    view, rng = catalog.view(), random.Random(1)
    asked = [FILES[0], LISTING, FILES[1][:18], FILES[2][:20] + b"none", b"x" * 24]
    true = encode(prove(view, asked))
    expected = proofs.verify(view.record.root, asked, decode(true, Proof), {})
    caught = 0
    for _ in range(3000):
        damaged = bytearray(true)
        at = rng.randrange(len(true))
        damaged[at : at + rng.randrange(2)] = rng.randbytes(rng.randrange(2))
        try:
            assert proofs.verify(view.record.root, asked, decode(damaged, Proof), {}) == expected
        except BadAnswer:
            caught += 1
    assert caught > 2000
