"""Choosing what `keel delete` and `keel prune` take. It runs in a process of its own.

The leader looks again as it saves, for what may have changed since: see `rules.deleting`.
"""

import sys
import time
from collections import defaultdict
from collections.abc import Generator, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property, partial
from pathlib import Path
from typing import Any

from keelmirror.authority.rules.lost_files import is_lost
from keelmirror.authority.serving.superseded import Act, LastActs, Ranking
from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.store import Catalog
from keelmirror.catalog.view import View
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import (
    BLOB,
    SIGNATURE_TAG,
    digest_in,
    is_linked,
    is_tag,
    version_of,
)
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.ecosystems.versions import ProjectVersions, Version, is_removed
from keelmirror.node.bundled import inside
from keelmirror.node.long_answers import write_parts
from keelmirror.node.restrictions import limited
from keelmirror.node.usage import projects_below, read_versions
from keelmirror.trust.restrictions import ReadAccess
from keelmirror.verify.leaves import Deletion, Entry, State
from keelmirror.verify.lost import ANY_LOST
from keelmirror.verify.seals import INTAKE_SETTINGS, Announcement
from keelmirror.verify.verdict import BY_POLICY, as_installed
from keelmirror.wire.deleting import HINT_BYTES, Choice, Choose
from keelmirror.wire.messages import decode
from keelmirror.wire.writes import MAX_DELETED

Rows = Iterator[Choice | None]  # None only shows progress


@dataclass(slots=True)
class _Taken:
    target: Target
    files: list[Entry]  # that its op names
    within: list[Entry] = field(default_factory=list)  # of an image, and not its layers
    tagged: tuple[bytes, ...] = ()
    layers: list[Entry] = field(default_factory=list)
    unsure: bool = False
    note: str = ""


class _Project(ProjectVersions):
    @cached_property
    def all_tags(self) -> dict[str, list[str]]:
        """Of each image that has any."""
        found = defaultdict[str, list[str]](list)
        for name, version in self.all.items():
            if version.links.points_to:
                found[version.links.points_to].append(name)
        return found

    @cached_property
    def tags(self) -> dict[str, str]:
        """A tag of each version that has one."""
        if is_linked(self.project):
            return {image: tags[-1] for image, tags in self.all_tags.items()}
        usable = {it.version for it in self.files() if it.standing in (State.ALLOWED, State.SEEN)}
        implied = ecosystem(self.project.ecosystem).implied_tags(self.leaf.tags, usable)
        tags = *implied.items(), *self.leaf.tags.items()
        return {self.identity(version): tag for tag, version in tags}

    @cached_property
    def indexes(self) -> dict[str, set[str]]:
        """By manifest, the stored ones that have it."""
        found = defaultdict[str, set[str]](set)
        for name, version in self.all.items():
            for variant in version.links.variants if version.stored else ():
                found[version_of(variant)].add(name)
        return found

    @cached_property
    def tagged_signatures(self) -> dict[str, str]:
        """Manifests whose only tags say which other one they are about, each with that one."""
        found, others = {}, set()
        for tag, version in self.all.items() if is_linked(self.project) else ():
            about = SIGNATURE_TAG.fullmatch(tag)
            subject = self.all.get(f"sha256:{about[1]}") if about else None
            if subject and subject.files and version.links.points_to in self.all:
                found[version.links.points_to] = subject.files[0].version
            else:
                others.add(version.links.points_to)
        return {name: it for name, it in found.items() if name not in others}

    def signatures_of(self, images: set[str]) -> list[str]:
        """Those that a tag ties to these, or to their platforms."""
        images |= {version_of(it) for name in images for it in self.all[name].links.variants}
        return [name for name, subject in self.tagged_signatures.items() if subject in images]

    def closure(self, name: str) -> list[str]:
        """With all the stored manifests that belong to it."""
        found = [name]
        for each in found:
            found += (it for it in self.within(each) if it not in found)
        return found

    def named(self, name: str) -> Target:
        files = self.all[name].files
        return Target(self.project.ecosystem, self.project.project, files[0].version)


