"""pnpm's settings, and whether pnpm-lock.yaml is up to date with them and with the manifests."""

import hashlib
import json
import os
import re
import time
from binascii import b2a_base64
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from fnmatch import fnmatchcase
from functools import cached_property, partial
from pathlib import Path
from typing import Any

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.documents import Table, yaml_documents
from keelmirror.ecosystems.pins import as_node_decodes, read_bytes
from keelmirror.ecosystems.semver_ranges import intersect, intervals, satisfies
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import OutOfDate
from keelmirror.install.trees.npm import known
from keelmirror.install.trees.npm.project import (
    NAME,
    JsProject,
    NotUnderstood,
    check_defaults,
    read_text,
    table,
)
from keelmirror.toolchains.npm.scan.npmrc import listed, read_npmrc
from keelmirror.toolchains.npm.scan.pnpm_lock import NEEDS, PnpmLock, parse_pnpm_lock
from keelmirror.toolchains.npm.scan.project import NpmProject

_DEFAULTS: dict[str, Any] = {
    "node-linker": "isolated",
    "modules-dir": "node_modules",
    "virtual-store-type": "project",
    "virtual-store-dir": "node_modules/.pnpm",
    **dict.fromkeys(("symlink", "lockfile", "enable-modules-dir", "extend-node-path"), True),
    **dict.fromkeys(("shared-workspace-lockfile", "recursive-install", "package-lock"), True),
    **dict.fromkeys(("enable-global-virtual-store", "virtual-store-only", "lockfile-dir")),
    **dict.fromkeys(("git-branch-lockfile", "lockfile-only", "force", "global", "dev", "only")),
    **dict.fromkeys(("prefer-symlinked-executables", "dedupe-direct-deps", "filter")),
    **dict.fromkeys(("exclude-links-from-lockfile", "inject-workspace-packages", "enable-pnp")),
    **dict.fromkeys(("config-dependencies", "supported-architectures")),
    **dict.fromkeys(("pnpmfile", "global-pnpmfile", "ignore-workspace", "named-registries")),
    **dict.fromkeys(("node-version", "use-node-version", "execution-env", "package-configs")),
    **dict.fromkeys(("node-experimental-package-map", "runtime-on-fail", "os", "cpu", "libc")),
    "prod": None,
}
# Those that pnpm 10 takes from the field `pnpm` of package.json.
_IN_MANIFEST = {
    *("allow-builds", "ignored-built-dependencies", "never-built-dependencies"),
    *("only-built-dependencies", "only-built-dependencies-file", "required-scripts"),
    *("allow-non-applied-patches", "allow-unused-patches", "ignore-patch-failures"),
    *("patched-dependencies", "overrides", "package-extensions", "peer-dependency-rules"),
    *("allowed-deprecated-versions", "audit-config", "update-config", "config-dependencies"),
    *("execution-env", "ignored-optional-dependencies", "supported-architectures"),
}
_PATTERNS = ("hoist-pattern", "public-hoist-pattern")
_ON_BUILDS = (
    *("allow-builds", "dangerously-allow-all-builds", "ignored-built-dependencies"),
    *("never-built-dependencies", "only-built-dependencies", "only-built-dependencies-file"),
)
_WORKSPACE, _USERS, _MANIFEST = "pnpm-workspace.yaml", "the user's config.yaml", "package.json"
_CAMEL_CASE = re.compile(r"[a-z][a-zA-Z0-9]*|\$schema")
_OF_A_SETTING = re.compile(r"pnpm_config_[\w-]+", re.IGNORECASE)
_WELL_SPELLED = re.compile(r"pnpm_config(_[a-z0-9]+)+|PNPM_CONFIG(_[A-Z0-9]+)+|pnpm_config__\w+")
VERIFY_DEPS = "pnpm_config_verify_deps_before_run"
_CREDENTIAL = re.compile("(^|:)[-_]")  # in the name of a setting, also as a variable has it
_USUAL_AGE = 24 * 60  # minutes, from version 11 on
_RULE = re.compile(rf"({NAME})(?:@(.+))?")
_LOCKED_SETTINGS = {
    "autoInstallPeers": True,
    "dedupePeers": False,
    "excludeLinksFromLockfile": False,
    "peersSuffixMaxLength": 1000,
}
_SECTIONS = {"lockfileVersion", "settings", "importers", "packages", "snapshots", "time"}
_SECTIONS |= {"catalogs", "overrides", "packageExtensionsChecksum", "ignoredOptionalDependencies"}
_SECTIONS |= {"patchedDependencies"}  # pnpm applies them, and compares them with their files
_PATH = re.compile(r"link:|file:|(workspace:)?(\.|/|~/)")
_OVERRIDE = re.compile(rf"(?:({NAME})(?:@.*?)?(?<![ |@])>)?({NAME})(?:@(.*))?")

