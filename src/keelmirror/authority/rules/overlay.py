"""A version of the catalog, read together with changes that are not saved yet."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from heapq import merge
from itertools import chain, groupby
from operator import attrgetter, itemgetter
from typing import Any, TypeVar

from msgspec.structs import replace

from keelmirror.catalog.tables import version_key
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import MANIFEST
from keelmirror.ecosystems.targets import Target
from keelmirror.node.private_names import secrets_of
from keelmirror.verify.leaves import (
    KEY_BYTES,
    PROJECT_BYTES,
    RELEASE_BYTES,
    AuditEvent,
    Collision,
    Entry,
    HeldBytes,
    Hold,
    Leaf,
    Project,
    Release,
    Setting,
    State,
    Tombstone,
    Value,
    encode_value,
    file_key,
    leaves_in,
    own_key,
    setting_key,
    tombstone_key,
)
from keelmirror.wire.policy import Applied
from keelmirror.wire.writes import MAX_LEAF_BYTES, MAX_LISTED

L = TypeVar("L", bound=Leaf)
Files = list[tuple[bytes, Entry]]  # with their keys
Licenses = dict[tuple[bytes, bytes], str | None]  # by key and digest. None if it cannot be read
FILE_BYTES = 2048  # of changes count as one more file, so that no delta is too large to read


@dataclass
class Tally:
    """What one write has done so far."""

    changed: int = 0  # files
    leaves: int = 0  # changed, of any kind
    hits: list[Entry] = field(default_factory=list)
    hit_names: set[Target] = field(default_factory=set)
    deferred: int = 0  # further hits, whose names are not kept
    settled: set[bytes] = field(default_factory=set)  # leaves that were already as it wants them
    released: set[Target] = field(default_factory=set)  # for which it has ended a hold
    overtaken: set[Target] = field(default_factory=set)  # released since it asked for a hold
    twins: dict[Target, Entry] = field(default_factory=dict)  # hit through their bytes alone

    def hit(self, files: Files, *, by_bytes: bool = False) -> None:
        for _, entry in files:
            if (name := Target.of(entry)) not in self.hit_names:
                self.hit_names.add(name)
                if len(self.hits) < MAX_LISTED:
                    self.hits.append(entry)
                if by_bytes:
                    self.twins[name] = entry
            elif not by_bytes:
                self.twins.pop(name, None)


class Overlay:
    """Whatever it finds absent or complete has been checked, since a stop must miss nothing."""

    def __init__(self, view: View) -> None:
        self.view, self.version = view, view.version + 1
        self.changes: dict[bytes, Value] = {}
        self._earlier: list[tuple[bytes, Value | None]] = []  # what each change replaced there
        self.tally = Tally()  # of the write whose steps are being taken
        self.files = 0  # looked at, which is what a plan costs
        self.amended: list[tuple[bytes, Leaf]] = []  # since the audit log last looked
        self.oversized = False  # whether a leaf has grown beyond MAX_LEAF_BYTES
        self.unfinished: list[Target] = []  # sweeps that go on in the next version
        self.unreleased: Files = []  # what a release by digest leaves to the next version
        self.tagged_since: dict[int, set[str]] = {}  # by version: see `deleting`
        self._logged: dict[tuple[str, int, int], set[bytes]] = {}
        self.now = 0  # in seconds since 1970, if it knows
        self.policy: Applied | None = None  # once it has been read, as are these:
        self.flaws: dict[Target, list[Any]] = {}
        self.licenses: Licenses = {}
        # Where to look for leaves that the view lacks.
        self._by_project: defaultdict[bytes, set[bytes]] = defaultdict(set)
        self._by_digest: defaultdict[bytes, set[bytes]] = defaultdict(set)
        self._saved: dict[bytes, list[Leaf]] = {}
        self._indexed: dict[bytes, tuple[list[bytes], int]] = {}  # and how many of them are new
        self._proved: tuple[bytes, list[tuple[bytes, Leaf]]] = b"", []  # the last prefix

    @cached_property
    def secrets(self) -> list[bytes]:
        """That hide people's names from reading tokens."""
        return secrets_of(self.view)

    def at(self, key: bytes) -> list[Leaf]:
        if (value := self.changes.get(key)) is not None:
            return leaves_in(value)
        if (saved := self._saved.get(key)) is None:
            saved = self._saved[key] = self.view.surely_at(key)
        return saved

    def forget(self) -> None:
        """Drop what is remembered of the view, where many targets are each looked at once."""
        self._saved, self._indexed = {}, {}

    def find(self, key: bytes, like: L) -> L | None:
        """The leaf that has the same names as another."""
        for leaf in self.at(key):
            if same_name(leaf, like):
                return leaf  # type: ignore[return-value]  # the same name implies the same type
        return None

    def put(self, key: bytes, leaf: Leaf) -> bool:
        """Add a leaf, or replace the one of its names. False if that changes nothing."""
        return self._replace(key, leaf) != leaf

    def _replace(self, key: bytes, leaf: Leaf) -> Leaf | None:
        """Returns the leaf that had these names."""
        leaves, old = self.at(key), None
        if leaves and (old := self.find(key, leaf)) == leaf:
            return old
        self._earlier.append((key, self.changes.get(key)))
        self.files += (size := len(encode_value(leaf))) // FILE_BYTES
        if size > MAX_LEAF_BYTES and not (old and size <= len(encode_value(old))):
            self.oversized = True
        if len(leaves) == bool(old):
            self.changes[key] = leaf
        else:
            leaves = [leaf if it is old else it for it in leaves] if old else [*leaves, leaf]
            self.changes[key] = Collision(leaves)
        if not old:
            self._by_project[key[:PROJECT_BYTES]].add(key)
        if type(leaf) is Entry and not (type(old) is Entry and _BLOBS(old) == _BLOBS(leaf)):
            for digest in digests_of(leaf):
                self._by_digest[digest].add(key)
        elif type(leaf) is Release and leaf.links and leaf.links != getattr(old, "links", None):
            for digest in leaf.links.contents:
                self._by_digest[digest].add(key)
        if type(old) is Entry and old.state is State.ALLOWED and type(leaf) is Entry:
            is_gone = not leaf.was_admitted or leaf.digest != old.digest
            if is_gone:  # a record names only the digests that its leaves stop
                self.doubt(old.digest)
        return old

    def begin(self, tally: Tally) -> None:
        """Start on one write's steps."""
        self.tally, self._earlier, self.tagged_since = tally, [], {}

    def undo(self) -> None:
        """Take back the changes since `begin`."""
        self.policy, self.flaws = None, {}
        while self._earlier:
            key, value = self._earlier.pop()
            if value is None:
                del self.changes[key]
            else:
                self.changes[key] = value

    def amend(self, key: bytes, leaf: Leaf) -> bool:
        """As `put`, on the account of the write."""
        if (old := self._replace(key, leaf)) == leaf:
            self.tally.settled.add(key)
            return False
        self.tally.leaves += 1
        if type(leaf) is Entry:
            self.tally.changed += type(old) is not Entry or replace(old, holds=leaf.holds) != leaf
        self.amended.append((key, leaf))
        return True

    def restate(self, key: bytes, leaf: Leaf) -> None:
        """As `amend`, and logged even if it changes nothing: a merge goes by the latest line."""
        if not self.amend(key, leaf):
            self.amended.append((key, leaf))

    def setting(self, group: str, name: str) -> bytes | None:
        leaf = self.find(setting_key(group, name), Setting(group, name, b""))
        return leaf.value if leaf else None

    def changed_settings(self, group: str) -> list[str]:
        leaves = (leaf for value in self.changes.values() for leaf in leaves_in(value))
        return [leaf.name for leaf in leaves if type(leaf) is Setting and leaf.group == group]

    def logged(self, action: str, after: int, length: int = KEY_BYTES) -> set[bytes]:
        """How the keys start that the log names for an action, in saved versions after one."""
        if (found := self._logged.get((action, after, length))) is None:
            rows = self.view.acts_from(action, version_key(after + 1))
            events = (it for _, line in rows for it in self.view.at(line))
            keys = (it.keys for it in events if isinstance(it, AuditEvent))
            found = {it[at : at + length] for it in keys for at in range(0, len(it), KEY_BYTES)}
            self._logged[action, after, length] = found
        return found

    def put_setting(self, group: str, name: str, value: bytes) -> None:
        self.put(setting_key(group, name), Setting(group, name, value))

    def project(self, target: Target | Entry, prefix: bytes) -> tuple[bytes, Project | None]:
        key = own_key(prefix[:PROJECT_BYTES])
        return key, self.find(key, Project(target.ecosystem, target.project))

    def release(self, target: Target | Entry, prefix: bytes) -> tuple[bytes, Release]:
        """A version that has no leaf of its own reads as one that says nothing."""
        key = own_key(prefix[:RELEASE_BYTES])
        blank = Release(target.ecosystem, target.project, target.version or "")
        return key, self.find(key, blank) or blank

    def owners(self, prefix: bytes) -> list[Leaf]:
        """The leaves at the keys of a prefix's version and project, to judge a file by."""
        key = own_key(prefix[:PROJECT_BYTES])
        release_key = own_key(prefix[:RELEASE_BYTES])
        leaves = self.at(key) if key == release_key else self.at(release_key) + self.at(key)
        for leaf in leaves:
            if type(leaf) is Project and leaf.holds:
                self.files += cost_of(leaf.holds)
        return [leaf for leaf in leaves if type(leaf) is not Entry]

    def judging(self, target: Target, prefix: bytes) -> list[Leaf]:
        """As `owners`, with the advisories that reach a build through its series."""
        return target.advised_as_series(self.owners(prefix), self.at)

    def stop_of(self, digest: bytes) -> Tombstone | HeldBytes | None:
        key = tombstone_key(digest)
        return self.find(key, HeldBytes(digest)) if self.at(key) else None

    def doubt(self, digest: bytes) -> None:
        """Make clients prove a file again, as any leaf of holds on its bytes in a delta does."""
        if not self.put(key := tombstone_key(digest), self.stop_of(digest) or HeldBytes(digest)):
            leaves = self.at(key)
            self.changes[key] = Collision(leaves) if leaves[1:] else leaves[0]

    def within(self, target: Target) -> list[tuple[bytes, Leaf]]:
        """A target's own leaf, and those of its versions and files, in key order."""
        found = self.under(target.prefix)
        return [row for row in found if _is_plainly_in(target, row[1]) or target.includes(row[1])]

    def under(self, prefix: bytes) -> list[tuple[bytes, Leaf]]:
        """Whatever has a key with this prefix, in key order."""
        if self._proved[0] != prefix:
            self._proved = prefix, self.view.proved(prefix)
        found = self._proved[1]
        if self.changes:
            new = self._by_project.get(prefix[:PROJECT_BYTES], ())
            keys = {key for key, _ in found if key in self.changes}
            keys.update([key for key in new if key.startswith(prefix)])
            if keys:
                found = [row for row in found if row[0] not in keys]
                found += [(key, leaf) for key in keys for leaf in self.at(key)]
                found.sort(key=itemgetter(0))
        self.files += len(found) // 8  # reading is cheap, but a project can be large
        return found

    def new_leaves(self, project: Target) -> list[Leaf]:
        """Those at the keys of a project where the plan has added one."""
        return [it for key in self._by_project.get(project.prefix, ()) for it in self.at(key)]

    def naming(self, digest: bytes, manifests: int = -1) -> Files:
        """The entries with these bytes as their file, an attachment or a part, in key order.

        Of those that have them as a part, only so many `manifests`, if that is given.
        """
        return list(self.naming_from(digest, b"", manifests))

    def naming_from(
        self, digest: bytes, start: bytes, manifests: int = -1
    ) -> Iterator[tuple[bytes, Entry]]:
        """As `naming`, from a key on. Each is read in its turn."""
        keys = self._keys_naming(digest)
        for key in keys[bisect_left(keys, start[:RELEASE_BYTES]) :]:
            for leaf in self.at(key):
                if type(leaf) is Release and manifests:
                    manifests -= 1
                    yield from (it for it in self._manifest_with(digest, leaf) if it[0] >= start)
                elif type(leaf) is Entry and (leaf.digest == digest or digest in digests_of(leaf)):
                    yield from [(key, leaf)] * (key >= start)

    def entries_of(self, digest: bytes) -> Files:
        return [row for row in self.naming(digest, manifests=0) if row[1].digest == digest]

    def count_naming(self, digest: bytes) -> int:
        """At most, and without reading them."""
        return len(self._keys_naming(digest))

    def containing(self, digest: bytes, near: bytes) -> Iterator[tuple[bytes, Entry]]:
        """The manifests that may have these bytes in them, in the project of a key. Those after
        that key come first, since a sweep has yet to reach them.
        """
        keys, project = self._keys_naming(digest), near[:PROJECT_BYTES]
        first, start, end = (bisect_left(keys, it) for it in (project, near, project + _LAST))
        for count, at in enumerate(chain(range(start, end), range(first, start)), 1):
            self.files += count % 8 == 0
            if keys[at] == own_key(version := keys[at][:RELEASE_BYTES]):
                key = version + _MANIFEST_KEY
                yield from ((key, it) for it in self.at(key) if type(it) is Entry)

    def _manifest_with(self, digest: bytes, leaf: Leaf) -> Files:
        if not (type(leaf) is Release and leaf.links and digest in leaf.links.contents):
            return []
        key = (file := Target(leaf.ecosystem, leaf.project, leaf.version, MANIFEST)).prefix
        return [(key, it) for it in self.at(key) if type(it) is Entry and file.names(it)]

    def others_naming(self, key: bytes, entry: Entry) -> Files:
        """As `naming`, of one file's bytes, and without that file."""
        if self._keys_naming(entry.digest) == [key] and len(self.at(key)) == 1:
            return []
        return [row for row in self.naming(entry.digest) if not same_name(row[1], entry)]

    def _keys_naming(self, digest: bytes) -> list[bytes]:
        """In order."""
        new, (keys, counted) = self._by_digest.get(digest, ()), self._indexed.get(digest, ([], -1))
        if counted != len(new):
            keys = sorted({*(self.view.keys_naming(digest) if counted < 0 else keys), *new})
            self._indexed[digest] = keys, len(new)
        return keys

    def files_of(self, target: Target) -> Files:
        if target.project:
            return [(key, it) for key, it in self.within(target) if type(it) is Entry]
        return self.entries_of(target.digest or b"")

    def some_files(self, target: Target) -> Iterator[tuple[bytes, Entry]]:
        """Saved ones, unchecked: damage may hide any."""
        view = self.view
        leaves = view.naming(target.digest) if target.digest else view.leaves(target.prefix)
        return ((key, it) for key, it in leaves if type(it) is Entry and target.names(it))

    def files_from(self, target: Target, start: bytes) -> Iterator[tuple[bytes, Entry]]:
        """The files of a project or a version, from a key on."""
        prefix = target.prefix
        changed = self._by_project.get(prefix[:PROJECT_BYTES], ())
        new = sorted(key for key in changed if key >= start and key.startswith(prefix))
        for key, _ in groupby(merge(new, (key for key, _ in self.view.rows(prefix, start)))):
            yield from ((key, it) for it in self.at(key) if type(it) is Entry and target.names(it))


