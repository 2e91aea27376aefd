"""Laying out node_modules as npm and pnpm do."""

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.install.trees.layout import InstallRequest, Layout
from keelmirror.install.trees.npm.commands import restore_commands
from keelmirror.install.trees.npm.project import NPM_LOCKS, PNPM_LOCK, JsProject, NotUnderstood
from keelmirror.toolchains.npm.scan.project import NpmProject

if TYPE_CHECKING:
    from keelmirror.install.trees.npm.npm_tree import NpmLayout
    from keelmirror.install.trees.npm.pnpm_tree import PnpmLayout


def plan_install(
    request: InstallRequest, passed_over: Callable[[Path], str | None]
) -> Layout | None:
    for root in (NpmProject(request.folder).root, request.folder):  # a workspace's outranks its own
        if found := [name for name in (*NPM_LOCKS, PNPM_LOCK) if (root / name).exists()]:
            break
    else:
        return None
    if passed_over(root):
        return None
    request.lock(root / "node_modules")
    restore_commands(root)
    project = JsProject(request, root)
    kind: type[NpmLayout | PnpmLayout]
    if PNPM_LOCK in found and (found == [PNPM_LOCK] or project.manager[0] != "npm"):
        from keelmirror.install.trees.npm import pnpm_tree

        kind, name = pnpm_tree.PnpmLayout, PNPM_LOCK
    else:
        from keelmirror.install.trees.npm import npm_tree

        names = [it for it in found if it in NPM_LOCKS]
        prefers_shrinkwrap = len(names) > 1 and project.machine.major("npm") < 12
        kind, name = npm_tree.NpmLayout, names[0 if prefers_shrinkwrap else -1]
    try:
        if root != request.folder:
            raise NotUnderstood(f"the lockfile is that of {root}")
        return kind(project, root / name)
    except NotUnderstood as reason:
        raise kind.unsupported(project, str(reason)) from None
