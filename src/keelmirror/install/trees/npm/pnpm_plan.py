"""What `pnpm install --frozen-lockfile` would put where."""

import re
from collections.abc import Collection, Mapping

import msgspec

from keelmirror.ecosystems.documents import Table
from keelmirror.ecosystems.targets import Target
from keelmirror.install.trees.npm.machine import admits, this_platform
from keelmirror.install.trees.npm.plans import ArchiveCollector, PlannedArchive
from keelmirror.install.trees.npm.pnpm_graph import (
    LINK,
    Needs,
    PnpmGraph,
    is_foreign,
    matcher,
)
from keelmirror.install.trees.npm.pnpm_project import PnpmProject
from keelmirror.install.trees.npm.project import JsProject, NotUnderstood, table
from keelmirror.toolchains.npm.scan.pnpm_lock import NEEDS, PnpmPackage
from keelmirror.toolchains.records import fingerprint

_REVISION = 2  # of what goes into a slot, so that one which an earlier keel laid is laid again
# From version 11 on, pnpm takes these words in an optional package's name for missing fields.
_PLATFORM_WORDS = {
    "os": {
        **{it: it for it in ("aix", "android", "darwin", "freebsd", "linux", "netbsd", "openbsd")},
        "openharmony": "openharmony",
        "sunos": "sunos",
        "win32": "win32",
        "windows": "win32",
        "macos": "darwin",
        "osx": "darwin",
    },
    "cpu": {
        **{it: it for it in ("arm", "arm64", "ia32", "loong64", "mips64el", "ppc64", "riscv64")},
        "s390x": "s390x",
        "x64": "x64",
        "wasm32": "wasm32",
        "amd64": "x64",
        "armv6": "arm",
        "armv7": "arm",
        "aarch64": "arm64",
        "ppc64le": "ppc64",
    },
    "libc": {
        **dict.fromkeys(("glibc", "gnu", "gnueabihf"), "glibc"),
        **dict.fromkeys(("musl", "musleabihf"), "musl"),
    },
}


class PlannedSlot(msgspec.Struct, array_like=True, gc=False):
    folder: str
    name: str
    has_commands: bool
    bundles: bool
    needs: Needs
    has_optionals: bool  # in the lockfile, whether or not they are installed
    is_optional: bool

    @property
    def place(self) -> str:
        return f"{self.folder}/node_modules/{self.name}"


class PnpmPlan(msgspec.Struct):
    archives: list[PlannedArchive]  # whose places are keys
    units: dict[str, bytes]  # each slot's fingerprint, by its folder
    slots: dict[str, PlannedSlot]  # by key
    importers: dict[str, Needs]
    peers: dict[str, list[str]]  # whose commands an importer gets too
    public: Needs  # hoisted into the project's node_modules
    private: Needs  # into the virtual store's
    skipped: list[str]  # since they are for other machines, or absent
    foreign: set[str]  # the keys that only pnpm can fill: patched, or from no registry
    bound: set[str]  # with those whose links or commands depend on them
    current: bytes  # the lockfile, less what is left out. Empty if that is nothing
    sources: list[str]  # where the foreign ones come from