_OF_CI = (  # the variables by which pnpm knows it
    *("CI", "CI_APP_ID", "CI_BUILD_ID", "CI_BUILD_NUMBER", "CI_NAME", "CONTINUOUS_INTEGRATION"),
    *("BUILD_ID", "BUILD_NUMBER", "RUN_ID", "TF_BUILD", "CODEBUILD_BUILD_ARN"),
)


class PnpmSettings:
    """Which pnpm a project uses, and with what settings, whether or not keel understands them."""

    def __init__(self, project: JsProject) -> None:
        self._project, env = project, project.request.env
        workspace = _read_yaml(project.root / "pnpm-workspace.yaml")
        config = Path(env.get("XDG_CONFIG_HOME") or project.user / ".config", "pnpm")
        users, field = _read_yaml(config / "config.yaml"), table(project.manifest().get("pnpm"))
        self._written = {_WORKSPACE: workspace, _USERS: users, _MANIFEST: field}
        self._workspace, users, field = map(_named, self._written.values())
        self._npmrc = read_npmrc(config / "rc", env) | project.npm_settings(with_built_in=False)
        older = self._npmrc | self._workspace
        older |= {name: it for name, it in field.items() if name in _IN_MANIFEST}
        variables = project.variables("pnpm_config_")
        newer = users | self._workspace | variables
        self.patterns = self._workspace.get("packages")
        self.version = ""
        is_managed = older.get("manage-package-manager-versions") is not False
        if project.manager[0] == "pnpm" and is_managed and not newer.get("pm-on-fail"):
            self.version = semver.clean(project.manager[1]) or ""
        self.version = self.version or project.machine.version("pnpm") or "12.0.0"
        self.major = int(self.version.partition(".")[0])
        self.settings = older if self.major <= 10 else newer
        self._config = config
        self._field, self._users, self._variables = field, users, variables

    def modules_folders(self) -> list[Path]:
        """Each member has its own state, unless they share a lockfile."""
        name = str(self.settings.get("modules-dir") or "node_modules")
        return [it / name for it in {self._project.root, *NpmProject(self._project.root).members}]

    def exported(self) -> dict[str, str]:
        """The plain settings, as pnpm 10 gives them to scripts."""
        prefix = self._project.machine.prefix()
        usual = {"registry": "https://registry.npmjs.org/", "@jsr:registry": "https://npm.jsr.io/"}
        fixed = {"globalconfig": self._config / "rc", "npm-globalconfig": f"{prefix}/etc/npmrc"}
        stated = {name: it for name, it in self.settings.items() if name not in self._field}
        stated |= {"production": True} if "dev" in self._project.request.omit else {}
        stated |= {"optional": False} if "optional" in self._project.request.omit else {}
        if self._workspace and (check := self._project.request.env.get(VERIFY_DEPS)):
            stated["verify-deps-before-run"] = check
        return {
            re.sub(r"\W", "_", f"npm_config_{name}"): "true" if it is True else str(it or "")
            for name, it in (usual | stated | fixed | {"frozen-lockfile": ""}).items()
            if not (isinstance(it, dict | list) or _CREDENTIAL.search(name))
        }

    def is_in_ci(self) -> bool:
        env = self._project.request.env
        return bool(self.settings.get("ci", env.get("CI") != "false" and any(map(env.get, _OF_CI))))

    def has_global_store(self) -> bool:
        if self.major == 10 and self.is_in_ci():
            return False
        is_enabled = self.settings.get("enable-global-virtual-store")
        return bool(is_enabled) or self.settings.get("virtual-store-type") == "global"

    def store(self) -> str:
        """Where pnpm keeps packages. It purges a tree whose state names another place."""
        project, env = self._project, self._project.request.env
        data = Path(env.get("XDG_DATA_HOME") or project.user / ".local/share")
        store = Path(env.get("PNPM_HOME") or data / "pnpm", "store")
        if stated := self.settings.get("store-dir"):
            stated = re.sub(r"\$\{(\w+)\}", lambda it: env.get(it[1], it[0]), str(stated))
            store = project.root / stated.replace("~/", f"{project.user}/", 1)
        elif _device(store) != (device := _device(project.root)):
            around = reversed((project.root, *project.root.parents))
            mounted = (it for it in around if _device(it) == device and os.access(it, os.W_OK))
            store = next(mounted, project.root) / ".pnpm-store"
        return os.path.normpath(store / f"v{min(self.major, 11)}")


