"""The catalog's Merkle tree: a crit-bit trie for each bucket, and a binary tree over the buckets.

An inner node splits its leaves at the first bit where their keys differ. The shape depends only
on the keys, so the same leaves give the same hash in whatever order they arrived, and the leaves
under any key prefix are exactly one subtree.
"""

from bisect import bisect_left
from collections.abc import Callable, Sequence
from hashlib import sha256

from keelmirror.native import twinned
from keelmirror.verify.leaves import KEY_BYTES

DEPTH = 16
BUCKETS = 1 << DEPTH
EMPTY = bytes(32)
KEY_BITS = KEY_BYTES * 8
BYTE = [bytes([value]) for value in range(256)]

# A reference to a subtree is its split bit (KEY_BITS for a leaf), its key and its hash. An inner
# node's key is the lowest that could lie on its right. A stored node is its children's references.
KEY = slice(1, 1 + KEY_BYTES)
HASH = slice(1 + KEY_BYTES, 1 + KEY_BYTES + 32)
REF_BYTES = HASH.stop

LoadNode = Callable[[bytes], bytes]
SaveNode = Callable[[tuple[bytes, bytes]], object]


def bucket_of(key: bytes) -> int:
    return key[0] << 8 | key[1]


@twinned
def leaf_hash(key: bytes, value: bytes) -> bytes:
    return sha256(b"\0" + key + value).digest()


def node_hash(bit: int, left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + BYTE[bit] + left + right).digest()


def _load_nothing(key: bytes) -> bytes:
    raise KeyError(key)


@twinned
def merge(
    top: bytes | None,
    leaves: Sequence[tuple[bytes, bytes]],
    save: SaveNode,
    load: LoadNode = _load_nothing,
) -> bytes:
    """Add or replace leaves, sorted by distinct keys, under `top`; return the new reference."""
    numbers = [int.from_bytes(key) for key, _ in leaves]

    def descend(old: bytes | None, start: int, stop: int) -> bytes:
        first, last = numbers[start], numbers[stop - 1]
        split = KEY_BITS - (first ^ last).bit_length()
        if old:
            number = int.from_bytes(old[KEY])
            split = min(split, old[0], KEY_BITS - (first ^ number).bit_length())
        if split == KEY_BITS:
            key, value = leaves[start]
            return BYTE[KEY_BITS] + key + leaf_hash(key, value)
        shift = KEY_BITS - 1 - split
        boundary = (first >> shift | 1) << shift
        left = right = b""
        if old and split == old[0]:
            node = load(old[KEY])
            if not node or len(node) != 2 * REF_BYTES:
                raise IndexError("a node is missing")
            left, right = node[:REF_BYTES], node[REF_BYTES:]
        elif old:
            left, right = (old, b"") if number < boundary else (b"", old)
        cut = bisect_left(numbers, boundary, start, stop)
        if cut > start:
            left = descend(left, start, cut)
        if cut < stop:
            right = descend(right, cut, stop)
        key = boundary.to_bytes(KEY_BYTES)
        save((key, left + right))
        return BYTE[split] + key + node_hash(split, left[HASH], right[HASH])

    return descend(top, 0, len(leaves))


@twinned
def fold(value: bytes, key: bytes, bits: bytes, siblings: bytes) -> bytes:
    """The way back up: the bucket's hash, from that of the subtree in which a key lies."""
    end = len(siblings)
    for bit in reversed(bits):
        sibling = siblings[end - 32 : end]
        end -= 32
        if key[bit >> 3] & (128 >> (bit & 7)):
            value = node_hash(bit, sibling, value)
        else:
            value = node_hash(bit, value, sibling)
    return value


@twinned
def climb(buckets: dict[int, bytes], path: bytes) -> bytes:
    """The root that these bucket hashes lead to. Empty if the path is not of their length."""
    level = {BUCKETS + bucket: buckets[bucket] for bucket in sorted(buckets)}
    used = 0
    for _ in range(DEPTH):
        above = {}
        for node, value in level.items():
            sibling = level.get(node ^ 1)
            if sibling is None:
                sibling = path[used : used + 32]
                used += 32
            elif node & 1:
                continue
            pair = sibling + value if node & 1 else value + sibling
            above[node >> 1] = sha256(b"\2" + pair).digest()
        level = above
    return level.get(1, b"") if used == len(path) else b""
