"""Which of package-lock.json's places npm fills, and whether the lockfile is up to date."""

import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property
from typing import Any, NamedTuple

import msgspec

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.semver_ranges import intersect, intervals, satisfies
from keelmirror.install.trees.layout import OutOfDate
from keelmirror.install.trees.npm.project import NAME, JsProject, NotUnderstood, table
from keelmirror.toolchains.npm.scan.npmrc import listed
from keelmirror.toolchains.npm.scan.package_lock import PlacedPackage
from keelmirror.toolchains.npm.scan.specs import aliased, release_in_url

# A place has a flag if every path to it has an edge with that flag.
DEV, OPTIONAL, PEER, DEV_OPTIONAL, EXTRANEOUS = 1, 2, 4, 8, 16
_OPTIONAL = OPTIONAL | DEV_OPTIONAL
_OPTIONAL_PEER = PEER | _OPTIONAL | EXTRANEOUS
_PRUNES_PEERS = ">=11.17.0"  # the oldest that the trees were compared with
_OVERRIDE_KEY = re.compile(rf"({NAME})(?:@(.*))?")
_IS_NAME = re.compile(NAME).fullmatch


class Edge(NamedTuple):
    name: str
    spec: str
    flags: int
    to: str | None  # the place that Node would load


class Override(NamedTuple):
    name: str
    versions: str  # the range that it applies to
    spec: str
    within: "tuple[Override, ...]"


def split_place(place: str) -> tuple[str | None, str]:
    """The folder whose node_modules holds it, and its name there. None for a project's folder."""
    parent, found, name = f"/{place}".rpartition("/node_modules/")
    return (parent[1:], name) if found else (None, place)


