"""Telling the members of a workspace from a registry's packages of the same name."""

import os
from functools import lru_cache
from pathlib import Path

from keelmirror.ecosystems.semver_ranges import satisfies
from keelmirror.toolchains.npm.scan.project import PNPM_WORKSPACE, members_of, settings


def workspace_versions(package: Path) -> dict[str, str]:
    """The packages that an installer links into this one by their names alone."""
    package = Path(os.path.abspath(package))
    for root in (package, *package.parents):
        members = _linked_members(root)
        if members and (root == package or package in members):
            return dict(members.values())
    return {}


@lru_cache(maxsize=256)
def _linked_members(root: Path) -> dict[Path, tuple[str, str]]:
    manifest, pnpm = settings(root / "package.json"), settings(root / PNPM_WORKSPACE)
    # Unless it is told otherwise, pnpm asks the registry for whatever lacks `workspace:`.
    is_pnpms = (root / "pnpm-lock.yaml").exists() or "workspaces" not in manifest
    is_pnpms |= str(manifest.get("packageManager")).startswith("pnpm@")
    if is_pnpms and not pnpm.get("linkWorkspacePackages"):
        return {}
    stated = pnpm if is_pnpms else manifest["workspaces"]
    patterns = stated.get("packages") if isinstance(stated, dict) else stated
    return {
        folder: (str(document.get("name")), str(document.get("version", "")))
        for folder in members_of(root, patterns)
        for document in [settings(folder / "package.json")]
    }


def is_linked(name: str, spec: str, workspace: dict[str, str]) -> bool:
    """Yarn goes to the registry for a range that the workspace's own version does not meet."""
    return name in workspace and (spec.strip() in ("", "*") or satisfies(workspace[name], spec))