class PnpmProject(PnpmSettings):
    def __init__(self, project: JsProject) -> None:
        super().__init__(project)
        env = project.request.env
        if not 10 <= self.major <= 12:
            raise NotUnderstood(f"the project uses pnpm {self.major}")
        self._check_places()
        check_defaults(self.settings, _DEFAULTS)
        if self.major > 10:
            check_defaults(self.settings, {"production": None})  # pnpm 12 ignores it
        if self.major > 11:
            self.settings = _with_permissions(self.settings)
        names = known.NPMRC_SETTINGS if self.major == 10 else known.PNPM_SETTINGS
        known.check_settings(self.settings, names, _DEFAULTS)
        for folder in project.members(self.patterns) if self.major == 10 else ():
            check_defaults(own := read_npmrc(project.root / folder / ".npmrc", env), _DEFAULTS)
            known.check_settings(own, names, _DEFAULTS)
        catalogs = self.settings.get("catalog"), *table(self.settings.get("catalogs")).values()
        if any(isinstance(spec, dict | list) for it in catalogs for spec in table(it).values()):
            raise NotUnderstood("a catalog holds more than ranges")
        # From version 11 on, pnpm holds a lockfile against its policies.
        checks_lockfile = self.major > 10 and not self.settings.get("trust-lockfile")
        if checks_lockfile and (policy := self.settings.get("trust-policy")) not in (None, "off"):
            raise NotUnderstood(
                f"the setting trust-policy is {str(policy)[:80]}, and trust-lockfile is not set"
            )
        age = self.settings.get("minimum-release-age") if checks_lockfile else 0
        if not (age is None or re.fullmatch("[0-9]{1,9}", str(age))):
            raise NotUnderstood(f"the setting minimum-release-age is {str(age)[:80]}")
        self._least_age = 60 * int(_USUAL_AGE if age is None else age)
        self.blocks_exotic_dependencies = (
            checks_lockfile and self.settings.get("block-exotic-subdeps") is not False
        )
        if any((project.root / f".pnpmfile.{it}").exists() for it in ("cjs", "mjs")):
            raise NotUnderstood("the project has a .pnpmfile")
        project.check_dev_engines("pnpm")
        settings, omit = self.settings, set(project.request.omit)
        omit |= {"dev"} if settings.get("production") else set()
        omit |= {"optional"} if settings.get("optional") is False else set()
        if "peer" in omit:
            raise KeelError("pnpm has no way to leave out peers")
        self.kinds = [it for it in NEEDS if it.removesuffix("Dependencies") not in omit]
        longest = str(settings.get("virtual-store-dir-max-length") or 120)
        if not re.fullmatch("[0-9]{2,3}", longest):
            raise NotUnderstood(f"the setting virtual-store-dir-max-length is {longest[:80]}")
        self.longest = int(longest)
        if settings.get("shamefully-hoist") is False and settings.get("public-hoist-pattern"):
            raise NotUnderstood("the setting shamefully-hoist is false beside a public pattern")
        is_hoisting = settings.get("hoist") is not False
        self.private = listed(settings.get("hoist-pattern", "*")) if is_hoisting else []
        self.public = listed(
            "*" if settings.get("shamefully-hoist") else settings.get("public-hoist-pattern")
        )

    def _check_places(self) -> None:
        """A setting counts only in a place and a form in which pnpm is known to read it so."""
        for place in (_WORKSPACE, _MANIFEST if self.major == 10 else _USERS):
            for name, value in self._written[place].items():
                if not _CAMEL_CASE.fullmatch(str(name)):
                    raise NotUnderstood(f"pnpm may not read {str(name)[:80]} in {place}")
                if "${" in str(value):
                    raise NotUnderstood(f"the setting {name} in {place} has a variable")
        if self.major > 10:
            unusual = (
                self._users.keys() & {*known.PNPM_SETTINGS, *_DEFAULTS, "permissions"}
            ) - known.PNPM_USERS_SETTINGS
            unusual |= self._variables.keys() & _PATTERNS  # it reads a variable's list as JSON
            for name in sorted(unusual):
                raise NotUnderstood(f"the setting {_camel(name)[:80]} is not in {_WORKSPACE}")
            for name in self._project.request.env:
                if _OF_A_SETTING.fullmatch(name) and not _WELL_SPELLED.fullmatch(name):
                    raise NotUnderstood(f"pnpm may not read the variable {name[:80]}")
            return
        unread = self._workspace.keys() - {"packages", "catalog", "catalogs"}
        if unread and not self.is_version(">=10.6"):
            raise NotUnderstood(f"pnpm {self.version} may not read settings in {_WORKSPACE}")
        for name in sorted(self._field.keys() - _IN_MANIFEST):
            raise NotUnderstood(f"pnpm may not read the setting {name[:80]} from package.json")
        for name in sorted(self._field.keys() & self._workspace.keys()):
            if self._field[name] != self._workspace[name]:
                raise NotUnderstood(f"{_MANIFEST} and {_WORKSPACE} differ on {_camel(name)}")
        # One such setting in a place can void the others in another.
        places = self._npmrc, self._workspace, self._field
        rules = [{name: it[name] for name in _ON_BUILDS if name in it} for it in places]
        if len({repr(it) for it in rules if it}) > 1:
            raise NotUnderstood("the builds that pnpm allows are set in several places")

    def is_too_young(self, name: str, version: str, published: float) -> bool:
        """Unless a plain entry of `minimumReleaseAgeExclude` spares it. pnpm knows the others."""
        if not self._least_age or published <= time.time() - self._least_age:
            return False
        rules = [releases_in(it) for it in listed(self.settings.get("minimum-release-age-exclude"))]
        return not all(rules) or not any(
            it == f"{name}@{version}" or fnmatchcase(name, it) for each in rules for it in each
        )

    @cached_property
    def patch_files(self) -> dict[str, bytes | None]:
        """By the setting's key. None for one that is missing."""
        stated = table(self.settings.get("patched-dependencies")).items()
        paths = ((key, self._project.root / str(name)) for key, name in stated)
        return {key: read_bytes(it) if os.path.isfile(it) else None for key, it in paths}

    def patches(self) -> dict[str, str]:
        """Each one's hash, as the lockfile has it. Empty if its file is missing."""
        found = {}
        for key, file in self.patch_files.items():
            content = as_node_decodes(file or b"").replace("\r\n", "\n").encode(errors="replace")
            found[key] = "" if file is None else hashlib.sha256(content).hexdigest()
        return found

    def allows_scripts(self, name: str) -> bool:
        """Whether the settings let this package's install scripts run, in some version of it."""
        never = self.settings.get("never-built-dependencies")
        return (
            bool(self.settings.get("dangerously-allow-all-builds"))
            or (never is not None and name not in listed(never))
            or name in self._allowed
        )

    @cached_property
    def _allowed(self) -> set[str]:
        settings = self.settings
        allowed = [key for key, it in table(settings.get("allow-builds")).items() if it is True]
        allowed += listed(settings.get("only-built-dependencies"))
        if path := settings.get("only-built-dependencies-file"):
            with suppress(OSError, ValueError):
                allowed += listed(json.loads(read_text(self._project.root / str(path))))
        return {it[:1] + it[1:].partition("@")[0] for it in map(str, allowed)}

    def members_named_by(self, folder: str, members: Collection[str]) -> set[str]:
        """The folders that its manifest's dependencies of any kind stand for."""
        manifest, found = self._project.manifest(folder), set[str]()
        stated = (_texts(manifest.get(kind)) for kind in ("peerDependencies", *NEEDS))
        for alias, spec in (it for each in stated for it in each.items()):
            if spec.startswith("catalog:"):
                spec = str(self._catalog(spec[8:].strip()).get(alias))
            if _PATH.match(spec):
                found.add(os.path.normpath(os.path.join(folder, spec.split(":", 1)[-1])))
            elif spec.startswith("workspace:") or self.settings.get("link-workspace-packages"):
                name, versions = _asked_for(alias, spec)
                named = (it for it in members if self._project.manifest(it).get("name") == name)
                found.update(it for it in named if _fits(self._project.manifest(it), versions))
        return found

    def is_version(self, wanted: object) -> bool:
        return not wanted or satisfies(self.version, str(wanted), True)

    def read_lock(self, text: str) -> PnpmLock:
        try:
            *own_locks, lock = parse_pnpm_lock(text)
        except (KeelError, ValueError, AttributeError, TypeError) as error:
            raise NotUnderstood(f"pnpm-lock.yaml cannot be read: {error}") from None
        if not (isinstance(lock.importers, dict) and isinstance(lock.snapshots, dict)):
            raise NotUnderstood("pnpm-lock.yaml has no table of importers or snapshots")
        if lock.version != 9:
            raise NotUnderstood(f"pnpm-lock.yaml has format {lock.version:g}")
        for unknown in (*lock.faults, *(f"it has {it}" for it in lock.document.keys() - _SECTIONS)):
            raise NotUnderstood(f"in pnpm-lock.yaml, {unknown}")
        _check_fields(lock, own_locks)
        self._check_settings(lock.document)
        folders = self._project.members(self.patterns)
        for folder in {".", *folders, *lock.importers}:
            if folder not in (".", *folders) or folder.startswith("../"):
                raise NotUnderstood(f"{str(folder)[:200]} is not in the workspace")
            self._project.member_name(folder)
            self._check_importer(folder, table(lock.importers.get(folder)))
        if self.major > 10:
            self._check_links(lock, [".", *folders])
        # A member that needs nothing may lack an entry.
        absent: Table = {it: {} for it in sorted(folders) if it not in lock.importers}
        return lock._replace(importers=lock.importers | absent)

    def _catalog(self, name: str) -> Table:
        named = table(table(self.settings.get("catalogs")).get(name or "default"))
        return named or (table(self.settings.get("catalog")) if name in ("", "default") else {})

    def overrides(self) -> dict[str, str]:
        manifest = self._project.manifest()
        stated = table(self.settings.get("overrides"))
        if self.major == 10 and "overrides" not in self._workspace:
            stated = table(manifest.get("resolutions")) | stated
        direct = {name: spec for kind in NEEDS for name, spec in table(manifest.get(kind)).items()}
        found = {}
        for key, value in stated.items():
            if not (parts := _OVERRIDE.fullmatch(str(key))):
                raise NotUnderstood(f"there is an override for {str(key)[:200]!r}")
            spec = str(direct.get(value[1:]) if str(value).startswith("$") else value)
            is_listed = spec.startswith("catalog:")
            found[key] = str(self._catalog(spec[8:].strip()).get(parts[2])) if is_listed else spec
        return found

    def _check_settings(self, document: Table) -> None:
        """What applies depends on pnpm's version, so it has the last word on a difference."""
        locked, extensions = (
            table(document.get("settings")),
            self.settings.get("package-extensions"),
        )
        pairs = {
            name: (str(locked.get(name, usual)), str(self.settings.get(_kebab(name), usual)))
            for name, usual in _LOCKED_SETTINGS.items()
        } | {
            "overrides": (_texts(document.get("overrides")), self.overrides()),
            "packageExtensions": (document.get("packageExtensionsChecksum"), _checksum(extensions)),
            "ignoredOptionalDependencies": (
                set(map(str, listed(document.get("ignoredOptionalDependencies")))),
                set(map(str, listed(self.settings.get("ignored-optional-dependencies")))),
            ),
        }
        pairs["patchedDependencies"] = (
            {
                key: table(it).get("hash", it)
                for key, it in table(document.get("patchedDependencies")).items()
            },
            self.patches(),
        )
        for name, (was, now) in pairs.items():
            if was != now:
                raise NotUnderstood(f"the setting {name} is not as pnpm-lock.yaml has it")
        for catalog, entries in table(document.get("catalogs")).items():
            for name, entry in table(entries).items():
                if str(table(entry).get("specifier")) != str(self._catalog(catalog).get(name)):
                    raise _out_of_date(f"the catalog has another range for {name}")

    def _check_importer(self, folder: str, importer: Table) -> None:
        manifest, path = self._project.manifest(folder), os.path.normpath(f"{folder}/package.json")
        published = table(manifest.get("publishConfig")).get("directory")
        has_notes = manifest.get("dependenciesMeta") or importer.keys() - {
            *NEEDS,
            "publishDirectory",
        }
        is_missing = not (manifest or (self._project.root / path).exists())
        has_notes = has_notes or (published and self.major > 10)  # with rules for its links
        if is_missing or has_notes or importer.get("publishDirectory") != published:
            raise NotUnderstood(f"{path} has unusual settings for pnpm")
        wanted: dict[str, tuple[str, str]] = {}
        for kind in ("peerDependencies", "devDependencies", "dependencies", "optionalDependencies"):
            if kind in NEEDS or self.settings.get("auto-install-peers") is not False:
                locked_as = kind if kind in NEEDS else "dependencies"
                wanted |= {name: (locked_as, it) for name, it in _texts(manifest.get(kind)).items()}
        locked = {}
        for kind in NEEDS:
            for name, entry in table(importer.get(kind)).items():
                spec, version = (str(table(entry).get(it)) for it in ("specifier", "version"))
                locked[name] = kind, spec
                version = version.partition("(")[0]
                if semver.clean(version) and intervals(spec) and not satisfies(version, spec):
                    raise NotUnderstood(f"{path} needs {name}@{spec}, and {version} is locked")
        for name in sorted(it for it in {*wanted, *locked} if wanted.get(it) != locked.get(it)):
            kind, spec = wanted.get(name, ("", ""))
            specs = [
                f"link:{os.path.relpath(it[5:], folder)}" if it.startswith("link:.") else it
                for it in self._overridden(str(manifest.get("name")), name, spec)
            ]
            if locked.get(name) not in [(kind, it) for it in specs]:
                fault = f"{path} and pnpm-lock.yaml differ on {name}"
                is_plain = not specs or (name not in locked and "-" not in specs)
                # pnpm 12 takes a member with nothing but peers for one that needs nothing.
                is_plain &= bool(importer or self.major < 12 or any(map(manifest.get, NEEDS)))
                is_plain &= not self.settings.get("ignored-optional-dependencies")
                is_plain &= str(manifest.get("name")) not in str(
                    self.settings.get("package-extensions")
                )
                raise _out_of_date(fault) if is_plain else NotUnderstood(fault)

    def _check_links(self, lock: PnpmLock, folders: list[str]) -> None:
        """pnpm compares each range with the member that it is linked to, or could be by now."""
        members = {it: self._project.manifest(it) for it in folders}
        named = defaultdict(list)
        for member in members.values():
            named[str(member.get("name"))].append(member)
        links_by_name = self.settings.get("link-workspace-packages")
        for folder, importer in lock.importers.items():
            entries = (it for kind in NEEDS for it in table(table(importer).get(kind)).items())
            for alias, entry in entries:
                spec, locked = (str(table(entry).get(it)) for it in ("specifier", "version"))
                if spec.startswith("catalog:"):
                    spec = str(self._catalog(spec[8:].strip()).get(alias))
                is_members = spec.startswith("workspace:")
                if _PATH.match(spec) or not (is_members or links_by_name):
                    continue
                name, versions = _asked_for(alias, spec)
                if locked.startswith("link:"):
                    member = members.get(os.path.normpath(f"{folder}/{locked[5:]}"), {})
                    is_stale = member.get("name") != name or not _fits(member, versions)
                else:
                    is_stale = any(_fits(it, versions) for it in named.get(name, ()))
                if is_stale:
                    path = os.path.normpath(f"{folder}/package.json")
                    raise NotUnderstood(f"{path} needs {alias}@{spec}, and {locked} is locked")

    def _overridden(self, asker: str, name: str, spec: str) -> list[str]:
        return [
            value
            for key, value in self.overrides().items()
            if (parts := _OVERRIDE.fullmatch(key)) and parts[2] == name
            if parts[1] in (None, asker) and (parts[3] in (None, spec) or intersect(parts[3], spec))
        ]