class NpmGraph:
    def __init__(
        self, project: JsProject, packages: dict[str, PlacedPackage], with_peers: bool
    ) -> None:
        self._project, self.packages, self._with_peers = project, packages, with_peers
        self._as_locked = dict(packages)
        self.parents: dict[str, str | None] = {}
        self._children: dict[str, dict[str, str]] = defaultdict(dict)
        for place in packages:
            parent, name = split_place(place)
            self.parents[place] = parent
            if parent is not None:
                holder = packages.get(parent)
                if not (_IS_NAME(name) and holder) or holder.link or parent.startswith((".", "/")):
                    raise NotUnderstood(f"the lockfile has a package at {place[:200]!r}")
                self._children[parent][name] = place
        self.workspaces = self._workspaces()
        self.edges: dict[str, list[Edge]] = {}
        self.flags = self._flags()
        for place in self._children[""].values() if project.manifest().get("workspaces") else ():
            is_unused = packages[place].link and place not in self.flags
            if is_unused and project.manifest(folder := str(packages[place].resolved)):
                raise NotUnderstood(f"npm may take {folder[:200]} for a member of the workspace")

    def _workspaces(self) -> dict[str, str]:
        stated, found = self._project.manifest().get("workspaces"), {}
        for folder in self._project.members(table(stated).get("packages", stated)):
            path = self._project.root / folder
            scope = f"{path.parent.name}/" if path.parent.name.startswith("@") else ""
            name = self._project.member_name(folder) or scope + path.name
            if name in found or folder == ".":
                raise NotUnderstood(f"the workspace {name} is there twice")
            found[name] = folder
        return found

    def _flags(self) -> dict[str, int]:
        flags, pending = {"": 0}, [""]
        while pending:
            own = flags[place := pending.pop()]
            if place not in self.edges:
                self.edges[place] = self._edges(place)
            for _, _, more, to in self.edges[place]:
                if to is not None and (new := flags.get(to, -1) & (own | more)) != flags.get(to):
                    flags[to] = new
                    pending.append(to)
        for place in [it for it, own in flags.items() if not own & EXTRANEOUS]:
            if (parent := self.parents[place]) and flags.get(parent, -1) & EXTRANEOUS:
                raise NotUnderstood(f"the lockfile needs {place}, but not the package around it")
        # Whether npm installs what is only an optional peer has changed within version 11.
        if peers := [place for place, own in flags.items() if own & EXTRANEOUS]:
            version = self._project.machine.version("npm")
            if version and not satisfies(version, _PRUNES_PEERS, True):
                raise NotUnderstood(f"npm {version} may install the optional peer {min(peers)}")
        if not self._with_peers:
            self._check_locked_peers(flags)
        return {place: own for place, own in flags.items() if not own & EXTRANEOUS}

    def _check_locked_peers(self, flags: dict[str, int]) -> None:
        """An older npm goes by the lockfile's flags, though `legacy-peer-deps` was set later."""
        for place, package in self._as_locked.items():
            locked = package.dev * DEV + package.optional * OPTIONAL
            is_other = place not in flags or flags[place] & (DEV | OPTIONAL) != locked
            if is_other and not (package.link or package.extraneous):
                version = self._project.machine.version("npm")
                if version and not satisfies(version, _PRUNES_PEERS, True):
                    raise NotUnderstood(f"npm {version} may install {place[:200]} as a peer")

    def _edges(self, place: str) -> list[Edge]:
        package, is_top = self.packages[place], self.parents[place] is None
        if package.link:
            if self.parents.get(target := str(package.resolved), "") is not None:
                raise NotUnderstood(f"the link {place} leads to none of the project's folders")
            return [Edge("", "", 0, target)]
        if place.startswith("../"):
            return []
        if is_top:
            package = self.packages[place] = self._as_it_is_now(place)
        wanted: dict[str, tuple[Any, int]] = {}
        if package.peer_dependencies and self._with_peers:
            notes = table(package.peer_dependencies_meta)
            for name, spec in table(package.peer_dependencies).items():
                is_optional = table(notes.get(name)).get("optional")
                wanted[name] = spec, _OPTIONAL_PEER if is_optional else PEER
        for stated, flags in (
            (package.dependencies, 0),
            (package.optional_dependencies, _OPTIONAL),
            (is_top and package.dev_dependencies, DEV | DEV_OPTIONAL),
        ):
            if stated:
                for name, spec in table(stated).items():
                    wanted[name] = spec, flags
        if not place:
            wanted |= {name: (f"file:{folder}", 0) for name, folder in self.workspaces.items()}
        visible = list(self._visible(place)) if wanted else []
        edges = []
        for name, (spec, flags) in wanted.items():
            for children in visible:
                if to := children.get(name):
                    break
            edges.append(Edge(name, str(spec), flags, to))
        return edges

    def _as_it_is_now(self, folder: str) -> PlacedPackage:
        try:
            manifest = self._project.manifest(folder)
            return msgspec.convert(manifest, PlacedPackage) if manifest else self.packages[folder]
        except msgspec.ValidationError as error:
            raise NotUnderstood(f"{folder or '.'}/package.json is unusual: {error}") from None

    def _visible(self, place: str) -> Iterator[dict[str, str]]:
        while place:
            if place in self._children:
                yield self._children[place]
            parent = self.parents.get(place)
            place = place.rpartition("/")[0] if parent is None else parent
        yield self._children[""]

    def chosen(self, members: list[str]) -> list[str]:
        """The folders that `-w` names, by name or path. None at all if one is not found."""
        found = [
            [
                folder
                for name, folder in self.workspaces.items()
                if it == name or f"{folder}/".startswith(f"{os.path.normpath(it)}/")
            ]
            for it in members
        ]
        return [it for each in found for it in each] if all(found) else []

    def reached(self, folders: list[str], with_root: bool) -> set[str]:
        """The places that these need, and perhaps the root but for its members."""
        own = (it.to for it in self.edges[""] if with_root and it.name not in self.workspaces)
        found = set(pending := [*folders, *filter(None, own)])
        for place in pending:
            new = {it.to for it in self.edges.get(place, ()) if it.to is not None} - found
            pending += new
            found |= new
        return found

    def bundler(self, place: str) -> str | None:
        """The package whose tarball holds this one."""
        if not self.packages[place].in_bundle:
            return None
        found = None
        while (parent := self.parents[place]) is not None and self.packages[place].in_bundle:
            if self.parents[parent] is not None and self.packages[parent].bundle_dependencies:
                found = parent
            place = parent
        return found

    def check(self, lockfile: str) -> None:
        """npm refuses a lockfile that it would change. Where that is in doubt, it is asked."""
        doubts = []
        seen = {("", _overrides(self._project.manifest().get("overrides"), self._referenced))}
        for place, rules in (pending := list(seen)):
            package, names = self.packages[place], {rule.name for rule in rules}
            is_checked = not package.link and not self.bundler(place)
            for edge in self.edges[place]:
                rule = _rule_for(edge, rules) if edge.name in names else None
                if is_checked and not self._is_valid(place, edge, rule):
                    doubts.append(self._fault(lockfile, place, edge, rule))
                within = rule.within if rule else ()
                step = edge.to or "", tuple(dict.fromkeys(within + rules)) if within else rules
                if edge.to in self.flags and step not in seen:
                    seen.add(step)
                    pending.append(step)
            if len(seen) > 20 * len(self.packages):
                raise NotUnderstood("package.json has too many nested overrides")
        if doubts:
            raise NotUnderstood(doubts[0])

    def _referenced(self, name: str) -> str:
        return next((edge.spec for edge in self.edges[""] if edge.name == name), f"${name}")

    def _is_valid(self, place: str, edge: Edge, rule: Override | None) -> bool:
        if edge.flags == _OPTIONAL_PEER:
            return True
        if edge.to is None:
            return place != "" and edge.name in listed(self.packages[place].bundle_dependencies)
        if edge.flags & PEER and self.parents[edge.to] == place and self.parents[place] is not None:
            return False
        if not rule or rule.spec == "*":
            is_met = self._meets(place, edge.to, edge.spec) or self._is_locked_address(place, edge)
            return is_met or bool(self.bundler(edge.to))
        if not place and rule.spec != edge.spec:
            return False
        return self._meets("", edge.to, rule.spec) or (
            self._meets(place, edge.to, edge.spec) and not self._meets("", edge.to, rule.versions)
        )

    def _is_locked_address(self, place: str, edge: Edge) -> bool:
        """Whether it asks for a commit or an archive in the same words as when it was locked."""
        was = self._as_locked[place]
        stated = was.dependencies, was.optional_dependencies, was.dev_dependencies
        return (
            self.is_foreign(edge.to or "")
            and bool(re.search("[:/]", aliased("", edge.spec)[1]))
            and any(table(it).get(edge.name) == edge.spec for it in stated)
        )

    def release(self, place: str) -> tuple[str, str]:
        package = self.packages[place]
        return package.name or split_place(place)[1], semver.clean(package.version) or ""

    def is_foreign(self, place: str) -> bool:
        """Whether it comes from git, a local tarball, or an address that is no registry's."""
        url = not self.packages[place].link and self.packages[place].resolved
        return bool(url) and not _is_registrys(str(url), *self.release(place))

    def _meets(self, place: str, to: str, spec: str) -> bool:
        package = self.packages[to]
        version = self.packages[str(package.resolved)].version if package.link else package.version
        if satisfies(version, spec):
            return True
        spec = aliased("", spec)[1].strip()
        if spec.startswith(("file:", "./", "../")):
            path = os.path.normpath(os.path.join(place, spec.removeprefix("file:")))
            return package.link and path == package.resolved
        is_tag = intervals(spec) is None and _IS_NAME(spec) and not package.link
        return bool(is_tag) or spec in ("", "*", package.resolved) or satisfies(version, spec)

    def _fault(self, lockfile: str, place: str, edge: Edge, rule: Override | None) -> str:
        locked = self.packages[edge.to].version if edge.to else ""
        asker = place if self.parents[place] is not None else os.path.join(place, "package.json")
        fault = (
            f"{asker} needs {edge.name}@{rule.spec if rule else edge.spec},"
            f" and {lockfile} has {locked or ('a link' if edge.to else 'none')}"
        )
        is_own = not place or place in self.workspaces.values()
        is_plain = not edge.to or (locked and intervals(aliased("", edge.spec)[1]) is not None)
        if is_own and is_plain and not rule and not edge.flags & (OPTIONAL | PEER):
            raise OutOfDate(f"the lockfile is out of date: {fault}. Run `keel run -- npm install`")
        return fault

    @cached_property
    def _dependents(self) -> dict[str, list[tuple[str, int]]]:
        found = defaultdict(list)
        for place in self.flags:
            for _, _, flags, to in self.edges[place]:
                if to:
                    found[to].append((place, flags))
        return found

    def lost_with(self, unfit: str, lost: set[str]) -> set[str]:
        """With an optional package go those that must have it, and what only they need."""
        core = {unfit}
        for place in (pending := [unfit]):
            more = {it for it, flags in self._dependents[place] if not flags & OPTIONAL} - core
            core |= more
            pending += more
        found = set(core)
        for place in (pending := [it for it in core if it not in lost]):
            more = {it.to for it in self.edges[place] if it.to and it.to in self.flags} - found
            found |= more
            pending += more - lost
        while needed := [
            place
            for place in found - core
            if any(it not in found and it not in lost for it, _ in self._dependents[place])
        ]:
            found.difference_update(needed)
        return found


