"""The tree that `pnpm install --frozen-lockfile` makes."""

import glob
import os
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property, partial
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from keelmirror.ecosystems.documents import yaml_documents
from keelmirror.ecosystems.pins import Holding, as_node_decodes, read_bytes
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import (
    InstallerCommand,
    Layout,
    LockedArchive,
    Placement,
    StagedTree,
    StoredPackage,
    TreeChanges,
    Unsupported,
)
from keelmirror.install.trees.npm.built import (
    is_built,
    other_packages,
    rewritten,
)
from keelmirror.install.trees.npm.commands import (
    PackageFiles,
    PackageFolder,
    make_runnable,
    restore_commands,
    save_commands,
    with_unix_shebang,
)
from keelmirror.install.trees.npm.existing import CURRENT_LOCKFILE, MODULES_STATE, ExistingTree
from keelmirror.install.trees.npm.generated import ScriptOutput
from keelmirror.install.trees.npm.origins import Origins
from keelmirror.install.trees.npm.patches import FileChange, parse_patch
from keelmirror.install.trees.npm.plans import kept_plan, strongest_hashes
from keelmirror.install.trees.npm.pnpm_builds import PnpmBuilds
from keelmirror.install.trees.npm.pnpm_graph import HOISTED, LINK, VIRTUAL_STORE, Needs
from keelmirror.install.trees.npm.pnpm_note import COMPARED_WITH, WORKSPACE_STATE, workspace_state
from keelmirror.install.trees.npm.pnpm_plan import (
    PlannedSlot,
    PnpmPlan,
    PnpmPlanner,
    current_lockfile,
    with_dependents,
)
from keelmirror.install.trees.npm.pnpm_project import PnpmProject
from keelmirror.install.trees.npm.pnpm_scripts import SKIPPED_SCRIPT
from keelmirror.install.trees.npm.pnpm_whole import frozen_install, left_to_pnpm
from keelmirror.install.trees.npm.project import (
    INSTALL_SCRIPTS,
    JsProject,
    Manifest,
    NotUnderstood,
    table,
    why_installer_runs,
)
from keelmirror.install.trees.npm.shims import CommandFolders, Offer, offered_by, parse_manifest
from keelmirror.install.trees.npm.staying import holding_of
from keelmirror.toolchains.npm.installers.pnpm_state import name_store
from keelmirror.toolchains.npm.scan.pnpm_lock import NEEDS
from keelmirror.toolchains.npm.scan.ways_out import way_out_of
from keelmirror.verify.leaves import Entry

if TYPE_CHECKING:
    from keelmirror.install.gated import GatedRunner

_PATCHED = re.compile(r"[^(:]*\(patch_hash=(\w+)\)")  # of a key
_DECISIVE_FIELDS = "name", "version", "scripts", "gypfile", "bin", "directories", "engines"
_BUNDLE = "bundle:"  # before a key, for the commands of what that package bundles
_AT_A_COMMIT = re.compile(r"[^(]*:[^(]*[0-9a-f]{40}")  # of a key, also for a git host's tarball
_GIT_SCRIPTS = ("prepare", "prepublish", "prepack", "publish")  # which pnpm runs as it fetches


