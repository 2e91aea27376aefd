"""Keeping restricted names out of the proofs that a caller gets."""

from collections.abc import Sequence

from keelmirror.mirror.serve.proof_cache import Proved
from keelmirror.node.restrictions import names_in
from keelmirror.trust.restrictions import ReadAccess
from keelmirror.verify.leaves import KEY_BYTES, PROJECT_BYTES, HeldBytes, decode_leaves
from keelmirror.verify.proofs import Branch
from keelmirror.wire.messages import decode


def may_show(access: ReadAccess, prefixes: Sequence[bytes], found: Sequence[Proved]) -> bool:
    for prefix, proved in zip(prefixes, found, strict=True):
        if proved.names is None:
            proved.names = _names(prefix, decode(bytes(proved.branch), Branch))
        if not all(map(access.may_read, proved.names)):
            return False
    return True


def _names(prefix: bytes, branch: Branch) -> tuple[str, ...]:
    """Without a neighbour from another project: that is a placeholder if it has to be."""
    names = set[str]()
    for end, value in branch.leaves:
        key = prefix[: KEY_BYTES - len(end)] + end
        if key.startswith(prefix[:PROJECT_BYTES]):
            for leaf in decode_leaves(value):
                # Whoever has the key of some bytes has their digest, and must hear of their holds.
                if not (type(leaf) is HeldBytes and key == prefix):
                    names.update(names_in(leaf))
    return tuple(names)
