"""Comparing what an upstream says with the catalog, and working out the writes that follow."""

import time
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.config import IntakeConfig
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.reserving import as_saved, folded, reserved_start
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import IndexPage, Remote
from keelmirror.errors import KeelError
from keelmirror.intake.memory import Memory
from keelmirror.node.series import standing_for
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project, Release, State, own_key
from keelmirror.verify.verdict import is_revoked
from keelmirror.wire.policy import APPLIED_SETTING, Policy, decode_applied
from keelmirror.wire.wants import MIN_AGE
from keelmirror.wire.writes import AnyOp, Describe, Take


class KnownProject(NamedTuple):
    """The catalog's leaves of one project or release, less the company's own builds."""

    project: Project | None
    releases: dict[str, Release]  # by the identity of the version
    entries: dict[str, Entry]  # by file name


class Changes(NamedTuple):
    ops: list[AnyOp]
    contents: dict[Blob, bytes]


class Reconciler:
    def __init__(self, signed_catalog: SignedCatalog, config: IntakeConfig, memory: Memory) -> None:
        config, warnings = as_saved(config)
        for warning in warnings:
            memory.trouble(warning, warning)
        self.signed_catalog, self.config, self.memory = signed_catalog, config, memory
        self._reserved: tuple[str, ...] = ()
        for prefix in config.reserved:
            try:
                self._reserved += (reserved_start(prefix),)
            except KeelError as error:
                memory.trouble(f"reserved {prefix}", f"{error}, so it protects nothing")

    @property
    def policy(self) -> Policy:
        return decode_applied(self.signed_catalog.view().setting(*APPLIED_SETTING)).policy

    @property
    def needs_dates(self) -> bool:
        """Which some upstreams give only for further requests."""
        return bool(self.config.min_age or self.policy.min_age)

    def is_reserved(self, target: Target) -> bool:
        starts = self._reserved
        return bool(starts) and folded(target.ecosystem, target.project).startswith(starts)

    def project(self, target: Target) -> Project | None:
        for leaf in self.signed_catalog.view().at(own_key(target.whole.prefix)):
            if type(leaf) is Project and target.concerns(leaf):
                return leaf
        return None

    def has_files(self, project: Target) -> bool:
        leaves = self.signed_catalog.view().leaves(project.whole.prefix)
        return any(
            type(it) is Entry and project.whole.names(it) and not (it.dropped or it.is_own)
            for _, it in leaves
        )

    def is_own_build(self, release: Target) -> bool:
        leaves = self.signed_catalog.view().leaves(release.release.prefix)
        return any(
            type(it) is Entry and it.is_own and release.release.names(it) for _, it in leaves
        )

    def known(self, target: Target) -> KnownProject:
        releases, entries, release = {}, {}, target.release
        for _, leaf in self.signed_catalog.view().leaves(release.prefix):
            if type(leaf) is Release and release.includes(leaf):
                releases[release_id(leaf)] = leaf
            elif type(leaf) is Entry and release.names(leaf) and not (leaf.dropped or leaf.is_own):
                entries[leaf.filename] = leaf
        return KnownProject(self.project(target), releases, entries)

    def leaves_about(self, file: Entry) -> list[Leaf]:
        """All that can stop a file, listed or not."""
        target, view = Target.of(file).with_digest(file.digest), self.signed_catalog.view()
        return [leaf for key in (target.prefix, *target.wider_keys) for leaf in view.at(key)]

    def is_stopped(self, file: Entry) -> bool:
        """Whether a file is stopped by its name, or would be by its bytes."""
        target, leaves = Target.of(file), self.leaves_about(file)
        return (
            target.verdict(leaves).stopped or target.with_digest(file.digest).ruling(leaves).stopped
        )

    async def is_stopped_so_far(self, build: Target) -> bool:
        """Whether a stop of its series' builds so far covers it. Its own leaves do not say."""
        for it in await standing_for(self.signed_catalog.view(), build):
            view = self.signed_catalog.view()
            leaves = [leaf for key in it.wider_keys for leaf in view.at(key)]
            if it != build.series and it.verdict(leaves).stopped:
                return True
        return False

    def barred(self, remote: Remote) -> str:
        """Why a file is not to be taken, if it is not."""
        if self.config.min_age and not remote.published:
            return f"a {MIN_AGE} is set, and its upstream gives no time of upload"
        if (
            self.config.min_age
            and (left := remote.published + self.config.min_age - time.time()) > 0
        ):
            return f"it is below the {MIN_AGE} for another {left / 3600:.1f} hours"
        return ""

    def listing(
        self, project: Target, known: KnownProject, files: Sequence[Remote], source: str
    ) -> Changes:
        """What it takes for the catalog to list some whole releases as their upstream does."""
        ops: list[AnyOp] = []
        contents, notices = {}, {}
        by_release = defaultdict(list)
        for remote in files:
            by_release[release_id(remote)].append(remote)
        for identity, remotes in by_release.items():
            takes: list[AnyOp] = []
            for remote in remotes:
                old = known.entries.get(remote.filename)
                if old and remote.contradicts(old):
                    self.note_changed(remote, old)
                    ops += unpruning(old, source)
                if self.barred(remote):
                    if old and not old.was_admitted:  # listed before the minimum age was set
                        ops.append(_dropped(old, source))
                elif new := _relisted(old, remote):
                    takes.append(Take(new, source))
                    contents[Blob.of(remote.manifest)] = remote.manifest
            if not takes and not any(each.filename in known.entries for each in remotes):
                continue
            version, release = remotes[0].version, known.releases.get(identity)
            ops += takes
            notice = notice_of(remotes)
            if notice != (release.notice if release else None):
                notices[version] = notice
        if notices:
            ops.append(Describe(project.ecosystem, project.project, notices, source=source))
        return Changes(ops, contents)

    def whole_listing(
        self, project: Target, known: KnownProject, page: IndexPage, source: str
    ) -> Changes:
        """As `listing`, for all of a page and for the page itself."""
        ops, contents = self.listing(project, known, page.files, source)
        leaf, document = known.project, Blob.of(page.document)
        described = leaf and (leaf.source, leaf.tags, leaf.document) == (
            source,
            page.tags,
            document,
        )
        if page.files and (ops or known.entries) and not described:
            ops.append(
                Describe(project.ecosystem, project.project, {}, page.tags, source, document)
            )
            contents[document] = page.document
        return Changes(ops, contents)

    def note_changed(self, remote: Remote, old: Entry) -> None:
        fate = "none had been admitted" if not old.was_admitted else "the admitted ones stay"
        self.memory.alert(
            f"changed {Target.of(old)} {remote.hashes}",
            f"upstream has changed the bytes of {old.filename} ({Target.of(old).release}); {fate}",
        )