class PnpmLayout(Layout):
    ecosystem = "npm"

    def __init__(self, project: JsProject, lockfile: Path) -> None:
        self.lockfile, self.base, self.root = lockfile, project.root, project.root / "node_modules"
        self.way_out = way_out_of(lockfile, lockfile.name)
        self._project, self._lock, request = project, read_bytes(lockfile), project.request
        self._pnpm = pnpm = PnpmProject(project)
        if minutes := pnpm.settings.get("minimum-release-age"):
            self.least_age = f"{minutes} minutes"
        self._runs_scripts = not (request.ignore_scripts or pnpm.settings.get("ignore-scripts"))
        try:
            self._plan = plan = kept_plan(
                project,
                PnpmPlan,
                self._lock,
                (pnpm.settings, pnpm.version, pnpm.kinds, pnpm.patterns, pnpm.patches()),
                lambda: PnpmPlanner(project, pnpm, as_node_decodes(self._lock)).plan(),
            )
        except NotUnderstood as reason:
            raise self.hand_over(str(reason)) from None
        # Without these, pnpm adds the packages that have scripts or patches, and runs the scripts.
        builds = PnpmBuilds.of(project, pnpm) if self._runs_scripts else None
        self._patches = _patches_for(plan.foreign, pnpm) if builds else {}
        if self._patches:
            self._plan = plan = msgspec.structs.replace(plan, foreign=set(), bound=set())
        self._builds = builds = None if plan.foreign else builds
        self._begin()
        self._slots = plan.slots
        # Some registries' listings lack commands. pnpm finds those of direct dependencies anyway.
        self._direct = {key for needs in plan.importers.values() for key in needs.values()}
        self._modules = [os.path.normpath(f"{it}/node_modules") for it in plan.importers]
        shared = {HOISTED, *(f"{it}/node_modules" for it in plan.units)}
        existing = ExistingTree(request, self.base, self._modules, plan.units, shared)
        self._existing, self.stamp_key = existing, existing.stamp_key
        existing.leave(plan.slots[key].folder for key in plan.bound)
        if self._runs_scripts or plan.foreign:
            slots = ((key, it) for key, it in plan.slots.items() if it.folder in existing.scripted)
            existing.kept -= {
                it.folder for k, it in slots if not builds or builds.verdict(k) is not False
            }
        self._scripted = [it for it in plan.importers if project.has_scripts(it, self._not_run(it))]
        names = {it.name for it in plan.slots.values()} if self._runs_scripts else ()
        self.runs_commands = bool(plan.foreign or (self._runs_scripts and self._scripted))
        self.runs_commands |= any(map(pnpm.allows_scripts, names))
        kept = {key for key, slot in plan.slots.items() if slot.folder in existing.kept}
        self._keys = existing.places_to_fill(plan.archives, kept, plan.bound)
        self.archives = list(self._keys)
        self._bins = CommandFolders(str(self.base), pnpm.major, bool(pnpm.private), self._modules)
        own = (PackageFolder(self.base / it) for it in self._scripted)
        self._is_for_pnpm = not builds or any(map(builds.lacks_node_gyp, own))  # to run the scripts
        self._is_for_pnpm |= bool(builds and not builds.knows_order(plan, self._scripted))
        self._unreviewed: set[str] = set()  # keys with scripts that are neither allowed nor denied
        self._left_to_pnpm = set(plan.bound)
        self._own_commands: list[Path] = []
        self._built: list[str] = []  # the releases that stay as a script has left them
        self._staying: list[Holding] = []
        self._build_for_pnpm = ""  # the name of one that sends the whole install there
        self._origins, self._unbuilt_again = Origins(request, self.base), set[str]()
        self._hashes = {key: it.hashes for it in plan.archives for key in it.places}
        self._kept_builds: set[str] = set()  # by key
        self._hoists_first = not os.path.lexists(self.root)
        for key in () if self._runs_scripts else sorted(plan.bound):
            self._check_unbuilt(key)

    @staticmethod
    def unsupported(project: JsProject, reason: str) -> Unsupported:
        return left_to_pnpm(project, reason)

    def hand_over(self, reason: str) -> Unsupported:
        return self.unsupported(self._project, reason)

    def _begin(self) -> None:
        project, pnpm, builds = self._project, self._pnpm, self._builds
        stated = table(project.manifest().get("scripts"))
        names = ["pnpm:devPreinstall", *["preinstall"] * (pnpm.major > 10)] * self._runs_scripts
        names = [it for it in project.own_scripts(names) if stated[it] != SKIPPED_SCRIPT]
        is_known = "devDependencies" in pnpm.kinds or "pnpm:devPreinstall" not in names
        is_known &= not (builds and builds.lacks_node_gyp(PackageFolder(self.base)))
        job = builds.first_scripts(names).run if builds and names and is_known else None
        project.begin_with(names, frozen_install(project.request), job)

    def _not_run(self, folder: str) -> list[str]:
        """Of the scripts of one of the project's folders, once the tree is laid."""
        is_first = self._builds and folder == "." and self._pnpm.major > 10
        return ["prepublish"] * (self._pnpm.major > 11) + ["preinstall"] * bool(is_first)

    def local_archives(self) -> list[Holding]:
        return self._project.local_archives(self._plan.sources)

    def staying(self) -> list[Holding]:
        return self._staying

    def is_too_young(self, entry: Entry) -> bool:
        return self._pnpm.is_too_young(entry.project, entry.version, entry.published)

    def lay(self, archive: LockedArchive, package: StoredPackage, tree: StagedTree) -> None:
        def listing() -> list[str]:
            return [it.path for it in package.files]

        if self._hoists_first:  # one folder takes one thread, which the others should not wait for
            self._hoists_first, self._existing.staged = False, self._hoisted
            tree.add(self._hoisted, {})
        self._existing.note(archive, package.digest)
        has_scripts = _has_scripts(package)
        for key in self._keys[archive]:
            slot = self._slots[key]
            own = offered_by(slot.place, package, listing) if self._may_have_commands(key) else []
            self._bins.offered[key], files = own, [it.path for _, it in own if it.exists]
            if slot.bundles:
                for start in _bundled(listing()):
                    inner = offered_by(slot.place, package, listing, start)
                    self._bins.offered.setdefault(_BUNDLE + key, []).extend(inner)
                    files += [start + it.path for _, it in inner if it.exists]
            links = self._links_of(slot)
            if slot.name in slot.needs:
                links |= self._namesake_link(slot, package)
            if has_scripts and self._has_build(key, archive, package, files):
                self._examine_build(key, package, files)
                self._kept_builds.add(key)
                del self._bins.offered[key]  # a build may have put a binary in a script's place
                self._built.append(str(archive.target.release))
                self._existing.keep_build(slot.folder)
                tree.add(links, {})
                continue
            if has_scripts:
                self._existing.scripted.add(slot.folder)
            if self._builds and (has_scripts or ".hooks" in package.top_names):
                self._plan_build(self._builds, key, package)
            elif has_scripts and (self._runs_scripts or self._plan.foreign):
                self._left_to_pnpm.add(key)
                self._existing.leave([slot.folder])
                continue
            mended = files if self._pnpm.major < 12 else []
            fixed = {it: new for it in mended if (new := with_unix_shebang(package.read(it)))}
            for path, content in fixed.items():
                tree.write(f"{slot.place}/{path}", content, executable=True)
            patched = self._patch(key, package, files, tree) if key in self._patches else []
            tree.link(
                package,
                Placement(
                    slot.place, "", [*fixed, *patched], [it for it in files if it not in patched]
                ),
            )
            tree.add(links, {})

    def _patch(
        self, key: str, package: StoredPackage, commands: list[str], tree: StagedTree
    ) -> list[str]:
        """Gives the paths that it has changed. None may decide what is built or linked."""
        executable = {*commands, *(it.path for it in package.files if it.executable)}
        for change in self._patches[key]:
            try:
                new = change.applied_to(package)
            except NotUnderstood as reason:
                raise self.hand_over(f"{reason} of {self._slots[key].name}") from None
            path = change.path
            old = package.read(path) if path in package else None
            named = [it.path for _, it in self._bins.offered[key]]  # also those without a file
            if _decisive_part(path, old, named) != _decisive_part(path, new, named):
                raise self.hand_over(f"a patch changes how {self._slots[key].name} is installed")
            if new is not None:
                is_executable = change.is_executable or path in executable
                tree.write(f"{self._slots[key].place}/{path}", new, is_executable)
        return [it.path for it in self._patches[key]]

    def _links_of(self, slot: PlannedSlot) -> dict[str, str]:
        others = {name: it for name, it in slot.needs.items() if name != slot.name}
        return self._links(f"{slot.folder}/node_modules", others)

    def _plan_build(self, builds: PnpmBuilds, key: str, package: StoredPackage) -> None:
        if verdict := builds.verdict(key):
            self._is_for_pnpm |= builds.lacks_node_gyp(package)
            self._bins.unbuilt.add(key)
        elif verdict is None:
            self._unreviewed.add(key)
        if verdict is not False:
            self._existing.leave([self._slots[key].folder])

    def _namesake_link(self, slot: PlannedSlot, package: StoredPackage) -> dict[str, str]:
        """What a package needs under its own name goes inside it. pnpm 12 leaves that out."""
        other = slot.needs[slot.name]
        if self._pnpm.major > 11:
            is_plain = other in self._slots and not self._slots[other].has_commands
        else:  # a build or a bundle may have its own there
            is_plain = not (_has_scripts(package) or "node_modules" in package.top_names)
        if not is_plain:
            raise self.hand_over(f"{slot.name} needs another package of its name")
        modules = f"{slot.place}/node_modules"
        return self._links(modules, {slot.name: other}) if self._pnpm.major < 12 else {}

    @cached_property
    def _hoisted(self) -> dict[str, str]:
        return self._links(HOISTED, self._plan.private)

    def _has_build(
        self, key: str, archive: LockedArchive, package: StoredPackage, commands: list[str]
    ) -> bool:
        """Whether it has been built from this archive, and no script is to run now."""
        slot, existing = self._slots[key], self._existing
        folder = self.base / slot.place
        by_hand = not self._pnpm.allows_scripts(slot.name)  # if at all
        by_hand = by_hand or existing.is_untouched_by_installer(slot.folder, MODULES_STATE)
        return (
            not self._runs_scripts
            and os.path.realpath(folder) == f"{os.path.realpath(self.base)}/{slot.place}"
            and is_built(folder, package, commands, only_by_adding=by_hand)
            and self._last_hashes(key) == archive.hashes
            and self._may_keep(key, folder, {*package.paths} - {*commands})
        )

    def _may_keep(self, key: str, build: Path, archived: Iterable[str] = ()) -> bool:
        if not (is_known := self._origins.has(build, self._locked(key), archived)):
            self._unbuilt_again.add(self._slots[key].name)
        return is_known

    def _locked(self, key: str) -> object:
        return key, self._hashes.get(key)

    def _pattern(self, key: str) -> str:
        """Of its place. Only pnpm knows the folder of a package from an address."""
        slot = self._slots[key]
        if key in self._plan.bound:
            name = glob.escape(slot.name)
            return f"{VIRTUAL_STORE}/{name.replace('/', '+')}@*/node_modules/{name}"
        return glob.escape(slot.place)

    def _examine_build(self, key: str, package: StoredPackage, commands: list[str]) -> None:
        """Refuses one that may have been edited, and notes the packages that it has added."""
        folder = self.base / (slot := self._slots[key]).place
        if changed := rewritten(folder, package, commands):
            raise KeelError(
                f"{folder / changed} is not as in its archive, and a build cannot be told from"
                " an edit"
                f"\nnext: install without --ignore-scripts, or delete {folder}"
            )
        way_out = f"delete {self.base / slot.folder}, and install again"
        others = other_packages(self.base / slot.folder, folder, package)
        self._staying += (holding_of(it, way_out) for it in others)
        if others or self._plan.foreign:  # pnpm would fill its folder again in adding foreign ones
            self._build_for_pnpm = slot.name

    def _last_hashes(self, key: str) -> tuple[tuple[str, bytes], ...]:
        """Of the archive that the last install has filled this slot from."""
        last = self._existing.last_install
        package = last.packages.get(key.partition("(")[0]) if last else None
        return strongest_hashes(str(package.resolution.get("integrity", ""))) if package else ()

    def _check_unbuilt(self, key: str) -> None:
        """Of a package that only pnpm can fill, so that there is nothing to compare it with."""
        name, is_git = self._slots[key].name, bool(_AT_A_COMMIT.match(key))
        if is_git or self._pnpm.allows_scripts(name):  # older pnpms prepare any git package
            scripts = (*INSTALL_SCRIPTS, *(_GIT_SCRIPTS if is_git else ()))
            for folder in self.base.glob(self._pattern(key)):
                if _has_scripts(PackageFolder(folder), scripts) and self._may_keep(key, folder):
                    raise self._hand_over_for_build(name)

    def _hand_over_for_build(self, name: str) -> Unsupported:
        return self.hand_over(f"{name} may have been built, and no script is to run now")

    def _place(self, key: str) -> str:
        return key[len(LINK) :] if key.startswith(LINK) else self._slots[key].place

    def _may_have_commands(self, key: str) -> bool:
        return key in self._direct or key.startswith(LINK) or self._slots[key].has_commands

    def _stated(self, keys: Iterable[str]) -> list[Offer]:
        """Of those that the lockfile says have commands."""
        return self._offers(
            it for it in keys if it not in self._slots or self._slots[it].has_commands
        )

    def _offers(self, keys: Iterable[str]) -> list[Offer]:
        found = [(key, self._place(key), False) for key in keys if self._may_have_commands(key)]
        for key, place, _ in found:
            if key not in self._bins.offered:  # it is in place, or a folder of the project
                own = self._bins.read(key, place)
                if key.startswith(LINK) and self._pnpm.major < 11:
                    self._own_commands += [
                        self.base / place / it.path for _, it in own if it.exists
                    ]
        return found

    def _shims(self, modules: str, *groups: list[Offer]) -> dict[str, bytes]:
        self._bins.offers[modules] = [*groups]
        try:
            return self._bins.shims(modules)
        except NotUnderstood as reason:
            raise self.hand_over(str(reason)) from None

    def _slots_shims(self) -> dict[str, bytes]:
        """One that stays gets none now, but may once a package that it needs is built."""
        found, unbuilt = dict[str, bytes](), self._bins.unbuilt
        for key, slot in self._slots.items():
            is_kept = slot.folder in self._existing.kept
            if key in self._left_to_pnpm or (is_kept and unbuilt.isdisjoint(slot.needs.values())):
                continue
            if is_kept and slot.bundles:
                files = PackageFolder(self.base / slot.place)
                starts = _bundled(
                    str(it.relative_to(files.folder))
                    for it in files.folder.glob("node_modules/**/package.json")
                )
                self._bins.offered[_BUNDLE + key] = [
                    it
                    for start in starts
                    for it in offered_by(slot.place, files, files.listing, start)
                ]
            offers = self._stated(slot.needs.values())
            is_built = self._builds and (
                slot.folder in self._existing.scripted or key in self._patches
            )
            if is_built and self._pnpm.major == 10:
                self._bins.bare.add(f"{slot.place}/node_modules")
            if self._pnpm.major > 11 or is_built:
                offers += ((key, place, True) for _, place, _ in self._stated([key]))
            bundled = [(_BUNDLE + key, "", False)] * (_BUNDLE + key in self._bins.offered)
            if offers or bundled:
                shims = self._shims(f"{slot.place}/node_modules", bundled, offers)
                found |= {} if is_kept else shims
        return found

    def _links(self, modules: str, needs: Needs) -> dict[str, str]:
        paths = ((f"{modules}/{name}", self._place(key)) for name, key in needs.items())
        return {path: self._bins.relative(place, path.rpartition("/")[0]) for path, place in paths}

    def _shared_shims(self) -> dict[str, bytes]:
        """Those of the project's folders, and of what is hoisted."""
        plan = self._plan
        hoisted = (it for it in plan.private.values() if it in self._slots)
        found = self._shims(HOISTED, self._stated(hoisted))
        for folder, needs in plan.importers.items():
            offers = (
                needs.values(),
                plan.public.values() if folder == "." else (),
                plan.peers[folder],
            )
            modules = os.path.normpath(f"{folder}/node_modules")
            found |= self._shims(modules, *map(self._offers, offers))
        return found

    def finish(self, tree: StagedTree) -> TreeChanges:
        left = map(
            self._slots.__getitem__,
            self._left_to_pnpm | self._bins.unbuilt if self._runs_scripts else (),
        )
        building = [it.folder for it in left if self._pnpm.allows_scripts(it.name)]
        output = ScriptOutput(self._project.request, self.base, building, self._pnpm.kinds)
        self._existing.to_generate_again = output.own
        plan, files = self._plan, self._slots_shims()
        public, private = plan.public, plan.private
        links = dict(self._hoisted)
        for modules, (folder, needs) in zip(self._modules, plan.importers.items(), strict=True):
            links |= self._links(modules, (public if folder == "." else {}) | needs)
        files |= self._shared_shims()
        members = tuple(f"{it}/" for it in self._modules if it != "node_modules")
        remove = self._existing.update(
            tree, links, files, [CURRENT_LOCKFILE], (f"{VIRTUAL_STORE}/",), members
        )
        self._staying += self._existing.other_packages()
        if self._build_for_pnpm:  # only now, so that all that stays is judged
            raise self._hand_over_for_build(self._build_for_pnpm)
        # pnpm takes the packages that it finds on trust, so it gets only the strays if it can.
        if VIRTUAL_STORE in self._existing.strays:
            raise self.hand_over(f"keel did not lay {VIRTUAL_STORE}")
        scripted, reason = self._scripted, self._why_pnpm_runs()
        state = self._modules_state(public, private, scripted)
        described = [self._lock, repr([state, self._pnpm.settings]), self._runs_scripts]
        is_same = self._existing.has_state(described, MODULES_STATE, CURRENT_LOCKFILE)
        is_noted = is_same and (self.base / WORKSPACE_STATE).is_file()
        state["prunedAt"] = time.strftime("%a, %d %b %Y %H:%M:%S GMT", time.gmtime())
        note = self._note(is_noted)
        settling: list[Callable[[], None]] = [partial(make_runnable, self._own_commands)]
        if not (reason or is_noted) and self._would_undo(scripted):
            reason = "pnpm has to note how this tree was installed before it runs a script"
            settling.append(self._existing.accepting(MODULES_STATE, CURRENT_LOCKFILE))
        job = None if reason else self._scripts(state, note)
        markers, pending = [], self._bins.unbuilt | (self._unreviewed if reason else set())
        if self._existing.is_changed or not is_same:
            # Until they are built, pnpm's next install would build them. Before version 12, it
            # builds only what its lockfile of the tree lacks.
            if self._pnpm.major > 11:
                state = state | {"pendingBuilds": [*state["pendingBuilds"], *sorted(pending)]}
            elif reason:
                self._left_to_pnpm |= pending
            if reason or not pending or self._pnpm.major > 11:
                tree.write(CURRENT_LOCKFILE, self._current_lockfile(bool(reason)))
            tree.write(MODULES_STATE, _as_json(state))
            if self._pnpm.major > 11 and self._pnpm.private and (self._slots or public):
                tree.mkdir(HOISTED)
            markers = [WORKSPACE_STATE, MODULES_STATE, CURRENT_LOCKFILE]
        if note and not (reason or job) and (markers or not is_noted):
            tree.write(WORKSPACE_STATE, note)
            markers = markers or [WORKSPACE_STATE]
        commands, buildable = [], self._left_to_pnpm | self._kept_builds
        buildable |= {k for k, it in self._slots.items() if it.folder in self._existing.scripted}
        places = [(self._pattern(key), self._locked(key)) for key in buildable]
        note_origins = partial(self._origins.record, places)
        argv, in_the_way = frozen_install(self._project.request), sorted(output.others)
        # Any pnpm below the gate, also one that a script starts, leaves it naming keel's store.
        own_store = partial(
            name_store, self.base / MODULES_STATE, os.path.dirname(state["storeDir"])
        )
        if job:
            names = [self._slots[key].name for key in self._bins.unbuilt]
            why = why_installer_runs(names + _named(scripted), ())
            at_end = partial(_in_turn, own_store, output.record, note_origins)
            commands.append(
                InstallerCommand(argv, why, at_end=at_end, in_the_way=in_the_way, job=job)
            )
        if reason:
            # Its cache of builds lacks what a script has written outside of its own package.
            argv += ("--config.side-effects-cache=false",)
            env = {"pnpm_config_trust_lockfile": "true"}
            restore = partial(restore_commands, self.base)
            at_end = partial(_in_turn, restore, output.record, note_origins)
            commands.append(
                InstallerCommand(argv, reason, env, at_end=at_end, in_the_way=in_the_way)
            )
            settling.insert(0, own_store)
        dropped = [it.rpartition("/")[2].replace("+", "/", 1) for it in self._existing.dropped()]
        warnings = [
            f"{name} may have been built, but not from files that keel has seen, so it is laid"
            f" again. To build it: keel run -- pnpm rebuild {name}"
            for name in sorted(self._unbuilt_again)
        ]
        if self._unreviewed and not reason:
            names = sorted({self._slots[key].name for key in self._unreviewed})
            warnings.append(
                f"as under pnpm, the install scripts of {', '.join(names)} did not run, since"
                " allowBuilds in pnpm-workspace.yaml does not allow them"
            )

        users_commands = self._existing.other_commands() if reason else []

        @contextmanager
        def committing() -> Iterator[None]:
            keys = ((key, it) for it in (plan.archives if job else ()) for key in it.places)
            laid = [(self._slots[key].place, it.name, it.version) for key, it in keys]
            with self._existing.committing(laid):
                yield
            note_origins()
            # pnpm 12 clears .bin whenever it has work to do, which without keel it might not have.
            save_commands(self.base, users_commands)

        settle = partial(_in_turn, *settling)
        return TreeChanges(
            remove, markers, dropped, commands, settle, warnings, committing, self._built
        )

    def _why_pnpm_runs(self) -> str:
        """It adds what is missing, and runs all the scripts that have not run."""
        plan, strays = self._plan, self._existing.strays
        keys, folders = self._left_to_pnpm - plan.bound, self._scripted * self._is_for_pnpm
        keys |= self._bins.unbuilt if self._is_for_pnpm else set()
        if self._builds and self._builds.is_strict:  # it refuses these, in its own words
            keys |= self._unreviewed
        names = [self._slots[key].name for key in keys] + _named(folders)
        foreign = (self._slots[key].name for key in plan.foreign)
        reason = why_installer_runs(names if self._runs_scripts else (), foreign)
        return reason or (f"keel did not lay {min(strays)}" if strays else "")

    def _note(self, is_noted: bool) -> bytes:
        """pnpm's own, if that still holds."""
        if is_noted:
            return read_bytes(self.base / WORKSPACE_STATE)
        is_known = self._pnpm.major > 10
        return workspace_state(self._project, self._pnpm, self._plan.importers) if is_known else b""

    def _scripts(self, state: Manifest, note: bytes) -> Callable[["GatedRunner"], int] | None:
        keys = self._bins.unbuilt
        if not (self._builds and (keys or self._scripted)):
            return None
        built = {MODULES_STATE: _as_json(state)} if keys else {}
        built |= (
            {CURRENT_LOCKFILE: self._current_lockfile(False)}
            if keys and self._pnpm.major < 12
            else {}
        )
        ended = {WORKSPACE_STATE: note} if note else {}
        return self._builds.scripts(self._plan, keys, self._scripted, self._bins, built, ended).run

    def _would_undo(self, scripted: list[str]) -> bool:
        """Before a script, pnpm may look for its own note of the last install. Without one it
        installs with none of this request's options, or else does as its setting says.
        """
        if self._pnpm.version.rpartition(".")[0] in COMPARED_WITH:
            return False
        request, check = self._project.request, self._pnpm.settings.get("verify-deps-before-run")
        # It turns that off for its own scripts, one of which may be this install.
        is_below = request.env.get("npm_config_user_agent", "").startswith("pnpm/")
        if self._pnpm.major > 10 and (check is None or (is_below and not check)):
            unbuilt = (it for it in self._slots.values() if it.folder in self._existing.scripted)
            builds = scripted or any(self._pnpm.allows_scripts(it.name) for it in unbuilt)
            check = request.ignore_scripts and builds  # keel's note has the other options
        return bool(check and self._project.machine.program("pnpm"))

    def _current_lockfile(self, pnpm_runs: bool) -> bytes:
        text = self._plan.current or self._lock.replace(b"\r\n", b"\n").rpartition(b"\n---\n")[2]
        if not (self._left_to_pnpm or (pnpm_runs and self._pnpm.major < 12)):
            return text
        document = yaml_documents(as_node_decodes(text))[-1]
        missing = self._left_to_pnpm
        if self._pnpm.major < 12:  # it builds and patches only what it reaches through new packages
            missing = with_dependents(missing, self._slots)
            # It looks only at those, and at the packages that have optional dependencies.
            seen = missing | {key for key, it in self._slots.items() if it.has_optionals}
            if self._may_hoist_another(seen) or self._may_link_other_commands(seen):
                missing = {*self._slots}
        if not missing:
            return text
        return current_lockfile(document, document["snapshots"].keys() - missing, NEEDS)

    def _may_link_other_commands(self, seen: set[str]) -> bool:
        """For a package with a dependency out of its sight, pnpm finds commands in another way."""
        return any(
            not seen.issuperset(needs := self._slots[key].needs.values())
            and any(it not in self._slots or self._slots[it].has_commands for it in (key, *needs))
            for key in seen
        )

    def _may_hoist_another(self, seen: set[str]) -> bool:
        """pnpm hoists again as if these were all, which is harmless if each has won its names."""
        plan, slots = self._plan, self._slots
        hoisted = plan.public | plan.private
        return any(
            key in seen and hoisted.get(name, key) != key
            for needs in (*plan.importers.values(), *(it.needs for it in slots.values()))
            for name, key in needs.items()
        )

    def _modules_state(self, public: Needs, private: Needs, scripted: list[str]) -> Manifest:
        major, hoisted = self._pnpm.major, dict[str, Manifest]()
        for kind, needs in (("public", public), ("private", private)):
            for name, key in needs.items():
                if key in self._slots or major > 10:
                    hoisted.setdefault(key.removeprefix(LINK), {})[name] = kind
        unbuilt = [key for key, it in self._slots.items() if it.folder in self._existing.scripted]
        unbuilt = [
            key for key in unbuilt if key not in self._plan.bound | self._left_to_pnpm
        ]  # pnpm notes those
        state: Manifest = {
            "hoistedDependencies": hoisted,
            "hoistPattern": self._pnpm.private or None,
            "included": {kind: kind in self._pnpm.kinds for kind in NEEDS},
            "layoutVersion": 5,
            "nodeLinker": "isolated",
            "packageManager": f"pnpm@{self._pnpm.version}",
            "pendingBuilds": [] if self._runs_scripts else [*scripted, *sorted(unbuilt)],
            "publicHoistPattern": self._pnpm.public,
            "skipped": self._plan.skipped,
            "storeDir": self._pnpm.store(),
            "virtualStoreDir": ".pnpm",
            "virtualStoreDirMaxLength": self._pnpm.longest,
            "ignoredBuilds": sorted({it.partition("(")[0] for it in self._unreviewed}) or None,
            "allowBuilds": self._pnpm.settings.get("allow-builds") if major > 10 else None,
        }
        return {key: value for key, value in state.items() if value is not None}


