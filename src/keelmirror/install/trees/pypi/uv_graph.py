"""Which packages of a uv.lock a project needs, with given extras and groups on one platform."""

from collections import defaultdict, deque
from collections.abc import Collection, Iterator
from typing import NamedTuple

from keelmirror.ecosystems.documents import Table
from keelmirror.install.trees.layout import OutOfDate
from keelmirror.install.trees.pypi.interpreters import NeedsInstaller
from keelmirror.install.trees.pypi.markers import MarkerValues, allows, holds

REVISION = 5
_KNOWN = {
    "lockfile": "version revision requires-python resolution-markers supported-markers"
    " required-markers conflicts options manifest package",
    "manifest": "members requirements constraints overrides excludes build-constraints"
    " dependency-groups dependency-metadata default-groups group-requires-python",
    "package": "name version source resolution-markers dependencies optional-dependencies"
    " dev-dependencies metadata sdist wheels default-groups group-requires-python",
    "dependency": "name version source marker extra",
    "file": "url path filename hash size upload-time upload_time zstd",
}
_KEYS = {kind: frozenset(keys.split()) for kind, keys in _KNOWN.items()}


class ExtrasAndGroups(NamedTuple):
    """What is asked of a project. Names are normalized."""

    project: str  # none for a workspace whose root is no project
    extras: Collection[str] | None  # None for all, here and below
    groups: Collection[str] | None
    defaults: Collection[str] | None
    no_groups: Collection[str]

    def has_group(self, name: str) -> bool:
        is_default = self.defaults is None or name in self.defaults
        is_asked = self.groups is None or name in self.groups
        return (is_default or is_asked) and name not in self.no_groups


def _check_keys(kind: str, table: Table) -> None:
    if not _KEYS[kind].issuperset(table):
        raise NeedsInstaller(f"uv.lock has a {kind} with {min(table.keys() - _KEYS[kind])!r}")


def _conflict_name(package: str, kind: str = "project", name: str = "") -> str:
    """How markers name a project, an extra or a group that conflicts with another."""
    return f"{kind}-{len(package)}-{package}{name and '-'}{name}"


