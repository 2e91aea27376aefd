"""The complete binary tree over the buckets, whose top is the catalog's root."""

from hashlib import sha256

from keelmirror.native import twinned
from keelmirror.verify.merkle import BUCKETS, DEPTH, EMPTY, bucket_of


class Top:
    """Hashes in heap order: the root at 1, the children of i at 2i and 2i + 1, and bucket b at
    BUCKETS + b. They lie in one array, because as separate objects each costs a cache miss.
    """

    def __init__(self, hashes: bytearray) -> None:
        self.hashes = hashes

    def __getitem__(self, node: int) -> bytes:
        return bytes(self.hashes[32 * node : 32 * node + 32])


def empty_top() -> Top:
    levels, node = [], EMPTY
    for depth in range(DEPTH, -1, -1):
        levels.append(node * (1 << depth))
        node = sha256(b"\2" + node + node).digest()
    return Top(bytearray().join([EMPTY, *reversed(levels)]))


def updated(top: Top, buckets: dict[int, bytes]) -> Top:
    """A copy with new hashes for some buckets."""
    hashes = top.hashes.copy()
    rehash(hashes, buckets)
    return Top(hashes)


@twinned
def rehash(hashes: bytearray, buckets: dict[int, bytes]) -> None:
    level = {BUCKETS + bucket: value for bucket, value in buckets.items()}
    while level:
        for node, value in level.items():
            if len(value) != 32:
                raise IndexError("a bucket's hash is malformed")
            hashes[32 * node : 32 * node + 32] = value
        above = {node >> 1 for node in level} - {0}
        level = {n: sha256(b"\2" + hashes[64 * n : 64 * n + 64]).digest() for n in above}


@twinned
def shared_path(hashes: bytearray, keys: list[bytes]) -> bytes:
    """The hashes that tie these keys' buckets to the root: by level, then left to right."""
    level = dict.fromkeys(sorted({BUCKETS + bucket_of(key) for key in keys}))
    needed = []
    for _ in range(DEPTH):
        needed += [32 * (node ^ 1) for node in level if node ^ 1 not in level]
        level = dict.fromkeys([node >> 1 for node in level])
    return b"".join([hashes[at : at + 32] for at in needed])
