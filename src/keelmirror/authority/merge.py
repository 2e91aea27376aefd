"""Joining catalogs whose histories have parted, so that nothing stopped in either gets through."""

from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec

from keelmirror.catalog import bulk
from keelmirror.catalog.store import Catalog
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import Act, Entry, Leaf, Setting, State, Tombstone, decode_leaf
from keelmirror.verify.records import encode_delta

_STRICTNESS = (State.SEEN, State.ALLOWED, State.HELD, State.REVOKED)


@dataclass
class Merged:
    added: int = 0  # leaves that the newest catalog lacked
    held_again: list[str] = field(default_factory=list)  # held in another catalog only
    clashes: list[str] = field(default_factory=list)  # file names with other bytes in another


def merge(catalog: Catalog, other: View, merged: Merged) -> None:
    for changes in _differences(catalog, other, merged):
        save(catalog, changes)
    # Either side may have files with bytes that only the other has revoked.
    changes = {}
    view = catalog.view()
    for digest in view.tombstones():
        for key, entry in view.entries_of(digest):
            if entry.state is not State.REVOKED and (tombstone := view.tombstone(digest)):
                changes[key] = _ruled(entry, State.REVOKED, tombstone.reason)
    save(catalog, changes)


def save(catalog: Catalog, changes: dict[bytes, Leaf]) -> None:
    if changes:
        draft = catalog.begin()
        try:
            draft.apply(encode_delta(changes))
        except BaseException:
            draft.abort()
            raise
        draft.commit()


def _differences(catalog: Catalog, other: View, merged: Merged) -> Iterator[dict[bytes, Leaf]]:
    for part in bulk.parts(other):
        view, changes = catalog.view(), {}
        for key, value in part:
            ours, theirs = view.get(key), decode_leaf(value)
            if ours is None:
                merged.added += 1
                changes[key] = theirs
            elif ours != theirs and (stricter := _stricter(ours, theirs, merged)):
                changes[key] = stricter
        yield changes


def _stricter(ours: Leaf, theirs: Leaf, merged: Merged) -> Leaf | None:
    if isinstance(ours, Setting | Tombstone | Act) or isinstance(theirs, Setting | Tombstone | Act):
        if isinstance(theirs, Setting) and theirs.group == TOKEN_SETTINGS:
            return None if msgspec.json.decode(theirs.value, type=Grant).scopes else theirs
        return None
    name = str(Target(ours.ecosystem, ours.project, getattr(ours, "version", None)))
    if isinstance(ours, Entry) and isinstance(theirs, Entry) and ours.digest != theirs.digest:
        if State.SEEN not in (ours.state, theirs.state):
            merged.clashes.append(str(Target.of(ours)))
        return theirs if ours.state is State.SEEN else None
    if isinstance(ours, Entry) and isinstance(theirs, Entry) and ours.state is State.SEEN:
        stricter = _STRICTNESS.index(theirs.standing) > _STRICTNESS.index(ours.standing)
        return theirs if stricter else None
    if _STRICTNESS.index(theirs.state) <= _STRICTNESS.index(ours.state):
        return None
    if theirs.state is State.HELD and name not in merged.held_again[-1:]:
        merged.held_again.append(name)
    return _ruled(ours, theirs.state, theirs.reason)


def _ruled(leaf: Leaf, state: State, reason: str) -> Leaf:
    return msgspec.structs.replace(leaf, state=state, reason=reason)
