"""pnpm's note of the last install, without which it installs again before it runs a script.

It is written without the part that vouches for files, so pnpm compares the lockfile with the
manifests by itself. If it finds other settings than these, it installs with the noted options.
"""

import re
import time
from collections.abc import Iterable
from typing import Any

import msgspec

from keelmirror.install.trees.npm.pnpm_project import PnpmProject
from keelmirror.install.trees.npm.project import JsProject, table

WORKSPACE_STATE = "node_modules/.pnpm-workspace-state-v1.json"
COMPARED_WITH = "11.29", "12.31"  # another version may note more
# Each is noted with its default, or else only if it is set.
_NOTED: dict[str, Any] = {
    **dict.fromkeys(("auto-install-peers", "block-exotic-subdeps", "dedupe-injected-deps"), True),
    **dict.fromkeys(("dedupe-peer-dependents", "hoist-workspace-packages"), True),
    **dict.fromkeys(("dangerously-allow-all-builds", "dedupe-direct-deps", "dedupe-peers"), False),
    **dict.fromkeys(("exclude-links-from-lockfile", "inject-workspace-packages"), False),
    **dict.fromkeys(("link-workspace-packages", "prefer-workspace-packages"), False),
    **dict.fromkeys(("allow-builds", "ignored-optional-dependencies", "package-extensions")),
    **dict.fromkeys(("minimum-release-age-exclude", "minimum-release-age-strict")),
    **dict.fromkeys(("trust-policy", "trust-policy-exclude", "trust-policy-ignore-after")),
    "minimum-release-age": 1440,
    "minimum-release-age-ignore-missing-time": True,
    "node-linker": "isolated",
    "peers-suffix-max-length": 1000,
    "trust-lockfile": None,
}


def workspace_state(project: JsProject, pnpm: PnpmProject, folders: Iterable[str]) -> bytes:
    given = pnpm.settings
    settings = {_camel(name): given.get(name, usual) for name, usual in _NOTED.items()}
    if given.get("minimum-release-age") is not None and settings["minimumReleaseAgeStrict"] is None:
        settings["minimumReleaseAgeStrict"] = True
    if pnpm.major == 11:
        settings["dangerouslyAllowAllBuilds"] = given.get("dangerously-allow-all-builds")
        settings["extendNodePath"] = True
        usual = False if pnpm.is_in_ci() else None
        settings["enableGlobalVirtualStore"] = given.get("enable-global-virtual-store", usual)
    default = {"default": given["catalog"]} if given.get("catalog") else {}
    settings |= {
        "catalogs": default | table(given.get("catalogs")),
        "dev": "devDependencies" in pnpm.kinds,
        "optional": "optionalDependencies" in pnpm.kinds,
        "production": True,
        "hoistPattern": pnpm.private or None,
        "publicHoistPattern": pnpm.public,
        "overrides": pnpm.overrides() or None,
        "patchedDependencies": {
            key: str(project.root / it)
            for key, it in table(given.get("patched-dependencies")).items()
        }
        or None,
        "registryRoutes": {"@jsr": "https://npm.jsr.io/"},
        "virtualStoreDirMaxLength": pnpm.longest,
    }
    if (project.root / "pnpm-workspace.yaml").is_file():
        settings["workspacePackagePatterns"] = ["."] if pnpm.patterns is None else pnpm.patterns
    projects = {
        str(project.root / folder): {
            key: it for key in ("name", "version") if isinstance(it := manifest.get(key), str)
        }
        for folder in folders
        for manifest in [project.manifest(folder)]
    }
    note = {
        "lastValidatedTimestamp": int(time.time() * 1000),
        "projects": projects,
        "pnpmfiles": [],
        "filteredInstall": False,
        "settings": {name: it for name, it in settings.items() if it is not None},
    }
    return msgspec.json.format(msgspec.json.encode(note))


def _camel(name: str) -> str:
    return re.sub("-(.)", lambda it: it[1].upper(), name)
