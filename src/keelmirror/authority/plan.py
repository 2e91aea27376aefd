"""The rules of the catalog: what each step of a write changes, or why it may not."""

from dataclasses import dataclass, field
from typing import TypeVar

from msgspec.structs import replace

from keelmirror.authority.overlay import Overlay
from keelmirror.authority.rotation import check_rotation
from keelmirror.authority.steps import Add, Notice, Objection, Rotate, Step, Stop, Tag
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.npm.packument import dist_tags
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    PROJECT_BYTES,
    RELEASE_BYTES,
    Entry,
    Leaf,
    Project,
    Release,
    Setting,
    State,
    Tombstone,
    own_key,
    setting_key,
    tombstone_key,
)
from keelmirror.verify.roots import TUF_SETTINGS, Root
from keelmirror.wire.writes import Set

SHOWN = 1000
MAX_TAGS = 1000
LEAF_BYTES = 400  # about the size of an entry without a reason
MAX_STEP_FILES = 100_000  # so that a delta stays within what mirrors take
Owner = TypeVar("Owner", Project, Release)


@dataclass
class Tally:
    """What one write has done so far."""

    changed: int = 0  # files
    leaves: int = 0  # changed, of any kind
    hits: list[Entry] = field(default_factory=list)
    hit_keys: set[bytes] = field(default_factory=set)
    settled: set[bytes] = field(default_factory=set)  # leaves that were already as it wants them

    def hit(self, entries: dict[bytes, Entry]) -> None:
        for key, entry in entries.items():
            if key not in self.hit_keys:
                self.hit_keys.add(key)
                if len(self.hits) < SHOWN:
                    self.hits.append(entry)


