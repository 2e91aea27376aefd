"""Finding the workspace that a command works on, and what its packages require."""

import os
from contextlib import suppress
from glob import glob
from pathlib import Path

from keelmirror.ecosystems.cargo.manifests import (
    MANIFEST,
    Requirement,
    package_of,
    read_manifest,
    requirements,
    shared_requirements,
)
from keelmirror.ecosystems.pins import READ_ERRORS


def workspace_root(start: Path) -> Path | None:
    """Of the nearest package at or above a folder."""
    start = Path(os.path.normpath(start))
    if not (folders := [it for it in (start, *start.parents) if (it / MANIFEST).is_file()]):
        return None
    own = folders[0]
    for folder in folders:
        manifest = read_manifest(folder / MANIFEST)
        if (workspace := manifest.get("workspace")) is not None:
            excluded, members = (
                any(own.is_relative_to(folder / it) for it in workspace.get(key, ()))
                for key in ("exclude", "members")
            )
            if folder == own or members or not excluded:
                return folder
        elif named := package_of(manifest).get("workspace"):
            return Path(os.path.normpath(folder / named))
    return own


def registry_requirements(root: Path) -> list[Requirement] | None:
    """Of its members, and of what those need by a path. None if one cannot be read."""
    with suppress(*READ_ERRORS):
        top = read_manifest(root / MANIFEST)
        shared = {it.key: it for it in shared_requirements(top)}
        patterns = top.get("workspace", {}).get("members", ())
        pending = [root, *(root / it for each in patterns for it in glob(each, root_dir=root))]
        found, visited = [], set()
        while pending:
            folder = pending.pop().resolve()
            if folder in visited or not (folder / MANIFEST).is_file():
                continue
            visited.add(folder)
            for stated in requirements(read_manifest(folder / MANIFEST)):
                it = shared[stated.key] if "workspace" in stated.fields else stated
                if it.is_from_registry:
                    found.append(it)
                elif "path" in it.fields:
                    pending.append((folder if it is stated else root) / it.fields["path"])
        return found
    return None
