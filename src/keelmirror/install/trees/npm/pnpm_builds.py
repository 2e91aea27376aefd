"""Which install scripts pnpm runs, in what order, and with what settings."""

import os
from collections.abc import Callable, Collection, Iterable, Mapping
from graphlib import CycleError, TopologicalSorter

from keelmirror.install.trees.npm.commands import PackageFiles
from keelmirror.install.trees.npm.machine import this_platform
from keelmirror.install.trees.npm.pnpm_graph import HOISTED, LINK
from keelmirror.install.trees.npm.pnpm_plan import PnpmPlan
from keelmirror.install.trees.npm.pnpm_project import VERIFY_DEPS, PnpmProject, releases_in
from keelmirror.install.trees.npm.pnpm_scripts import Build, PnpmScripts
from keelmirror.install.trees.npm.project import INSTALL_SCRIPTS, JsProject, table
from keelmirror.install.trees.npm.shims import CommandFolders, parse_manifest

_PREPARING = "preprepare", "prepare", "postprepare"
# With any of these, pnpm runs the scripts itself.
_NOT_FOLLOWED = "shell-emulator", "scripts-prepend-node-path", "only-built-dependencies-file"
_LISTS = "only-built-dependencies", "ignored-built-dependencies"  # of pnpm 10
_TYPES: dict[str, type] = {"script-shell": str, "node-options": str, "child-concurrency": int}
_TYPES |= dict.fromkeys(("unsafe-perm", "strict-dep-builds", "dangerously-allow-all-builds"), bool)
_TYPES |= {"allow-builds": dict, **dict.fromkeys(_LISTS, list)}
_AT_ONCE = 5


class PnpmBuilds:
    def __init__(self, project: JsProject, pnpm: PnpmProject, rules: Mapping[str, bool]) -> None:
        self._project, self._pnpm, self._rules = project, pnpm, rules
        self.is_strict = pnpm.settings.get("strict-dep-builds", pnpm.major > 10)
        self._path = ("node_modules/.bin",) * (project.root / "pnpm-workspace.yaml").is_file()
        self._program = os.path.realpath(project.machine.program("pnpm") or "pnpm")
        folder = project.machine.package_of("pnpm") or os.path.dirname(self._program)
        self._node_gyp = f"{folder}/dist/node-gyp-bin"
        if not os.path.isfile(f"{self._node_gyp}/node-gyp"):
            self._node_gyp = ""

    @classmethod
    def of(cls, project: JsProject, pnpm: PnpmProject) -> "PnpmBuilds | None":
        """None if only pnpm can tell."""
        settings = pnpm.settings
        if not project.machine.program("pnpm") or any(map(settings.get, _NOT_FOLLOWED)):
            return None
        if any(type(settings.get(name, kind())) is not kind for name, kind in _TYPES.items()):
            return None
        if settings.get("child-concurrency", 1) < 1 or "." in settings.get("script-shell", "")[:1]:
            return None
        is_own_agent = (
            "user-agent" in settings and "npm_config_user_agent" not in project.request.env
        )
        rules = None if is_own_agent else _rules(pnpm)
        return None if rules is None else cls(project, pnpm, rules)

    def verdict(self, key: str) -> bool | None:
        """On a registry's package. None if the project has neither allowed nor denied it."""
        release, major = key.partition("(")[0], self._pnpm.major
        said = [self._rules.get(it) for it in (release, release.rpartition("@")[0])]
        allows_all = self._pnpm.settings.get("dangerously-allow-all-builds")
        if (allows_all and major < 12) or (True in said and major == 10):  # which outrank a denial
            return True
        return False if False in said else True in said or allows_all or None

    def lacks_node_gyp(self, files: PackageFiles) -> bool:
        """Whether a build may want the one that came with pnpm, which a version manager hides."""
        scripts = parse_manifest(files.read("package.json")) if "package.json" in files else {}
        texts = (table(scripts.get("scripts")).get(it) for it in INSTALL_SCRIPTS + _PREPARING)
        return not self._node_gyp and ("binding.gyp" in files or "gyp" in str([*texts]))

    def scripts(
        self,
        plan: PnpmPlan,
        keys: Collection[str],
        folders: Collection[str],
        commands: CommandFolders,
        built: dict[str, bytes],
        ended: dict[str, bytes],
    ) -> PnpmScripts:
        """For these packages, and then for these folders of the project."""
        path = self._path
        hoisted = (f"{HOISTED}/.bin",) * bool(self._pnpm.private)
        events = INSTALL_SCRIPTS + _PREPARING * (
            "devDependencies" in self._pnpm.kinds or self._pnpm.major == 10
        )

        def needs(key: str) -> Iterable[str]:
            return (it for it in plan.slots[key].needs.values() if it in plan.slots)

        direct = {it for each in plan.importers.values() for it in each.values()} & {*plan.slots}
        packages = {
            key: Build(
                plan.slots[key].place, INSTALL_SCRIPTS, after, hoisted + path, _discarded(plan, key)
            )
            for key, after in _ordered(keys, direct, needs).items()
        }
        projects = {
            folder: Build(folder, events[folder == "." and self._pnpm.major > 10 :], after, path)
            for folder, after in self._after(plan, folders).items()
        }
        return self._job(packages, projects, commands, built, ended)

    def knows_order(self, plan: PnpmPlan, folders: Collection[str]) -> bool:
        """Of these folders' scripts. Each version of pnpm breaks a cycle in its own way."""
        if len(folders) < 2:
            return True
        if self._pnpm.settings.get("reverse") or self._pnpm.settings.get("sort") is False:
            return False
        try:
            TopologicalSorter(self._members_needs(plan)).prepare()
        except CycleError:
            return False
        return True

    def _after(self, plan: PnpmPlan, folders: Collection[str]) -> dict[str, frozenset[str]]:
        """The folders that each waits for. pnpm 10 ends each level before it starts the next."""
        if len(folders) < 2:
            return dict.fromkeys(folders, frozenset())
        needs = self._members_needs(plan)
        if self._pnpm.major > 10:
            return _ordered(folders, needs, needs.__getitem__)
        found: dict[str, frozenset[str]] = {}
        (levels := TopologicalSorter(needs)).prepare()
        while level := levels.get_ready():
            found |= dict.fromkeys(sorted({*level}.intersection(folders)), frozenset(found))
            levels.done(*level)
        return found

    def _members_needs(self, plan: PnpmPlan) -> dict[str, set[str]]:
        """pnpm goes by the manifests, so also by peers and by what this install leaves out."""
        found = {}
        for folder, installed in plan.importers.items():
            links = {it[len(LINK) :] for it in installed.values() if it.startswith(LINK)}
            links |= self._pnpm.members_named_by(folder, plan.importers)
            found[folder] = (links & plan.importers.keys()) - {folder}
        return found

    def first_scripts(self, events: Iterable[str]) -> PnpmScripts:
        """The root's, before the tree changes."""
        commands = CommandFolders(str(self._project.root), self._pnpm.major, False, ())
        own = Build(".", (*events,), frozenset(), self._path)
        return self._job({}, {".": own}, commands, {}, {})

    def _job(
        self,
        packages: dict[str, Build],
        projects: dict[str, Build],
        commands: CommandFolders,
        built: dict[str, bytes],
        ended: dict[str, bytes],
    ) -> PnpmScripts:
        settings = self._pnpm.settings
        return PnpmScripts(
            str(self._project.root),
            self._pnpm.major,
            packages,
            projects,
            commands,
            built,
            ended,
            self._variables(),
            self._pnpm.exported() if self._pnpm.major == 10 else {},
            self._node_gyp,
            settings.get("script-shell") or "sh",
            settings.get("child-concurrency", _AT_ONCE),
            not settings.get("unsafe-perm", os.getuid() != 0),
        )

    def _variables(self) -> dict[str, str]:
        pnpm, machine, platform = self._pnpm, self._project.machine, this_platform()
        node, version = machine.program("node"), "?"
        if node and pnpm.major < 12:  # which runs on Node
            node = self._project.request.env.get("NODE") or os.path.realpath(node)
            version = f"v{machine.version('node')}"
        agent = f"pnpm/{pnpm.version} npm/? node/{version} {platform['os']} {platform['cpu']}"
        options = pnpm.major > 11 and pnpm.settings.get("node-options")
        return {
            **({"NODE": node, "npm_node_execpath": node} if node else {}),
            **({"NODE_OPTIONS": options} if options else {}),
            "INIT_CWD": str(self._project.root),
            "npm_command": "install",
            "npm_config_user_agent": agent,
            "npm_execpath": (pnpm.major == 11 and machine.program("pnpm")) or self._program,
            VERIFY_DEPS: "false",
        }


