"""The locked releases that an installer's own command would not install.

`keel run` asks when a lockfile holds a stopped package. Where there is doubt, none is left out.
"""

from collections.abc import Mapping
from pathlib import Path

from keelmirror.install.trees.layout import InstallRequest, OutOfDate
from keelmirror.install.trees.npm.machine import admits, this_platform
from keelmirror.install.trees.npm.npm_plan import NpmPlanner
from keelmirror.install.trees.npm.pnpm_graph import LINK, PnpmGraph
from keelmirror.install.trees.npm.project import JsProject, NotUnderstood, read_text
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.npm.scan.pnpm_lock import NEEDS, PnpmLock, PnpmPackage, parse_pnpm_lock

Releases = set[tuple[str, str]]
FILTERS = ("--filter", "-F", "--filter-prod")
_WITH_ROOT = ("include-workspace-root", "iwr")
_WIDENING = ("--force", "-f", "--os", "--cpu", "--libc", "--include", "--dev", "--also", "-D")


def left_out(lockfile: Path, words: Words, env: Mapping[str, str]) -> Releases:
    is_prod = any(words.values(it) in ([""], ["true"]) for it in ("--prod", "--production"))
    is_prod = is_prod or words.value("--only") in ("prod", "production")
    omit = {*words.values("--omit"), *["optional"] * words.has("--no-optional")}
    omit |= {"dev"} if is_prod else set()
    request = InstallRequest(lockfile.parent, env, Path(), omit=frozenset(omit))
    read = _by_pnpm if lockfile.suffix == ".yaml" else _by_npm
    try:
        project = JsProject(request, lockfile.parent)
        return set() if words.has(*_WIDENING) else read(project, lockfile, words)
    except (NotUnderstood, OutOfDate):
        return set()


def _by_npm(project: JsProject, lockfile: Path, words: Words) -> Releases:
    settings = project.npm_settings()
    planner = NpmPlanner(project, settings, lockfile.name, read_text(lockfile))
    with_root = any(words.has(f"--{it}") or settings.get(it) for it in _WITH_ROOT)
    members = [] if settings.get("workspace") else words.values("--workspace", "-w")
    return set() if settings.get("force") else planner.left_out(members, with_root)


def _filtered(project: JsProject, lock: PnpmLock, filters: list[str]) -> PnpmLock:
    """With the root, the members that these name, and all that those link to."""
    names = {folder: project.manifest(folder).get("name") for folder in lock.importers}
    chosen = {it.removesuffix("...") for it in filters}
    if not chosen or not all(it in names.values() for it in chosen):  # a pattern, or a path
        return lock
    folders = [it for it in names if it == "." or str(names[it]) in chosen]
    links = PnpmGraph(lock, NEEDS, lambda *_: False, 120).importers
    for folder in folders:
        linked = {it.removeprefix(LINK) for it in links[folder].values() if it.startswith(LINK)}
        folders += linked.intersection(names).difference(folders)
    return lock._replace(importers={it: lock.importers[it] for it in folders})


def _by_pnpm(project: JsProject, lockfile: Path, words: Words) -> Releases:
    *own_locks, lock = parse_pnpm_lock(read_text(lockfile))
    if lock.version != 9:
        return set()
    files = (project.root / it for it in ("pnpm-workspace.yaml", "package.json", ".npmrc"))
    has_others = any("rchitectures" in read_text(it) for it in files if it.is_file())

    def is_skipped(package: PnpmPackage, is_optional: bool) -> bool:
        fits = (admits(package.fields.get(key), it) for key, it in this_platform().items() if it)
        return is_optional and not has_others and not all(fits)

    kinds = [it for it in NEEDS if it.removesuffix("Dependencies") not in project.request.omit]
    chosen = _filtered(project, lock, words.values(*FILTERS))
    needed = [slot.package for slot in PnpmGraph(chosen, kinds, is_skipped, 120).slots.values()]
    needed += (package for it in own_locks for package in it.packages.values())
    return {it[:2] for it in lock.packages.values()} - {it[:2] for it in needed}
