"""Finding the project that an installer works on: its root, workspaces and local tarballs."""

import os
import re
from collections.abc import Collection, Iterator
from fnmatch import fnmatchcase
from functools import lru_cache
from itertools import dropwhile, islice
from pathlib import Path
from typing import Any

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.documents import plain_json, yaml_documents
from keelmirror.ecosystems.npm.document import parse_json, text_map
from keelmirror.ecosystems.pins import as_node_decodes, by_identity, read_bytes
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.toolchains.npm.scan.specs import local_tarball

_SPECS = (
    *("dependencies", "devDependencies", "optionalDependencies", "peerDependencies"),
    *("overrides", "resolutions", "pnpm", "catalog", "catalogs"),
    "workspaces",  # under which Bun has its catalogs
)
MANIFESTS = ("package.json", "package.yaml", "package.json5")  # the others are only pnpm's
_CHOICE = re.compile(r"\{([^{}]*,[^{}]*)\}|[@+]\(([^()]*)\)")
_MOST_PATTERNS = 1000
PNPM_WORKSPACE = "pnpm-workspace.yaml"


def settings(path: Path) -> dict[str, Any]:
    """A JSON or YAML mapping. Empty if it is missing, or so broken that the installer will stop."""
    return _settings(path) if os.path.isfile(path) else {}


def parse_manifest(data: bytes) -> dict[str, Any]:
    """A project's package.json, in which Bun allows comments. Raises ValueError."""
    try:
        return parse_json(data)
    except ValueError:
        return parse_json(plain_json(as_node_decodes(data)).encode())


# Taking out its commas is slow, and each checkout of a project has the same bytes.
_parse_lock = lru_cache(4)(parse_manifest)


@by_identity
def _settings(path: Path) -> dict[str, Any]:
    try:
        data = read_bytes(path)
        if path.suffix == ".json5":  # without its comments, it is nearly always YAML
            data = plain_json(as_node_decodes(data)).encode()
        elif path.name == "bun.lock":
            return _parse_lock(data)
        elif path.suffix not in (".yml", ".yaml"):
            return parse_manifest(data)
        return next(iter(yaml_documents(as_node_decodes(data))), {})
    except (KeelError, OSError, ValueError):
        return {}


class NpmProject:
    """The package around a folder, with the workspace that it belongs to."""

    def __init__(self, start: Path, search: bool = True) -> None:
        around = (start, *start.parents) if search else ()
        self.package = next((it for it in around if _has_any(str(it), MANIFESTS)), start)
        self.root, self.members = self.package, [self.package]
        for folder in (self.package, *self.package.parents):
            members = [folder, *_members(folder)]
            if self.package in members[1:] or (folder == self.package and members[1:]):
                self.root, self.members = folder, members
                break

    def specs(self) -> list[tuple[Path, str, str]]:
        """Every dependency and override: the folder that states it, its name and its spec."""
        found, folders = [], list(self.members)
        for folder in folders:
            for name in (*MANIFESTS, PNPM_WORKSPACE) if folder == self.root else MANIFESTS:
                document = settings(folder / name)
                for key, spec in _texts({key: document.get(key) for key in _SPECS}):
                    found.append((folder, key, spec))
                    if spec.startswith(("file:", "portal:", "./", "../", "/")):
                        linked = Path(os.path.normpath(folder / spec.split(":", 1)[-1]))
                        if linked not in folders and linked.is_dir():
                            folders.append(linked)
        return found

    def manager(self) -> Target | None:
        """The installer and the version that `packageManager` names."""
        stated = str(settings(self.root / "package.json").get("packageManager"))
        name, _, version = stated.partition("+")[0].partition("@")
        return Target("npm", name, cleaned) if (cleaned := semver.clean(version)) else None

    def wants(self) -> list[tuple[str, str]]:
        """The names and ranges that it needs from a registry."""
        documents = [settings(folder / "package.json") for folder in self.members]
        own = {str(document.get("name")) for document in documents}
        needs = (text_map(it.get(kind)) for it in documents for kind in _SPECS[:3])
        return [
            (name, spec)
            for each in needs
            for name, spec in each.items()
            if name not in own and ":" not in spec and "/" not in spec
        ]

    def tarballs(self, leaving: Collection[str] = ()) -> list[Path]:
        """The files that it names, but for the dependencies that this package is about to drop."""
        named = (
            folder / os.path.expanduser(path)
            for folder, name, spec in self.specs()
            if spec.endswith(("gz", "tar")) and (path := local_tarball(spec))
            if not (name in leaving and folder == self.package)
        )
        return list(dict.fromkeys(named))