def release_id(leaf: Remote | Entry | Release) -> str:
    return ecosystem(leaf.ecosystem).release_id(leaf.version)


def notice_of(release: Sequence[Remote]) -> str | None:
    """A release is yanked only if all its files are."""
    notices = [file.notice for file in release if file.notice is not None]
    return max(notices) if len(notices) == len(release) else None


def admitted(known: KnownProject) -> list[Entry]:
    """Less those that are revoked."""
    files = (it for it in known.entries.values() if it.was_admitted)
    return [it for it in files if not is_revoked(it, known.releases.get(release_id(it)))]


def dropping(known: KnownProject) -> list[AnyOp]:
    """The ops that take a project's files off its listing, as far as they are not admitted."""
    seen = (entry for entry in known.entries.values() if not entry.was_admitted)
    source = known.project.source if known.project else ""
    return [_dropped(it, source) for it in seen]


def unpruning(changed: Entry, source: str) -> list[AnyOp]:
    """A pruned copy comes back while it can, once upstream has other bytes under its name."""
    is_pruned = changed.is_kept and changed.deletion and changed.deletion.pruned
    return [Take(changed.restored, source)] if is_pruned else []


def _dropped(entry: Entry, source: str) -> Take:
    return Take(replace(entry, gone=True, manifest=None), source)


def _relisted(old: Entry | None, remote: Remote) -> Entry | None:
    """The entry to list for a file, unless the catalog's will do."""
    new = remote.seen
    if old is None:
        return new
    if old.deletion:
        return None
    if old.origin == new.origin and not new.digest and old.digest:
        new = replace(new, digest=old.digest, size=old.size)  # as learned from its bytes
    same = (old.blob, old.manifest, old.origin) == (new.blob, new.manifest, new.origin)
    misdated = new.published not in (0, old.published) and not remote.contradicts(old)
    if old.state is State.SEEN:
        return new if misdated or not same else None
    return new if misdated and old.state is not State.REVOKED else None