def releases_in(rule: object) -> list[str]:
    """The name in one of pnpm's rules, with each of its exact versions. Empty for another form."""
    if not (parts := _RULE.fullmatch(str(rule))) or parts[1].startswith("!"):
        return []
    versions = [it.strip() for it in parts[2].split("||")] if parts[2] else []
    if any(semver.clean(it) != it or "*" in parts[1] for it in versions):
        return []
    return [f"{parts[1]}@{it}" for it in versions] or [parts[1]]


def _with_permissions(settings: Table) -> Table:
    """If those decide only on builds, they outrank `allowBuilds` and become part of it."""
    stated = settings.get("permissions")
    if not isinstance(stated, dict) or any(table(it).keys() != {"build"} for it in stated.values()):
        return settings
    builds = table(settings.get("allow-builds")) | {key: it["build"] for key, it in stated.items()}
    others = {name: it for name, it in settings.items() if name != "permissions"}
    return others | {"allow-builds": builds}


def _check_fields(lock: PnpmLock, own_locks: list[PnpmLock]) -> None:
    """`own_locks` may lock pnpm itself, which is no part of the tree."""
    check = partial(known.check_fields, "pnpm-lock.yaml")
    check(table(lock.document.get("settings")), _LOCKED_SETTINGS)
    for package in lock.packages.values():
        check(package.fields, known.PNPM_PACKAGE_FIELDS)
    for snapshot in lock.snapshots.values():
        check(table(snapshot), known.PNPM_SNAPSHOT_FIELDS)
    for importer in map(table, lock.importers.values()):
        for entry in (it for kind in NEEDS for it in table(importer.get(kind)).values()):
            check(table(entry), ("specifier", "version"))
    for importer in (it for own in own_locks for it in table(own.importers).values()):
        check((kind for kind, it in table(importer).items() if it), ["packageManagerDependencies"])