def _overrides(stated: object, referenced: Callable[[str], str]) -> tuple[Override, ...]:
    found = []
    for key, value in table(stated).items():
        if key != ".":
            if not (named := _OVERRIDE_KEY.fullmatch(key)):
                raise NotUnderstood(f"package.json has an override for {key[:200]!r}")
            versions = named[2] or "*"
            spec = str(value.get(".", versions) if isinstance(value, dict) else value) or "*"
            spec = referenced(spec[1:]) if spec.startswith("$") else spec
            found.append(Override(named[1], versions, spec, _overrides(value, referenced)))
    return tuple(found)


def _rule_for(edge: Edge, rules: tuple[Override, ...]) -> Override | None:
    spec = aliased("", edge.spec)[1]
    for rule in rules:
        if rule.name == edge.name and (
            rule.versions == "*" or intervals(spec) is None or intersect(spec, rule.versions)
        ):
            return rule
    return None


def _is_registrys(url: str, name: str, version: str) -> bool:
    if not url.startswith(("https://", "http://")):
        return False
    if url.endswith(f"/{name}/-/{name.rpartition('/')[2]}-{version}.tgz"):
        return True
    if url.startswith(f"https://npm.pkg.github.com/download/{name}/{version}/"):
        return True
    named = release_in_url(url)
    return named is not None and (named.project, named.version) == (name, version)
