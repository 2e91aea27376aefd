"""What `npm ci` would put where."""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import product
from typing import Any

import msgspec

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.install.trees.npm import known
from keelmirror.install.trees.npm.commands import collated, commands_of
from keelmirror.install.trees.npm.machine import admits, this_platform
from keelmirror.install.trees.npm.npm_graph import (
    DEV,
    DEV_OPTIONAL,
    OPTIONAL,
    PEER,
    NpmGraph,
    split_place,
)
from keelmirror.install.trees.npm.plans import ArchiveCollector, PlannedArchive
from keelmirror.install.trees.npm.project import NAME, JsProject, NotUnderstood, table
from keelmirror.toolchains.npm.scan.npmrc import listed
from keelmirror.toolchains.npm.scan.package_lock import PackageLock, parse_package_lock
from keelmirror.toolchains.records import fingerprint

_FLAGS = {"dev": DEV, "optional": OPTIONAL, "peer": PEER, "devOptional": DEV_OPTIONAL}
_SCRIPT_POLICIES = "allow-scripts", "dangerously-allow-all-scripts", "strict-allow-scripts"
_APPROVAL = re.compile(rf"({NAME})(?:@[^:/]*)?")


class NpmPlan(msgspec.Struct):
    """A place is a path such as node_modules/a, and its unit is the outermost package around it."""

    archives: list[PlannedArchive] = []
    units: dict[str, bytes] = {}  # each one's fingerprint
    inner: dict[str, str] = {}  # the unit of each place that is not one itself
    nested: dict[str, list[str]] = {}  # folders in a place that other archives fill
    bundled: dict[str, list[str]] = {}  # places that a place's archive fills too
    scripted: set[str] = set()  # places with install scripts, and those within them
    foreign: set[str] = set()  # likewise, those whose packages come from no registry
    unapproved: set[str] = set()  # the names of packages whose scripts npm would not run
    approvable: set[str] | None = None  # the names whose scripts it may run, unless any
    sources: list[str] = []  # where those come from
    folders: list[str] = []  # the project's own
    members: list[str] = []  # those of them that are workspaces
    links: dict[str, str] = {}  # from places to such folders
    commands: dict[str, dict[str, str]] = {}  # of each place. The first with a name gets it
    contested: set[str] = set()  # the places that have a command's name in common with another
    hidden: bytes = b""  # the hidden lockfile's `packages`

    def may_build(self, name: str, place: str) -> bool:
        """Whether npm may run the scripts of a registry's package. It is asked wherever it may."""
        names = name, split_place(place)[1]
        return self.approvable is None or not self.approvable.isdisjoint(names)


def omitted_flags(project: JsProject, settings: dict[str, Any]) -> int:
    request = project.request
    usual = ["dev"] * (request.env.get("NODE_ENV") == "production")
    omit = set(request.omit or map(str, listed(settings.get("omit", usual))))
    include = set(map(str, listed(settings.get("include"))))
    if settings.get("production") or settings.get("only") in ("prod", "production"):
        omit.add("dev")
    if settings.get("optional") is not None:
        (include if settings["optional"] else omit).add("optional")
    is_included = settings.get("dev") or str(settings.get("also")).startswith("dev")
    if is_included or settings.get("production") is False:
        include.add("dev")
    flags = sum(_FLAGS.get(kind, 0) for kind in omit - include)
    return flags | DEV_OPTIONAL if flags & DEV and flags & OPTIONAL else flags