def _rules(pnpm: PnpmProject) -> dict[str, bool] | None:
    """By name, and by name and version. None if the settings have another kind of rule."""
    settings, rules = pnpm.settings, dict[str, bool]()
    stated = [*settings.get("allow-builds", {}).items()]
    allows_all = settings.get("dangerously-allow-all-builds")
    older = [(it, name == _LISTS[0]) for name in _LISTS for it in settings.get(name, ())]
    if "never-built-dependencies" in settings or (older and (stated or pnpm.major > 10)):
        return None
    if pnpm.major == 10:  # whose denials only silence a warning
        is_newer = stated or allows_all or any("@" in str(it)[1:] for it, _ in older)
        stated += older
        if (is_newer and not pnpm.is_version(">=10.26")) or (allows_all and stated):
            return None
    for key, is_allowed in sorted(stated, key=lambda it: (it[1] is True) == (pnpm.major == 10)):
        if not (releases_in(key) and isinstance(is_allowed, bool)):
            return None
        if pnpm.major > 10 or is_allowed or "||" not in key:
            rules |= dict.fromkeys(releases_in(key), is_allowed)
    return rules


def _discarded(plan: PnpmPlan, key: str) -> tuple[str, ...]:
    if not plan.slots[key].is_optional:
        return ()
    folders = {os.path.normpath(f"{k}/node_modules"): it for k, it in plan.importers.items()}
    links = (
        f"{modules}/{name}"
        for modules, needs in (
            *folders.items(),
            ("node_modules", plan.public),
            (HOISTED, plan.private),
        )
        for name, it in needs.items()
        if it == key
    )
    return *links, plan.slots[key].place


def _ordered(
    chosen: Collection[str], roots: Iterable[str], needs: Callable[[str], Iterable[str]]
) -> dict[str, frozenset[str]]:
    """Each waits for those that it leads to. In a cycle, the deepest from the roots is first."""
    below = {it: {*_deepest_first(needs(it), needs)}.intersection(chosen) for it in chosen}
    is_cyclic = any(it in below[other] for it in chosen for other in below[it] - {it})
    order = (
        [it for it in _deepest_first(roots, needs) if it in below] if is_cyclic else sorted(below)
    )
    return {
        it: frozenset(other for other in below[it] if it not in below[other] or other in order[:at])
        for at, it in enumerate(order)
    }


def _deepest_first(roots: Iterable[str], needs: Callable[[str], Iterable[str]]) -> list[str]:
    found, seen, stack = [], set(), [("", iter(sorted(roots)))]
    while stack:
        if (key := next(stack[-1][1], None)) is None:
            found.append(stack.pop()[0])
        elif key not in seen:
            seen.add(key)
            stack.append((key, iter(sorted(needs(key)))))
    return found[:-1]