class PnpmPlanner:
    def __init__(self, project: JsProject, pnpm: PnpmProject, text: str) -> None:
        self._project, self._pnpm, self._settings = project, pnpm, pnpm.settings
        self._lock = pnpm.read_lock(text)
        lock = self._lock
        if pnpm.major == 10:  # it takes folders in the order in which their settings are read
            order = sorted(lock.importers, key=lambda it: (project.root / it / ".npmrc").exists())
            lock = lock._replace(importers={it: lock.importers[it] for it in order})
        self._graph = PnpmGraph(lock, pnpm.kinds, self._is_skipped, pnpm.longest)
        if announce := project.request.announce:
            packages = ((key, it.package) for key, it in self._graph.slots.items())
            announce(Target("npm", *it[:2]) for key, it in packages if not is_foreign(key, it))

    def plan(self) -> PnpmPlan:
        graph, archives, units, slots = self._graph, ArchiveCollector(), {}, {}
        style, foreign = (_REVISION, self._pnpm.major, bool(self._pnpm.private)), set[str]()
        for key, (folder, _, (name, version, source, fields), needs) in graph.slots.items():
            integrity = str(source.get("integrity", ""))
            is_optional = bool(table(self._lock.snapshots[key]).get("optional"))
            if is_foreign(key, graph.slots[key].package):
                foreign.add(key)
            else:
                archives.add(
                    name, version, integrity, str(source.get("tarball", "")), key, is_optional
                )
                foreign.update([key] * key.startswith(f"{name}@{version}(patch_hash="))
            units[folder] = fingerprint([style, integrity, needs])
            has_commands, bundles = bool(fields.get("hasBin")), "bundledDependencies" in fields
            has_optionals = bool(table(self._lock.snapshots[key]).get("optionalDependencies"))
            slots[key] = PlannedSlot(
                folder, name, has_commands, bundles, needs, has_optionals, is_optional
            )
        for it in graph.lacking() if self._pnpm.major > 10 else ():
            if not self._project.is_absent(it.name, it.version):
                raise NotUnderstood(f"{it.name} is needed, and is not made for this machine")
        if self._pnpm.major > 10 and "devDependencies" not in self._pnpm.kinds:
            self._check_optional_peers()
        if self._pnpm.blocks_exotic_dependencies:
            self._check_sources()
        for folder in graph.importers:
            self._check_engines(folder)
        # Older pnpms have other names for the folders of addresses.
        binding = {key for key in foreign if slots[key].has_commands or ":" in key}
        is_whole = len(graph.reached) == len(self._lock.snapshots) and self._pnpm.kinds == [*NEEDS]
        return PnpmPlan(
            archives.all(),
            units,
            slots,
            graph.importers,
            {folder: self._peers(needs) for folder, needs in graph.importers.items()},
            *self._hoisted(),
            sorted(graph.reached.keys() - slots.keys()),
            foreign,
            foreign
            | {key for key, it in slots.items() if not binding.isdisjoint(it.needs.values())},
            b""
            if is_whole
            else current_lockfile(self._lock.document, graph.reached, self._pnpm.kinds),
            [str(graph.slots[key].package.resolution.get("tarball", "")) for key in foreign],
        )

    def _is_skipped(self, package: PnpmPackage, is_optional: bool) -> bool:
        if not (is_optional or self._settings.get("engine-strict")):
            return False
        if is_optional and self._project.is_absent(package.name, package.version):
            return True
        fields = {key: package.fields[key] for key in _PLATFORM_WORDS if key in package.fields}
        if is_optional and self._pnpm.major > 10:
            words = re.split("[-_.]", package.name.rpartition("/")[2].lower())
            named = {
                key: values
                for key, known in _PLATFORM_WORDS.items()
                if (values := [known[it] for it in words if it in known])
            }
            fields = named | fields if fields or ("os" in named and len(named) > 1) else fields
        is_fit = all(admits(fields.get(key), ours) for key, ours in this_platform().items() if ours)
        if is_fit and self._project.machine.meets(package.fields.get("engines"), "node"):
            return False
        if not is_optional:
            raise NotUnderstood(f"{package.name} is not made for this machine")
        return True

    def _check_sources(self) -> None:
        """pnpm lets only the project need a package from git or an address, with exceptions."""
        for key, snapshot in self._lock.snapshots.items():
            for kind in NEEDS:
                for name, reference in table(table(snapshot).get(kind)).items():
                    source = str(reference).partition("(")[0]
                    if ":" in source and not source.startswith(LINK):
                        raise NotUnderstood(f"{key} needs {name} from outside a registry"[:300])

    def _check_optional_peers(self) -> None:
        """pnpm may leave out one that only a development dependency provides."""
        importers = map(table, self._lock.importers.values())
        omitted = {name for it in importers for name in table(it.get("devDependencies"))}
        for slot in self._graph.slots.values():
            optional = table(slot.package.fields.get("peerDependenciesMeta"))
            if names := omitted.intersection(optional, slot.needs):
                raise NotUnderstood(
                    f"{min(names)} is a development dependency and an optional peer"
                )

    def _check_engines(self, folder: str) -> None:
        engines = table(self._project.manifest(folder).get("engines"))
        programs = ["node"] * bool(self._settings.get("engine-strict"))
        is_met = self._project.machine.meets(engines, *programs)
        if not (is_met and self._pnpm.is_version(engines.get("pnpm"))) or "runtime" in engines:
            raise NotUnderstood(f"the engines of {folder}/package.json may not be met")

    def _peers(self, needs: Needs) -> list[str]:
        if self._pnpm.major < 11 or self._settings.get("auto-install-peers") is False:
            return []
        return [
            slot.needs[name]
            for slot in filter(None, map(self._graph.slots.get, needs.values()))
            for notes in [table(slot.package.fields.get("peerDependenciesMeta"))]
            for name in table(slot.package.fields.get("peerDependencies"))
            if name in slot.needs
            and name not in needs
            and not table(notes.get(name)).get("optional")
        ]

    def _hoisted(self) -> tuple[Needs, Needs]:
        members = {}
        is_hoisting = self._graph.slots or self._pnpm.major > 10
        if is_hoisting and self._settings.get("hoist-workspace-packages") is not False:
            folders = [it for it in self._graph.importers if it != "."]
            if self._pnpm.major == 11:  # of two with one name it takes the first, and not the last
                folders.sort(reverse=True)
            named = ((self._project.member_name(it), it) for it in folders)
            members = {name: LINK + folder for name, folder in named if name}
        public, private = Needs(), Needs()
        is_public, is_private = matcher(self._pnpm.public), matcher(self._pnpm.private)
        for name, key in self._graph.hoisted(members, self._pnpm.major).items():
            if self._pnpm.public and is_public(name):
                public[name] = key
            elif is_private(name):
                private[name] = key
        return public, private


def with_dependents(keys: Collection[str], slots: Mapping[str, PlannedSlot]) -> set[str]:
    found, more = set[str](), set(keys)
    while more:
        found |= more
        more = {key for key, it in slots.items() if not more.isdisjoint(it.needs.values())} - found
    return found


def current_lockfile(document: Table, keys: Collection[str], kinds: Collection[str]) -> bytes:
    """A lockfile with only these snapshots and kinds of dependencies. JSON is YAML too."""
    releases, omitted = {key.partition("(")[0] for key in keys}, {*NEEDS} - {*kinds}
    importers, packages, snapshots = (
        table(document.get(it)).items() for it in ("importers", "packages", "snapshots")
    )
    kept = {
        "importers": {
            folder: {kind: it for kind, it in table(entry).items() if kind not in omitted}
            for folder, entry in importers
        },
        "packages": {key: it for key, it in packages if key in releases},
        "snapshots": {key: it for key, it in snapshots if key in keys},
    }
    return msgspec.json.encode(document | kept)
