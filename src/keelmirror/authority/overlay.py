"""A version of the catalog, read together with changes that are not saved yet."""

from collections import defaultdict

from keelmirror.catalog.view import View
from keelmirror.verify.leaves import PROJECT_BYTES, Entry, Leaf, State


class Overlay:
    def __init__(self, view: View) -> None:
        self.view = view
        self.changes: dict[bytes, Leaf] = {}  # may be replaced by an earlier copy of itself
        # Where to look for leaves that the view lacks.
        self._by_project: defaultdict[bytes, list[bytes]] = defaultdict(list)
        self._by_digest: defaultdict[bytes, list[bytes]] = defaultdict(list)
        self.attached: set[bytes] = set()  # digests that were seen to be a file's attachment

    def get(self, key: bytes) -> Leaf | None:
        return self.changes.get(key) or self.view.get(key)

    def put(self, key: bytes, leaf: Leaf, *, new: bool = False) -> None:
        """`new` is for a project's leaves that `under` and `entries_of` must find from now on."""
        self.changes[key] = leaf
        if new:
            self._by_project[key[:PROJECT_BYTES]].append(key)
            if isinstance(leaf, Entry):
                self._by_digest[leaf.digest].append(key)
                for blob in leaf.attachments:
                    self._by_digest[blob.digest].append(key)

    def under(self, prefix: bytes) -> dict[bytes, Leaf]:
        changes = self.changes
        leaves = {key: changes.get(key, leaf) for key, leaf in self.view.leaves(prefix)}
        for key in self._by_project.get(prefix[:PROJECT_BYTES], ()):
            if key.startswith(prefix) and key in changes:
                leaves[key] = changes[key]
        return leaves

    def entries_of(self, digest: bytes) -> dict[bytes, Entry]:
        naming: dict[bytes, Leaf | None] = dict.fromkeys(self._by_digest.get(digest, ()))
        naming.update(self.view.naming(digest))
        entries = {}
        for key, saved in naming.items():
            if not isinstance(entry := self.changes.get(key, saved), Entry):
                continue
            if entry.digest == digest:
                entries[key] = entry
            elif entry.state is not State.REVOKED:
                self.attached.update(blob.digest for blob in entry.attachments)
        return entries
