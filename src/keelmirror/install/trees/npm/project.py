"""What npm and pnpm both read before they install: manifests and .npmrc."""

import os
import re
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import product
from pathlib import Path
from typing import TYPE_CHECKING, Any

from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.pins import Holding, as_node_decodes, read_bytes
from keelmirror.ecosystems.semver_ranges import satisfies
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import InstallerCommand, InstallRequest, Unsupported
from keelmirror.install.trees.npm.machine import NodePlatform
from keelmirror.toolchains.npm.scan.npmrc import listed, read_npmrc, typed_setting
from keelmirror.toolchains.npm.scan.project import NpmProject, members_of, settings
from keelmirror.toolchains.npm.scan.specs import local_tarball

if TYPE_CHECKING:
    from keelmirror.install.gated import GatedRunner

Manifest = dict[str, Any]
NAME = r"(?:@[\w.~'!()*-]+/)?(?!\.)[\w.~'!()*-]+"
INSTALL_SCRIPTS = ("preinstall", "install", "postinstall")
_OWN_SCRIPTS = (*INSTALL_SCRIPTS, "preprepare", "prepare", "postprepare")
_ANY_OWN_SCRIPTS = (*_OWN_SCRIPTS, "prepublish", "dependencies", "pnpm:devPreinstall")
NPM_LOCKS = ("npm-shrinkwrap.json", "package-lock.json")
PNPM_LOCK = "pnpm-lock.yaml"
_SWITCHES = (
    *("ignore-scripts", "engine-strict", "production", "prod", "optional", "legacy-peer-deps"),
    *("hoist", "shamefully-hoist", "hoist-workspace-packages"),
    *("auto-install-peers", "trust-lockfile"),
)


class NotUnderstood(Exception):
    """Why the whole install goes to the project's installer."""


class JsProject:
    def __init__(self, request: InstallRequest, root: Path) -> None:
        self.request, self.root, self.machine = request, root, NodePlatform(request.env, root)
        self.user = Path(request.env.get("HOME") or os.path.expanduser("~"))
        self.manifests: dict[str, Manifest] = {}
        self.patterns: object = None  # of the workspace, once its members have been asked for
        name, _, version = str(self.manifest().get("packageManager", "")).partition("@")
        self.manager = name, version.partition("+")[0]

    def manifest(self, folder: str = "") -> Manifest:
        """Empty if the folder has none."""
        if folder not in self.manifests:
            path = self.root / folder / "package.json"
            try:
                self.manifests[folder] = parse_json(read_bytes(path)) if path.exists() else {}
            except ValueError as error:
                raise KeelError(f"cannot read {path}: {error}") from None
        return self.manifests[folder]

    def members(self, patterns: object) -> list[str]:
        """The folders of a workspace."""
        self.patterns = patterns
        if not patterns:
            return []
        if any(mark in str(it) for it in listed(patterns) for mark in "{([?\\"):
            raise NotUnderstood("the workspace has an unusual pattern")
        found = [os.path.relpath(it, self.root) for it in members_of(self.root, patterns)]
        root = os.path.realpath(self.root)
        for folder in found:
            if os.path.realpath(f"{root}/{folder}") != os.path.normpath(f"{root}/{folder}"):
                raise NotUnderstood(f"the workspace has {folder} through a link")
        return found

    def member_name(self, folder: str) -> str:
        name = str(self.manifest(folder).get("name") or "")
        if name and not re.fullmatch(NAME, name):
            raise NotUnderstood(f"{folder}/package.json has an unusual name")
        return name

    def has_scripts(self, folder: str, but: Collection[str] = ()) -> bool:
        scripts = table(self.manifest(folder).get("scripts"))
        names = (it for it in (*_OWN_SCRIPTS, "prepublish") if it not in but)
        return any(map(scripts.get, names)) or (self.root / folder / "binding.gyp").exists()

    def own_scripts(self, names: Iterable[str]) -> list[str]:
        """Those of them that the root has."""
        return [*filter(table(self.manifest().get("scripts")).get, names)]

    def begin_with(
        self,
        names: Sequence[str],
        argv: tuple[str, ...],
        job: "Callable[[GatedRunner], int] | None",
    ) -> None:
        """These scripts run before the tree changes, and may change the project. So it is planned
        again after their `job`. Without one, or beside another tree, the installer does it all.
        """
        if not names or (job and self.request.has_begun):
            return
        reason = f"the project has a {names[0]} script"
        others = (
            it for name, each in self.request.lockfiles.items() if name != "npm" for it in each
        )
        if not job or any((self.root / it).exists() for it in others):
            raise NotUnderstood(reason)
        raise Unsupported(InstallerCommand(argv, reason, job=job, precedes="npm"))

    def local_archives(self, specs: Iterable[str]) -> list[Holding]:
        """The tarballs among the places that a lockfile names."""
        if not (paths := [self.root / it for it in map(local_tarball, specs) if it]):
            return []
        from keelmirror.toolchains.npm.scan.holdings import local_files

        return local_files(paths)

    def is_absent(self, name: str, version: str) -> bool:
        absent = self.request.absent
        return bool(absent) and str(Target("npm", name, version)) in absent

    def check_dev_engines(self, installer: str) -> None:
        for kind, stated in table(self.manifest().get("devEngines")).items():
            ours = {"runtime": "node", "packageManager": installer}.get(kind, "")
            if not any(self._is_met(table(it), ours, installer) for it in listed(stated)):
                raise NotUnderstood(f"package.json's devEngines.{kind} may not be met")

    def _is_met(self, engine: Manifest, ours: str, installer: str) -> bool:
        if engine.get("onFail") == "download" and installer == "pnpm":
            return False
        return engine.get("onFail") in ("warn", "ignore") or (
            engine.get("name") == ours
            and satisfies(self.machine.version(ours), str(engine.get("version", "*")))
        )

    def variables(self, prefix: str) -> dict[str, Any]:
        """Settings from the environment, named as in .npmrc."""
        return {
            name[len(prefix) :].lower().replace("_", "-"): typed_setting(value)
            for name, value in self.request.env.items()
            if value and name.lower().startswith(prefix)
        }

    def npm_settings(self, *, with_built_in: bool = True) -> dict[str, Any]:
        """The environment's outrank the project's, the user's, the machine's and then npm's own."""
        env, nodes_prefix = self.request.env, self.machine.prefix()
        own: dict[str, Any] = {}
        if with_built_in:  # a script called npm most likely starts the one that came with Node
            npm = self.machine.package_of("npm") or Path(
                nodes_prefix or "/", "lib/node_modules/npm"
            )
            own = read_npmrc(npm / "npmrc", env)
        found = read_npmrc(self.root / ".npmrc", env) | self.variables("npm_config_")
        user = str((own | found).get("userconfig", "~/.npmrc")).replace("~/", f"{self.user}/", 1)
        found = read_npmrc(self.root / user, env) | found
        prefix = (own | found).get("prefix") or env.get("PREFIX") or nodes_prefix
        path = str((own | found).get("globalconfig", f"{prefix or ''}/etc/npmrc"))
        path = path.replace("~/", f"{self.user}/", 1)
        return own | read_npmrc(self.root / path, env) | found


