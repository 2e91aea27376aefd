"""The tree that `npm ci` makes."""

import os
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from keelmirror.ecosystems.pins import Holding, as_node_decodes, read_bytes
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
from keelmirror.install.trees.npm import known
from keelmirror.install.trees.npm.commands import (
    PackageFolder,
    make_runnable,
    with_unix_shebang,
)
from keelmirror.install.trees.npm.existing import ExistingTree
from keelmirror.install.trees.npm.npm_graph import split_place
from keelmirror.install.trees.npm.npm_plan import (
    NpmPlan,
    NpmPlanner,
    command_link,
    omitted_flags,
)
from keelmirror.install.trees.npm.npm_scripts import ORDER, NpmScripts
from keelmirror.install.trees.npm.plans import kept_plan
from keelmirror.install.trees.npm.project import (
    INSTALL_SCRIPTS,
    NPM_LOCKS,
    JsProject,
    NotUnderstood,
    check_defaults,
    read_text,
    table,
    whole_install,
    why_installer_runs,
)
from keelmirror.toolchains.npm.scan.ways_out import way_out_of

HIDDEN_LOCKFILE = "node_modules/.package-lock.json"
_NEWEST = 12
_DEFAULTS: dict[str, Any] = {
    "install-strategy": "hoisted",
    "location": "user",
    "umask": "0",
    "allow-directory": "all",
    "workspaces": "unset",  # even `true` leaves out the root
    **dict.fromkeys(("bin-links", "rebuild-bundle"), True),
    **dict.fromkeys(("global", "global-style", "legacy-bundling", "install-links", "force")),
    **dict.fromkeys(("workspace", "dry-run", "package-lock-only", "extension-file")),
    **dict.fromkeys(("strict-peer-deps", "strict-npmrc", "link")),
}
_ON_CHANGES = ("predependencies", "dependencies", "postdependencies")
_OWN_EVENTS = (*INSTALL_SCRIPTS, "prepublish", "preprepare", "prepare", "postprepare")
# npm adds what is missing, and runs its scripts and the project's, just as `npm ci` would.
_COMPLETE = ("npm", "install", "--no-save", "--no-audit", "--no-fund", "--package-lock")


