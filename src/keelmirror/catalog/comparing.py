"""What a catalog would lose if another took its place. A higher version does not tell."""

from collections.abc import Iterator

from keelmirror.catalog.view import View
from keelmirror.verify.leaves import (
    RELEASE_BYTES,
    Entry,
    Leaf,
    Release,
    State,
    Tombstone,
    own_key,
)


def count_lacking(old: View, new: View) -> int:
    """Leaves are never deleted, and each write adds a line to the audit log. So this is 0 only
    if `new` follows from `old`, by writes or by a merge.
    """
    return sum(not new.at(key) for key, _ in old.rows())


def lacking_revocations(old: View, new: View) -> Iterator[Tombstone | Release | Entry]:
    for key, leaf in old.leaves():
        if type(leaf) is Tombstone:
            if not new.tombstone(leaf.digest):
                yield leaf
        elif type(leaf) is Release and _is_revoked(leaf):
            if not any(map(_is_revoked, new.at(key))):
                yield leaf
        elif type(leaf) is Entry and _is_revoked(leaf) and not old.tombstone(leaf.digest):
            covering = new.at(key) + new.at(own_key(key[:RELEASE_BYTES]))
            if not (any(map(_is_revoked, covering)) or new.tombstone(leaf.digest)):
                yield leaf


def _is_revoked(leaf: Leaf) -> bool:
    return isinstance(leaf, Entry | Release) and leaf.state is State.REVOKED
