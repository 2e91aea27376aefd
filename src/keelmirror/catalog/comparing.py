"""What a catalog would lose if another took its place. A higher version does not tell."""

from collections.abc import Iterator

from keelmirror.catalog.view import View
from keelmirror.verify.leaves import (
    PROJECT_BYTES,
    RELEASE_BYTES,
    Entry,
    Leaf,
    Project,
    Release,
    State,
    Tombstone,
    own_key,
)

LEFT_OUT = "authority", "left-out"  # the nodes that a restore did not hear, until each is back


def left_out(view: View) -> list[str]:
    return (view.setting(*LEFT_OUT) or b"").decode().split()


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
            if not (any(map(_is_revoked, new.at(key))) or _is_gone(old, new, key[:RELEASE_BYTES])):
                yield leaf
        elif type(leaf) is Entry and _is_revoked(leaf) and not old.tombstone(leaf.digest):
            covering = new.at(key) + new.at(own_key(key[:RELEASE_BYTES]))
            covered = any(map(_is_revoked, covering)) or new.tombstone(leaf.digest)
            if not (covered or _is_gone(old, new, key)):
                yield leaf


def _is_gone(old: View, new: View, prefix: bytes) -> bool:
    """Whether files that were published here are not in `new` at all.

    Then their names cannot be revoked again, and their tombstones are all that is left to keep.
    """
    owners = old.at(own_key(prefix[:PROJECT_BYTES]))
    if any(type(it) is Project and it.upstream for it in owners):
        return False
    return _has_files(old, prefix) and not _has_files(new, prefix)


def _has_files(view: View, prefix: bytes) -> bool:
    return any(type(leaf) is Entry and not leaf.dropped for _, leaf in view.leaves(prefix))


def _is_revoked(leaf: Leaf) -> bool:
    return isinstance(leaf, Entry | Release) and leaf.state is State.REVOKED
