"""Checking proofs: that some leaves are all that the catalog holds under a key prefix.

One kind of proof covers a file, a release, a listing and, with no leaves, absence.
"""

from collections.abc import Mapping, Sequence
from itertools import pairwise

from keelmirror.errors import BadAnswer
from keelmirror.verify import merkle
from keelmirror.verify.leaves import KEY_BYTES, Leaf, Packed, decode_leaves
from keelmirror.verify.pending import Row, bucket_hash, restated


class TrieBranch(Packed, frozen=True):
    bits: bytes = b""  # the split bits from the top down
    siblings: bytes = b""  # a hash for each
    # The end of each key, and the value. None at all if the bucket is empty.
    leaves: list[Row] = []


class Branch(TrieBranch, frozen=True):
    """The part of a proof inside one bucket. It holds until that bucket changes."""

    pending: TrieBranch | None = None


class Proof(Packed, frozen=True):
    """Answers a list of prefixes, a branch for each."""

    branches: list[Branch | None]  # None: as the asker already has it
    path: bytes


class Answer(Packed, frozen=True):
    """Every leaf under a prefix, which stays true while its bucket has this hash."""

    bucket: bytes
    leaves: list[Leaf]


def verify(
    root: bytes, prefixes: Sequence[bytes], proof: Proof, earlier: Mapping[bytes, Answer]
) -> list[Answer]:
    """The answer for each prefix in the catalog with this root. It may confirm `earlier` ones."""
    if len(proof.branches) != len(prefixes):
        raise BadAnswer("a proof answers another number of questions than were asked")
    buckets: dict[int, bytes] = {}
    opened: list[tuple[bytes, list[Row] | None, Sequence[Row]]] = []
    for prefix, branch in zip(prefixes, proof.branches, strict=True):
        if branch is not None:
            opened.append(open_branch(prefix, branch))
        elif prefix in earlier:
            opened.append((earlier[prefix].bucket, None, ()))
        else:
            raise BadAnswer("a proof leaves out a branch")
        bucket = opened[-1][0]
        if buckets.setdefault(merkle.bucket_of(prefix), bucket) != bucket:
            raise BadAnswer("a proof mixes two versions of a bucket")
    if prefixes and not (reached := merkle.climb(buckets, proof.path)):
        raise BadAnswer("a proof's shared path has the wrong length")
    if prefixes and reached != root:
        raise BadAnswer("a proof does not match the signed root")
    return [
        earlier[prefix] if rows is None else Answer(bucket, _leaves(rows, pending))
        for prefix, (bucket, rows, pending) in zip(prefixes, opened, strict=True)
    ]


def _leaves(rows: list[Row], pending: Sequence[Row]) -> list[Leaf]:
    if len(rows) == 1 and not pending:
        return decode_leaves(rows[0][1])
    leaves = []
    for _, row in restated(rows, pending):
        leaves += decode_leaves(row)
    return leaves


def open_branch(prefix: bytes, branch: Branch) -> tuple[bytes, list[Row], Sequence[Row]]:
    """The bucket hash that a branch leads to, and the stored and pending rows under the prefix."""
    top, rows = _open(prefix, branch)
    if branch.pending is None:
        return top, rows, ()
    pending_top, pending = _open(prefix, branch.pending)
    return bucket_hash(top, pending_top), rows, pending


def _open(prefix: bytes, branch: TrieBranch) -> tuple[bytes, list[Row]]:
    if not branch.leaves:
        return merkle.EMPTY, []
    leaves, bits, siblings = branch.leaves, branch.bits, branch.siblings
    key = prefix[: KEY_BYTES - len(leaves[0][0])] + leaves[0][0]
    deepest = max(bits) if bits else 0
    if len(key) != KEY_BYTES or deepest >= merkle.KEY_BITS or len(siblings) != 32 * len(bits):
        raise BadAnswer("a proof is malformed")

    limit = len(prefix) * 8
    present = key.startswith(prefix)
    if present and deepest >= limit:
        raise BadAnswer("a proof shows only part of a listing")
    if not present:
        differences = int.from_bytes(key[: len(prefix)]) ^ int.from_bytes(prefix)
        # If a key had the prefix, the path would split where this key first differs from it.
        if limit - differences.bit_length() in bits:
            raise BadAnswer("a proof of absence turns away from the key that was asked for")

    if len(leaves) == 1:
        leaves = [(key, leaves[0][1])]
        value = merkle.leaf_hash(*leaves[0])
    else:
        leaves = [(prefix[: KEY_BYTES - len(end)] + end, value) for end, value in leaves]
        if not present or not all(
            before < after and len(after) == KEY_BYTES and after.startswith(prefix)
            for (before, _), (after, _) in pairwise(leaves)
        ):
            raise BadAnswer("a proof's leaves are out of order")
        value = merkle.merge(None, leaves, save=id)[merkle.HASH]
    return merkle.fold(value, key, bits, siblings), leaves if present else []