def config_dependencies(table: object) -> list[tuple[str, str]]:
    """pnpm's plug-ins: each name with its version, or with the address of its tarball."""
    stated = table.get("configDependencies") if isinstance(table, dict) else None
    found = []
    for name, spec in stated.items() if isinstance(stated, dict) else ():
        fields = text_map(spec) or {"integrity": str(spec)}
        found.append((str(name), fields.get("integrity", "").partition("+")[0]))
        found += [(str(name), fields["tarball"])] if "tarball" in fields else []
    return found


def _texts(mapping: dict[str, Any], depth: int = 8) -> Iterator[tuple[str, str]]:
    for key, value in mapping.items():
        if isinstance(value, str):
            yield str(key), value
        elif isinstance(value, dict) and depth:
            yield from _texts(value, depth - 1)


def _members(root: Path) -> list[Path]:
    stated = settings(root / PNPM_WORKSPACE) or None
    if not stated or "packages" not in stated:
        stated = settings(root / "package.json").get("workspaces")
    patterns = stated.get("packages") if isinstance(stated, dict) else stated
    return members_of(root, patterns, MANIFESTS)


def _has_any(folder: str, names: Collection[str]) -> bool:
    return any(os.path.isfile(f"{folder}/{it}") for it in names)


def _alternatives(pattern: str) -> Iterator[str]:
    """What a pattern with `{a,b}` or `@(a|b)` in it stands for."""
    pending = [pattern]
    while pending:
        if not (choice := _CHOICE.search(text := pending.pop())):
            yield text
            continue
        parts = choice[1].split(",") if choice[1] else choice[2].split("|")
        pending += (text[: choice.start()] + it + text[choice.end() :] for it in reversed(parts))


def members_of(
    root: Path, patterns: object, manifests: Collection[str] = MANIFESTS[:1]
) -> list[Path]:
    stated = [it for it in patterns if isinstance(it, str)] if isinstance(patterns, list) else []
    texts = [it for each in stated for it in islice(_alternatives(each), _MOST_PATTERNS)]
    left_out = [os.path.normpath(it[1:]) for it in texts if it.startswith("!")]
    parts = (os.path.normpath(it).split("/") for it in texts if not it.startswith("!"))
    return [
        Path(folder)
        for folder in dict.fromkeys(it for each in parts for it in _expand(str(root), each))
        if _has_any(folder, manifests)
        and not any(_matches(os.path.relpath(folder, root), it) for it in left_out)
    ]


def _matches(path: str, pattern: str) -> bool:
    """Only `**` matches across a slash."""
    names, ends = path.split("/"), {0}
    for part in pattern.split("/"):
        if part == "**" and ends:
            ends = {*range(min(ends), len(names) + 1)}
        else:
            ends = {at + 1 for at in ends if at < len(names) and fnmatchcase(names[at], part)}
    return len(names) in ends


def _expand(folder: str, parts: list[str]) -> Iterator[str]:
    """As `glob`, but without entering node_modules."""
    if not parts:
        yield folder
        return
    first, rest = parts[0], parts[1:]
    if first == "**":
        rest = list(dropwhile("**".__eq__, rest))  # each repeat would multiply the work
        yield from _expand(folder, rest)
    if not re.search(r"[*?[]", first):
        yield from _expand(os.path.normpath(f"{folder}/{first}"), rest)
    elif os.path.isdir(folder):
        for entry in os.scandir(folder):
            hidden = entry.name == "node_modules" or (entry.name[0] == "." and first[0] != ".")
            if not hidden and os.path.isdir(entry) and fnmatchcase(entry.name, first):
                goes_on = first == "**" and not entry.is_symlink()  # links can form a circle
                yield from _expand(entry.path, parts if goes_on else rest)
