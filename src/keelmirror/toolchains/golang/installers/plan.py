"""What to fetch ahead for a go command, by the module in its working folder. A wrong guess here
costs only time.
"""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.golang.paths import DOWNLOADS, file_of, matches, path_of
from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.golang.installers.prefetch import GoPlan
from keelmirror.toolchains.golang.installers.settings import GoSettings
from keelmirror.toolchains.golang.scan.projects import Workspace
from keelmirror.toolchains.installers.installer import Invocation


def plan(call: Invocation, verb: str, cache: Path) -> GoPlan:
    settings, wanted, summed = GoSettings(call.env, call.cwd), list[Target](), list[Target]()
    is_alone = verb in ("install", "run") and "@" in "".join(call.arguments)
    with suppress(*READ_ERRORS):  # Go says what is wrong with it, if it needs it
        if not is_alone and (top := _nearest(call.cwd, "go.work") or _nearest(call.cwd, "go.mod")):
            summed = (workspace := Workspace(top, is_work=top.name == "go.work")).summed
            is_vendored = top.with_name("vendor").is_dir() and "mod" not in "".join(call.arguments)
            if not is_vendored and verb not in ("list", "mod graph", "tool"):
                wanted = [*_wanted(workspace, settings, cache)]
    optional = settings.optional
    return GoPlan(prefetch=wanted, hashed=frozenset(summed), optional=optional, modules=cache)


def _nearest(start: Path, name: str) -> Path | None:
    return next((it / name for it in (start, *start.parents) if (it / name).is_file()), None)


def _wanted(workspace: Workspace, settings: GoSettings, cache: Path) -> Iterator[Target]:
    """What go.sum has, and the cache lacks. A release stands for its three files."""
    selected = {it for each in workspace.selected.values() for it in each}
    zips = {file_of(it, ".zip") for it in selected}.intersection(workspace.summed)
    whole = {it.release for it in zips}
    private = f"{settings.routing.direct},{settings.routing.secret}"
    for file in workspace.summed:
        is_zip = str(file.filename).endswith(".zip")
        wanted = is_zip == (file.release in whole) and not matches(private, file.project)
        if wanted and not (cache / DOWNLOADS / path_of(file)).exists():
            yield file.release if is_zip else file