class Chooser:
    def __init__(self, view: View, ask: Choose, store: BlobStore | None = None) -> None:
        self._store = store
        self._view, self._ask, self._served = view, ask, set(ask.served)
        self._taken: list[_Taken] = []
        self._publishes = LastActs(view, "publish")
        self._returns = self._publishes, LastActs(view, "undelete")
        self._stopped: dict[Target, bool] = {}
        self._has_losses = bool(view.setting(*ANY_LOST))

    def rows(self) -> Rows:
        if self._ask.targets:
            yield from self._named()
        else:
            for project in projects_below(self._view, self._ask.prefix):
                yield from read_versions(self._view, found := _Project(project))
                yield from self._pruned(found)
                self._take(found, [*self._left_behind(found)])
        yield from self._sized()

    def _choice(self, target: Target, fate: Any, why: str = "") -> Choice:
        return Choice(str(target), fate, why, self._view.version)

    def _is_meant(self, file: Entry) -> bool:
        is_layer = file.filename == BLOB and is_linked(file)
        return not is_layer and (file.is_kept if self._ask.undo else file.is_stored)

    # By name

    def _named(self) -> Rows:
        by_project = defaultdict[Target, list[Target]](list)
        for target in map(parse_target, self._ask.targets):
            rows = self._view.entries_of(target.digest) if target.digest else ()
            files = [Target.of(it) for _, it in rows if it.was_admitted]
            yield None if target.project or files else self._choice(target, "unlisted")
            for each in [target] if target.project else files:
                by_project[each.whole].append(each)
        for project, targets in by_project.items():
            yield from read_versions(self._view, found := _Project(project))
            wanted = dict[tuple[str, str | None], Target]()
            for target in targets:
                names = self._versions_of(found, target)
                yield None if names else self._choice(target, "unlisted")
                wanted |= {(it, target.filename): target for it in names}
            if not self._ask.undo and is_linked(project):
                yield from self._with_other_tags(found, targets)
            elif is_linked(project):
                for name in found.signatures_of({name for name, _ in wanted}):
                    if any(it.is_kept for it in found.all[name].files):
                        wanted.setdefault((name, None), found.named(name))
            whole = {name for name, filename in wanted if not filename or is_linked(project)}
            taken = list[_Taken]()
            for (name, filename), target in wanted.items():
                if filename is None or is_linked(project):
                    yield self._take_named(found, name, None, whole, taken)
                elif name not in whole:
                    yield self._take_named(found, name, target.filename, whole, taken)
            self._take(found, taken)

    def _with_other_tags(self, found: _Project, targets: list[Target]) -> Rows:
        """Whoever names a tag may not know that its image has others."""
        if any(it.version is None for it in targets):
            return
        named = {it.version for it in targets}
        for target in filter(is_tag, targets):
            for image in self._versions_of(found, target):
                others = sorted({*found.all_tags.get(image, ())} - named)
                if others and image not in named and found.all[image].stored:
                    why = f"its image also has the tags {', '.join(others)}: name those too"
                    yield self._choice(target, "refused", f"{why}, or its digest {image}")

    def _versions_of(self, found: _Project, target: Target) -> list[str]:
        if target.version is None:
            if self._ask.undo:
                return [
                    name for name, it in found.all.items() if any(map(self._is_meant, it.files))
                ]
            return found.outermost()
        name, kind = found.identity(target.version), ecosystem(target.ecosystem)
        if is_tag(target) and name in found.all:
            name = found.all[name].links.points_to
        builds = [it for it in found.all if kind.series(it) == name] if target.is_series else []

        def is_known(version: Version) -> bool:
            return any(
                target.filename in (None, it.filename) for it in version.files if not it.dropped
            )

        return [it for it in (name, *builds) if it in found.all and is_known(found.all[it])]

    def _take_named(
        self, found: _Project, name: str, filename: str | None, whole: set[str], taken: list[_Taken]
    ) -> Choice | None:
        files = [it for it in found.all[name].files if filename in (None, it.filename)]
        target = Target.of(files[0]) if filename else found.named(name)
        if is_linked(target) and all(it.filename == BLOB for it in files):
            return self._choice(target, "refused", "it is a layer, which goes with its last image")
        if not (meant := [*filter(self._is_meant, files)]):
            if self._ask.undo and any(it.is_freed and it.state is State.DELETED for it in files):
                return self._choice(target, "refused", "its bytes are freed: publish it again")
            return self._choice(target, "unchanged", _state_of(files))
        if (
            self._ask.undo
            and self._has_losses
            and any(is_lost(self._view, it.digest) for it in meant)
        ):
            return self._choice(target, "refused", "a restore has lost its bytes: publish it again")
        if not self._ask.undo and (indexes := found.indexes.get(name)):
            if others := indexes - whole:
                return self._choice(target, "refused", f"the index {min(others)} has it")
            if name not in found.tags:
                return None  # it goes with them
        tags = ", ".join(sorted(found.all_tags.get(name, ())))
        taken.append(_Taken(target, meant, note=tags and f"tagged {tags}"))
        return None

    # By count and age

    def _pruned(self, found: _Project) -> Rows:
        names = [it for it in found.outermost() if it not in found.tagged_signatures]
        keep, taken = self._ask.keep, list[_Taken]()
        if len(names) <= keep:
            return
        ranking = Ranking(found, names, partial(self._is_whole, found), self._read)
        names = yield from ranking.superseded(keep, self._publishes)
        defaults = ranking.defaults() if keep else set()
        latest = time.time() - self._ask.older_than if self._ask.older_than else float("inf")
        for name in (it for it in names if ranking.dates[it] < latest):
            why = self._why_spared(found, name) or "a plain install takes it" * (name in defaults)
            if not why and self._ask.older_than and (yield from self._is_back(found, name, latest)):
                why = "it was put back in that time"
            if why:
                yield self._choice(found.named(name), "spared", why)
            else:
                yield None
                files = found.all[name].stored
                unsure = found.leaf.upstream and not all(it.is_own for it in files)
                taken.append(_Taken(found.named(name), files, unsure=unsure))
        self._take(found, taken)

    def _is_whole(self, found: _Project, name: str) -> bool:
        """Whether it bundles nothing that is stopped, and a restore has lost none of its bytes."""
        for file in (it for it in found.all[name].stored if it.bundles):
            copies = inside(self._store, file) if self._store else None
            if copies is None or any(map(self._is_stopped, copies)):
                return False
        if not self._has_losses:
            return True
        versions = [found.all[it] for it in found.closure(name)]
        digests = [it for version in versions for file in version.stored for it in file.digests]
        digests += (it for version in versions for it in version.links.parts)
        return not any(is_lost(self._view, it) for it in digests)

    def _is_stopped(self, copy: Target) -> bool:
        if copy not in self._stopped:
            leaves = [it for key in copy.wider_keys for it in self._view.at(key)]
            leaves += (it for _, it in self._view.leaves(copy.prefix))
            verdict = copy.verdict(as_installed(leaves))
            self._stopped[copy] = verdict.stopped and not verdict.reason.startswith(BY_POLICY)
        return self._stopped[copy]

    def _read(self, file: Entry) -> bytes:
        return bytes((self._store and self._store.read(file.digest)) or b"")

    def _is_back(self, found: _Project, name: str, since: float) -> Generator[None, None, bool]:
        """Whether a deletion of it has ended since then. That leaves its date as it was."""
        if not any(type(it.gone) is Deletion for it in found.all[name].stored):
            return False
        prefix = found.named(name).prefix
        for acts in self._returns:
            yield from acts.read({prefix}, since)
        return any(it.by_prefix.get(prefix, Act()).time + 1 > since for it in self._returns)

    def _left_behind(self, found: _Project) -> Iterator[_Taken]:
        """Signatures that only a tag ties to a deleted image. They go at the prune after its own,
        since the leader may yet spare an image that was chosen.
        """
        for name, subject in found.tagged_signatures.items():
            is_due = all(it.deletion for it in found.all[subject].files)
            files = found.all[name].stored
            if is_due and files and str(found.named(name)) not in self._ask.spared:
                yield _Taken(found.named(name), files, unsure=found.leaf.upstream)

    def _why_spared(self, found: _Project, name: str) -> str:
        version = found.all[name]
        if tag := found.tags.get(name):
            return f"the tag {tag} points to it"
        if found.leaf.upstream and not all(it.is_own for it in version.stored):
            if any(is_removed(it, version.release) for it in version.stored):
                return "upstream no longer has it"
            if (found.project.ecosystem, found.leaf.source) not in self._upstreams:
                return "its upstream is no longer configured"
        files = (it for each in found.closure(name) for it in found.all[each].stored)
        if not self._served.isdisjoint(_hints(files)):
            return "it was downloaded or installed in that time"
        return self._ask.spared.get(str(found.named(name)), "") if self._ask.spared else ""

    @cached_property
    def _upstreams(self) -> set[tuple[str, str]]:
        nodes = (decode(it, Announcement) for it in self._view.settings(INTAKE_SETTINGS).values())
        return {(it.ecosystem, it.source) for node in nodes for it in node.upstreams}

    # What goes with them

    def _take(self, found: _Project, taken: list[_Taken]) -> None:
        if is_linked(found.project) and not self._ask.undo:
            _add_contents(found, taken)
        for each in taken:
            files = found.all[found.identity(each.target.version or "")].files
            if len(files) > MAX_DELETED and not each.target.filename:
                self._taken += (
                    _Taken(Target.of(it), [it], unsure=each.unsure) for it in each.files
                )
            else:
                self._taken.append(each)

    def _sized(self) -> Rows:
        going = {it for each in self._taken for it in (*each.files, *each.within, *each.layers)}
        counted = set[bytes]()
        for each in self._taken:
            size = 0
            for file in (*each.files, *each.within, *each.layers):
                if file.digest not in counted:
                    counted.add(file.digest)
                    names = (it for _, it in self._view.naming(file.digest))
                    others = (it for it in names if it.digest == file.digest and it not in going)
                    size += file.size * (not any(it.is_stored for it in others))
            hints = _hints([*each.files, *each.within]) if self._ask.older_than else []
            about = each.note, self._view.version, len(each.files), size, hints
            yield Choice(str(each.target), "taken", *about, each.tagged, each.unsure)


