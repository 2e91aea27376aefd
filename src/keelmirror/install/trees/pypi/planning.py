"""Laying out a Python environment as uv or pip would."""

import os
from pathlib import Path

from keelmirror.install.trees.layout import InstallRequest, Layout


def plan(request: InstallRequest) -> Layout | None:
    files = request.requirements
    if not files:
        if os.path.isfile(_project_around(request.folder) / "pyproject.toml"):
            from keelmirror.install.trees.pypi import uv

            if layout := uv.plan(request):
                return layout
        usual = (request.folder / name for name in ("pylock.toml", "requirements.txt"))
        files = tuple(filter(os.path.isfile, usual))[:1]
    if not files:
        return None
    from keelmirror.install.trees.pypi import pip

    return pip.plan(request, files)


def _project_around(folder: Path) -> Path:
    """The nearest folder with a project of any language."""
    names = ["pyproject.toml", "package.json", "Cargo.toml", "go.mod"]
    names += ["pylock.toml", "requirements.txt", "Pipfile"]
    around = (folder, *folder.parents)
    return next((it for it in around if any(os.path.exists(it / name) for name in names)), folder)
