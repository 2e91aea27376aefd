"""The tree that `pnpm install --frozen-lockfile` makes."""

import glob
import os
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from pathlib import Path

import msgspec

from keelmirror.ecosystems.documents import yaml_documents
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, as_node_decodes, read_bytes
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import (
    InstallerCommand,
    InstallRequest,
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
    restoring,
    with_unix_shebang,
)
from keelmirror.install.trees.npm.existing import CURRENT_LOCKFILE, MODULES_STATE, ExistingTree
from keelmirror.install.trees.npm.generated import ScriptOutput
from keelmirror.install.trees.npm.origins import Origins
from keelmirror.install.trees.npm.plans import kept_plan, strongest_hashes
from keelmirror.install.trees.npm.pnpm_graph import LINK, VIRTUAL_STORE, Needs
from keelmirror.install.trees.npm.pnpm_plan import (
    PlannedSlot,
    PnpmPlan,
    PnpmPlanner,
    current_lockfile,
    with_dependents,
)
from keelmirror.install.trees.npm.pnpm_project import PnpmProject, PnpmSettings
from keelmirror.install.trees.npm.project import (
    INSTALL_SCRIPTS,
    JsProject,
    Manifest,
    NotUnderstood,
    table,
    whole_install,
    why_installer_runs,
)
from keelmirror.install.trees.npm.shims import PackageCommand, read_commands, shim
from keelmirror.install.trees.npm.staying import holding_of
from keelmirror.toolchains.npm.scan.pnpm_lock import NEEDS
from keelmirror.toolchains.npm.scan.ways_out import way_out_of
from keelmirror.verify.leaves import Entry

_WORKSPACE_STATE = "node_modules/.pnpm-workspace-state-v1.json"
_HOISTED = f"{VIRTUAL_STORE}/node_modules"
_DEFAULT_AGE_SECONDS = 24 * 3600
_AT_A_COMMIT = re.compile(r"[^(]*:[^(]*[0-9a-f]{40}")  # of a key, also for a git host's tarball
_GIT_SCRIPTS = ("prepare", "prepublish", "prepack", "publish")  # which pnpm runs as it fetches

# Commands, each with the folder of its package.
Offered = list[tuple[str, PackageCommand]]