class Graph:
    def __init__(self, lock: Table, markers: MarkerValues) -> None:
        if lock["version"] != 1 or lock.get("revision", 0) > REVISION:
            raise NeedsInstaller("uv.lock is of a newer format than this release of keel lays out")
        self._lock, self._manifest = lock, lock.get("manifest", {})
        _check_keys("lockfile", lock)
        _check_keys("manifest", self._manifest)
        self._active: set[str] = set()
        self._values = {**markers, "extra": self._active}
        self._by_name: dict[str, list[Table]] = defaultdict(list)
        for package in lock.get("package", ()):
            _check_keys("package", package)
            for file in (*package.get("wheels", ()), package.get("sdist", {})):
                _check_keys("file", file)
            self._by_name[package["name"]].append(package)
        supported = lock.get("supported-markers")
        if supported and not any(holds(it, self._values) for it in supported):
            raise NeedsInstaller("uv.lock is for other platforms")

    def select(self, asked: ExtrasAndGroups) -> tuple[list[Table], set[str]]:
        """The packages, and the names of those that the project needs directly."""
        members = self._manifest.get("members", ())
        roots = [self._root(name) for name in ([asked.project] if asked.project else members)]
        self._check_names(asked, roots)
        edges: list[Table] = [] if asked.project else list(self._of_workspace(asked))
        starts: list[Table] = []
        for root in roots:
            name, optional = root["name"], root.get("optional-dependencies", {})
            extras = [it for it in optional if asked.extras is None or it in asked.extras]
            groups = [*filter(asked.has_group, root.get("dev-dependencies", {}))]
            self._active.add(_conflict_name(name))
            # One without dependencies is only in the metadata, and conflicts all the same.
            metadata = root.get("metadata", {})
            for it in (*extras, *metadata.get("provides-extras", ())):
                if asked.extras is None or it in asked.extras:
                    self._active.add(_conflict_name(name, "extra", it))
            for it in filter(asked.has_group, (*groups, *metadata.get("requires-dev", ()))):
                self._active.add(_conflict_name(name, "group", it))
            starts.append({"name": name, "extra": extras})
            edges += (edge for group in groups for edge in root["dev-dependencies"][group])
        for table in (self._manifest, *roots):
            for group, needed in table.get("group-requires-python", {}).items():
                version = str(self._values["python_full_version"])
                if asked.has_group(group) and not allows(needed, version):
                    raise NeedsInstaller(f"the group {group} needs Python {needed}")
        packages, direct = self._walk(starts, edges)
        if conflicts := self._lock.get("conflicts"):
            # Again, now that all the extras are known which dependencies ask for.
            packages, direct = self._walk(starts, edges)
            self._check_conflicts(conflicts)
        return packages, direct

    def _root(self, name: str) -> Table:
        if len(found := self._by_name[name]) != 1:
            raise OutOfDate(f"uv.lock does not have the project {name}\nnext: keel run uv lock")
        return found[0]

    def _check_names(self, asked: ExtrasAndGroups, roots: list[Table]) -> None:
        extras, groups = set[str](), set(self._manifest.get("dependency-groups", ()))
        for root in roots:
            metadata = root.get("metadata", {})
            extras.update(
                root.get("optional-dependencies", ()), metadata.get("provides-extras", ())
            )
            groups.update(root.get("dev-dependencies", ()), metadata.get("requires-dev", ()))
        named = {*(asked.groups or ()), *asked.no_groups} - {"dev"}
        for kind, missing in (
            ("extra", {*(asked.extras or ())} - extras),
            ("group", named - groups),
        ):
            if missing:
                raise NeedsInstaller(f"the project in uv.lock has no {kind} {min(missing)!r}")

    def _of_workspace(self, asked: ExtrasAndGroups) -> Iterator[Table]:
        """What a root that is no project needs. It is listed as requirements, and not as edges."""
        groups = self._manifest.get("dependency-groups", {})
        grouped = (it for name in filter(asked.has_group, groups) for it in groups[name])
        for needed in (*self._manifest.get("requirements", ()), *grouped):
            if holds(needed.get("marker", ""), self._values):
                [package] = (
                    it
                    for it in self._by_name[needed["name"]]
                    if any(holds(each, self._values) for each in it.get("resolution-markers", [""]))
                )
                edge = {
                    key: package[key] for key in ("name", "version", "source") if key in package
                }
                yield edge | {"extra": needed.get("extras", ())}

    def _walk(self, roots: list[Table], edges: list[Table]) -> tuple[list[Table], set[str]]:
        """Both are edges: to the projects with their extras, and to what their groups hold."""
        found: dict[int, Table] = {}
        queue, seen, direct = deque((edge, True) for edge in (*roots, *edges)), set(), set()
        own = set(map(id, roots))
        while queue:
            edge, is_direct = queue.popleft()
            _check_keys("dependency", edge)
            extras = edge.get("extra", ())
            if (marker := edge.get("marker")) or extras:
                # An edge's marker may depend on the very extras that it asks for.
                added = {_conflict_name(edge["name"], "extra", it) for it in extras} - self._active
                self._active |= added
                if marker and not holds(marker, self._values):
                    self._active -= added
                    continue
            package = self._target(edge)
            found[id(package)] = package
            if is_direct:
                direct.add(package["name"])
            for extra in ("", *extras):
                if (id(package), extra) not in seen:
                    seen.add((id(package), extra))
                    optional = package.get("optional-dependencies", {})
                    more = optional.get(extra, ()) if extra else package.get("dependencies", ())
                    queue += ((it, id(edge) in own) for it in more)
        return list(found.values()), direct

    def _target(self, edge: Table) -> Table:
        fitting = [
            it
            for it in self._by_name[edge["name"]]
            if all(it.get(key) == edge[key] for key in ("version", "source") if key in edge)
        ]
        if len(fitting) != 1:
            raise NeedsInstaller(f"uv.lock does not have exactly one {edge['name']} that fits")
        return fitting[0]

    def _check_conflicts(self, conflicts: list[list[Table]]) -> None:
        for items in conflicts:
            names = [
                _conflict_name(
                    it["package"], *next((e for e in it.items() if e[0] != "package"), ())
                )
                for it in items
            ]
            if len(self._active.intersection(names)) > 1:
                raise NeedsInstaller("some of the chosen extras and groups conflict")