def _asked_for(alias: str, spec: str) -> tuple[str, str]:
    """The name and the range."""
    spec = spec.removeprefix("workspace:").removeprefix("npm:")
    other = re.fullmatch(f"({NAME})@(.*)", spec)
    return (other[1], other[2]) if other else (alias, spec)


def _fits(member: Table, versions: str) -> bool:
    return versions in ("", "*", "^", "~") or satisfies(str(member.get("version")), versions)


def _out_of_date(fault: str) -> OutOfDate:
    return OutOfDate(f"the lockfile is out of date: {fault}. Run `keel run -- pnpm install`")


def _texts(mapping: object) -> dict[str, str]:
    return {key: str(value) for key, value in table(mapping).items()}


def _kebab(name: str) -> str:
    return re.sub("[A-Z]", r"-\g<0>", name).lower()


def _camel(name: str) -> str:
    return re.sub("-([a-z])", lambda it: it[1].upper(), name)


def _named(settings: Table) -> Table:
    """Those that pnpm reads, named as in .npmrc."""
    return {_kebab(name): it for name, it in settings.items() if _CAMEL_CASE.fullmatch(str(name))}


def _read_yaml(path: Path) -> Table:
    try:
        return next(iter(yaml_documents(read_text(path))), {}) if path.is_file() else {}
    except ValueError as error:
        raise KeelError(f"cannot read {path}: {error}") from None


def _device(path: Path) -> int:
    return next(it for it in (path, *path.parents) if os.path.exists(it)).stat().st_dev


def _checksum(extensions: object) -> str | None:
    """As pnpm has it from the library object-hash."""

    def spelled(value: object) -> str:
        if isinstance(value, dict):
            pairs = (f"{spelled(key)}:{spelled(value[key])}," for key in sorted(value, key=str))
            return f"object:{len(value)}:{''.join(pairs)}"
        is_flag = isinstance(value, bool)
        return f"bool:{str(value).lower()}" if is_flag else f"string:{len(str(value))}:{value}"

    digest = hashlib.sha256(spelled(extensions).encode()).digest()
    return f"sha256-{b2a_base64(digest, newline=False).decode()}" if extensions else None