class Plan(Overlay):
    """The next delta. After an Objection, it may hold a part of the step that raised it."""

    def __init__(self, view: View, root: Root, now: int) -> None:
        super().__init__(view)
        self._root, self.now = root, now
        self.tally = Tally()  # of the write whose steps are being taken
        self.files = 0  # looked at, which is what a plan costs
        self.amended: list[tuple[bytes, Leaf]] = []  # since the audit log last looked
        self.acts = 0  # lines of the audit log so far

    def take(self, step: Step) -> None:
        self.files += 1
        if isinstance(step, Add):
            self._add(step)
        elif isinstance(step, Stop):
            self._stop(step)
        elif isinstance(step, Tag):
            self._tag(step)
        elif isinstance(step, Notice):
            self._existing(step.target)
            self._own(step.target)
            key, release = self._release(step.target, step.target.prefix)
            self._amend(key, release, replace(release, notice=step.text))
        elif isinstance(step, Rotate):
            self._rotate(step)
        elif isinstance(step, Set):
            self._set(step.group, step.name, step.value)

    def under(self, prefix: bytes) -> dict[bytes, Leaf]:
        leaves = super().under(prefix)
        self.files += len(leaves) // 8  # reading is cheap, but a project can be large
        return leaves

    def _amend(self, key: bytes, old: Leaf | None, leaf: Leaf) -> None:
        if leaf == old:
            self.tally.settled.add(key)
            return
        rehashed = type(old) is Entry and type(leaf) is Entry and old.digest != leaf.digest
        self.put(key, leaf, new=old is None or type(leaf) is Release or rehashed)
        self.tally.leaves += 1
        self.amended.append((key, leaf))
        self.tally.changed += type(leaf) is Entry

    # A project or version that has no leaf of its own reads as one that says nothing.

    def _project(self, target: Target | Entry, prefix: bytes) -> tuple[bytes, Project | None]:
        key = own_key(prefix[:PROJECT_BYTES])
        leaf = self.get(key)
        if leaf is None or (isinstance(leaf, Project) and _same_project(leaf, target)):
            return key, leaf
        raise _collision(target.project)

    def _release(self, target: Target | Entry, prefix: bytes) -> tuple[bytes, Release]:
        key, version = own_key(prefix[:RELEASE_BYTES]), target.version or ""
        leaf = self.get(key) or Release(target.ecosystem, target.project, version)
        if isinstance(leaf, Release) and _same_release(leaf, target):
            return key, leaf
        raise _collision(f"{target.project} {version}")

    # Publishing

    def _add(self, step: Add) -> None:
        key, entry = step.key, step.entry
        for blob in step.blobs:
            if isinstance(tombstone := self.get(tombstone_key(blob.digest)), Tombstone):
                raise _rejected(entry, f"these bytes were revoked ({tombstone.reason})")
        project_key, known = self._project(entry, key)
        project = known or Project(entry.ecosystem, entry.project)
        if project.upstream:
            project = self._take_over(entry, project)
        old = self.get(key) if known else None
        if type(old) is Entry and old.dropped:
            old = None
        if old is None:
            admitted = self._admit(step, project)
        elif not isinstance(old, Entry) or not Target.of(entry).names(old):
            raise _collision(entry.filename)
        elif old.blob != entry.blob:
            raise _rejected(entry, "that file name is taken by other bytes: use a new version")
        if step.tag or (project.tags and old is None):
            project = self._tagged(project, key, entry.version, step.tag)
        if project != known or step.tag:
            self._amend(project_key, known, project)
        self._amend(key, old, old or admitted)

    def _take_over(self, entry: Entry, project: Project) -> Project:
        """Make an upstream's name internal for good, unless its files may be in use."""
        leaves = self.under(Target(entry.ecosystem, entry.project).prefix)
        self.files += len(leaves)
        for key, leaf in leaves.items():
            if type(leaf) is Entry and leaf.state is State.SEEN:
                self._amend(key, leaf, dropped(leaf))
            elif type(leaf) is Entry and leaf.state is not State.REVOKED:
                raise _rejected(
                    entry,
                    f"{leaf.filename} came from an upstream registry under that name:"
                    " choose another name, or revoke every version admitted from there",
                )
            elif type(leaf) is Release:
                self._amend(key, leaf, replace(_unflagged(leaf), notice=None))
        return replace(_unflagged(project), upstream=False, listed=False, tags={})

    def _own(self, target: Target) -> None:
        if (project := self._project(target, target.prefix)[1]) and project.upstream:
            raise Objection("rejected", f"{target}: its tags and notices are an upstream's")

    def _admit(self, step: Add, project: Project) -> Entry:
        key, entry = step.key, step.entry
        release_key, release = self._release(entry, key)
        sibling = self.view.first(key[:RELEASE_BYTES]) or entry
        if key == release_key or not (
            isinstance(sibling, Entry | Release) and _same_release(sibling, entry)
        ):
            raise _collision(entry.filename)
        if release.state is State.REVOKED:
            raise _rejected(entry, f"version {release.version} was revoked ({release.reason})")
        ruling = release if release.state is State.HELD else project
        return replace(entry, published=self.now, state=ruling.state, reason=ruling.reason)

    def _tagged(self, project: Project, key: bytes, version: str, tag: str) -> Project:
        """A project's tags once a version is published. With no tag, `latest` is implied again."""
        tags = project.tags
        if not tag:
            return replace(project, tags={t: v for t, v in tags.items() if t != "latest"})
        if tag != "latest" and "latest" not in tags:
            # The implied `latest` would follow the new version, so it is written down.
            leaves = self.under(key[:PROJECT_BYTES]).values()
            versions = {e.version for e in leaves if type(e) is Entry and e.state != State.REVOKED}
            before = dist_tags(tags, versions).get("latest")
            if before and before != dist_tags(tags, {*versions, version})["latest"]:
                tags = tags | {"latest": before}
        return _with_tags(project, tags | {tag: version})

    def _tag(self, step: Tag) -> None:
        entry = next(iter(self._existing(step.target).values()))
        self._own(step.target)
        key, known = self._project(entry, step.target.prefix)
        project = known or Project(entry.ecosystem, entry.project)
        tags = {tag: version for tag, version in project.tags.items() if tag != step.tag}
        if step.target.version is not None:
            tags[step.tag] = entry.version
        self._amend(key, known, _with_tags(project, tags))

    # Stopping

    def _entries(self, target: Target, prefix: bytes) -> dict[bytes, Entry]:
        if target.digest is not None:
            return self.entries_of(target.digest)
        leaves = self.under(prefix).items()
        return {key: leaf for key, leaf in leaves if type(leaf) is Entry and target.names(leaf)}

    def _existing(self, target: Target) -> dict[bytes, Entry]:
        if entries := self._entries(target, target.prefix):
            return entries
        raise _unlisted(target)

    def find(self, step: Stop) -> dict[bytes, Entry]:
        """The files that a step names. Raises an Objection if it names nothing that it can stop."""
        op, target, prefix = step
        if entries := self._entries(target, prefix):
            return entries
        if target.digest is not None:
            known = op.action == "revoke"
        else:
            known = not target.filename and (op.even_unknown or bool(self.get(own_key(prefix))))
        if not known:
            raise _unlisted(target)
        return entries

    def reach(self, step: Stop) -> dict[bytes, Entry]:
        """Those files, and for a revocation all others with the same bytes."""
        entries = self.find(step)
        if step.op.action == "revoke" and step.target.digest is None:
            for digest in {entry.digest for entry in entries.values() if entry.digest}:
                entries.update(self.entries_of(digest))
        return entries

    def _stop(self, step: Stop) -> None:
        op, target, prefix = step
        state = _STATES[op.action]
        reason = "" if state is State.ALLOWED else op.reason
        entries = self.reach(step)
        self.tally.hit(entries)
        cost = len(entries) * (1 + len(reason.encode()) // LEAF_BYTES)
        if cost > MAX_STEP_FILES:
            raise Objection(
                "rejected",
                f"{target} names {len(entries):,} files, too many for one entry:"
                " give a shorter reason, or name fewer at a time",
            )
        self.files += max(cost - 1, 0)
        for key, entry in entries.items():
            self._amend(key, entry, ruled(entry, state, reason))
        if state is State.REVOKED:
            for digest in {target.digest, *(entry.digest for entry in entries.values())}:
                if digest:
                    old = self.get(key := tombstone_key(digest))
                    self._amend(key, old, old or Tombstone(digest, reason, digest in self.attached))
        if target.digest is not None or target.filename is not None:
            return
        if target.version is not None:
            self.files += 1  # its own leaf costs about what a file does
            self._rule(*self._release(target, prefix), state, reason)
            return
        key, project = self._project(target, prefix)
        self._rule(key, project or Project(target.ecosystem, target.project), state, reason)
        for key, leaf in self.under(prefix).items():
            if isinstance(leaf, Release) and leaf.state is State.HELD:
                self._rule(key, leaf, state, reason)

    def _rule(self, key: bytes, owner: Owner, state: State, reason: str) -> None:
        """Say how the files that come later are to start."""
        flags = dict.fromkeys(owner.flags, "") if state is State.ALLOWED else owner.flags
        changed = replace(owner, state=state, reason=reason, flags=flags)
        self._amend(key, owner, owner if owner.state is State.REVOKED else changed)

    # Settings

    def _set(self, group: str, name: str, value: bytes) -> None:
        old = self.get(key := setting_key(group, name))
        if old and not (isinstance(old, Setting) and (old.group, old.name) == (group, name)):
            raise _collision(name)
        self._amend(key, old, Setting(group, name, value))

    def _rotate(self, step: Rotate) -> None:
        def saved(version: int, role: str) -> bytes | None:
            leaf = self.get(setting_key(TUF_SETTINGS, f"{version}.{role}.json"))
            return leaf.value if isinstance(leaf, Setting) else None

        root = saved(step.version, "root")
        if root is None:
            previous = self._root.raw if step.version == 2 else saved(step.version - 1, "root")
            if previous is None:
                raise Objection("rejected", f"root {step.version - 1} must be set first")
            check_rotation(Root(previous), step, self.now)
        elif (root, saved(step.version, "targets")) != (step.root, step.targets):
            raise Objection("rejected", f"there is already another root {step.version}")
        self._set(TUF_SETTINGS, f"{step.version}.root.json", step.root)
        self._set(TUF_SETTINGS, f"{step.version}.targets.json", step.targets)


_STATES = {"revoke": State.REVOKED, "hold": State.HELD, "release": State.ALLOWED}


def ruled(entry: Entry, state: State, reason: str) -> Entry:
    """A file once it is revoked, held or released. Only admission gives a SEEN file bytes."""
    if entry.state is State.REVOKED:
        return entry
    if entry.state is State.SEEN and state is not State.REVOKED:
        return replace(entry, reason=(reason or "held") if state is State.HELD else "")
    return replace(entry, state=state, reason=reason)


def dropped(entry: Entry) -> Entry:
    names = entry.ecosystem, entry.project, entry.version, entry.filename
    return Entry(*names, b"", 0, state=State.SEEN, dropped=True)


def _unflagged(owner: Owner) -> Owner:
    if owner.state is State.HELD and owner.reason in owner.flags.values():
        owner = replace(owner, state=State.ALLOWED, reason="")
    return replace(owner, flags={})


def _same_project(one: Project | Release | Entry, other: Target | Entry) -> bool:
    return one.project == other.project and one.ecosystem == other.ecosystem


def _same_release(one: Release | Entry, other: Target | Entry) -> bool:
    if not _same_project(one, other):
        return False
    identity = ecosystem(one.ecosystem).release_id
    return one.version == other.version or identity(one.version) == identity(other.version or "")


def _with_tags(project: Project, tags: dict[str, str]) -> Project:
    if len(tags) > MAX_TAGS:
        raise Objection("rejected", f"{project.project} would have more than {MAX_TAGS} tags")
    return replace(project, tags=tags)


def _rejected(entry: Entry, why: str) -> Objection:
    return Objection("rejected", f"cannot publish {entry.filename}: {why}")


def _unlisted(target: Target) -> Objection:
    return Objection("unlisted", str(target))


def _collision(name: str) -> Objection:
    return Objection("rejected", f"{name} has the same catalog key as another name")