class PnpmLayout(Layout):
    ecosystem = "npm"

    def __init__(self, project: JsProject, lockfile: Path) -> None:
        self.lockfile, self.base, self.root = lockfile, project.root, project.root / "node_modules"
        self.way_out = way_out_of(lockfile, lockfile.name)
        self._project, self._lock, request = project, read_bytes(lockfile), project.request
        self._pnpm = pnpm = PnpmProject(project)
        self._runs_scripts = not (request.ignore_scripts or pnpm.settings.get("ignore-scripts"))
        if self._runs_scripts:
            project.check_early_scripts(["pnpm:devPreinstall", *["preinstall"] * (pnpm.major > 10)])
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
        self._slots = plan.slots
        # Some registries' listings lack commands. pnpm finds those of direct dependencies anyway.
        self._direct = {key for needs in plan.importers.values() for key in needs.values()}
        self._modules = [os.path.normpath(f"{it}/node_modules") for it in plan.importers]
        shared = {_HOISTED, *(f"{it}/node_modules" for it in plan.units)}
        existing = ExistingTree(request, self.base, self._modules, plan.units, shared)
        self._existing = existing
        existing.leave(plan.slots[key].folder for key in plan.bound)
        if self._runs_scripts or plan.foreign:
            existing.kept -= existing.scripted
        kept = {key for key, slot in plan.slots.items() if slot.folder in existing.kept}
        self._keys = existing.places_to_fill(plan.archives, kept, plan.bound)
        self.archives = list(self._keys)
        self._commands: dict[str, Offered] = {}  # by key
        self._bundled: dict[str, Offered] = {}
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
        """pnpm would keep what is no longer needed for a week, stopped or not."""
        env = {f"{it}_config_modules_cache_max_age": "0" for it in ("npm", "pnpm")}
        request = project.request
        (command,) = whole_install(request, _frozen_install(request), reason, **env).commands
        with suppress(NotUnderstood, *READ_ERRORS):  # pnpm says best what is wrong with them
            store = os.path.dirname((pnpm := PnpmSettings(project)).store())
            states = (it / os.path.basename(MODULES_STATE) for it in pnpm.modules_folders())
            at_end = partial(_in_turn, *(partial(_name_store, it, store) for it in states))
            command = command._replace(at_end=at_end)
        return Unsupported(command)

    def hand_over(self, reason: str) -> Unsupported:
        return self.unsupported(self._project, reason)

    def local_archives(self) -> list[Holding]:
        return self._project.local_archives(self._plan.sources)

    def staying(self) -> list[Holding]:
        return self._staying

    def is_too_young(self, entry: Entry) -> bool:
        """pnpm knows the exceptions to its minimum age, so it is asked about a young release."""
        return self._pnpm.has_default_age and entry.published > time.time() - _DEFAULT_AGE_SECONDS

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
            own = self._read(slot.place, package, listing) if self._may_have_commands(key) else []
            self._commands[key], files = (
                own,
                [it.path for _, it in own if it.exists],
            )
            if slot.bundles:
                for start in _bundled(listing()):
                    inner = self._read(slot.place, package, listing, start)
                    self._bundled.setdefault(key, []).extend(inner)
                    files += [start + it.path for _, it in inner if it.exists]
            others = {name: it for name, it in slot.needs.items() if name != slot.name}
            links = self._links(f"{slot.folder}/node_modules", others)
            if slot.name in slot.needs:
                links |= self._namesake_link(slot, package)
            if has_scripts and self._has_build(key, archive, package, files):
                self._examine_build(key, package, files)
                self._kept_builds.add(key)
                del self._commands[key]  # a build may have put a binary in a script's place
                self._built.append(str(archive.target.release))
                self._existing.keep_build(slot.folder)
                tree.add(links, {})
                continue
            if has_scripts:
                self._existing.scripted.add(slot.folder)
            if has_scripts and (self._runs_scripts or self._plan.foreign):
                self._left_to_pnpm.add(key)
                self._existing.leave([slot.folder])
                continue
            mended = files if self._pnpm.major < 12 else []
            fixed = {it: new for it in mended if (new := with_unix_shebang(package.read(it)))}
            for path, content in fixed.items():
                tree.write(f"{slot.place}/{path}", content, executable=True)
            tree.link(package, Placement(slot.place, "", list(fixed), files))
            tree.add(links, {})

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
        return self._links(_HOISTED, self._plan.private)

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

    def _read(
        self, place: str, files: PackageFiles, listing: Callable[[], Iterable[str]], start: str = ""
    ) -> Offered:
        if f"{start}package.json" not in files:
            return []
        manifest = _manifest(files.read(f"{start}package.json"))
        return [
            (f"{place}/{start}"[:-1], it) for it in read_commands(manifest, files, listing, start)
        ]

    def _place(self, key: str) -> str:
        return key[len(LINK) :] if key.startswith(LINK) else self._slots[key].place

    def _may_have_commands(self, key: str) -> bool:
        return key in self._direct or key.startswith(LINK) or self._slots[key].has_commands

    def _stated(self, keys: Iterable[str]) -> Offered:
        """Of those that the lockfile says have commands."""
        return self._offered(
            it for it in keys if it not in self._slots or self._slots[it].has_commands
        )

    def _offered(self, keys: Iterable[str]) -> Offered:
        found = []
        for key in keys:
            if key not in self._commands:  # it is in place, or a folder of the project
                self._commands[key] = own = []
                if self._may_have_commands(key):
                    files = PackageFolder(self.base / self._place(key))
                    own += self._read(self._place(key), files, files.listing)
                    if key.startswith(LINK) and self._pnpm.major < 11:
                        paths = (it.path for _, it in own if it.exists)
                        self._own_commands += [files.folder / it for it in paths]
            found += self._commands[key]
        return found

    def _shims(self, modules: str, *offers: Offered) -> dict[str, bytes]:
        """A name goes to the first of the offers that has it."""
        chosen = {
            command.name: (place, command)
            for offered in reversed(offers)
            for place, command in sorted(offered, key=lambda it: it[1].rank(self._pnpm.major))
        }
        found, folder = {}, f"{modules}/.bin"
        is_shared = modules == _HOISTED or modules in self._modules
        for name, (place, command) in chosen.items():
            if command.exists or self._pnpm.major > 10:
                if any(mark in word for word in command.interpreter for mark in "\"'\\$"):
                    raise self.hand_over(f"the shebang of the command {name} needs a shell")
                around = _modules_around(place)
                node_path = [around and f"{place}/node_modules", around, _HOISTED]
                if is_shared and self._pnpm.major == 11 and not command.has_folder:
                    node_path = [*dict.fromkeys([f"{place}/node_modules", modules, _HOISTED])]
                found[f"{folder}/{name}"] = shim(
                    self._relative(f"{place}/{command.path}", folder),
                    command.interpreter,
                    [self._relative(it, folder) for it in node_path if it and self._pnpm.private],
                )
        return found

    def _relative(self, path: str, folder: str) -> str:
        if path.startswith("node_modules/"):  # many times quicker than relpath
            for start in (f"{VIRTUAL_STORE}/", "node_modules/", ""):
                if path.startswith(start) and f"{folder}/".startswith(start):
                    return "../" * f"{folder}/".count("/", len(start)) + path[len(start) :]
        return os.path.relpath(os.path.join(self.base, path), f"{self.base}/{folder}")

    def _links(self, modules: str, needs: Needs) -> dict[str, str]:
        paths = ((f"{modules}/{name}", self._place(key)) for name, key in needs.items())
        return {path: self._relative(place, path.rpartition("/")[0]) for path, place in paths}

    def _shared_shims(self) -> dict[str, bytes]:
        """Those of the project's folders, and of what is hoisted."""
        plan = self._plan
        hoisted = (it for it in plan.private.values() if it in self._slots)
        found = self._shims(_HOISTED, self._stated(hoisted))
        for folder, needs in plan.importers.items():
            offers = (
                needs.values(),
                plan.public.values() if folder == "." else (),
                plan.peers[folder],
            )
            modules = os.path.normpath(f"{folder}/node_modules")
            found |= self._shims(modules, *map(self._offered, offers))
        return found

    def finish(self, tree: StagedTree) -> TreeChanges:
        left = map(self._slots.__getitem__, self._left_to_pnpm if self._runs_scripts else ())
        building = [it.folder for it in left if self._pnpm.allows_scripts(it.name)]
        output = ScriptOutput(self._project.request, self.base, building, self._pnpm.kinds)
        self._existing.to_generate_again = output.own
        plan, files = self._plan, dict[str, bytes]()
        for key, slot in self._slots.items():
            if slot.folder not in self._existing.kept and key not in self._left_to_pnpm:
                offered = self._stated(slot.needs.values())
                if self._pnpm.major > 11:
                    offered += (it for it in self._stated([key]) if it[1].exists)
                if offered or key in self._bundled:
                    files |= self._shims(
                        f"{slot.place}/node_modules", self._bundled.get(key, []), offered
                    )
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
        scripted = [
            it for it in plan.importers if self._project.has_scripts(it, self._pnpm.major < 12)
        ]
        state, markers = self._modules_state(public, private, scripted), []
        described = [self._lock, repr([state, self._pnpm.settings]), self._runs_scripts]
        is_same = self._existing.has_state(described, MODULES_STATE, CURRENT_LOCKFILE)
        is_noted = is_same and (self.base / _WORKSPACE_STATE).is_file()
        reason = self._why_pnpm_runs(scripted)
        if self._existing.is_changed or not is_same:
            if is_noted and not reason:
                tree.write(_WORKSPACE_STATE, read_bytes(self.base / _WORKSPACE_STATE))
            state["prunedAt"] = time.strftime("%a, %d %b %Y %H:%M:%S GMT", time.gmtime())
            tree.write(MODULES_STATE, msgspec.json.format(msgspec.json.encode(state)))
            tree.write(CURRENT_LOCKFILE, self._current_lockfile(bool(reason)))
            if self._pnpm.major > 11 and self._pnpm.private and (self._slots or public):
                tree.mkdir(_HOISTED)
            markers = [_WORKSPACE_STATE, MODULES_STATE, CURRENT_LOCKFILE]
        commands, buildable = [], self._left_to_pnpm | self._kept_builds
        buildable |= {k for k, it in self._slots.items() if it.folder in self._existing.scripted}
        places = [(self._pattern(key), self._locked(key)) for key in buildable]
        note_origins = partial(self._origins.record, places)
        settling: list[Callable[[], None]] = [partial(make_runnable, self._own_commands)]
        if not (reason or is_noted) and self._would_undo(scripted):
            reason = "pnpm has to note how this tree was installed before it runs a script"
            settling.append(self._existing.accepting(MODULES_STATE, CURRENT_LOCKFILE))
        if reason:
            # Its cache of builds lacks what a script has written outside of its own package.
            argv = (*_frozen_install(self._project.request), "--config.side-effects-cache=false")
            env = {"pnpm_config_trust_lockfile": "true"}
            # pnpm 12 clears .bin whenever it has work to do, which without keel it might not have.
            restore = restoring(self._existing.other_commands())
            at_end = partial(_in_turn, restore, output.record, note_origins)
            commands.append(
                InstallerCommand(argv, reason, env, at_end=at_end, in_the_way=sorted(output.others))
            )
            store = os.path.dirname(state["storeDir"])
            settling.insert(0, partial(_name_store, self.base / MODULES_STATE, store))
        dropped = [it.rpartition("/")[2].replace("+", "/", 1) for it in self._existing.dropped()]
        warnings = [
            f"{name} may have been built, but not from files that keel has seen, so it is laid"
            f" again. To build it: keel run -- pnpm rebuild {name}"
            for name in sorted(self._unbuilt_again)
        ]

        @contextmanager
        def committing() -> Iterator[None]:
            with self._existing.committing():
                yield
            note_origins()

        settle = partial(_in_turn, *settling)
        return TreeChanges(
            remove, markers, dropped, commands, settle, warnings, committing, self._built
        )

    def _why_pnpm_runs(self, scripted: list[str]) -> str:
        """It adds what is missing, and runs its scripts and those of the `scripted` folders."""
        plan, strays = self._plan, self._existing.strays
        names = [self._slots[key].name for key in self._left_to_pnpm - plan.bound]
        names += ["the project" if it == "." else it for it in scripted]
        foreign = (self._slots[key].name for key in plan.foreign)
        reason = why_installer_runs(names if self._runs_scripts else (), foreign)
        return reason or (f"keel did not lay {min(strays)}" if strays else "")

    def _would_undo(self, scripted: list[str]) -> bool:
        """Before a script, pnpm may look for its own note of the last install. Without one it
        installs with none of this request's options, or else does as its setting says.
        """
        request, check = self._project.request, self._pnpm.settings.get("verify-deps-before-run")
        # It turns that off for its own scripts, one of which may be this install.
        is_below = request.env.get("npm_config_user_agent", "").startswith("pnpm/")
        if self._pnpm.major > 10 and (check is None or (is_below and not check)):
            unbuilt = (it for it in self._slots.values() if it.folder in self._existing.scripted)
            builds = scripted or any(self._pnpm.allows_scripts(it.name) for it in unbuilt)
            check = request.omit or (request.ignore_scripts and builds)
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
            "allowBuilds": self._pnpm.settings.get("allow-builds") if major > 10 else None,
        }
        return {key: value for key, value in state.items() if value is not None}


