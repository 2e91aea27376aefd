"""The writes that only a node's catalog from before a restore has."""

from collections.abc import Iterator

import msgspec

from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import (
    PROJECT_BYTES,
    Deletion,
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Release,
    State,
    Tombstone,
    own_key,
)


def lacking_writes(old: View, new: View) -> Iterator[str]:
    """As what to do about each. Intake places its own holds again, and fetches its files again."""
    tokens = new.settings(TOKEN_SETTINGS)
    for identity, value in old.settings(TOKEN_SETTINGS).items():
        if not (grant := _grant(value)).scopes and (
            identity not in tokens or _grant(tokens[identity]).scopes
        ):
            yield f"withdraw the token {grant.name}"
    for key, leaf in old.leaves():
        if not isinstance(leaf, Entry | Release | Project | HeldBytes) or _is_revoked(leaf):
            continue
        if leaf in (there := new.at(key)) or any(map(_is_revoked, there)):
            continue
        name = Target(digest=leaf.digest) if isinstance(leaf, HeldBytes) else Target.of(leaf)
        for hold in (it for it in _persons(leaf) if it.status is HoldStatus.ACTIVE):
            records = (it for other in there for it in _persons(other))
            if not any(it == hold or it.since > hold.since for it in records):
                yield f"hold {name}"
        if type(leaf) is Entry and type(leaf.gone) is Deletion:
            others = (it for it in there if type(it) is Entry and it.digest == leaf.digest)
            if all(_deletions(it) < _deletions(leaf) for it in others):
                yield f"{'delete' if leaf.deletion else 'publish'} {name}"
        elif type(leaf) is Entry and _is_published(old, key, leaf):
            is_listed = any(type(it) is Entry and _is_published(new, key, it) for it in there)
            if not (is_listed or new.tombstone(leaf.digest)):
                yield f"publish {name}"


def _deletions(entry: Entry) -> tuple[int, bool]:
    """It grows as a file is deleted and restored."""
    return (entry.gone.time, not entry.deletion) if type(entry.gone) is Deletion else (0, False)


def _grant(value: bytes) -> Grant:
    return msgspec.json.decode(value, type=Grant)


def _persons(leaf: Leaf) -> list[Hold]:
    holds = leaf.holds if isinstance(leaf, Entry | Release | Project | HeldBytes) else ()
    return [it for it in holds if it.source is HoldSource.PERSON and not it.via]


def _is_revoked(leaf: Leaf) -> bool:
    return type(leaf) is Tombstone or getattr(leaf, "state", None) is State.REVOKED


def _is_published(view: View, key: bytes, entry: Entry) -> bool:
    owners = view.at(own_key(key[:PROJECT_BYTES]))
    is_upstreams = any(type(it) is Project and it.upstream for it in owners)
    return not entry.dropped and (entry.is_own or not is_upstreams)
