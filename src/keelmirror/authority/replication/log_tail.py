"""What a stopped replica's log has beyond its catalog, for when its cluster has ended."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from keelmirror.authority.rules.marking import active
from keelmirror.authority.rules.payload import Payload, position_of
from keelmirror.catalog.buckets import split_pending
from keelmirror.catalog.view import View
from keelmirror.config import NodeConfig
from keelmirror.consensus.log import Log
from keelmirror.consensus.store import LogStore
from keelmirror.disk import sync_folder
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Damaged
from keelmirror.node.audit_log import subject
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.verify.leaves import (
    KEY_BYTES,
    AuditEvent,
    Entry,
    HeldBytes,
    HoldSource,
    Leaf,
    Packed,
    Project,
    Release,
    State,
    Tombstone,
    decode_leaves,
)
from keelmirror.verify.records import decode_delta
from keelmirror.wire.messages import decode, encode

NAMED = 5  # targets in the description of a write


class Unconfirmed(Packed, frozen=True):
    """An entry that may have been committed, or overwritten by a later leader."""

    events: list[bytes]  # the keys of its lines in the audit log
    stops: list[tuple[str, str]]  # what it revokes or holds, with the reason
    others: list[str]  # its other writes, in words


def log_path(config: NodeConfig) -> Path:
    return Path(config.dir) / "log.sqlite"


def delete_log(config: NodeConfig) -> None:
    path = log_path(config)
    for file in sorted(path.parent.glob(f"{path.name}*")):  # a journal alone is never read
        file.unlink()
    sync_folder(path.parent)


async def apply_log(config: NodeConfig, writer: CatalogWriter) -> list[Unconfirmed]:
    """Apply the entries that are surely committed to a catalog, and return the others."""
    if not log_path(config).exists():
        return []
    try:
        with closing(LogStore(log_path(config))) as stored:
            log = Log(*stored.load(len(config.authorities)))
    except Damaged:
        return []
    reached, tail = position_of(writer.view()), []
    fits = log.has(reached) and reached.index >= log.floor
    committed = log.surely_committed if fits else 0
    for entry in log.entries:
        if entry.position > reached and (delta := decode(entry.payload, Payload).delta):
            if entry.index <= committed:
                await writer.apply([delta], mark=encode(entry.position))
            else:
                tail.append(unconfirmed(writer.view(), delta))
    return [it for it in tail if it.stops or it.others]


def unconfirmed(view: View, delta: bytes) -> Unconfirmed:
    rows, pending = split_pending(decode_delta(delta))
    rows += (row for trie in pending.values() for row in trie.rows)
    leaves = [(key, leaf) for key, value in rows for leaf in decode_leaves(value)]
    events = {key: leaf for key, leaf in leaves if isinstance(leaf, AuditEvent)}
    at, others = dict(leaves), []
    for event in events.values():
        if event.action not in ("revoke", "hold"):
            keys = (event.keys[n : n + KEY_BYTES] for n in range(0, len(event.keys), KEY_BYTES))
            names = [*event.subjects, *(subject(at[key]) for key in keys if key in at)]
            more = f" and {len(names) - NAMED} more" * (len(names) > NAMED)
            others.append(f"{event.action} {' '.join(names[:NAMED])}{more} by {event.who}")
    new = [(leaf, view.at(key)) for key, leaf in leaves if leaf not in view.at(key)]
    stops = {str(target): reason for target, reason in _stops(view, new)}
    return Unconfirmed(list(events), list(stops.items()), others)


def _stops(view: View, changes: list[tuple[Leaf, list[Leaf]]]) -> Iterator[tuple[Target, str]]:
    """Each by its widest name. Intake places its own holds again after a restore."""
    revoked = [
        leaf
        for leaf, old in changes
        if isinstance(leaf, Entry | Release)
        and leaf.state is State.REVOKED
        and not any(isinstance(it, Entry | Release) and it.state is State.REVOKED for it in old)
    ]
    versions = {Target.of(it): it.reason for it in revoked if type(it) is Release}
    digests = {it.digest: it.reason for it, _ in changes if type(it) is Tombstone}
    yield from versions.items()
    for file in (it for it in revoked if type(it) is Entry):
        if Target.of(file).release in versions:
            # A person's hold stops only its own name, where the revocation reached every copy.
            if all(Target.of(it).release in versions for _, it in view.entries_of(file.digest)):
                digests.pop(file.digest, None)
        elif not file.digest:
            yield Target.of(file), file.reason
    yield from ((Target(digest=digest), reason) for digest, reason in digests.items())
    for leaf, old in changes:
        if isinstance(leaf, Entry | Release | Project | HeldBytes):
            earlier = [hold for it in old for hold in getattr(it, "holds", ())]
            target = Target(digest=leaf.digest) if isinstance(leaf, HeldBytes) else Target.of(leaf)
            for hold in active(leaf.holds):
                if hold.source is HoldSource.PERSON and not hold.via and hold not in earlier:
                    yield target, hold.reason
