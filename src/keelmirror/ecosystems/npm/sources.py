"""Telling the user's own source folders from a registry's packages of the same name."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from fnmatch import fnmatchcase
from functools import lru_cache
from pathlib import Path

from keelmirror.ecosystems.npm import semver
from keelmirror.ecosystems.npm.lockfiles import NAME_AT, PNPM_PACKAGES, blocks
from keelmirror.ecosystems.npm.project import PNPM_WORKSPACE, members_of, settings
from keelmirror.ecosystems.pins import READ_ERRORS, as_node_decodes, read_bytes

_FOLDER = re.compile(r"file:([^#]+)")
# pnpm names a folder of its virtual store after the lockfile's key. Peers or a hash may follow.
_SLOT = re.compile(r"(\.pnpm/(?![^/]*\.(?i:tgz|tar))[^/]+)/node_modules/(@[^/]+/)?[^/]+")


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
    if not isinstance(patterns, list):
        return {}
    excluded = [os.path.normpath(it[1:]) for it in map(str, patterns) if it.startswith("!")]
    return {
        folder: (str(document.get("name")), str(document.get("version", "")))
        for folder in members_of(root, patterns)
        if not any(fnmatchcase(os.path.relpath(folder, root), it) for it in excluded)
        for document in [settings(folder / "package.json")]
    }


def is_linked(name: str, spec: str, workspace: dict[str, str]) -> bool:
    """Yarn goes to the registry for a range that the workspace's own version does not meet."""
    return name in workspace and semver.surely_satisfies(workspace[name], spec)


class SourceCopies:
    """The folders in node_modules that an installer has noted as copies of `file:` folders."""

    def __init__(self) -> None:
        self._projects: dict[str, dict[str, str]] = {}

    def source_of(self, package: str) -> str | None:
        """`package` is a real path."""
        project, _, below = package.partition("/node_modules/")
        if project not in self._projects:
            self._projects[project] = {}
            with suppress(*READ_ERRORS):
                self._projects[project].update(_noted(Path(project, "node_modules")))
        noted = self._projects[project]
        if noted and (slot := _SLOT.fullmatch(below)):
            keys = (key for key in noted if f"node_modules/{slot[1]}_".startswith(f"{key}_"))
            return next((noted[key] for key in keys), None)
        if not (source := noted.get(f"node_modules/{below}")):
            return None
        # Another installer may have put a registry's package there since.
        with suppress(*READ_ERRORS):
            original = read_bytes(Path(project, source, "package.json"))
            return source if original == read_bytes(f"{package}/package.json") else None
        return None


def _noted(modules: Path) -> Iterator[tuple[str, str]]:
    """Each copy with its source, both from the project's folder."""

    def text(name: str) -> str:
        """Empty unless it names a local path, as few do, since YAML is slow to parse."""
        data = read_bytes(modules / name) if (modules / name).is_file() else b""
        return as_node_decodes(data) if b"file:" in data else ""

    def table(name: str, key: str | None) -> dict[str, object]:
        document = settings(modules / name) if text(name) else {}
        return document.get(key, {}) if key else document

    for key, body in blocks("".join(PNPM_PACKAGES.findall(text(".pnpm/lock.yaml")))):
        name, _, source = key.partition("file:")
        if source and "type: directory" in body:
            yield f"node_modules/.pnpm/{re.sub('[/:]', '+', key)}", source
            yield f"node_modules/{name.removesuffix('@')}", source
    for copy, entry in table(".package-lock.json", "packages").items():
        if isinstance(entry, dict) and (folder := _FOLDER.match(entry.get("resolved", ""))):
            yield copy, folder[1]
    for key in (*table(".yarn-integrity", "lockfileEntries"), *table(".yarn-state.yml", None)):
        if (named := NAME_AT.fullmatch(key)) and (folder := _FOLDER.match(named[2])):
            yield f"node_modules/{named[1]}", folder[1]
