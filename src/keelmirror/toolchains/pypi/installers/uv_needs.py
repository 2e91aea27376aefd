"""Guessing what uv will take from its lockfile, and what its builds will ask for.

A wrong guess costs a download that nobody needs, or a request that waits for a mirror.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

from keelmirror.ecosystems.documents import Table
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.pypi.installers.guessing import may_apply, needs_among
from keelmirror.toolchains.pypi.scan import uv_files
from keelmirror.toolchains.pypi.scan.lockfiles import LockedPackage, PythonLock

_WITHOUT_OWN = ("--no-install-project", "--no-install-workspace", "--no-install-local")
_USUAL = "setuptools"
_normal = PyPI().normalize


def selected(lock: PythonLock, words: Words, root: Path, project: Path) -> list[LockedPackage]:
    """By the extras and groups that are asked for, and the markers on the way to each package."""
    named, own = {*map(_normal, words.values("--package"))}, _project_at(project)
    members = lock.document.get("manifest", {}).get("members", ())
    names = {*members, own} if words.has("--all-packages") else named or {own}
    if not (starts := [it for it in lock.packages if it.name in names]):
        return lock.packages  # as for a workspace whose root is no project
    by_name = defaultdict[str, list[LockedPackage]](list)
    for package in lock.packages:
        by_name[package.name].append(package)
    edges: list[Table] = []
    for start in starts:
        extras = filter(_extras(words), start.fields.get("optional-dependencies", ()))
        if not words.has("--only-group", "--only-dev"):
            edges.append({"name": start.name, "extra": [*extras]})
        groups = start.fields.get("dev-dependencies", {})
        edges += (
            it for name in filter(_groups(words, root / start.place), groups) for it in groups[name]
        )
    seen = set[tuple[str, str, str]]()
    for edge in edges:
        for package in by_name[edge["name"]] if may_apply(edge.get("marker", "")) else ():
            if edge.get("version", package.version) == package.version:
                for extra in ("", *edge.get("extra", ())):
                    if (key := (package.name, package.version, extra)) not in seen:
                        seen.add(key)
                        optional = package.fields.get("optional-dependencies", {}).get(extra, ())
                        edges += optional if extra else package.fields.get("dependencies", ())
    return [it for it in lock.packages if (it.name, it.version, "") in seen]


def for_builds(
    packages: Iterable[LockedPackage], files: Iterable[Target], words: Words, root: Path
) -> list[tuple[str, str]]:
    """Names and specifiers. What an sdist needs shows only in its download."""
    if words.has("--no-build", "--no-build-isolation", "--no-index"):
        return []
    required = [_USUAL] * any(it.filename and not it.filename.endswith(".whl") for it in files)
    sources = () if words.has(*_WITHOUT_OWN) else (it.fields["source"] for it in packages)
    elsewhere = {*uv_files.table(root / "pyproject.toml", "tool", "uv", "sources")}
    for source in sources:
        if folder := source.get("editable") or source.get("directory"):
            system = uv_files.table(file := root / folder / "pyproject.toml", "build-system")
            backend = system.get("build-backend")
            elsewhere.update(uv_files.table(file, "tool", "uv", "sources"))
            if backend != "uv_build":  # which uv has inside it
                required += uv_files.strings(system.get("requires", _USUAL))
            required += ["editables"] * (backend == "hatchling.build" and "editable" in source)
    elsewhere = {*map(_normal, elsewhere)}
    needs = needs_among(required, frozenset())
    return [(it.project, it.versions) for it in needs if it.project not in elsewhere]


def _project_at(folder: Path) -> str:
    files = (it / "pyproject.toml" for it in (folder, *folder.parents))
    name = uv_files.table(next(filter(Path.is_file, files), folder), "project").get("name")
    return _normal(name) if name else ""


def _extras(words: Words) -> Callable[[str], bool]:
    asked, left_out = (_names(words, it) for it in ("--extra", "--no-extra"))
    return lambda it: (it in asked or words.has("--all-extras")) and it not in left_out


def _groups(words: Words, folder: Path) -> Callable[[str], bool]:
    asked, left_out = _names(words, "--group", "--only-group"), _names(words, "--no-group")
    asked.update(["dev"] * words.has("--dev", "--only-dev"))
    left_out.update(["dev"] * words.has("--no-dev"))
    usual = uv_files.table(folder / "pyproject.toml", "tool", "uv").get("default-groups", ["dev"])
    if words.has("--no-default-groups", "--only-group", "--only-dev"):
        usual = []
    has_all = usual == "all" or words.has("--all-groups")
    asked.update(() if has_all else map(_normal, uv_files.strings(usual)))
    return lambda it: (has_all or it in asked) and it not in left_out


def _names(words: Words, *options: str) -> set[str]:
    return {_normal(name) for it in words.values(*options) for name in it.split(",") if name}
