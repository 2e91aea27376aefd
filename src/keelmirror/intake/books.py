"""Comparing what an upstream says with the catalog, and working out the writes that follow."""

import asyncio
import re
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from keelmirror.config import IntakeConfig
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.intake.memory import Memory
from keelmirror.intake.osv import within
from keelmirror.intake.pages import Remote
from keelmirror.node.ledger import Ledger
from keelmirror.verify.leaves import Blob, Entry, Project, Release, State, own_key
from keelmirror.wire.writes import AnyOp, Describe, Flag, Take

IN_RANGE = "in a range of malicious versions"


class Known(NamedTuple):
    """The catalog's leaves of one project or release."""

    project: Project | None
    releases: dict[str, Release]  # by the identity of the version
    entries: dict[str, Entry]  # by file name


class Changes(NamedTuple):
    ops: list[AnyOp]
    contents: dict[Blob, bytes]


class Books:
    def __init__(self, ledger: Ledger, config: IntakeConfig, memory: Memory) -> None:
        self.ledger, self.config, self.memory = ledger, config, memory
        self.followed: set[Target] = set()  # the projects to refresh
        self._reserved = tuple(
            re.sub(r"[-_.]+", "-", prefix) if prefix.startswith("pypi/") else prefix
            for prefix in (each.removesuffix("*") for each in config.reserved)
        )

    def is_reserved(self, target: Target) -> bool:
        return f"{target.ecosystem}/{target.project}".lower().startswith(self._reserved)

    def project(self, target: Target) -> Project | None:
        leaf = self.ledger.view().get(own_key(whole(target).prefix))
        return leaf if isinstance(leaf, Project) else None

    def known(self, target: Target) -> Known:
        releases, entries = {}, {}
        for _, leaf in self.ledger.view().leaves(target.release.prefix):
            if type(leaf) is Release:
                releases[release_id(leaf)] = leaf
            elif type(leaf) is Entry and not leaf.dropped:
                entries[leaf.filename] = leaf
        return Known(self.project(target), releases, entries)

    async def upstream_projects(self) -> list[Target]:
        found = []
        for number, name in enumerate(list(self.ledger.view().projects())):
            target = Target(*name.split("/", 1))  # type: ignore[arg-type]
            if (project := self.project(target)) and project.upstream:
                found.append(target)
            if number % 500 == 0:
                await asyncio.sleep(0)
        return found

    def barred(self, remote: Remote) -> str:
        """Why a file is not to be taken, if it is not."""
        if not remote.hashes:
            return f"its upstream gives no hash for {remote.filename}"
        if self.config.min_age and not remote.published:
            return "a minimum age is set, and its upstream gives no time of upload"
        if (
            self.config.min_age
            and (left := remote.published + self.config.min_age - time.time()) > 0
        ):
            return f"it is below the minimum age for another {left / 3600:.1f} hours"
        return ""

    def advised(self, project: Target, version: str) -> Iterator[Flag]:
        """Holds for the advisories whose closed ranges take in a version."""
        target = Target(project.ecosystem, project.project, version)
        for name, spans in self.memory.kept.spans.get(str(whole(project)), {}).items():
            if any(within(project.ecosystem, version, span) for span in spans):
                yield Flag("hold", str(target), name, f"{name}: {IN_RANGE}")

    def listing(self, project: Target, known: Known, files: Sequence[Remote]) -> Changes:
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
                    self._changed(remote, old)
                if not self.barred(remote) and (not old or _outdated(old, remote)):
                    takes.append(Take(remote.seen))
                    contents[Blob.of(remote.manifest)] = remote.manifest
            if not takes and not any(each.filename in known.entries for each in remotes):
                continue
            version, release = remotes[0].version, known.releases.get(identity)
            flags = release.flags if release else {}
            ops += [flag for flag in self.advised(project, version) if flag.cause not in flags]
            ops += takes
            notice = next((each.notice for each in remotes if each.notice is not None), None)
            if notice != (release.notice if release else None):
                notices[version] = notice
        if notices:
            ops.append(Describe(project.ecosystem, project.project, notices))
        return Changes(ops, contents)

    def _changed(self, remote: Remote, old: Entry) -> None:
        fate = "none had been admitted" if old.state is State.SEEN else "the admitted ones stay"
        self.memory.alert(
            f"changed {Target.of(old)} {remote.hashes}",
            f"upstream has changed the bytes of {old.filename} ({Target.of(old).release}); {fate}",
        )


def whole(target: Target) -> Target:
    return Target(target.ecosystem, target.project)


def release_id(leaf: Remote | Entry | Release) -> str:
    return ecosystem(leaf.ecosystem).release_id(leaf.version)


def _outdated(old: Entry, remote: Remote) -> bool:
    if old.state is not State.SEEN:
        return False
    new = remote.seen
    return (old.blob, old.manifest, old.origin) != (new.blob, new.manifest, new.origin)