def cost_of(holds: Iterable[Hold]) -> int:
    """Of judging a file by these holds, as a number of files that have none."""
    return sum(64 * (1 + len(hold.ranges)) + len(hold.versions) for hold in holds) // 1024


def _is_plainly_in(target: Target, leaf: Leaf) -> bool:
    """A shortcut for the usual case of `Target.includes`."""
    return (
        type(leaf) is Entry
        and leaf.project == target.project
        and leaf.ecosystem == target.ecosystem
        and target.version in (None, leaf.version)
        and not (leaf.dropped or target.filename)
    )


def digests_of(entry: Entry) -> list[bytes]:
    return [entry.digest] + [blob.digest for blob in entry.attachments]


def same_name(one: Leaf, other: Leaf) -> bool:
    """Whether two leaves at one key are about the same thing, or only collide."""
    if one is other:
        return True
    if isinstance(one, _NAMED):
        if type(one) is not type(other):
            return False
        assert isinstance(other, _NAMED)
        if one.project != other.project or one.ecosystem != other.ecosystem:
            return False
        if getattr(one, "filename", None) != getattr(other, "filename", None):
            return False
        ours, theirs = getattr(one, "version", ""), getattr(other, "version", "")
        return (
            ours == theirs or len({*map(ecosystem(one.ecosystem).release_id, (ours, theirs))}) == 1
        )
    if isinstance(one, _OF_BYTES):
        return isinstance(other, _OF_BYTES) and one.digest == other.digest
    if isinstance(one, Setting):
        return isinstance(other, Setting) and (one.group, one.name) == (other.group, other.name)
    return isinstance(other, AuditEvent)  # keyed by content


_BLOBS = attrgetter("digest", "manifest", "metadata", "manifest_stopped")
_MANIFEST_KEY = file_key("", "", "", MANIFEST)[RELEASE_BYTES:]  # how each of theirs ends
_LAST = b"\xff" * KEY_BYTES
_NAMED = Entry, Release, Project
_OF_BYTES = Tombstone, HeldBytes
