"""The installed packages whose install scripts pnpm or Bun has blocked, and would now run.

Any install does that, also one that goes ahead to repair something else, and it asks no registry.
"""

import re
from collections import Counter
from collections.abc import Callable, Collection
from fnmatch import fnmatchcase
from pathlib import Path

from keelmirror.ecosystems.command_line import Words
from keelmirror.ecosystems.installer import Invocation
from keelmirror.ecosystems.npm.document import text_map
from keelmirror.ecosystems.npm.installers import trees
from keelmirror.ecosystems.npm.installers.common import REMOVES, is_node, named_release
from keelmirror.ecosystems.npm.project import PNPM_WORKSPACE, NpmProject, settings
from keelmirror.ecosystems.pins import Holding, read_text
from keelmirror.ecosystems.targets import Target

_ALLOWS_ALL = re.compile(r"dangerously[-_]?allow[-_]?all[-_]?builds", re.I)
_UPDATES = ("update", "up", "upgrade")
_TRUSTED = re.compile(r'"trustedDependencies": *\[([^\]]*)')


def allowed_by_pnpm(
    call: Invocation, project: NpmProject, words: Words, command: str, specs: Collection[str]
) -> list[Holding]:
    workspace = settings(project.root / PNPM_WORKSPACE)
    allowed = words.values("--allow-build")
    for stated in (workspace, settings(project.root / "package.json").get("pnpm")):
        if isinstance(stated, dict):
            allowed += _names(stated.get("onlyBuiltDependencies"))
            allowed += _names(stated.get("allowBuilds"))
    if any(map(_ALLOWS_ALL.search, (*_names(workspace), *words.names(), *call.env))):
        allowed.append("*")
    if not allowed:
        return []
    state = settings(project.root / trees.MODULES / ".modules.yaml")
    is_pnpm10 = is_node(call) or call.program.resolve().suffix == ".cjs"
    blocked = _names(state.get("ignoredBuilds"))
    if command in (*_UPDATES, *REMOVES) and not is_pnpm10:  # those that `--ignore-scripts` has left
        blocked += _names(state.get("pendingBuilds"))
    if not blocked:
        return []
    return _staying(
        project, words, command, specs, lambda it: _is_among(it, blocked) and _is_among(it, allowed)
    )


def trusted_by_bun(
    project: NpmProject, words: Words, command: str, specs: Collection[str]
) -> list[Holding]:
    """Its lockfile has the names that it trusted last time."""
    if words.has("--trust"):  # with all that they need
        return _staying(project, words, command, specs, lambda _: True)
    manifests = (settings(it / "package.json") for it in project.members)
    trusted = {name for it in manifests for name in _names(it.get("trustedDependencies"))}
    if trusted and (lockfile := project.root / "bun.lock").is_file():
        trusted -= set(re.findall(r'"([^"]+)"', "".join(_TRUSTED.findall(read_text(lockfile)))))
    if not trusted:
        return []
    return _staying(project, words, command, specs, lambda it: it.project in trusted)


def _staying(
    project: NpmProject,
    words: Words,
    command: str,
    specs: Collection[str],
    is_built: Callable[[Target], bool],
) -> list[Holding]:
    """Less what the command names to remove, to update, or with another version."""
    if words.has("--ignore-scripts", "--lockfile-only"):
        return []
    named = filter(None, map(named_release, specs))
    leaving = {it.project for it in named if it.version or command in (*_UPDATES, *REMOVES)}
    if leaving and command not in _UPDATES:  # which alone reaches what others need
        folders = [*project.members, *trees.package_folders(project.members)]
        needs = Counter(name for it in folders for name in _needs(it, it in project.members))
        leaving = {it for it in leaving if needs[it] < 2}
    return [
        tree._replace(
            pins=tuple(
                pin
                for pin in tree.pins
                if pin.release and pin.release.project not in leaving and is_built(pin.release)
            ),
            way_out=f"delete {tree.path} first, or the script of {{name}} would run",
        )
        for tree in trees.installed(project.members)
    ]


def _needs(folder: Path, with_dev: bool) -> set[str]:
    manifest = settings(folder / "package.json")
    kinds = ["dependencies", "optionalDependencies", "peerDependencies"]
    kinds += ["devDependencies"] if with_dev else []
    return {name for it in kinds for name in text_map(manifest.get(it))}


def _names(stated: object) -> list[str]:
    """The items of a list, or the keys that are true."""
    if isinstance(stated, dict):
        return [str(name) for name, value in stated.items() if value in (True, "true")]
    return list(map(str, stated)) if isinstance(stated, list) else []


def _is_among(release: Target, patterns: Collection[str]) -> bool:
    named = filter(None, (named_release(it.partition("(")[0]) for it in patterns))
    return any(
        fnmatchcase(release.project, it.project) and it.version in (None, release.version)
        for it in named
    )