def _in_turn(*steps: Callable[[], None]) -> None:
    for step in steps:
        step()


def _name_store(state: Path, store: str) -> None:
    """`keel run` has a store of its own, and a plain pnpm would start afresh."""
    from keelmirror.toolchains.npm.installers.pnpm import name_store

    name_store(state, store)


def _manifest(text: bytes) -> Manifest:
    try:
        return table(msgspec.json.decode(text.decode("utf-8-sig", "replace")))
    except msgspec.DecodeError:
        return {}


def _has_scripts(package: PackageFiles, names: Sequence[str] = INSTALL_SCRIPTS) -> bool:
    text = package.read("package.json") if "package.json" in package else b""
    may_have = any(f'"{it}"'.encode() in text for it in names)
    scripts = table(_manifest(text).get("scripts")) if may_have else {}
    return any(map(scripts.get, names)) or "binding.gyp" in package


def _bundled(paths: Iterable[str]) -> list[str]:
    """The folders right inside a package's own node_modules, each with a slash."""
    found = (it for it in paths if it.startswith("node_modules/") and it.endswith("/package.json"))
    return [it[:-12] for it in found if it.count("/") == 2 + it.startswith("node_modules/@")]


def _modules_around(place: str) -> str:
    start, found, _ = place.rpartition("/node_modules/")
    return start + found[:-1]


def _frozen_install(request: InstallRequest) -> tuple[str, ...]:
    options = {"--prod": "dev" in request.omit, "--no-optional": "optional" in request.omit}
    options["--ignore-scripts"] = request.ignore_scripts
    return "pnpm", "install", "--frozen-lockfile", *(it for it in options if options[it])