def _add_contents(found: _Project, taken: list[_Taken]) -> None:
    """The manifests and layers that nothing which stays has. Indexes come first."""
    taken.sort(key=lambda it: (it.target.version or "") in found.indexes)
    closures = [found.closure(it.target.version or "") for it in taken]
    named, reached = {it[0] for it in closures}, {name for it in closures for name in it}
    roots = (name for name, it in found.all.items() if it.links.contents and it.stored)
    stay = (it for it in roots if it not in reached or (it in found.tags and it not in named))
    staying = {name for it in stay for name in found.closure(it)}
    needed = {part for name in staying for part in found.all[name].links.parts}
    for each, names in zip(taken, closures, strict=True):
        each.tagged = tuple(filter(None, (digest_in(it) for it in names[1:] if it in found.tags)))
        going = [found.all[it] for it in names if it not in staying]
        each.within = [file for it in going for file in it.stored if file not in each.files]
        parts = (version_of(part) for it in going for part in it.links.parts if part not in needed)
        each.layers = [file for it in parts if it in found.all for file in found.all[it].stored]


def _state_of(files: list[Entry]) -> str:
    if any(it.is_stored for it in files):
        return "it is not deleted"
    if any(it.deletion for it in files):
        return "it is deleted already"
    return "it is revoked" if any(it.was_admitted for it in files) else "no copy of it is stored"


def _hints(files: Iterable[Entry]) -> list[bytes]:
    return [it.digest[:HINT_BYTES] for it in files]


if __name__ == "__main__":
    question, access = decode(sys.stdin.buffer.read(), tuple[Choose, ReadAccess])
    catalog, blobs = Catalog(Path(sys.argv[1])), BlobStore(Path(sys.argv[2]), durable=True)
    write_parts(Chooser(limited(catalog.view(), access), question, blobs).rows())
