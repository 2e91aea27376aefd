"""The C twins give what the plain functions give, and survive any input."""

import os
import shutil
import subprocess
import sys
import sysconfig
from contextlib import suppress
from pathlib import Path

from hypothesis import given, settings
from hypothesis import strategies as st

from keelmirror import native
from keelmirror.catalog import top, trie
from keelmirror.verify import merkle
from keelmirror.verify.leaves import file_key

PLAIN = native.PLAIN
thorough = settings(derandomize=True, deadline=None, max_examples=300)

# Few distinct bytes, so that keys share long prefixes.
keys = st.lists(st.sampled_from([0, 0, 0, 1, 128, 255]), min_size=24, max_size=24).map(bytes)
leaves = st.dictionaries(keys, st.binary(max_size=80), min_size=1).map(lambda d: sorted(d.items()))
hashes = st.binary(min_size=32, max_size=32)
numbers = st.integers(0, 9) | st.integers(0, merkle.BUCKETS - 1)


def test_the_module_is_built_wherever_it_can_be():
    compiler = shutil.which(os.environ.get("CC", sysconfig.get_config_var("CC")).split()[0])
    header = Path(sysconfig.get_path("include"), "Python.h")
    possible = compiler and header.exists() and Path("/usr/include/openssl/sha.h").exists()
    assert native.BUILT or not possible, "run `make setup`"
    assert not native.BUILT or all(hasattr(native.BUILT, name) for name in PLAIN)


def test_proofs_work_without_the_module():
    script = "import sys, pytest; sys.modules['keelmirror._native'] = None\n"
    script += "sys.exit(pytest.main(['-q', '-p', 'no:cacheprovider', sys.argv[1]]))"
    tests = Path(__file__).with_name("test_proofs.py")
    done = subprocess.run([sys.executable, "-c", script, tests], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout


@thorough
@given(st.lists(leaves, min_size=1, max_size=3), keys, st.integers(2, 24))
def test_tries_are_the_same(batches, other, length):
    ours, theirs, reference = {}, {}, None
    for batch in batches:
        made = merkle.merge(reference, batch, lambda row: ours.update([row]), ours.get)
        reference = PLAIN["merge"](reference, batch, lambda row: theirs.update([row]), theirs.get)
        assert (made, ours) == (reference, theirs)
    for key in (other, *dict(batches[0])):
        bits, siblings, subtree = found = trie.walk(reference, key[:length], ours.get)
        assert found == PLAIN["walk"](reference, key[:length], ours.get)
        way_up = subtree[merkle.HASH], subtree[merkle.KEY], bits, siblings
        assert merkle.fold(*way_up) == PLAIN["fold"](*way_up) == reference[merkle.HASH]


@thorough
@given(st.tuples(*[st.text(st.characters(), max_size=80)] * 4), st.binary(), st.binary())
def test_keys_and_hashes_of_leaves_are_the_same(names, key, value):
    def outcome(function):
        with suppress(UnicodeEncodeError):
            return function(*names)

    assert outcome(file_key) == outcome(PLAIN["file_key"])
    assert merkle.leaf_hash(key, value) == PLAIN["leaf_hash"](key, value)


@settings(thorough, max_examples=100)
@given(st.dictionaries(numbers, hashes), st.lists(numbers), st.integers(0, 70))
def test_tops_are_the_same(buckets, asked, spare):
    tree, plain = top.updated(top.empty_top(), buckets), top.empty_top().hashes
    PLAIN["rehash"](plain, buckets)
    assert tree.hashes == plain
    prefixes = [bucket.to_bytes(2) for bucket in asked]
    path = top.shared_path(plain, prefixes)
    assert path == PLAIN["shared_path"](plain, prefixes)
    known = {bucket: tree[merkle.BUCKETS + bucket] for bucket in asked}
    assert merkle.climb(known, path) == (tree[1] if asked else b"")
    for changed in (path, path[spare:], path + bytes(spare), path[::-1]):
        assert merkle.climb(known, changed) == PLAIN["climb"](known, changed)


@thorough
@given(st.binary(min_size=57, max_size=57), st.binary(min_size=113, max_size=114), leaves)
def test_damaged_nodes_crash_nothing(reference, node, batch):
    if native.BUILT:  # which could overrun its stack, where Python would only raise or spin
        with suppress(IndexError):
            assert len(trie.walk(reference, batch[0][0], lambda _: node)[2]) == merkle.REF_BYTES
        with suppress(IndexError):
            assert len(merkle.merge(reference, batch, id, lambda _: node)) == merkle.REF_BYTES