class NpmLayout(Layout):
    ecosystem = "npm"

    def __init__(self, project: JsProject, lockfile: Path) -> None:
        self.lockfile, self.base, self.root = lockfile, project.root, project.root / "node_modules"
        self.way_out = way_out_of(lockfile, lockfile.name)
        self._project, request, settings = project, project.request, project.npm_settings()
        check_defaults(settings, _DEFAULTS)
        known.check_settings(settings, known.NPMRC_SETTINGS, _DEFAULTS)
        if (major := project.machine.major("npm")) > _NEWEST:
            raise NotUnderstood(f"the project uses npm {major}")
        _check_project(project)
        self._runs_scripts = not (request.ignore_scripts or settings.get("ignore-scripts"))
        for name in project.own_scripts(_ON_CHANGES if self._runs_scripts else ()):
            raise NotUnderstood(f"the project has a {name} script")
        lock = read_bytes(lockfile)
        self._plan = plan = kept_plan(
            project,
            NpmPlan,
            lock,
            (settings, omitted_flags(project, settings)),
            lambda: NpmPlanner(project, settings, lockfile.name, as_node_decodes(lock)).plan(),
        )
        self._scripts = None if plan.foreign else _npms_scripts(project, settings)
        self._first = project.own_scripts(["preinstall"] * (self._runs_scripts and major > 11))
        is_new = request.has_begun or not os.path.lexists(self.root)  # npm would empty it before
        job = self._scripts.run_preinstall if self._scripts and is_new else None
        project.begin_with(self._first, ("npm", "ci", *_options(request)), job)
        own = (it for it in plan.folders if project.has_scripts(it, () if it else self._first))
        self._scripted_folders = [*own] if self._runs_scripts else []
        for folder in () if self._scripts else self._scripted_folders:
            # `npm install` would tell it so. Any script counts, since one can start another.
            if "npm_command" in str(project.manifest(folder).get("scripts")):
                raise NotUnderstood("a script of the project asks which command of npm's runs it")
        modules = [_modules_of(it) for it in plan.folders if not it.startswith("../")]
        self._existing = existing = ExistingTree(request, self.base, modules, plan.units)
        self.stamp_key = existing.stamp_key
        self._unbuilt = set(plan.scripted if self._runs_scripts else ())
        self._left_to_npm = set() if self._scripts else self._unbuilt | plan.foreign
        self.runs_commands = bool(self._unbuilt or plan.foreign or self._scripted_folders)
        existing.leave(plan.inner.get(it, it) for it in self._unbuilt | plan.foreign)
        if self._runs_scripts and plan.approvable != set():
            existing.kept -= existing.scripted
        self._kept = existing.kept | {
            it for it, unit in plan.inner.items() if unit in existing.kept
        }
        self._check_commands()
        self._places = existing.places_to_fill(plan.archives, self._kept, self._left_to_npm)
        self.archives = list(self._places)
        self._staying: list[Holding] = []
        self._commands: dict[str, dict[str, str]] = {}  # of the packages that were staged
        self._contestants: dict[str, dict[str, bytes]] = {}  # their commands' files

    @staticmethod
    def unsupported(project: JsProject, reason: str) -> Unsupported:
        return whole_install(project.request, ("npm", "ci", *_options(project.request)), reason)

    def hand_over(self, reason: str) -> Unsupported:
        return self.unsupported(self._project, reason)

    def local_archives(self) -> list[Holding]:
        return self._project.local_archives(self._plan.sources)

    def _check_commands(self) -> None:
        """npm links the commands of what it adds last, so they would win any name."""
        for place in sorted((self._unbuilt | self._plan.foreign) & self._plan.contested):
            raise NotUnderstood(f"another package has a command of {place}")

    def staying(self) -> list[Holding]:
        return self._staying

    def lay(self, archive: LockedArchive, package: StoredPackage, tree: StagedTree) -> None:
        plan, name, ignores = self._plan, archive.target.project, package.named(".gitignore")
        self._existing.note(archive, package.digest)
        for place in self._places[archive]:
            if "binding.gyp" in package:  # `npm ci` builds it unasked, also with `gypfile: false`
                self._existing.scripted.add(unit := plan.inner.get(place, place))
                if (
                    self._runs_scripts
                    and place not in self._unbuilt
                    and plan.may_build(name, place)
                ):
                    if not self._scripts or place in plan.contested:
                        raise self.hand_over(f"{name} has a binding.gyp")
                    self._unbuilt.add(place)
                    self._existing.leave([unit])
            skip, executable = [*ignores], []
            if nested := plan.nested.get(place):  # a tarball may have strays there
                skip += [it for it in nested if f"{it}package.json" in package]
            for path in ignores:
                if (renamed := f"{path[:-10]}.npmignore") not in package:
                    tree.write(f"{place}/{renamed}", package.read(path))
            for inner in (place, *plan.bundled.get(place, ())):
                start = f"{inner}/"[len(place) + 1 :]
                if start and f"{start}package.json" not in package:
                    raise self.hand_over(f"{name} lacks part of its bundle")
                if stated := plan.commands.get(inner):
                    found = {key: it for key, it in stated.items() if start + it in package}
                    self._commands[inner] = found
                    if inner in plan.contested:
                        self._contestants[inner] = {
                            it: package.read(start + it) for it in found.values()
                        }
                        continue
                    for path in (start + it for it in found.values()):
                        executable.append(path)
                        if fixed := with_unix_shebang(package.read(path)):
                            skip.append(path)
                            tree.write(f"{place}/{path}", fixed, executable=True)
            for path, mode in package.partial_modes().items():
                is_skipped = path in skip or path.startswith(
                    tuple(it for it in skip if it[-1] == "/")
                )
                if not (is_skipped or path in executable):
                    skip.append(path)
                    tree.write_with_mode(f"{place}/{path}", package.read(path), mode)
            tree.link(package, Placement(place, "", skip, executable))

    def finish(self, tree: StagedTree) -> TreeChanges:
        links, own_commands = self._links(tree)
        emptied = tuple(f"{_modules_of(it)}/" for it in ("", *self._plan.members))
        remove = self._existing.update(tree, links, {}, [HIDDEN_LOCKFILE], emptied)
        if strays := self._existing.strays:
            raise self.hand_over(f"keel did not lay {min(strays)}")
        self._staying = self._existing.other_packages()
        if self._plan.units or self._plan.links:
            tree.write(HIDDEN_LOCKFILE, self._hidden_lockfile(self._unbuilt | self._plan.foreign))
        scripted, commands = [split_place(it)[1] for it in self._unbuilt], []
        scripted += [folder or "the project" for folder in self._scripted_folders]
        foreign = (split_place(it)[1] for it in self._plan.foreign)
        options = _options(self._project.request)
        if (reason := why_installer_runs(scripted, foreign)) and self._scripts:
            tree.write(ORDER, self._order())
            job = self._scripts.run
            commands.append(InstallerCommand(("npm", "ci", *options), reason, job=job))
        elif reason:
            commands.append(InstallerCommand((*_COMPLETE, *options), reason))
        settle = partial(make_runnable, own_commands)
        dropped = [split_place(it)[1] for it in self._existing.dropped()]
        archives = self._plan.archives if reason and self._scripts else ()
        places = [(place, it.name, it.version) for it in archives for place in it.places]
        committing = partial(self._existing.committing, places)
        return TreeChanges(
            remove, [HIDDEN_LOCKFILE], dropped, commands, settle, self._unapproved(), committing
        )

    def _order(self) -> bytes:
        """For npm_scripts.cjs."""
        linked = (place for place, it in self._plan.links.items() if it in self._scripted_folders)
        events = [
            it for it in _OWN_EVENTS if "" in self._scripted_folders and it not in self._first
        ]
        order = {"places": [*sorted(self._unbuilt), *linked], "events": events}
        return msgspec.json.encode(order | {"hidden": msgspec.Raw(self._hidden_lockfile(set()))})

    def _unapproved(self) -> list[str]:
        """npm's warning, which spares the packages that the project has denied by name."""
        names = self._plan.unapproved - table(self._project.manifest().get("allowScripts")).keys()
        line = (
            f"as under npm, the install scripts of {', '.join(sorted(names))} did not run,"
            " since allowScripts in package.json does not allow them"
        )
        return [line] if names and self._runs_scripts else []

    def _links(self, tree: StagedTree) -> tuple[dict[str, str], list[Path]]:
        """To folders and to commands. With them, the commands in the project's own folders."""
        plan, own_commands = self._plan, []
        settled = (self._kept & plan.inner.keys()) | self._left_to_npm
        links = {
            place: os.path.relpath(self.base / folder, (self.base / place).parent)
            for place, folder in plan.links.items()
            if place not in settled
        }
        for place, stated in plan.commands.items():
            if place in settled:
                continue
            if (commands := self._commands.get(place)) is None:
                files = PackageFolder(self.base / plan.links.get(place, place))
                commands = {key: it for key, it in stated.items() if it in files}
                own_commands += [files.folder / it for it in commands.values() if place in links]
            name = split_place(place)[1]
            if any("node_modules/" in stated[it] for it in stated.keys() - commands.keys()):
                raise self.hand_over(f"a command of {name} is another package's file")
            for command, path in commands.items():
                if (link := command_link(place, command)) in links:
                    continue
                links[link] = f"../{name}/{path}"
                if place in self._contestants:
                    script = self._contestants[place][path]
                    tree.write(f"{place}/{path}", with_unix_shebang(script) or script, True)
        return links, own_commands

    def _hidden_lockfile(self, without: set[str]) -> bytes:
        packages: object = msgspec.Raw(self._plan.hidden)
        if without:
            entries = msgspec.json.decode(self._plan.hidden, type=dict[str, msgspec.Raw])
            packages = {key: it for key, it in entries.items() if key not in without}
        manifest = self._project.manifest()
        head = {"name": manifest.get("name") or self.base.name}
        head |= {"version": manifest["version"]} if manifest.get("version") else {}
        start = msgspec.json.format(
            msgspec.json.encode(head | {"lockfileVersion": 3, "requires": True})
        )
        return b'%b,\n  "packages": %b\n}\n' % (start[:-2], msgspec.json.encode(packages))