class NpmPlanner:
    def __init__(self, project: JsProject, settings: dict[str, Any], name: str, text: str) -> None:
        self._project, self._settings, self._lock = project, settings, _parse(name, text)
        self._name, self._text, self._packages = name, text, self._lock.packages
        self._graph = NpmGraph(project, self._packages, not settings.get("legacy-peer-deps"))
        if announce := project.request.announce:
            announce(self._downloads())
        self._graph.check(name)

    def _downloads(self) -> Iterator[Target]:
        for place in self._select():
            package, graph = self._packages[place], self._graph
            if graph.parents[place] is None or package.link or graph.is_foreign(place):
                continue
            if not (package.in_bundle and graph.bundler(place)):
                yield Target("npm", *graph.release(place))

    def _check_fields(self) -> None:
        name, fields = self._name, msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
        known.check_fields(name, fields(self._text), known.NPM_LOCK_FIELDS)
        for entry in self._lock.entries.values():
            known.check_fields(name, fields(entry), known.NPM_PACKAGE_FIELDS)

    def _check_strays(self, selected: dict[str, str]) -> None:
        """A tarball with a bundle may hold other packages too. Only npm knows which it keeps."""
        for place in (key for key, it in self._packages.items() if it.extraneous):
            parent = None if place in selected else self._graph.parents[place]
            while parent and self._graph.parents[parent] is not None:
                if parent in selected and self._packages[parent].bundle_dependencies:
                    raise NotUnderstood(f"{place[:200]} is no part of the bundle around it")
                parent = self._graph.parents[parent]

    def plan(self) -> NpmPlan:
        self._check_fields()
        plan, archives, contents = NpmPlan(), ArchiveCollector(), defaultdict(list)
        units, parents, commands = self._select(), self._graph.parents, {}
        self._check_strays(units)
        plan.approvable = self._approvable()
        for place, unit in units.items():
            package, parent = self._packages[place], parents[place]
            if parent is None:
                plan.folders.append(place)
                continue
            folder = str(package.resolved) if package.link else place
            if package.link and "bin" in table(self._project.manifest(folder).get("directories")):
                raise NotUnderstood(f"{folder}/package.json has directories.bin")
            if self._packages[folder].bin:
                commands[place] = self._commands(folder)
            if package.link:
                plan.links[place] = folder
                if not unit:
                    continue
            contents[unit].append((place, package.integrity, package.resolved, package.bin))
            if unit != place:
                plan.inner[place] = unit
            bundler = self._graph.bundler(place) if package.in_bundle else None
            if package.has_install_script:
                name = self._graph.release(place)[0]
                if bundler or self._graph.is_foreign(place) or plan.may_build(name, place):
                    plan.scripted.add(bundler or place)
                else:
                    plan.unapproved.add(name)
            if bundler:
                plan.bundled.setdefault(bundler, []).append(place)
                continue
            if unit != place:
                plan.nested.setdefault(parent, []).append(f"{place[len(parent) + 1 :]}/")
            if self._graph.is_foreign(place):
                plan.foreign.add(place)
                plan.sources.append(str(package.resolved))
            elif not package.link:
                archives.add(*self._source(place), place, bool(self._graph.flags[place] & OPTIONAL))
        for place, outer in product(plan.inner, (plan.scripted, plan.foreign)):
            if parents[place] in outer:
                outer.add(place)
        plan.archives, plan.members = archives.all(), [*self._graph.workspaces.values()]
        for rivals in _rivals(commands):  # which of them wins decides whose file is executable
            for place in rivals:
                plan.contested.add(place)
                if unit := units[place]:
                    hashes = [(it, self._packages[it].integrity) for it in rivals]
                    contents[unit].append((place, None, None, hashes))
        plan.units = {unit: fingerprint(each) for unit, each in contents.items()}
        in_order = sorted(commands, key=lambda it: (it in plan.links, collated(it)))
        plan.commands = {place: commands[place] for place in in_order}
        plan.hidden = self._hidden([it for it in self._packages if it and it in units])
        return plan

    def left_out(self, members: list[str], with_root: bool) -> set[tuple[str, str]]:
        """The names and versions that are locked, and go nowhere. `members` are as for `-w`."""
        release, places = self._graph.release, set(self._select())
        if folders := self._graph.chosen(members):
            places &= self._graph.reached(folders, with_root)
        return {*map(release, self._packages)} - {*map(release, places)}

    def _select(self) -> dict[str, str]:
        """The places to fill, parents first. Links and the project's folders are in no unit."""
        graph, machine, omitted = (
            self._graph,
            self._project.machine,
            omitted_flags(self._project, self._settings),
        )
        ours = {key: str(self._settings.get(key) or it) for key, it in this_platform().items()}
        is_strict, lost = self._settings.get("engine-strict"), set[str]()
        for place, flags in graph.flags.items():
            package = self._packages[place]
            is_fit = not (package.os or package.cpu or package.libc) or all(
                admits(getattr(package, key), it) for key, it in ours.items()
            )
            if is_fit and package.engines and (is_strict or flags & OPTIONAL):
                is_fit = machine.meets(package.engines, "node", "npm")
            if flags & OPTIONAL and (not is_fit or self._project.is_absent(*graph.release(place))):
                lost |= graph.lost_with(place, lost)
            elif not (is_fit or flags & omitted):
                raise NotUnderstood(f"{place or 'the project'} is not made for this machine")
        units: dict[str, str] = {}
        for place in sorted(graph.flags):
            if (parent := graph.parents[place]) is None:
                units[place] = ""
            elif parent in units and place not in lost and not graph.flags[place] & omitted:
                units[place] = units[parent] or ("" if self._packages[place].link else place)
        return units

    def _approvable(self) -> set[str] | None:
        """npm 12 runs only the scripts that a policy allows."""
        policy = self._project.manifest().get("allowScripts", {})
        is_set = any(self._settings.get(it) is not None for it in _SCRIPT_POLICIES)
        if self._project.machine.major("npm", 0) != 12 or not isinstance(policy, dict) or is_set:
            return None
        allowed = [_APPROVAL.fullmatch(key) for key, it in policy.items() if it is not False]
        return {it[1] for it in allowed if it} if all(allowed) else None

    def _source(self, place: str) -> tuple[str, str, str, str]:
        package, (name, version) = self._packages[place], self._graph.release(place)
        url = package.resolved if isinstance(package.resolved, str) else ""
        if not version:
            raise NotUnderstood(f"{name} does not come from a registry")
        if package.has_shrinkwrap and self._project.machine.major("npm") < 12:
            raise NotUnderstood(f"{name} has a shrinkwrap of its own")
        return name, version, package.integrity or "", url

    def _commands(self, place: str) -> dict[str, str]:
        package = self._packages[place]
        name = package.name or split_place(place)[1]
        policy = table(self._project.manifest().get("allowScripts"))
        is_denied = policy.get(name) is False or policy.get(f"{name}@{package.version}") is False
        if is_denied and self._project.machine.major("npm") == 11:
            return {}
        return commands_of(name, package.bin)

    def _hidden(self, places: list[str]) -> bytes:
        entries: dict[str, object] = {}
        for place in places:
            entries[place] = entry = self._lock.entries[place]
            package, flags = self._packages[place], self._graph.flags[place]
            flags &= ~DEV_OPTIONAL if flags & (DEV | OPTIONAL) else -1
            stated = package.dev * DEV + package.optional * OPTIONAL + package.peer * PEER
            if flags != stated + package.dev_optional * DEV_OPTIONAL and not package.link:
                fields = msgspec.json.decode(entry)
                entries[place] = {key: it for key, it in fields.items() if key not in _FLAGS} | {
                    key: True for key, flag in _FLAGS.items() if flags & flag
                }
        return msgspec.json.format(msgspec.json.encode(entries)).replace(b"\n", b"\n  ")


def command_link(place: str, command: str) -> str:
    return f"{place.removesuffix(split_place(place)[1])}.bin/{command}"


def _rivals(commands: dict[str, dict[str, str]]) -> list[list[str]]:
    claims = defaultdict(list)
    for place, stated in commands.items():
        for command in stated:
            claims[command_link(place, command)].append(place)
    return [places for places in claims.values() if len(places) > 1]


def _parse(name: str, text: str) -> PackageLock:
    try:
        lock = parse_package_lock(text)
    except KeelError as error:
        raise NotUnderstood(f"{name} cannot be read: {error}") from None
    if lock.version not in (2, 3) or "" not in lock.packages:
        raise NotUnderstood(f"{name} has format {lock.version}")
    if lock.faults:
        raise NotUnderstood(f"in {name}, {lock.faults[0]}")
    return lock