def read_text(path: Path) -> str:
    return as_node_decodes(read_bytes(path))


def check_defaults(settings: Mapping[str, Any], defaults: Mapping[str, Any]) -> None:
    """For the settings that change the tree in ways that only the installer knows."""
    for name in _SWITCHES:  # installers differ on whether 0 or `no` is off
        if (value := settings.get(name)) not in (True, False, None, ""):
            raise NotUnderstood(f"the setting {name} is {str(value)[:80]!r}")
    for name, default in defaults.items():
        if (value := settings.get(name)) is not None and value != default and (value or default):
            raise NotUnderstood(f"the setting {name} is {str(value)[:80]}")


def table(value: object) -> dict[str, Any]:
    return value if isinstance(value, dict) else {}


def whole_install(
    request: InstallRequest, argv: tuple[str, ...], reason: str, **env: str
) -> Unsupported:
    def scripted_lockfiles() -> list[Path]:
        project = NpmProject(request.folder)
        scripts = [table(settings(it / "package.json").get("scripts")) for it in project.members]
        if request.ignore_scripts or not any(any(map(it.get, _ANY_OWN_SCRIPTS)) for it in scripts):
            return []
        paths = product({project.root, request.folder}, (*NPM_LOCKS, PNPM_LOCK))
        return [folder / name for folder, name in paths if (folder / name).exists()]

    return Unsupported(InstallerCommand(argv, reason, env, scripted_lockfiles=scripted_lockfiles))


def why_installer_runs(scripted: Iterable[str], foreign: Iterable[str]) -> str:
    """Empty if it need not. Both have names of packages."""
    return ", and ".join(
        f"{min(names)} and {len(names) - 1} more {many}"
        if len(names) > 1
        else f"{min(names)} {one}"
        for names, one, many in (
            (set(scripted), "has install scripts", "have install scripts"),
            (set(foreign), "is no plain registry package", "are no plain registry packages"),
        )
        if names
    )