def _in_turn(*steps: Callable[[], None]) -> None:
    for step in steps:
        step()


def _patches_for(keys: Iterable[str], pnpm: PnpmProject) -> dict[str, list[FileChange]]:
    """Empty unless each of these is a registry's package with a plain patch."""
    files = {it: pnpm.patch_files[name] for name, it in pnpm.patches().items()}
    hashes = {key: _PATCHED.match(key) for key in keys}
    found = {key: it and parse_patch(files.get(it[1]) or b"") for key, it in hashes.items()}
    return {key: it for key, it in found.items() if it} if all(found.values()) else {}


def _decisive_part(path: str, content: bytes | None, commands: list[str]) -> object:
    name = path.rpartition("/")[2]
    if name == "package.json" and content is not None:
        fields = parse_manifest(content)
        return [fields.get(it) for it in _DECISIVE_FIELDS]
    if path in commands and content is not None:
        return content.partition(b"\n")[0], b"\r" in content
    is_decisive = name == "binding.gyp" or path.startswith((".hooks/", "node_modules/"))
    return content is not None and is_decisive


def _named(folders: Iterable[str]) -> list[str]:
    return ["the project" if it == "." else it for it in folders]


def _as_json(state: Manifest) -> bytes:
    return msgspec.json.format(msgspec.json.encode(state))


def _has_scripts(package: PackageFiles, names: Sequence[str] = INSTALL_SCRIPTS) -> bool:
    text = package.read("package.json") if "package.json" in package else b""
    may_have = any(f'"{it}"'.encode() in text for it in names)
    scripts = table(parse_manifest(text).get("scripts")) if may_have else {}
    return any(map(scripts.get, names)) or "binding.gyp" in package


def _bundled(paths: Iterable[str]) -> list[str]:
    """The folders right inside a package's own node_modules, each with a slash."""
    found = (it for it in paths if it.startswith("node_modules/") and it.endswith("/package.json"))
    return [it[:-12] for it in found if it.count("/") == 2 + it.startswith("node_modules/@")]