def takes_only_locked(request: InstallRequest) -> bool:
    """Whether a plain `npm install` would surely resolve nothing anew."""
    shrinkwrap, lockfile = (request.folder / it for it in NPM_LOCKS)
    if shrinkwrap.exists() or not lockfile.is_file():
        return False
    try:
        settings = (project := JsProject(request, request.folder)).npm_settings()
        check_defaults(settings, _DEFAULTS | {"package-lock": True, "shrinkwrap": True})
        _check_project(project)
        NpmPlanner(project, settings, lockfile.name, read_text(lockfile))
    except (NotUnderstood, KeelError):
        return False
    return True


def _npms_scripts(project: JsProject, settings: dict[str, Any]) -> NpmScripts | None:
    """None if its libraries are out of sight, as behind a version manager."""
    node, npm = project.machine.program("node"), project.machine.package_of("npm")
    if not (node and npm and project.machine.major("npm") >= 10):
        return None
    if settings.get("strict-allow-scripts"):  # which npm checks before it changes the tree
        return None
    return NpmScripts(node, str(npm), str(project.root), _options(project.request))


def _modules_of(folder: str) -> str:
    return os.path.join(folder, "node_modules")


def _check_project(project: JsProject) -> None:
    project.check_dev_engines("npm")
    for key in ("patchedDependencies", "packageExtensions"):
        if project.manifest().get(key):
            raise NotUnderstood(f"package.json has {key}")
    if any((project.root / f".npm-extension.{it}").exists() for it in ("mjs", "cjs")):
        raise NotUnderstood("the project has an .npm-extension")


def _options(request: InstallRequest) -> list[str]:
    omitted = [f"--omit={kind}" for kind in sorted(request.omit)]
    return [*omitted, *["--ignore-scripts"] * request.ignore_scripts]
